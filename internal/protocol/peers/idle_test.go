package peers

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A member catches up beside a few other requests. An hour later, a third of the weight requests without end.
func TestTransferBeforeAnIdleIntervalDelaysNoProposal(t *testing.T) {
	const responseSize = 1 << 20
	u := newUplink(slices.Repeat([]uint64{1}, 120)...)
	voter, faulty := u.members[0], u.members[81:]
	for _, p := range faulty {
		u.scheduleStream(p, 1)
	}
	u.Schedule(voter, Transfer{Kind: TransferRounds, Size: responseSize, Send: func() { u.Charge(responseSize) }})
	for _, p := range faulty {
		u.Schedule(p, Transfer{Kind: TransferRounds, Size: responseSize, Send: func() {}})
	}
	u.releaseFor(time.Hour)

	for _, p := range faulty {
		u.scheduleStream(p, math.MaxInt)
	}
	scheduledAt := u.clock.Now
	var sentAt time.Duration
	u.Schedule(voter, Transfer{Kind: TransferProposal, Size: testTransferSize, IsUrgent: true, Send: func() { sentAt = u.clock.Now }})
	u.releaseFor(10 * time.Second)
	require.NotZero(t, sentAt)
	require.Less(t, sentAt-scheduledAt, 2*maxBacklog)
}
