package recovery_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// With epochs of one round, handoverRound is the last of the genesis committee.
	handoverRound        = 3
	handoverNodeCount    = 8
	handoverHonestCount  = 6
	withheldMessageShare = 0.75
)

// newWithholdingHandover replaces node 0 by node 5 in a committee of 7, and the quorum needs every honest member. In handoverRound
// the 2 faulty members send each message to a random part of the honest ones, and their entries just before the freeze.
func newWithholdingHandover(seed uint64) *sim.Config {
	config, s := scenarios.NewAttack(handoverNodeCount, handoverNodeCount-handoverHonestCount)
	config.Seed = seed
	config.EpochRounds = 1
	config.Rounds = handoverRound + 2
	config.Committees[0].Weights[handoverHonestCount-1] = 0
	config.Committees = append(config.Committees, sim.NewCommittee(handoverNodeCount, sim.ListNodes(1, handoverNodeCount)))
	config.Faults = []sim.Fault{{At: scenarios.Period / 2, Nodes: sim.ListNodes(0, handoverNodeCount), Effect: sim.Approve{Committee: 1}}}

	random := rand.New(rand.NewPCG(seed, 0))
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		if (message.Height+1)/2 != handoverRound || message.GetStatus() != nil {
			return true
		}
		if random.Float64() >= withheldMessageShare {
			delay := time.Duration(random.Int64N(int64(300 * time.Millisecond)))
			s.Schedule(s.Now()+delay, func() { s.Send(from, to, message) })
		}
		return false
	}
	return config
}

// voteWrite is an output of an honest node with the record of a vote.
type voteWrite struct {
	at    time.Duration
	node  int
	class sim.Class
	view  uint32
}

// listVoteWrites runs config, and returns the writes of handoverRound.
func listVoteWrites(t *testing.T, config *sim.Config) (writes []voteWrite) {
	config.Observe = func(now time.Duration, node int, output *replica.Output) {
		for _, record := range output.Records {
			if record.GetVote() != nil && node < handoverHonestCount && (record.GetHeight()+1)/2 == handoverRound {
				class, view := sim.Classify(wire.NewVoteMessage(record.GetHeight(), record.GetVote()))
				writes = append(writes, voteWrite{at: now, node: node, class: class, view: view})
			}
		}
	}
	scenarios.RunAttack(t, config)
	return writes
}

// crashAtWrite cuts the power of the writer, or of every honest node, during each step of write.
func crashAtWrite(t *testing.T, seed uint64, write voteWrite) {
	for _, nodes := range [][]int{{write.node}, sim.ListNodes(0, handoverHonestCount)} {
		for _, step := range []sim.Step{sim.StepRecords, sim.StepMessages, sim.StepNone} {
			config := newWithholdingHandover(seed)
			crash := sim.Crash{Trigger: sim.Trigger{After: write.class, IsShared: true}, Step: step}
			fault := sim.Fault{At: write.at - 1, Duration: 100 * time.Millisecond, Nodes: nodes, Effect: crash}
			config.Faults = append(config.Faults, fault)

			result := scenarios.RunAttack(t, config)
			description := fmt.Sprintf("write %+v, nodes %v, step %d", write, nodes, step)
			require.Equal(t, len(nodes), result.CrashCount, description)
			// A restart can drop the handover round, which the next one then replaces.
			require.NotNil(t, result.FindRound(handoverRound+1), description)
			require.NotNil(t, result.FindRound(handoverRound+2), description)
			require.Equal(t, result.Committees[1].Hash(), result.FindRound(handoverRound+2).Round.Header.CommitteeHash, description)
		}
	}
}

func TestPowerLossAtEachVoteOfASlowHandover(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	var highestView uint32
	writeCount := 0
	for seed := range uint64(4) {
		for _, write := range listVoteWrites(t, newWithholdingHandover(seed)) {
			highestView = max(highestView, write.view)
			crashAtWrite(t, seed, write)
			writeCount++
		}
	}
	t.Logf("%d writes, up to view %d", writeCount, highestView)
	require.GreaterOrEqual(t, highestView, uint32(pacemaker.FirstLedView))
}
