package replica_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// countReplies injects requests at once, and counts node 0's messages of class to the sender within a second.
func countReplies(t *testing.T, class sim.Class, requests ...*wire.Message) (count int) {
	const offset = -5 * time.Second
	config := newInjectionConfig(faultyMember, offset, func() []*wire.Message { return requests })
	config.Intercept = func(p sim.Packet) time.Duration {
		if p.From == 0 && p.To == faultyMember && p.Class == class && (p.SentAt-2*period-offset).Abs() < time.Second {
			count++
		}
		return 0
	}
	runScenario(t, config)
	return count
}

func TestRepliesAreLimitedByKind(t *testing.T) {
	// The transport delivers this many at once.
	const requestCount = 30
	repeat := func(request *wire.Message) []*wire.Message {
		return slices.Repeat([]*wire.Message{request}, requestCount)
	}
	syncRequests := repeat(&wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{WithTranscripts: true}}})
	entryRequests := repeat(&wire.Message{Height: 2, Body: &wire.Message_EntryRequest{EntryRequest: []byte{0b1111}}})

	require.Equal(
		t,
		2,
		countReplies(t, sim.ClassSync, syncRequests...),
		"one request is answered at once, and only the newest of the others waits",
	)

	require.Equal(t, 4, countReplies(t, sim.ClassReveal, entryRequests...), "each entry is sent once")

	fenceRequest := &wire.Message{Height: 3, Body: &wire.Message_FenceRequest{FenceRequest: 1}}
	require.Equal(t, 1, countReplies(t, sim.ClassFence, slices.Concat(syncRequests, entryRequests, []*wire.Message{fenceRequest})...),
		"large replies must not use up the limit of small ones")
}

// A member asks for a round of 421 kB every 2 ms: between rounds, and between a tick quorum and its sample time.
func TestSyncRepliesArePacedBySize(t *testing.T) {
	const window = 200 * time.Millisecond
	request := []*wire.Message{{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{WithTranscripts: true}}}}
	for _, offset := range []time.Duration{-5 * time.Second, -250 * time.Millisecond} {
		config := newInjectionConfig(faultyMember, offset, func() []*wire.Message { return request })
		config.Committees[0].PairCount = 8000
		for fault := config.Faults[0]; fault.At < 2*period+offset+window; config.Faults = append(config.Faults, fault) {
			fault.At += 2 * time.Millisecond
		}
		var sizes []int
		config.Intercept = func(p sim.Packet) time.Duration {
			if elapsed := p.SentAt - 2*period - offset - linkDelay; p.From == 0 && p.To == faultyMember && p.Class == sim.ClassSync &&
				elapsed >= 0 &&
				elapsed < window {
				sizes = append(sizes, proto.Size(p.Message))
			}
			return 0
		}
		require.Less(t, getPriceAge(runScenario(t, config).FindRound(2)), time.Second)
		require.NotEmpty(t, sizes)
		require.InDelta(t, peers.UplinkRate*window.Seconds()/float64(sizes[0]), len(sizes), 1.5, "offset %v", offset)
	}
}

func TestRepeatedSyncRequestsReceiveABoundedSize(t *testing.T) {
	require.InDelta(t, 8<<20, measureRepeatedSyncSize(t), 1<<20)
}

func TestReconnectsResetTheLimitOnRepeatedSyncRequestsOnce(t *testing.T) {
	var reconnects []sim.Fault
	for at := 2*period - 4*time.Second; at < 2*period-time.Second; at += 500 * time.Millisecond {
		reconnects = append(reconnects, sim.Fault{At: at, Nodes: []int{faultyMember}, Effect: sim.Disconnect{}})
	}
	require.InDelta(t, 421_000, measureRepeatedSyncSize(t, reconnects...)-measureRepeatedSyncSize(t), 10_000)
}

func TestExcludedMemberCanCatchUp(t *testing.T) {
	offense := sim.Fault{At: 2*period - 6*time.Second, Nodes: []int{faultyMember}, Effect: sim.Inject{GetMessages: newForgedCertificate}}
	require.Positive(t, measureRepeatedSyncSize(t, offense))
}

func TestRepeatedDocumentRequestsReceiveFewCopies(t *testing.T) {
	var hash chain.Hash
	config := newInjectionConfig(faultyMember, -21*time.Second, func() []*wire.Message {
		return []*wire.Message{{Body: &wire.Message_CommitteeRequest{CommitteeRequest: hash[:]}}}
	})
	for fault := config.Faults[0]; fault.At < 2*period-time.Second; config.Faults = append(config.Faults, fault) {
		fault.At += time.Second
	}
	copyCount := 0
	config.Observe = func(_ time.Duration, node int, output *replica.Output) {
		for _, published := range output.Rounds {
			hash = published.Round.Header.CommitteeHash
		}
		for _, envelope := range output.Messages {
			if node == 0 && envelope.Message.GetCommittee() != nil {
				copyCount++
			}
		}
	}
	runScenario(t, config)
	require.Equal(t, 3+2, copyCount, "the burst, and one per 10 s")
}

// measureRepeatedSyncSize has a member ask for one round of 421 kB every 20 ms, for 4 s between rounds.
func measureRepeatedSyncSize(t *testing.T, faults ...sim.Fault) int {
	request := []*wire.Message{{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{WithTranscripts: true}}}}
	config := newInjectionConfig(faultyMember, -5*time.Second, func() []*wire.Message { return request })
	config.Committees[0].PairCount = 8000
	for fault := config.Faults[0]; fault.At < 2*period-time.Second; config.Faults = append(config.Faults, fault) {
		fault.At += 20 * time.Millisecond
	}
	config.Faults = append(config.Faults, faults...)
	totalSize := 0
	config.Intercept = func(p sim.Packet) time.Duration {
		if p.From == 0 && p.To == faultyMember && p.Class == sim.ClassSync {
			totalSize += proto.Size(p.Message)
		}
		return 0
	}
	runScenario(t, config)
	return totalSize
}

func newForgedCertificate() []*wire.Message {
	return []*wire.Message{{Height: 3, Body: &wire.Message_Certificate{Certificate: &wire.Certificate{
		Kind: uint32(chain.Finalize), BlockHash: bytes.Repeat([]byte{1}, 32), Signature: make([]byte, 48), Signers: []byte{0b1111}}}}}
}

func TestExcludedMemberIsIgnoredUntilTheQuorumNeedsIt(t *testing.T) {
	config := newInjectionConfig(faultyMember, -time.Second, newForgedCertificate)
	config.Faults = append(config.Faults, sim.Fault{At: 7 * period / 2, Nodes: []int{2}, Effect: sim.Crash{}})
	result := runScenario(t, config)
	require.Positive(t, result.Events["drop "+wire.DropExcludedMember])
	for _, round := range []uint64{4, 5} {
		require.True(t, result.FindRound(round).Round.Certificate.Signers.Has(faultyMember))
		require.Less(t, getPriceAge(result.FindRound(round)), 1100*time.Millisecond)
	}
}
