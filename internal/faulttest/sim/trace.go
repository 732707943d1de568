package sim

import (
	"fmt"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// tracef writes one line about n, or about the whole network if n is nil.
func (s *simulation) tracef(n *node, format string, arguments ...any) {
	if s.config.Trace == nil {
		return
	}
	name := "*"
	if n != nil {
		name = n.name
	}
	fmt.Fprintf(s.config.Trace, "%11.6f %4s %s\n", s.now.Seconds(), name, fmt.Sprintf(format, arguments...))
}

func (s *simulation) traceConfig() {
	c := &s.config
	if c.Trace == nil {
		return
	}
	s.tracef(nil, "seed %d, period %v, epoch of %d rounds, jitter %v, costs %+v", c.Seed, c.Period, c.EpochRounds, c.Jitter, c.Costs)
	s.tracef(nil, "committees %+v", c.Committees)
	s.tracef(nil, "twins %v, Byzantine %v with %v", c.Twins, c.Byzantine, c.Plan.Behaviors)
	for _, n := range s.nodes {
		s.tracef(n, "has clock offset %v and drift %d ppm", n.wallOffset, n.driftPPM)
	}
}

func (s *simulation) traceMessage(n *node, recipients []chain.MemberKey, message *wire.Message) {
	if s.config.Trace == nil {
		return
	}
	ids := make([]int, len(recipients))
	for index, key := range recipients {
		ids[index] = getKeyNode(key)
	}
	s.tracef(n, "-> %v %s", ids, formatMessage(message))
}

func (s *simulation) traceReceipt(n, sender *node, message *wire.Message) {
	if s.config.Trace != nil {
		s.tracef(n, "<- %s %s", sender.name, formatMessage(message))
	}
}

func formatVote(vote chain.Vote) string {
	return fmt.Sprintf("%s(view %d, %.8s)", vote.Kind, vote.View, vote.BlockHash)
}

func formatBlock(block *wire.Block) string {
	return fmt.Sprintf("%.4x, members %x, %d entries", block.GetHash(), block.GetMembers(), len(block.GetEntries()))
}

func formatMessage(message *wire.Message) string {
	class, view := Classify(message)
	var detail string
	switch body := message.Body.(type) {
	case *wire.Message_Status:
		detail = fmt.Sprintf("tick %d, passive %t, aggregator %t, neighborhood %d", body.Status.GetTick(), body.Status.GetIsPassive(), body.Status.GetIsAggregator(), body.Status.GetNeighborhood())
	case *wire.Message_Entry:
		if commit, err := chain.DecodeCommit(body.Entry); err == nil {
			detail = fmt.Sprintf("of member %d for round %d, %.8s", commit.Member, commit.Round, commit.Digest)
		} else if reveal, err := chain.DecodeReveal(body.Entry); err == nil {
			detail = fmt.Sprintf("of member %d", reveal.Member)
		}
	case *wire.Message_Frozen:
		detail = formatBlock(body.Frozen)
	case *wire.Message_Proposal:
		detail = fmt.Sprintf("view %d, %s", view, formatBlock(body.Proposal.GetBlock()))
	case *wire.Message_Vote:
		detail = fmt.Sprintf("view %d %.4x", view, body.Vote.GetBlockHash())
	case *wire.Message_Certificate:
		detail = fmt.Sprintf("view %d %.4x, signers %x", view, body.Certificate.GetBlockHash(), body.Certificate.GetSigners())
	case *wire.Message_EntryRequest:
		detail = fmt.Sprintf("request for entries %x", body.EntryRequest)
	case *wire.Message_BlockRequest:
		detail = fmt.Sprintf("request for block %.4x", body.BlockRequest)
	case *wire.Message_Block:
		detail = "response with block " + formatBlock(body.Block)
	case *wire.Message_Withdrawal:
		detail = "request for a direct entry"
	case *wire.Message_StateRequest:
		detail = "request for state"
	case *wire.Message_CommitteeRequest:
		detail = fmt.Sprintf("request for committee %.4x", body.CommitteeRequest)
	case *wire.Message_Committee:
		detail = "response with a committee"
	case *wire.Message_SyncRequest, *wire.Message_RecoveryRequest:
		detail = "request"
	case *wire.Message_SyncResponse:
		detail = fmt.Sprintf("response with %d rounds", len(body.SyncResponse.GetRounds()))
	case *wire.Message_RecoveryResponse:
		detail = fmt.Sprintf("response with %d votes, lost votes %t", len(body.RecoveryResponse.GetVotes()), body.RecoveryResponse.GetHasLostVotes())
	}
	return fmt.Sprintf("h%d %s %s", message.Height, class, detail)
}
