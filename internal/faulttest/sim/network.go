package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// idleTimeout is the time after which a node closes a connection that has gone silent.
	idleTimeout = 5 * time.Second
	// frameOverheadBytes approximates the length prefix and the TLS record of one message.
	frameOverheadBytes = 26
	// uncodedRevealBits is the size of a reveal per pair.
	uncodedRevealBits = 57
	// minRetransmissionMargin is what Linux adds to the round trip for TCP's first timeout.
	minRetransmissionMargin = 200 * time.Millisecond
)

// link is one node's end of its connection to one peer, and the direction away from that node.
type link struct {
	// connection numbers the connections, so that a message does not outlive its own.
	connection uint32
	// isUp means that this end considers itself connected.
	isUp bool
	// needsReconnect means that a message was lost, which the transport repairs by reconnecting.
	needsReconnect bool
	isDialing      bool
	blockCount     int
	// lastArrival keeps urgent (0) and bulk (1) messages each in order.
	lastArrival [2]time.Duration
	// The messages of step sentStep leave together, sendDelay after the step's other work.
	sentStep  int
	sendDelay time.Duration
	openedAt  time.Duration
	// reader and isClosing concern the direction towards this end.
	reader    reader
	isClosing bool
	// isIntercepted means that Config.Intercept has delayed or dropped a packet in this direction.
	isIntercepted bool
	// hasReference means that a broadcast reveal has been sent on this connection.
	hasReference bool
}

func (s *simulation) getDelay(from, to *node) time.Duration {
	return s.config.GetDelay(from.id, to.id) + from.extraDelay + to.extraDelay
}

func (s *simulation) canConnect(a, b *node) bool {
	return a.machine != nil && b.machine != nil && a.routes[b.id] == b && b.routes[a.id] == a &&
		a.id != b.id && (a.mesh[b.id] || b.mesh[a.id])
}

// maintainConnections dials each peer that n should be connected to, and closes the other connections.
func (s *simulation) maintainConnections(n *node) {
	for _, peer := range s.nodes {
		if s.canConnect(n, peer) {
			s.dialPeer(n, peer)
		} else if n.links[peer.index].isUp && peer.links[n.index].isUp {
			s.closeLink(n, peer)
			s.closeLink(peer, n)
		}
	}
}

// dialPeer replaces a missing or broken connection after a handshake. If the handshake fails, the
// end of the fault that caused it dials again.
func (s *simulation) dialPeer(a, b *node) {
	forward, backward := &a.links[b.index], &b.links[a.index]
	isIntact := forward.isUp && backward.isUp && !forward.needsReconnect && !backward.needsReconnect
	if isIntact || forward.isDialing || backward.isDialing {
		return
	}
	forward.isDialing = true
	s.schedule(s.now+3*s.getDelay(a, b)+s.drawDuration(20*time.Millisecond), func() {
		forward.isDialing = false
		if !s.canConnect(a, b) || forward.blockCount+backward.blockCount+a.pauseCount+b.pauseCount > 0 {
			return
		}
		s.tracef(a, "connects to %s", b.name)
		s.openLink(a, b)
		s.openLink(b, a)
	})
}

func (s *simulation) openLink(n, peer *node) {
	// A connection replaces any other with the same key.
	if other := peer.twin; other != nil {
		s.closeLink(n, other)
	}
	end := &n.links[peer.index]
	*end = link{connection: end.connection + 1, isUp: true, openedAt: s.now,
		reader: reader{frames: end.reader.frames, bytes: end.reader.bytes}}
	n.inbox = append(n.inbox, input{kind: inputConnect, peer: peer})
	s.reportRoundTrip(n, peer)
}

func (s *simulation) reportRoundTrip(n, peer *node) {
	if n.links[peer.index].isUp {
		n.inbox = append(n.inbox, input{kind: inputRoundTrip, peer: peer})
		s.wakeNode(n, s.now)
	}
}

