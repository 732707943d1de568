package p2p

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/support/slotpool"
)

func listAddresses(count int, formatAddress func(index int) string) (addresses []netip.Addr) {
	for index := range count {
		addresses = append(addresses, netip.MustParseAddr(formatAddress(index)))
	}
	return addresses
}

// listEvictedOutsiders requests an outsider slot for each of sources, and returns those that are refused or evicted, in order.
func listEvictedOutsiders(sources []netip.Addr) (evicted []netip.Addr) {
	pool := &newAdmission(defaultLimits).outsiders
	for _, source := range sources {
		pool.Acquire(&slotpool.Slot{Source: source, Evict: func() { evicted = append(evicted, source) }}, defaultLimits.outsiderCount)
	}
	return evicted
}

// The other addresses hold every slot before the follower connects, and all of them connect again afterwards.
func TestOutsidersOfOneNetworkCannotRefuseOrEvictAFollower(t *testing.T) {
	for format, follower := range map[string]string{
		"127.1.0.%d":      "127.1.1.0",
		"127.1.%d.1":      "127.2.0.1",
		"127.%d.0.1":      "192.0.2.1",
		"2001:db8:0:%x::": "2001:db8:1::",
		"2001:db8:%x00::": "127.0.0.1",
	} {
		t.Run(format, func(t *testing.T) {
			others := listAddresses(defaultLimits.outsiderCount, func(index int) string { return fmt.Sprintf(format, index) })
			evicted := listEvictedOutsiders(slices.Concat(others, []netip.Addr{netip.MustParseAddr(follower)}, others))
			require.Len(t, evicted, len(others)+1)
			require.NotContains(t, evicted, netip.MustParseAddr(follower))
		})
	}
}
