package restart

import (
	"cmp"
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
	// highestTick is the highest round that this process has ticked or requested, and currentTick the last one.
	highestTick, currentTick uint64
	startState
	// saved is startState as of the last Save.
	saved startState
}

// TickBound bounds ticks under every committee, because an old disk does not show which one was current.
// A committee of fewer than MinMemberCount members has a shorter lead, and the bound Round - 1.
type TickBound struct {
	Round          uint64
	MinMemberCount uint32
}

// getRound returns the bound under committee.
func (b TickBound) getRound(committee *chain.Committee) uint64 {
	if uint32(len(committee.Members)) < b.MinMemberCount {
		return max(b.Round, 1) - 1
	}
	return b.Round
}

// raiseTo returns the higher of b and other, which is the same one under every committee.
func (b TickBound) raiseTo(other TickBound) TickBound {
	if other.Round > b.Round || other.Round == b.Round && other.MinMemberCount < b.MinMemberCount {
		return other
	}
	return b
}

// startState is what the last Start has set, and the answers since then.
type startState struct {
	// dueRound bounds the ticks of earlier processes by their own clocks, and startHorizon their amplified ticks too.
	dueRound     TickBound
	startHorizon uint64
	// loggedBound is like startHorizon, but trusts the log at the process's start.
	loggedBound uint64
	// limit is the horizon at Start, or at a later LowerLimit. It follows the correction of a clock that was far ahead,
	// which would otherwise fence this process until that time.
	limit   uint64
	nonce   uint64
	answers map[chain.MemberKey]*wire.FenceAnswer
	// bounds caches getBounds by committee hash.
	bounds map[chain.Hash]quorumBounds
}

// quorumBounds are the highest stamps that the answers of a quorum allow for a forgotten signature.
// oldLog holds if no member is faulty, and lostLog also if faulty members and old logs together hold under W/3.
type quorumBounds struct {
	oldLog, lostLog uint64
}

// NewFence returns the fence of the member with key. It needs Observe and Start before any other call.
func NewFence(key chain.MemberKey) *Fence { return &Fence{key: key} }

// Observe takes in the current horizon, and a round that this process has ticked or requested.
func (f *Fence) Observe(horizon, tick uint64) {
	f.horizon, f.currentTick = horizon, tick
	f.highestTick = max(f.highestTick, tick)
}

// IsBeyondHorizon reports whether the limit or a tick exceeds the horizon, as after a backward step of the clock.
func (f *Fence) IsBeyondHorizon() bool { return max(f.limit, f.highestTick) > f.horizon }

// LowerLimit follows a backward step of the clock, once a quorum's clocks confirm that it was a correction.
// It also lowers the later answers, which would otherwise fence each starting peer that needs them through its whole horizon.
// They stay at least as high as those of a process that starts now.
func (f *Fence) LowerLimit() {
	f.limit = min(f.limit, f.horizon)
	f.startHorizon, f.loggedBound = min(f.startHorizon, f.horizon), min(f.loggedBound, f.horizon)
	f.highestTick = max(min(f.highestTick, f.horizon), f.currentTick)
	if f.dueRound.Round > f.horizon {
		f.dueRound = TickBound{Round: f.horizon}
	}
}

// Start raises the fence to the horizon, and discards all answers. nonce must be unpredictable.
// dueRound is the newest round that the own clock allows to tick.
func (f *Fence) Start(nonce uint64, dueRound TickBound) {
	f.startState = startState{
		dueRound:     f.dueRound.raiseTo(dueRound),
		startHorizon: max(f.startHorizon, f.horizon),
		loggedBound:  max(f.loggedBound, f.horizon),
		limit:        max(f.limit, f.horizon),
		nonce:        nonce,
		bounds:       map[chain.Hash]quorumBounds{},
	}
	f.answers = map[chain.MemberKey]*wire.FenceAnswer{f.key: f.NewAnswer(nonce)}
}

// LoadTickBound follows the first Start with the log's bound on the ticks and requests of earlier processes, or 0 if it has none.
func (f *Fence) LoadTickBound(bound uint64) {
	f.loggedBound = min(f.loggedBound, cmp.Or(bound, f.loggedBound))
}

// GetTickBoundToLog returns the bound that the log must hold before a tick or request is sent.
func (f *Fence) GetTickBoundToLog() uint64 { return max(f.loggedBound, f.highestTick) }

// Save precedes the Observe and the Start that follow a step of the clock.
func (f *Fence) Save() { f.saved = f.startState }

// Restore returns to the fence of the last Save, because the clock has returned. Later answers still cover the ticks in between.
func (f *Fence) Restore() { f.startState = f.saved }

