package replica

import (
	"time"

	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// allowance limits the replies that one peer can draw, so that small requests cannot cause
// unbounded work. It is the time up to which replies have been charged: a peer earns one second of
// cost per second, and may run a burst ahead. A third of the members can draw at once.
type allowance time.Duration

func (a *allowance) isExhausted(now, burst time.Duration) bool { return time.Duration(*a) > now+burst }

func (a *allowance) charge(now, cost time.Duration) {
	*a = allowance(max(time.Duration(*a), now) + cost)
}

const allowanceBurst = time.Second

// Costs of the replies other than entries.
const (
	smallReplyCost    = 25 * time.Millisecond
	stateReplyCost    = 100 * time.Millisecond
	blockReplyCost    = 100 * time.Millisecond
	documentReplyCost = 500 * time.Millisecond
)

// admitReply charges cost to a, or counts a drop and returns false.
func (r *Replica) admitReply(a *allowance, cost time.Duration) bool {
	if a.isExhausted(r.clock.Now, allowanceBurst) {
		r.reportDrop(wire.DropRateLimited)
		return false
	}
	a.charge(r.clock.Now, cost)
	return true
}

// A peer needs one or two documents per committee change, and its retries rotate through the holders.
const (
	documentInterval = 10 * time.Second
	documentBurst    = 2 * documentInterval
)

// admitDocumentReply is admitReply with the additional limit on documents.
func (r *Replica) admitDocumentReply(p *peer) bool {
	if p.documentUsage.isExhausted(r.clock.Now, documentBurst) {
		// A refused request costs as much as an answered one, so a flood draws few other replies.
		if r.admitReply(&p.controlAllowance, documentReplyCost) {
			r.reportDrop(wire.DropRateLimited)
		}
		return false
	}
	p.documentUsage.charge(r.clock.Now, documentInterval)
	return r.admitReply(&p.controlAllowance, documentReplyCost)
}

// getEntryBatchSize returns how many entries one request can draw, and one peer per second. It
// covers the entries of a faulty third, which may have reached only one honest member.
func (r *roster) getEntryBatchSize() int { return max(len(r.peers)/3, 16) }
