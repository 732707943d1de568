package round

import "github.com/pico-markets/oracle/chain"

type commitPhase struct {
	tip      chain.Tip
	verifier chain.Verifier
	suspects chain.Bitmap
	rounds   []chain.Weighted[uint64]
	// trustedWeights is the weight of the members other than suspects that committed for each round.
	trustedWeights map[uint64]uint64
}

// NewCommitPool returns the pool of the seal that follows tip.
func NewCommitPool(tip chain.Tip, verifier chain.Verifier, suspects chain.Bitmap) *Pool {
	everyone := chain.NewBitmap(len(tip.Committee.Members))
	for member := range tip.Committee.Members {
		everyone.Set(member)
	}
	return newPool(tip.Committee, everyone, &commitPhase{tip: tip, verifier: verifier, suspects: suspects, trustedWeights: map[uint64]uint64{}})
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
	if !c.suspects.Has(entry.Member) {
		c.trustedWeights[entry.Commit.Round] += weight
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
// complete such a quorum, waiting for it is futile and any quorum is enough.
func (c *commitPhase) isEnough(pool *Pool, expected chain.Bitmap) bool {
	if !pool.HasQuorum() {
		return false
	}
	committee := c.tip.Committee
	trustedWeight := c.trustedWeights[chain.FindWeightedMedian(c.rounds)]
	return committee.IsQuorum(trustedWeight) || !committee.IsQuorum(trustedWeight+committee.SumWeights(expected.Subtract(c.suspects)))
}
