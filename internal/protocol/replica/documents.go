package replica

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// documentFanout peers are asked at once. Honest approvers of more than W/3 hold the document.
const documentFanout = 3

// documents holds the committee documents that the tip refers to, and the operator's approvals.
type documents struct {
	byHash   map[chain.Hash]*chain.Committee
	approved []*chain.Committee
	// missing is the document that is being fetched, or zero.
	missing chain.Hash
	retry   retry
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
		if r.config.Genesis.CheckApproval(document, r.tip.Committee.Hash(), round) == nil {
			hashes = append(hashes, document.Hash())
		}
	}
	slices.SortFunc(hashes, chain.CompareHashes)
	hashes = slices.Compact(hashes)
	return hashes[:min(len(hashes), chain.MaxApprovals)]
}

func (r *Replica) fetchPendingDocument() {
	if pending := r.tip.Header.PendingCommitteeHash; !pending.IsZero() {
		r.requireDocument(pending)
	}
}

// requireDocument returns a document that a certified header names, or nil while it is fetched.
func (r *Replica) requireDocument(hash chain.Hash) *chain.Committee {
	d := &r.documents
	if committee := d.byHash[hash]; committee != nil {
		return committee
	}
	if d.missing != hash {
		d.missing, d.retry = hash, retry{attemptCount: documentFanout - 1}
	}
	if r.clock.HasReached(d.retry.dueAt) {
		for _, member := range r.current.fetcher.chooseHolders(&d.retry, r.current.FindUnreliableMembers(), func(int) bool { return true }) {
			r.send(r.roster.peers[member], &wire.Message{Height: r.current.number, Body: &wire.Message_CommitteeRequest{CommitteeRequest: hash[:]}})
		}
	}
	return nil
}

func (r *Replica) answerDocumentRequest(p *peer, hash []byte) {
	if len(hash) != len(chain.Hash{}) {
		r.reportDrop(wire.DropMalformed)
	} else if committee := r.documents.byHash[chain.Hash(hash)]; committee != nil && r.admitDocumentReply(p) {
		r.send(p, &wire.Message{Height: r.current.number, Body: &wire.Message_Committee{Committee: committee.Encode()}})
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

// updateMesh connects the departing, current and pending members, and forgets superseded documents.
func (r *Replica) updateMesh() {
	d, header := &r.documents, r.tip.Header
	hashes := slices.DeleteFunc(slices.Compact([]chain.Hash{header.CommitteeHash, header.NextCommitteeHash, header.PendingCommitteeHash}),
		func(hash chain.Hash) bool { return d.byHash[hash] == nil })
	if slices.Equal(hashes, d.meshHashes) {
		return
	}
	d.meshHashes, r.output.Mesh = hashes, []chain.MemberKey{}
	for _, p := range r.peers.list {
		p.isInMesh = false
	}
	for _, hash := range hashes {
		for _, member := range d.byHash[hash].Members {
			if p := r.peers.getOrAdd(member.PublicKey); !p.isInMesh {
				p.isInMesh, r.output.Mesh = true, append(r.output.Mesh, member.PublicKey)
			}
		}
	}
	r.peers.removeUnused()
	for hash, document := range d.byHash {
		if !slices.Contains(hashes, hash) && document.PreviousHash != header.NextCommitteeHash && !slices.Contains(d.approved, document) {
			delete(d.byHash, hash)
		}
	}
}
