package broadcast

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/internal/protocol/consensus"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxVoteRepairCount bounds the repairs of one view. Faulty members could cause one with each late vote.
const maxVoteRepairCount = 6

// VoteRepair gives each vote a second path to an aggregator. With a bare quorum and 1% packet loss, most aggregators
// lack a vote for a TCP timeout, but two of them seldom lack the same one.
type VoteRepair struct {
	router    *Router
	agreement *consensus.Instance
	// The partial quorums have had weight since changedAt. isSent means that they were sent since then.
	weight    uint64
	changedAt time.Duration
	isSent    bool
	// sentCounts is indexed by view.
	sentCounts [FirstLedView + 1]int
	// hasFailed limits the cost of invalid shares to one pairing per height.
	hasFailed bool
}

// NewVoteRepair returns the repair of one height.
func NewVoteRepair(router *Router, agreement *consensus.Instance) *VoteRepair {
	return &VoteRepair{router: router, agreement: agreement}
}

// Advance sends an aggregator's partial quorums to its own aggregators, once their votes have stopped arriving.
func (v *VoteRepair) Advance() {
	m := v.router.members
	votes, weight := v.agreement.ListPartialQuorums()
	if weight != v.weight {
		v.weight = weight
		v.changedAt = m.Clock.Now
		v.isSent = false
	}

	view := min(v.agreement.View(), FirstLedView)
	if len(votes) == 0 || v.isSent || v.sentCounts[view] == maxVoteRepairCount || v.router.isDirect {
		return
	}

	aggregators := v.router.getAggregatorRule().listAggregators(v.router.roles.Subscriptions)
	if !slices.Contains(aggregators, m.Self) {
		return
	}
	idleAt := v.changedAt + m.Timing.Idle/2
	m.Clock.ScheduleAt(idleAt)
	if !m.Clock.HasReached(idleAt) {
		return
	}

	v.isSent = true
	v.sentCounts[view]++
	for _, vote := range votes {
		body := &wire.Message_PartialQuorum{PartialQuorum: v.agreement.DescribePartialQuorum(vote)}
		m.SendToMembers(m.NewBitmap(aggregators...), &wire.Message{Height: v.router.height, Body: body})
	}
}

// Receive tries to complete a quorum with the shares of another aggregator.
func (v *VoteRepair) Receive(message *wire.PartialQuorum) {
	if !v.hasFailed {
		v.hasFailed = v.agreement.CompleteQuorum(message)
	}
}
