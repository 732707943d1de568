package p2p

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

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

// AnnounceActiveNode names the host:port of this standby's active node in later handshakes. A dialer may know only this node's address,
// as at a launch, and the address is a hint: a dial succeeds only if that host proves the member's key. Calls must not overlap.
func (n *Network) AnnounceActiveNode(address string) {
	if address == n.activeAddress {
		return
	}
	n.activeAddress = address
	certificate, err := newCertificate(n.config.Key, address)
	if err != nil {
		n.config.Logger.Warn("cannot announce the active node", "address", address, "error", err)
		return
	}
	n.certificate.Store(certificate)
}

// dialOtherNodes follows an attempt for the record of peer that has failed with dialErr. It dials the saved address of the
// member's standby, and the active node that a standby at the record's address has named.
func (n *Network) dialOtherNodes(ctx context.Context, peer chain.MemberKey, d *dialer, dialErr error) {
	standbyAddress := n.addresses.getStandby(peer)
	n.dialInBackground(ctx, peer, standbyAddress, &d.isDialingStandby)
	if wrongKey, isWrongKey := errors.AsType[*wrongKeyError](dialErr); isWrongKey && wrongKey.activeAddress != standbyAddress {
		n.dialInBackground(ctx, peer, wrongKey.activeAddress, &d.isDialingActiveNode)
	}
}

// dialInBackground starts an attempt, unless address is invalid or isDialing is set. A silent host thus delays no other address.
func (n *Network) dialInBackground(ctx context.Context, peer chain.MemberKey, address string, isDialing *atomic.Bool) {
	if chain.CheckAddress(address) == nil && n.getConnection(peer) == nil && isDialing.CompareAndSwap(false, true) {
		n.goroutines.Go(func() {
			defer isDialing.Store(false)
			_ = n.dial(ctx, peer, address) // dial reports a failed handshake, and the dialer retries.
		})
	}
}
