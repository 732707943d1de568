package sync_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// syncQueueRound is the first round before which the stored rounds and their reveals fill a sync response.
const syncQueueRound = 7

// newSyncQueueAttack has 120 members and 400 pairs. The clocks of nodes 0 to 5 are skew ahead, and the others skew behind.
// Round 7 starts on the slow clocks, and the faulty members tick round 8 early, so that it starts when round 7 is published.
// They keep one reveal of round 7 from the targets, which then need sync for that round. If sendsRequests is true, each
// faulty member first asks each honest member for stored rounds, once.
func newSyncQueueAttack(targets []int, skew time.Duration, sendsRequests bool) (*sim.Config, *scenarios.Script) {
	const memberCount, faultyCount, fastCount, priceHeight = 120, 39, 6, 2 * syncQueueRound
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	config.Rounds, config.Committees[0].PairCount, config.Liveness = syncQueueRound+2, 400, sim.LivenessNone
	config.MaxClockOffset, config.ClockOffsets = skew, slices.Repeat([]time.Duration{-skew}, memberCount)
	for node := range fastCount {
		config.ClockOffsets[node] = skew
	}
	hasStarted := false
	s.ObserveMessage = func(_ int, message *wire.Message) {
		if message.Height != priceHeight-1 || message.GetVote() == nil || hasStarted {
			return
		}
		hasStarted = true
		for _, node := range s.Faulty {
			status := &wire.Status{Tick: syncQueueRound + 1, TipRound: syncQueueRound - 1}
			s.SendToHonest(node, &wire.Message{Height: priceHeight - 1, Body: &wire.Message_Status{Status: status}})
			if sendsRequests {
				s.SendToHonest(node, scenarios.NewHistoryRequest())
			}
		}
	}
	s.IsDelivered = func(_, to int, message *wire.Message) bool {
		if !hasStarted || !slices.Contains(targets, to) {
			return true
		}
		reveal, err := chain.DecodeReveal(message.GetEntry())
		return message.GetBlock() == nil && message.GetSyncResponse() == nil &&
			(err != nil || message.Height != priceHeight || reveal.Member != memberCount-1)
	}
	return config, s
}

func runControlAndAttack(t *testing.T, runTest func(t *testing.T, sendsRequests bool)) {
	for _, variant := range []string{"control", "attack"} {
		t.Run(variant, func(t *testing.T) {
			if variant == "control" {
				scenarios.SkipUnlessLong(t)
			}
			t.Parallel()
			runTest(t, variant == "attack")
		})
	}
}

// The faulty members abstain in round 8, so its prices need the reveal of the target.
func TestSyncRequestsCannotCauseNoPrice(t *testing.T) {
	t.Parallel()
	runControlAndAttack(t, func(t *testing.T, sendsRequests bool) {
		const target = 80
		config, s := newSyncQueueAttack([]int{target}, 15*time.Second, sendsRequests)
		config.EditSample = func(node int, prices []chain.Price) {
			if s.IsFaulty(node) && len(s.Result().Rounds) == syncQueueRound {
				clear(prices)
			}
		}
		result := scenarios.RunAttack(t, config)
		parent, published := result.FindRound(syncQueueRound), result.FindRound(syncQueueRound+1)
		t.Logf("the target stores round %d %v after node 0", syncQueueRound, parent.StoredAt[target]-parent.StoredAt[0])
		require.False(t, published.HasNoPrice(),
			"round %d has no price; the target is sealed: %t", syncQueueRound+1, published.Round.Header.Sealed.Has(target))
	})
}

// The faulty members send nothing in round 8, so it stays in progress until the target has round 7.
func TestSyncRequestsCannotCauseAMissedDeadline(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	runControlAndAttack(t, func(t *testing.T, sendsRequests bool) {
		const target = 80
		config, s := newSyncQueueAttack([]int{target}, 15*time.Second, sendsRequests)
		isDelivered := s.IsDelivered
		s.IsDelivered = func(from, to int, message *wire.Message) bool {
			return isDelivered(from, to, message) && (message.Height <= 2*syncQueueRound || message.GetStatus() != nil)
		}
		published := scenarios.RunAttack(t, config).FindRound(syncQueueRound)
		t.Logf("price age %v", scenarios.GetPriceAge(published))
		require.Less(t, scenarios.GetPriceAge(published), scenarios.Period)
	})
}

// The faulty members are the nearest peers of the targets. They report the highest quotes, and the targets the lowest.
func TestSyncRequestsCannotSelectTheCountedReveals(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	runControlAndAttack(t, func(t *testing.T, sendsRequests bool) {
		config, s := newSyncQueueAttack(sim.ListNodes(42, 81), 15*time.Second, sendsRequests)
		config.ForgeRoundTrip = scenarios.ForgeZeroRoundTrip
		config.EditSample = func(node int, prices []chain.Price) {
			if prices[0] = chain.MinPrice + chain.Price(80-node); s.IsFaulty(node) {
				prices[0] = chain.MaxPrice
			}
		}
		result := scenarios.RunAttack(t, config)
		published := result.FindRound(syncQueueRound + 1)
		t.Logf("round %d counts %d members, and its price is honest quote %d of 81", syncQueueRound+1,
			published.Round.Header.Counted.Count(), published.Round.Results[0].Price-chain.MinPrice+1)
		scenarios.RequireHonestMembersCounted(t, s, result)
	})
}

