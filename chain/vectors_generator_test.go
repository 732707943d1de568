package chain_test

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// generateVectors builds the vectors of a format. Prices, medians and verdicts are literals,
// so that -update cannot adopt a wrong one.
func generateVectors(formatVersion int) *vectorFile {
	builder := newWeightedBuilder()
	genesis := builder.Tip.Genesis
	if formatVersion == chain.Format1 {
		genesis.Committee = must(chain.NewCommittee(
			chain.CommitteeDocument{ProtocolVersion: chain.Format1, Members: genesis.Committee.Members, Pairs: genesis.Committee.Pairs}))
		builder.IsFormat1, builder.Tip, builder.Committees[genesis.Committee.Hash()] = true, genesis.Tip(), genesis.Committee
	}
	genesis.Addresses = []chain.AddressRecord{chain.SignAddress(chaintest.NewKey(0), 1, "validator.example:7000")}
	vectors := &vectorFile{FormatVersion: formatVersion, Genesis: genesis, NetworkID: genesis.NetworkID(),
		GenesisHeaderHash: genesis.Header().Hash()}
	vectors.addPrices()
	vectors.addKey()
	vectors.addMedians()
	vectors.addRounds(builder)
	vectors.addInvalidRounds()
	vectors.addInvalidTranscripts()
	vectors.addEvidence()
	return vectors
}

func (v *vectorFile) addPrices() {
	v.Prices = []priceVector{
		{"1e-18", 1, "0.000000000000000001"},
		{"9.99999995e-19", 1, "0.000000000000000001"},
		{"1.5E-9", 815000001, "0.0000000015"},
		{".5", 1570000001, "0.5"},
		{"0.99999999", 1620000000, "0.99999999"},
		{"0.999999995", 1620000001, "1"},
		{"001.000000049999", 1620000001, "1"},
		{"1.00000005", 1620000002, "1.0000001"},
		{"104321.57", 2070432158, "104321.57"},
		{"123456789012", 2612345680, "123456790000"},
		{"1e+18", 3240000001, "1000000000000000000"},
	}
	v.InvalidPrices = []string{"", ".", "0", "0.000", "-1", "+1", " 1", "1,5", "1.2.3", "1e", "e5", "1e1.5", "0x10", "NaN", "Infinity",
		"9.9999999e-19", "1.00000005e18", "1e40000"}
}

func (v *vectorFile) addKey() {
	seed := [32]byte{1, 2, 3}
	key := chain.NewPrivateKey(seed)
	// Any message would do. This one is fixed by the published vectors.
	message := slices.Concat([]byte("\x00\x15pico-oracle/v1/ticket"), v.NetworkID[:], v.GenesisHeaderHash[:], []byte{0, 0, 0, 2})
	share := key.SignShare(message)
	signature, _ := verifier.Aggregate(share)
	v.Key = keyVector{seed[:], key.NewMember("example", 7), v.GenesisHeaderHash, 2, message, share[:], signature,
		chain.SignAddress(key, 3, "[2001:db8::1]:7000")}
}

func (v *vectorFile) addMedians() {
	p, none := parsePrice, chain.NoPrice
	const quarter = chain.MaxTotalWeight / 4
	v.Medians = []medianVector{
		{"even split takes the lower value", []uint64{1, 1, 1, 1}, []chain.Price{p("4"), p("1"), p("3"), p("2")},
			resultVector{Price: p("2"), Low: p("2"), High: p("3"), CountedWeight: 4}},
		{"odd counted weight is not halved", []uint64{33, 17, 17, 33}, []chain.Price{p("1"), p("500"), p("500"), none},
			resultVector{Price: p("500"), Low: p("500"), High: p("500"), CountedWeight: 67}},
		{"exactly two thirds is no_price", []uint64{3, 3, 2, 2, 2}, []chain.Price{p("1"), p("2"), p("3"), none, none}, resultVector{}},
		{"exactly one third reaches low and high", newEqualWeights(6), []chain.Price{p("1"), p("2"), p("3"), p("4"), p("5"), p("6")},
			resultVector{Price: p("3"), Low: p("2"), High: p("5"), CountedWeight: 6}},
		{"limits of weight and price", []uint64{quarter, quarter, quarter + 3, quarter},
			[]chain.Price{p("1e-18"), p("101"), p("102"), p("1e18")},
			resultVector{Price: p("102"), Low: p("101"), High: p("102"), CountedWeight: chain.MaxTotalWeight}},
	}
}

