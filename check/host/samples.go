package host

import (
	"context"
	"math"
	"regexp"
	"strconv"
	"time"

	"github.com/pico-markets/oracle/check/deploy"
	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// commitPattern matches the sum and the count of the times from a scheduled sample time to the node's commit.
var commitPattern = regexp.MustCompile(`(?m)^oracle_round_phase_seconds_(sum|count)\{block="seal",step="entry"\} (\S+)$`)

// commitScrape is one reading of those two metrics.
type commitScrape struct {
	// interval is on the host's wall clock, which the node shares.
	interval   verify.Interval
	isValid    bool
	count, sum float64
}

func scrapeCommits(current *node) commitScrape {
	beginMs := time.Now().UnixMilli()
	page := scrapeMetrics(current)
	scrape := commitScrape{interval: verify.Interval{beginMs, time.Now().UnixMilli()}, isValid: page != nil}
	for _, match := range commitPattern.FindAllSubmatch(page, -1) {
		value, _ := strconv.ParseFloat(string(match[2]), 64) // A malformed value matches no round.
		if string(match[1]) == "sum" {
			scrape.sum = value
		} else {
			scrape.count = value
		}
	}
	return scrape
}

// findSample returns the only commit between two scrapes, or nil. The metrics give its delay from a sample time, and
// the scrapes are less than a period apart, so only one round fits.
func findSample(genesis *proof.Genesis, previous, current commitScrape) *verify.Sample {
	beginMs, endMs := previous.interval[0], current.interval[1]
	if !previous.isValid || !current.isValid || current.count != previous.count+1 || endMs-beginMs >= genesis.PeriodMs {
		return nil
	}

	delayMs := int64(math.Round(1000 * (current.sum - previous.sum)))
	round := (endMs - delayMs - genesis.GenesisTimeMs) / genesis.PeriodMs
	timeMs := genesis.SampleTimeMs(round) + delayMs
	if timeMs < beginMs {
		return nil
	}
	return &verify.Sample{Round: round, TimeMs: timeMs}
}

// collectSamples logs when the node commits, until ctx is canceled. A report caps that time at the sample time.
func (r *runner) collectSamples(ctx context.Context, current *node) {
	var previous commitScrape
	for ctxtime.Sleep(ctx, toDuration(current.genesis.PeriodMs)*2/5) {
		scrape := scrapeCommits(current)
		if sample := findSample(&current.genesis, previous, scrape); sample != nil {
			sample.Node = r.host.Name
			r.appendLog(deploy.LogEntry{Network: current.network, Sample: sample})
		}
		previous = scrape
	}
}
