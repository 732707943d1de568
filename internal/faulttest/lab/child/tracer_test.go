package child

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// In CO460 each reset of the log traced the open slots' reports again, and only the newest salt was watched.
func TestOverlappingReportsAreTracedOnceWithTheirReleases(t *testing.T) {
	traced := &tracer{child: &child{}, windowHeightCount: 10}
	var records []*wire.Record
	for round := range uint64(3) {
		commit := chain.Commit{Round: round + 1, Digest: chain.Hash{byte(round)}}
		reveal := chain.Reveal{Salt: chain.Salt{0xa0, 0xb0, byte(round + 1)}, Report: chain.NewReport(1)}
		own := &wire.OwnCommit{Commit: commit.Encode(), Reveal: reveal.Encode()}
		records = append(records, &wire.Record{Height: 2*round + 1, Body: &wire.Record_OwnCommit{OwnCommit: own}})
		traced.traceRecords(records)
	}
	for _, record := range append(records, records...) {
		traced.traceMessage(wire.NewEntryMessage(record.Height+1, record.GetOwnCommit().Reveal))
	}

	var reportHeights, releaseHeights []uint64
	for _, event := range traced.events {
		if event.Report != nil {
			reportHeights = append(reportHeights, event.Report.Height)
		} else if event.Step.Kind == record.StepRelease {
			releaseHeights = append(releaseHeights, event.Step.Height)
		}
	}
	require.Equal(t, []uint64{1, 3, 5}, reportHeights)
	require.Equal(t, []uint64{1, 3, 5}, releaseHeights)
}

func TestFreezeAfterARestartOmitsTheEntriesOfTheEarlierIncarnation(t *testing.T) {
	const height, incarnation = 2, 7
	freeze := replica.Event{Kind: replica.EventFreeze, Height: height}
	ownEntry := newEntry(height, []byte{0, 1})
	ownEntry.Message.Incarnation = incarnation
	for name, output := range map[string]replica.Output{
		"adopted restart": {Events: []replica.Event{{Kind: replica.EventIncarnation, Round: incarnation}, freeze}},
		// The next committee keeps the incarnation of the handover's header.
		"restart from a handover": {Events: []replica.Event{{Kind: replica.EventIncarnation, Round: incarnation + 2}, freeze}},
		"new process":             {Messages: []replica.Envelope{ownEntry}, Events: []replica.Event{freeze}},
	} {
		traced, directory := newTracer(t, output)
		traced.Machine.(*scriptedMachine).incarnation = incarnation
		traced.status.Committee, traced.received = chaintest.NewBuilder(4, 1, 1).Tip.Committee, map[attempt]chain.Bitmap{}
		for member, messageIncarnation := range map[byte]uint64{2: 0, 3: incarnation} {
			message := newEntry(height, []byte{0, member}).Message
			message.Incarnation = messageIncarnation
			traced.Receive(replica.Instant{}, chain.MemberKey{}, message)
		}
		traced.Advance(replica.Instant{})
		steps := readTrace(t, directory).Steps
		require.Equal(t, proof.Bytes{1 << 3}, steps[len(steps)-1].Received, name)
	}
}

func TestFreezeNamesTheReceivedEntriesAtEveryHeightOfTheWindow(t *testing.T) {
	const windowHeightCount = 10
	for height := uint64(1); height <= windowHeightCount; height++ {
		traced, directory := newTracer(t, replica.Output{Events: []replica.Event{{Kind: replica.EventFreeze, Height: height}}})
		traced.status.Height, traced.windowHeightCount = 1, windowHeightCount
		traced.status.Committee, traced.received = chaintest.NewBuilder(4, 1, 1).Tip.Committee, map[attempt]chain.Bitmap{}
		traced.Receive(replica.Instant{}, chain.MemberKey{}, newEntry(height, []byte{0, 3}).Message)
		traced.Advance(replica.Instant{})
		require.Equal(t, proof.Bytes{1 << 3}, readTrace(t, directory).Steps[0].Received, "height %d", height)
	}
}

func readTrace(t *testing.T, directory string) *history.History {
	trace, err := os.ReadFile(filepath.Join(directory, history.FileName))
	require.NoError(t, err)
	recorded := new(history.History)
	require.NoError(t, recorded.Decode(bytes.NewReader(trace)))
	return recorded
}
