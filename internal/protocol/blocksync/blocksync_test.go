package blocksync

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/timer"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newMembers returns the view of member 0, connected to all others.
func newMembers(committee *chain.Committee) *peers.Members {
	table := peers.NewTable(&timer.Clock{Now: time.Second}, func(string) {})
	table.SetMesh([]*chain.Committee{committee})
	for _, member := range committee.Members[1:] {
		table.Connect(member.PublicKey)
	}
	return table.NewMembers(committee, committee.Members[0].PublicKey, time.Minute)
}

func TestOneMissAsksMoreThanAThirdAtOnce(t *testing.T) {
	m := newMembers(chaintest.NewBuilder(12, 1, 1000).Tip.Committee)
	for _, p := range m.Peers {
		p.Height = 3
	}
	client := NewClient(chain.MemberKey{}, func() uint64 { return 0 })
	for _, expectedCount := range []int{1, 5} {
		client.Advance(m, 2, 0, func() bool { return false })
		requests := m.TakeMessages()
		require.Len(t, requests, expectedCount)
		require.Equal(t, expectedCount > 1, requests[0].Message.GetSyncRequest().GetIsProbe())
		m.Clock.Now += m.Timing.Unit
	}
}

func releaseJobs(m *peers.Members, server *Server) []Job {
	m.ReleaseTransfers()
	return server.TakeJobs()
}

func TestMemberIsServedBeforeNonMembersWithNewKeys(t *testing.T) {
	m, server := newMembers(chaintest.NewBuilder(4, 1, 1000).Tip.Committee), Server{StoredHeight: 2}
	request := &wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{}}}
	for key := range byte(3) {
		server.Enqueue(m, m.Connect(chain.MemberKey{key}), request)
		server.Enqueue(m, m.Peers[1], request)
		m.Clock.Now += time.Second
		require.Equal(t, m.Peers[1].Key, releaseJobs(m, &server)[0].Peer)
	}
}

// The bulk requests have waited for minutes and the prober has used the most, so no ranking by age or use would let it pass.
func TestProbeWaitsOnlyForOneProbeOfEachOtherMember(t *testing.T) {
	const storedHeight, memberCount = 10_000, 31
	m := newMembers(chaintest.NewBuilder(memberCount, 400, 1000).Tip.Committee)
	server := Server{Period: time.Minute, StoredHeight: storedHeight}
	newRequest := func(height uint64, request *wire.SyncRequest) *wire.Message {
		return &wire.Message{Height: height, Body: &wire.Message_SyncRequest{SyncRequest: request}}
	}
	prober := m.Peers[1]
	for height := uint64(2); height < 1000; height += 100 {
		server.Enqueue(m, prober, newRequest(height, &wire.SyncRequest{}))
		m.Clock.Now += 150 * time.Millisecond
		require.Len(t, releaseJobs(m, &server), 1)
	}
	server.IsRoundInProgress = true
	for _, p := range m.Peers[2:10] {
		server.Enqueue(m, p, newRequest(2, &wire.SyncRequest{WithTranscripts: true}))
	}
	for _, p := range m.Peers[10:20] {
		server.Enqueue(m, p, newRequest(2, &wire.SyncRequest{IsProbe: true, WithTranscripts: true}))
	}
	m.Clock.Now += 10 * time.Minute

	probe, competitors := newRequest(storedHeight, &wire.SyncRequest{IsProbe: true}), m.Peers[20:]
	for _, p := range append(slices.Clone(competitors), prober) {
		server.Enqueue(m, p, probe)
	}
	var served []chain.MemberKey
	for len(served) <= len(competitors) {
		m.Clock.Now += time.Millisecond
		for _, job := range releaseJobs(m, &server) {
			served = append(served, job.Peer)
			server.Enqueue(m, m.Get(job.Peer), probe)
		}
	}
	require.Equal(t, len(competitors), slices.Index(served, prober.Key))
}

