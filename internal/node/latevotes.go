package node

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/latevotes/exchange"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func (d *driver) newLateVoteExchange() *exchange.Exchange {
	return exchange.New(exchange.Options{
		Store: d.store, Self: d.key.PublicKey(),
		GetCommittee: func() *chain.Committee { return d.status.get().Committee },
		Send: func(peers []chain.MemberKey, message *wire.Message) {
			// A request can arrive before the network's start has returned. Its sender then times out.
			if network := d.sources.network.Load(); network != nil {
				_ = sendEnvelopes(network, replica.Envelope{To: peers, Message: message})
			}
		},
	})
}

// recordOwnVotes keeps them too, because a peer's certificate can precede this member's vote.
func (d *driver) recordOwnVotes(envelopes []replica.Envelope) {
	for _, envelope := range envelopes {
		if envelope.Message.GetVote() != nil {
			d.lateVotes.Receive(d.key.PublicKey(), envelope.Message)
		}
	}
}
