package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

const (
	progressBarWidth = 30
	progressInterval = 200 * time.Millisecond
	eraseLine        = "\r\x1b[K"
)

// progressBar redraws one line of standard error. Its zero value draws nothing.
type progressBar struct {
	output           io.Writer
	start, lastDrawn time.Time
}

func isTerminal(output io.Writer) bool {
	if wrapped, ok := output.(interruptibleWriter); ok {
		output = wrapped.output
	}
	file, ok := output.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// newProgressBar draws only on a terminal that does not show the rows themselves.
func newProgressBar(command *cobra.Command) *progressBar {
	if isTerminal(command.OutOrStdout()) {
		return &progressBar{}
	}
	return newSummaryProgressBar(command)
}

// newSummaryProgressBar is for a command that prints nothing until its end. It draws on any terminal.
func newSummaryProgressBar(command *cobra.Command) *progressBar {
	if !isTerminal(command.ErrOrStderr()) {
		return &progressBar{}
	}
	return &progressBar{output: command.ErrOrStderr(), start: time.Now()}
}

// showProgress draws position within the range from first to last, at most once per progressInterval.
func (p *progressBar) showProgress(position, first, last int64) {
	if p.output == nil || time.Since(p.lastDrawn) < progressInterval {
		return
	}
	fraction := min(max(float64(position-first+1)/float64(max(last-first+1, 1)), 0), 1)
	text := fmt.Sprintf("[%-*s] %3.0f%%", progressBarWidth, strings.Repeat("=", int(fraction*progressBarWidth)), 100*fraction)
	if !p.lastDrawn.IsZero() && fraction > 0 {
		text += fmt.Sprintf("  %s left", time.Duration(float64(time.Since(p.start))*(1-fraction)/fraction).Round(time.Second))
	}
	p.lastDrawn = time.Now()
	fmt.Fprint(p.output, eraseLine+text)
}

func (p *progressBar) eraseBar() {
	if !p.lastDrawn.IsZero() {
		fmt.Fprint(p.output, eraseLine)
	}
}