func (s *simulation) closeLink(n, peer *node) {
	if end := &n.links[peer.index]; end.isUp {
		end.isUp = false
		n.inbox = append(n.inbox, input{kind: inputDisconnect, peer: peer})
		s.wakeNode(n, s.now)
	}
}

// closeLinkLater closes n's current connection to peer after delay, unless it was replaced or isOver reports true.
func (s *simulation) closeLinkLater(n, peer *node, delay time.Duration, isOver func() bool) {
	end := &n.links[peer.index]
	if connection := end.connection; end.isUp {
		s.schedule(s.now+delay, func() {
			if end.connection == connection && !isOver() {
				s.closeLink(n, peer)
			}
		})
	}
}

func measureMessage(message *wire.Message) int { return proto.Size(message) + frameOverheadBytes }

// sendMessage sends a message of n's machine, as far as the adversary lets it.
func (s *simulation) sendMessage(n *node, keys []chain.MemberKey, message *wire.Message) {
	if len(keys) == 0 {
		return
	}
	s.checkMessage(n, message)
	recipients := make([]int, len(keys))
	for index, key := range keys {
		recipients[index] = GetKeyNode(key)
	}
	if s.config.Adversary != nil {
		if filtered := s.config.Adversary.FilterMessage(n.id, recipients, message); n.isByzantine {
			recipients = filtered
		}
	}
	s.transmitMessage(n, recipients, message)
}

func (s *simulation) transmitMessage(n *node, recipients []int, message *wire.Message) {
	if s.config.Trace != nil && len(recipients) > 0 {
		s.tracef(n, "-> %v %s", recipients, formatMessage(message))
	}
	packet := Packet{From: n.id, Message: message}
	packet.Class, packet.View = Classify(message)
	byteCount := measureMessage(message)
	s.checkMessageSize(n, message, byteCount)
	s.result.Digest = mixValues(s.result.Digest, uint64(s.now), uint64(n.index<<32|byteCount))
	for _, packet.To = range recipients {
		if packet.To >= firstNonMemberID {
			continue
		}
		to, sentByteCount := n.routes[packet.To], byteCount
		if end := &n.links[to.index]; s.config.CodedRevealBits != 0 && packet.Class == ClassReveal && len(recipients) > 1 {
			if end.hasReference {
				sentByteCount = byteCount * s.config.CodedRevealBits / uncodedRevealBits
			}
			end.hasReference = true
			n.machine.RefundUplink(byteCount - sentByteCount)
		}
		s.sendPacket(n, to, packet, sentByteCount)
	}
}

// sendPacket transmits packet from one node to another, subject to the active faults.
func (s *simulation) sendPacket(from, to *node, packet Packet, byteCount int) {
	end := &from.links[to.index]
	if !end.isUp {
		return
	}
	from.sentBytes += byteCount
	startsPacket := end.sentStep != from.stepCount
	if startsPacket {
		cost := s.config.Costs.Packet
		from.sendTime += cost
		from.busyUntil += cost
		from.cpuTime += cost
		end.sentStep = from.stepCount
		end.sendDelay = from.sendTime
		from.sentPacketCount++
	}
	packet.SentAt = from.busyUntil - from.sendTime + end.sendDelay
	if end.blockCount > 0 {
		end.needsReconnect = true
		return
	}
	isBulk := packet.Message.IsBulk()
	arrival := from.egress.reserveBandwidth(packet.SentAt, byteCount, from.bandwidth, isBulk) +
		s.getDelay(from, to) + s.drawDuration(s.config.Jitter)
	if startsPacket && s.config.LossProbability > 0 {
		if delay := s.drawRetransmissionDelay(from, to); delay > 0 {
			end.lastArrival = [2]time.Duration{max(end.lastArrival[0], arrival+delay), max(end.lastArrival[1], arrival+delay)}
		}
	}
	lastArrival := &end.lastArrival[0]
	if isBulk {
		lastArrival = &end.lastArrival[1]
	}
	arrival = max(arrival, *lastArrival)
	*lastArrival = arrival

	if s.config.Intercept != nil {
		delay := s.config.Intercept(packet)
		if delay != 0 {
			end.isIntercepted = true
		}
		if delay == Drop {
			return
		}
		arrival += delay
	}
	for _, filter := range s.filters {
		if !filter.nodes[from.id] && !filter.nodes[to.id] {
			continue
		}
		delay, copyCount := filter.filterPacket(packet)
		if copyCount == 0 {
			end.needsReconnect = true
			s.dialPeer(from, to)
			return
		}
		if copyCount == 2 {
			s.deliverAt(arrival, from, to, packet.Message, byteCount, startsPacket)
		}
		arrival += delay
		s.lastDisturbance = max(s.lastDisturbance, arrival)
	}
	s.deliverAt(arrival, from, to, packet.Message, byteCount, startsPacket)
}

