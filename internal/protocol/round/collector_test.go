package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/chaintest"
	"github.com/pico-markets/oracle/internal/timer"
)

const (
	testGrace  = 200 * time.Millisecond
	testCutoff = 15 * time.Second
)

// requireFreeze runs the collector's timers while no entry arrives, with the given members responsive.
func requireFreeze(t *testing.T, pool *Pool, responsive chain.Bitmap, expectedReason string, expectedWait time.Duration) {
	t.Helper()
	const startedAt = time.Second
	collector := Collector{Pool: pool, Clock: &timer.Clock{Now: startedAt}}
	conditions := FreezeConditions{Awaited: responsive, Expected: responsive, Grace: testGrace, CutoffAt: startedAt + testCutoff}
	reason := ""
	for range 3 {
		collector.Clock.WakeAt = time.Hour
		if reason = collector.Check(conditions); reason != "" {
			break
		}
		collector.Clock.Now = collector.Clock.WakeAt
	}
	require.Equal(t, expectedReason, reason)
	require.Equal(t, expectedWait, collector.Clock.Now-startedAt)
}

var everyone = newBitmap(0, 1, 2, 3, 4, 5, 6)

func TestBareQuorumWaitsTheGraceOnlyForResponsiveMembers(t *testing.T) {
	f := newFixture(chaintest.Options{})
	for _, pool := range []*Pool{f.newCommitPool(), NewRevealPool(f.tip, f.Seal)} {
		f.addEntries(t, pool, 0, 1, 2, 3, 4)
		requireFreeze(t, pool, everyone, FreezeGrace, testGrace)
		requireFreeze(t, pool, pool.Members, FreezeComplete, 0)
		f.addEntries(t, pool, 5, 6)
		requireFreeze(t, pool, everyone, FreezeComplete, 0)
	}
}

func TestRevealsWaitForTheCutoffOnlyWhileAPairCanStillGetAPrice(t *testing.T) {
	f := newFixture(chaintest.Options{Price: func(member, pair int) chain.Price {
		if pair == 1 && member < 3 {
			return chain.NoPrice
		}
		return chain.MinPrice
	}})
	pool := NewRevealPool(f.tip, f.Seal)
	f.addEntries(t, pool, 1, 2, 3, 4, 5)
	requireFreeze(t, pool, everyone, FreezeCutoff, testCutoff)
	f.addEntries(t, pool, 0)
	requireFreeze(t, pool, everyone, FreezeGrace, testGrace)
}

func TestCommitsOfSuspectsAreNotEnoughWhileOthersCanCompleteAQuorum(t *testing.T) {
	f := newFixture(chaintest.Options{})
	pool := f.newCommitPool(0, 1)
	f.addEntries(t, pool, 0, 1, 2, 3, 4, 5)
	requireFreeze(t, pool, everyone, FreezeCutoff, testCutoff)
	requireFreeze(t, pool, pool.Members, FreezeComplete, 0)
}

func TestCommitsForAnotherRoundAreNotEnough(t *testing.T) {
	f := newFixture(chaintest.Options{})
	pool := f.newCommitPool()
	newFixture(chaintest.Options{Round: 2}).addEntries(t, pool, 0)
	f.addEntries(t, pool, 1, 2, 3, 4)
	requireFreeze(t, pool, everyone, FreezeCutoff, testCutoff)
}

func TestWatchlistFollowsKeysAndExpires(t *testing.T) {
	builder := chaintest.NewBuilder(7, 1, 1000)
	watchlist, successor := Watchlist{}, builder.NewCommittee(2, 7, chaintest.NewPairs(1))
	watchlist.Add(builder.Tip.Committee, newBitmap(0, 3), 2)
	require.Equal(t, newBitmap(1), watchlist.Find(successor, 2+2*WatchRounds))
	require.Equal(t, newBitmap(), watchlist.Find(successor, 3+2*WatchRounds))
}
