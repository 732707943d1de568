package adversary

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// recentCount is the number of messages of each type that the adversary remembers.
const recentCount = 64

// observations is what the traffic has shown.
type observations struct {
	nodes   []nodeObservations
	heights map[uint64]*heightObservations
	// incarnation is that of heights.
	incarnation uint64
	// recent is indexed by message type.
	recent map[string][]*wire.Message
}

type nodeObservations struct {
	height, incarnation, nonce uint64
	// latest is indexed by message type.
	latest map[string]*wire.Message
}

type heightObservations struct {
	// entries holds each member's distinct entries, in order of appearance.
	entries map[int][][]byte
	// delivered holds the first entry of a member that the faulty members gave a node.
	delivered map[delivery][]byte
	// views and hashes hold each node's highest view, and the block that it last supported.
	views  map[int]uint32
	hashes map[int]chain.Hash
	// members holds the members of each block that a replica has described.
	members map[chain.Hash]chain.Bitmap
	shares  map[chain.Vote]map[int]chain.Share
	// nominee is the node that an honest member has last nominated, or -1.
	nominee int
	// firstRound is the round of the first commit.
	firstRound uint64
	// finalHash has a finalize vote. seal is its block, once the adversary has rebuilt it.
	finalHash chain.Hash
	seal      *chain.Seal
	// builtHash is the block that the adversary has described last.
	builtHash chain.Hash
	forgeries []*forgery
}

type delivery struct{ node, member int }

func newObservations(nodeCount int) observations {
	k := observations{
		nodes: make([]nodeObservations, nodeCount), heights: map[uint64]*heightObservations{}, recent: map[string][]*wire.Message{},
	}
	for node := range k.nodes {
		k.nodes[node] = nodeObservations{height: 1, latest: map[string]*wire.Message{}}
	}
	return k
}

func (k *observations) getHeight(height uint64) *heightObservations {
	if k.heights[height] == nil {
		k.heights[height] = &heightObservations{entries: map[int][][]byte{}, delivered: map[delivery][]byte{}, views: map[int]uint32{},
			hashes: map[int]chain.Hash{}, members: map[chain.Hash]chain.Bitmap{}, shares: map[chain.Vote]map[int]chain.Share{}, nominee: -1}
	}
	return k.heights[height]
}

// getEntryMember reads the member index with which a commit and a reveal begin.
func getEntryMember(entry []byte) int { return int(binary.BigEndian.Uint16(entry)) }

// learnMessage takes a message of an unmodified replica, which is therefore well formed.
func (k *observations) learnMessage(from int, t *trigger) {
	message, node := t.message, &k.nodes[from]
	recent := k.recent[t.messageType]
	k.recent[t.messageType] = append(recent[len(recent)/recentCount:], message)
	node.latest[t.messageType] = message
	// A restart repeats heights, and voids what was signed there.
	if message.Incarnation > k.incarnation {
		k.incarnation = message.Incarnation
		clear(k.heights)
	}
	node.incarnation = max(node.incarnation, message.Incarnation)
	node.height = max(node.height, message.Height)
	if message.GetStatus() != nil {
		node.height = message.Height
	}
	if nonce := message.GetFenceRequest(); nonce != 0 {
		node.nonce = nonce
	}
	if message.Incarnation != k.incarnation {
		return
	}
	h := k.getHeight(message.Height)
	if entry := message.GetEntry(); entry != nil {
		h.addEntry(entry)
	}
	for _, block := range []*wire.Block{message.GetFrozen(), message.GetBlock(), message.GetProposal().GetBlock()} {
		if len(block.GetHash()) == len(chain.Hash{}) {
			h.members[chain.Hash(block.Hash)] = block.Members
		}
	}
	if hash := message.GetFrozen().GetHash(); len(hash) == len(chain.Hash{}) && h.hashes[from].IsZero() {
		h.hashes[from] = chain.Hash(hash)
	}
	if vote, isVote := message.GetVote().Parse(); isVote {
		if h.shares[vote] == nil {
			h.shares[vote] = map[int]chain.Share{}
		}
		h.shares[vote][from] = chain.Share(message.GetVote().Share)
		h.views[from] = max(h.views[from], vote.View)
		if vote.Kind != chain.Nullify {
			h.hashes[from] = vote.BlockHash
		}
		if vote.Kind == chain.Finalize {
			h.finalHash = vote.BlockHash
		}
	}
}

// learnNominee takes a message of an honest member.
func (e *engine) learnNominee(message *wire.Message) {
	if nomination := message.GetNomination(); nomination != nil {
		nominee := e.FindTip(message.Height).Committee.Members[nomination.Member]
		e.getHeight(message.Height).nominee = sim.GetKeyNode(nominee.PublicKey)
	}
}

