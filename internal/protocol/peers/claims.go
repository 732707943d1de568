package peers

import (
	"math"
	"time"
)

// ClaimBounds enclose the claims of all peers. A step compares with them before it scans the peers, which most steps then skip
// (journal/cpu-per-round.md). They may be wider than the claims, so a false claim costs only the scans.
type ClaimBounds struct {
	MaxIncarnation, MaxHeight, MaxTick, MaxFence uint64
	// MaxRestart covers the requested and the entered restarts.
	MaxRestart  uint64
	IsAnyFenced bool
	// MinPacingOrigin is the lowest WallOrigin less the pacing delay of a peer with a status.
	MinPacingOrigin time.Time
	// MaxProvenOrigin is the highest WallOrigin plus ProvenLag.
	MaxProvenOrigin time.Time
}

// endOfTime is later than any wall time in milliseconds.
var endOfTime = time.Unix(math.MaxInt64/2, 0)

// widestClaimBounds hold until the first TightenClaimBounds.
var widestClaimBounds = ClaimBounds{
	MaxIncarnation: math.MaxUint64, MaxHeight: math.MaxUint64, MaxTick: math.MaxUint64, MaxFence: math.MaxUint64,
	MaxRestart: math.MaxUint64, IsAnyFenced: true, MaxProvenOrigin: endOfTime,
}

// ObservePosition must follow each rise of p.Incarnation or p.Height.
func (b *ClaimBounds) ObservePosition(p *Peer) {
	b.MaxIncarnation, b.MaxHeight = max(b.MaxIncarnation, p.Incarnation), max(b.MaxHeight, p.Height)
}

// ObserveStatus must follow each change of p.Status or p.WallOrigin, and each rise of p.ProvenLag.
func (b *ClaimBounds) ObserveStatus(p *Peer) {
	signing := p.Status.GetSigning()
	b.MaxTick, b.MaxFence = max(b.MaxTick, p.Status.GetTick()), max(b.MaxFence, signing.GetFence())
	b.MaxRestart = max(b.MaxRestart, signing.GetRequestedRestart(), signing.GetEnteredRestart())
	b.IsAnyFenced = b.IsAnyFenced || signing.GetIsFenced()
	if origin := p.WallOrigin.Add(-p.GetPacingDelay()); p.Status != nil && origin.Before(b.MinPacingOrigin) {
		b.MinPacingOrigin = origin
	}
	if origin := p.WallOrigin.Add(p.ProvenLag); origin.After(b.MaxProvenOrigin) {
		b.MaxProvenOrigin = origin
	}
}

// TightenClaimBounds drops the claims from t.Claims that no peer makes any more.
func (t *Table) TightenClaimBounds() {
	t.Claims = ClaimBounds{MinPacingOrigin: endOfTime}
	for _, p := range t.List {
		t.Claims.ObservePosition(p)
		t.Claims.ObserveStatus(p)
	}
}

// LimitProvenLags withdraws the proofs that a step back of the own clock has outdated. The next status may be delayed,
// and would then keep them.
func (t *Table) LimitProvenLags() {
	if !t.clock.WallOrigin.Before(t.Claims.MaxProvenOrigin) {
		return
	}
	for _, p := range t.List {
		p.ProvenLag = min(p.ProvenLag, p.GetClaimedLag(t.clock))
	}
	t.Claims.MaxProvenOrigin = t.clock.WallOrigin
}

// GetPacingDelay returns how far behind its wall clock p ticks, by its status.
func (p *Peer) GetPacingDelay() time.Duration {
	return time.Duration(p.Status.GetPacingDelayMs()) * time.Millisecond
}
