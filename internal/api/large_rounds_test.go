package api

import (
	"context"
	"fmt"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/httpserver"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// newEmptyServer returns a server without a listener.
func newEmptyServer(t *testing.T, limits Limits, genesis *chain.Genesis) *Server {
	roundStore, err := store.Open(t.TempDir(), store.Options{Genesis: genesis})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, roundStore.Close()) })
	server, err := New(Options{Genesis: genesis, Store: roundStore, Limits: limits, Status: func() Status { return Status{} }})
	require.NoError(t, err)
	return server
}

// newServerWithRounds is newEmptyServer with roundCount rounds of pairCount pairs.
func newServerWithRounds(t *testing.T, limits Limits, pairCount, roundCount int) *Server {
	builder := chaintest.NewBuilder(4, pairCount, 1000)
	server := newEmptyServer(t, limits, builder.Tip.Genesis)
	require.NoError(t, server.store.Append(builder.ExtendWithoutTranscripts(roundCount)...))
	return server
}

// newSubscriber returns a stream from round from on, without a connection.
func newSubscriber(server *Server, from uint64) *subscriber {
	return &subscriber{server: server, from: from, revision: server.store.GetRevision()}
}

func TestSubscribersAtOneRoundShareItBeyondTheCache(t *testing.T) {
	const pairCount, roundCount = 4000, 9
	server := newServerWithRounds(t, NewGatewayLimits(), pairCount, roundCount)
	for _, cachedRounds := range []int{roundCount, 1} {
		server.options.Limits.CachedRounds = cachedRounds
		loaded := map[*encodedRound]bool{}
		for range 2 {
			for from := uint64(1); from < roundCount; from++ {
				stream := newSubscriber(server, from)
				round, _, err := stream.findNextRound(t.Context(), representation{pairs: []string{"BTC-USD"}})
				require.NoError(t, err)
				t.Cleanup(stream.releaseRound)
				require.Equal(t, from, round.Header.Round)
				loaded[round] = true
			}
		}
		require.Len(t, loaded, roundCount-1, "CachedRounds is %d", cachedRounds)
	}
}

// Subscribers that follow each other hold no round at the same time, so only the cache lets them share it.
func TestCacheKeepsSevenRoundsOf4000Pairs(t *testing.T) {
	const pairCount, roundCount, firstRound = 4000, 8, 2
	server := newServerWithRounds(t, NewGatewayLimits(), pairCount, roundCount)
	loaded := map[*encodedRound]bool{}
	for range 2 {
		for number := uint64(firstRound); number <= roundCount; number++ {
			round, err := server.rounds.loadAtOrAfter(number)
			require.NoError(t, err)
			loaded[round] = true
		}
	}
	require.Len(t, loaded, roundCount-firstRound+1)
}

func TestReplaysLoadRoundsInAscendingPassesAndFreeTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := NewValidatorLimits()
		limits.MaxBulkRequests, limits.WorkerDutyPercent = 1, 100
		server := newServerWithRounds(t, limits, 2, 8)
		queue, served := server.oldReplays, make(chan uint64)
		requestRounds := func(numbers ...uint64) {
			for _, number := range numbers {
				go func() {
					round, release, err := queue.acquireRound(t.Context(), replayKey{number: number}, representation{})
					if assert.NoError(t, err) {
						served <- round.Header.Round
						release()
					}
				}()
				synctest.Wait()
			}
		}
		// Round 1 holds the only slot, and the loader waits for it with round 2.
		requestRounds(1, 2, 6, 4, 5, 4)
		require.Equal(t, uint64(1), <-served)
		synctest.Wait()
		requestRounds(7, 3, 5)
		for _, expected := range []uint64{2, 4, 4, 5, 5, 6, 3, 7} {
			require.Equal(t, expected, <-served)
		}

		release, err := server.acquireBulkSlots(t.Context(), constantCost)
		require.NoError(t, err)
		_, _, err = queue.acquireRound(t.Context(), replayKey{number: 1}, representation{})
		require.ErrorContains(t, err, "concurrent bulk requests")
		release()
		synctest.Wait()
		require.Empty(t, queue.rounds)
		require.Zero(t, queue.loaderCount)
	})
}

func TestStreamThatWaitsDuringATruncationSendsNoRoundOfTheNewBranch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := NewValidatorLimits()
		limits.MaxBulkRequests, limits.CachedRounds = 1, 1
		builder := chaintest.NewBuilder(4, 2, 1000)
		server, rounds := newEmptyServer(t, limits, builder.Tip.Genesis), builder.ExtendWithoutTranscripts(5)
		require.NoError(t, server.store.Append(rounds...))
		releaseSlot, err := server.acquireBulkSlots(t.Context(), constantCost)
		require.NoError(t, err)

		stream, response := newSubscriber(server, 3), httptest.NewRecorder()
		stream.writer, stream.selected = response, representation{isBinary: true}
		var request sync.WaitGroup
		request.Go(func() { _, err = stream.sendNextRound(t.Context()) })
		synctest.Wait()
		// The stream cannot tell these rounds from those of another branch.
		require.NoError(t, server.store.Truncate(rounds[0].Header.Height))
		require.NoError(t, server.store.Append(rounds[1:]...))
		releaseSlot()
		request.Wait()
		require.ErrorIs(t, err, errSyncing)
		require.Empty(t, response.Body.Bytes())
	})
}