// Without the backoff a slow link never delivers a large response in time. With it on any claim, faulty members could delay a real round.
func TestTimeoutGrowsOnlyWhileAThirdIsMoreThanARoundAhead(t *testing.T) {
	for aheadCount, expectedUnits := range map[int][]time.Duration{3: {1, 1, 1}, 4: {2, 4, 8}} {
		m := newMembers(chaintest.NewBuilder(12, 1, 1000).Tip.Committee)
		for _, p := range m.Peers {
			p.Height = 3
		}
		for _, p := range m.Peers[1 : 1+aheadCount] {
			p.Height = 101
		}
		client := NewClient(chain.MemberKey{}, func() uint64 { return 0 })
		countRequests := func() int {
			client.Advance(m, 2, 0, func() bool { return false })
			return len(m.TakeMessages())
		}

		require.Positive(t, countRequests())
		for _, units := range expectedUnits {
			clear(client.sources)
			m.Clock.Now += units*m.Timing.Unit - time.Millisecond
			require.Zero(t, countRequests(), "%d members ahead, before %d units", aheadCount, units)
			m.Clock.Now += time.Millisecond
			require.Positive(t, countRequests(), "%d members ahead, after %d units", aheadCount, units)
		}
	}
}

func TestFetchingEndsWithTheTimeoutOfTheOnlyClaimant(t *testing.T) {
	m, client := newMembers(chaintest.NewBuilder(4, 1, 1000).Tip.Committee), NewClient(chain.MemberKey{}, func() uint64 { return 0 })
	m.Connect(chain.MemberKey{1}).Height = 3
	for _, isExpected := range []bool{true, false} {
		client.Advance(m, 2, 0, func() bool { return true })
		require.Equal(t, isExpected, client.IsFetching())
		m.Clock.Now += m.Timing.Unit
	}
}

func TestReconnectedPeerFetchesTheHistoryAgainOnceAnHour(t *testing.T) {
	const storedHeight = 20_000
	m, server := newMembers(chaintest.NewBuilder(4, 400, 1000).Tip.Committee), Server{Period: time.Minute, StoredHeight: storedHeight}
	fetchRounds := func(firstHeight uint64) (isComplete bool) {
		for height := firstHeight; height <= storedHeight; height += 200 {
			server.Enqueue(m, m.Peers[1], &wire.Message{Height: height, Body: &wire.Message_SyncRequest{}})
			m.Clock.Now += 200 * time.Millisecond
			if len(releaseJobs(m, &server)) == 0 {
				return false
			}
		}
		return true
	}
	reconnectAfter := func(downtime time.Duration) {
		m.Clock.Now += downtime
		m.Connect(m.Peers[1].Key)
	}

	require.True(t, fetchRounds(storedHeight))
	require.False(t, fetchRounds(2), "on the same connection")
	reconnectAfter(10 * time.Minute)
	require.True(t, fetchRounds(2))
	reconnectAfter(10 * time.Minute)
	require.False(t, fetchRounds(2), "within resetInterval")
	m.Clock.Now += resetInterval
	require.True(t, fetchRounds(2))
}

func TestFallbackPassesTheCheckpointOnlyAfterThePeerHasLackedItsRound(t *testing.T) {
	const tipHeight = 4
	for name, test := range map[string]struct {
		checkpointHeight uint64
		expected         []uint64
	}{
		"a later round":  {20, []uint64{20, math.MaxUint64}},
		"the next round": {tipHeight + 2, []uint64{0, math.MaxUint64}},
	} {
		t.Run(name, func(t *testing.T) {
			builder := chaintest.NewBuilder(4, 1, 1000)
			builder.ExtendWithoutTranscripts(tipHeight / 2)
			m, client := newMembers(builder.Tip.Committee), NewClient(chain.MemberKey{}, func() uint64 { return 0 })
			client.FallbackRange = verification.NewFallbackRange(tipHeight, test.checkpointHeight)
			client.UncappedRange = verification.NewFallbackRange(tipHeight, 0)
			var maxHeights []uint64
			var requestTimes []time.Duration
			for ; len(maxHeights) < 2 && m.Clock.Now < time.Minute; m.Clock.Now += m.Timing.Unit {
				m.Peers[1].Height, m.Claims.MaxHeight = 101, 101
				client.Advance(m, tipHeight+2, 0, func() bool { return false })
				for _, envelope := range m.TakeMessages() {
					if request := envelope.Message.GetSyncRequest(); request.GetIsFallback() {
						maxHeights, requestTimes = append(maxHeights, request.GetMaxJumpHeight()), append(requestTimes, m.Clock.Now)
					}
					client.Receive(m, m.Peers[1], new(wire.SyncResponse), verification.Chain{Tip: builder.Tip})
				}
			}
			require.Equal(t, test.expected, maxHeights)
			require.GreaterOrEqual(t, requestTimes[1]-requestTimes[0], requestLifetime)
		})
	}
}
