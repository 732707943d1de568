package node

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestAcceptanceReachesOnlyAWaitingReplicaOfTheNamedCommittee(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.publishRounds(1)
	validator, hash := admin.NewClient(f.home.Directory), f.home.Genesis.Committee.Hash()
	acceptance, err := validator.AcceptDataLoss(t.Context(), hash)
	require.NoError(t, err)
	require.False(t, acceptance.WasNeeded)

	f.machine.update(func() { f.machine.status.NeedsDataLossAcceptance = true })
	_, err = validator.AcceptDataLoss(t.Context(), chain.Hash{1})
	require.ErrorContains(t, err, "the committee after round 1, this node's newest, is "+hash.String())
	acceptance, err = validator.AcceptDataLoss(t.Context(), hash)
	require.NoError(t, err)
	require.Equal(t, &admin.Acceptance{WasNeeded: true, LatestRound: 1}, acceptance)
	// A status follows all earlier inputs.
	_, err = validator.GetStatus(t.Context())
	require.NoError(t, err)
	f.shutDown()
	require.Equal(t, []chain.Hash{hash}, f.machine.acceptances)

	f.start()
	f.shutDown()
	require.Empty(t, f.machine.acceptances)
}

func TestStatusAndMetricsShowTheFenceAndALostLog(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.machine.update(func() {
		status := &f.machine.status
		status.Incarnation, status.Fence, status.LostThrough, status.EnteredRestart = 3, 7, 8, 9
		status.IsFenced, status.NeedsDataLossAcceptance = true, true
		status.Fenced, status.NonVoting = newMemberSet(4, 0, 1), newMemberSet(4, 0, 1)
	})
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK,
		`"incarnation":3,"restart_round":9,"fence_round":7,"is_fenced":true,"lost_through_round":8,"needs_data_loss_acceptance":true`)
	for _, line := range []string{
		"oracle_fence_round 7", "oracle_lost_through_round 8", "oracle_needs_data_loss_acceptance 1",
		"oracle_fenced_weight 2", "oracle_quorum_margin_ratio -0.75", "oracle_needed_weight 3",
		`oracle_missing_member_weight{member="member-1"} 1`,
	} {
		f.waitForMetric(line)
	}
}

func TestReplicaLearnsTheHeightOfALaterCheckpoint(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.publishRounds(1)
	f.shutDown()

	later, _ := f.builder.Extend(chaintest.Options{})
	terms := []client.Term{{FirstRound: 1, CommitteeHash: f.home.Genesis.Committee.Hash()}}
	f.home.CheckpointFile = filepath.Join(t.TempDir(), "checkpoint.json")
	checkpoint := client.Checkpoint{FormatVersion: 1, Header: later.Header, Terms: terms}
	require.NoError(t, jsonfile.Write(f.home.CheckpointFile, checkpoint, 0o600))
	f.start()
	require.Equal(t, later.Header.Height, f.machine.config.Checkpoint.Height)
}

func (f *fixture) requireRoundResponse(round uint64, expectedCode int, expectedText string) {
	f.t.Helper()
	f.waitForResponse(f.home.Config.API.Listen, fmt.Sprint("/v1/rounds/", round), expectedCode, expectedText)
}

func TestTruncationPrecedesTheRoundsOfItsStepAndKeepsOrphans(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.publishRounds(1)
	base := f.builder.Tip
	orphans := f.publishRounds(2)

	f.builder.Tip = base
	f.builder.Restart(5)
	round, transcript := f.builder.Extend(chaintest.Options{Round: 6})
	f.performOutput(&replica.Output{
		Truncation: &replica.Truncation{Height: base.Header.Height}, Rounds: []replica.Published{{Round: round, Transcript: transcript}},
	})
	f.waitForMetric("oracle_rounds_unknown_total 3")
	f.waitForMetric("oracle_rounds_skipped_total 1")
	f.shutDown()

	f.start()
	for _, orphan := range orphans {
		f.requireRoundResponse(orphan.Header.Round, http.StatusGone, `"unknown"`)
		f.waitForResponse(f.home.Config.API.Listen, "/v1/orphans/"+orphan.Header.Hash().String(), http.StatusOK, string(orphan.Encode()))
	}
	f.requireRoundResponse(5, http.StatusGone, `"skipped"`)
	f.requireRoundResponse(6, http.StatusOK, round.Header.SealHash.String())
	f.waitForMetric("oracle_last_orphan_round 3")
}

func TestBaseOfARestartIsServedOnceItsOwnCertificateIsStored(t *testing.T) {
	for _, isSameStep := range []bool{false, true} {
		t.Run(fmt.Sprint("isSameStep=", isSameStep), func(t *testing.T) {
			f := newFixture(t)
			f.start()
			base, _ := f.builder.Extend(chaintest.Options{})
			certified := chain.CertifiedHeader{Header: base.Header, Certificate: base.Certificate}
			base.Certificate = f.builder.Restart(2)
			successor, _ := f.builder.Extend(chaintest.Options{})

			output := &replica.Output{Rounds: []replica.Published{{Round: base}, {Round: successor}}}
			if !isSameStep {
				f.performOutput(output)
				f.requireRoundResponse(1, http.StatusGone, `"unknown"`)
				output = new(replica.Output)
			}
			output.Certificates = []chain.CertifiedHeader{certified}
			f.performOutput(output)
			f.shutDown()

			f.start()
			f.requireRoundResponse(1, http.StatusOK, base.Header.SealHash.String())
		})
	}
}

func TestCertificateOfAnUnreadableBaseStopsNoValidator(t *testing.T) {
	f := newFixture(t)
	f.start()
	base, _ := f.builder.Extend(chaintest.Options{})
	certified := chain.NewCertifiedHeader(base)
	base.Certificate = f.builder.Restart(2)
	successor, _ := f.builder.Extend(chaintest.Options{})
	f.performOutput(&replica.Output{Rounds: []replica.Published{{Round: base}, {Round: successor}}})
	f.requireRoundResponse(2, http.StatusOK, successor.Header.SealHash.String())

	paths, err := filepath.Glob(filepath.Join(f.home.Directory, "data", "rounds", "*.rounds"))
	require.NoError(t, err)
	stored, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	stored[bytes.Index(stored, base.Header.SealHash[:])]++
	require.NoError(t, os.WriteFile(paths[0], stored, 0o600))

	f.performOutput(&replica.Output{Certificates: []chain.CertifiedHeader{certified}})
	next := f.publishRounds(1)[0]
	f.requireRoundResponse(3, http.StatusOK, next.Header.SealHash.String())
}