func newRoundVector(name string, round *chain.Round) roundVector {
	vector := roundVector{Name: name, Header: round.Header, Certificate: round.Certificate, Frontier: round.Frontier}
	for _, result := range round.Results {
		vector.Results = append(vector.Results, resultVector(result))
	}
	return vector
}

func (v *vectorFile) addRounds(builder *chaintest.Builder) {
	pairs := chaintest.NewPairs(5)
	if v.FormatVersion != chain.Format1 {
		pairs = slices.Delete(chaintest.NewPairs(11), 1, 2)
	}
	successor := builder.NewCommittee(2, 9, pairs)
	for _, committee := range []*chain.Committee{builder.Tip.Committee, successor} {
		v.Committees = append(v.Committees, committeeVector{committee.Hash(), committee, committee.Encode()})
	}
	// addRound replaces the certificate if signers are given.
	addRound := func(name string, options chaintest.Options, kind chain.VoteKind, view uint32, signers ...int) {
		committee := builder.Tip.Committee
		round, transcript := builder.Extend(options)
		header := &round.Header
		if len(signers) > 0 {
			round.Certificate = signCertificate(header, kind, view, signers...)
		}
		tree, paths := chain.NewResultTree(round.Header.FormatVersion, committee, round.Results), [][]chain.Hash{}
		for index := range committee.Pairs {
			paths = append(paths, tree.Path(index))
		}
		v.Rounds = append(v.Rounds, validRoundVector{newRoundVector(name, round), header.Hash(),
			chain.Vote{Kind: kind, View: view, BlockHash: header.Hash()}.Message(header.Scope(), header.Height), paths, round.Encode(),
			transcript, transcript.Seal.Commits[0].Message(header.Scope(), transcript.Seal.Height), transcript.Encode()})
	}
	abstain := func(member, pair int) chain.Price {
		if member == 3 && pair == 1 {
			return chain.NoPrice
		}
		return parsePrice("0.00002417") + chain.Price(member*pair)
	}
	addRound("fast finality, with an abstainer suspected", chaintest.Options{Absent: newBitmap(5, 4), Price: abstain}, chain.Notarize,
		0, 0, 1, 3, 4)
	addRound("a withheld reveal, and an approval", chaintest.Options{Withheld: newBitmap(5, 1), Approve: successor}, chain.Finalize,
		2, 0, 2, 3, 4)
	addRound("reveals below a quorum", chaintest.Options{Withheld: newBitmap(5, 3, 4)}, chain.Finalize, 0)
	addRound("handover after skipped rounds", chaintest.Options{Round: 6}, chain.Finalize, 0)
	addRound("first round of the new committee", chaintest.Options{}, chain.Finalize, 0)
	if v.FormatVersion != chain.Format1 {
		widen := func(member, pair int) chain.Bounds {
			return chain.Bounds{Lower: chain.Distance(20*pair + member), Upper: chain.Distance(min(30*pair, 255)),
				Age: chain.Age(25 * pair)}
		}
		addRound("wide bounds and old evidence", chaintest.Options{Bounds: widen}, chain.Finalize, 0)
		v.RestartCertificate = new(builder.Restart(11))
		addRound("after restart 11: rounds 9 and 10 are unknown, and 11 was skipped", chaintest.Options{Round: 12}, chain.Finalize, 0)
		v.addHistoryProofs()
		v.addBounds()
	}

	encoding := v.Rounds[0].Encoding
	v.InvalidRoundEncodings = []encodingVector{
		{encoding[:len(encoding)-1], "truncated"},
		{slices.Concat(encoding, hexBytes{0}), "1 trailing bytes"},
		{slices.Concat(hexBytes{0, 3}, encoding[2:]), "format version is 3"},
	}
}

func (v *vectorFile) addHistoryProofs() {
	var window chain.HistoryWindow
	for _, round := range v.Rounds[1:] {
		window.Leaves = append(window.Leaves, round.Header.ParentLeaf())
	}
	for index := range window.Leaves {
		v.HistoryProofs = append(v.HistoryProofs, must(window.Prove(uint64(len(window.Leaves)), uint64(index))))
	}
}

