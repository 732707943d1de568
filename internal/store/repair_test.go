package store

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// requireNoWrongAnswer accepts the stored value or an error that admits the damage.
func (f *fixture) requireNoWrongAnswer() {
	for index, expected := range f.rounds {
		round, err := f.store.Round(expected.Header.Round)
		if err != nil {
			require.True(f.t, errors.Is(err, ErrDamaged) || errors.Is(err, ErrNotPublished), err)
			continue
		}
		require.Equal(f.t, expected.Encode(), round.Encode())
		if transcript, err := f.store.Transcript(expected.Header.Round); err != nil {
			require.ErrorIs(f.t, err, ErrNotFound)
		} else {
			require.Equal(f.t, f.transcripts[index].Encode(), transcript.Encode())
		}
	}
}

func TestBitFlipAtEveryByteOfRoundsIsDetected(t *testing.T) {
	f := newHandoverFixture(t)
	for _, source := range *f.store.segments.sorted.Load() {
		path := f.store.segments.getPath(source)
		for offset := range 3 * source.recordSize {
			f.flipBit(path, offset)
			_, err := f.store.segments.readRecord(source.firstIndex + uint64(offset/source.recordSize))
			require.ErrorIs(t, err, ErrDamaged)
			f.requireNoWrongAnswer()
			f.flipBit(path, offset)
		}
	}
}

