package store

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/disktest"
)

var modelSeedCount = flag.Int("model-seeds", 6, "number of random histories in each test of the model")

const modelSpanSize = 6

// modelPairs are the pairs that the committees of the model choose from.
var modelPairs = chaintest.NewPairs(4)

// model applies random operations to a store, and holds the state that each must leave. Its fixture holds the network's chain.
type model struct {
	*fixture
	random *rand.Rand
	// restartCertificates holds the certificate of the newest restart from each base.
	restartCertificates map[chain.Hash]chain.Certificate
	incarnation         uint64
	expected            modelState
	// recorder is nil unless every operation is checked with crashes.
	recorder *disktest.Recorder
	// isScripted keeps the run from continuing with an image. Such a run skips no round, so no leaf may ever be missing.
	isScripted bool
}

// modelState is the content of a store.
type modelState struct {
	// branch is the chain up to the store's newest round, which a restart may have dropped since.
	branch []*chain.Round
	// stored holds the rounds of branch outside the gaps by index, each with the certificate that the store has.
	stored  map[uint64]*chain.Round
	orphans map[chain.Hash]*chain.Round
	// transcripts holds the stored transcripts by header hash.
	transcripts map[chain.Hash]*chain.Transcript
}

func (s modelState) clone() modelState {
	return modelState{s.branch, maps.Clone(s.stored), maps.Clone(s.orphans), maps.Clone(s.transcripts)}
}

func TestRandomOperationsMatchTheModel(t *testing.T) {
	t.Parallel()
	runModels(t, 70, false)
}

func TestCrashAtEveryWriteLosesNoRoundAndGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	runModels(t, 40, true)
}

// Few random runs reach these two operations.
func TestCrashWhilePruningOrTruncatingArchivesLosesNothing(t *testing.T) {
	t.Parallel()
	// The second seed has a retention.
	for _, seed := range []uint64{1, 4} {
		m := newModel(t, seed, true)
		m.isScripted = true
		for range 30 {
			m.addRounds(m.buildRound(chaintest.Options{}))
			require.NoError(t, m.store.Append(m.rounds[len(m.rounds)-1]))
		}
		_, err := m.recorder.TakeCrashPoints()
		require.NoError(t, err)
		m.compactStore()
		require.Equal(t, seed == 4, m.store.FirstHeight() > 2)
		require.NotEmpty(t, m.findFiles("rounds/*.archive"))
		m.restartChain(16, 40)
		require.True(t, m.truncateDroppedRounds())
	}
}

func runModels(t *testing.T, stepCount int, hasCrashes bool) {
	for seed := range uint64(*modelSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed, hasCrashes)
			for range stepCount {
				m.advanceNetwork()
				m.runRandomOperation()
			}
			m.completeStore()
		})
	}
}

func newModel(t *testing.T, seed uint64, hasCrashes bool) *model {
	// A UTC hour ends within the run.
	const genesisTimeMs = 3_600_000 - 20_000
	builder := chaintest.NewBuilder(4, 2, genesisTimeMs)
	if seed%3 == 0 {
		builder = chaintest.NewFormat1Builder(4, 2, genesisTimeMs)
	}
	m := &model{
		fixture: openFixture(t, builder), random: rand.New(rand.NewPCG(seed, 0)), restartCertificates: map[chain.Hash]chain.Certificate{},
		expected: modelState{nil, map[uint64]*chain.Round{}, map[chain.Hash]*chain.Round{}, map[chain.Hash]*chain.Transcript{}},
	}
	m.options.skipSyncs()
	m.options.packSize = 8
	// Some runs begin with long segments, as earlier releases wrote them.
	if seed%4 != 3 {
		m.options.spanSize = modelSpanSize
	}
	if seed%5 == 4 {
		m.options.RoundRetention = 20 * time.Second
	}
	m.openImage(m.directory, hasCrashes)
	return m
}

func (o *Options) skipSyncs() {
	o.syncFile = func(*os.File) error { return nil }
	o.writeSynced = func(file *os.File, data []byte, offset int64) error {
		_, err := file.WriteAt(data, offset)
		return err
	}
}

// openImage continues with the store in directory.
func (m *model) openImage(directory string, hasCrashes bool) {
	require.NoError(m.t, m.store.Close())
	if m.directory = directory; hasCrashes {
		recorder, err := disktest.NewRecorder(directory)
		require.NoError(m.t, err)
		m.t.Cleanup(func() { require.NoError(m.t, recorder.Close()) })
		m.recorder, m.options.syncFile, m.options.writeSynced = recorder, recorder.Sync, recorder.WriteSynced
	}
	m.store = openIdleStore(m.t, directory, m.options)
	m.t.Cleanup(m.closeStore)
}

