package byzantine

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// round is what the wrapper has learned about one seal height and the price height after it,
// mostly from the log records of the wrapped replica.
type round struct {
	tip chain.Tip
	// self is the member's index, or -1.
	self int
	// heights is indexed by height%2.
	heights [2]heightState
	// seal is nil until it is final.
	seal *chain.Seal
	// report is the wrapped replica's own.
	report *chain.Reveal

	// forgedCommit and forgedReport are the member's second report.
	forgedCommit *chain.Commit
	forgedReport *chain.Reveal
	// victim is the index of the member whose entries are copied, or -1.
	victim int
	// hasRevealed is true once a forged or copied report has been revealed.
	hasRevealed bool
	withholding withholding
}

type heightState struct {
	// entries holds the encoded entries by member index.
	entries map[int][]byte
	frozen  chain.Bitmap
	blocks  map[chain.Hash]*wire.Block
	// finalHash is the block that a logged finalization names.
	finalHash chain.Hash
	votes     map[chain.Vote]*wire.Message
}

// buildTip returns the tip after parent, which is nil before the first round.
func (m *machine) buildTip(parent *chain.Round) chain.Tip {
	if parent == nil {
		return m.node.Genesis.Tip()
	}
	header := &parent.Header
	return chain.NewTip(m.node.Genesis, parent, m.getCommittee(header.CommitteeHash), m.getCommittee(header.NextCommitteeHash))
}

// getCommittee returns a committee that a published round names.
func (m *machine) getCommittee(hash chain.Hash) *chain.Committee {
	if m.committees[hash] == nil {
		m.committees[hash], _ = m.node.History.Committee(hash) // The store holds each document that no output has had.
	}
	return m.committees[hash]
}

// startRound starts the window after m.lastPublished, and keeps what is known of the rounds that stay in it.
func (m *machine) startRound() {
	tip := m.buildTip(m.lastPublished)
	tip.Incarnation = m.Status().Incarnation
	rounds := make([]*round, tip.Genesis.WindowSize())
	for index := range rounds {
		parent := tip.LookAhead(uint64(index))
		r := m.findRound(parent.SealHeight())
		if r == nil || r.tip.Scope() != tip.Scope() || r == m.current {
			r = newRound(tip.Committee.FindMember(m.key))
		}
		r.tip, rounds[index] = parent, r
	}
	m.current, m.later, m.previous = rounds[0], rounds[1:], m.current
}

func newRound(self int) *round {
	r := &round{self: self, victim: -1}
	r.withholding = withholding{shares: map[chain.Vote]map[int]chain.Share{}, nominees: map[uint32]int{}}
	for index := range r.heights {
		r.heights[index] = heightState{entries: map[int][]byte{}, blocks: map[chain.Hash]*wire.Block{},
			votes: map[chain.Vote]*wire.Message{}}
	}
	return r
}

func (m *machine) listOpenRounds() []*round { return append([]*round{m.current}, m.later...) }

func (m *machine) findRound(height uint64) *round {
	for _, r := range append(m.listOpenRounds(), m.previous) {
		if r != nil && (height == r.tip.SealHeight() || height == r.tip.SealHeight()+1) {
			return r
		}
	}
	return nil
}

func (m *machine) trackOutput(output *replica.Output) {
	for _, committee := range output.Committees {
		m.committees[committee.Hash()] = committee
	}
	if output.Truncation != nil {
		m.lastPublished, _ = m.node.History.RoundAtHeight(output.Truncation.Height) // Height 0 gives nil.
	}
	if count := len(output.Rounds); count > 0 {
		m.lastPublished = output.Rounds[count-1].Round
	}
	isRestarted := slices.ContainsFunc(output.Events, func(event replica.Event) bool { return event.Kind == replica.EventIncarnation })
	if isRestarted || output.Truncation != nil || len(output.Rounds) > 0 {
		m.startRound()
	}
	m.trackRecords(output.Records)
}