func TestEveryFileSurvivesDamage(t *testing.T) {
	f := newHandoverFixture(t)
	require.NoError(t, f.store.PutEvidence(&chain.Evidence{Height: 1}))
	paths := slices.Concat(f.findFiles("rounds/*"), f.findFiles("committees/*"), f.findFiles("transcripts/0/5"), f.findFiles("evidence/*"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		size := int64(len(content))
		damages := []func(){func() { require.NoError(t, os.Remove(path)) }}
		for _, offset := range []int64{0, 5, 6, size / 3, size / 2, size - 1} {
			damages = append(damages, func() { f.flipBit(path, offset) }, func() { require.NoError(t, os.Truncate(path, offset)) })
		}
		for _, damage := range damages {
			require.NoError(t, os.WriteFile(path, content, 0o600))
			damage()
			f.reopen()
			f.requireNoWrongAnswer()
			f.restore()
			f.reopen()
			f.requireAllRounds()
			f.requireLastPriced("T1-USD", 8, 2)
			f.requireLastPriced("T1-USD", 12, 2)
		}
	}
}

func TestDamagedTailIsDroppedAndOlderDamageIsReported(t *testing.T) {
	f := newHandoverFixture(t)
	for _, index := range []uint64{2, 3, 6} {
		f.damageRound(index)
	}
	f.reopen()
	require.Equal(t, f.rounds[4], f.store.Latest())
	_, err := f.store.RoundAtHeight(6)
	require.ErrorIs(t, err, ErrDamaged)
	require.Equal(t, []uint64{4}, f.store.DamagedHeights())
	require.NoError(t, f.store.Backfill(f.rounds[2:]))
	require.Equal(t, []Gap{{4, 4, 2, true}}, f.store.ListGaps())
	require.NoError(t, f.store.Backfill(f.rounds[1:]))
	require.Empty(t, f.store.DamagedHeights())
	require.Equal(t, f.rounds[4], f.store.Latest())
	require.NoError(t, f.store.Append(f.rounds[5]))
	f.requireAllRounds()
}

func TestRepairRejectsAForgedReplacement(t *testing.T) {
	f := newHandoverFixture(t)
	f.damageRound(2)
	for name, forge := range map[string]func(*chain.Round){
		"result":      func(round *chain.Round) { round.Results[0].Estimate++ },
		"header":      func(round *chain.Round) { round.Header.TimestampMs++ },
		"certificate": func(round *chain.Round) { round.Certificate = f.rounds[0].Certificate },
		"no quorum":   func(round *chain.Round) { round.Certificate = f.Certify(&round.Header, chain.Finalize, 2) },
	} {
		forged, err := chain.DecodeRound(f.rounds[1].Encode())
		require.NoError(t, err)
		forge(forged)
		require.Error(t, f.store.Backfill([]*chain.Round{forged}), name)
		_, err = f.store.Round(2)
		require.ErrorIs(t, err, ErrDamaged)
	}
}

func TestOneCommitteeCopyRestoresTheOther(t *testing.T) {
	f := newHandoverFixture(t)
	for _, path := range f.findFiles("committees/*") {
		f.flipBit(path, 50)
		f.reopen()
		f.requireAllRounds()
	}
}

func TestLostCommitteeOfTheTipIsReportedAndKeepsItsRounds(t *testing.T) {
	f := newHandoverFixture(t)
	for _, path := range f.findFiles("committees/*") {
		f.flipBit(path, 50)
	}
	f.reopen()
	require.Equal(t, f.rounds[5], f.store.Latest())
	require.ErrorIs(t, f.store.CheckLatestCommittees(), ErrDamaged)
	require.Contains(t, f.store.DamagedHeights(), f.store.LatestHeight())
	f.restore()
	require.NoError(t, f.store.CheckLatestCommittees())
	f.requireAllRounds()
}

func TestScrubReportsTheRoundThatHandsOverToALostCommittee(t *testing.T) {
	f := newHandoverFixture(t)
	lost := f.Tip.Committee
	f.appendRounds(chaintest.Options{Approve: f.NewCommittee(2, 4, lost.Pairs)}, chaintest.Options{Round: 12}, chaintest.Options{})
	for _, path := range f.findFiles("committees/" + lost.Hash().String() + ".*") {
		require.NoError(t, os.Remove(path))
	}
	f.reopen()
	require.NoError(t, f.store.scrubHistory(t.Context()))
	require.Equal(t, []uint64{6}, f.store.DamagedHeights())
	require.ErrorIs(t, f.store.Backfill(f.rounds[2:3]), ErrNotFound)
	require.NoError(t, f.store.Backfill(f.rounds[2:3], lost))
	require.Empty(t, f.store.DamagedHeights())
	f.reopen()
	f.requireLastPriced("T1-USD", 10, 2)
}

// newLostCommitteeFixture lacks both copies of the former committee that it returns.
func newLostCommitteeFixture(t *testing.T) (*fixture, *chain.Committee) {
	f := newHandoverFixture(t)
	lost := f.Tip.Committee
	f.appendRounds(chaintest.Options{Approve: f.NewCommittee(2, 4, lost.Pairs)}, chaintest.Options{Round: 12}, chaintest.Options{})
	require.NoError(t, f.store.FindDamage(t.Context()))
	f.openWithoutScrub()
	for _, path := range f.findFiles("committees/" + lost.Hash().String() + ".*") {
		require.NoError(t, os.Remove(path))
	}
	return f, lost
}

func TestReadOfALostCommitteeByItsHashStartsARepair(t *testing.T) {
	f, lost := newLostCommitteeFixture(t)
	f.store.startTaskOnDemand(t.Context(), "find lost committees", f.store.committeeMissed, f.store.reportLostAncestor)
	_, err := f.store.Committee(lost.Hash())
	require.ErrorIs(t, err, ErrNotFound)
	<-f.store.DamageFound()
	require.Equal(t, []uint64{6}, f.store.DamagedHeights())
	f.restore()
	_, err = f.store.Committee(lost.Hash())
	require.NoError(t, err)
}

func TestReadOfAnInventedCommitteeStartsNoRepair(t *testing.T) {
	f := newHandoverFixture(t)
	for attempt := range byte(2) {
		_, err := f.store.Committee(chain.Hash{attempt})
		require.ErrorIs(t, err, ErrNotFound)
		require.NoError(t, f.store.reportLostAncestor(t.Context()))
		require.Empty(t, f.store.DamageFound())
	}
}

func TestReadOfALostCommitteeStartsTheRepairOfItsHandover(t *testing.T) {
	f, lost := newLostCommitteeFixture(t)
	round := f.rounds[slices.IndexFunc(f.rounds, func(round *chain.Round) bool { return round.Header.Round == 12 })]
	_, err := f.store.GetCommitteeOfRound(&round.Header)
	require.ErrorIs(t, err, ErrNotFound)
	heights := f.store.DamagedHeights()
	require.Len(t, heights, 1)
	handover, err := f.store.RoundAtHeight(heights[0])
	require.NoError(t, err)
	require.True(t, handover.Header.IsHandover())
	require.Equal(t, lost.Hash(), handover.Header.NextCommitteeHash)
}

func TestScrubDiscardsADamagedTranscript(t *testing.T) {
	f := newHandoverFixture(t)
	f.flipBit(f.store.getTranscriptPath(5), 700)
	require.NoError(t, f.store.scrubHistory(t.Context()))
	require.False(t, f.store.HasTranscript(5))
	require.True(t, f.store.HasTranscript(6))
	require.Equal(t, []uint64{8}, f.store.TakeDamagedTranscripts())
	require.Empty(t, f.store.TakeDamagedTranscripts())
}
