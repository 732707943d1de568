package host

import (
	"context"
	"io"
	"net/http"
	"os"
	"regexp"
	"time"

	"github.com/pico-markets/oracle/check/deploy"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// scrapeInterval divides no period, so the scrapes hit every phase of a round.
const scrapeInterval = 7100 * time.Millisecond

// tokenPattern matches decimal numbers, hex and base64. Shorter tokens would match prices by chance.
var tokenPattern = regexp.MustCompile(`[0-9A-Za-z+/.-]{7,}`)

// collectOutput logs each distinct token of the node's log and metrics, until ctx is canceled.
func (r *runner) collectOutput(ctx context.Context, current *node) {
	isLogged := map[string]bool{}
	logTokens := func(source string, content []byte) {
		output := &verify.Output{Node: r.host.Name, Source: source}
		for _, token := range tokenPattern.FindAllString(string(content), -1) {
			if !isLogged[token] {
				isLogged[token] = true
				output.Tokens = append(output.Tokens, token)
			}
		}
		if output.Tokens != nil {
			r.appendLog(deploy.LogEntry{Network: current.network, Output: output})
		}
	}
	for isRunning := true; isRunning; {
		isRunning = ctxtime.Sleep(ctx, scrapeInterval)
		logTokens(verify.MetricsSource, scrapeMetrics(current))
	}
	content, err := os.ReadFile(current.logPath)
	r.addError(err)
	logTokens(verify.LogSource, content)
}

// scrapeMetrics returns nil while the node is down.
func scrapeMetrics(current *node) []byte {
	client := http.Client{Timeout: scrapeInterval}
	response, err := client.Get(current.metricsURL)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return content
}
