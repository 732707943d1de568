package chain

import (
	"fmt"
	"slices"
)

// Tip is all the state that the next round depends on.
type Tip struct {
	Genesis *Genesis
	// Header is the newest published header, or Genesis.Header().
	Header *Header
	// Committee is the one that Header.NextCommitteeHash names.
	Committee *Committee
}

// SealHeight returns the height of the next seal. The next header's height is one more.
func (t *Tip) SealHeight() uint64 { return t.Header.Height + 1 }

// SignCommit returns the commit to reveal for round in the next seal.
func (t *Tip) SignCommit(signer Signer, round uint64, reveal *Reveal) *Commit {
	commit := &Commit{Member: reveal.Member, Round: round, Digest: reveal.Digest(t.Header.NetworkID, t.Committee, t.SealHeight(), round)}
	commit.Signature = signer.Sign(commit.Message(t.Header.NetworkID, t.Committee.hash, t.SealHeight()))
	return commit
}

// VerifyCommit checks that commit can be part of the next seal.
func (t *Tip) VerifyCommit(verifier Verifier, commit *Commit) error {
	if commit.Round <= t.Header.Round || commit.Round > MaxRound {
		return fmt.Errorf("commit of member %d has round %d, expected %d to %d", commit.Member, commit.Round, t.Header.Round+1,
			uint64(MaxRound))
	}
	return commit.Verify(verifier, t.Header.NetworkID, t.Committee, t.SealHeight())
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
	return &Seal{Height: t.SealHeight(), ParentHash: t.Header.Hash(), Round: FindWeightedMedian(rounds), Commits: commits}, nil
}

// BuildRound returns the next round, without certificate, from its seal and verified reveals of distinct members.
func (t *Tip) BuildRound(seal *Seal, reveals []*Reveal) *Round {
	memberCount := len(t.Committee.Members)
	header := Header{
		FormatVersion: FormatVersion, NetworkID: t.Header.NetworkID, Height: seal.Height + 1,
		Round: seal.Round, PreviousRound: t.Header.Round, PreviousHash: seal.ParentHash,
		TimestampMs: t.computeTimestamp(seal.Round, reveals), CommitteeHash: t.Committee.hash,
		SealHash: seal.Hash(), Sealed: seal.SealedMembers(memberCount), Counted: NewBitmap(memberCount),
	}
	for _, reveal := range reveals {
		header.Counted.Set(reveal.Member)
	}
	results := ComputeResults(t.Committee, reveals)
	header.ResultsRoot = NewResultTree(t.Committee.Pairs, results).Root()
	header.Suspected = t.findSuspects(&header, seal, reveals, results)
	t.scheduleCommittee(&header, reveals)
	return &Round{Header: header, Results: results}
}

// Audit recomputes round, the successor of t, from transcript. The caller verifies the certificate.
func (t *Tip) Audit(round *Round, transcript *Transcript) error {
	if err := round.Header.CheckParent(t.Header); err != nil {
		return err
	}
	if err := transcript.Verify(&round.Header, t.Committee); err != nil {
		return err
	}
	for index := range transcript.Seal.Commits {
		if err := t.VerifyCommit(StandardVerifier{}, &transcript.Seal.Commits[index]); err != nil {
			return err
		}
	}
	seal, err := t.BuildSeal(transcript.Seal.Commits)
	if err != nil {
		return err
	}
	recomputed := t.BuildRound(seal, transcript.Reveals)
	if recomputed.Header.Hash() != round.Header.Hash() || !slices.Equal(recomputed.Results, round.Results) {
		return fmt.Errorf("round %d has hash %s, its commits and reveals give %s or other results", round.Header.Round,
			round.Header.Hash(), recomputed.Header.Hash())
	}
	return nil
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
		if result.IsPriced() {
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

// scheduleCommittee hands over, keeps the pending change, or schedules the lowest approved hash.
// A quorum of approvals includes honest members, which checked and stored the document.
func (t *Tip) scheduleCommittee(header *Header, reveals []*Reveal) {
	header.NextCommitteeHash = t.Committee.hash
	if pending := t.Header.PendingCommitteeHash; !pending.IsZero() {
		if header.Round+1 >= t.Header.ActivationRound {
			header.NextCommitteeHash = pending
		} else {
			header.PendingCommitteeHash, header.ActivationRound = pending, t.Header.ActivationRound
		}
		return
	}
	weights := map[Hash]uint64{}
	for _, reveal := range reveals {
		for _, approval := range reveal.Approvals {
			weights[approval] += t.Committee.Members[reveal.Member].Weight
			isLowest := header.PendingCommitteeHash.IsZero() || CompareHashes(approval, header.PendingCommitteeHash) < 0
			if isLowest && t.Committee.IsQuorum(weights[approval]) {
				header.PendingCommitteeHash, header.ActivationRound = approval, t.Genesis.ActivationRound(header.Round)
			}
		}
	}
}
