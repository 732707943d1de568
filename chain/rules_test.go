package chain_test

import (
	"bytes"
	"errors"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestCommitteeKeepsItsTolerancesAndChecksItsListings(t *testing.T) {
	document := chaintest.NewBuilder(4, 2, genesisTimeMs).Tip.Committee.CommitteeDocument
	document.TolerancesBps = []uint16{20, 100}
	require.Equal(t, document.TolerancesBps, must(chain.NewCommittee(document)).TolerancesBps)

	document.PairIDs = []uint16{0, 0}
	_, err := chain.NewCommittee(document)
	require.Error(t, err)

	document.Members = nil
	_, err = chain.NewCommittee(document)
	require.ErrorContains(t, err, "0 members")
}

func TestCommitteeOfVersion1HasNoFieldOfVersion2(t *testing.T) {
	for name, addField := range map[string]func(*chain.CommitteeDocument){
		"pair_ids":       func(d *chain.CommitteeDocument) { d.PairIDs = []uint16{0} },
		"tolerances_bps": func(d *chain.CommitteeDocument) { d.TolerancesBps = []uint16{50} },
		"former_pairs":   func(d *chain.CommitteeDocument) { d.FormerPairs = []chain.FormerPair{{Pair: "ETH-USD"}} },
		"bls_key_sum":    func(d *chain.CommitteeDocument) { d.BLSKeySum[0] = 1 },
	} {
		document := chaintest.NewFormat1Builder(4, 1, genesisTimeMs).Tip.Committee.CommitteeDocument
		addField(&document)
		_, err := chain.NewCommittee(document)
		require.ErrorContains(t, err, "protocol_version 1 has no", name)
	}
}

func TestKeySumMustBeThatOfTheMembers(t *testing.T) {
	committee := chaintest.NewBuilder(4, 1, genesisTimeMs).Tip.Committee
	require.NoError(t, committee.VerifyKeys())
	committee.BLSKeySum = committee.Members[0].BLSPublicKey
	require.ErrorContains(t, committee.VerifyKeys(), "bls_key_sum")
}

func TestOnlyEvidenceOfFormat2HasAnIncarnation(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, genesisTimeMs)
	builder.Restart(3)
	tip := &builder.Tip
	evidence := chain.Evidence{FormatVersion: chain.FormatVersion, Incarnation: 3, CommitteeHash: tip.Committee.Hash(), Height: 1}
	for round := uint64(3); round < 5; round++ {
		evidence.Commits = append(evidence.Commits, *tip.SignCommit(chaintest.NewKey(0), round, newReveals(tip)[0]))
	}
	require.NoError(t, evidence.Verify(chain.StandardVerifier{}, tip.Header.NetworkID, tip.Committee))
	evidence.FormatVersion = chain.Format1
	require.ErrorContains(t, evidence.Verify(chain.StandardVerifier{}, tip.Header.NetworkID, tip.Committee), "has incarnation 3")
}

func TestFieldOfFormat2ChangesTheHashOfAFormat1Header(t *testing.T) {
	round, _ := chaintest.NewFormat1Builder(4, 1, genesisTimeMs).Extend(chaintest.Options{})
	for name, addField := range map[string]func(*chain.Header){
		"incarnation":           func(h *chain.Header) { h.Incarnation = 1 },
		"previous_timestamp_ms": func(h *chain.Header) { h.PreviousTimestampMs = 1 },
		"history_root":          func(h *chain.Header) { h.HistoryRoot[0] = 1 },
	} {
		header := round.Header
		addField(&header)
		require.NotEqual(t, round.Header.Hash(), header.Hash(), name)
	}
}

func TestCertifiedHeaderOfAnUnknownFormatIsRejected(t *testing.T) {
	round, _ := chaintest.NewBuilder(4, 1, genesisTimeMs).Extend(chaintest.Options{})
	round.Header.FormatVersion++
	header := chain.NewCertifiedHeader(round)
	require.Error(t, header.CheckHash())
}

