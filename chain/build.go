package chain

import "fmt"

// SignCommit returns the commit to reveal for round in the next seal.
func (t *Tip) SignCommit(signer Signer, round uint64, reveal *Reveal) *Commit {
	commit := &Commit{Member: reveal.Member, Round: round, Digest: reveal.Digest(t.Scope(), t.Committee, t.SealHeight(), round)}
	commit.Signature = signer.Sign(commit.Message(t.Scope(), t.SealHeight()))
	return commit
}

// VerifyCommit checks that commit can be part of the next seal. In format 2 that does not depend on the parent's
// round, which may be undecided when the seal is built.
func (t *Tip) VerifyCommit(verifier Verifier, commit *Commit) error {
	minRound := uint64(1)
	if t.isFormat1 {
		minRound = t.MinRound()
	}
	if commit.Round < minRound || commit.Round > MaxRound {
		return fmt.Errorf("commit of member %d has round %d, expected %d to %d", commit.Member, commit.Round, minRound, uint64(MaxRound))
	}
	return commit.Verify(verifier, t.Scope(), t.Committee, t.SealHeight())
}

// BuildSeal returns the next seal from verified commits in increasing member order.
func (t *Tip) BuildSeal(commits []Commit) (*Seal, error) {
	rounds := make([]Weighted[uint64], len(commits))
	var weight uint64
	for index, commit := range commits {
		if index > 0 && commit.Member <= commits[index-1].Member {
			return nil, fmt.Errorf("seal has the commit of member %d after that of member %d", commit.Member, commits[index-1].Member)
		}
		rounds[index] = Weighted[uint64]{commit.Round, t.Committee.Members[commit.Member].Weight}
		weight += rounds[index].Weight
	}
	if !t.Committee.IsQuorum(weight) {
		return nil, fmt.Errorf("seal has commits of weight %d of %d, which is not a quorum", weight, t.Committee.totalWeight)
	}
	seal := &Seal{Height: t.SealHeight(), Incarnation: t.Scope().Incarnation, Round: FindWeightedMedian(rounds), Commits: commits}
	if t.isFormat1 {
		seal.ParentHash = t.Header.Hash()
	}
	return seal, nil
}

// BuildRound returns the next round, without certificate, from its seal and verified reveals of distinct members.
// It requires HasHistory.
func (t *Tip) BuildRound(seal *Seal, reveals []*Reveal) *Round {
	memberCount := len(t.Committee.Members)
	header := Header{
		FormatVersion: t.Scope().FormatVersion, NetworkID: t.Header.NetworkID, Height: seal.Height + 1,
		Round: seal.Round, PreviousRound: t.Header.Round, PreviousHash: t.Header.Hash(),
		TimestampMs: t.computeTimestamp(seal.Round, reveals), CommitteeHash: t.Committee.hash,
		SealHash: seal.Hash(), Sealed: seal.SealedMembers(memberCount), Counted: NewBitmap(memberCount),
	}
	for _, reveal := range reveals {
		header.Counted.Set(reveal.Member)
	}
	round := &Round{Header: header}
	if t.isFormat1 {
		round.Results = computeFormat1Results(t.Committee, reveals)
		t.scheduleFormat1Committee(&round.Header, reveals)
	} else {
		round.Results = ComputeResults(t.Committee, reveals)
		t.scheduleCommittee(&round.Header, reveals)
		t.addHistory(round)
	}
	round.Header.ResultsRoot = NewResultTree(header.FormatVersion, t.Committee, round.Results).Root()
	round.Header.Suspected = t.findSuspects(&header, seal, reveals, round.Results)
	return round
}

// addHistory sets the fields of round that describe its predecessors.
func (t *Tip) addHistory(round *Round) {
	round.Frontier = t.computeNextFrontier()
	round.Header.Incarnation, round.Header.PreviousTimestampMs = t.Scope().Incarnation, t.Header.TimestampMs
	round.Header.HistoryRoot = round.Frontier.Root()
	for pair := range round.Results {
		if result := &round.Results[pair]; !result.IsPriced() {
			result.LastPricedRound = t.History.LastPricedRounds[pair]
		}
	}
}

func (t *Tip) computeTimestamp(round uint64, reveals []*Reveal) int64 {
	sampleTimes := make([]Weighted[int64], len(reveals))
	var weight uint64
	for index, reveal := range reveals {
		sampleTimes[index] = Weighted[int64]{reveal.SampledAtMs, t.Committee.Members[reveal.Member].Weight}
		weight += sampleTimes[index].Weight
	}
	// Below a quorum the median could be a faulty member's.
	timestampMs := t.Genesis.SampleTimeMs(round)
	if t.Committee.IsQuorum(weight) {
		timestampMs = FindWeightedMedian(sampleTimes)
	}
	return max(t.Header.TimestampMs+1, timestampMs)
}

func (t *Tip) findSuspects(header *Header, seal *Seal, reveals []*Reveal, results []Result) Bitmap {
	suspects := NewBitmap(len(t.Committee.Members))
	for index := range seal.Commits {
		if member := seal.Commits[index].Member; !header.Counted.Has(member) {
			suspects.Set(member)
		}
	}
	unsealedWeight := t.Committee.totalWeight - t.Committee.SumWeights(header.Sealed)
	for pair, result := range results {
		if result.HasQuorum() {
			continue
		}
		reachableWeight := unsealedWeight
		for _, reveal := range reveals {
			if reveal.Prices[pair] != NoPrice {
				reachableWeight += t.Committee.Members[reveal.Member].Weight
			}
		}
		for _, reveal := range reveals {
			if t.Committee.IsQuorum(reachableWeight) && reveal.Prices[pair] == NoPrice {
				suspects.Set(reveal.Member)
			}
		}
	}
	return suspects
}
