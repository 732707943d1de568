package round

import "github.com/pico-markets/oracle/chain"

// suspectList is one set of members whose commits are not relied on.
type suspectList struct {
	members chain.Bitmap
	// trustedWeights is the weight of the other members that committed for each round.
	trustedWeights map[uint64]uint64
}

type commitPhase struct {
	tip      chain.Tip
	verifier chain.Verifier
	rounds   []chain.Weighted[uint64]
	// suspectLists holds all suspects, and then those of the parent round alone.
	suspectLists []suspectList
}

// NewCommitPool returns the pool of the seal that follows tip.
func NewCommitPool(tip chain.Tip, verifier chain.Verifier, suspects chain.Bitmap) *Pool {
	everyone := chain.NewBitmap(len(tip.Committee.Members))
	for member := range tip.Committee.Members {
		everyone.Set(member)
	}
	suspectLists := []suspectList{{suspects, map[uint64]uint64{}}}
	if tip.Header.CommitteeHash == tip.Committee.Hash() {
		suspectLists = append(suspectLists, suspectList{tip.Header.Suspected, map[uint64]uint64{}})
	}
	return newPool(tip.Committee, everyone, &commitPhase{tip: tip, verifier: verifier, suspectLists: suspectLists})
}

func (c *commitPhase) decode(encoded []byte) (*Entry, error) {
	commit, err := chain.DecodeCommit(encoded)
	if err != nil {
		return nil, err
	}
	return &Entry{Member: commit.Member, Encoded: encoded, Commit: commit}, nil
}

func (c *commitPhase) verify(entry *Entry) error { return c.tip.VerifyCommit(c.verifier, entry.Commit) }

func (c *commitPhase) count(entry *Entry) {
	weight := c.tip.Committee.Members[entry.Member].Weight
	c.rounds = append(c.rounds, chain.Weighted[uint64]{Value: entry.Commit.Round, Weight: weight})
	for _, suspects := range c.suspectLists {
		if !suspects.members.Has(entry.Member) {
			suspects.trustedWeights[entry.Commit.Round] += weight
		}
	}
}

func (c *commitPhase) build(block *Block) (err error) {
	commits := make([]chain.Commit, len(block.Entries))
	for index, entry := range block.Entries {
		commits[index] = *entry.Commit
	}
	if block.Seal, err = c.tip.BuildSeal(commits); err == nil {
		block.Hash = block.Seal.Hash()
	}
	return err
}

// isEnough needs a quorum for the median round without the suspects, who could otherwise commit
// promptly, crowd out one slow honest member and then abstain. If the expected members cannot
// complete such a quorum, some suspects are honest, and only those of the parent round are left
// out. If that is impossible too, any quorum is enough.
func (c *commitPhase) isEnough(pool *Pool, expected chain.Bitmap) bool {
	if !pool.HasQuorum() {
		return false
	}
	committee, medianRound := c.tip.Committee, chain.FindWeightedMedian(c.rounds)
	// A member that is no suspect may be the one that a price needs, even if it completes no such quorum.
	if all := c.suspectLists[0]; !all.members.Contains(expected) {
		return committee.IsQuorum(all.trustedWeights[medianRound])
	}
	for _, suspects := range c.suspectLists {
		trustedWeight := suspects.trustedWeights[medianRound]
		if committee.IsQuorum(trustedWeight + committee.SumWeights(expected.Subtract(suspects.members))) {
			return committee.IsQuorum(trustedWeight)
		}
	}
	return true
}
