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
func (r *Retry) ChooseHolders(m *Members, holders chain.Bitmap, transferTime time.Duration) (chosen chain.Bitmap) {
	defer func() { m.Clock.ScheduleAt(r.dueAt) }()
	if !m.Clock.HasReached(r.dueAt) {
		return nil
	}
	holders = holders.Intersect(m.Select(func(p *Peer) bool { return p.IsConnected }))
	if r.asked == nil || r.asked.Contains(holders) {
		r.asked = m.NewBitmap()
	}
	chosen = m.NewBitmap()
	var weight uint64
	for _, member := range m.ByDistance {
		if !holders.Has(member) || r.asked.Has(member) {
			continue
		}
		chosen.Set(member)
		r.asked.Set(member)
		if r.attemptCount == 0 {
			r.attemptCount = 1
			r.dueAt = m.Clock.Now + min(m.Peers[member].RoundTrip, m.Timing.Unit/4) + m.Timing.Idle + transferTime
			return chosen
		}
		if weight += m.GetWeight(member); m.Committee.ExceedsThird(weight) {
			break
		}
	}
	if weight > 0 {
		r.dueAt = m.Clock.Now + m.Timing.Unit<<min(r.attemptCount-1, maxRetryShift) + transferTime
		r.attemptCount++
	}
	return chosen
}
