package p2p

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/support/slotpool"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

func listAddresses(count int, formatAddress func(index int) string) (addresses []netip.Addr) {
	for index := range count {
		addresses = append(addresses, netip.MustParseAddr(formatAddress(index)))
	}
	return addresses
}

func listEvictedNonMembers(sources []netip.Addr) []netip.Addr {
	return listEvicted(&newAdmission(defaultLimits).nonMembers, defaultLimits.nonMemberCount, sources)
}

// listEvicted requests a slot for each of sources, and returns those that are refused or evicted, in order.
func listEvicted(pool *slotpool.Pool, limit int, sources []netip.Addr) (evicted []netip.Addr) {
	for _, source := range sources {
		pool.Acquire(&slotpool.Slot{Source: source, Evict: func() { evicted = append(evicted, source) }}, limit)
	}
	return evicted
}

// The other addresses hold every slot before the follower connects, and all of them connect again afterwards.
func TestNonMembersOfOneNetworkCannotRefuseOrEvictAFollower(t *testing.T) {
	for format, follower := range map[string]string{
		"127.1.0.%d":      "127.1.1.0",
		"127.1.%d.1":      "127.2.0.1",
		"127.%d.0.1":      "192.0.2.1",
		"2001:db8:0:%x::": "2001:db8:1::",
		"2001:db8:%x00::": "127.0.0.1",
	} {
		t.Run(format, func(t *testing.T) {
			others := listAddresses(defaultLimits.nonMemberCount, func(index int) string { return fmt.Sprintf(format, index) })
			evicted := listEvictedNonMembers(slices.Concat(others, []netip.Addr{netip.MustParseAddr(follower)}, others))
			require.Len(t, evicted, len(others)+1)
			require.NotContains(t, evicted, netip.MustParseAddr(follower))
		})
	}
}

// The other addresses hold every slot before the member connects, and keep connecting during its handshake.
func TestConnectionsOfOneNetworkEvictNoHandshakeOfAnother(t *testing.T) {
	others := listAddresses(250, func(index int) string { return fmt.Sprintf("127.1.0.%d", index) })
	member := netip.MustParseAddr("127.1.1.1")
	sources := slices.Concat(others, []netip.Addr{member}, slices.Repeat(others, 40))
	evicted := listEvicted(&newAdmission(defaultLimits).handshakes, defaultLimits.handshakeCount, sources)
	require.Len(t, evicted, len(sources)-defaultLimits.handshakeCount)
	require.False(t, slices.Contains(evicted, member))
}

func TestStalledHandshakesRefuseNoNewAddressOfTheirNetwork(t *testing.T) {
	sources := listAddresses(defaultLimits.handshakeCount+1, func(index int) string { return fmt.Sprintf("127.1.0.%d", index) })
	evicted := listEvicted(&newAdmission(defaultLimits).handshakes, defaultLimits.handshakeCount, sources)
	require.Len(t, evicted, 1)
	require.NotEqual(t, sources[len(sources)-1], evicted[0])
}

// Each non-member slot is held from another /16 prefix, two in each /8 prefix, and then a follower requests one.
func TestKnownNonMembersExhaustConnectionSlots(t *testing.T) {
	sources := listAddresses(defaultLimits.nonMemberCount, func(index int) string { return fmt.Sprintf("%d.%d.0.1", index/2, index%2) })
	follower := netip.MustParseAddr("127.2.0.1")

	require.Empty(t, listEvictedNonMembers(slices.Concat(sources[1:], []netip.Addr{follower})), "the attack must need every slot")
	evicted := listEvictedNonMembers(append(sources, follower))
	knownbug.ExpectAtMost(t, "KP12", "the number of refused or evicted peers", len(evicted), 1)
	var violation error
	if evicted[0] == follower {
		violation = fmt.Errorf("the follower is refused while %d non-members hold one slot each", defaultLimits.nonMemberCount)
	}
	knownbug.ExpectFailure(t, "KP12", violation)
}
