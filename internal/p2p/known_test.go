package p2p

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/pico-markets/oracle/internal/support/slotpool"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// Each outsider slot is held from a different address, and then a follower requests one.
func TestKnownOutsidersExhaustConnectionSlots(t *testing.T) {
	pool := &newAdmission(defaultLimits).outsiders
	source := netip.MustParseAddr("127.1.0.0")
	for range defaultLimits.outsiderCount {
		pool.Acquire(&slotpool.Slot{Source: source, Evict: func() {}}, defaultLimits.outsiderCount)
		source = source.Next()
	}

	var violation error
	pool.Acquire(&slotpool.Slot{Source: source, Evict: func() {
		violation = fmt.Errorf("the follower is refused while %d outsiders hold one slot each", defaultLimits.outsiderCount)
	}}, defaultLimits.outsiderCount)
	knownbug.ExpectFailure(t, "KP12", violation)
}
