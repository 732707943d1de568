package signing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newReservedFixture returns member 0 with its reservation of round 1 on disk, and nothing signed.
func newReservedFixture() *fixture {
	f := newFixture()
	f.Reserve()
	f.syncLog()
	return f
}

func TestFirstSignatureOfASlotIsBindingWithoutAReservation(t *testing.T) {
	for name, sign := range map[string]func(*fixture) bool{
		"commit": func(f *fixture) bool { return f.commitReport(1) },
		"freeze": func(f *fixture) bool { return f.Freeze(f.Pool.Members) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.addCommits(1, 2, 3)
			f.syncLog()
			require.True(t, sign(f))
			writes := f.state.TakeWrites()
			require.True(t, writes.IsBinding)
			require.EqualValues(t, 1, findStart(writes.Records).GetStart().GetReservedRound())
		})
	}
}

func TestOnlyThePriceHeightOfAReservedSlotIsBinding(t *testing.T) {
	f := newReservedFixture()
	require.True(t, f.commitReport(1))
	f.addCommits(1, 2, 3)
	require.True(t, f.Freeze(f.Pool.Members))
	require.True(t, f.Agreement.Notarize(f.Agreement.Frozen().Hash))
	f.certify(chain.Notarize, f.Agreement.Frozen().Hash)
	f.certify(chain.Finalize, f.Agreement.Frozen().Hash)
	f.enterPriceHeight()
	f.syncLog()
	require.Len(t, f.sentVotes, 2)
	require.Equal(t, 1, f.bindingWriteCount, "only the reservation")

	require.True(t, f.Freeze(f.Pool.Members))
	require.True(t, f.state.TakeWrites().IsBinding)
	require.True(t, f.Agreement.Notarize(f.Agreement.Frozen().Hash))
	require.Equal(t, 2, f.bindingWriteCount)
}

// The answers of the fixture claim that nobody has ticked, as after a step of all clocks into the past.
func TestReservationFencesAProcessThatHasLostItsSealRecords(t *testing.T) {
	f := newReservedFixture()
	syncedRecords := slices.Clone(f.disk)
	require.True(t, f.commitReport(1))

	restarted := startNode(0, syncedRecords, false).finishHandshake()
	for _, f := range []*fixture{restarted, restarted.restart()} {
		require.Equal(t, RefusalFence, f.state.GetRefusal())
		require.False(t, f.commitReport(1))
		require.False(t, f.Agreement.Nullify())
		require.EqualValues(t, 2, f.state.GetMinRestart())
		require.False(t, f.state.NeedsDataLossAcceptance())
	}
	restarted.storeRound(restarted.round)
	require.True(t, restarted.commitReport(2))
}

func TestFencedMemberReservesNothing(t *testing.T) {
	f := startNode(0, nil, false)
	f.Reserve()
	require.True(t, f.restart().commitReport(1))
}

func TestVoteForASealAfterAGapIsBinding(t *testing.T) {
	f := newReservedFixture()
	_, f.others = chaintest.NewBuilder(memberCount, 1, 1000).Extend(chaintest.Options{Round: 3})
	f.addCommits(1, 2, 3)
	require.True(t, f.Freeze(f.Pool.Members))
	require.True(t, f.Agreement.Notarize(f.Agreement.Frozen().Hash))
	require.Equal(t, 2, f.bindingWriteCount)
	require.EqualValues(t, 4, f.restart().state.GetMinRestart())
}

func TestSignatureInTheStepOfAPublicationIsBinding(t *testing.T) {
	for _, isSigning := range []bool{false, true} {
		f := newFixture()
		f.state.log.reserveRound(2)
		f.syncLog()
		f.storeRound(f.round)
		if isSigning {
			require.True(t, f.commitReport(2))
		}
		writes := f.state.TakeWrites()
		require.True(t, writes.IsReplacement)
		require.Equal(t, isSigning, writes.IsBinding)
	}
}

func TestFirstWriteOfAProcessIsBinding(t *testing.T) {
	f := newFixture()
	require.True(t, f.state.TakeWrites().IsBinding)
	require.False(t, f.state.TakeWrites().IsBinding)
}

// The member has signed nothing at the seal height.
func TestPriceRecordNeedsNoReservationAndStaysBindingAfterThePublication(t *testing.T) {
	f := newFixture()
	f.addCommits(1, 2, 3)
	f.certify(chain.Finalize, f.Pool.BuildAll().Hash)
	f.enterPriceHeight()
	f.syncLog()
	require.True(t, f.Freeze(f.Pool.Members))
	f.storeRound(f.round)

	writes := f.state.TakeWrites()
	require.True(t, writes.IsBinding)
	require.NotEmpty(t, writes.Preceding)
	require.Zero(t, findStart(writes.Records).GetStart().GetReservedRound())
}

func TestLaterProcessLogsNoRestoredSealAgain(t *testing.T) {
	f := newVotedFixture().restart()
	f.certify(chain.Finalize, f.Agreement.Frozen().Hash)
	f.enterPriceHeight()
	require.False(t, slices.ContainsFunc(f.state.log.deferred, func(record *wire.Record) bool { return record.GetBlock() != nil }))
}