// advanceNetwork publishes rounds with skips, unpriced pairs and handovers, or restarts.
func (m *model) advanceNetwork() {
	if m.IsFormat1 && m.random.IntN(10) == 0 {
		m.IsFormat1 = false
	}
	if !m.IsFormat1 && m.random.IntN(7) == 0 {
		m.restartNetwork()
	}
	for range m.random.IntN(3) {
		pricedPairs := m.random.Uint32() & m.random.Uint32()
		options := chaintest.Options{Round: m.Tip.MinRound() + m.random.Uint64N(5)/3, Price: func(_, pair int) chain.Price {
			return chain.Price(pricedPairs >> pair & 1 * (1000 + pricedPairs%977))
		}}
		if m.Tip.PendingCommitteeHash().IsZero() && m.random.IntN(5) == 0 {
			pairs := slices.Clone(modelPairs)
			m.random.Shuffle(len(pairs), func(i, j int) { pairs[i], pairs[j] = pairs[j], pairs[i] })
			options.Approve = m.NewCommittee(m.random.IntN(3), 4, pairs[:1+m.random.IntN(len(pairs))])
		}
		m.buildRound(options)
	}
}

// restartNetwork drops up to nine rounds of the active committee.
func (m *model) restartNetwork() {
	m.incarnation = max(m.incarnation+1, m.Tip.MinRound()) + m.random.Uint64N(3)
	baseIndex := len(m.rounds)
	for dropCount := m.random.IntN(4) * m.random.IntN(4); dropCount > 0 && baseIndex > 0 &&
		!m.rounds[baseIndex-1].Header.IsHandover(); dropCount-- {
		baseIndex--
	}
	certificate := m.restartChain(baseIndex, m.incarnation)
	m.restartCertificates[m.Tip.Header.Hash()] = certificate
}

// fetchRounds returns the rounds of the network from firstIndex to lastIndex. A base may lack its own certificate.
func (m *model) fetchRounds(firstIndex, lastIndex uint64) []*chain.Round {
	rounds := slices.Clone(m.rounds[firstIndex-1 : lastIndex])
	for position, round := range rounds {
		if certificate, isBase := m.restartCertificates[round.Header.Hash()]; isBase && m.random.IntN(3) > 0 {
			rounds[position] = withCertificate(round, certificate)
		}
	}
	return rounds
}

func withCertificate(round *chain.Round, certificate chain.Certificate) *chain.Round {
	changed := *round
	changed.Certificate = certificate
	return &changed
}

func (m *model) runRandomOperation() {
	if m.truncateDroppedRounds() {
		return
	}
	operations := []func() bool{
		m.appendNextRounds, m.appendNextRounds, m.skipToNewest, m.backfillGap, m.backfillGap, m.putMissingLeaves, m.putMissingHandover,
		m.putOwnCertificate, m.putTranscripts, m.putTranscripts, m.reopenStore, m.runMaintenance, m.compactStore,
	}
	for isApplicable := false; !isApplicable; {
		isApplicable = operations[m.random.IntN(len(operations))]()
	}
}

// apply runs an operation, which also updates m.expected, and checks the store. It returns true.
func (m *model) apply(name string, operation func() error) bool {
	m.t.Logf("%s at height %d", name, m.store.LatestHeight())
	before := m.expected.clone()
	require.NoError(m.t, operation(), name)
	maps.DeleteFunc(m.expected.transcripts, func(_ chain.Hash, transcript *chain.Transcript) bool {
		return m.options.RoundRetention > 0 && transcript.Seal.Round < m.store.FirstRetainedRound()
	})
	m.checkStore(m.store, m.expected, true)
	if m.recorder != nil {
		m.checkCrashes(before)
	}
	return true
}

func (m *model) putNamedCommittees(rounds []*chain.Round) {
	for _, round := range rounds {
		for _, hash := range ListCommitteeHashes(&round.Header) {
			require.NoError(m.t, m.store.PutCommittee(m.Committees[hash]))
		}
	}
}

func (m *model) addRounds(rounds ...*chain.Round) {
	for _, round := range rounds {
		index := round.Header.Height / 2
		if m.expected.stored[index] == nil {
			m.expected.stored[index] = round
		}
		if index > uint64(len(m.expected.branch)) {
			m.expected.branch = m.rounds[:index]
		}
	}
}

