package byzantine

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// floodBurstSize is the number of messages per timer, one of each kind in newFloodMessages.
	floodBurstSize = 16
	// floodVictimCount concentrates the colluders on few peers, which change with each height.
	floodVictimCount   = 4
	recentMessageCount = 64
	// impersonationsPerPeriod is how often NonMember repeats its messages within one height.
	impersonationsPerPeriod = 4
)

func (m *machine) rememberMessage(message *wire.Message) {
	if len(m.recent) < recentMessageCount {
		m.recent = append(m.recent, message)
	} else {
		m.recent[m.random.IntN(recentMessageCount)] = message
	}
}

// floodPeers sends one burst if it is due, and returns when the next one is.
func (m *machine) floodPeers() time.Duration {
	if !m.hasBehavior(Flood) {
		return noTimer
	}
	if m.now.Monotonic < m.floodAt {
		return m.floodAt
	}
	m.floodAt = m.now.Monotonic + floodBurstSize*time.Second/time.Duration(cmp.Or(m.plan.FloodRate, DefaultFloodRate))
	victims := selectPeers(m.peers, func(peer chain.MemberKey) bool { return !m.isColluder(peer) })
	if len(victims) == 0 {
		return m.floodAt
	}
	height := m.Status().Height
	first := m.drawShared(height) % uint64(len(victims))
	slices.SortFunc(victims, func(a, b chain.MemberKey) int { return bytes.Compare(a[:], b[:]) })
	victim := victims[(int(first)+m.random.IntN(floodVictimCount))%len(victims)]
	for _, message := range m.newFloodMessages(height) {
		m.sendFaulty(Flood, []chain.MemberKey{victim}, message)
	}
	return m.floodAt
}

func (m *machine) drawBytes(count int) []byte {
	data := make([]byte, count)
	for index := range data {
		data[index] = byte(m.random.Uint32())
	}
	return data
}

func (m *machine) newFloodMessages(height uint64) []*wire.Message {
	r := m.current
	committeeHash := r.tip.Committee.Hash()
	everyone := chain.NewBitmap(len(r.tip.Committee.Members))
	for member := range r.tip.Committee.Members {
		everyone.Set(member)
	}
	randomBlock := &wire.Block{Hash: m.drawBytes(32), Members: everyone, Entries: [][]byte{m.drawBytes(m.random.IntN(200))}}
	randomView := m.random.Uint32() >> m.random.IntN(32)
	messages := []*wire.Message{
		// Valid requests whose answers are larger than they are.
		{Height: height, Body: &wire.Message_EntryRequest{EntryRequest: everyone}},
		{Height: 1, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{WithTranscripts: true}}},
		{Height: height, Body: &wire.Message_CommitteeRequest{CommitteeRequest: committeeHash[:]}},
		{Height: height, Body: &wire.Message_FenceRequest{FenceRequest: m.random.Uint64()}},
		// Well-formed messages that cost memory or a signature check.
		{Height: height, Body: &wire.Message_Vote{Vote: &wire.Vote{Kind: uint32(chain.Nullify), View: randomView, Share: m.drawBytes(96)}}},
		{Height: height, Body: &wire.Message_Certificate{Certificate: &wire.Certificate{Kind: uint32(chain.Finalize), View: randomView,
			BlockHash: m.drawBytes(32), Signature: m.drawBytes(48), Signers: everyone}}},
		{Height: height, Body: &wire.Message_Proposal{Proposal: &wire.Proposal{View: randomView, Block: randomBlock}}},
		{Height: height + uint64(m.random.IntN(3)), Body: &wire.Message_Block{Block: randomBlock}},
		// Malformed messages.
		newEntryMessage(height+uint64(m.random.IntN(2)), m.drawBytes(m.random.IntN(2000))),
		{Height: height, Body: &wire.Message_Frozen{Frozen: &wire.Block{Members: m.drawBytes(len(everyone) + 1)}}},
		{Height: height, Body: &wire.Message_Vote{Vote: &wire.Vote{Kind: m.random.Uint32()}}},
		{Height: m.random.Uint64()},
	}
	for len(messages) < floodBurstSize && len(m.recent) > 0 {
		messages = append(messages, m.recent[m.random.IntN(len(m.recent))])
	}
	return messages
}

// impersonateMembers sends a commit, a reveal and votes from outside the committee if they are
// due, and returns when they next are. The entries claim a member's index, or the first unused one.
func (m *machine) impersonateMembers() time.Duration {
	r := m.current
	if !m.hasBehavior(NonMember) || r.self >= 0 {
		return noTimer
	}
	if m.now.Monotonic < m.impersonateAt {
		return m.impersonateAt
	}
	// The repetitions are aligned with the sample times, when the members collect entries.
	interval := m.node.Genesis.Period() / impersonationsPerPeriod
	m.impersonateAt = m.now.Monotonic + interval - m.now.Wall.Sub(time.UnixMilli(m.node.Genesis.GenesisTimeMs))%interval
	committee, height := r.tip.Committee, r.tip.SealHeight()
	reveal := &chain.Reveal{Member: m.random.IntN(len(committee.Members)),
		Report: chain.NewExactReport(slices.Repeat([]chain.Price{chain.MaxPrice}, len(committee.Pairs)))}
	commit := r.tip.SignCommit(m.node.Signer, m.estimateRound(r), reveal)
	if m.random.IntN(2) == 0 {
		commit.Member = len(committee.Members)
		reveal.Member = len(committee.Members)
	}
	m.sendFaulty(NonMember, m.peers, newEntryMessage(height, commit.Encode()))
	m.sendFaulty(NonMember, m.peers, newEntryMessage(height+1, reveal.Encode()))
	for _, height := range []uint64{height, height + 1} {
		m.endorseBlock(NonMember, r, m.peers, height, 0, r.tip.Header.Hash())
		m.sendFaulty(NonMember, m.peers, m.signVote(r, height, chain.Vote{Kind: chain.Nullify}))
	}
	return m.impersonateAt
}
