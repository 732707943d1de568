package p2p

import (
	"context"
	"maps"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// A standby's address record exists only after its takeover, and if all members fail over together, no dial can deliver it.
// So each active node names its standby in advance. That address needs no signature: it is accepted only on the member's own
// connection, it is not passed on, and a dial succeeds only if the host proves the member's key.

// AnnounceStandby sends the host:port of this member's standby to every present and later connection. It does not block,
// and does nothing if address is empty or unchanged. Its calls must not overlap.
func (n *Network) AnnounceStandby(address string) {
	if previous := n.ownStandbyAddress.Load(); address == "" || previous != nil && *previous == address {
		return
	}
	n.ownStandbyAddress.Store(&address)
	n.mutex.RLock()
	connections := slices.Collect(maps.Values(n.connections))
	n.mutex.RUnlock()
	for _, c := range connections {
		c.sendStandbyAddress()
	}
}

func (c *connection) sendStandbyAddress() {
	if address := c.network.ownStandbyAddress.Load(); address != nil {
		c.send(frame{frameStandbyAddress, []byte(*address)})
	}
}

// receiveStandbyAddress keeps a non-member's address only with its connection, like its record.
func (c *connection) receiveStandbyAddress(address string) error {
	if err := chain.CheckAddress(address); err != nil {
		return failureMalformed.wrap("standby %w", err)
	}
	c.standbyAddress.Store(&address)
	if c.isMember.Load() {
		c.network.addresses.putStandby(c.peer, address)
	}
	return nil
}

// dialStandby starts an attempt for the standby of peer, unless one is open. It runs beside the attempts for the
// active node's address, so that a silent host at either address does not delay the other.
func (n *Network) dialStandby(ctx context.Context, peer chain.MemberKey, d *dialer) {
	address := n.addresses.getStandby(peer)
	if address != "" && n.getConnection(peer) == nil && d.isDialingStandby.CompareAndSwap(false, true) {
		n.goroutines.Go(func() {
			defer d.isDialingStandby.Store(false)
			_ = n.dial(ctx, peer, address) // dial reports a failed handshake, and the dialer retries.
		})
	}
}
