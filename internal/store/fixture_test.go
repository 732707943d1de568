package store

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var _ replica.History = (*Store)(nil)

// fixture is a signed chain and a data directory.
type fixture struct {
	*chaintest.Builder
	t           *testing.T
	directory   string
	options     Options
	rounds      []*chain.Round
	transcripts []*chain.Transcript
	store       *Store
}

func newFixture(t *testing.T) *fixture { return openFixture(t, chaintest.NewBuilder(4, 2, 1_000_000)) }

func newFormat1Fixture(t *testing.T) *fixture {
	return openFixture(t, chaintest.NewFormat1Builder(4, 2, 1_000_000))
}

func openFixture(t *testing.T, builder *chaintest.Builder) *fixture {
	f := &fixture{
		Builder: builder, t: t, directory: t.TempDir(), options: Options{
			Genesis: builder.Tip.Genesis, Logger: slog.New(slog.DiscardHandler),
		},
	}
	f.options.Now = func() time.Time { return time.UnixMilli(builder.Tip.Genesis.GenesisTimeMs) }
	f.reopen()
	t.Cleanup(f.closeStore)
	return f
}

// newHandoverFixture stores rounds 1, 2, 4, 5, 6 and 9. Round 2 introduces a committee that adds a
// pair and reorders the others from round 5 on. T1-USD has a price only in rounds 1 and 2.
func newHandoverFixture(t *testing.T) *fixture {
	f := newFixture(t)
	successor := f.NewCommittee(1, 4, []string{"NEW-USD", "T1-USD", "BTC-USD"})
	f.appendRounds(chaintest.Options{}, chaintest.Options{Approve: successor})
	for _, number := range []uint64{4, 5, 6, 9} {
		f.appendRounds(chaintest.Options{Round: number, Price: func(_, pair int) chain.Price {
			if f.Tip.Committee.Pairs[pair] == "BTC-USD" {
				return chain.Price(1000 + number)
			}
			return chain.NoPrice
		}})
	}
	require.Equal(t, successor, f.Tip.Committee)
	return f
}

// reopen opens the store as if its background tasks were stopped at once. Their first passes run in turn, so that the hooks in
// f.options need no lock and every run leaves the same files.
func (f *fixture) reopen() {
	f.t.Helper()
	f.closeStore()
	f.store = openIdleStore(f.t, f.directory, f.options)
	ctx, cancel := context.WithCancel(f.t.Context())
	cancel()
	for _, task := range f.store.listPeriodicTasks() {
		_ = task.run(ctx) // Open also ignores the errors of stopped tasks.
	}
}

// openWithoutScrub is reopen without the first pass of any task.
func (f *fixture) openWithoutScrub() {
	f.t.Helper()
	require.NoError(f.t, f.store.Close())
	f.store = openIdleStore(f.t, f.directory, f.options)
}

// openIdleStore starts no background task.
func openIdleStore(t testing.TB, directory string, options Options) *Store {
	t.Helper()
	store, err := openFiles(directory, options)
	require.NoError(t, err)
	store.stopBackground = func() {}
	return store
}

// closeStore does nothing if it has closed the store before.
func (f *fixture) closeStore() {
	if f.store != nil {
		require.NoError(f.t, f.store.Close())
		f.store = nil
	}
}

func (f *fixture) buildRound(options chaintest.Options) *chain.Round {
	round, transcript := f.Extend(options)
	f.rounds, f.transcripts = append(f.rounds, round), append(f.transcripts, transcript)
	return round
}

func (f *fixture) buildRounds(count int) {
	for range count {
		f.buildRound(chaintest.Options{})
	}
}

// restartChain drops the rounds after baseIndex from the chain, but not from the store. It returns the restart's certificate.
func (f *fixture) restartChain(baseIndex int, incarnation uint64) chain.Certificate {
	f.rounds, f.transcripts = slices.Clone(f.rounds[:baseIndex]), slices.Clone(f.transcripts[:baseIndex])
	f.Tip = f.computeTip(f.rounds)
	return f.Restart(incarnation)
}

// computeTip folds rounds from the genesis on.
func (f *fixture) computeTip(rounds []*chain.Round) chain.Tip {
	folded := f.Tip.Genesis.Tip()
	for _, round := range rounds {
		folded = folded.Extend(round, f.Committees[round.Header.NextCommitteeHash])
	}
	return folded
}

// buildWindow returns the leaves from start to end-1, as a peer would send them.
func (f *fixture) buildWindow(start, end uint64) (window chain.HistoryWindow) {
	for index := range end {
		if leaf := f.rounds[index+1].Header.ParentLeaf(); index < start {
			window.Frontier = window.Frontier.Append(index, leaf)
		} else {
			window.Leaves = append(window.Leaves, leaf)
		}
	}
	return window
}

func (f *fixture) buildProof(treeSize, index uint64) chain.HistoryProof {
	window := f.buildWindow(0, treeSize)
	proof, err := window.Prove(treeSize, index)
	require.NoError(f.t, err)
	return proof
}

