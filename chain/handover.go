package chain

// PendingCommitteeHash returns the committee that can take over after a later round, or zero.
// The switch of formats drops a pending committee of version 1, whose pairs have no permanent IDs.
func (t *Tip) PendingCommitteeHash() Hash {
	if t.Header.FormatVersion == Format1 && !t.isFormat1 {
		return Hash{}
	}
	return t.Header.PendingCommitteeHash
}

func (t *Tip) isHandoverDue(round uint64) bool {
	return !t.PendingCommitteeHash().IsZero() && round+1 >= t.Header.ActivationRound
}

// scheduleCommittee sets the committee fields of header. A due change takes effect only if a quorum approves it again,
// and is dropped otherwise. A quorum of approvals includes honest members, which checked and stored the document.
func (t *Tip) scheduleCommittee(header *Header, reveals []*Reveal) {
	weights := map[Hash]uint64{}
	for _, reveal := range reveals {
		for _, approval := range reveal.Approvals {
			weights[approval] += t.Committee.Members[reveal.Member].Weight
		}
	}

	header.NextCommitteeHash = t.Committee.hash
	switch pending := t.PendingCommitteeHash(); {
	case t.isHandoverDue(header.Round):
		if t.Committee.IsQuorum(weights[pending]) {
			header.NextCommitteeHash = pending
		}
	case !pending.IsZero():
		header.PendingCommitteeHash, header.ActivationRound = pending, t.Header.ActivationRound
	default:
		for approval, weight := range weights {
			isLowest := header.PendingCommitteeHash.IsZero() || CompareHashes(approval, header.PendingCommitteeHash) < 0
			if isLowest && t.Committee.IsQuorum(weight) {
				header.PendingCommitteeHash, header.ActivationRound = approval, t.Genesis.ActivationRound(header.Round)
			}
		}
	}
}
