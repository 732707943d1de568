package peers

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// 3 timely members hold a bare quorum. Of the 117 faulty members, 116 have almost no weight. 255 non-members request too.
// Each mesh peer outside the committee, such as a member of the pending one, gets minShare on top.
func TestTimelyMembersKeepTheDocumentedShare(t *testing.T) {
	const timelyCount, nonMemberCount = 3, 255
	for pendingCount, expectedShare := range map[int]float64{0: 0.40, 120: 0.30} {
		u := newUplink(slices.Concat(slices.Repeat([]uint64{66667}, timelyCount), []uint64{99884}, slices.Repeat([]uint64{1}, 116))...)
		for index := range pendingCount + nonMemberCount {
			p := u.Connect(chain.MemberKey{byte(index), byte(index >> 8), 1})
			p.IsInMesh = index < pendingCount
		}
		for _, p := range u.List {
			u.scheduleStream(p, math.MaxInt)
		}
		u.releaseFor(15 * time.Second)

		timelyTransferCount := 0
		for _, p := range u.members[:timelyCount] {
			timelyTransferCount += u.countServed(p)
		}
		share := float64(timelyTransferCount) / float64(len(u.served))
		t.Logf("share %.3f with %d pending members", share, pendingCount)
		require.Greater(t, share, expectedShare, "%d pending members", pendingCount)
	}
}
