package byzantine

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func (m *machine) drawClockError(height uint64) time.Duration {
	return []time.Duration{-time.Hour, time.Hour}[m.drawShared(height, 1)%2]
}

// drawFalseHeight returns a height just ahead of, far ahead of, or behind the true one.
func (m *machine) drawFalseHeight(height uint64) uint64 {
	return []uint64{height + 2, height + 2, height + 1_000_000, 1}[m.random.IntN(4)]
}

func (m *machine) rewriteStatus(to []chain.MemberKey, message *wire.Message) {
	height := message.Height
	if m.hasBehavior(ForgeClock) {
		message = proto.CloneOf(message)
		status := message.GetStatus()
		// One round early is the false tick that could skip a round. A tick of 0 withholds the member's weight.
		status.Tick = []uint64{status.Tick + 1, status.Tick + 1, status.Tick + 3, 0}[m.drawShared(status.Tick)%4]
		status.WallTimeMs += m.drawClockError(height).Milliseconds()
		forgeRestartRequest(status)
		m.config.CountFiring(ForgeClock)
	}
	if m.hasBehavior(ForgeSync) {
		message = &wire.Message{Height: m.drawFalseHeight(height), Body: message.Body}
		m.config.CountFiring(ForgeSync)
	}
	if m.hasBehavior(SelectiveSend) {
		message = proto.CloneOf(message)
		message.GetStatus().IsAggregator = true
		// Peers rely only on an aggregator whose ticks are recent, so three of four reach them all.
		if message.GetStatus().Tick%4 != 3 {
			m.outbox = append(m.outbox, replica.Envelope{To: to, Message: message})
			return
		}
	}
	m.sendMessage(to, message)
}

// serveForgedRound answers with a round that correctly extends the requester's chain and has
// consistent results, so that only its certificate or its results root gives it away.
func (m *machine) serveForgedRound(job replica.SyncJob) {
	tip := m.current.tip
	if height := (job.Message.Height - 1) &^ 1; height == 0 {
		tip = m.buildTip(nil)
	} else if stored, err := m.node.History.RoundAtHeight(height); err == nil {
		tip = m.buildTip(stored)
	}
	if !tip.HasHistory() {
		tip = *tip.ContinueFormat1()
	}
	committee := tip.Committee
	everyone := chain.NewBitmap(len(committee.Members))
	for member := range committee.Members {
		everyone.Set(member)
	}
	forged := tip.BuildRound(&chain.Seal{Height: tip.SealHeight(), Round: tip.MinRound()}, nil)
	forged.Results = slices.Repeat([]chain.Result{{Price: chain.MaxPrice, Estimate: chain.MaxPrice, Low: chain.MaxPrice,
		High: chain.MaxPrice, CountedWeight: committee.TotalWeight()}}, len(committee.Pairs))
	forged.Header.ResultsRoot = chain.NewResultTree(forged.Header.FormatVersion, committee, forged.Results).Root()
	vote := chain.Vote{Kind: chain.Finalize, BlockHash: forged.Header.Hash()}
	forged.Certificate = chain.Certificate{Kind: vote.Kind, Signers: everyone,
		Signature: chain.BLSSignature(m.signCompressed(vote.Message(tip.Scope(), forged.Header.Height)))}
	if genuine, err := m.node.History.RoundAtHeight(forged.Header.Height); err == nil && m.random.IntN(2) == 0 {
		forged.Header = genuine.Header
		forged.Certificate = genuine.Certificate
	}
	response := &wire.SyncResponse{Rounds: []*wire.SyncedRound{{Round: forged.Encode()}},
		IsRepair: job.Message.GetSyncRequest().GetIsRepair()}
	m.sendFaulty(ForgeSync, []chain.MemberKey{job.Peer},
		&wire.Message{Height: forged.Header.Height + 1, Body: &wire.Message_SyncResponse{SyncResponse: response}})
}
