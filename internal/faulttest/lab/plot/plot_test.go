package plot

import (
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/lab/report"
)

func TestDrawPlacesRoundsAndEscapesTheTitle(t *testing.T) {
	age := report.Distribution{P50: 400, Max: 900, Count: 2}
	report := &report.Report{PriceAgeMs: age,
		Rounds: []report.RoundRow{{Round: 1, Published: true, PriceAgeMs: age}, {Round: 2}, {Round: 3, Published: true}},
		Faults: []report.FaultRow{{Kind: "pause", Spans: [][2]float64{{1.5, 2.5}}}}}
	var document struct {
		Texts   []string `xml:"text"`
		Circles []struct {
			X float64 `xml:"cx,attr"`
			Y float64 `xml:"cy,attr"`
		} `xml:"circle"`
	}
	require.NoError(t, xml.Unmarshal(Draw("<a&b>", report), &document))
	require.Subset(t, document.Texts, []string{"<a&b>: price age by round", "fault[0] pause", "1000 ms"})
	require.Len(t, document.Circles, 2)
	require.Equal(t, []float64{left + (right-left)/4, bottom - 0.9*(bottom-top)}, []float64{document.Circles[0].X, document.Circles[0].Y})
}
