package byzantine

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// machine wraps an honest replica, which keeps following the chain and supplies the valid
// messages that the behaviors withhold, delay or replace.
type machine struct {
	replica.Machine
	config Config
	node   replica.Config
	key    chain.MemberKey
	random *rand.Rand

	now  replica.Instant
	plan Plan
	// peers are the connected ones, in connection order.
	peers []chain.MemberKey
	// current is the round after the tip. previous is nil until one has been published.
	current, previous *round
	// later holds the other rounds of the window.
	later         []*round
	committees    map[chain.Hash]*chain.Committee
	lastPublished *chain.Round

	outbox  []replica.Envelope
	delayed []delayedEnvelope
	// recent holds received messages for Flood to replay.
	recent                 []*wire.Message
	floodAt, impersonateAt time.Duration
}

type delayedEnvelope struct {
	replica.Envelope
	sendAt time.Duration
}

// New returns a replica for node that deviates from the protocol as config.GetPlan says.
func New(config Config, node replica.Config, now replica.Instant) (replica.Machine, error) {
	key := node.Signer.PublicKey()
	m := &machine{config: config, node: node, key: key, now: now, plan: config.GetPlan(now),
		random:     rand.New(rand.NewPCG(config.Seed, binary.BigEndian.Uint64(key[:]))),
		committees: map[chain.Hash]*chain.Committee{node.Genesis.Committee.Hash(): node.Genesis.Committee}}
	node.Sample = m.samplePrices
	var err error
	if m.Machine, err = replica.New(node, now); err != nil {
		return nil, err
	}
	if height := node.History.LatestHeight(); height > 0 {
		if m.lastPublished, err = node.History.RoundAtHeight(height); err != nil {
			return nil, err
		}
	}
	m.startRound()
	m.trackRecords(node.Log)
	return m, nil
}

func (m *machine) Connect(now replica.Instant, peer chain.MemberKey) {
	if !slices.Contains(m.peers, peer) {
		m.peers = append(slices.Clip(m.peers), peer)
	}
	m.Machine.Connect(now, peer)
}

func (m *machine) Disconnect(peer chain.MemberKey) {
	m.peers = selectPeers(m.peers, func(other chain.MemberKey) bool { return other != peer })
	m.Machine.Disconnect(peer)
}

func (m *machine) Receive(now replica.Instant, peer chain.MemberKey, message *wire.Message) {
	m.now = now
	m.Machine.Receive(now, peer, message)
	if m.hasBehavior(Flood) && !m.isColluder(peer) {
		m.rememberMessage(message)
	}
	r := m.findRound(message.GetHeight())
	if r == nil || r.self < 0 || message.Incarnation != r.tip.Incarnation {
		return
	}
	if m.isWithholding(r) && wire.IsSealHeight(message.Height) {
		m.observeAgreement(r, peer, message)
		return
	}
	switch body := message.Body.(type) {
	case *wire.Message_Entry:
		m.copyEntry(r, message)
	case *wire.Message_Vote:
		m.mirrorVote(r, peer, message.Height, body.Vote)
	case *wire.Message_Proposal:
		if m.isColluder(peer) {
			m.supportProposal(r, message.Height, body.Proposal)
		}
	}
}

func (m *machine) Advance(now replica.Instant) *replica.Output {
	m.now = now
	m.plan = m.config.GetPlan(now)
	output := *m.Machine.Advance(now)
	m.trackOutput(&output)
	for _, envelope := range output.Messages {
		m.rewriteEnvelope(envelope)
	}
	for _, r := range m.listOpenRounds() {
		m.revealForgery(r)
	}
	if m.hasBehavior(ForgeSync) {
		for _, job := range output.SyncJobs {
			m.serveForgedRound(job)
		}
		output.SyncJobs = nil
	}
	output.WakeAt = min(output.WakeAt, m.sendDelayed(), m.floodPeers(), m.impersonateMembers())
	m.nameIncarnation(output.Messages)
	output.Messages = m.outbox
	m.outbox = nil
	return &output
}

func (m *machine) rewriteEnvelope(envelope replica.Envelope) {
	to, message := envelope.To, envelope.Message
	r := m.findRound(message.Height)
	isMember := r != nil && r.self >= 0
	switch {
	case message.GetStatus() != nil && m.isWithholding(m.current):
		m.rewriteStatus(to, newPassiveStatus(message))
	case message.GetStatus() != nil:
		m.rewriteStatus(to, message)
	case message.GetFenceAnswer() != nil:
		m.rewriteFenceAnswer(to, message)
	case message.GetRestart() != nil:
		m.rewriteRestartMessage(to, message)
	case message.Incarnation != m.current.tip.Incarnation:
		m.sendMessage(to, message)
	case m.isWithholding(r) && wire.IsSealHeight(message.Height):
		m.withholdMessage(r, to, message)
	case message.GetCertificate() != nil:
		m.rewriteCertificate(to, message)
	case isMember && message.GetEntry() != nil:
		m.rewriteEntry(r, to, message)
	case isMember && message.GetVote() != nil:
		m.rewriteVote(r, to, message)
	case isMember && message.GetFrozen() != nil:
		m.rewriteAnnouncement(r, to, message)
	case isMember && message.GetProposal() != nil:
		m.rewriteProposal(r, to, message)
	default:
		m.sendMessage(to, message)
	}
}

// sendMessage is the last step of every message, and applies SelectiveSend.
func (m *machine) sendMessage(to []chain.MemberKey, message *wire.Message) {
	if m.hasBehavior(SelectiveSend) {
		recipients, _ := m.splitPeers(to, message.Height)
		if len(recipients) < len(to) {
			m.config.CountFiring(SelectiveSend)
		}
		to = recipients
	}
	if len(to) > 0 {
		m.outbox = append(m.outbox, replica.Envelope{To: to, Message: message})
	}
}

// sendFaulty sends a message that behavior produced.
func (m *machine) sendFaulty(behavior Behavior, to []chain.MemberKey, message *wire.Message) {
	if len(to) > 0 {
		m.config.CountFiring(behavior)
		m.sendMessage(to, message)
	}
}

func (m *machine) sendLater(to []chain.MemberKey, message *wire.Message, delay time.Duration) {
	m.delayed = append(m.delayed, delayedEnvelope{replica.Envelope{To: to, Message: message}, m.now.Monotonic + delay})
}

// sendDelayed sends the envelopes that are due, and returns when the next one is.
func (m *machine) sendDelayed() time.Duration {
	wakeAt := noTimer
	m.delayed = slices.DeleteFunc(m.delayed, func(envelope delayedEnvelope) bool {
		if envelope.sendAt > m.now.Monotonic {
			wakeAt = min(wakeAt, envelope.sendAt)
			return false
		}
		m.sendMessage(envelope.To, envelope.Message)
		return true
	})
	return wakeAt
}
