package restart

import (
	"math"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Fence bounds the stamps at which an earlier process of this member's key may have signed. It starts at the horizon,
// and the answers of a quorum lower it to the rounds that were ticked. Clock readings reach it as round numbers.
type Fence struct {
	key chain.MemberKey
	// horizon is the highest round that may be signed now.
	horizon uint64
	// tickBound and startHorizon are the values of this process's answers. They never decrease.
	tickBound, startHorizon uint64
	// limit is the lowest horizon since the last Start. It follows the correction of a clock that was far ahead,
	// which would otherwise fence this process until that time.
	limit   uint64
	nonce   uint64
	answers map[chain.MemberKey]*wire.FenceAnswer
	// bounds caches getBounds by committee hash.
	bounds map[chain.Hash]quorumBounds
}

// quorumBounds are the lowest rounds that the answers of a quorum do not exceed.
type quorumBounds struct {
	tick, tickOrHorizon uint64
}

// NewFence returns the fence of the member with key. It needs Observe and Start before any other call.
func NewFence(key chain.MemberKey) *Fence { return &Fence{key: key} }

// Observe takes in the current horizon, and a round that this process has ticked, requested or seen due.
func (f *Fence) Observe(horizon, tick uint64) {
	f.horizon = horizon
	f.limit = min(f.limit, horizon)
	f.tickBound = max(f.tickBound, tick)
}

// Start raises the fence to the horizon, and discards all answers. nonce must be unpredictable.
func (f *Fence) Start(nonce uint64) {
	f.limit = f.horizon
	f.startHorizon = max(f.startHorizon, f.horizon)
	f.nonce = nonce
	f.answers = map[chain.MemberKey]*wire.FenceAnswer{f.key: f.NewAnswer(nonce)}
	f.bounds = map[chain.Hash]quorumBounds{}
}

// Horizon returns the highest round that may be signed now.
func (f *Fence) Horizon() uint64 { return f.horizon }

// Limit returns the fence that applies without any answer.
func (f *Fence) Limit() uint64 { return f.limit }

// Nonce returns the value that an answer must repeat.
func (f *Fence) Nonce() uint64 { return f.nonce }

// NewAnswer answers the request with nonce.
func (f *Fence) NewAnswer(nonce uint64) *wire.FenceAnswer {
	return &wire.FenceAnswer{Nonce: nonce, TickBound: f.tickBound, StartHorizon: f.startHorizon}
}

// HasAnswer reports whether peer has answered since the last Start.
func (f *Fence) HasAnswer(peer chain.MemberKey) bool { return f.answers[peer] != nil }

// ReceiveAnswer keeps the first answer of peer to the current nonce, and reports whether answer is that one.
// An answer from before the last Start could precede a forgotten signature.
func (f *Fence) ReceiveAnswer(peer chain.MemberKey, answer *wire.FenceAnswer) bool {
	if answer.GetNonce() != f.nonce || f.HasAnswer(peer) {
		return false
	}
	f.answers[peer] = &wire.FenceAnswer{TickBound: answer.GetTickBound(), StartHorizon: answer.GetStartHorizon()}
	clear(f.bounds)
	return true
}

// GetRound returns the highest stamp at which this process is fenced in the instances of committee.
func (f *Fence) GetRound(committee *chain.Committee) uint64 {
	return min(f.limit, f.getBounds(committee).tick)
}

// LimitLoss returns the highest stamp of a lost signature in the instances of committee, given the logged bound lostThrough.
// Unlike GetRound it holds beside faulty members, and beside members that have forgotten their ticks.
func (f *Fence) LimitLoss(committee *chain.Committee, lostThrough uint64) uint64 {
	return min(lostThrough, f.limit, f.getBounds(committee).tickOrHorizon)
}

func (f *Fence) getBounds(committee *chain.Committee) quorumBounds {
	bounds, isCached := f.bounds[committee.Hash()]
	if !isCached {
		bounds.tick = f.findQuorumBound(committee, (*wire.FenceAnswer).GetTickBound)
		bounds.tickOrHorizon = f.findQuorumBound(committee, func(answer *wire.FenceAnswer) uint64 {
			return max(answer.GetTickBound(), answer.GetStartHorizon())
		})
		f.bounds[committee.Hash()] = bounds
	}
	return bounds
}

// findQuorumBound counts a missing answer as infinite.
func (f *Fence) findQuorumBound(committee *chain.Committee, getValue func(*wire.FenceAnswer) uint64) uint64 {
	values := make([]chain.Weighted[uint64], len(committee.Members))
	for index, member := range committee.Members {
		values[index] = chain.Weighted[uint64]{Value: math.MaxUint64, Weight: member.Weight}
		if answer := f.answers[member.PublicKey]; answer != nil {
			values[index].Value = getValue(answer)
		}
	}
	bound, _ := chain.FindWeightedQuantile(values, committee.IsQuorum)
	return bound
}
