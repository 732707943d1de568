package sim

import (
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxBatchInputs is one peer's share of a batch, as in the inbox of package node.
const maxBatchInputs = 32

type inputKind uint8

const (
	inputMessage inputKind = iota
	inputConnect
	inputDisconnect
	inputRoundTrip
)

type input struct {
	kind         inputKind
	peer         *node
	message      *wire.Message
	startsPacket bool
}

// applyBatch passes each peer's share of the inbox to the machine, and leaves the rest there.
func (s *simulation) applyBatch(n *node, now replica.Instant) {
	var counts map[int]int
	if len(n.inbox) > maxBatchInputs {
		counts = map[int]int{}
	}
	remaining := n.inbox[:0]
	for _, in := range n.inbox {
		if counts != nil {
			counts[in.peer.id]++
			if counts[in.peer.id] > maxBatchInputs {
				remaining = append(remaining, in)
				continue
			}
		}
		n.keys.busyTime += s.config.Costs.Message
		switch in.kind {
		case inputMessage:
			s.traceReceipt(n, in.peer, in.message)
			if in.startsPacket {
				n.keys.busyTime += s.config.Costs.Packet
			}
			n.machine.Receive(now, in.peer.keys.key, in.message)
		case inputConnect:
			n.machine.Connect(now, in.peer.keys.key)
		case inputDisconnect:
			n.machine.Disconnect(in.peer.keys.key)
		case inputRoundTrip:
			n.machine.SetRoundTrip(in.peer.keys.key, s.measureRoundTrip(n, in.peer))
		}
	}
	n.inbox = remaining
}