// measureDelayBesideSlowReaders returns the virtual time for which a resumed stream waits while 4 others write whole JSON rounds.
func measureDelayBesideSlowReaders(t *testing.T, selected representation, writeDuration time.Duration) time.Duration {
	const pairCount, roundCount, slowReaderCount = 4000, 6, 4
	server := newServerWithRounds(t, NewValidatorLimits(), pairCount, roundCount)
	loadRound := func(from uint64, parts representation) *subscriber {
		stream := newSubscriber(server, from)
		_, _, err := stream.findNextRound(t.Context(), parts)
		require.NoError(t, err)
		return stream
	}
	var writes sync.WaitGroup
	defer writes.Wait()
	for from := range uint64(slowReaderCount) {
		stream := loadRound(from+1, representation{})
		writes.Go(func() { time.Sleep(writeDuration); stream.releaseRound() })
	}
	startedAt := time.Now()
	loadRound(slowReaderCount+1, selected).releaseRound()
	return time.Since(startedAt)
}

func TestSlowReadersOfWholeJSONRoundsDelayNoOtherKindOfStream(t *testing.T) {
	for _, selected := range []representation{{pairs: []string{"BTC-USD"}}, {isBinary: true}, {acceptsCompact: true}} {
		synctest.Test(t, func(t *testing.T) {
			require.Zero(t, measureDelayBesideSlowReaders(t, selected, 2*time.Second), "%+v", selected)
		})
	}
}

func TestKnownSlowSubscribersAtRecentRoundsDelayAResumedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeDuration = 2 * time.Second
		delay := measureDelayBesideSlowReaders(t, representation{}, writeDuration)
		var violation error
		if delay >= writeDuration/2 {
			violation = fmt.Errorf("slow readers delayed a stream of whole JSON rounds by %s, expected under %s", delay, writeDuration/2)
		}
		knownbug.ExpectAtMost(t, "ST942", "the delay of the resumed stream", delay, writeDuration)
		knownbug.ExpectFailure(t, "ST942", violation)
	})
}

func TestUrgentStepWaitsForOneResumedSubscriber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := NewValidatorLimits()
		limits.WorkerDutyPercent = 100
		server, first := newServerWithRounds(t, limits, 50, 2), representation{pairs: []string{}}
		holder := newSubscriber(server, 1)
		round, _, err := holder.findNextRound(t.Context(), first)
		require.NoError(t, err)
		defer holder.releaseRound()

		var requests sync.WaitGroup
		unblocked, urgent, encodedCount := make(chan struct{}), httpserver.MarkUrgent(t.Context()), 0
		startStep := func(ctx context.Context, step func()) {
			requests.Go(func() { assert.NoError(t, server.workers.RunStep(ctx, func() error { step(); return nil })) })
			synctest.Wait()
		}
		startStep(urgent, func() { <-unblocked })
		for _, pair := range round.committee.Pairs {
			requests.Go(func() {
				stream := newSubscriber(server, 1)
				_, _, err := stream.findNextRound(t.Context(), representation{pairs: []string{pair}})
				assert.NoError(t, err)
				stream.releaseRound()
			})
		}
		synctest.Wait()
		startStep(urgent, func() {
			for index := range round.getPairTable() {
				if round.getPairTable()[index].Load() != nil {
					encodedCount++
				}
			}
		})
		close(unblocked)
		requests.Wait()
		require.Equal(t, 1, encodedCount)
	})
}

func TestCompactResultsHaveABaseThatIsNotCached(t *testing.T) {
	server := newServerWithRounds(t, NewValidatorLimits(), 3, 3)
	round, err := server.rounds.loadAtOrAfter(2)
	require.NoError(t, err)
	parent, err := server.store.Round(1)
	require.NoError(t, err)
	expected := schema.AppendCompactFrame(nil, round.Round, schema.EncodeCompactResults(parent.Results, round.Results))
	require.Equal(t, expected, round.selectCoding(parent.Header.Height).getFrame())
}

func TestStatisticsArePrecomputedOneRoundAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount = 10
		builder := chaintest.NewBuilder(4, 2, 1000)
		server := newEmptyServer(t, NewValidatorLimits(), builder.Tip.Genesis)
		for range roundCount {
			round, transcript := builder.Extend(chaintest.Options{})
			require.NoError(t, server.store.PutTranscript(transcript))
			require.NoError(t, server.store.Append(round))
		}
		var task sync.WaitGroup
		defer task.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		task.Go(func() { server.precomputeStats(ctx, roundCount) })
		time.Sleep(precomputeInterval + time.Millisecond)
		// The first round has no parent, and is never cached.
		for expectedCount := range roundCount {
			require.Equal(t, expectedCount, server.roundStats.Len())
			time.Sleep(precomputeDuration / roundCount)
		}
	})
}

// A gateway requests rounds and transcripts concurrently, so its backfill needs two requests.
func TestValidatorAdmitsConcurrentHistoryRequestsAtTheMostPairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newServerWithRounds(t, NewValidatorLimits(), 16384, 1)
		for cost, expectedCount := range map[responseCost]int{constantCost: 8, binaryRoundCost: 4, jsonRoundCost: 2, transcriptCost: 2} {
			var releases []func()
			for range expectedCount {
				release, err := server.acquireBulkSlots(t.Context(), cost)
				require.NoError(t, err, "cost is %+v", cost)
				releases = append(releases, release)
			}
			_, err := server.acquireBulkSlots(t.Context(), cost)
			require.ErrorContains(t, err, "concurrent bulk requests", "cost is %+v", cost)
			for _, release := range releases {
				release()
			}
		}
	})
}
