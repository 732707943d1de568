package verification

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func encodeHeaders(committees []*chain.Committee, rounds ...*chain.Round) *wire.SyncResponse {
	response := new(wire.SyncResponse)
	for _, round := range rounds {
		response.Headers = append(response.Headers, (&chain.Round{Header: round.Header, Certificate: round.Certificate}).Encode())
	}
	for _, committee := range committees {
		response.Committees = append(response.Committees, committee.Encode())
	}
	return response
}

// forgeCertificate returns round with the signature of other.
func forgeCertificate(round, other *chain.Round) *chain.Round {
	forged := *round
	forged.Certificate.Signature = other.Certificate.Signature
	return &forged
}

func TestSuccessionNeedsALaterHeaderAndContinuesInAJump(t *testing.T) {
	f := newJumpFixture(t)
	first, second, height := f.handovers[0], f.handovers[1], f.known.Tip.Header.Height+2
	valid := encodeHeaders(f.committees[:1], first, second)
	_, err := f.known.VerifyResponse(valid, height)
	require.Error(t, err, "only a fallback request gets a succession")

	f.known.AcceptsUnprovenJump = true
	malformed := encodeHeaders(nil, first, second)
	malformed.Headers[1] = nil
	for name, response := range map[string]*wire.SyncResponse{
		"one header": encodeHeaders(f.committees[:1], first), "a malformed header": malformed,
		"too many committees": encodeHeaders(f.committees, first, second), "no committee": encodeHeaders(nil, first, second),
		"a forged handover":     encodeHeaders(f.committees[:1], forgeCertificate(first, second), second),
		"a forged later header": encodeHeaders(f.committees[:1], first, forgeCertificate(second, first)),
	} {
		result, err := f.known.VerifyResponse(response, height)
		require.Error(t, err, name)
		require.Empty(t, result.Succession.Handovers, name)
	}
	f.known.JumpRange.MaxHeight = second.Header.Height - 1
	_, err = f.known.VerifyResponse(valid, height)
	require.Error(t, err)
	f.known.JumpRange.MaxHeight++
	result, err := f.known.VerifyResponse(encodeHeaders(f.committees[:2], first, second), height)
	require.NoError(t, err)
	require.Equal(t, []chain.CertifiedHeader{chain.NewCertifiedHeader(first)}, result.Succession.Handovers)

	f.known.Succession, f.known.JumpRange.MaxHeight = result.Succession, math.MaxUint64
	f.handovers, f.committees = f.handovers[1:], f.committees[1:]
	result, err = f.verify()
	require.NoError(t, err)
	require.Len(t, result.Jump.Handovers, 2)
	require.Equal(t, first.Header, *result.Jump.GetFirstHeader())
	require.Len(t, result.Succession.TrimToTip(f.known.Tip.Header).Committees, 2)
	require.Len(t, result.Succession.TrimToTip(&first.Header).Committees, 1)
	require.Empty(t, result.Succession.TrimToTip(&second.Header).Committees)
}

func TestLagProofIsVerifiedFromTheCommitteeOfTheTip(t *testing.T) {
	f := newJumpFixture(t)
	first, second, child := f.handovers[0], f.handovers[1], f.rounds[2]
	malformed := encodeHeaders(nil, child)
	malformed.Headers[0] = nil
	for _, message := range []*wire.SyncResponse{{}, encodeHeaders(nil, child, first)} {
		_, err := DecodeLagProof(message)
		require.ErrorContains(t, err, "no handover")
	}
	_, expectedErr := DecodeHeaders(malformed)
	_, err := DecodeLagProof(malformed)
	require.EqualError(t, err, expectedErr.Error())
	for name, test := range map[string]struct {
		message                *wire.SyncResponse
		isValid, isBeyondChild bool
	}{
		"the child":             {encodeHeaders(nil, child), true, false},
		"the grandchild":        {encodeHeaders(nil, f.rounds[3]), true, true},
		"handovers":             {encodeHeaders(f.committees, first, second, f.target), true, true},
		"another committee":     {encodeHeaders(nil, second), false, false},
		"a forged handover":     {encodeHeaders(f.committees, forgeCertificate(first, second), second), false, true},
		"a forged later header": {encodeHeaders(f.committees, first, forgeCertificate(second, first)), false, true},
	} {
		proof, err := DecodeLagProof(test.message)
		require.NoError(t, err, name)
		require.Equal(t, test.isValid, f.known.VerifyLagProof(proof) == nil, name)
		require.Equal(t, test.isBeyondChild, proof.IsBeyondChild(&f.known.Tip), name)
	}

	require.False(t, (*LagProof)(nil).IsBeyondChild(&f.known.Tip))
	tip, proof := f.known.Tip, &LagProof{Headers: []chain.CertifiedHeader{chain.NewCertifiedHeader(child)}}
	tip.Incarnation--
	require.True(t, proof.IsBeyondChild(&tip))
	tip.Incarnation, proof.Headers[0] = tip.Incarnation+2, chain.NewCertifiedHeader(first)
	require.False(t, proof.IsBeyondChild(&tip))
}

