package chain

import (
	"fmt"
	"slices"
)

// UnmarshalJSON decodes a complete document, rejects unknown keys, and validates it as NewCommittee does.
func (c *Committee) UnmarshalJSON(data []byte) error {
	var document CommitteeDocument
	if err := UnmarshalStrict(data, &document); document.ProtocolVersion > ProtocolVersion {
		return checkVersion("protocol_version", document.ProtocolVersion)
	} else if err != nil {
		return err
	}
	committee, err := validateCommittee(document)
	if err == nil {
		*c = *committee
	}
	return err
}

// Encode returns the canonical encoding.
func (c *Committee) Encode() []byte { return c.encode(nil) }

// DecodeCommittee decodes and validates the output of Committee.Encode.
func DecodeCommittee(data []byte) (*Committee, error) {
	document, err := decodeAll("committee", data, (*CommitteeDocument).decode)
	if err != nil {
		return nil, err
	}
	committee, err := validateCommittee(*document)
	if err == nil && !slices.Equal(committee.Pairs, document.Pairs) {
		return nil, fmt.Errorf("decode committee %s: pairs are not in canonical spelling", committee.hash)
	}
	return committee, err
}

// computeHash requires a valid document. From version 2 on it hashes a summary, which is all that a contract needs for a handover.
func (c *Committee) computeHash() Hash {
	if c.ProtocolVersion == Format1 {
		return c.hashBody()
	}
	return newKeccak().hash(c.AppendSummary(newMessage(c.ProtocolVersion, "committee")))
}

func (c *Committee) hashBody() Hash {
	return c.encode(newMessage(c.ProtocolVersion, "committee")).hash()
}

// AppendSummary appends the inputs of the outer hash of a committee of version 2.
func (c *Committee) AppendSummary(data []byte) []byte {
	keyRoot, pairRoot, bodyHash := getRoot(c.buildKeyTree()), getRoot(c.buildPairTree()), c.hashBody()
	return encoder(data).uint16(len(c.Members)).uint64(c.totalWeight).fixed(c.BLSKeySum[:]).fixed(keyRoot[:]).
		uint16(c.pairIDCount()).fixed(pairRoot[:]).fixed(bodyHash[:])
}

func (c *Committee) buildKeyTree() [][]Hash {
	k, leaves := newKeccak(), make([]Hash, len(c.Members))
	for index := range c.Members {
		leaves[index] = k.hash(encoder(nil).uint64(c.Members[index].Weight).fixed(c.Members[index].BLSPublicKey[:]))
	}
	return buildLevels(leaves, k.hashNode)
}

func (c *Committee) buildPairTree() [][]Hash {
	k, leaves := newKeccak(), make([]Hash, c.pairIDCount())
	for id, pair := range c.listPairsByID() {
		leaves[id] = k.hash([]byte(pair))
	}
	return buildLevels(leaves, k.hashNode)
}

func (c *CommitteeDocument) encode(e encoder) encoder {
	e = e.uint16(int(c.ProtocolVersion)).fixed(c.PreviousHash[:]).uint64(c.ExpiryRound).uint16(len(c.Members))
	for _, m := range c.Members {
		e = e.text(m.Name).uint64(m.Weight).fixed(m.PublicKey[:]).fixed(m.BLSPublicKey[:]).fixed(m.ProofOfPossession[:])
	}
	e = e.uint16(len(c.Pairs))
	for _, pair := range c.Pairs {
		e = e.text(pair)
	}
	if c.ProtocolVersion == Format1 {
		return e
	}
	for index := range c.Pairs {
		e = e.uint16(int(c.PairIDs[index])).uint16(int(c.TolerancesBps[index]))
	}
	e = e.uint16(len(c.FormerPairs))
	for _, former := range c.FormerPairs {
		e = e.text(former.Pair).uint16(int(former.PairID)).fixed(former.CommitteeHash[:])
	}
	return e.fixed(c.BLSKeySum[:])
}

func (c *CommitteeDocument) decode(d *decoder) {
	c.ProtocolVersion = d.version("protocol_version")
	d.fixed(c.PreviousHash[:])
	c.ExpiryRound = d.uint64()
	c.Members = make([]Member, d.count(len(BLSPublicKey{})))
	for index := range c.Members {
		m := &c.Members[index]
		m.Name, m.Weight = d.text(), d.uint64()
		d.fixed(m.PublicKey[:])
		d.fixed(m.BLSPublicKey[:])
		d.fixed(m.ProofOfPossession[:])
	}
	c.Pairs = make([]string, d.count(2))
	for index := range c.Pairs {
		c.Pairs[index] = d.text()
	}
	if c.ProtocolVersion == Format1 {
		return
	}
	for range c.Pairs {
		c.PairIDs, c.TolerancesBps = append(c.PairIDs, uint16(d.uint16())), append(c.TolerancesBps, uint16(d.uint16()))
	}
	for range d.count(len(Hash{})) {
		former := FormerPair{Pair: d.text(), PairID: uint16(d.uint16())}
		d.fixed(former.CommitteeHash[:])
		c.FormerPairs = append(c.FormerPairs, former)
	}
	d.fixed(c.BLSKeySum[:])
}
