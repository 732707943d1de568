package signer

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// newFrozenRecord returns random entries, and the one record of their frozen set.
func newFrozenRecord(t testing.TB, entryCount, entrySize int) (entries, records [][]byte) {
	for range entryCount {
		entries = append(entries, make([]byte, entrySize))
		rand.Read(entries[len(entries)-1])
	}
	block := &wire.Block{Hash: make([]byte, 32), Members: []byte{0xff}, Entries: entries}
	record, err := proto.Marshal(&wire.Record{Height: 2, Body: &wire.Record_Frozen{Frozen: block}})
	require.NoError(t, err)
	return entries, [][]byte{record}
}

func TestWriteOmitsPreloadedRevealsAndStoresThem(t *testing.T) {
	f := newFixture(t)
	options := f.serveTLS()
	// The second session starts with an empty cache.
	for range 2 {
		session := f.acquireSession(options)
		entries, records := newFrozenRecord(t, 120, 2900)
		for _, entry := range entries[1:] {
			session.Preload(entry)
		}
		require.Eventually(t, func() bool {
			session.cacheMutex.Lock()
			defer session.cacheMutex.Unlock()
			return len(session.cache.appendParts(nil, records)) < minBatchBytes+2*2900
		}, requestTimeout, time.Millisecond)

		require.NoError(t, session.Reset(records))
		recovery, err := session.ReadLog()
		require.NoError(t, err)
		require.Equal(t, records, recovery.Records)
		session.Close()
	}
}

func TestCachesAgreeAcrossEvictionsAndRepeatedChunks(t *testing.T) {
	node, signer := chunkCache{ids: map[string]uint64{}}, chunkCache{}
	entries, records := newFrozenRecord(t, 40, 1<<20)
	// Records that are no protobuf messages pass unchanged.
	records = append(records, nil, bytes.Repeat([]byte{0xff}, 2000))
	for _, batch := range [][][]byte{entries[:20], entries[5:15], entries[20:], entries[:3]} {
		node.addChunks(batch)
		signer.addChunks(batch)
		parts := node.appendParts(nil, records)
		require.Equal(t, len(entries)-len(node.ids), len(parts)>>20)
		expanded, err := signer.expandParts(nil, parts)
		require.NoError(t, err)
		require.True(t, bytes.Equal(appendRecords(nil, records), expanded))
		require.LessOrEqual(t, signer.size, maxCacheBytes)
	}
	require.NotZero(t, signer.firstID)
}

func TestPreloadQueueIsBounded(t *testing.T) {
	session, entry := new(Client).newSession(1), make([]byte, 100<<10)
	for range 200 {
		session.Preload(entry)
	}
	require.InDelta(t, maxQueueBytes-len(entry)/2, session.queue.size, float64(len(entry)/2))
	require.Len(t, session.queue.takeBatch(), 3)
}
