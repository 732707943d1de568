package node

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestRoundThatContradictsTheCheckpointStopsTheNode(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.publishRounds(1)
	f.shutDown()
	fork := *f.builder
	trusted, _ := f.builder.Extend(chaintest.Options{})
	f.checkpointFile = filepath.Join(t.TempDir(), "checkpoint.json")
	terms := []trust.Term{{FirstRound: 1, CommitteeHash: f.home.Genesis.Committee.Hash()}}
	require.NoError(t, jsonfile.Write(f.checkpointFile, trust.Checkpoint{FormatVersion: 1, Header: trusted.Header, Terms: terms}, 0o600))
	f.start()
	forked, _ := fork.Extend(chaintest.Options{Round: 3})
	f.machine.emit(&replica.Output{Rounds: []replica.Published{{Round: forked}}})
	require.ErrorContains(t, receiveFrom(t, f.exited), "contradicts checkpoint file")
}

func TestRestartMayReplaceTheRoundOfTheCheckpointByItsBase(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.publishRounds(1)
	parent := f.builder.Tip
	trusted := f.writeCheckpoint()
	f.performOutput(&replica.Output{Rounds: []replica.Published{{Round: trusted}}})
	f.shutDown()

	f.builder.Tip = parent
	base, _ := f.builder.Extend(chaintest.Options{Round: 3})
	base.Certificate = f.builder.Restart(5)
	successor, _ := f.builder.Extend(chaintest.Options{})
	// Each start compares the stored chain with the checkpoint.
	for _, output := range []*replica.Output{
		{Truncation: &replica.Truncation{Height: parent.Header.Height}, Rounds: []replica.Published{{Round: base}}},
		{Rounds: []replica.Published{{Round: successor}}},
	} {
		f.start()
		f.performOutput(output)
		f.shutDown()
	}
	f.start()
	f.requireRoundResponse(5, http.StatusOK, successor.Header.Hash().String())
}

func TestReplicaCanRefuseAContradictionByRetiredKeys(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.publishRounds(1)
	f.shutDown()
	fork, next := *f.builder, f.builder.NewCommittee(1, 4, chaintest.NewPairs(1))
	handover, _ := f.builder.Extend(chaintest.Options{Approve: next})
	for !handover.Header.IsHandover() {
		handover, _ = f.builder.Extend(chaintest.Options{})
	}
	currentFork := *f.builder
	trusted, _ := f.builder.Extend(chaintest.Options{})
	terms := []trust.Term{
		{FirstRound: 1, CommitteeHash: f.home.Genesis.Committee.Hash()}, {FirstRound: trusted.Header.Round, CommitteeHash: next.Hash()},
	}
	f.checkpointFile = filepath.Join(t.TempDir(), "checkpoint.json")
	require.NoError(t, jsonfile.Write(f.checkpointFile, trust.Checkpoint{FormatVersion: 1, Header: trusted.Header, Terms: terms}, 0o600))
	f.start()

	checkRetiredKeys := f.machine.config.CheckRetiredKeys
	forged, _ := fork.Extend(chaintest.Options{Round: trusted.Header.Round})
	require.ErrorIs(t, checkRetiredKeys(&forged.Header), trust.ErrUnverifiable)
	require.NoError(t, checkRetiredKeys(&handover.Header))
	forked, _ := currentFork.Extend(chaintest.Options{Round: trusted.Header.Round + 1})
	require.NoError(t, checkRetiredKeys(&forked.Header))
}
