package p2p

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// Each outsider slot is held from another /16 prefix, two in each /8 prefix, and then a follower requests one.
func TestKnownOutsidersExhaustConnectionSlots(t *testing.T) {
	sources := listAddresses(defaultLimits.outsiderCount, func(index int) string { return fmt.Sprintf("%d.%d.0.1", index/2, index%2) })
	follower := netip.MustParseAddr("127.2.0.1")

	var violation error
	if listEvictedOutsiders(append(sources, follower))[0] == follower {
		violation = fmt.Errorf("the follower is refused while %d outsiders hold one slot each", defaultLimits.outsiderCount)
	}
	knownbug.ExpectFailure(t, "KP12", violation)
}
