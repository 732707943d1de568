package load_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// newForgedIncarnationProof returns the proof of a restart on the genesis header, which is well formed and does not verify.
func newForgedIncarnationProof(genesis *chain.Genesis) *wire.Message {
	signers := chain.NewBitmap(len(genesis.Committee.Members))
	for member := range genesis.Committee.Members {
		signers.Set(member)
	}
	base := &chain.Round{Header: *genesis.Header(), Certificate: chain.Certificate{Kind: chain.Restart, Incarnation: 1, Signers: signers}}
	return &wire.Message{Height: 1, Incarnation: 1,
		Body: &wire.Message_IncarnationProof{IncarnationProof: restart.NewBaseBallot(base).Prove()}}
}

// newFalseFenceAnswer claims an incarnation, for whose proof the receiver then asks.
func newFalseFenceAnswer(height, nonce uint64) *wire.Message {
	return &wire.Message{Height: height, Incarnation: 1, Body: &wire.Message_FenceAnswer{FenceAnswer: &wire.FenceAnswer{Nonce: nonce}}}
}

// Each faulty member answers node 0's fence request 11 times, each with a forged restart.
func TestForgedRestartsCauseFewPairings(t *testing.T) {
	require.Less(t, runForgedRestarts(t, 11, sim.TypicalCosts), 300*time.Millisecond)
	// With these costs, the CPU time in nanoseconds is the number of pairings.
	costs := sim.Costs{VerifyClaim: 1}
	pairingCount := int(runForgedRestarts(t, 11, costs) - runForgedRestarts(t, 0, costs))
	require.Positive(t, pairingCount, "no forgery has reached the verifier")
	require.LessOrEqual(t, pairingCount, 10, "one for each faulty member")
}

// runForgedRestarts returns the CPU time of node 0.
func runForgedRestarts(t *testing.T, forgeryCount int, costs sim.Costs) time.Duration {
	config, s := scenarios.NewAttack(31, 10)
	config.Rounds, config.Costs = 1, costs
	hasAnswered := false
	s.ObserveMessage = func(from int, message *wire.Message) {
		if nonce := message.GetFenceRequest(); from == 0 && nonce != 0 && !hasAnswered {
			hasAnswered = true
			s.Schedule(s.Now()+400*time.Millisecond, func() {
				for range forgeryCount {
					for _, node := range s.Faulty {
						s.Send(node, 0, newFalseFenceAnswer(1, nonce))
						s.Send(node, 0, newForgedIncarnationProof(s.Result().Genesis))
					}
				}
			})
		}
	}
	// Node 0 stays in its handshake meanwhile.
	config.Intercept = func(packet sim.Packet) time.Duration {
		if packet.To == 0 && packet.Class == sim.ClassFence && !s.IsFaulty(packet.From) {
			return time.Second
		}
		return 0
	}
	cpuTime := scenarios.RunAttack(t, config).Nodes[0].CPUTime
	require.True(t, hasAnswered)
	return cpuTime
}

func TestTransportClosesAConnectionAtItsLimits(t *testing.T) {
	status := &wire.Message{Height: 1, Body: &wire.Message_Status{Status: &wire.Status{}}}
	for name, test := range map[string]struct {
		messages      []*wire.Message
		expectedCount int
	}{
		"burst":     {slices.Repeat([]*wire.Message{status}, 250), 0},
		"flood":     {slices.Repeat([]*wire.Message{status}, 300), 3},
		"oversized": {[]*wire.Message{scenarios.NewEntryMessage(1, make([]byte, 128<<10))}, 3},
	} {
		config, s := scenarios.NewAttack(4, 1)
		s.OnStart = func() { s.Schedule(scenarios.Period/2, func() { s.SendToHonest(3, test.messages...) }) }
		require.Equal(t, test.expectedCount, scenarios.RunAttack(t, config).Events["connection closed at a limit"], name)
	}
}

// Non-members at three addresses connect as often as the transport admits, and each send one fence
// answer with the node's nonce, which every member learns at the start.
func TestNonMembersDelayNoRound(t *testing.T) {
	const interval = time.Second / (3 * p2p.SourceHandshakeRate)
	config, s := scenarios.NewAttack(4, 1)
	config.Rounds = 2
	nonces, heights := map[int]uint64{}, map[int]uint64{}
	s.ObserveMessage = func(from int, message *wire.Message) {
		nonces[from], heights[from] = max(nonces[from], message.GetFenceRequest()), max(heights[from], message.Height)
	}
	var connectNonMembers func()
	connectNonMembers = func() {
		for _, node := range s.ListHonestNodes() {
			s.SendAsNonMember(node, interval, newFalseFenceAnswer(heights[node], nonces[node]))
		}
		s.Schedule(s.Now()+interval, connectNonMembers)
	}
	s.OnStart = func() { s.Schedule(scenarios.Period/2, connectNonMembers) }
	for _, published := range scenarios.RunAttack(t, config).Rounds {
		require.Less(t, scenarios.GetPriceAge(&published), time.Second)
	}
}

// newFailedViewsAttack takes node 0 down for outage. The faulty members then vote only to fail each view
// of height 3, and send the messages that getExtraMessages returns.
func newFailedViewsAttack(outage time.Duration, getExtraMessages func(view uint32) []*wire.Message) *sim.Config {
	const attackedHeight = 3
	config, s := scenarios.NewAttack(4, 1)
	config.Faults = []sim.Fault{{At: 45 * time.Second, Duration: outage, Nodes: []int{0}, Effect: sim.Crash{}}}
	var nextView uint32
	s.ObserveMessage = func(_ int, message *wire.Message) {
		if class, view := sim.Classify(message); (class == sim.ClassNotarize || class == sim.ClassNullify) &&
			message.Height == attackedHeight && view >= nextView {
			nextView = view + 1
			for _, node := range s.Faulty {
				s.SendToHonest(node, s.SignVote(node, attackedHeight,
					chain.Vote{Kind: chain.Notarize, View: view, BlockHash: chain.Hash{1}}),
					s.SignVote(node, attackedHeight, chain.Vote{Kind: chain.Nullify, View: view}))
				s.SendToHonest(node, getExtraMessages(view)...)
			}
		}
	}
	s.IsDelivered = func(_, _ int, message *wire.Message) bool {
		class, _ := sim.Classify(message)
		return message.Height < attackedHeight || class == sim.ClassStatus || class == sim.ClassCommit
	}
	return config
}

func TestNetworkRecoversFromHundredsOfFailedViews(t *testing.T) {
	result := scenarios.RunAttack(t, newFailedViewsAttack(2*time.Hour, func(uint32) []*wire.Message { return nil }))
	require.Greater(t, result.Peaks[sim.PeakView], 330)
	require.Zero(t, result.Events["connection closed at a limit"])
}

func TestProposalsOfFinishedViewsAreReleased(t *testing.T) {
	result := scenarios.RunAttack(t, newFailedViewsAttack(time.Hour, func(view uint32) []*wire.Message {
		block := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: chain.NewBitmap(4), Entries: [][]byte{make([]byte, 120<<10)}}
		return []*wire.Message{{Height: 3, Body: &wire.Message_Proposal{Proposal: &wire.Proposal{View: view + 1, Block: block}}}}
	}))
	require.Greater(t, result.Peaks[sim.PeakView], 100)
	require.Less(t, result.Peaks[sim.PeakMemory], 4<<10)
}
