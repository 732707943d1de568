package broadcast

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/timer"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// priceHeight is a price height of member 0, whose peers are farther away the higher their index is.
type priceHeight struct {
	*Exchange
	// reveals is indexed by member.
	reveals [][]byte
	drops   []string
}

func newPriceHeight(memberCount, pairCount int) *priceHeight {
	builder := chaintest.NewBuilder(memberCount, pairCount, 1000)
	tip := builder.Tip
	_, transcript := builder.Extend(chaintest.Options{})
	h := new(priceHeight)
	for _, reveal := range transcript.Reveals {
		h.reveals = append(h.reveals, reveal.Encode())
	}

	table := peers.NewTable(&timer.Clock{Now: time.Second}, func(reason string) { h.drops = append(h.drops, reason) })
	table.SetMesh([]*chain.Committee{tip.Committee})
	members := table.NewMembers(tip.Committee, tip.Committee.Members[0].PublicKey, 30*time.Second)
	for member := range members.Others.All() {
		peer := table.Connect(members.Peers[member].Key)
		peer.RoundTrip = time.Duration(member) * time.Millisecond
		peer.MinRoundTrip = peer.RoundTrip
	}
	members.Measure()
	h.Exchange = NewExchange(members, pool.NewRevealPool(tip, transcript.Seal), 2, func() uint64 { return 1 })
	return h
}

func (h *priceHeight) deliverReveals(authors ...int) {
	for _, author := range authors {
		h.ReceiveEntry(author, h.reveals[author])
	}
	h.NoteArrivals()
}

// releaseAllTransfers advances the clock until no transfer waits.
func (h *priceHeight) releaseAllTransfers() {
	for clock := h.members.Clock; ; clock.Now = clock.WakeAt {
		clock.WakeAt = math.MaxInt64
		h.members.ReleaseTransfers()
		if clock.WakeAt == math.MaxInt64 {
			return
		}
	}
}

// takeMessages returns the queued messages and transfers by recipient.
func (h *priceHeight) takeMessages() map[int][]*wire.Message {
	h.releaseAllTransfers()
	messages := map[int][]*wire.Message{}
	for _, envelope := range h.members.TakeMessages() {
		for _, key := range envelope.To {
			member := h.members.Committee.FindMember(key)
			messages[member] = append(messages[member], envelope.Message)
		}
	}
	return messages
}

// announceSet has every other member announce the reveals of authors.
func (h *priceHeight) announceSet(authors []int) {
	for member := range h.members.Others.All() {
		h.ReceiveAnnouncement(member, &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: h.members.NewBitmap(authors...)})
	}
}

func listMembers(count int) []int {
	members := make([]int, count)
	for member := range members {
		members[member] = member
	}
	return members
}

// A requested copy of a reveal that is still queued on a slow link would delay the others.
func TestBlockIsNotRequestedWhileRevealsArrive(t *testing.T) {
	h := newPriceHeight(10, 4)
	for author := range 5 {
		h.deliverReveals(author)
		h.members.Clock.Now += h.members.Timing.Idle / 2
		h.RequireBlock(chain.Hash{1}, h.members.Others)
		require.Empty(t, h.takeMessages())
	}

	h.members.Clock.Now += h.members.Timing.Idle
	h.RequireBlock(chain.Hash{1}, h.members.Others)
	require.Len(t, h.takeMessages(), 1)
}

// Nine reveals of 400 pairs take 210 ms at 1 Mbit/s. Four more copies of them would take 840 ms.
func TestBlockIsNotRequestedFromAThirdWhileTheAnswerCanBeInTransit(t *testing.T) {
	h := newPriceHeight(10, 400)
	h.deliverReveals(0)
	requestAfter := func(delay time.Duration) int {
		h.members.Clock.Now += delay
		h.RequireBlock(chain.Hash{1}, h.members.Others)
		return len(h.takeMessages())
	}
	require.Equal(t, 1, requestAfter(h.members.Timing.Idle))
	require.Zero(t, requestAfter(225*time.Millisecond))
	require.Equal(t, 4, requestAfter(225*time.Millisecond))
}

func TestRepairSkipsNeighborsWhoseOwnEntriesAreMissing(t *testing.T) {
	h := newPriceHeight(10, 4)
	h.deliverReveals(0, 3, 4, 5)
	h.members.Clock.Now += time.Second
	h.RepairEntries(0, h.pool.Possible)

	messages := h.takeMessages()
	require.Len(t, messages, 2)
	require.Contains(t, messages, 3)
	require.Contains(t, messages, 4)
}

func TestFewMissingRevealsAreNotRelayed(t *testing.T) {
	h := newPriceHeight(40, 400)
	h.deliverReveals(listMembers(40)...)
	h.announceSet(listMembers(38))
	require.False(t, h.Spread(h.pool.BuildAll()))
	require.Empty(t, h.takeMessages())
}

func TestEachOfManyMissingRevealsHasEightRelays(t *testing.T) {
	h := newPriceHeight(40, 400)
	h.deliverReveals(listMembers(40)...)
	h.announceSet(listMembers(27))
	require.True(t, h.Spread(h.pool.BuildAll()))

	relayCounts := make([]int, 40)
	for _, messages := range h.takeMessages() {
		request := messages[0].GetRelayRequest()
		authors := slices.Collect(chain.Bitmap(request.GetMembers()).All())
		require.Len(t, messages[1:], len(authors), "the reveals follow the request")
		for _, author := range authors {
			relayCounts[author]++
		}
	}
	require.Equal(t, slices.Concat(make([]int, 27), slices.Repeat([]int{relayCount}, 13)), relayCounts)
}