// Horizon returns the highest round that may be signed now.
func (f *Fence) Horizon() uint64 { return f.horizon }

// Limit returns the fence that applies without any answer.
func (f *Fence) Limit() uint64 { return f.limit }

// Nonce returns the value that an answer must repeat.
func (f *Fence) Nonce() uint64 { return f.nonce }

// NewAnswer answers the request with nonce.
func (f *Fence) NewAnswer(nonce uint64) *wire.FenceAnswer {
	bound := f.dueRound.raiseTo(TickBound{Round: f.highestTick})
	return &wire.FenceAnswer{
		Nonce: nonce, TickBound: bound.Round, MinMemberCount: bound.MinMemberCount,
		StartHorizon: f.startHorizon, LoggedTickBound: f.loggedBound,
	}
}

// HasAnswer reports whether peer has answered since the last Start.
func (f *Fence) HasAnswer(peer chain.MemberKey) bool { return f.answers[peer] != nil }

// ReceiveAnswer keeps the first answer of peer to the current nonce, and reports whether answer is that one.
// An answer from before the last Start could precede a forgotten signature.
func (f *Fence) ReceiveAnswer(peer chain.MemberKey, answer *wire.FenceAnswer) bool {
	if answer.GetNonce() != f.nonce || f.HasAnswer(peer) {
		return false
	}
	f.answers[peer] = &wire.FenceAnswer{
		TickBound: answer.GetTickBound(), MinMemberCount: answer.GetMinMemberCount(), StartHorizon: answer.GetStartHorizon(),
		LoggedTickBound: cmp.Or(answer.GetLoggedTickBound(), answer.GetStartHorizon()),
	}
	clear(f.bounds)
	return true
}

// GetRound returns the highest stamp at which this process is fenced in the instances of committee.
func (f *Fence) GetRound(committee *chain.Committee) uint64 {
	return min(f.limit, f.getBounds(committee).oldLog)
}

// LimitLoss returns the highest stamp of a lost signature in the instances of committee, given the logged bound lostThrough.
// Unlike GetRound it holds beside faulty members, and beside members that have lost their logs.
func (f *Fence) LimitLoss(committee *chain.Committee, lostThrough uint64) uint64 {
	return min(lostThrough, f.limit, f.getBounds(committee).lostLog)
}

// HasThirdStartedBefore reports whether answering members of W/3 have a start horizon below stamp.
func (f *Fence) HasThirdStartedBefore(committee *chain.Committee, stamp uint64) bool {
	var weight uint64
	for _, member := range committee.Members {
		if answer := f.answers[member.PublicKey]; answer != nil && answer.GetStartHorizon() < stamp {
			weight += member.Weight
		}
	}
	return committee.ReachesThird(weight)
}

// getBounds relies on the quorum of ticks or requests that precedes every signature. docs/internals/protocol.md has the arguments.
func (f *Fence) getBounds(committee *chain.Committee) quorumBounds {
	if bounds, isCached := f.bounds[committee.Hash()]; isCached {
		return bounds
	}
	getTickBound := func(answer *wire.FenceAnswer) uint64 {
		return TickBound{answer.GetTickBound(), answer.GetMinMemberCount()}.getRound(committee)
	}
	getAnyTick := func(answer *wire.FenceAnswer) uint64 { return max(getTickBound(answer), answer.GetStartHorizon()) }
	getLoggedTick := func(answer *wire.FenceAnswer) uint64 { return max(getTickBound(answer), answer.GetLoggedTickBound()) }
	own := f.answers[f.key]
	bounds := quorumBounds{
		oldLog: min(
			f.findQuorumBound(committee, getTickBound(own), getTickBound),
			// The other members of a quorum exceed W/3, so one of them has ticked. A fast own clock then costs no round.
			f.findQuorumBound(committee, 0, getAnyTick),
		),
		lostLog: f.findQuorumBound(committee, getAnyTick(own), getLoggedTick),
	}
	f.bounds[committee.Hash()] = bounds
	return bounds
}

// findQuorumBound returns the lowest round that the values of a quorum do not exceed. A missing answer is infinite.
func (f *Fence) findQuorumBound(committee *chain.Committee, ownValue uint64, getValue func(*wire.FenceAnswer) uint64) uint64 {
	values := make([]chain.Weighted[uint64], len(committee.Members))
	for index, member := range committee.Members {
		values[index] = chain.Weighted[uint64]{Value: math.MaxUint64, Weight: member.Weight}
		if member.PublicKey == f.key {
			values[index].Value = ownValue
		} else if answer := f.answers[member.PublicKey]; answer != nil {
			values[index].Value = getValue(answer)
		}
	}
	bound, _ := chain.FindWeightedQuantile(values, committee.IsQuorum)
	return bound
}
