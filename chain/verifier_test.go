package chain_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestCertificateRequires81Of120Signers(t *testing.T) {
	builder := chaintest.NewBuilder(120, 400, genesisTimeMs)
	built, _ := builder.Extend(chaintest.Options{})
	round := must(chain.DecodeRound(built.Encode()))
	networkID, committee := round.Header.NetworkID, builder.Tip.Committee
	round.Certificate = builder.Certify(&round.Header, chain.Finalize, 81)
	require.NoError(t, round.Verify(networkID, committee))
	round.Certificate = builder.Certify(&round.Header, chain.Finalize, 80)
	require.ErrorContains(t, round.Verify(networkID, committee), "weight 80 of 120")

	// One member's share, repeated, does not stand for 81 signers.
	round.Certificate.Signers.Set(80)
	message := chain.Vote{Kind: chain.Finalize, BlockHash: round.Header.Hash()}.Message(round.Header.Scope(), round.Header.Height)
	round.Certificate.Signature = signAggregate(message, make([]int, 81)...)
	require.ErrorIs(t, round.Verify(networkID, committee), chain.ErrInvalidSignature)
}

func TestCertificateUsesWeightsOfItsOwnRound(t *testing.T) {
	builder := chaintest.NewBuilder(5, 1, genesisTimeMs)
	uneven := setWeights(builder, builder.Tip.Committee, 3, 3, 3, 1, 1)
	builder.Tip.Genesis.Committee, builder.Tip.Committee = uneven, uneven
	builder.Tip.Header = builder.Tip.Genesis.Header()
	equal := builder.NewCommittee(0, 5, uneven.Pairs)
	builder.Extend(chaintest.Options{Approve: equal})
	handover, _ := builder.Extend(chaintest.Options{Round: 4})
	first, _ := builder.Extend(chaintest.Options{})
	networkID := first.Header.NetworkID
	for _, round := range []*chain.Round{handover, first} {
		round.Certificate = signCertificate(&round.Header, chain.Finalize, 0, 0, 1, 2)
	}
	require.NoError(t, handover.Verify(networkID, uneven))
	require.ErrorContains(t, first.Verify(networkID, equal), "weight 3 of 5")
	require.ErrorContains(t, first.Verify(networkID, uneven), "committee_hash")
}

func TestVerifyChainChecksEveryRound(t *testing.T) {
	builder := newWeightedBuilder()
	parent, getCommittee := builder.Tip.Header, newCommitteeLookup(builder.Committees)
	rounds := make([]*chain.Round, 4)
	for index := range rounds {
		rounds[index], _ = builder.Extend(chaintest.Options{})
	}
	require.NoError(t, chain.VerifyChain(verifier, parent, nil, getCommittee))
	require.NoError(t, chain.VerifyChain(verifier, parent, rounds, getCommittee))
	require.ErrorContains(t, chain.VerifyChain(verifier, parent, rounds, newCommitteeLookup(nil)), "is unknown")
	require.ErrorContains(t, chain.VerifyChain(verifier, parent, []*chain.Round{rounds[0], rounds[2]}, getCommittee), "does not extend")
	substitutes := map[chain.Hash]*chain.Committee{parent.NextCommitteeHash: setWeights(builder, builder.Tip.Committee, 2, 2)}
	require.ErrorContains(t, chain.VerifyChain(verifier, parent, rounds, newCommitteeLookup(substitutes)), "committee_hash")
	for index := range rounds {
		changedRounds, changed := slices.Clone(rounds), *rounds[index]
		changed.Certificate = rounds[(index+1)%len(rounds)].Certificate
		changedRounds[index] = &changed
		require.ErrorIs(t, chain.VerifyChain(verifier, parent, changedRounds, getCommittee), chain.ErrInvalidSignature)
	}
}

func TestBatchRejectsEachFalseClaim(t *testing.T) {
	committee, claims := chaintest.NewBuilder(4, 1, genesisTimeMs).Tip.Committee, make([]chain.Claim, 4)
	for member := range claims {
		message := []byte{byte(member)}
		claims[member] = chain.NewMemberClaim(committee, member, message, signAggregate(message, member))
	}
	require.True(t, verifier.VerifyClaims(claims...))
	require.True(t, verifier.VerifyClaims(claims[0], claims[0]))
	for name, mutate := range map[string]func(claim, other *chain.Claim){
		// A swap leaves the sum unchanged, so only the random scalars detect it.
		"swapped signatures":  func(claim, other *chain.Claim) { claim.Signature, other.Signature = other.Signature, claim.Signature },
		"identity signature":  func(claim, _ *chain.Claim) { claim.Signature = chain.BLSSignature{0xc0} },
		"malformed signature": func(claim, _ *chain.Claim) { claim.Signature = chain.BLSSignature{} },
		"no signer":           func(claim, _ *chain.Claim) { claim.Signers, claim.Signature = newBitmap(4), chain.BLSSignature{0xc0} },
		"other message":       func(claim, other *chain.Claim) { claim.Message = other.Message },
	} {
		for index := range claims {
			changed := slices.Clone(claims)
			mutate(&changed[index], &changed[(index+1)%len(changed)])
			require.False(t, verifier.VerifyClaims(changed...), "%s at index %d", name, index)
		}
	}
}

