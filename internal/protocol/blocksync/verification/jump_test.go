package verification

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// jumpFixture is a node at round 2, of incarnation 2, and a chain that continues through two handovers.
type jumpFixture struct {
	builder *chaintest.Builder
	known   Chain
	rounds  []*chain.Round
	// The following fields make up the response.
	handovers  []*chain.Round
	committees []*chain.Committee
	target     *chain.Round
	proof      []byte
}

func newJumpFixture(t *testing.T) *jumpFixture {
	f := &jumpFixture{builder: chaintest.NewBuilder(4, 1, 1000)}
	f.rounds = f.builder.ExtendWithoutTranscripts(1)
	f.builder.Restart(2)
	f.rounds = append(f.rounds, f.builder.ExtendWithoutTranscripts(1)...)
	f.known = newChain(f.builder)
	f.known.JumpRange = NewJumpRange(f.known.Tip.Header.Height, 0, 2)
	held := map[chain.Hash]*chain.Committee{f.known.Tip.Committee.Hash(): f.known.Tip.Committee}
	f.known.GetCommittee = func(hash chain.Hash) *chain.Committee { return held[hash] }
	for firstID := 1; firstID <= 2; firstID++ {
		next := f.builder.NewCommittee(firstID, 4, chaintest.NewPairs(1))
		f.rounds = append(f.rounds, extendToHandover(f.builder, next)...)
		f.handovers, f.committees = append(f.handovers, f.rounds[len(f.rounds)-1]), append(f.committees, next)
	}
	pending := f.builder.NewCommittee(3, 4, chaintest.NewPairs(1))
	round, _ := f.builder.Extend(chaintest.Options{Approve: pending})
	f.rounds, f.committees = append(f.rounds, round), append(f.committees, pending)
	f.setTarget(t, round)
	return f
}

// setTarget makes round, one of f.rounds, the target of the response.
func (f *jumpFixture) setTarget(t *testing.T, round *chain.Round) {
	var window chain.HistoryWindow
	for _, child := range f.rounds[1 : round.Header.Height/2] {
		window.Leaves = append(window.Leaves, child.Header.ParentLeaf())
	}
	proof, err := window.Prove(round.Header.HistorySize(), f.known.Tip.Header.HistorySize())
	require.NoError(t, err)
	f.target, f.proof = round, proof.Leaf[:]
	for _, hash := range proof.Path {
		f.proof = append(f.proof, hash[:]...)
	}
}

func (f *jumpFixture) buildResponse() *wire.SyncResponse {
	response := encodeRounds(f.target)
	response.JumpProof = f.proof
	for _, handover := range f.handovers {
		response.Headers = append(response.Headers, (&chain.Round{Header: handover.Header, Certificate: handover.Certificate}).Encode())
	}
	for _, committee := range f.committees {
		response.Committees = append(response.Committees, committee.Encode())
	}
	return response
}

func (f *jumpFixture) verify() (Result, error) {
	return f.known.VerifyResponse(f.buildResponse(), f.known.Tip.Header.Height+2)
}

// recertify applies change to the header of round, and has its committee sign the result.
func (f *jumpFixture) recertify(round *chain.Round, change func(*chain.Header)) {
	change(&round.Header)
	round.Certificate = f.builder.Certify(&round.Header, chain.Finalize, 3)
}

func TestJumpPassesHandoversWithTheirCommittees(t *testing.T) {
	f := newJumpFixture(t)
	result, err := f.verify()
	require.NoError(t, err)
	require.Len(t, result.Rounds, 1)
	require.Equal(t, f.target.Encode(), result.Rounds[0].Round.Encode())
	require.Same(t, result.Rounds[0].Round, result.Jump.Round)
	require.Len(t, result.Jump.Handovers, 2)
	actual := append(slices.Clone(result.Succession.Committees), result.Rounds[0].Next, result.Rounds[0].Pending)
	require.Len(t, actual, 4)
	for index, expected := range []*chain.Committee{f.committees[0], f.committees[1], f.committees[1], f.committees[2]} {
		require.Equal(t, expected.Hash(), actual[index].Hash())
	}
}