func (v *vectorFile) addBounds() {
	p, none := parsePrice, chain.NoPrice
	v.Bounds = []boundsVector{
		{p("100"), chain.Bounds{}, p("100"), p("100"), 0},
		{p("100"), chain.Bounds{Lower: 50, Upper: 50, Age: 120}, p("99.502487"), p("100.5"), 120_000},
		{p("9.9999999"), chain.Bounds{Lower: 1, Upper: 1, Age: 180}, p("9.999"), p("10.001"), 240_000},
		{p("104321.57"), chain.Bounds{Lower: 150, Upper: 180, Age: 216}, p("102276.04"), p("109537.65"), 600_000},
		{p("1"), chain.Bounds{Lower: 254, Upper: 254, Age: 254}, p("0.058823529"), p("17"), 86_400_000},
		{p("1"), chain.Bounds{Lower: 239, Upper: chain.Unbounded, Age: 231}, p("0.5"), none, 3_600_000},
		{p("1e-18"), chain.Bounds{Lower: 1, Upper: 205}, none, p("1.1e-18"), 0},
		{p("1e18"), chain.Bounds{Lower: 220, Upper: 1}, p("8e17"), none, 0},
	}
}

func (v *vectorFile) addInvalidRounds() {
	addRound := func(name string, index int, expectedError string, mutate func(*chain.Round)) {
		round := must(chain.DecodeRound(v.Rounds[index].Encoding))
		mutate(round)
		v.InvalidRounds = append(v.InvalidRounds, invalidRound{newRoundVector(name, round), index, expectedError})
	}
	certify := func(kind chain.VoteKind, view uint32, signers ...int) func(*chain.Round) {
		return func(r *chain.Round) { r.Certificate = signCertificate(&r.Header, kind, view, signers...) }
	}
	// A quorum signs the changed header, so that only the rule under test rejects it.
	signChanged := func(mutate func(*chain.Header)) func(*chain.Round) {
		return func(r *chain.Round) {
			mutate(&r.Header)
			certify(chain.Finalize, 0, 0, 1, 2, 3)(r)
		}
	}
	const invalidSignature, invalidParent = "invalid signature", "does not extend"
	addRound("signers of exactly two thirds", 0, "not a quorum", certify(chain.Finalize, 0, 0, 1, 2))
	addRound("notarization of view 1", 0, "not final", certify(chain.Notarize, 1, 0, 1, 2, 3))
	addRound("notarization with an uncounted sealed member", 1, "not final", certify(chain.Notarize, 0, 0, 1, 2, 3))
	addRound("nullify certificate", 0, "not final", certify(chain.Nullify, 0, 0, 1, 2, 3))
	addRound("changed certificate kind", 0, invalidSignature, func(r *chain.Round) { r.Certificate.Kind = chain.Finalize })
	addRound("changed certificate view", 1, invalidSignature, func(r *chain.Round) { r.Certificate.View = 1 })
	addRound("listed signer did not sign", 0, invalidSignature, func(r *chain.Round) { r.Certificate.Signers.Set(2) })
	addRound("identity signature", 0, invalidSignature, func(r *chain.Round) { r.Certificate.Signature = chain.BLSSignature{0xc0} })
	addRound("signers with a padding bit", 0, "do not fit", func(r *chain.Round) { r.Certificate.Signers.Set(7) })
	addRound("signers with an extra byte", 0, "do not fit", func(r *chain.Round) {
		r.Certificate.Signers = append(r.Certificate.Signers, 0)
	})
	addRound("changed timestamp", 0, invalidSignature, func(r *chain.Round) { r.Header.TimestampMs++ })
	addRound("changed price", 0, "results_root", func(r *chain.Round) {
		if r.Results[0].Price++; v.FormatVersion != chain.Format1 {
			r.Results[0].Estimate++
		}
	})
	if v.FormatVersion != chain.Format1 {
		addRound("changed lower bound", 0, "results_root", func(r *chain.Round) { r.Results[0].Bounds.Lower++ })
		addRound("changed evidence age", 0, "results_root", func(r *chain.Round) { r.Results[0].Bounds.Age++ })
		addRound("changed reason", 2, "results_root", func(r *chain.Round) { r.Results[0].Reason = chain.MarketClosed })
		addRound("changed last priced round", 2, "results_root", func(r *chain.Round) { r.Results[0].LastPricedRound-- })
		addRound("changed frontier", 3, "history_root", func(r *chain.Round) { r.Frontier[0][0]++ })
		addRound("incarnation of no later restart", 3, "incarnation", signChanged(func(h *chain.Header) { h.Incarnation = 2 }))
	}
	addRound("missing result", 0, "2 results", func(r *chain.Round) { r.Results = r.Results[:2] })
	addRound("other format version", 0, "format_version is 3", signChanged(func(h *chain.Header) { h.FormatVersion = 3 }))
	addRound("other network", 0, "network_id", signChanged(func(h *chain.Header) { h.NetworkID[0]++ }))
	addRound("other parent", 1, invalidParent, signChanged(func(h *chain.Header) { h.PreviousHash[0]++ }))
	addRound("other previous round", 3, invalidParent, signChanged(func(h *chain.Header) { h.PreviousRound++ }))
	addRound("repeated round", 1, invalidParent, signChanged(func(h *chain.Header) { h.Round-- }))
	addRound("skipped height", 1, invalidParent, signChanged(func(h *chain.Header) { h.Height += 2 }))
	addRound("retired committee after the handover", 4, "its parent names", signChanged(func(h *chain.Header) {
		h.CommitteeHash, h.Sealed = v.Committees[0].Hash, newBitmap(5, 0, 1, 2, 3)
		h.ResultsRoot = v.Rounds[3].Header.ResultsRoot
	}))
	v.InvalidRounds[len(v.InvalidRounds)-1].Results = v.Rounds[3].Results
}