type countingVerifier struct {
	chain.StandardVerifier
	claimCount int
}

func (v *countingVerifier) VerifyClaims(claims ...chain.Claim) bool {
	v.claimCount += len(claims)
	return v.StandardVerifier.VerifyClaims(claims...)
}

func TestVerifyChainBoundsTheWorkForAForgery(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, genesisTimeMs)
	parent, getCommittee := builder.Tip.Header, newCommitteeLookup(builder.Committees)
	rounds := builder.ExtendWithoutTranscripts(40)
	for forgedIndex, expectedCount := range map[int]int{0: 1, 1: 16, 15: 16, 16: 40, 39: 40} {
		changedRounds, forged, counter := slices.Clone(rounds), *rounds[forgedIndex], new(countingVerifier)
		forged.Certificate, changedRounds[forgedIndex] = rounds[20].Certificate, &forged
		require.ErrorIs(t, chain.VerifyChain(counter, parent, changedRounds, getCommittee), chain.ErrInvalidSignature)
		require.Equal(t, expectedCount, counter.claimCount)
	}
}

func TestEveryByteOfARoundIsAuthenticated(t *testing.T) {
	vectors := loadVectors(t)
	for index := range vectors.Rounds[1].Encoding {
		changed := slices.Clone(vectors.Rounds[1].Encoding)
		changed[index] ^= 1 << (index % 8)
		round, err := chain.DecodeRound(changed)
		if err == nil {
			err = round.Verify(vectors.NetworkID, vectors.Genesis.Committee)
		}
		require.Error(t, err, "byte %d", index)
	}
}

func TestAggregateRejectsMalformedShares(t *testing.T) {
	share := chaintest.NewKey(0).SignShare([]byte("message"))
	offCurve := share
	offCurve[95]++
	// A compressed point leaves 48 bytes unread, which would give one signature many encodings.
	compressed := share
	signature := signAggregate([]byte("message"), 0)
	copy(compressed[:], signature[:])
	for name, shares := range map[string][]chain.Share{"zeros": {{}}, "off the curve": {share, offCurve}, "compressed": {compressed}} {
		_, ok := verifier.Aggregate(shares...)
		require.False(t, ok, name)
	}
}

func TestUncompressedSignatureIsASummandUnlessMalformed(t *testing.T) {
	message := []byte("message")
	lateShare := chaintest.NewKey(2).SignShare(message)
	sum, ok := verifier.Aggregate(signAggregate(message, 0, 1).Uncompress(), lateShare)
	require.True(t, ok)
	require.Equal(t, signAggregate(message, 0, 1, 2), sum)

	_, ok = verifier.Aggregate(chain.BLSSignature{}.Uncompress(), lateShare)
	require.False(t, ok)
}

func TestClaimWithoutValidSignerKeysFails(t *testing.T) {
	message, identity := []byte("message"), chain.BLSSignature{0xc0}
	require.False(t, verifier.VerifyClaims(chain.Claim{Committee: newWeightedBuilder().Tip.Committee, Signers: newBitmap(5),
		Message: message, Signature: identity}))
	require.False(t, verifier.VerifyClaims(chain.NewMemberClaim(newKeylessCommittee(newEqualWeights(4), 1), 0, message, identity)))
}

func TestEvidenceIsBoundToMemberHeightAndCommittee(t *testing.T) {
	vectors := loadVectors(t)
	for _, vector := range vectors.Evidence {
		for _, mutate := range []func(*chain.Evidence){
			func(e *chain.Evidence) { e.Member = 1 },
			func(e *chain.Evidence) { e.Member = -1 },
			func(e *chain.Evidence) { e.Member = 5 },
			func(e *chain.Evidence) { e.Height++ },
			func(e *chain.Evidence) { e.CommitteeHash[0]++ },
		} {
			evidence := vector.Evidence
			mutate(&evidence)
			require.Error(t, evidence.Verify(verifier, vectors.NetworkID, vectors.Genesis.Committee), vector.Name)
		}
	}
}