func TestOnlyAnUnprovenJumpAfterALaterRestartCanLowerTheHeight(t *testing.T) {
	for name, test := range map[string]struct {
		restart, tipIncarnation uint64
		isUnproven, isValid     bool
	}{
		"a later restart": {30, 0, true, true}, "with a proof": {30, 0, false, false},
		"a restart before the tip": {5, 0, true, false}, "the restart of the tip": {30, 30, true, false},
	} {
		builder := chaintest.NewBuilder(4, 1, 1000)
		builder.ExtendWithoutTranscripts(2)
		base := builder.Tip
		builder.ExtendWithoutTranscripts(8)
		known := newChain(builder)
		known.Tip.Incarnation, known.AcceptsUnprovenJump = test.tipIncarnation, true
		known.JumpRange = NewFallbackRange(known.Tip.Header.Height, 0)
		builder.Tip = base
		builder.Restart(test.restart)
		response := encodeRounds(builder.ExtendWithoutTranscripts(2)[1])
		if response.IsUnprovenJump = test.isUnproven; !test.isUnproven {
			response.JumpProof = make([]byte, len(chain.Hash{}))
		}
		_, err := known.VerifyResponse(response, known.Tip.Header.Height+2)
		require.Equal(t, test.isValid, err == nil, name)
	}
	require.Equal(t, JumpRange{4, math.MaxUint64}, NewFallbackRange(0, 0))
}

func TestUnprovenJumpWithinAnIncarnationStartsAboveTheTip(t *testing.T) {
	f := newJumpFixture(t)
	f.known.AcceptsUnprovenJump = true
	child := encodeRounds(f.rounds[2])
	child.IsUnprovenJump, child.Committees = true, f.buildResponse().Committees[:1]
	_, err := f.known.VerifyResponse(child, f.known.Tip.Header.Height+2)
	require.ErrorContains(t, err, "no target")

	first, tip := f.handovers[0], *f.known.Tip.Header
	f.known.Succession = Succession{[]chain.CertifiedHeader{chain.NewCertifiedHeader(first)}, f.committees[:1]}
	tip.Height, f.known.Tip.Header, f.handovers = first.Header.Height, &tip, f.handovers[1:]
	response := f.buildResponse()
	response.IsUnprovenJump = true
	_, err = f.known.VerifyResponse(response, tip.Height+2)
	require.ErrorContains(t, err, "no target")
}

func TestProvenJumpAcrossALaterRestartIsCheckedAgainstTheTip(t *testing.T) {
	f := &jumpFixture{builder: chaintest.NewBuilder(4, 1, 1000)}
	f.rounds = f.builder.ExtendWithoutTranscripts(2)
	f.known = newChain(f.builder)
	f.known.JumpRange = NewJumpRange(f.known.Tip.Header.Height, 0, 2)
	f.builder.Restart(30)
	f.rounds = append(f.rounds, f.builder.ExtendWithoutTranscripts(3)...)
	f.setTarget(t, f.rounds[4])
	_, err := f.verify()
	require.NoError(t, err)
}
