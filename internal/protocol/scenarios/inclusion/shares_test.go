package inclusion_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// invalidShareTargets are the aggregators of the region eu.
var invalidShareTargets = []int{2, 7, 12}

// newInvalidShareAttack has 120 members, of which every third one from index 5 on is faulty. The faulty members send the
// targets no valid vote or certificate. If sendsShares is true, they send them a notarize and a finalize vote with an invalid
// share at each seal height after the first. The clocks of the targets are clockLead ahead, and all others are exact.
func newInvalidShareAttack(clockLead time.Duration, sendsShares bool) (*sim.Config, *scenarios.Script) {
	const memberCount, faultyCount = 120, 39
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	for index := range s.Faulty {
		s.Faulty[index] = 3*index + 5
	}
	config.Rounds, config.Liveness, config.ClockOffsets = 8, sim.LivenessNone, make([]time.Duration, memberCount)
	for _, target := range invalidShareTargets {
		config.ClockOffsets[target] = clockLead
	}
	attackedHeight := uint64(1)
	s.ObserveMessage = func(_ int, message *wire.Message) {
		vote, ok := message.GetVote().Parse()
		if !ok || !wire.IsSealHeight(message.Height) || message.Height <= attackedHeight || !sendsShares {
			return
		}
		attackedHeight = message.Height
		for _, node := range s.Faulty {
			for _, kind := range []chain.VoteKind{chain.Notarize, chain.Finalize} {
				// A share for another height is well formed and invalid.
				invalid := wire.NewVoteMessage(attackedHeight,
					s.SignVote(node, 0, chain.Vote{Kind: kind, BlockHash: vote.BlockHash}).GetVote())
				for _, target := range invalidShareTargets {
					s.Send(node, target, invalid)
				}
			}
		}
	}
	s.IsDelivered = func(_, to int, message *wire.Message) bool {
		return !slices.Contains(invalidShareTargets, to) || message.GetVote() == nil && message.GetCertificate() == nil
	}
	return config, s
}

// With exact clocks the targets are excluded once. A clock that is 2 s ahead makes its member clear the exclusions before each round.
func TestInvalidSharesCannotExcludeAReveal(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		clockLead   time.Duration
		sendsShares bool
	}{"control": {2 * time.Second, false}, "exact clocks": {0, true}, "clocks 2 s ahead": {2 * time.Second, true}} {
		t.Run(name, func(t *testing.T) {
			if !test.sendsShares || test.clockLead == 0 {
				scenarios.SkipUnlessLong(t)
			}
			t.Parallel()
			config, _ := newInvalidShareAttack(test.clockLead, test.sendsShares)
			var excludedRounds []uint64
			result := scenarios.RunAttack(t, config)
			for _, published := range result.Rounds {
				if header := &published.Round.Header; slices.ContainsFunc(invalidShareTargets, func(target int) bool {
					return !header.Counted.Has(target)
				}) {
					excludedRounds = append(excludedRounds, header.Round)
				}
			}
			t.Logf("peak CPU time of an honest member: %d ms in 30 s", result.Peaks[sim.PeakCPU])
			assert.Empty(t, excludedRounds, "rounds that do not count a target, of %d", len(result.Rounds))
		})
	}
}

// From round 2 on, all 81 honest operators approve a committee without the faulty members.
func TestInvalidSharesCannotPreventARemoval(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	for _, variant := range []string{"control", "attack"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			config, s := newInvalidShareAttack(2*time.Second, variant == "attack")
			honest := slices.DeleteFunc(sim.ListNodes(0, 120), s.IsFaulty)
			config.EpochRounds, config.Committees = 1, append(config.Committees, sim.NewCommittee(120, honest))
			config.Faults = []sim.Fault{{At: scenarios.Period + 5*time.Second, Nodes: honest, Effect: sim.Approve{Committee: 1}}}
			rounds := scenarios.RunAttack(t, config).Rounds
			hasHandover := slices.ContainsFunc(rounds, func(published sim.RoundResult) bool { return published.Round.Header.IsHandover() })
			require.True(t, hasHandover, "no handover in %d rounds", len(rounds))
		})
	}
}
