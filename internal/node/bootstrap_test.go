package node

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func newResponse(round *chain.Round, committees []*chain.Committee) *verification.Response {
	return &verification.Response{Rounds: []*chain.Round{round}, GetCommittees: func() []*chain.Committee { return committees }}
}

func TestCheckpointRoundIsVerified(t *testing.T) {
	builder := chaintest.NewBuilder(4, 3, 1)
	committees, fork := []*chain.Committee{builder.Tip.Committee}, *builder
	round, _ := builder.Extend(chaintest.Options{})
	forked, _ := fork.Extend(chaintest.Options{Round: 2})
	repriced, uncertified := *round, *round
	repriced.Results = slices.Clone(round.Results)
	repriced.Results[0].Price++
	uncertified.Certificate = forked.Certificate
	verified, err := verifyCheckpointRound(&round.Header, newResponse(round, committees))
	require.NoError(t, err)
	require.Equal(t, committees, verified)
	for expectedError, response := range map[string]*verification.Response{
		"the checkpoint has": newResponse(forked, committees),
		"lacks committee":    newResponse(round, nil),
		"results_root":       newResponse(&repriced, committees),
		"signature":          newResponse(&uncertified, committees),
	} {
		_, err := verifyCheckpointRound(&round.Header, response)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestRoundThatContradictsTheCheckpointStopsTheNode(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.publishRounds(1)
	f.shutDown()
	fork := *f.builder
	trusted, _ := f.builder.Extend(chaintest.Options{})
	f.checkpointFile = filepath.Join(t.TempDir(), "checkpoint.json")
	terms := []client.Term{{FirstRound: 1, CommitteeHash: f.home.Genesis.Committee.Hash()}}
	require.NoError(t, jsonfile.Write(f.checkpointFile, client.Checkpoint{FormatVersion: 1, Header: trusted.Header, Terms: terms}, 0o600))
	f.start()
	forked, _ := fork.Extend(chaintest.Options{Round: 3})
	f.machine.emit(&replica.Output{Rounds: []replica.Published{{Round: forked}}})
	require.ErrorContains(t, receiveFrom(t, f.exited), "contradicts checkpoint file")
}
