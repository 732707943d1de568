package voting_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// aggregatorAttack has 25 honest members of weight 1, and 4 faulty ones of weight 3, which are the aggregators of all.
// They send no vote or proposal. The holders measure a long round trip to them, and get their entries when another node votes.
type aggregatorAttack struct {
	// Certificates of withheldClass go only to the first informedCount nodes.
	withheldClass sim.Class
	informedCount int
	// Every holderStride-th node is a holder. At 2 only the aggregators can notarize view 0, and at 3 nobody can.
	holderStride int
}

func (a aggregatorAttack) isHolder(node int) bool { return node%a.holderStride == 0 }

func (a aggregatorAttack) newConfig() (*sim.Config, *scenarios.Script) {
	config, s := scenarios.NewAttack(29, 4)
	config.Rounds = 3
	config.GetDelay = func(from, to int) time.Duration {
		if s.IsFaulty(from) || s.IsFaulty(to) {
			return time.Millisecond
		}
		return 30 * time.Millisecond
	}
	for _, node := range s.Faulty {
		config.Committees[0].Weights[node] = 3
	}

	config.ForgeRoundTrip = func(node, _ int, roundTrip time.Duration) time.Duration {
		if a.isHolder(node) {
			return time.Second
		}
		return roundTrip
	}

	withheldEntries := map[int]*wire.Message{}
	s.ObserveMessage = func(from int, message *wire.Message) {
		if message.GetVote() != nil && !a.isHolder(from) {
			a.sendToHolders(s, withheldEntries)
			clear(withheldEntries)
		}
	}
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		switch class, _ := sim.Classify(message); class {
		case a.withheldClass:
			return to < a.informedCount
		case sim.ClassCommit, sim.ClassReveal:
			if scenarios.IsCommitOf(from, message) || scenarios.IsRevealOf(from, message) {
				withheldEntries[from] = message
			}
			return false
		case sim.ClassNotarize, sim.ClassNullify, sim.ClassFinalize, sim.ClassProposal, sim.ClassFetch, sim.ClassSync:
			return false
		default:
			return true
		}
	}
	return config, s
}

// sendToHolders sends messages, which is indexed by faulty sender.
func (a aggregatorAttack) sendToHolders(s *scenarios.Script, messages map[int]*wire.Message) {
	for _, from := range s.Faulty {
		for to := 0; to < s.Faulty[0] && messages[from] != nil; to += a.holderStride {
			s.Send(from, to, messages[from])
		}
	}
}

func listAggregatorAttacks(informedCounts ...int) (attacks []aggregatorAttack) {
	for _, class := range []sim.Class{sim.ClassNotarization, sim.ClassFinalization} {
		for _, informedCount := range informedCounts {
			for _, holderStride := range []int{2, 3} {
				attacks = append(attacks, aggregatorAttack{withheldClass: class, informedCount: informedCount, holderStride: holderStride})
			}
		}
	}
	return attacks
}

func (a aggregatorAttack) String() string {
	return fmt.Sprintf("%s to %d nodes, stride %d", a.withheldClass, a.informedCount, a.holderStride)
}

// The quorum needs every honest member, so a led view fails unless all of them enter it together.
func TestFaultyAggregatorsFailNoHonestLeader(t *testing.T) {
	t.Parallel()
	informedCounts := []int{0, 1, 13}
	if *scenarios.IsLong {
		informedCounts = sim.ListNodes(0, 25)
	}
	for _, attack := range listAggregatorAttacks(informedCounts...) {
		t.Run(attack.String(), func(t *testing.T) {
			t.Parallel()
			config, s := attack.newConfig()
			config.MaxClockOffset = scenarios.Period / 2

			result := scenarios.RunAttack(t, config)
			scenarios.RequireHonestMembersCounted(t, s, result)
			require.Positive(t, result.Events["slow_path"])
			require.Zero(t, result.Peaks[sim.PeakFailedHonestViews])
		})
	}
}

// Node 0 alone has the withheld certificate, and node 1 lacks it. The quorum needs both, and a new process is fenced out of round 2.
func TestRestartDuringAWithheldCertificateLosesOnlyThatRound(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	for _, attack := range listAggregatorAttacks(1) {
		for offset := 300 * time.Millisecond; offset < 2*time.Second; offset += 200 * time.Millisecond {
			for node := range 2 {
				config, _ := attack.newConfig()
				restart := sim.Fault{At: 2*scenarios.Period + offset, Duration: 50 * time.Millisecond, Nodes: []int{node},
					Effect: sim.Crash{}}
				config.Faults = []sim.Fault{restart}

				result := scenarios.RunAttack(t, config)
				published := result.FindRound(3)
				require.NotNil(t, published, "%v, restart of node %d at %v", attack, node, offset)
				require.Less(t, scenarios.GetPriceAge(published), scenarios.Period/4, "%v, restart of node %d at %v", attack, node, offset)
				require.Zero(t, result.CountSkippedRounds())
			}
		}
	}
}

// Each faulty member answers each honest vote of the leaderless views with a quorum of invalid shares.
func TestForgedPartialQuorumsCostOnePairingPerHeight(t *testing.T) {
	t.Parallel()
	const target = 0
	config, s := aggregatorAttack{withheldClass: sim.ClassNotarization, holderStride: 3}.newConfig()
	memberCount := len(config.Committees[0].Weights)
	signers := chain.NewBitmap(memberCount)
	for member := range memberCount {
		signers.Set(member)
	}
	splitView := s.ObserveMessage
	s.ObserveMessage = func(from int, message *wire.Message) {
		splitView(from, message)
		vote := message.GetVote()
		if vote == nil || vote.GetView() >= pacemaker.FirstLedView {
			return
		}
		forged := &wire.PartialQuorum{Kind: vote.GetKind(), View: vote.GetView(), BlockHash: vote.GetBlockHash(),
			Signers: signers, Shares: make([]byte, memberCount*len(chain.Share{}))}
		for _, node := range s.Faulty {
			s.Send(node, target, &wire.Message{Height: message.Height, Body: &wire.Message_PartialQuorum{PartialQuorum: forged}})
		}
	}

	result := scenarios.RunAttack(t, config)
	scenarios.RequireHonestMembersCounted(t, s, result)
	require.Equal(t, 2*len(result.Rounds), result.Events["drop "+wire.DropInvalid], "invalid sums")
	require.Zero(t, result.Events["drop "+wire.DropExcludedMember])
}
