package replica

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// documents holds the committee documents that the tip refers to, and the operator's approvals.
type documents struct {
	byHash   map[chain.Hash]*chain.Committee
	approved []*chain.Committee
	// missing is the document that is being fetched, or zero.
	missing chain.Hash
	retry   peers.Retry
	// meshHashes are the committees that the last Output.Mesh was built from.
	meshHashes []chain.Hash
	// wasMember is true if a committee that has certified a round included this node.
	wasMember bool
}

func (r *Replica) loadDocument(hash chain.Hash) (*chain.Committee, error) {
	if committee := r.documents.byHash[hash]; committee != nil {
		return committee, nil
	}
	committee, err := r.config.History.Committee(hash)
	if err == nil {
		r.documents.byHash[hash] = committee
	}
	return committee, err
}

// loadCommitteeHistory loads the pending document, and looks for this node in all earlier committees.
func (r *Replica) loadCommitteeHistory() {
	if pending := r.tip.Header.PendingCommitteeHash; !pending.IsZero() {
		_, _ = r.loadDocument(pending) // A missing document is fetched from peers.
	}
	for hash := r.tip.Header.CommitteeHash; !hash.IsZero() && !r.documents.wasMember; {
		committee, err := r.loadDocument(hash)
		if err != nil {
			return
		}
		r.documents.wasMember, hash = committee.FindMember(r.key) >= 0, committee.PreviousHash
	}
}

// SetApprovals implements Machine.
func (r *Replica) SetApprovals(documents []*chain.Committee) {
	r.documents.approved = slices.Clone(documents)
	// An approval that is withdrawn may already be in a report, so its document stays available.
	for _, document := range documents {
		r.addDocument(document)
	}
	r.updateMesh()
}

// findApprovals returns the hashes to put in the report for round.
func (r *Replica) findApprovals(round uint64) []chain.Hash {
	var hashes []chain.Hash
	for _, document := range r.documents.approved {
		if r.config.Genesis.CheckApproval(document, r.tip.Committee.Hash(), round) == nil && r.hasConnectedQuorum(document) {
			hashes = append(hashes, document.Hash())
		}
	}
	slices.SortFunc(hashes, chain.CompareHashes)
	hashes = slices.Compact(hashes)
	return hashes[:min(len(hashes), chain.MaxApprovals)]
}

// hasConnectedQuorum keeps a committee whose members never started from taking over, which would halt the chain for good.
func (r *Replica) hasConnectedQuorum(document *chain.Committee) bool {
	var weight uint64
	for _, member := range document.Members {
		if p := r.peers.Get(member.PublicKey); member.PublicKey == r.key || p != nil && p.IsConnected {
			weight += member.Weight
		}
	}
	return document.IsQuorum(weight)
}

// requireDocument returns a document that a certified header names, or nil while it is fetched.
func (r *Replica) requireDocument(hash chain.Hash) *chain.Committee {
	d := &r.documents
	if committee := d.byHash[hash]; committee != nil {
		return committee
	}
	if d.missing != hash {
		// An approval that was withdrawn before a restart has left the document only in the store.
		if committee, err := r.loadDocument(hash); err == nil {
			r.updateMesh()
			return committee
		}
		d.missing, d.retry = hash, peers.Retry{}
	}
	// Honest approvers of more than W/3 hold it, and the retries rotate through all members.
	request := &wire.Message{Height: r.current.number, Body: &wire.Message_CommitteeRequest{CommitteeRequest: hash[:]}}
	r.members.SendToMembers(d.retry.ChooseHolders(r.members, r.members.Others, r.members.Timing.Unit), request)
	return nil
}

func (r *Replica) answerDocumentRequest(p *peers.Peer, hash []byte) {
	if len(hash) != len(chain.Hash{}) {
		r.reportDrop(wire.DropMalformed)
	} else if !r.isBetweenRounds() {
		// Documents would queue ahead of the own reveal. The round of a handover brings its document by sync.
		r.reportDrop(wire.DropRateLimited)
	} else if committee := r.documents.byHash[chain.Hash(hash)]; committee != nil && r.peers.Admit(p, peers.ReplyDocument) {
		r.peers.Send(p, &wire.Message{Height: r.current.number, Body: &wire.Message_Committee{Committee: committee.Encode()}})
	}
}

func (r *Replica) receiveDocument(encoded []byte) {
	if r.documents.missing.IsZero() {
		r.reportDrop(wire.DropUnsolicited)
	} else if committee, err := chain.DecodeCommittee(encoded); err != nil || committee.Hash() != r.documents.missing {
		r.reportDrop(wire.DropInvalid)
	} else {
		r.addDocument(committee)
		r.updateMesh()
	}
}

func (r *Replica) addDocument(committee *chain.Committee) {
	if r.documents.byHash[committee.Hash()] == nil {
		r.documents.byHash[committee.Hash()] = committee
		r.output.Committees = append(r.output.Committees, committee)
	}
	if r.documents.missing == committee.Hash() {
		r.documents.missing = chain.Hash{}
	}
}

// updateMesh connects the departing, current, pending and approved members, and forgets superseded documents.
func (r *Replica) updateMesh() {
	d, header := &r.documents, r.tip.Header
	hashes := slices.DeleteFunc(slices.Compact([]chain.Hash{header.CommitteeHash, header.NextCommitteeHash, header.PendingCommitteeHash}),
		func(hash chain.Hash) bool { return d.byHash[hash] == nil })
	for _, document := range d.approved {
		if document.PreviousHash == header.NextCommitteeHash && document.Hash() != header.PendingCommitteeHash {
			hashes = append(hashes, document.Hash())
		}
	}
	if slices.Equal(hashes, d.meshHashes) {
		return
	}
	committees := make([]*chain.Committee, len(hashes))
	for index, hash := range hashes {
		committees[index] = d.byHash[hash]
	}
	d.meshHashes, r.output.Mesh = hashes, r.peers.SetMesh(committees)
	for hash, document := range d.byHash {
		if !slices.Contains(hashes, hash) && document.PreviousHash != header.NextCommitteeHash && !slices.Contains(d.approved, document) {
			delete(d.byHash, hash)
		}
	}
}