func (v *vectorFile) addInvalidTranscripts() {
	addTranscript := func(name, expectedError string, mutate func(*chain.Transcript)) {
		transcript := must(chain.DecodeTranscript(v.Rounds[0].TranscriptEncoding))
		mutate(transcript)
		v.InvalidTranscripts = append(v.InvalidTranscripts, transcriptVector{name, 0, transcript, expectedError})
	}
	addTranscript("changed price", "does not open", func(t *chain.Transcript) { t.Reveals[1].Prices[0]++ })
	addTranscript("missing reveal", "3 reveals", func(t *chain.Transcript) { t.Reveals = t.Reveals[1:] })
	addTranscript("repeated reveal", "not from member 1", func(t *chain.Transcript) { t.Reveals[1] = t.Reveals[0] })
	addTranscript("changed commit", "seal_hash", func(t *chain.Transcript) { t.Seal.Commits[0].Digest[0]++ })
}

func (v *vectorFile) addEvidence() {
	tip, formatVersion := v.getTip(0), uint16(v.FormatVersion)
	if formatVersion == chain.Format1 {
		tip, formatVersion = tip.ContinueFormat1(), 0
	}
	addEvidence := func(name string, isValid bool, commits []chain.Commit, votes ...chain.SignedVote) {
		v.Evidence = append(v.Evidence, evidenceVector{name, isValid,
			chain.Evidence{FormatVersion: formatVersion, CommitteeHash: tip.Committee.Hash(), Height: 1, Member: 2,
				Commits: commits, Votes: votes}})
	}
	signCommit := func(signer int, round uint64, salt byte) chain.Commit {
		return *tip.SignCommit(chaintest.NewKey(signer), round,
			&chain.Reveal{Member: 2, Salt: chain.Salt{salt}, Report: chain.NewReport(3)})
	}
	signVote := func(height uint64, kind chain.VoteKind, view uint32, block byte) chain.SignedVote {
		vote := chain.Vote{Kind: kind, View: view, BlockHash: chain.Hash{block}}
		return chain.SignedVote{Vote: vote, Signature: signAggregate(vote.Message(tip.Scope(), height), 2)}
	}
	commit, notarize, nullify := signCommit(2, 1, 1), signVote(1, chain.Notarize, 0, 1), signVote(1, chain.Nullify, 0, 0)
	addEvidence("two digests", true, []chain.Commit{commit, signCommit(2, 1, 2)})
	addEvidence("two rounds", true, []chain.Commit{commit, signCommit(2, 2, 1)})
	addEvidence("one commit twice", false, []chain.Commit{commit, commit})
	addEvidence("commit signed by another member", false, []chain.Commit{commit, signCommit(3, 1, 2)})
	addEvidence("two notarized blocks", true, nil, notarize, signVote(1, chain.Notarize, 0, 2))
	addEvidence("nullify and finalize", true, nil, nullify, signVote(1, chain.Finalize, 0, 1))
	addEvidence("notarize and nullify", false, nil, notarize, nullify)
	addEvidence("notarize, and finalize of another block", false, nil, notarize, signVote(1, chain.Finalize, 0, 2))
	addEvidence("different views", false, nil, notarize, signVote(1, chain.Notarize, 1, 2))
	addEvidence("different heights", false, nil, notarize, signVote(2, chain.Notarize, 0, 2))
	addEvidence("one vote", false, nil, notarize)
}
