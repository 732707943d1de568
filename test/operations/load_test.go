package operations_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	readersPerEndpoint = 2
	readInterval       = 20 * time.Millisecond
)

// clientLoad is a set of verifying clients that read the latest round, and record each answer.
type clientLoad struct {
	t    *testing.T
	stop func()

	mutex sync.Mutex
	// latestRounds has the newest round of each reader.
	latestRounds []uint64
	// roundsByHash has the rounds of all answers, by the hashes of their headers.
	roundsByHash map[chain.Hash]uint64
	errorCounts  map[string]int
	readCount    int
}

// startClientLoad reads from each of endpoints until checkAnswers, or the end of the test.
func startClientLoad(t *testing.T, endpoints ...*operator) *clientLoad {
	load := &clientLoad{t: t, latestRounds: make([]uint64, readersPerEndpoint*len(endpoints)),
		roundsByHash: map[chain.Hash]uint64{}, errorCounts: map[string]int{}}
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	load.stop = func() {
		cancel()
		readers.Wait()
	}
	for index := range load.latestRounds {
		oracle := endpoints[index%len(endpoints)].newClient()
		readers.Go(func() {
			for ctxtime.Sleep(ctx, readInterval) {
				if snapshot, err := oracle.GetLatestRound(ctx); ctx.Err() == nil {
					load.recordAnswer(index, snapshot, err)
				}
			}
		})
	}
	t.Cleanup(load.stop)
	return load
}

func (l *clientLoad) recordAnswer(readerIndex int, snapshot *client.Snapshot, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.readCount++
	if err != nil {
		l.errorCounts[err.Error()]++
		return
	}
	assert.GreaterOrEqual(l.t, snapshot.Header.Round, l.latestRounds[readerIndex], "the latest round of reader %d", readerIndex)
	l.latestRounds[readerIndex], l.roundsByHash[snapshot.Header.Hash()] = snapshot.Header.Round, snapshot.Header.Round
}

// checkAnswers stops the readers once each has lastRound. It fails if a read has failed, or has a header other than that of oracle.
func (l *clientLoad) checkAnswers(oracle *client.Client, lastRound uint64) {
	waitUntil(l.t, func(collect *assert.CollectT) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		require.GreaterOrEqual(collect, slices.Min(l.latestRounds), lastRound)
	})
	l.stop()
	require.Empty(l.t, l.errorCounts)
	newestRound := slices.Max(l.latestRounds)
	waitUntil(l.t, func(collect *assert.CollectT) {
		_, err := oracle.GetRound(l.t.Context(), newestRound)
		require.NoError(collect, err)
	})
	for hash, round := range l.roundsByHash {
		snapshot, err := oracle.GetRound(l.t.Context(), round)
		require.NoError(l.t, err)
		require.Equal(l.t, snapshot.Header.Hash(), hash, "round %d", round)
	}
	l.t.Logf("%d reads returned %d rounds", l.readCount, len(l.roundsByHash))
}