// Round 7 hands over to a committee in which nodes 81 to 120 replace nodes 41 to 80. The new members get that round only by sync,
// so no reveal is withheld. The faulty members serve only node 81, which completes the quorum that they need.
func TestSyncRequestsCannotExcludeNewMembers(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	runControlAndAttack(t, func(t *testing.T, sendsRequests bool) {
		const nodeCount, faultyCount, skew = 160, 39, 13 * time.Second
		config, s := newSyncQueueAttack(nil, skew, sendsRequests)
		s.Faulty = sim.ListNodes(nodeCount-faultyCount, nodeCount)
		staying, departing, joining := sim.ListNodes(0, 41), sim.ListNodes(41, 81), sim.ListNodes(81, 121)
		config.Committees = []sim.Committee{sim.NewCommittee(nodeCount, slices.Concat(staying, departing, s.Faulty)),
			sim.NewCommittee(nodeCount, slices.Concat(staying, joining, s.Faulty))}
		config.Committees[0].PairCount, config.Committees[1].PairCount, config.EpochRounds, config.Byzantine = 400,
			400, syncQueueRound, s.Faulty
		config.ClockOffsets = append(config.ClockOffsets, slices.Repeat([]time.Duration{-skew}, len(joining))...)
		config.Faults = []sim.Fault{{Nodes: sim.ListNodes(0, nodeCount), Effect: sim.Approve{Committee: 1}}}
		s.IsDelivered = func(_, to int, message *wire.Message) bool {
			return message.GetSyncResponse() == nil || to == joining[0]
		}
		config.EditSample = func(node int, prices []chain.Price) {
			if s.IsFaulty(node) && len(s.Result().Rounds) == syncQueueRound {
				clear(prices)
			}
		}
		result := scenarios.RunAttack(t, config)
		require.True(t, result.FindRound(syncQueueRound).Round.Header.IsHandover())
		published := result.FindRound(syncQueueRound + 1)
		require.Equal(t, 120, published.Round.Header.Counted.Count(),
			"counted members in the first round of the new committee; no_price: %t", published.HasNoPrice())
	})
}

// All clocks are exact. Node 0 misses round 7, and restarts while round 8 waits for it, because the faulty members only tick.
// The limit is that of TestCatchUpDoesNotWaitForSilentPeers.
func TestSyncRequestsCannotDelayACatchUp(t *testing.T) {
	t.Parallel()
	runControlAndAttack(t, func(t *testing.T, sendsRequests bool) {
		const crashAt, restartAt = syncQueueRound*scenarios.Period - 5*time.Second, (syncQueueRound+1)*scenarios.Period + 2*time.Second
		config, s := scenarios.NewAttack(120, 39)
		config.Rounds, config.Committees[0].PairCount, config.Liveness = syncQueueRound+2, 400, sim.LivenessNone
		config.Faults = []sim.Fault{{At: crashAt, Duration: restartAt - crashAt, Nodes: []int{0}, Effect: sim.Crash{}}}
		s.IsDelivered = func(_, _ int, message *wire.Message) bool {
			return s.Now() < restartAt-scenarios.Period/2 || message.GetStatus() != nil
		}
		s.OnStart = func() {
			s.Schedule(restartAt-time.Second, func() {
				for _, node := range s.Faulty {
					if sendsRequests {
						s.SendToHonest(node, scenarios.NewHistoryRequest())
					}
				}
			})
		}
		require.Less(t, scenarios.RunAttack(t, config).FindRound(syncQueueRound).StoredAt[0]-restartAt, 5*time.Second)
	})
}

// Non-members request the committee document under new keys, at 1.1 times the rate limit of history
// replies. Node 4 is an observer, which gets each round by sync.
func TestDocumentRequestsDoNotStarveSync(t *testing.T) {
	const memberCount, observer, requestsPerKey, bytesPerSecond = 4, 4, 3, 9 << 20
	config, s := sim.NewConfig(memberCount+1), &scenarios.Script{}
	config.Committees, config.Adversary, config.Rounds = []sim.Committee{sim.NewCommittee(memberCount+1, sim.ListNodes(0, memberCount))},
		s, 3
	config.Committees[0].PairCount = 8000
	s.OnStart = func() {
		committee := s.Result().Genesis.Committee
		hash, interval := committee.Hash(), time.Duration(requestsPerKey*len(committee.Encode()))*time.Second/bytesPerSecond
		request := &wire.Message{Body: &wire.Message_CommitteeRequest{CommitteeRequest: hash[:]}}
		for at := scenarios.Period; at < scenarios.Period+5*time.Second; at += interval {
			s.Schedule(at, func() {
				for node := range memberCount {
					s.SendAsNonMember(node, interval, request, request, request)
				}
			})
		}
	}
	published := scenarios.RunAttack(t, &config).Rounds[0]
	require.Less(t, published.StoredAt[observer]-scenarios.Period, 3*time.Second)
}