func (m *model) truncateDroppedRounds() bool {
	branch, baseIndex := m.expected.branch, 0
	for baseIndex < min(len(branch), len(m.rounds)) && branch[baseIndex] == m.rounds[baseIndex] {
		baseIndex++
	}
	if baseIndex == len(branch) {
		return false
	}
	for ; baseIndex > 0; baseIndex-- {
		if _, err := m.store.RoundAtHeight(2 * uint64(baseIndex)); err == nil {
			break
		}
		require.Error(m.t, m.store.Truncate(2*uint64(baseIndex)))
	}
	return m.apply(fmt.Sprint("Truncate to height ", 2*baseIndex), func() error {
		m.expected.branch = branch[:baseIndex]
		for index, round := range m.expected.stored {
			if index <= uint64(baseIndex) {
				continue
			}
			if delete(m.expected.stored, index); round.IsCertified() {
				m.expected.orphans[round.Header.Hash()] = round
			}
		}
		return m.store.Truncate(2 * uint64(baseIndex))
	})
}

func (m *model) appendNextRounds() bool {
	newestIndex := uint64(len(m.expected.branch))
	rounds := m.fetchRounds(newestIndex+1, min(newestIndex+1+m.random.Uint64N(8), uint64(len(m.rounds))))
	return len(rounds) > 0 && m.apply(fmt.Sprint("Append of ", len(rounds)), func() error {
		m.putNamedCommittees(rounds)
		m.addRounds(rounds...)
		return m.store.Append(rounds...)
	})
}

func (m *model) skipToNewest() bool {
	newestIndex := len(m.expected.branch)
	if newestIndex == len(m.rounds) || newestIndex > 0 && m.rounds[len(m.rounds)-1].Header.FormatVersion == chain.Format1 {
		return false
	}
	round := m.rounds[len(m.rounds)-1]
	return m.apply(fmt.Sprint("StartAt or JumpTo height ", round.Header.Height), func() error {
		m.putNamedCommittees([]*chain.Round{round})
		if m.addRounds(round); newestIndex == 0 {
			return m.store.StartAt(round)
		}
		return m.store.JumpTo(round, m.buildProof(round.Header.HistorySize(), uint64(newestIndex-1)))
	})
}

func (m *model) backfillGap() bool {
	gaps := m.store.ListGaps()
	if len(gaps) == 0 {
		return false
	}
	// A batch can reach beyond both ends of its gap.
	gapEnd := gaps[m.random.IntN(len(gaps))].LastHeight / 2
	rounds := m.fetchRounds(gapEnd-m.random.Uint64N(min(gapEnd, 4)), min(gapEnd+m.random.Uint64N(2), uint64(len(m.expected.branch))))
	if _, err := m.store.RoundAtHeight(2*gapEnd + 2); err != nil {
		return false
	}
	return m.apply(fmt.Sprint("Backfill of ", len(rounds), " from height ", rounds[0].Header.Height), func() error {
		m.addRounds(rounds...)
		err := m.store.Backfill(rounds, slices.Collect(maps.Values(m.Committees))...)
		for _, round := range rounds {
			// The store keeps a better certificate from before a crash or a pruning.
			if stored, err := m.store.RoundAtHeight(round.Header.Height); err == nil &&
				!m.expected.stored[round.Header.Height/2].IsCertified() {
				m.expected.stored[round.Header.Height/2] = withCertificate(round, stored.Certificate)
			}
		}
		return err
	})
}

func (m *model) putMissingLeaves() bool {
	start, end := m.store.FindMissingHistory()
	return end > 0 && m.apply(fmt.Sprint("PutHistoryWindow before ", end), func() error {
		return m.store.PutHistoryWindow(end, m.buildWindow(start+m.random.Uint64N(end-start), end))
	})
}

func (m *model) putMissingHandover() bool {
	next, _ := m.store.FindCommitteeWithoutHandover()
	if next == nil {
		return false
	}
	position := slices.IndexFunc(m.rounds, func(round *chain.Round) bool { return round.Header.NextCommitteeHash == next.Hash() })
	return m.apply("PutHandover", func() error {
		return m.store.PutHandover(new(chain.NewCertifiedHeader(m.rounds[position])), m.Committees[next.PreviousHash], next)
	})
}

func (m *model) putOwnCertificate() bool {
	for position, round := range m.expected.branch {
		if stored, err := m.store.RoundAtHeight(round.Header.Height); err == nil && !stored.IsCertified() && m.random.IntN(3) == 0 {
			return m.apply("PutCertificate", func() error {
				m.expected.stored[uint64(position+1)] = round
				return m.store.PutCertificate(&round.Header, &round.Certificate)
			})
		}
	}
	return false
}