// drawRetransmissionDelay returns how long losses of one packet block its connection.
func (s *simulation) drawRetransmissionDelay(from, to *node) (delay time.Duration) {
	for timeout := 2*s.getDelay(from, to) + minRetransmissionMargin; s.random.Float64() < s.config.LossProbability; timeout *= 2 {
		delay += timeout
	}
	return delay
}

func (s *simulation) deliverAt(arrival time.Duration, from, to *node, message *wire.Message, byteCount int, startsPacket bool) {
	delivery := event{startsPacket: startsPacket, at: arrival, message: message, byteCount: int32(byteCount),
		from: int16(from.index), to: int16(to.index), connection: from.links[to.index].connection}
	if to.bandwidth.mbit == 0 {
		s.queue.insertEvent(delivery)
		return
	}
	s.schedule(arrival, func() {
		queued := delivery
		queued.at = to.ingress.reserveBandwidth(s.now, byteCount, to.bandwidth, message.IsBulk())
		s.queue.insertEvent(queued)
	})
}

func (s *simulation) receiveMessage(delivery *event) {
	to := s.nodes[delivery.to]
	if end := &to.links[delivery.from]; !end.isUp || end.connection != delivery.connection {
		return
	}
	if !delivery.isRead {
		readAt, ok := s.throttleRead(delivery)
		if !ok {
			return
		}
		if readAt > s.now {
			delivery.at = readAt
			delivery.isRead = true
			s.queue.insertEvent(*delivery)
			return
		}
	}
	to.inbox = append(to.inbox, input{kind: inputMessage, peer: s.nodes[delivery.from], message: delivery.message,
		startsPacket: delivery.startsPacket})
	s.runNode(to)
}

// measureRoundTrip returns what the transport of n reports for peer.
func (s *simulation) measureRoundTrip(n, peer *node) time.Duration {
	roundTrip := s.getDelay(n, peer) + s.getDelay(peer, n) + s.config.Jitter
	if s.config.ForgeRoundTrip != nil && peer.isByzantine && !n.isByzantine {
		return s.config.ForgeRoundTrip(n.id, peer.id, roundTrip)
	}
	return roundTrip
}

// packetFilter is an active fault on the links of some nodes.
type packetFilter struct {
	nodes []bool
	// filterPacket returns the delay of the last copy of a packet, and the number of copies: 0, 1 or 2.
	filterPacket func(packet Packet) (delay time.Duration, copyCount int)
}

func (s *simulation) addFilter(nodes []*node, filterPacket func(Packet) (time.Duration, int)) (undo func()) {
	filter := &packetFilter{make([]bool, s.idCount), filterPacket}
	for _, n := range nodes {
		filter.nodes[n.id] = true
	}
	s.filters = append(s.filters, filter)
	return func() {
		s.filters = slices.DeleteFunc(s.filters, func(other *packetFilter) bool { return other == filter })
	}
}
