package feed

import (
	"fmt"
	"strings"
	"time"

	"github.com/pico-markets/oracle/internal/feed/liveness"
)

// abstentionLogInterval is the duration of an abstention that is logged, and the interval between further entries.
// The onset of an abstention on most pairs is logged at once. An entry names no pair, so it discloses no price of a sealed report.
const abstentionLogInterval = 2 * time.Minute

// abstentionLog follows the current run of samples that have an abstention.
type abstentionLog struct {
	// startedAt is zero outside a run. loggedAt is zero until the run's first entry.
	startedAt, loggedAt time.Time
	// coversMostPairs describes the last sample.
	coversMostPairs bool
}

// logAbstentions requires f.mutex.
func (f *Feed) logAbstentions(totals *sampleTotals, pairCount int, now time.Time) {
	run := &f.abstentions
	if totals.abstainedCount == 0 {
		if !run.loggedAt.IsZero() {
			f.logger.Info("every open pair has a price again")
		}
		*run = abstentionLog{}
		return
	}
	if run.startedAt.IsZero() {
		run.startedAt = now
	}

	coversMostPairs := 2*totals.abstainedCount > pairCount
	isOnset := coversMostPairs && !run.coversMostPairs
	run.coversMostPairs = coversMostPairs
	if isOnset || now.Sub(getLater(run.startedAt, run.loggedAt)) >= abstentionLogInterval {
		run.loggedAt = now
		f.logger.Warn("this validator abstains on some pairs; run `oracle feed check`",
			"pair_count", totals.abstainedCount, "duration", now.Sub(run.startedAt).Round(time.Second),
			"quotes", f.formatQuoteCounts(totals))
	}
}

// formatQuoteCounts returns the number of each source's quotes by state, as in "a: 390 live 10 overdue; b: 400 expired".
func (f *Feed) formatQuoteCounts(totals *sampleTotals) string {
	descriptions := make([]string, len(f.sources))
	for index, current := range f.sources {
		descriptions[index] = current.config.Name + ":"
		for state := StateLive; state < liveness.StateCount; state++ {
			if count := totals.quoteCounts[index][state]; count > 0 {
				descriptions[index] += fmt.Sprintf(" %d %s", count, state)
			}
		}
	}
	return strings.Join(descriptions, "; ")
}
