package peers

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/timer"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const testTransferSize = 16 << 10

// uplink is a table of connected members, with the recipients of its transfers in order.
type uplink struct {
	*Table
	members, served []*Peer
}

func newUplink(weights ...uint64) *uplink {
	u := &uplink{Table: NewTable(&timer.Clock{Now: time.Second}, func(string) {})}
	var totalWeight uint64
	for _, weight := range weights {
		totalWeight += weight
	}
	for index, weight := range weights {
		p := u.Connect(chain.MemberKey{byte(index)})
		p.IsInMesh = true
		p.share = float64(weight) / float64(totalWeight)
		u.members = append(u.members, p)
	}
	u.minShare = 1 / float64(minShareDivisor*len(weights))
	return u
}

// scheduleStream schedules count transfers for p, each once the previous one is sent.
func (u *uplink) scheduleStream(p *Peer, count int) {
	if count == 0 {
		return
	}
	u.Schedule(p, Transfer{Kind: TransferReveals, Size: testTransferSize, Send: func() {
		u.Charge(testTransferSize)
		u.served = append(u.served, p)
		u.scheduleStream(p, count-1)
	}})
}

// releaseFor takes the steps that the scheduler asks for within duration.
func (u *uplink) releaseFor(duration time.Duration) {
	endAt := u.clock.Now + duration
	for u.clock.Now < endAt {
		u.clock.WakeAt = endAt
		u.ReleaseTransfers()
		u.clock.Now = u.clock.WakeAt
	}
}

func (u *uplink) countServed(p *Peer) int {
	return len(slices.DeleteFunc(slices.Clone(u.served), func(other *Peer) bool { return other != p }))
}

// newFloodedUplink has a member of weight 10, and 99 of weight 1 that request without end.
func newFloodedUplink() (u *uplink, heavy *Peer) {
	u = newUplink(append(slices.Repeat([]uint64{1}, 99), 10)...)
	for _, p := range u.members[:99] {
		u.scheduleStream(p, math.MaxInt)
	}
	return u, u.members[99]
}

func TestTransfersArePacedAndSharedByWeight(t *testing.T) {
	u, heavy := newFloodedUplink()
	u.scheduleStream(heavy, math.MaxInt)
	u.releaseFor(2 * time.Second)

	require.InEpsilon(t, 2*UplinkRate/testTransferSize, len(u.served), 0.01)
	require.InEpsilon(t, len(u.served)*10/109, u.countServed(heavy), 0.05)
}

// At its share, the transfer of the heavy member takes as long as 11 transfers.
func TestTransferWaitsNoLongerThanAtItsShare(t *testing.T) {
	for floodDuration := time.Millisecond; floodDuration < 400*time.Millisecond; floodDuration += 7 * time.Millisecond {
		u, heavy := newFloodedUplink()
		u.releaseFor(floodDuration)
		u.served = nil
		u.scheduleStream(heavy, 1)
		u.releaseFor(time.Second)
		require.Contains(t, u.served[:11], heavy, "after a flood of %v", floodDuration)
	}
}

func TestUseOfAnIdleUplinkCostsNoLaterShare(t *testing.T) {
	u := newUplink(1, 1)
	u.scheduleStream(u.members[0], math.MaxInt)
	u.releaseFor(10 * time.Second)
	u.served = nil
	u.scheduleStream(u.members[1], math.MaxInt)
	u.releaseFor(time.Second)
	require.InDelta(t, u.countServed(u.members[0]), u.countServed(u.members[1]), 2)
}

func TestNonMembersShareOneMinimumShare(t *testing.T) {
	u := newUplink(1, 1)
	u.scheduleStream(u.members[0], math.MaxInt)
	for index := range byte(200) {
		u.scheduleStream(u.Connect(chain.MemberKey{index, 1}), math.MaxInt)
	}
	u.releaseFor(30 * time.Second)
	require.InEpsilon(t, len(u.served)/(minShareDivisor+1), len(u.served)-u.countServed(u.members[0]), 0.1)
}

func TestNonMembersGetHalfOfAnIdleUplink(t *testing.T) {
	u := newUplink(1, 1)
	for index := range byte(20) {
		u.scheduleStream(u.Connect(chain.MemberKey{index, 1}), math.MaxInt)
	}
	u.releaseFor(10 * time.Second)
	require.InEpsilon(t, 5*UplinkRate/testTransferSize, len(u.served), 0.03)

	u.served = nil
	u.scheduleStream(u.members[0], math.MaxInt)
	u.releaseFor(time.Second)
	require.InEpsilon(t, 2*UplinkRate/3/testTransferSize, u.countServed(u.members[0]), 0.05, "the member has twice the non-members' share")
}

func TestTransfersWaitForOwnMessages(t *testing.T) {
	u := newUplink(1)
	u.Send(u.members[0], wire.NewEntryMessage(2, make([]byte, UplinkRate/10)))
	u.scheduleStream(u.members[0], 1)
	u.releaseFor(100*time.Millisecond - maxBacklog)
	require.Empty(t, u.served)
	u.releaseFor(maxBacklog)
	require.Len(t, u.served, 1)
}

func TestOwnMessagesAboveTheRateCannotStarveTransfers(t *testing.T) {
	u := newUplink(1)
	u.scheduleStream(u.members[0], math.MaxInt)
	for range 20 {
		u.Charge(UplinkRate / 5)
		u.releaseFor(100 * time.Millisecond)
	}
	require.NotEmpty(t, u.served)
}

func TestPeerKeepsItsNewestTransferOfEachKindUntilItDisconnects(t *testing.T) {
	u := newUplink(1, 1)
	var sent []string
	for _, p := range u.members {
		u.Schedule(p, Transfer{Kind: TransferRounds, Send: func() { sent = append(sent, "old rounds") }})
		u.Schedule(p, Transfer{Kind: TransferRounds, Send: func() { sent = append(sent, "new rounds") }})
		u.Schedule(p, Transfer{Kind: TransferState, Send: func() { sent = append(sent, "state") }})
	}
	u.Disconnect(u.members[0])
	u.releaseFor(time.Second)
	require.Equal(t, []string{"state", "new rounds"}, sent)
}

func TestReplacingConnectionCarriesNoReplyToAnEarlierRequest(t *testing.T) {
	u := newUplink(1, 1)
	var sent []string
	p := u.members[0]

	u.ScheduleRounds(p, Transfer{Kind: TransferRounds, Send: func() { sent = append(sent, "old connection") }})
	u.Connect(p.Key)
	u.Schedule(p, Transfer{Kind: TransferState, Send: func() { sent = append(sent, "new connection") }})
	u.releaseFor(time.Second)
	require.Equal(t, []string{"new connection"}, sent)
}

func TestProbePrecedesRevealsAndReplacesHistory(t *testing.T) {
	u := newUplink(1, 1)
	var sent []TransferKind
	newTransfer := func(kind TransferKind) Transfer {
		return Transfer{Kind: kind, Send: func() { sent = append(sent, kind) }}
	}
	p := u.members[0]

	u.Schedule(p, newTransfer(TransferPriceBlock))
	u.ScheduleRounds(p, newTransfer(TransferRounds))
	u.ScheduleRounds(p, newTransfer(TransferProbe))
	u.releaseFor(time.Second)
	u.ScheduleRounds(p, newTransfer(TransferProbe))
	u.ScheduleRounds(p, newTransfer(TransferRounds))
	u.releaseFor(time.Second)
	require.Equal(t, []TransferKind{TransferProbe, TransferPriceBlock, TransferRounds}, sent)
}
