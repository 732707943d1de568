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
	if committee := r.config.Genesis.Committee; committee.Hash() == hash {
		r.keepDocument(committee)
		return committee, nil
	}
	committee, err := r.config.History.Committee(hash)
	if err == nil {
		r.keepDocument(committee)
	}
	return committee, err
}

func (r *Replica) keepDocument(committee *chain.Committee) {
	r.documents.byHash[committee.Hash()] = committee
	r.syncServer.ObserveCommittee(committee)
}

// requireDocument returns a document that a certified header names, or nil while it is fetched.
func (r *Replica) requireDocument(hash chain.Hash) *chain.Committee {
	d := &r.documents
	if committee := d.byHash[hash]; committee != nil {
		return committee
	}
	if d.missing != hash {
		// An approval that was withdrawn before a restart has left the document only in the store.
		committee, err := r.loadDocument(hash)
		if err == nil {
			r.updateMesh()
			return committee
		}
		d.missing = hash
		d.retry = peers.Retry{}
	}

	// Honest approvers of more than W/3 hold it, and the retries rotate through all members.
	request := &wire.Message{Height: r.current.number, Body: &wire.Message_CommitteeRequest{CommitteeRequest: hash[:]}}
	holders := d.retry.ChooseHolders(r.members, r.members.Others, r.members.Timing.Unit)
	r.members.SendToMembers(holders, request)
	return nil
}

func (r *Replica) answerDocumentRequest(p *peers.Peer, hash []byte) {
	if len(hash) != len(chain.Hash{}) {
		r.reportDrop(wire.DropMalformed)
		return
	}
	committee := r.documents.byHash[chain.Hash(hash)]
	if committee == nil {
		return
	}

	isAdmitted := r.peers.Admit(p, peers.ReplyDocument)
	if isAdmitted {
		message := &wire.Message{Height: r.current.number, Body: &wire.Message_Committee{Committee: committee.Encode()}}
		r.peers.ScheduleMessage(p, peers.Transfer{Kind: peers.TransferDocument}, message)
	}
}

func (r *Replica) receiveDocument(encoded []byte) {
	if r.documents.missing.IsZero() {
		r.reportDrop(wire.DropUnsolicited)
		return
	}
	committee, err := chain.DecodeCommittee(encoded)
	if err != nil || committee.Hash() != r.documents.missing {
		r.reportDrop(wire.DropInvalid)
		return
	}

	r.addDocument(committee)
	r.updateMesh()
}

func (r *Replica) addDocument(committee *chain.Committee) {
	if r.documents.byHash[committee.Hash()] == nil {
		r.keepDocument(committee)
		r.output.Committees = append(r.output.Committees, committee)
	}
	if r.documents.missing == committee.Hash() {
		r.documents.missing = chain.Hash{}
	}
}

// updateMesh connects the departing, current, pending and approved members, and forgets superseded documents.
func (r *Replica) updateMesh() {
	d := &r.documents
	hashes := d.listMeshHashes(r.tip.Header)
	if slices.Equal(hashes, d.meshHashes) {
		return
	}

	committees := make([]*chain.Committee, len(hashes))
	for index, hash := range hashes {
		committees[index] = d.byHash[hash]
	}
	d.meshHashes = hashes
	r.output.Mesh = r.peers.SetMesh(committees)

	for hash, document := range d.byHash {
		isSuccessor := document.PreviousHash == r.tip.Header.NextCommitteeHash
		if !slices.Contains(hashes, hash) && !isSuccessor && !slices.Contains(d.approved, document) {
			delete(d.byHash, hash)
		}
	}
}

// listMeshHashes returns the held documents that tip names, and the approved successors of its next committee.
func (d *documents) listMeshHashes(tip *chain.Header) []chain.Hash {
	hashes := slices.Compact([]chain.Hash{tip.CommitteeHash, tip.NextCommitteeHash, tip.PendingCommitteeHash})
	hashes = slices.DeleteFunc(hashes, func(hash chain.Hash) bool { return d.byHash[hash] == nil })
	for _, document := range d.approved {
		if document.PreviousHash == tip.NextCommitteeHash && document.Hash() != tip.PendingCommitteeHash {
			hashes = append(hashes, document.Hash())
		}
	}
	return hashes
}
