package peers

import (
	"time"

	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Replies about published rounds share one budget, whoever asks and whatever their kind. Limits by
// peer would let a third of the members queue them ahead of the next reveal.
const (
	// historyRate, in bytes per second, is two thirds of the slowest supported uplink.
	historyRate = 8 << 20
	// maxHistoryBacklog exceeds one sync response, so that sync cannot crowd out small replies.
	maxHistoryBacklog = 150 * time.Millisecond
)

// ChargeHistory adds size bytes to the backlog, and returns when they have left at historyRate.
func (t *Table) ChargeHistory(size int) time.Duration {
	t.historySentAt = max(t.historySentAt, t.clock.Now) + time.Duration(size)*time.Second/historyRate
	return t.historySentAt
}

// AnswerFromHistory calls answer and charges what it sends, or counts a drop if the backlog is full.
func (t *Table) AnswerFromHistory(answer func()) {
	if t.historySentAt > t.clock.Now+maxHistoryBacklog {
		t.reportDrop(wire.DropRateLimited)
		return
	}
	size := t.measureAnswer(answer)
	t.ChargeHistory(size)
}