func (f *fixture) jumpToNewest() {
	f.t.Helper()
	f.putCommittees()
	newest := f.rounds[len(f.rounds)-1]
	require.NoError(f.t, f.store.JumpTo(newest, f.buildProof(newest.Header.HistorySize(), f.store.LatestHeader().HistorySize())))
}

func (f *fixture) appendRounds(options ...chaintest.Options) {
	f.t.Helper()
	f.putCommittees()
	for _, roundOptions := range options {
		require.NoError(f.t, f.store.Append(f.buildRound(roundOptions)))
		require.NoError(f.t, f.store.PutTranscript(f.transcripts[len(f.transcripts)-1]))
	}
}

func (f *fixture) putCommittees() {
	for _, committee := range f.Committees {
		require.NoError(f.t, f.store.PutCommittee(committee))
	}
}

func (f *fixture) findFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.directory, pattern))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths)
	return paths
}

func (f *fixture) getFileSize(path string) int64 {
	info, err := os.Stat(path)
	require.NoError(f.t, err)
	return info.Size()
}

func (f *fixture) flipBit(path string, offset int64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(f.t, err)
	defer file.Close()
	value := []byte{0}
	_, err = file.ReadAt(value, offset)
	require.NoError(f.t, err)
	_, err = file.WriteAt([]byte{value[0] ^ 1<<(offset%8)}, offset)
	require.NoError(f.t, err)
}

func (f *fixture) damageRound(index uint64) {
	target, _ := f.store.segments.findSegment(index)
	f.flipBit(f.store.segments.getPath(target), target.getOffset(index)+100)
}

// restore does what a node does after a start: scrub, fetch one round after the checkpoint at a time, and catch up.
func (f *fixture) restore() {
	f.t.Helper()
	for {
		require.NoError(f.t, f.store.scrubHistory(context.Background()))
		gaps := slices.DeleteFunc(f.store.ListGaps(), func(gap Gap) bool { return gap.FirstHeight == 2 && !gap.IsDamaged })
		if len(gaps) == 0 {
			break
		}
		lastIndex := gaps[len(gaps)-1].LastHeight / 2
		require.NoError(f.t, f.store.Backfill(f.rounds[lastIndex-1:lastIndex], slices.Collect(maps.Values(f.Committees))...))
	}
	f.putCommittees()
	require.NoError(f.t, f.store.Append(f.rounds[f.store.LatestHeight()/2:]...))
}

// openWithoutFiles is openWithoutScrub after the loss of the files that match patterns.
func (f *fixture) openWithoutFiles(patterns ...string) {
	require.NoError(f.t, f.store.Close())
	for _, pattern := range patterns {
		for _, path := range f.findFiles(pattern) {
			require.NoError(f.t, os.Remove(path))
		}
	}
	f.openWithoutScrub()
}

func (f *fixture) requireAllRounds() {
	f.t.Helper()
	require.Equal(f.t, f.Tip.Header, f.store.LatestHeader())
	for _, expected := range f.rounds[f.store.FirstHeight()/2-1:] {
		round, err := f.store.Round(expected.Header.Round)
		require.NoError(f.t, err)
		require.Equal(f.t, expected, round)
	}
}

func (f *fixture) requireLastPriced(pair string, height, expectedRound uint64) {
	f.t.Helper()
	round, err := f.store.LastPriced(pair, height)
	require.NoError(f.t, err)
	require.Equal(f.t, expectedRound, round.Header.Round)
}

// roundGenerator links unsigned rounds, which Append accepts. The first pair's price encodes the
// round number, and the last pair has a price only in the first round.
type roundGenerator struct {
	template   *chain.Round
	parent     *chain.Header
	frontier   chain.Frontier
	firstRound uint64
}

func newRoundGenerator(builder *chaintest.Builder) *roundGenerator {
	template, _ := builder.Extend(chaintest.Options{})
	return &roundGenerator{template: template, parent: builder.Tip.Genesis.Header()}
}

func (g *roundGenerator) generateRound(skippedCount uint64) *chain.Round {
	round := *g.template
	round.Header.Height, round.Header.Round = g.parent.Height+2, g.parent.Round+1+skippedCount
	round.Header.PreviousRound, round.Header.PreviousHash = g.parent.Round, g.parent.Hash()
	round.Results = slices.Clone(round.Results)
	round.Results[0].Price = chain.Price(round.Header.Round)
	var unpriced chain.Result
	if round.Header.FormatVersion != chain.Format1 {
		round.Results[0].Estimate, unpriced = round.Results[0].Price, chain.Result{Reason: chain.NoSources, LastPricedRound: g.firstRound}
		if g.parent.Height > 0 {
			g.frontier = g.frontier.Append(g.parent.HistorySize(), round.Header.ParentLeaf())
		}
		round.Frontier, round.Header.HistoryRoot = g.frontier, g.frontier.Root()
	}
	if g.parent.Height > 0 {
		round.Results[len(round.Results)-1] = unpriced
	} else {
		g.firstRound = round.Header.Round
	}
	g.parent = &round.Header
	return &round
}