func TestRelayServesOneBoundedRequestOfTheLeaderPerView(t *testing.T) {
	const leader, view = 1, 2
	h := newPriceHeight(20, 4)
	h.announceSet(listMembers(10))
	request := func(sender int, authors ...int) {
		description := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: h.members.NewBitmap(authors...)}
		h.ReceiveRelayRequest(sender, description)
		h.deliverReveals(slices.DeleteFunc(authors, h.pool.Members.Has)...)
	}
	countRelayed := func(view uint32) int {
		h.RelayFor(leader, view)
		return len(h.takeMessages()[5])
	}

	request(2, 10, 11)
	require.Zero(t, countRelayed(view), "member 2 does not lead")
	request(leader, listMembers(20)[10:10+relayCount+1]...)
	require.Zero(t, countRelayed(view))
	require.Equal(t, []string{wire.DropMalformed}, h.drops)
	request(leader, 9, 10, 11)
	require.Equal(t, 2, countRelayed(view), "every announcer has the reveal of member 9")
	request(leader, 11, 12)
	require.Zero(t, countRelayed(view))
	require.Equal(t, 1, countRelayed(view+1), "the reveal of member 11 has been relayed")
}

// The others get it with the next vote. A neighbor that has lost one nullify vote would start its timers a TCP timeout late.
func TestNullificationGoesToTheLeaderAndTheNeighborsAtOnce(t *testing.T) {
	h := newPriceHeight(10, 4)
	router := NewRouter(h.members, 2, new(Roles))
	router.EnterSlowPath(nil, h.members.NewBitmap())
	router.AddCertificate(&wire.Certificate{Kind: uint32(chain.Nullify), View: 1})
	router.InformLeader(9)
	require.ElementsMatch(t, []int{1, 2, 3, 9}, slices.Collect(maps.Keys(h.takeMessages())))
}

func TestEntryIsSentOncePerConnectionAndRetransmissionInterval(t *testing.T) {
	const requester = 1
	h := newPriceHeight(40, 400)
	h.deliverReveals(listMembers(40)...)
	countReplies := func() int {
		h.members.Clock.Now += time.Millisecond
		h.AnswerEntryRequest(requester, h.pool.Possible, false)
		return len(h.takeMessages()[requester])
	}

	require.Equal(t, 40, countReplies())
	require.Zero(t, countReplies())
	h.members.Clock.Now += h.members.Timing.Retransmission
	require.Equal(t, 40, countReplies())
	h.members.Connect(h.members.Peers[requester].Key)
	require.Equal(t, 40, countReplies())
}

// Every member requests 25 reveals of 32 kB. The second request of the leader has no more than its share.
func TestLeaderGetsTheRestOfAnOfferOnceAheadOfOtherRequests(t *testing.T) {
	const leader = 39
	h := newPriceHeight(40, 8192)
	h.deliverReveals(listMembers(40)...)
	h.announceSet(listMembers(15))
	h.OfferBlock(leader, h.pool.BuildAll())
	h.takeMessages()

	for _, expectedCount := range []int{25, 1} {
		h.members.Clock.Now += h.members.Timing.Retransmission
		for member := range h.members.Others.All() {
			h.AnswerEntryRequest(member, h.members.NewBitmap(listMembers(40)[15:]...), false)
		}
		h.releaseAllTransfers()

		leaderCount := 0
		for _, envelope := range h.members.TakeMessages()[:h.members.Others.Count()] {
			if envelope.To[0] == h.members.Peers[leader].Key {
				leaderCount++
			}
		}
		require.Equal(t, expectedCount, leaderCount)
	}
}

// 96 KiB are 6 reveals of 2,200 pairs.
func TestHoldingsAreReportedOnceManyRevealsFollowTheFreeze(t *testing.T) {
	h := newPriceHeight(20, 2200)
	h.deliverReveals(listMembers(10)...)
	h.NewAnnouncement(h.pool.BuildAll())
	h.deliverReveals(listMembers(16)[10:]...)
	require.Empty(t, h.takeMessages())

	h.deliverReveals(16)
	require.EqualValues(t, h.pool.Members, h.takeMessages()[1][0].GetBlockRequest().GetMembers())
	h.deliverReveals(17)
	require.Empty(t, h.takeMessages(), "the next report is not due")
}

func TestReportedRevealsLeaveTheStream(t *testing.T) {
	const requester = 1
	h := newPriceHeight(20, 4)
	h.deliverReveals(listMembers(20)...)
	h.announceSet(nil)
	h.AnswerEntryRequest(requester, h.pool.Possible, false)
	h.AnswerBlockRequest(requester, h.describeHoldings(chain.Hash{}, h.members.NewBitmap(listMembers(15)...)), false)
	require.Len(t, h.takeMessages()[requester], 5)
}

func TestOwnAnnouncementHasNoDelay(t *testing.T) {
	h := newPriceHeight(4, 1)
	h.RecordAnnouncementTime(0)
	h.RecordAnnouncementTime(2)
	now := h.members.Clock.Now
	require.Equal(t, []time.Duration{now, now - time.Millisecond}, []time.Duration{h.sendTimes[0].Value, h.sendTimes[1].Value})
}
