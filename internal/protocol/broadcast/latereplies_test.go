package broadcast

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// countRepliesInAMinute has member 1 reconnect and call sendRequest every 2 s.
func (h *priceHeight) countRepliesInAMinute(sendRequest func(member int)) (count int) {
	const requester = 1
	for range 30 {
		h.members.Clock.Now += 2 * time.Second
		h.members.Connect(h.members.Peers[requester].Key)
		sendRequest(requester)
		count += len(h.takeMessages()[requester])
	}
	return count
}

func TestLateRequestsForRevealsAreLimitedByCountAndBySize(t *testing.T) {
	for pairCount, expectedCount := range map[int]int{400: 32, 6000: 2, 8192: 1} {
		h := newPriceHeight(40, pairCount)
		h.deliverReveals(listMembers(40)...)
		count := h.countRepliesInAMinute(func(member int) { h.AnswerEntryRequest(member, h.pool.Possible, true) })
		require.Equal(t, expectedCount, count, "%d pairs", pairCount)
	}
}

func TestOnlyLateRequestsForABlockAreLimitedPerHeight(t *testing.T) {
	for isLate, expectedCount := range map[bool]int{true: 2, false: 30} {
		h := newPriceHeight(10, 4)
		h.deliverReveals(listMembers(10)...)
		holdings := &wire.Block{Hash: h.pool.BuildAll().Hash[:], Members: h.members.NewBitmap()}
		count := h.countRepliesInAMinute(func(member int) { h.AnswerBlockRequest(member, holdings, isLate) })
		require.Equal(t, expectedCount, count, "isLate=%v", isLate)
	}
}

func TestPublicationLimitsTheRevealsThatWait(t *testing.T) {
	h := newPriceHeight(40, 400)
	h.deliverReveals(listMembers(40)...)
	h.AnswerEntryRequest(1, h.pool.Possible, false)
	h.LimitStreams()
	require.Equal(t, 32, h.countRepliesInAMinute(func(member int) { h.AnswerEntryRequest(member, h.pool.Possible, true) }))
}
