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

// A member's entry is its commit for the seal block, and its reveal for the price block.
const sealBlock, priceBlock = "seal", "price"

// entryPattern matches the sum and the count of the times from a scheduled sample time to the node's entry.
var entryPattern = regexp.MustCompile(`oracle_round_phase_seconds_(sum|count)\{block="(\w+)",step="entry"\} (\S+)`)

// entryScrape is one reading of those two metrics for one block.
type entryScrape struct {
	// interval is on the host's wall clock, which the node shares.
	interval   verify.Interval
	isValid    bool
	count, sum float64
}

// scrapeEntries returns the readings by block, or none while the node is down.
func scrapeEntries(current *node) map[string]entryScrape {
	beginMs := time.Now().UnixMilli()
	page := scrapeMetrics(current)
	empty := entryScrape{interval: verify.Interval{beginMs, time.Now().UnixMilli()}, isValid: page != nil}

	scrapes := map[string]entryScrape{sealBlock: empty, priceBlock: empty}
	for _, match := range entryPattern.FindAllSubmatch(page, -1) {
		scrape := scrapes[string(match[2])]
		value, _ := strconv.ParseFloat(string(match[3]), 64) // A malformed value matches no round.
		if string(match[1]) == "sum" {
			scrape.sum = value
		} else {
			scrape.count = value
		}
		scrapes[string(match[2])] = scrape
	}
	return scrapes
}

// findSample returns the only entry between two scrapes, or nil. The metrics give its delay from a sample time, and
// the scrapes are less than a period apart, so only one round fits.
func findSample(genesis *proof.Genesis, previous, current entryScrape) *verify.Sample {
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

// collectSamples logs when the node commits and reveals, until ctx is canceled. A report caps its own time at the sample time.
func (r *runner) collectSamples(ctx context.Context, current *node) {
	var previous map[string]entryScrape
	for ctxtime.Sleep(ctx, toDuration(current.genesis.PeriodMs)*2/5) {
		scrapes := scrapeEntries(current)
		if commit := findSample(&current.genesis, previous[sealBlock], scrapes[sealBlock]); commit != nil {
			commit.Node = r.host.Name
			r.appendLog(deploy.LogEntry{Network: current.network, Sample: commit})
		}
		if reveal := findSample(&current.genesis, previous[priceBlock], scrapes[priceBlock]); reveal != nil {
			reveal.Node = r.host.Name
			r.appendLog(deploy.LogEntry{Network: current.network, Reveal: reveal})
		}
		previous = scrapes
	}
}
