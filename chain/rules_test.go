package chain_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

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
