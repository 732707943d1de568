package feed

import "time"

// abstentionLogInterval is the duration of an abstention that is logged, and the interval between further entries.
// An entry names no pair, so it discloses no part of a sealed report.
const abstentionLogInterval = 2 * time.Minute

// abstentionLog follows the current run of samples that have an abstention.
type abstentionLog struct {
	// startedAt is zero outside a run. loggedAt equals it until the run's first entry.
	startedAt, loggedAt time.Time
}

// logAbstentions requires f.mutex.
func (f *Feed) logAbstentions(abstainedCount int, now time.Time) {
	run := &f.abstentions
	switch {
	case abstainedCount == 0:
		if run.loggedAt.After(run.startedAt) {
			f.logger.Info("every open pair has a price again")
		}
		*run = abstentionLog{}
	case run.startedAt.IsZero():
		*run = abstentionLog{now, now}
	case now.Sub(run.loggedAt) >= abstentionLogInterval:
		run.loggedAt = now
		f.logger.Warn("this validator abstains on some pairs; run `oracle feed check`",
			"pair_count", abstainedCount, "duration", now.Sub(run.startedAt).Round(time.Second))
	}
}
