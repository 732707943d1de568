package sim

import (
	"fmt"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Limits that the transport puts on an adversary.
const (
	maxNonMemberCount    = 256
	minReconnectInterval = 500 * time.Millisecond
	firstNonMemberID     = 1 << 15
)

// Adversary controls the nodes in Config.Byzantine. Each of them runs an unmodified replica, whose
// messages the adversary may withhold, and which follows the chain for it.
type Adversary interface {
	// Start is called once, before any node starts.
	Start(control *Control)
	// FilterMessage sees every message of every node at the moment when it is sent. For a Byzantine
	// sender it returns the recipients that get the message; otherwise its result is ignored.
	FilterMessage(from int, to []int, message *wire.Message) []int
}

// Control is what an Adversary can do. It holds no honest key, and sees no honest node's disk.
type Control struct {
	s *simulation
	// nonMemberCount counts the keys that non-members have used.
	nonMemberCount int
}

// Now returns the time since the genesis time.
func (c *Control) Now() time.Duration { return c.s.now }

// Schedule calls run at the given time, or at once if that has passed.
func (c *Control) Schedule(at time.Duration, run func()) { c.s.schedule(at, run) }

// Result returns the public record so far: the genesis, the committee documents and the published rounds.
func (c *Control) Result() *Result { return c.s.result }

// FindTip returns the state that height builds on in the newest chain, or nil if that is beyond the window.
// If the parent is not published, the result can only build seals.
func (c *Control) FindTip(height uint64) *chain.Tip {
	switch index := (height - 1) / 2; {
	case height == 0 || height > c.s.head.height+2*uint64(c.s.genesis.WindowSize()-1):
		return nil
	case height > c.s.head.height:
		tip := c.s.head.tip.LookAhead(index - c.s.head.tip.Header.Height/2)
		return &tip
	case index < uint64(len(c.s.result.Rounds)):
		return c.s.getHeaderState(&c.s.result.Rounds[index].Round.Header).tip
	default:
		return c.s.head.tip
	}
}

// GetTruePrices returns the market's present prices.
func (c *Control) GetTruePrices(pairs []string) []chain.Price { return c.s.getTruePrices(pairs) }

func (c *Control) getByzantineNode(id int) *node {
	if !c.s.nodes[id].isByzantine {
		panic(fmt.Sprintf("sim: the adversary acts as the honest node %d", id))
	}
	return c.s.nodes[id]
}

// GetSigner returns the keys of a Byzantine node.
func (c *Control) GetSigner(id int) chain.Signer {
	return &fakeKeys{key: c.getByzantineNode(id).keys.key}
}

// Send sends message from a Byzantine node, if that is connected to the recipient. It bypasses FilterMessage.
func (c *Control) Send(from, to int, message *wire.Message) {
	n := c.getByzantineNode(from)
	n.busyUntil = max(n.busyUntil, c.s.now)
	n.sendTime = 0
	c.s.transmitMessage(n, []int{to}, message)
}

// Reconnect replaces the connection of a Byzantine node to a peer, at most at the transport's handshake rate.
func (c *Control) Reconnect(from, to int) {
	n := c.getByzantineNode(from)
	if peer := n.routes[to]; n.links[peer.index].isUp && c.s.now >= n.links[peer.index].openedAt+minReconnectInterval {
		c.s.reconnect(n, peer)
	}
}

// SendAsNonMember connects a new non-member key to a node for lifetime, and sends messages over that connection.
func (c *Control) SendAsNonMember(to int, lifetime time.Duration, messages ...*wire.Message) {
	s, n := c.s, c.s.nodes[to]
	if n.machine == nil || n.pauseCount > 0 || n.nonMemberCount == maxNonMemberCount {
		return
	}
	c.nonMemberCount++
	n.nonMemberCount++
	id := firstNonMemberID + c.nonMemberCount%firstNonMemberID
	nonMember := &node{id: id, name: "outsider", keys: fakeKeys{key: NewMemberKey(id)}}
	n.inbox = append(n.inbox, input{kind: inputConnect, peer: nonMember})
	for _, message := range messages {
		if measureMessage(message) <= s.readLimits.MessageBytes {
			n.inbox = append(n.inbox, input{kind: inputMessage, peer: nonMember, message: message, startsPacket: true})
		}
	}
	s.wakeNode(n, s.now)
	s.schedule(s.now+lifetime, func() {
		n.nonMemberCount--
		if n.machine != nil {
			n.inbox = append(n.inbox, input{kind: inputDisconnect, peer: nonMember})
			s.wakeNode(n, s.now)
		}
	})
}

// AggregateShares returns the aggregate signature of shares, which anybody can compute.
func AggregateShares(shares ...chain.Share) chain.BLSSignature {
	signature, _ := (&fakeKeys{}).Aggregate(shares...)
	return signature
}
