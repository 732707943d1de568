package cli

import (
	"bytes"
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// runRevoke revokes an approval that is committed for round 1. That round ends after the revocation, unless isStalled.
func runRevoke(t *testing.T, isLogLost, isStalled, isScheduled bool) (output string, err error) {
	builder, directory := chaintest.NewBuilder(4, 1, 1), t.TempDir()
	genesis, document := builder.Tip.Genesis, builder.NewCommittee(0, 4, chaintest.NewPairs(2))
	require.NoError(t, jsonfile.Write(filepath.Join(directory, home.GenesisFileName), genesis, 0o600))
	rounds, err := store.Open(t.TempDir(), store.Options{Genesis: genesis})
	require.NoError(t, err)
	defer rounds.Close()
	var options chaintest.Options
	if isScheduled {
		options.Approve = document
	}
	round, _ := builder.Extend(options)

	var isApproved, isRevoked atomic.Bool
	var requestCount atomic.Int64
	server, err := admin.Open(admin.Options{
		HomeDirectory: directory, Genesis: genesis, Store: rounds, FindDuplicate: func() string { return "" },
		SetApprovals: func(documents []*chain.Committee) { isRevoked.Store(isApproved.Swap(len(documents) > 0)) },
		GetReplicaStatus: func(context.Context) (status replica.Status, err error) {
			if isRevoked.Load() && requestCount.Add(1) == 2 && !isStalled {
				err = rounds.Append(round)
			}
			if isLogLost {
				status.Approvals.IsCommitUnknown = rounds.LatestHeight() == 0
			} else if rounds.LatestHeight() == 0 {
				status.Approvals.Committed = []chain.Hash{document.Hash()}
			}
			return status, err
		},
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- server.Serve(ctx) }()
	defer func() { cancel(); require.NoError(t, <-served) }()
	_, err = admin.NewClient(directory).Approve(ctx, document)
	require.NoError(t, err)

	var buffer bytes.Buffer
	command := newRevokeCommand()
	command.SetOut(&buffer)
	command.SetErr(&buffer)
	command.SetArgs([]string{document.Hash().String(), "--home", directory})
	err = command.ExecuteContext(ctx)
	if isStalled {
		_, repeatErr := admin.NewClient(directory).Revoke(ctx, document.Hash())
		require.NoError(t, repeatErr, "a second revocation must wait for the round too")
	}
	return buffer.String(), err
}

func TestRevokeReportsTheOutcomeOfACommittedApproval(t *testing.T) {
	t.Parallel()
	for name, isLogLost := range map[string]bool{"intact log": false, "lost log": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output, err := runRevoke(t, isLogLost, false, false)
			require.NoError(t, err)
			require.Regexp(t, `^Revoked .*\nRound: +1\n`, output)

			output, err = runRevoke(t, isLogLost, false, true)
			require.ErrorContains(t, err, "has scheduled the change")
			require.NotContains(t, output, "Revoked")

			output, err = runRevoke(t, isLogLost, true, false)
			require.ErrorContains(t, err, "can still count")
			require.NotContains(t, output, "Revoked")
		})
	}
}

func TestPaddedExpiryRoundIsDecimal(t *testing.T) {
	flags := newProposeCommand().Flags()
	require.NoError(t, flags.Set("expiry-round", "012"))
	require.Equal(t, "12", flags.Lookup("expiry-round").Value.String())
}