func TestChildKeepsTheFormatAndHasNoFutureIncarnation(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, genesisTimeMs)
	parent, _ := builder.Extend(chaintest.Options{})
	builder.Restart(3)
	child, _ := builder.Extend(chaintest.Options{})
	require.NoError(t, child.Header.CheckParent(&parent.Header))

	earlierFormat, futureIncarnation := child.Header, child.Header
	earlierFormat.FormatVersion = chain.Format1
	require.ErrorContains(t, earlierFormat.CheckParent(&parent.Header), "format_version")
	futureIncarnation.Incarnation++
	require.ErrorContains(t, futureIncarnation.CheckParent(&parent.Header), "incarnation")
}

func TestProofOfFormat2IsCheckedAgainstItsRequest(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, genesisTimeMs)
	round, _ := builder.Extend(chaintest.Options{})
	header, committee, result := round.Header, builder.Tip.Committee, round.Results[0]
	path := chain.NewResultTree(header.FormatVersion, committee, round.Results).Path(0)
	require.NoError(t, header.VerifyResult(committee, "BTC-USD", result, path))

	forged := result
	forged.Estimate++
	require.ErrorContains(t, header.VerifyResult(committee, "BTC-USD", forged, path), "result does not match")
	require.ErrorContains(t, header.VerifyResultByID(0, result, append(path, chain.Hash{})), "too short or too long")
	_, err := header.VerifyMultiproof(nil, path)
	require.Error(t, err)
	for _, pairID := range []int{-1, 4} {
		require.ErrorContains(t, header.VerifyResultByID(pairID, chain.Result{}, path), "do not include", "pair ID %d", pairID)
	}
	header.FormatVersion = chain.Format1
	require.Error(t, header.VerifyResultByID(0, result, path))
}

func TestMarketIsClosedIfAThirdSaysSo(t *testing.T) {
	tip := &chaintest.NewBuilder(6, 1, genesisTimeMs).Tip
	for closedCount, expected := range map[int]chain.Reason{1: chain.NoSources, 2: chain.MarketClosed} {
		reveals := newReveals(tip)
		for member, reveal := range reveals {
			reveal.Report = chain.NewReport(1)
			if member < closedCount {
				reveal.Closed.Set(0)
			}
		}
		require.Equal(t, expected, tip.BuildRound(sealReveals(tip, reveals), reveals).Results[0].Reason)
	}
}

// Four of seven members have recent evidence, and one of those abstains.
func TestAbstentionNeitherSupportsNorDatesABound(t *testing.T) {
	const oldAge = 100
	round, _ := chaintest.NewBuilder(7, 1, genesisTimeMs).Extend(chaintest.Options{
		Price: func(member, _ int) chain.Price { return map[bool]chain.Price{true: parsePrice("100")}[member > 0] },
		Bounds: func(member, _ int) chain.Bounds {
			return map[bool]chain.Bounds{true: {Age: oldAge}}[member > 3]
		},
	})
	require.EqualValues(t, oldAge, round.Results[0].Bounds.Age)

	// No estimate has bounds, so an abstention that counted as unbounded would be among their supporters.
	round, _ = chaintest.NewBuilder(7, 1, genesisTimeMs).Extend(chaintest.Options{
		Price: func(member, _ int) chain.Price { return map[bool]chain.Price{true: parsePrice("100")}[member > 0] },
		Bounds: func(member, _ int) chain.Bounds {
			return chain.Bounds{Lower: chain.Unbounded, Upper: chain.Unbounded, Age: map[bool]chain.Age{true: oldAge}[member > 3]}
		},
	})
	require.EqualValues(t, oldAge, round.Results[0].Bounds.Age)
}

func TestBoundsOfARevealMustFitItsFormat(t *testing.T) {
	tip := &chaintest.NewBuilder(4, 1, genesisTimeMs).Tip
	for name, damage := range map[string]func(*chain.Reveal){
		"bounds": func(r *chain.Reveal) { r.Bounds = nil },
		"closed": func(r *chain.Reveal) { r.Closed = chain.Bitmap{2} },
	} {
		reveal := newReveals(tip)[0]
		damage(reveal)
		require.ErrorContains(t, reveal.Validate(tip.Committee), "do not fit", name)
	}

	builder := chaintest.NewFormat1Builder(4, 1, genesisTimeMs)
	round, transcript := builder.Extend(chaintest.Options{})
	transcript.Reveals[0].Bounds = []chain.Bounds{{}}
	require.ErrorContains(t, transcript.Verify(&round.Header, builder.Tip.Committee), "do not fit")
}

