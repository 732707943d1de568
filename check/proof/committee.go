package proof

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
}

// ComputeHash returns the committee hash.
func (c *Committee) ComputeHash() Hash {
	m := newMessage("committee").u16(c.ProtocolVersion).hash(c.PreviousHash).u64(c.ExpiryRound).u16(len(c.Members))
	for _, member := range c.Members {
		m = m.text(member.Name).i64(member.Weight).hash(member.PublicKey).raw(member.BLSPublicKey).raw(member.ProofOfPossession)
	}
	m = m.u16(len(c.Pairs))
	for _, pair := range c.Pairs {
		m = m.text(pair)
	}
	return m.sum()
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
	networkID := newMessage("genesis").text(g.NetworkName).i64(g.GenesisTimeMs).i64(g.PeriodMs).
		i64(g.EpochRounds).i64(g.MaxClockSkewMs).hash(committeeHash).sum()
	return &Header{FormatVersion: 1, NetworkID: networkID, NextCommitteeHash: committeeHash}
}

// SampleTimeMs returns the scheduled sample time of round.
func (g *Genesis) SampleTimeMs(round int64) int64 { return g.GenesisTimeMs + round*g.PeriodMs }