// hasShare reports whether the adversary has observed node's share of vote, or can sign it.
func (e *engine) hasShare(h *heightObservations, vote chain.Vote, node int) bool {
	_, hasVoted := h.shares[vote][node]
	return hasVoted || e.isFaulty[node]
}

// canCertify reports whether message is a vote for which the adversary has the shares of a quorum.
func (e *engine) canCertify(message *wire.Message) bool {
	vote, isVote := message.GetVote().Parse()
	if !isVote {
		return false
	}
	h, committee := e.getHeight(message.Height), e.FindTip(message.Height).Committee
	signers := selectMembers(committee, func(_, node int) bool { return e.hasShare(h, vote, node) })
	return committee.IsQuorum(committee.SumWeights(signers))
}

// findMostVotedHash returns the block with the most honest votes of a kind and view, or zero. The lower hash wins a tie.
func (e *engine) findMostVotedHash(h *heightObservations, kind chain.VoteKind, view uint32) (hash chain.Hash) {
	bestCount := 0
	for vote, shares := range h.shares {
		if vote.Kind != kind || vote.View != view {
			continue
		}
		count := 0
		for node := range shares {
			if !e.isFaulty[node] {
				count++
			}
		}
		if count > bestCount || count == bestCount && bytes.Compare(vote.BlockHash[:], hash[:]) < 0 {
			bestCount = count
			hash = vote.BlockHash
		}
	}
	return hash
}

func (h *heightObservations) addEntry(entry []byte) {
	member := getEntryMember(entry)
	if !slices.ContainsFunc(h.entries[member], func(known []byte) bool { return bytes.Equal(known, entry) }) {
		h.entries[member] = append(h.entries[member], entry)
		if commit, err := chain.DecodeCommit(entry); err == nil && h.firstRound == 0 {
			h.firstRound = commit.Round
		}
	}
}

// learnDelivery notes a valid entry that a faulty member sends to node.
func (k *observations) learnDelivery(node int, message *wire.Message) {
	if entry, h := message.GetEntry(), k.heights[message.Height]; len(entry) >= 2 && h != nil {
		key := delivery{node, getEntryMember(entry)}
		if h.delivered[key] == nil && slices.ContainsFunc(h.entries[key.member], func(known []byte) bool {
			return bytes.Equal(known, entry)
		}) {
			h.delivered[key] = entry
		}
	}
}

// findVariant returns the entry that node probably holds for member, or nil. With isConflicting it prefers another one.
func (h *heightObservations) findVariant(node, member int, isConflicting bool) []byte {
	variants := h.entries[member]
	if variants == nil {
		return nil
	}
	index := max(0, slices.IndexFunc(variants, func(entry []byte) bool { return bytes.Equal(entry, h.delivered[delivery{node, member}]) }))
	if isConflicting {
		index++
	}
	return variants[index%len(variants)]
}

// listEntries returns the entries of members, as far as they exist.
func (h *heightObservations) listEntries(node int, members chain.Bitmap, isConflicting bool) (entries [][]byte) {
	for member := range members.All() {
		if entry := h.findVariant(node, member, isConflicting); entry != nil {
			entries = append(entries, entry)
		}
	}
	return entries
}

// findHeldMembers returns the members of the block that node supports, or else those whose entry was sent to it.
func (e *engine) findHeldMembers(height uint64, node int, committee *chain.Committee) chain.Bitmap {
	h := e.getHeight(height)
	if members := h.members[h.hashes[node]]; members.Fits(len(committee.Members)) {
		return slices.Clone(members)
	}
	return selectMembers(committee, func(member, author int) bool {
		return h.entries[member] != nil && (!e.isFaulty[author] || h.delivered[delivery{node, member}] != nil)
	})
}

// buildSeal returns nil unless the entries are commits of a quorum.
func buildSeal(tip *chain.Tip, entries [][]byte) *chain.Seal {
	commits := make([]chain.Commit, 0, len(entries))
	for _, entry := range entries {
		if commit, err := chain.DecodeCommit(entry); err == nil && commit.Member < len(tip.Committee.Members) {
			commits = append(commits, *commit)
		}
	}
	seal, _ := tip.BuildSeal(commits)
	return seal
}

// findSeal returns the seal that is being finalized at height, if it is one that an honest node is known to hold.
func (e *engine) findSeal(height uint64) *chain.Seal {
	h, tip := e.getHeight(height), e.FindTip(height)
	for _, node := range e.honestNodes {
		if tip == nil || h.seal != nil && h.seal.Hash() == h.finalHash {
			break
		}
		h.seal = buildSeal(tip, h.listEntries(node, e.findHeldMembers(height, node, tip.Committee), false))
	}
	return h.seal
}