func TestJumpWithinATermOrToAHandoverNeedsNoEarlierHandover(t *testing.T) {
	f := newJumpFixture(t)
	handover := f.handovers[0]
	f.handovers, f.committees = nil, f.committees[:1]
	for _, target := range []*chain.Round{f.rounds[3], handover} {
		f.setTarget(t, target)
		result, err := f.verify()
		require.NoError(t, err)
		require.Equal(t, target.Header.NextCommitteeHash, result.Rounds[0].Next.Hash())
	}
	f.committees = nil
	_, err := f.verify()
	require.ErrorContains(t, err, "lacks committee")
}

func TestJumpForAnEarlierTipIsIgnored(t *testing.T) {
	f := newJumpFixture(t)
	result, err := f.known.VerifyResponse(f.buildResponse(), f.known.Tip.Header.Height)
	require.NoError(t, err)
	require.Zero(t, result)
}

func TestFalseJumpIsRefused(t *testing.T) {
	const hashSize = len(chain.Hash{})
	for name, test := range map[string]struct {
		forge         func(*jumpFixture)
		expectedError string
	}{
		"unrequested":  {func(f *jumpFixture) { f.known.JumpRange = JumpRange{} }, "is no target"},
		"partial hash": {func(f *jumpFixture) { f.proof = append(f.proof, 0) }, "proof of a jump has"},
		"overlong proof": {func(f *jumpFixture) {
			f.proof = make([]byte, hashSize*(chain.MaxFrontierLength+2))
		}, "proof of a jump has"},
		"longest proof": {func(f *jumpFixture) {
			f.proof = make([]byte, hashSize*(chain.MaxFrontierLength+1))
		}, "history_root"},
		"other results": {func(f *jumpFixture) { f.target.Results[0].Estimate++ }, "results_root"},
		"target's certificate": {func(f *jumpFixture) {
			f.target.Certificate.Signature = f.rounds[0].Certificate.Signature
		}, "signature"},
		"handover's certificate": {func(f *jumpFixture) { f.handovers[0].Certificate = f.rounds[0].Certificate }, "signature"},
		"omitted first handover": {func(f *jumpFixture) { f.handovers = f.handovers[1:] }, "committee"},
		"omitted last handover":  {func(f *jumpFixture) { f.handovers = f.handovers[:1] }, "committee"},
		"omitted committee":      {func(f *jumpFixture) { f.committees = f.committees[1:] }, "lacks committee"},
		"ordinary round": {func(f *jumpFixture) {
			f.handovers = slices.Insert(f.handovers, 0, f.rounds[2])
		}, "is no handover"},
		"repeated handover": {func(f *jumpFixture) {
			f.handovers = slices.Insert(f.handovers, 0, f.handovers[0])
		}, "cannot follow"},
		"handover after target": {func(f *jumpFixture) { f.target = f.rounds[3] }, "cannot follow"},
		"too many headers": {func(f *jumpFixture) {
			f.handovers = slices.Repeat(f.handovers[:1], MaxRoundCount+1)
		}, "headers"},
		"most headers": {func(f *jumpFixture) {
			f.handovers = slices.Repeat(f.handovers[:1], MaxRoundCount)
		}, "cannot follow"},
		"dropped incarnation": {func(f *jumpFixture) {
			f.recertify(f.handovers[0], func(h *chain.Header) { h.Incarnation = 0 })
		}, "cannot follow"},
		"contradiction of rounds": {func(f *jumpFixture) {
			f.recertify(f.handovers[0], func(h *chain.Header) { h.PreviousRound = 2 })
		}, "cannot follow"},
		"other branch": {func(f *jumpFixture) {
			tip := *f.known.Tip.Header
			tip.TimestampMs++
			f.known.Tip.Header = &tip
		}, chain.ErrNotAncestor.Error()},
	} {
		t.Run(name, func(t *testing.T) {
			f := newJumpFixture(t)
			test.forge(f)
			result, err := f.verify()
			require.ErrorContains(t, err, test.expectedError)
			require.Zero(t, result)
		})
	}
}

