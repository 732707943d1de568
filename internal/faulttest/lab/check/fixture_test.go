package check

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/examples/liquidator/engine"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const (
	memberCount, pairCount, roundCount = 6, 3, 12
	genesisTimeMs                      = 1_800_000_000_000
	scenarioPrefix                     = "rounds = 12\n[network]\nvalidators = 6\ngateways = 0\npairs = 3\nperiod = " +
		"\"1s\"\nepoch_rounds = 4\n"
)

// fixture builds the history of a run in which every node serves each round 500 ms after its sample time.
type fixture struct {
	history.History
	plan    *scenario.Plan
	builder *chaintest.Builder
	market  *market.Market
	// book is nil without accounts.
	book *engine.Book
}

func newFixture(t testing.TB, scenarioSuffix string) *fixture {
	plan, err := scenario.Parse([]byte(scenarioPrefix + scenarioSuffix))
	require.NoError(t, err)
	f := &fixture{plan: plan, builder: chaintest.NewBuilder(memberCount, pairCount, genesisTimeMs)}
	f.market, err = market.New(plan.NewMarketConfig(time.UnixMilli(genesisTimeMs)))
	require.NoError(t, err)
	f.Runs = []*history.Run{{FormatVersion: history.FormatVersion, Scenario: plan.Text, GenesisTimeMs: genesisTimeMs, HostCount: 1,
		CommitteeHashes: []chain.Hash{f.builder.Tip.Committee.Hash()}, Nodes: plan.Committees[0].Members}}
	if plan.Load.Accounts > 0 {
		f.book, err = GenerateBook(plan, f.market, time.UnixMilli(genesisTimeMs))
		require.NoError(t, err)
	}
	f.Usages = []*history.Usage{{Stamp: history.Stamp{Node: 1}, PeakRSSBytes: 1e6}}
	for index := range plan.Faults {
		f.Effects = append(f.Effects, &history.Effect{Fault: index, Count: 1})
	}
	return f
}

func getTime(round uint64, milliseconds time.Duration) time.Duration {
	return time.Duration(round)*time.Second + milliseconds*time.Millisecond
}

// buildRound returns the next round, in which members report the true prices unless options say otherwise.
func (f *fixture) buildRound(options chaintest.Options) AuditInput {
	if options.Price == nil {
		truth := f.market.TruePrices(time.UnixMilli(f.builder.Tip.Genesis.SampleTimeMs(max(options.Round, f.builder.Tip.Header.Round+1))))
		options.Price = func(member, pair int) chain.Price { return truth[pair] + chain.Price(member) }
	}
	committee := f.builder.Tip.Committee
	round, transcript := f.builder.Extend(options)
	return AuditInput{Round: round, Transcript: transcript, Committee: committee, Members: f.plan.Committees[0].Members}
}

// publishRounds records the rounds up to last. Members sample at the scheduled time and never abstain.
func (f *fixture) publishRounds(last uint64, options chaintest.Options) *fixture {
	for f.builder.Tip.Header.Round < last {
		input := f.buildRound(options)
		header := &input.Round.Header
		f.Audits = append(f.Audits, AuditRound(f.plan, input))
		f.remarginBook(input.Round)
		for _, commit := range input.Transcript.Seal.Commits {
			f.Reports = append(f.Reports, &history.Report{Stamp: history.Stamp{Node: commit.Member, At: getTime(header.Round, 0)},
				Height: header.Height - 1, Round: header.Round, Commit: history.NewDigest(commit.Digest)})
		}
		for node := range memberCount {
			stamp := func(milliseconds time.Duration) history.Stamp {
				return history.Stamp{Node: node, At: getTime(header.Round, milliseconds)}
			}
			f.Steps = append(f.Steps,
				&history.Step{Stamp: stamp(100), Height: header.Height - 1, Kind: string(replica.EventFreeze),
					Received: slices.Clone(header.Sealed)},
				&history.Step{Stamp: stamp(200), Height: header.Height - 1, Kind: history.StepFinalize},
				&history.Step{Stamp: stamp(300), Height: header.Height - 1, Kind: history.StepRelease},
				&history.Step{Stamp: stamp(400), Height: header.Height, Kind: string(replica.EventFreeze),
					Received: slices.Clone(header.Counted)})
			f.Receipts = append(f.Receipts,
				&history.Receipt{Stamp: stamp(500), Round: header.Round, SkippedCount: header.Round - header.PreviousRound - 1,
					Hash: history.NewDigest(header.Hash()), Verification: 2 * time.Millisecond})
		}
	}
	return f
}

func (f *fixture) remarginBook(round *chain.Round) {
	if f.book == nil {
		return
	}
	result, err := f.book.Remargin(engine.NewRound(round.Header.Round, f.market.Pairs(), round.Results))
	if err != nil {
		panic(err)
	}
	f.Remargins = append(f.Remargins, &history.Remargin{Round: round.Header.Round, Liquidated: history.DigestAccounts(result.Liquidated)})
}

func (f *fixture) publishRest() *fixture { return f.publishRounds(roundCount, chaintest.Options{}) }

func (f *fixture) findReceipts(round uint64) []*history.Receipt {
	return slices.DeleteFunc(slices.Clone(f.Receipts), func(receipt *history.Receipt) bool { return receipt.Round != round })
}

func (f *fixture) findSteps(height uint64, kind string) []*history.Step {
	return slices.DeleteFunc(slices.Clone(f.Steps), func(step *history.Step) bool { return step.Height != height || step.Kind != kind })
}

// addRead records a probe of node 0 that returns round.
func (f *fixture) addRead(at time.Duration, round uint64) *history.Read {
	audit := f.Audits[round-1]
	read := &history.Read{Stamp: history.Stamp{At: at}, Latency: time.Millisecond, Round: round,
		Hash: history.NewDigest(audit.Header.Hash()), Price: audit.Prices[0]}
	f.Reads = append(f.Reads, read)
	return read
}

func (f *fixture) addRestart(node int, at time.Duration, losesDisk bool) {
	for index, state := range []history.ProcessState{history.Killed, history.Started, history.Listening} {
		f.Processes = append(f.Processes, &history.Process{Stamp: history.Stamp{Node: node,
			At: at + time.Duration(index)*10*time.Millisecond}, State: state, LosesDisk: losesDisk})
	}
}

func (f *fixture) check(t *testing.T) *Report {
	t.Helper()
	report, err := Check(&f.History)
	require.NoError(t, err)
	return report
}

func newBitmap(members ...int) chain.Bitmap {
	bitmap := chain.NewBitmap(memberCount)
	for _, member := range members {
		bitmap.Set(member)
	}
	return bitmap
}
