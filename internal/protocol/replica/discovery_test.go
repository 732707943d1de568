package replica_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/restart/policy"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// oldDisks are three of four members that start from round 2, beside a non-member that has no round but can answer with lagProof.
type oldDisks struct {
	t       *testing.T
	builder *chaintest.Builder
	rounds  []*chain.Round
	now     replica.Instant
	members []*replica.Replica
	// inFlight is indexed by sender.
	inFlight [][]replica.Envelope
	// lagProof is the non-member's answer, or nil.
	lagProof       *wire.SyncResponse
	handoverProofs []*wire.SyncResponse
	gatewayCount   int
	// restartedAt is the time since the start at which a member first entered a restart, or 0.
	startedAt, restartedAt time.Duration
}

// jumpingDisk implements blocksync.Prover without any proof, which lets a replica jump.
type jumpingDisk struct{ *diskNode }

func (jumpingDisk) ListHandovers(chain.Hash, int) ([]chain.CertifiedHeader, error) {
	return nil, errNotStored
}
func (jumpingDisk) ProveHistory(uint64, uint64) (chain.HistoryProof, error) {
	return chain.HistoryProof{}, errNotStored
}
func (jumpingDisk) FindGapStart(height uint64) uint64 { return height }
func (jumpingDisk) IsInGap(uint64) bool               { return false }
func (jumpingDisk) FirstHeight() uint64               { return 2 }

var witnessKey = chaintest.NewKey(9).PublicKey()

func newOldDisks(t *testing.T) *oldDisks {
	d := &oldDisks{t: t, builder: chaintest.NewBuilder(4, 1, 1000), handoverProofs: make([]*wire.SyncResponse, 4)}
	d.rounds = d.builder.ExtendWithoutTranscripts(2)
	d.now = replica.Instant{Monotonic: time.Second, Wall: time.UnixMilli(d.builder.Tip.Genesis.SampleTimeMs(40))}
	return d
}

func (d *oldDisks) startMembers(count int) {
	d.members, d.inFlight, d.startedAt, d.restartedAt = nil, make([][]replica.Envelope, count), d.now.Monotonic, 0
	for id := range count {
		machine, err := replica.New(replica.Config{
			Genesis: d.builder.Tip.Genesis, Signer: chaintest.NewKey(id), Verifier: chain.StandardVerifier{},
			Random: rand.NewChaCha8([32]byte{byte(id)}), History: jumpingDisk{&diskNode{rounds: d.rounds}},
			Sample:        func([]string) chain.Report { return chain.NewExactReport([]chain.Price{chain.MinPrice}) },
			HandoverProof: d.handoverProofs[id], GatewayCount: d.gatewayCount,
		}, d.now)
		require.NoError(d.t, err)
		for peerID := range count {
			machine.Connect(d.now, chaintest.NewKey(peerID).PublicKey())
		}
		d.members = append(d.members, machine)
	}
}

// connectWitness connects the non-member to member 0 only.
func (d *oldDisks) connectWitness() {
	d.members[0].Connect(d.now, witnessKey)
	d.members[0].Receive(d.now, witnessKey, &wire.Message{Height: 61, Body: &wire.Message_Status{Status: &wire.Status{TipRound: 30}}})
}

func (d *oldDisks) deliverEnvelope(from int, envelope replica.Envelope) {
	committee := d.builder.Tip.Genesis.Committee
	for _, key := range envelope.To {
		if to := committee.FindMember(key); to >= 0 && to < len(d.members) {
			d.members[to].Receive(d.now, committee.Members[from].PublicKey, envelope.Message)
		} else if key == witnessKey && envelope.Message.GetLagProofRequest() != nil && d.lagProof != nil {
			d.members[from].Receive(d.now, key, &wire.Message{Body: &wire.Message_LagProof{LagProof: d.lagProof}})
		}
	}
}

// runFor ends early once a member has entered a restart.
func (d *oldDisks) runFor(duration time.Duration) {
	const step = 20 * time.Millisecond
	for endAt := d.now.Monotonic + duration; d.now.Monotonic < endAt && d.restartedAt == 0; {
		d.now = replica.Instant{Monotonic: d.now.Monotonic + step, Wall: d.now.Wall.Add(step)}
		for from, envelopes := range d.inFlight {
			for _, envelope := range envelopes {
				d.deliverEnvelope(from, envelope)
			}
		}
		for id, machine := range d.members {
			output := machine.Advance(d.now)
			d.inFlight[id] = output.Messages
			if output.HandoverProof != nil {
				d.handoverProofs[id] = output.HandoverProof
			}
			if slices.ContainsFunc(output.Events, func(event replica.Event) bool { return event.Kind == replica.EventRestart }) {
				d.restartedAt = d.now.Monotonic - d.startedAt
			}
		}
	}
}

func encodeLagProof(committee *chain.Committee, rounds ...*chain.Round) *wire.SyncResponse {
	proof := new(wire.SyncResponse)
	for _, round := range rounds {
		proof.Headers = append(proof.Headers, (&chain.Round{Header: round.Header, Certificate: round.Certificate}).Encode())
	}
	if committee != nil {
		proof.Committees = [][]byte{committee.Encode()}
	}
	return proof
}

// handOver extends the chain through a handover, and returns that round and its child.
func (d *oldDisks) handOver() (next *chain.Committee, handover, child *chain.Round) {
	next = d.builder.NewCommittee(4, 4, chaintest.NewPairs(1))
	for d.builder.Tip.Committee != next {
		handover, _ = d.builder.Extend(chaintest.Options{Approve: next})
	}
	return next, handover, d.builder.ExtendWithoutTranscripts(1)[0]
}

