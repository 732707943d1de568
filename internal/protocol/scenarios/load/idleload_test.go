package load_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Between rounds 1 and 2, a faulty member requests the entries and blocks of every held height twice a second, and reconnects.
func TestRequestsBetweenRoundsDrawABoundedSize(t *testing.T) {
	t.Parallel()
	const memberCount, target, requester = 4, 0, 3
	const startAt, endAt, interval = scenarios.Period + 2*time.Second, 2*scenarios.Period - 2*time.Second, 500 * time.Millisecond
	config, s := scenarios.NetworkSize{MemberCount: memberCount, PairCount: 4000, FaultyCount: 1}.NewAttack()
	for at := startAt + interval/4; at < endAt; at += 8 * interval {
		config.Faults = append(config.Faults, sim.Fault{At: at, Nodes: []int{requester}, Effect: sim.Disconnect{}})
	}

	blockHashes := map[uint64][]byte{}
	s.ObserveMessage = func(_ int, message *wire.Message) {
		if hash := message.GetVote().GetBlockHash(); len(hash) > 0 {
			blockHashes[message.Height] = hash
		}
	}
	sendRequests := func() {
		for height, fingerprintSize := range []int{1: 8, 2: 0} {
			holdings := &wire.Block{Hash: blockHashes[uint64(height)], Members: chain.NewBitmap(memberCount)}
			holdings.Fingerprints = make([]byte, fingerprintSize)
			s.Send(requester, target, &wire.Message{Height: uint64(height), Body: &wire.Message_BlockRequest{BlockRequest: holdings}})
			s.Send(requester, target, &wire.Message{Height: uint64(height), Body: &wire.Message_EntryRequest{EntryRequest: []byte{0b1111}}})
		}
	}
	s.OnStart = func() {
		for at := startAt; at < endAt; at += interval {
			s.Schedule(at, sendRequests)
		}
	}

	blockCount, size := 0, 0
	config.Intercept = func(p sim.Packet) time.Duration {
		if p.From != target || p.To != requester || p.SentAt < startAt || p.SentAt > endAt {
			return 0
		}
		size += proto.Size(p.Message)
		if p.Message.GetBlock() != nil {
			blockCount++
		}
		return 0
	}
	scenarios.RunAttack(t, config)
	require.Equal(t, 4, blockCount, "two blocks of each published height")
	require.Less(t, size, 3*96<<10)
}
