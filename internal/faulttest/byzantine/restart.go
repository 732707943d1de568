package byzantine

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// rewriteFenceAnswer answers from a false height, and with the bounds that shorten or lengthen a fence most.
func (m *machine) rewriteFenceAnswer(to []chain.MemberKey, message *wire.Message) {
	if !m.hasBehavior(ForgeSync) {
		m.sendMessage(to, message)
		return
	}
	bound := []uint64{0, chain.MaxRound}[m.random.IntN(2)]
	answer := &wire.FenceAnswer{Nonce: message.GetFenceAnswer().Nonce, TickBound: bound, StartHorizon: bound}
	m.sendFaulty(ForgeSync, to, &wire.Message{Height: m.drawFalseHeight(message.Height),
		Incarnation: message.Incarnation + m.random.Uint64N(2), Body: &wire.Message_FenceAnswer{FenceAnswer: answer}})
}

// forgeRestartRequest claims that the member is fenced, and requests a restart in the round of its tick.
func forgeRestartRequest(status *wire.Status) {
	status.Signing.IsFenced = true
	status.Signing.MinRestart = 1
	status.Signing.RequestedRestart = status.Tick
}

// rewriteRestartMessage gives half of the peers another version of a message of a restart, or none.
func (m *machine) rewriteRestartMessage(to []chain.MemberKey, message *wire.Message) {
	behaviors := slices.DeleteFunc([]Behavior{Equivocate, Censor, ForgeSync, SilentLeader, BadSignature}, func(behavior Behavior) bool {
		return !m.hasBehavior(behavior)
	})
	if len(behaviors) == 0 {
		m.sendMessage(to, message)
		return
	}

	incarnation := message.GetRestart().Incarnation
	behavior := behaviors[m.drawShared(incarnation)%uint64(len(behaviors))]
	first, second := m.splitPeers(to, incarnation)
	if behavior == Censor {
		first, second = nil, to
	}
	m.sendMessage(first, message)
	if behavior != SilentLeader {
		forged := proto.CloneOf(message)
		m.forgeRestartMessage(behavior, forged.GetRestart())
		m.sendFaulty(behavior, second, forged)
	}
}

// forgeRestartMessage supports the parent of the tip, which would drop a round, or a ballot that has no proof.
func (m *machine) forgeRestartMessage(behavior Behavior, message *wire.RestartMessage) {
	tip := m.current.tip
	parent, err := m.node.History.RoundAtHeight(tip.Header.Height - 2)
	if err != nil {
		parent = &chain.Round{Header: *m.node.Genesis.Header()}
	}
	ballot := restart.NewTipBallot(parent, nil)
	if behavior == ForgeSync {
		ballot.Rank = restart.Rank{Incarnation: tip.Incarnation, Height: tip.Header.Height + 2, Level: 1 + m.random.Uint32N(3)}
	}

	switch body := message.Body.(type) {
	case *wire.RestartMessage_Entry:
		body.Entry = ballot.Encode()
	case *wire.RestartMessage_Proposal:
		body.Proposal.Ballot = ballot.Encode()
	case *wire.RestartMessage_BallotProof:
		body.BallotProof = ballot.Prove()
	case *wire.RestartMessage_Certificate:
		body.Certificate.View++
	case *wire.RestartMessage_Vote:
		vote, _ := body.Vote.Parse()
		if vote.Kind != chain.Nullify && behavior != BadSignature {
			vote.BlockHash = ballot.BlockHash
		}
		scope := tip.Scope()
		if behavior != BadSignature {
			scope.Incarnation = message.Incarnation
		}
		body.Vote = wire.NewVote(vote, m.node.Signer.SignShare(vote.Message(scope, chain.RestartHeight)))
	}
}

// nameIncarnation gives the member's incarnation to each message of the outbox that is not among the replica's originals.
func (m *machine) nameIncarnation(originals []replica.Envelope) {
	for index, envelope := range m.outbox {
		message := envelope.Message
		isOriginal := func(original replica.Envelope) bool { return original.Message == message }
		if incarnation := m.current.tip.Incarnation; message.Incarnation == 0 && incarnation != 0 &&
			!slices.ContainsFunc(originals, isOriginal) {
			m.outbox[index].Message = &wire.Message{Height: message.Height, Incarnation: incarnation, Body: message.Body}
		}
	}
}