func TestFrontierMustFitTheHeight(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, genesisTimeMs)
	round := builder.ExtendWithoutTranscripts(4)[3]
	round.Frontier = chain.Frontier{round.Frontier.Root()}
	require.ErrorContains(t, round.CheckResults(builder.Tip.Committee), "history_frontier")
}

func TestSealMustHaveTheParentOrTheIncarnationOfItsFormat(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, genesisTimeMs)
	round, transcript := builder.Extend(chaintest.Options{})
	round.Header.Incarnation++
	require.ErrorContains(t, transcript.Verify(&round.Header, builder.Tip.Committee), "seal does not match")

	_, transcript = chaintest.NewFormat1Builder(4, 1, genesisTimeMs).Extend(chaintest.Options{})
	encoded := bytes.Replace(transcript.Encode(), transcript.Seal.ParentHash[:], make([]byte, len(chain.Hash{})), 1)
	_, err := chain.DecodeTranscript(encoded)
	require.ErrorContains(t, err, "zero parent_hash")
}

func TestRestartCertificateRaisesTheIncarnationUnlessItsBaseHandsOver(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, genesisTimeMs)
	next := builder.NewCommittee(0, 4, chaintest.NewPairs(2))
	for builder.Tip.Committee != next {
		parent := builder.Tip
		base, _ := builder.Extend(chaintest.Options{Approve: next})
		tip := builder.Tip
		base.Certificate = builder.Restart(9)
		builder.Tip = tip

		decoded := must(chain.DecodeRound(base.Encode()))
		require.Equal(t, base.Certificate, decoded.Certificate)
		expected := map[bool]uint64{false: 9}[base.Header.IsHandover()]
		require.Equal(t, expected, parent.Extend(decoded, tip.Committee).Incarnation, "round %d", base.Header.Round)
	}
}

func TestCertificateOfARoundHasNoIncarnation(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, genesisTimeMs)
	round, _ := builder.Extend(chaintest.Options{})
	round.Certificate.Incarnation = 1
	require.ErrorContains(t, round.Header.Verify(round.Header.NetworkID, builder.Tip.Committee, &round.Certificate), "incarnation")
}

func TestOneRoundOfFormat2GivesTheTipThatTheWholeChainGives(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, genesisTimeMs)
	builder.Restart(1)
	for range 3 {
		round, _ := builder.Extend(chaintest.Options{})
		tip := chain.NewTip(builder.Tip.Genesis, round, builder.Tip.Committee, builder.Tip.Committee)
		require.True(t, tip.HasHistory())
		require.EqualValues(t, 1, tip.Incarnation)

		// The parent of round 2 has the number of its incarnation, and is no base.
		reveals := newReveals(&tip)
		child := tip.BuildRound(sealReveals(&tip, reveals), reveals)
		require.Equal(t, round.Frontier.Append(round.Header.HistorySize(), child.Header.ParentLeaf()), child.Frontier)
	}
}

func TestOnlyTheRoundsBetweenABaseAndItsRestartAreUnknown(t *testing.T) {
	header := chain.Header{PreviousRound: 3, Incarnation: 5, Round: 7}
	for round := range header.Round {
		require.Equal(t, round == 4, header.IsUnknown(round), "round %d", round)
		require.Equal(t, round < 5, header.Supersedes(&chain.Header{Round: round}), "round %d", round)
	}
}

func TestRestartCertificateNeedsItsNetworkAndANumberAboveTheBase(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, genesisTimeMs)
	base, _ := builder.Extend(chaintest.Options{})
	for incarnation, isValid := range map[uint64]bool{1: false, 2: true, chain.MaxRound: true, chain.MaxRound + 1: false} {
		certificate := builder.Restart(incarnation)
		err := base.Header.VerifyLink(base.Header.NetworkID, builder.Tip.Committee, &certificate)
		require.Equal(t, isValid, err == nil, "restart %d", incarnation)
		require.ErrorContains(t, base.Header.VerifyLink(chain.Hash{1}, builder.Tip.Committee, &certificate), "network_id")
	}
}

