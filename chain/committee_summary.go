package chain

// AppendSummary appends the inputs of the outer hash of a committee of version 2.
func (c *Committee) AppendSummary(data []byte) []byte {
	keyRoot, pairRoot, bodyHash := getRoot(c.buildKeyTree()), getRoot(c.buildPairTree()), c.hashBody()
	return encoder(data).uint16(len(c.Members)).uint64(c.totalWeight).fixed(c.BLSKeySum[:]).fixed(keyRoot[:]).
		uint16(c.pairIDCount()).fixed(pairRoot[:]).fixed(bodyHash[:])
}

// ProveKeys returns the multiproof, under the summary's key root, of the members at the increasing indexes.
func (c *Committee) ProveKeys(indexes []int) []Hash {
	return listMissingSiblings(c.buildKeyTree(), indexes)
}

// ProvePair returns the path, under the summary's pair root, of a listed or former pair's ID. It requires version 2.
func (c *Committee) ProvePair(pairID int) []Hash {
	return appendSiblings(nil, c.buildPairTree(), pairID)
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
