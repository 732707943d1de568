package child

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// scriptedMachine returns a fixed output as member 1.
type scriptedMachine struct {
	replica.Machine
	output      replica.Output
	incarnation uint64
}

func (m *scriptedMachine) Advance(replica.Instant) *replica.Output                 { return new(m.output) }
func (m *scriptedMachine) Receive(replica.Instant, chain.MemberKey, *wire.Message) {}
func (m *scriptedMachine) Status() replica.Status {
	return replica.Status{MemberIndex: 1, Incarnation: m.incarnation}
}

// newTracer returns a tracer of output, and the directory of its history.
func newTracer(t *testing.T, output replica.Output) (*tracer, string) {
	directory := t.TempDir()
	writer, err := history.OpenWriter(filepath.Join(directory, history.FileName))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, writer.Close()) })
	machine := &scriptedMachine{output: output}
	return &tracer{Machine: machine, status: machine.Status(), child: &child{id: 1, trace: writer}, windowHeightCount: 2}, directory
}

func newEntry(height uint64, entry []byte) replica.Envelope {
	return replica.Envelope{Message: &wire.Message{Height: height, Body: &wire.Message_Entry{Entry: entry}}}
}

func newVote(height uint64, kind chain.VoteKind) replica.Envelope {
	return replica.Envelope{Message: &wire.Message{Height: height, Body: &wire.Message_Vote{Vote: &wire.Vote{Kind: uint32(kind)}}}}
}

func TestTriggerEndsTheOutputAtItsMessage(t *testing.T) {
	output := replica.Output{
		Events: []replica.Event{{Kind: replica.EventEntry, Height: 3, Round: 5}, {Kind: replica.EventDecision, Height: 4, Round: 5}},
		Messages: []replica.Envelope{newEntry(3, []byte{0, 2}), newEntry(3, []byte{0, 1}), newVote(3, chain.Notarize),
			newVote(3, chain.Finalize),
			newEntry(4, []byte{0, 1}), newVote(4, chain.Notarize), newVote(4, chain.Nullify)},
	}
	for _, test := range []struct {
		after, block         string
		round, expectedCount int
	}{
		{"commit", "seal", 5, 2}, {"notarize", "seal", 5, 3}, {"finalize", "seal", 5, 4}, {"reveal", "seal", 5, 5},
		{"notarize", "price", 5, 6}, {"finalize", "price", 5, 7}, {"commit", "seal", 6, 7},
	} {
		machine, _ := newTracer(t, output)
		wrapped := &trigger{tracer: machine,
			armed: []*scenario.Occurrence{{Fault: &scenario.Fault{After: test.after, Block: test.block}, StartRound: test.round}}}
		require.Len(t, wrapped.Advance(replica.Instant{}).Messages, test.expectedCount, test)
		require.Len(t, wrapped.withheld, len(output.Messages)-test.expectedCount, test)
		require.Equal(t, test.round == 5, len(wrapped.reached) == 1, test)
	}
}

func TestTracerFindsTheSaltInAnyMessage(t *testing.T) {
	_, transcript := chaintest.NewBuilder(4, 2, 1).Extend(chaintest.Options{Price: func(_, pair int) chain.Price {
		return chain.Price(pair)
	}})
	commit, reveal := transcript.Seal.Commits[1].Encode(), transcript.Reveals[1].Encode()
	leak := replica.Envelope{Message: &wire.Message{Height: 1,
		Body: &wire.Message_RelayRequest{RelayRequest: &wire.Block{Entries: [][]byte{reveal}}}}}
	for expectedCount, messages := range [][]replica.Envelope{{newEntry(1, commit)}, {newEntry(1, commit), leak}} {
		machine, directory := newTracer(t, replica.Output{Messages: messages,
			Records: []*wire.Record{{Height: 1, Body: &wire.Record_OwnCommit{OwnCommit: &wire.OwnCommit{Commit: commit, Reveal: reveal}}}}})
		machine.Advance(replica.Instant{})
		recorded := readTrace(t, directory)
		require.Equal(t, []any{1, proof.Bytes{1}}, []any{recorded.Reports[0].Node, recorded.Reports[0].Abstentions})
		require.Len(t, recorded.Steps, expectedCount)
	}
}
