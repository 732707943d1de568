package p2p

import (
	"context"

	"github.com/pico-markets/oracle/chain"
)

var errBanned = failureBanned.wrap("the peer has sent a malformed message")

// SetBanned replaces the peers that may have no connection. Theirs are closed with their unread messages.
func (n *Network) SetBanned(keys []chain.MemberKey) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	bans := make(map[chain.MemberKey]chan struct{}, len(keys))
	for _, key := range keys {
		if bans[key] = n.bans[key]; bans[key] == nil {
			bans[key] = make(chan struct{})
		}
		if c := n.connections[key]; c != nil {
			c.close(errBanned)
		}
	}
	for key, lifted := range n.bans {
		if bans[key] == nil {
			close(lifted)
		}
	}
	n.bans = bans
}

// waitUntilUnbanned returns false if ctx ends while peer is banned.
func (n *Network) waitUntilUnbanned(ctx context.Context, peer chain.MemberKey) bool {
	n.mutex.RLock()
	lifted := n.bans[peer]
	n.mutex.RUnlock()
	if lifted == nil {
		return true
	}
	select {
	case <-lifted:
		return true
	case <-ctx.Done():
		return false
	}
}
