package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/timer"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// Two members and 50 other peers request a search in every step, and always before the honest member.
func TestFaultyPeersCannotTakeEverySearch(t *testing.T) {
	const duration, step = 80 * time.Second, 100 * time.Millisecond
	committee, clock := chaintest.NewBuilder(7, 1, 1000).Tip.Committee, &timer.Clock{Now: time.Second}
	m := peers.NewTable(clock, func(string) {}).NewMembers(committee, committee.Members[0].PublicKey, time.Second)
	for _, p := range m.Peers {
		p.IsInMesh = true
	}
	honest, requesters := m.Peers[1], []*peers.Peer{m.Peers[2], m.Peers[3]}
	for range 50 {
		requesters = append(requesters, new(peers.Peer))
	}
	requesters = append(requesters, honest)

	var limiter SearchLimiter
	var admittedAt time.Duration
	honestCount := 0
	for endAt := clock.Now + duration; clock.Now < endAt; clock.Now += step {
		for _, p := range requesters {
			if !limiter.Admit(m, p) {
				continue
			}
			require.GreaterOrEqual(t, clock.Now-admittedAt, searchInterval)
			admittedAt = clock.Now
			if p == honest {
				honestCount++
			}
		}
	}
	require.Equal(t, 10, honestCount, "one of 8 shares of 80 searches")
}
