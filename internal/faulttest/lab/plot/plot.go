// Package plot draws the price age of each round, with the faults marked, as SVG.
package plot

import (
	"bytes"
	"fmt"
	"html"
	"math"

	"github.com/pico-markets/oracle/internal/faulttest/lab/report"
)

const (
	left, right, top = 170.0, 970.0, 50.0
	bottom           = 350.0
	laneTop          = bottom + 46
	laneHeight       = 18.0
	maxTickCount     = 10

	medianColor, maxColor, faultColor, missColor, skipColor, lateColor = "#1f6feb", "#e08a00", "#8250df", "#cf222e", "#424a53", "#9ecbff"
)

type canvas struct {
	bytes.Buffer
	roundCount int
	maxAgeMs   float64
}

// Draw returns the SVG document.
func Draw(title string, result *report.Report) []byte {
	ageStep := chooseStep(max(1, result.PriceAgeMs.Max), maxTickCount/2)
	c := &canvas{roundCount: len(result.Rounds), maxAgeMs: ageStep * (math.Floor(result.PriceAgeMs.Max/ageStep) + 1)}
	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" width="1000" height="%.0f"`+
		` font-family="DejaVu Sans, sans-serif" font-size="12">`+"\n",
		laneTop+laneHeight*float64(len(result.Faults))+10)
	c.drawRectangle(0, 0, 1000, laneTop+laneHeight*float64(len(result.Faults))+10, "white")
	c.drawText(left, 20, "start", "black", title+": price age by round")
	for index, entry := range [][2]string{{medianColor, "median node"}, {maxColor, "slowest node"}, {skipColor, "not published"},
		{lateColor, "no steady quorum"}, {missColor, "violation"}} {
		c.drawRectangle(left+140*float64(index), 30, 10, 10, entry[0])
		c.drawText(left+140*float64(index)+14, 39, "start", "black", entry[1])
	}
	c.drawFaults(result.Faults)
	for age := 0.0; age <= c.maxAgeMs; age += ageStep {
		c.drawRectangle(left, c.getY(age), right-left, 1, "#d0d7de")
		c.drawText(left-8, c.getY(age)+4, "end", "black", fmt.Sprintf("%.0f ms", age))
	}
	for step, round := chooseStep(float64(c.roundCount), 2*maxTickCount), 0.0; round <= float64(c.roundCount); round += step {
		c.drawText(c.getX(round), bottom+30, "middle", "black", fmt.Sprintf("%.0f", round))
	}
	c.drawText(left-30, bottom+30, "end", "black", "round")
	c.drawRounds(result)
	c.WriteString("</svg>\n")
	return c.Bytes()
}

// chooseStep returns the least of 1, 2, 5, 10, ... that divides limit into at most tickCount steps.
func chooseStep(limit, tickCount float64) float64 {
	for decade := 1.0; ; decade *= 10 {
		for _, step := range []float64{decade, 2 * decade, 5 * decade} {
			if limit/step <= tickCount {
				return step
			}
		}
	}
}

func (c *canvas) getX(round float64) float64 {
	return left + (right-left)*min(max(round/float64(c.roundCount+1), 0), 1)
}

func (c *canvas) getY(ageMs float64) float64 { return bottom - (bottom-top)*ageMs/c.maxAgeMs }

func (c *canvas) drawRectangle(x, y, width, height float64, color string) {
	fmt.Fprintf(c, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"/>`+"\n", x, y, width, height, color)
}

func (c *canvas) drawText(x, y float64, anchor, color, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
}

// drawFaults gives each fault a lane below the axis, and shades the plot while any is in force.
func (c *canvas) drawFaults(faults []report.FaultRow) {
	for index, fault := range faults {
		y := laneTop + laneHeight*float64(index)
		c.drawText(left-8, y+10, "end", faultColor, fmt.Sprintf("fault[%d] %s", index, fault.Kind))
		for _, span := range fault.Spans {
			x := c.getX(span[0])
			width := max(2, c.getX(span[1])-x)
			c.drawRectangle(x, top, width, bottom-top, "#f4effc")
			c.drawRectangle(x, y, width, laneHeight-6, faultColor)
		}
	}
}

func (c *canvas) drawRounds(result *report.Report) {
	radius := min(3, max(1, 300/float64(c.roundCount)))
	for _, row := range result.Rounds {
		x := c.getX(float64(row.Round))
		if !row.Published {
			c.drawRectangle(x-radius, bottom+3, 2*radius, 6, skipColor)
		} else if row.PriceAgeMs.Count == 0 {
			c.drawRectangle(x-radius, bottom+3, 2*radius, 6, lateColor)
		}
		if row.PriceAgeMs.Count > 0 {
			fmt.Fprintf(c, `<circle cx="%.1f" cy="%.1f" r="%.1f" fill="%s"/>`+"\n", x, c.getY(row.PriceAgeMs.Max), radius, maxColor)
			fmt.Fprintf(c, `<circle cx="%.1f" cy="%.1f" r="%.1f" fill="%s"/>`+"\n", x, c.getY(row.PriceAgeMs.P50), radius, medianColor)
		}
	}
	for _, violation := range result.Violations {
		c.drawRectangle(c.getX(float64(violation.Round))-radius, bottom+10, 2*radius, 6, missColor)
	}
}
