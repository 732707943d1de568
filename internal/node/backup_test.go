package node

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestLostCommitteeOfTheNewestRoundIsTakenFromTheApprovals(t *testing.T) {
	f := newFixture(t)
	f.start()
	document := f.builder.NewCommittee(0, 5, chaintest.NewPairs(3))
	_, err := admin.NewClient(f.home.Directory).Approve(t.Context(), document)
	require.NoError(t, err)
	output := &replica.Output{Messages: newEnvelopes(0)}
	for _, options := range []chaintest.Options{{Approve: document}, {Round: 8}} {
		round, transcript := f.builder.Extend(options)
		output.Rounds = append(output.Rounds, replica.Published{Round: round, Transcript: transcript})
	}
	require.Equal(t, document, f.builder.Tip.Committee)
	f.machine.emit(output)
	f.waitForResponse(f.home.Config.API.Listen, "/v1/rounds/8", http.StatusOK, "")
	f.shutDown()

	require.NoError(t, os.RemoveAll(filepath.Join(f.home.DataDirectory, "committees")))
	f.start()
	f.waitForResponse(f.home.Config.API.Listen, "/v1/rounds/8", http.StatusOK, document.Hash().String())
}