func (m *model) putTranscripts() bool {
	positions := []int{len(m.expected.branch) - 1, m.random.IntN(len(m.expected.branch) + 1)}
	return len(m.expected.branch) > 0 && m.apply("PutTranscript", func() error {
		for _, position := range positions {
			if m.expected.stored[uint64(position+1)] == nil {
				continue
			}
			m.expected.transcripts[m.rounds[position].Header.Hash()] = m.transcripts[position]
			if err := m.store.PutTranscript(m.transcripts[position]); err != nil {
				return err
			}
		}
		return nil
	})
}

func (m *model) reopenStore() bool {
	return m.apply("Close and Open", func() error {
		if len(m.rounds) > 4*modelSpanSize {
			m.options.spanSize = modelSpanSize
		}
		m.openWithoutScrub()
		return nil
	})
}

func (m *model) runMaintenance() bool {
	tasks := m.store.listPeriodicTasks()
	task := tasks[m.random.IntN(len(tasks))]
	return m.apply(task.name, func() error { return m.expectPruning(task.run(m.t.Context())) })
}

func (m *model) compactStore() bool {
	return m.apply("Compact", func() error { return m.expectPruning(m.store.Compact(m.t.Context())) })
}

// expectPruning accepts the removal of rounds and transcripts that are past their retention. It returns err.
func (m *model) expectPruning(err error) error {
	for index, round := range m.expected.stored {
		if round.Header.Round < m.store.FirstRetainedRound() && 2*index < m.store.FirstHeight() {
			delete(m.expected.stored, index)
		}
	}
	return err
}

// completeStore checks that the store's own lists of missing data lead to the whole chain.
func (m *model) completeStore() {
	m.recorder = nil
	for m.truncateDroppedRounds(); len(m.store.ListGaps()) > 0 || len(m.expected.branch) < len(m.rounds); {
		_ = m.appendNextRounds() || m.putMissingLeaves() || m.backfillGap()
	}
	require.Len(m.t, m.expected.stored, len(m.rounds))
	m.reopenStore()
	require.NoError(m.t, m.store.FindDamage(m.t.Context()))
	require.Empty(m.t, m.store.ListGaps())
}

// checkCrashes opens what a crash can leave at each point of the operation that led from before to m.expected.
// Sometimes the run continues from one of those images.
func (m *model) checkCrashes(before modelState) {
	points, err := m.recorder.TakeCrashPoints()
	require.NoError(m.t, err)
	options := m.options
	options.skipSyncs()
	for position, point := range points {
		if position == len(points)-1 {
			before = m.expected
		}
		for _, survivalProbability := range []float64{0, 0.5, 1} {
			image := m.t.TempDir()
			require.NoError(m.t, point.WriteImage(image, survivalProbability, m.random))
			m.t.Logf("  crash at point %d of %d, survival probability %v", position+1, len(points), survivalProbability)
			recovered := openIdleStore(m.t, image, options)
			state := m.checkRecoveredStore(recovered, before, m.expected)
			require.NoError(m.t, recovered.Close())
			if !m.isScripted && m.random.IntN(12*len(points)) == 0 {
				m.t.Log("  continuing from that image")
				m.expected = state
				m.openImage(image, true)
				return
			}
			require.NoError(m.t, os.RemoveAll(image))
		}
	}
}

// checkRecoveredStore checks that recovered holds everything that both states hold, and returns its own state.
func (m *model) checkRecoveredStore(recovered *Store, before, after modelState) modelState {
	longer, shorter := before, after
	if len(after.branch) >= len(before.branch) {
		longer, shorter = after, before
	}
	newestIndex := int(recovered.LatestHeight() / 2)
	require.GreaterOrEqual(m.t, newestIndex, len(shorter.branch))
	require.LessOrEqual(m.t, newestIndex, len(longer.branch))

	state := before.clone()
	state.branch, state.stored = longer.branch[:newestIndex], map[uint64]*chain.Round{}
	maps.DeleteFunc(state.transcripts, func(hash chain.Hash, _ *chain.Transcript) bool { return after.transcripts[hash] == nil })
	candidates := maps.Clone(before.stored)
	maps.Copy(candidates, after.stored)
	for index, candidate := range candidates {
		round, err := recovered.RoundAtHeight(2 * index)
		switch previous := before.stored[index]; {
		case err == nil && previous != nil && previous.IsCertified() == round.IsCertified():
			state.stored[index] = previous
		case err == nil:
			state.stored[index] = candidate
		case previous != nil && index <= uint64(newestIndex) && after.stored[index] == nil:
			require.ErrorIs(m.t, err, ErrPruned)
		case previous != nil && index <= uint64(newestIndex):
			require.NoError(m.t, err)
		case previous != nil && previous.IsCertified():
			state.orphans[previous.Header.Hash()] = previous
		}
	}
	m.checkStore(recovered, state, false)
	return state
}