func TestHistoryRejectsIndexesAndSizesOutOfRange(t *testing.T) {
	require.False(t, make(chain.Frontier, bits.OnesCount64(chain.MaxRound)).Fits(chain.MaxRound))
	for _, test := range [][2]uint64{{chain.MaxRound, 0}, {3, 3}} {
		size, index := test[0], test[1]
		_, err := chain.ProveHistory(size, index, nil)
		require.ErrorContains(t, err, "has no index")
		header := chain.Header{FormatVersion: chain.FormatVersion, Height: 2 * (size + 1)}
		require.ErrorContains(t, header.VerifyLeaf(index, chain.HistoryProof{}), "has no history leaf")
	}
	header := chain.Header{FormatVersion: chain.Format1, Height: 8}
	require.ErrorContains(t, header.VerifyLeaf(0, chain.HistoryProof{}), "has no history leaf")
	for _, height := range []uint64{0, 3} {
		_, err := header.VerifyAncestor(&chain.Header{Height: height}, chain.HistoryProof{})
		require.ErrorContains(t, err, "no published header")
	}
}

func TestHistoryProofReportsEachFailedRead(t *testing.T) {
	errUnreadable := errors.New("unreadable")
	for failedCall := range 2 {
		callCount := 0
		_, err := chain.ProveHistory(2, 0, tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
			if callCount++; callCount-1 == failedCall {
				return nil, errUnreadable
			}
			return make([]tlog.Hash, len(indexes)), nil
		}))
		require.ErrorIs(t, err, errUnreadable)
	}
}

func TestWindowMustFitItsHistory(t *testing.T) {
	window := chain.HistoryWindow{Frontier: chain.Frontier{{1}}, Leaves: []chain.Hash{{2}}}
	require.Equal(t, window.Frontier.Append(2, chain.Hash{2}).Root(), must(window.Root(3)))
	_, err := window.Prove(3, 1)
	require.ErrorContains(t, err, "starts at leaf 2")
	_, err = window.Root(4)
	require.ErrorContains(t, err, "cannot end")
	_, err = window.Prove(4, 3)
	require.ErrorContains(t, err, "cannot end")
	_, err = (&chain.HistoryWindow{Leaves: make([]chain.Hash, chain.MaxWindowLeaves+1)}).Root(chain.MaxWindowLeaves + 1)
	require.ErrorContains(t, err, "cannot end")
}

// The later header has the hash of the earlier one as a leaf, and another leaf before it.
func TestAncestorMustHaveTheSameHistory(t *testing.T) {
	rounds := chaintest.NewBuilder(4, 1, genesisTimeMs).ExtendWithoutTranscripts(3)
	window := chain.HistoryWindow{Leaves: []chain.Hash{{1}, rounds[2].Header.ParentLeaf()}}
	later := rounds[2].Header
	later.HistoryRoot = must(window.Root(2))
	_, err := later.VerifyAncestor(&rounds[1].Header, must(window.Prove(2, 1)))
	require.ErrorIs(t, err, chain.ErrNotAncestor)
}

// A verifier that jumps to a header has no parent to compare it with.
func TestNoCertificateProvesAHeaderWithAnIncarnationAboveItsRound(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, genesisTimeMs)
	builder.Restart(3)
	round, _ := builder.Extend(chaintest.Options{})
	header, committee := &round.Header, builder.Tip.Committee
	require.Equal(t, header.Round, header.Incarnation)
	require.NoError(t, header.Verify(header.NetworkID, committee, &round.Certificate))

	header.Incarnation++
	builder.Tip.Header = header
	for _, certificate := range []chain.Certificate{builder.Certify(header, chain.Finalize, 3), builder.Restart(9)} {
		require.ErrorContains(t, header.VerifyLink(header.NetworkID, committee, &certificate), "has incarnation 4")
	}
}

func TestCloseVoteConflictsWithNoVote(t *testing.T) {
	closeVote := chain.Vote{Kind: chain.Close, BlockHash: chain.Hash{1}}
	for _, other := range []chain.Vote{
		{Kind: chain.Notarize, BlockHash: chain.Hash{2}}, {Kind: chain.Nullify}, {Kind: chain.Finalize, BlockHash: chain.Hash{2}},
	} {
		require.False(t, closeVote.ConflictsWith(other), other.Kind)
		require.False(t, other.ConflictsWith(closeVote), other.Kind)
	}
}