func TestMalformedHandoverIsRefused(t *testing.T) {
	f := newJumpFixture(t)
	response := f.buildResponse()
	response.Headers[0] = []byte{1}
	_, err := DecodeHeaders(response)
	require.Error(t, err)

	handover := chain.NewCertifiedHeader(f.handovers[0])
	handover.HeaderHash[0]++
	getCommittee := func(chain.Hash) (*chain.Committee, error) { return f.known.Tip.Committee, nil }
	require.ErrorContains(t, VerifyHandovers(f.known.Verifier, f.known.Tip.Header, []chain.CertifiedHeader{handover}, getCommittee), "hash")
}

func TestUncertifiedBaseIsNoTargetOfAJump(t *testing.T) {
	f := newJumpFixture(t)
	f.target.Certificate = f.builder.Restart(100)
	require.False(t, f.known.JumpRange.Contains(f.target))
	require.ErrorIs(t, (&Jump{Round: f.target}).VerifyRound(f.known.Verifier, f.known.Tip.Header, nil), chain.ErrUncertified)
}

func TestJumpRangeEndsAtTheCheckpointAndExcludesGenesisAndFormat1(t *testing.T) {
	require.Equal(t, JumpRange{10, math.MaxUint64}, NewJumpRange(4, 4, 3))
	require.Equal(t, JumpRange{10, 10}, NewJumpRange(4, 10, 3))
	require.Zero(t, NewJumpRange(4, 8, 3))
	require.Zero(t, NewJumpRange(0, 0, 3))
	newRound := func(formatVersion uint16, height uint64) *chain.Round {
		return &chain.Round{Header: chain.Header{FormatVersion: formatVersion, Height: height}}
	}
	for height, isContained := range map[uint64]bool{8: false, 10: true, 12: true, 14: false} {
		require.Equal(t, isContained, JumpRange{10, 12}.Contains(newRound(chain.FormatVersion, height)), "height %d", height)
	}
	require.False(t, JumpRange{10, 12}.Contains(newRound(chain.Format1, 10)))
	require.False(t, JumpRange{}.Contains(newRound(chain.FormatVersion, 0)))
}

func TestRepairAcceptsNoJump(t *testing.T) {
	f := newJumpFixture(t)
	response := f.buildResponse()
	response.IsRepair = true
	_, err := DecodeResponse(response, f.known.Tip.Header.Height+2)
	require.ErrorContains(t, err, "starts at height")
}

func TestUnprovenJumpNeedsEverythingButTheProof(t *testing.T) {
	for expectedText, change := range map[string]func(*jumpFixture){
		"":                       func(*jumpFixture) {},
		"has no proof":           func(f *jumpFixture) { f.known.AcceptsUnprovenJump = false },
		"is no target of a jump": func(f *jumpFixture) { f.known.Tip.Incarnation++ },
		"invalid signature":      func(f *jumpFixture) { f.target.Certificate = f.rounds[len(f.rounds)-2].Certificate },
		"results_root":           func(f *jumpFixture) { f.target.Results = f.rounds[0].Results },
		"committee":              func(f *jumpFixture) { f.handovers = f.handovers[:1] },
	} {
		f := newJumpFixture(t)
		f.known.AcceptsUnprovenJump = true
		change(f)
		response := f.buildResponse()
		response.JumpProof, response.IsUnprovenJump = nil, true
		result, err := f.known.VerifyResponse(response, f.known.Tip.Header.Height+2)
		if expectedText != "" {
			require.ErrorContains(t, err, expectedText)
			continue
		}
		require.NoError(t, err)
		require.True(t, result.Jump.IsUnproven)
		require.Equal(t, f.target.Encode(), result.Jump.Round.Encode())
	}
}