func TestProvenHandoverEndsAllRestartsOfItsCommittee(t *testing.T) {
	t.Parallel()
	d := newOldDisks(t)
	d.lagProof = encodeLagProof(d.handOver())
	// Members 1 to 3 are a quorum, and hear of the handover only from member 0.
	d.startMembers(4)
	d.connectWitness()
	d.runFor(time.Minute)
	require.Zero(t, d.restartedAt)
	require.Contains(t, d.members[3].Status().WaitReason, "has handed over")

	d.startMembers(4)
	d.runFor(time.Minute)
	require.Zero(t, d.restartedAt, "the proof outlasts the process and the witness")
	require.False(t, d.members[0].Status().IsRecovered)
}

func TestLagProofsDelayARestartOnlyAsFarAsTheyProveALag(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		buildProof func(d *oldDisks) *wire.SyncResponse
		minDelay   time.Duration
	}{
		"no answer": {func(*oldDisks) *wire.SyncResponse { return nil }, policy.DiscoveryTimeout},
		"a later round": {func(d *oldDisks) *wire.SyncResponse {
			return encodeLagProof(nil, d.builder.ExtendWithoutTranscripts(2)[1])
		}, chain.MinDeadline},
		"the tip's child": {func(d *oldDisks) *wire.SyncResponse {
			return encodeLagProof(nil, d.builder.ExtendWithoutTranscripts(1)...)
		}, policy.DiscoveryTimeout},
		"a forged handover": {func(d *oldDisks) *wire.SyncResponse {
			next, handover, child := d.handOver()
			handover.Certificate = d.rounds[0].Certificate
			return encodeLagProof(next, handover, child)
		}, policy.DiscoveryTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newOldDisks(t)
			d.lagProof = test.buildProof(d)
			d.startMembers(3)
			d.connectWitness()
			d.runFor(test.minDelay)
			require.Zero(t, d.restartedAt)
			require.False(t, d.members[0].Status().IsRecovered)
			d.runFor(1500 * time.Millisecond)
			require.NotZero(t, d.restartedAt)
		})
	}
}

func TestCurrentThirdEndsTheDiscoveryOnlyOnceItsRoundsAreStored(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		height      uint64
		isRecovered bool
	}{"at the tip": {5, true}, "one round ahead": {7, false}, "far ahead": {61, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newOldDisks(t)
			d.startMembers(3)
			d.runFor(time.Second)
			member, committee := d.members[0], d.builder.Tip.Genesis.Committee
			require.False(t, member.Status().IsRecovered)

			// Member 3 has an intact disk, and member 1 has just fetched its rounds. Member 0 had reached the answers of 1 and 2.
			hash := committee.Hash()
			status := &wire.Status{Signing: &wire.SigningStatus{CommitteeTag: binary.BigEndian.Uint64(hash[:]) | 1, MinRestart: 1}}
			message := &wire.Message{Height: test.height, Body: &wire.Message_Status{Status: status}}
			member.Connect(d.now, committee.Members[3].PublicKey)
			for _, id := range []int{1, 3} {
				member.Receive(d.now, committee.Members[id].PublicKey, message)
			}
			member.Advance(d.now)
			require.Equal(t, test.isRecovered, member.Status().IsRecovered)
		})
	}
}

func TestDiscoveryStartsAgainWithEachNewQuorum(t *testing.T) {
	t.Parallel()
	d := newOldDisks(t)
	d.startMembers(3)
	d.runFor(2 * time.Second)
	for _, link := range [][2]int{{0, 2}, {1, 2}, {2, 0}, {2, 1}} {
		d.members[link[0]].Disconnect(chaintest.NewKey(link[1]).PublicKey())
	}
	d.runFor(5 * time.Second)
	for _, link := range [][2]int{{0, 2}, {1, 2}, {2, 0}, {2, 1}} {
		d.members[link[0]].Connect(d.now, chaintest.NewKey(link[1]).PublicKey())
	}
	d.runFor(time.Minute)
	require.InDelta(t, 7*time.Second+policy.DiscoveryTimeout, d.restartedAt, float64(time.Second/2))
}

func TestEmptyMemberLetsASourceOfRoundOneAnswerBeforeItJumps(t *testing.T) {
	t.Parallel()
	d := newOldDisks(t)
	oldest := d.builder.ExtendWithoutTranscripts(10)[9]
	d.gatewayCount, d.rounds = 2, nil
	d.startMembers(1)
	genesis := d.builder.Tip.Genesis
	answer := &blocksync.GatewayAnswer{
		GatewayRequest: blocksync.GatewayRequest{Tip: genesis.Header(), CommitteeHash: genesis.Committee.Hash()}, LatestRound: 12,
		Response: &wire.SyncResponse{Rounds: []*wire.SyncedRound{{Round: oldest.Encode()}}, IsUnprovenJump: true},
	}
	for _, expectedCount := range []int{0, 0, 1} {
		d.runFor(1500 * time.Millisecond)
		d.members[0].ReceiveGatewayAnswer(d.now, answer)
		require.Len(t, d.members[0].Advance(d.now).Rounds, expectedCount)
	}
}

func TestGatewayThatClaimsLaterRoundsDelaysARestartByOneStallTimeout(t *testing.T) {
	t.Parallel()
	d := newOldDisks(t)
	d.gatewayCount = 1
	d.startMembers(4)
	// Only the gateway of member 0 is ahead, and the others are a quorum.
	for id, member := range d.members {
		member.ReceiveGatewayAnswer(d.now, &blocksync.GatewayAnswer{LatestRound: map[int]uint64{0: 30}[id]})
	}
	d.runFor(time.Minute)
	require.InDelta(t, chain.MinDeadline+time.Second/2, d.restartedAt, float64(time.Second/2))
}
