package verification

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func encodeRounds(rounds ...*chain.Round) *wire.SyncResponse {
	response := new(wire.SyncResponse)
	for _, round := range rounds {
		response.Rounds = append(response.Rounds, &wire.SyncedRound{Round: round.Encode()})
	}
	return response
}

// extendToHandover builds rounds up to the one that hands over to next.
func extendToHandover(builder *chaintest.Builder, next *chain.Committee) (rounds []*chain.Round) {
	for !builder.Tip.Header.IsHandover() || len(rounds) == 0 {
		round, _ := builder.Extend(chaintest.Options{Approve: next})
		rounds = append(rounds, round)
	}
	return rounds
}

func TestResponseIsDecodedOnlyWithinItsLimits(t *testing.T) {
	round, _ := chaintest.NewBuilder(4, 1, 1000).Extend(chaintest.Options{})
	for name, test := range map[string]struct {
		roundCount, committeeCount int
		height                     uint64
		isValid                    bool
	}{
		"at both limits":      {MaxRoundCount, 3 * MaxRoundCount, 2, true},
		"no round":            {0, 0, 2, false},
		"too many rounds":     {MaxRoundCount + 1, 0, 2, false},
		"too many committees": {1, 4, 2, false},
		"another height":      {1, 0, 4, false},
	} {
		response := encodeRounds(slices.Repeat([]*chain.Round{round}, test.roundCount)...)
		response.Committees = make([][]byte, test.committeeCount)
		_, err := DecodeResponse(response, test.height)
		require.Equal(t, test.isValid, err == nil, name)
	}
}

func TestMalformedOrUncertifiedRoundIsRefused(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	known := newChain(builder)
	rounds := builder.ExtendWithoutTranscripts(2)
	rounds[0].Certificate = rounds[1].Certificate

	for _, response := range []*wire.SyncResponse{encodeRounds(rounds[0]), {Rounds: []*wire.SyncedRound{{Round: []byte{1}}}}} {
		result, err := known.VerifyResponse(response, 2)
		require.Error(t, err)
		require.Zero(t, result)
	}
}

func TestRoundsThatTheTipHasPassedAreSkipped(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	rounds := builder.ExtendWithoutTranscripts(2)
	known := newChain(builder)
	rounds = append(rounds, builder.ExtendWithoutTranscripts(1)...)

	result, err := known.VerifyResponse(encodeRounds(rounds...), 2)
	require.NoError(t, err)
	require.Len(t, result.Rounds, 1)
	require.Equal(t, rounds[2].Header.Hash(), result.Rounds[0].Round.Header.Hash())
	require.Nil(t, result.Rounds[0].Transcript)
}

func TestHandoverNeedsTheDocumentThatItNames(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	known := newChain(builder)
	held := maps.Clone(builder.Committees)
	known.GetCommittee = func(hash chain.Hash) *chain.Committee { return held[hash] }
	next := builder.NewCommittee(1, 4, chaintest.NewPairs(1))
	rounds := extendToHandover(builder, next)

	response := encodeRounds(rounds...)
	response.Committees = [][]byte{{1}, builder.NewCommittee(2, 4, chaintest.NewPairs(1)).Encode()}
	result, err := known.VerifyResponse(response, 2)
	require.ErrorContains(t, err, "lacks committee "+next.Hash().String())
	require.Len(t, result.Rounds, len(rounds)-1)

	response.Committees = append(response.Committees, next.Encode())
	result, err = known.VerifyResponse(response, 2)
	require.NoError(t, err)
	require.Equal(t, next.Hash(), result.Rounds[0].Pending.Hash())
	require.Equal(t, next.Hash(), result.Rounds[len(rounds)-1].Next.Hash())
}

func TestForkAtAHandoverIsVerifiedUnderTheCommitteeOfItsHeight(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	retired := builder.Tip.Committee
	rounds := extendToHandover(builder, builder.NewCommittee(4, 4, chaintest.NewPairs(1)))
	known := newChain(builder)
	successor, _ := builder.Extend(chaintest.Options{})

	for name, test := range map[string]struct {
		round     chain.Round
		committee *chain.Committee
		isFork    bool
	}{
		"at the handover":           {*rounds[len(rounds)-1], retired, true},
		"after it":                  {*successor, known.Tip.Committee, true},
		"after it, by retired keys": {*successor, retired, false},
	} {
		header := &test.round.Header
		header.PreviousHash[0]++
		header.CommitteeHash = test.committee.Hash()
		test.round.Certificate = builder.Certify(header, chain.Finalize, 3)

		result, err := known.VerifyResponse(encodeRounds(&test.round), header.Height)
		require.Error(t, err, name)
		require.Equal(t, test.isFork, result.Fork != nil, name)
	}
}

func TestNodeWithoutRoundsRecordsNoFork(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	known := newChain(builder)
	round, _ := builder.Extend(chaintest.Options{})
	round.Header.PreviousHash[0]++
	round.Certificate = builder.Certify(&round.Header, chain.Finalize, 3)

	result, err := known.VerifyResponse(encodeRounds(round), 2)
	require.Error(t, err)
	require.Zero(t, result)
}

func TestRoundThatARestartHasDroppedBeforeAHandoverIsNoFork(t *testing.T) {
	for _, isHandover := range []bool{false, true} {
		builder := chaintest.NewBuilder(4, 1, 1000)
		next := builder.NewCommittee(4, 4, chaintest.NewPairs(1))
		for range 3 {
			builder.Extend(chaintest.Options{Approve: next})
		}
		base := builder.Tip
		dropped, _ := builder.Extend(chaintest.Options{IsHandoverRefused: !isHandover})
		require.Equal(t, isHandover, dropped.Header.IsHandover())
		builder.Tip = base
		builder.Restart(6)
		builder.Extend(chaintest.Options{})

		result, err := newChain(builder).VerifyResponse(encodeRounds(dropped), dropped.Header.Height)
		require.Error(t, err)
		require.Equal(t, isHandover, result.Fork != nil)
	}
}

func TestResponseWithOnlyStoredRoundsIsValidAndEmpty(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	rounds := builder.ExtendWithoutTranscripts(2)
	result, err := newChain(builder).VerifyResponse(encodeRounds(rounds...), 2)
	require.NoError(t, err)
	require.Zero(t, result)
}

func TestResponseWithOnlyKnownRoundsAddsNone(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	round, _ := builder.Extend(chaintest.Options{})
	result, err := newChain(builder).VerifyResponse(encodeRounds(round), round.Header.Height)
	require.NoError(t, err)
	require.Empty(t, result.Rounds)
}

func TestRepairResponseStartsAtTheRequestedHeightDespiteAJumpProof(t *testing.T) {
	round, _ := chaintest.NewBuilder(4, 1, 1000).Extend(chaintest.Options{})
	response := encodeRounds(round)
	response.IsRepair, response.JumpProof = true, []byte{1}
	_, err := DecodeResponse(response, round.Header.Height+2)
	require.ErrorContains(t, err, "starts at height")
}
