package peers

import (
	"time"

	"github.com/pico-markets/oracle/chain"
)

const maxRetryShift = 4

// Retry chooses whom to ask for one item: the nearest holder, and after one miss holders of more
// than W/3 at once, which include a timely honest one. The zero value has asked nobody.
type Retry struct {
	asked        chain.Bitmap
	attemptCount int
	dueAt        time.Duration
}

// ChooseHolders returns the members to ask now, if any. transferTime extends the wait for their answer.
func (r *Retry) ChooseHolders(m *Members, holders chain.Bitmap, transferTime time.Duration) chain.Bitmap {
	defer func() { m.Clock.ScheduleAt(r.dueAt) }()
	if !m.Clock.HasReached(r.dueAt) {
		return nil
	}

	holders = holders.Intersect(m.Select(func(p *Peer) bool { return p.IsConnected }))
	if r.asked == nil || r.asked.Contains(holders) {
		r.asked = m.NewBitmap()
	}
	chosen := r.chooseNearest(m, holders.Subtract(r.asked))
	if len(chosen) == 0 {
		return nil
	}

	timeout := min(m.Peers[chosen[0]].RoundTrip, m.Timing.Unit/4) + m.Timing.Idle
	if r.attemptCount > 0 {
		timeout = m.Timing.Unit << min(r.attemptCount-1, maxRetryShift)
	}
	r.dueAt = m.Clock.Now + timeout + transferTime
	r.attemptCount++
	r.asked = r.asked.Union(m.NewBitmap(chosen...))
	return m.NewBitmap(chosen...)
}

// chooseNearest returns one of candidates at the first attempt, and later as many as have more than W/3.
func (r *Retry) chooseNearest(m *Members, candidates chain.Bitmap) (chosen []int) {
	var weight uint64
	for _, member := range m.ByDistance {
		if !candidates.Has(member) {
			continue
		}
		chosen = append(chosen, member)
		weight += m.GetWeight(member)
		if r.attemptCount == 0 || m.Committee.ExceedsThird(weight) {
			break
		}
	}
	return chosen
}
