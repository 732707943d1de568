package proof

import blst "github.com/supranational/blst/bindings/go"

// Member is one entry of a committee document.
type Member struct {
	Name              string `json:"name"`
	Weight            int64  `json:"weight"`
	PublicKey         Hash   `json:"public_key"`
	BLSPublicKey      Bytes  `json:"bls_public_key"`
	ProofOfPossession Bytes  `json:"proof_of_possession"`
}

// Committee is a committee document.
type Committee struct {
	ProtocolVersion int      `json:"protocol_version"`
	PreviousHash    Hash     `json:"previous_hash"`
	ExpiryRound     uint64   `json:"expiry_round"`
	Members         []Member `json:"members"`
	Pairs           []string `json:"pairs"`

	PairIDs       []int        `json:"pair_ids,omitzero"`
	TolerancesBps []int        `json:"tolerances_bps,omitzero"`
	FormerPairs   []FormerPair `json:"former_pairs,omitzero"`
	BLSKeySum     Bytes        `json:"bls_key_sum,omitzero"`

	// Prepare sets hash and votingKeys.
	hash       Hash
	votingKeys []*blst.P2Affine
}

// Prepare computes the hash and decompresses the voting keys once, instead of for each certificate. c must not change afterwards.
func (c *Committee) Prepare() {
	votingKeys := make([]*blst.P2Affine, len(c.Members))
	for index := range votingKeys {
		votingKeys[index] = c.getVotingKey(index)
	}
	c.hash, c.votingKeys = c.ComputeHash(), votingKeys
}

// getVotingKey returns nil if the bls_public_key of the member at index is not a point.
func (c *Committee) getVotingKey(index int) *blst.P2Affine {
	if c.votingKeys != nil {
		return c.votingKeys[index]
	}
	return new(blst.P2Affine).Uncompress(c.Members[index].BLSPublicKey)
}

// FormerPair is a delisted pair.
type FormerPair struct {
	Pair          string `json:"pair"`
	PairID        int    `json:"pair_id"`
	CommitteeHash Hash   `json:"committee_hash"`
}

// format1ToleranceBps is the tolerance of every pair in a committee of format 1.
const format1ToleranceBps = 50

func (c *Committee) countPairIDs() int { return len(c.Pairs) + len(c.FormerPairs) }

func (c *Committee) getPairID(index int) int {
	if c.ProtocolVersion == Format1 {
		return index
	}
	return c.PairIDs[index]
}

func (c *Committee) getToleranceBps(index int) int64 {
	if c.ProtocolVersion == Format1 {
		return format1ToleranceBps
	}
	return int64(c.TolerancesBps[index])
}

// ComputeHash returns the committee hash, or zero for a document that has no encoding.
func (c *Committee) ComputeHash() Hash {
	if c.votingKeys != nil {
		return c.hash
	}
	m := newMessage(c.ProtocolVersion, "committee").u16(c.ProtocolVersion).hash(c.PreviousHash).u64(c.ExpiryRound).u16(len(c.Members))
	for _, member := range c.Members {
		m = m.text(member.Name).i64(member.Weight).hash(member.PublicKey).raw(member.BLSPublicKey).raw(member.ProofOfPossession)
	}
	m = m.u16(len(c.Pairs))
	for _, pair := range c.Pairs {
		m = m.text(pair)
	}
	if c.ProtocolVersion == Format1 {
		return m.sum()
	}
	if len(c.PairIDs) != len(c.Pairs) || len(c.TolerancesBps) != len(c.Pairs) || len(c.Pairs) == 0 || len(c.Members) == 0 {
		return Hash{}
	}
	pairsByID := map[int]string{}
	for index, pair := range c.Pairs {
		m, pairsByID[c.PairIDs[index]] = m.u16(c.PairIDs[index]).u16(c.TolerancesBps[index]), pair
	}
	m = m.u16(len(c.FormerPairs))
	for _, former := range c.FormerPairs {
		m, pairsByID[former.PairID] = m.text(former.Pair).u16(former.PairID).hash(former.CommitteeHash), former.Pair
	}
	var keyLeaves, pairLeaves []Hash
	for _, member := range c.Members {
		keyLeaves = append(keyLeaves, message{}.i64(member.Weight).raw(member.BLSPublicKey).sumKeccak())
	}
	for pairID := range c.countPairIDs() {
		pairLeaves = append(pairLeaves, message(pairsByID[pairID]).sumKeccak())
	}
	return newMessage(Format2, "committee").u16(len(c.Members)).i64(c.TotalWeight()).raw(c.BLSKeySum).
		hash(computeTreeRoot(keyLeaves, hashKeccakNode)).u16(len(pairLeaves)).hash(computeTreeRoot(pairLeaves, hashKeccakNode)).
		hash(m.raw(c.BLSKeySum).sum()).sumKeccak()
}

// SumWeight returns the weight of the members whose index is selected.
func (c *Committee) SumWeight(isSelected func(index int) bool) (weight int64) {
	for index := range c.Members {
		if isSelected(index) {
			weight += c.Members[index].Weight
		}
	}
	return weight
}

// TotalWeight returns the weight of all members.
func (c *Committee) TotalWeight() int64 { return c.SumWeight(func(int) bool { return true }) }

// IsQuorum reports whether weight is strictly above two thirds of the total.
func (c *Committee) IsQuorum(weight int64) bool { return 3*weight > 2*c.TotalWeight() }

// Genesis is the part of the genesis file that determines the network ID.
type Genesis struct {
	NetworkName    string    `json:"network_name"`
	GenesisTimeMs  int64     `json:"genesis_time_ms"`
	PeriodMs       int64     `json:"period_ms"`
	EpochRounds    int64     `json:"epoch_rounds"`
	MaxClockSkewMs int64     `json:"max_clock_skew_ms"`
	Committee      Committee `json:"committee"`
}

// BuildHeader returns the parent of the first round.
func (g *Genesis) BuildHeader() *Header {
	committeeHash := g.Committee.ComputeHash()
	networkID := newMessage(Format1, "genesis").text(g.NetworkName).i64(g.GenesisTimeMs).i64(g.PeriodMs).
		i64(g.EpochRounds).i64(g.MaxClockSkewMs).hash(committeeHash).sum()
	return &Header{FormatVersion: Format1, NetworkID: networkID, NextCommitteeHash: committeeHash}
}

// SampleTimeMs returns the scheduled sample time of round.
func (g *Genesis) SampleTimeMs(round int64) int64 { return g.GenesisTimeMs + round*g.PeriodMs }

// DeadlineMs returns the time that a round has from its sample time: the period, and at least 5 s.
func (g *Genesis) DeadlineMs() int64 { return max(g.PeriodMs, 5000) }