func (m *machine) trackRecords(records []*wire.Record) {
	for _, record := range records {
		tip := &m.current.tip
		if start := record.GetStart(); start != nil && (start.Incarnation != tip.Incarnation || record.Height > tip.SealHeight()) {
			return
		}
		r := m.findRound(record.Height)
		if r == nil {
			continue
		}
		state := &r.heights[record.Height%2]
		switch body := record.Body.(type) {
		case *wire.Record_OwnCommit:
			r.report, _ = chain.DecodeReveal(body.OwnCommit.Reveal) // A report of format 1 gives nil.
		case *wire.Record_Frozen:
			state.frozen = body.Frozen.Members
			state.entries = indexEntries(record.Height, body.Frozen.Entries)
			state.blocks[toHash(body.Frozen.Hash)] = body.Frozen
		case *wire.Record_Block:
			state.blocks[toHash(body.Block.Hash)] = body.Block
		case *wire.Record_Certificate:
			if body.Certificate.Kind == uint32(chain.Finalize) {
				state.finalHash = toHash(body.Certificate.BlockHash)
			}
		}
		if seals := &r.heights[1]; r.seal == nil && !seals.finalHash.IsZero() && seals.blocks[seals.finalHash] != nil {
			block := seals.blocks[seals.finalHash]
			r.seal = r.buildSeal(r.listEntries(r.tip.SealHeight(), block.Members, block.Entries))
		}
	}
}

func toHash(data []byte) (hash chain.Hash) {
	copy(hash[:], data)
	return hash
}

// decodeEntryMember returns the member index of an encoded commit or reveal, or -1.
func decodeEntryMember(height uint64, entry []byte) int {
	if wire.IsSealHeight(height) {
		if commit, err := chain.DecodeCommit(entry); err == nil {
			return commit.Member
		}
	} else if reveal, err := chain.DecodeReveal(entry); err == nil {
		return reveal.Member
	}
	return -1
}

func indexEntries(height uint64, entries [][]byte) map[int][]byte {
	byMember := make(map[int][]byte, len(entries))
	for _, entry := range entries {
		byMember[decodeEntryMember(height, entry)] = entry
	}
	return byMember
}

// listEntries returns the entries of members, from preferred if it has them and else from the frozen set.
func (r *round) listEntries(height uint64, members chain.Bitmap, preferred [][]byte) (entries [][]byte) {
	byMember := indexEntries(height, preferred)
	for member := range members.All() {
		if entry := byMember[member]; entry != nil {
			entries = append(entries, entry)
		} else if entry := r.heights[height%2].entries[member]; entry != nil {
			entries = append(entries, entry)
		}
	}
	return entries
}

// buildSeal returns nil unless entries, which the replica has verified, are a quorum.
func (r *round) buildSeal(entries [][]byte) *chain.Seal {
	var commits []chain.Commit
	for _, entry := range entries {
		commit, _ := chain.DecodeCommit(entry)
		commits = append(commits, *commit)
	}
	seal, _ := r.tip.BuildSeal(commits)
	return seal
}

// buildBlock returns the block of the entries that listEntries selects, or nil if there is no valid one.
func (r *round) buildBlock(height uint64, members chain.Bitmap, preferred [][]byte) *wire.Block {
	entries := r.listEntries(height, members, preferred)
	var hash chain.Hash
	if wire.IsSealHeight(height) {
		seal := r.buildSeal(entries)
		if seal == nil {
			return nil
		}
		hash = seal.Hash()
	} else {
		if r.seal == nil || !r.tip.HasHistory() {
			return nil
		}
		var reveals []*chain.Reveal
		for _, entry := range entries {
			reveal, _ := chain.DecodeReveal(entry)
			reveals = append(reveals, reveal)
		}
		hash = r.tip.BuildRound(r.seal, reveals).Header.Hash()
	}
	return &wire.Block{Hash: hash[:], Members: slices.Clone(members), Entries: entries}
}
