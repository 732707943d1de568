package report

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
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

// fixture builds the history and the record of a run in which every node serves each round 500 ms after its sample time.
type fixture struct {
	history.History
	// Record is the first of History.Records.
	*record.Record
	// published holds the rounds of the record by number.
	published map[uint64]*chain.Round
	// restartCertificate is that of the last restart.
	restartCertificate chain.Certificate
	plan               *scenario.Plan
	builder            *chaintest.Builder
	market             *market.Market
	// book is nil without accounts.
	book *engine.Book
}

func newFixture(t testing.TB, scenarioSuffix string) *fixture {
	plan, err := scenario.Parse([]byte(scenarioPrefix + scenarioSuffix))
	require.NoError(t, err)
	f := &fixture{plan: plan, builder: chaintest.NewBuilder(memberCount, pairCount, genesisTimeMs)}
	f.Record, f.published = newRecord(f.builder.Tip.Genesis, plan), map[uint64]*chain.Round{}
	f.Records = []*record.Record{f.Record}
	f.market, err = market.New(plan.NewMarketConfig(time.UnixMilli(genesisTimeMs)))
	require.NoError(t, err)
	f.Runs = []*history.Run{{FormatVersion: history.FormatVersion, Scenario: plan.Text, GenesisTimeMs: genesisTimeMs, HostCount: 1,
		CommitteeHashes: []chain.Hash{f.builder.Tip.Committee.Hash()}, Nodes: plan.Committees[0].Members}}
	if plan.Load.Accounts > 0 {
		f.book, err = GenerateBook(plan, f.market, time.UnixMilli(genesisTimeMs))
		require.NoError(t, err)
	}
	f.Usages = []*history.Usage{{Stamp: record.Stamp{Node: 1}, PeakRSSBytes: 1e6}}
	for index := range plan.Faults {
		f.Effects = append(f.Effects, &history.Effect{Fault: index, Count: 1})
	}
	return f
}

func encode(value any) string {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(text)
}

func getName(node int) string { return fmt.Sprint("member-", node) }

// newRecord returns a record that has only the end of the run.
func newRecord(genesis *chain.Genesis, plan *scenario.Plan) *record.Record {
	result := &record.Record{Events: []*record.Event{{Kind: record.End, ReceivedMs: genesisTimeMs + plan.GetEnd().Milliseconds()}}}
	if err := json.Unmarshal([]byte(encode(genesis)), &result.Genesis); err != nil {
		panic(err)
	}
	for node := range plan.NodeCount() {
		result.Nodes = append(result.Nodes, record.Node{Name: getName(node)})
	}
	return result
}

func setTime(event *record.Event, at time.Duration) {
	event.SetTimes(time.UnixMilli(genesisTimeMs).Add(at), time.UnixMilli(genesisTimeMs).Add(at))
}

func delayEvent(event *record.Event, delay time.Duration) {
	event.SetTimes(event.GetSentTime().Add(delay), event.GetReceivedTime().Add(delay))
}

// addEvent records a successful request that is answered at time at with body.
func (f *fixture) addEvent(event record.Event, at time.Duration, body any) *record.Event {
	event.StatusCode = http.StatusOK
	setTime(&event, at)
	event.SetBody([]byte(encode(body)))
	f.Events = append(f.Events, &event)
	return &event
}

// addFinalAnswer records the answer of node 0 about round, after the run.
func (f *fixture) addFinalAnswer(kind record.Kind, round uint64, body any) *record.Event {
	return f.addEvent(record.Event{Kind: kind, Node: getName(0), Round: int64(round)}, f.plan.GetEnd()+time.Second, body)
}

func (f *fixture) removeEvents(isRemoved func(*record.Event) bool) {
	f.Events = slices.DeleteFunc(f.Events, isRemoved)
}

// removeRound removes the events of the given kinds about round.
func (f *fixture) removeRound(round int64, kinds ...record.Kind) {
	f.removeEvents(func(event *record.Event) bool { return event.Round == round && slices.Contains(kinds, event.Kind) })
}

func getTime(round uint64, milliseconds time.Duration) time.Duration {
	return time.Duration(round)*time.Second + milliseconds*time.Millisecond
}

// buildRound returns the next round, in which members report the true prices unless options say otherwise.
func (f *fixture) buildRound(options chaintest.Options) (*chain.Round, *chain.Transcript) {
	if options.Price == nil {
		truth := f.market.TruePrices(time.UnixMilli(f.builder.Tip.Genesis.SampleTimeMs(max(options.Round, f.builder.Tip.Header.Round+1))))
		options.Price = func(member, pair int) chain.Price { return truth[pair] + chain.Price(member) }
	}
	return f.builder.Extend(options)
}

// publishRounds records the rounds up to last.
func (f *fixture) publishRounds(last uint64, options chaintest.Options) *fixture {
	for f.builder.Tip.Header.Round < last {
		f.publishRound(f.buildRound(options))
	}
	return f
}

// publishAlteredRound records the run with a last round that alter has changed, and that a quorum has then certified.
func (f *fixture) publishAlteredRound(options chaintest.Options, alter func(*chain.Round)) {
	round, transcript := f.publishRounds(roundCount-1, chaintest.Options{}).buildRound(options)
	alter(round)
	round.Header.ResultsRoot = chain.NewResultTree(chain.FormatVersion, f.builder.Tip.Committee, round.Results).Root()
	round.Certificate, round.Frontier = f.builder.Certify(&round.Header, chain.Finalize, memberCount-1), nil
	f.publishRound(round, transcript)
}

func describeRound(round *chain.Round) *schema.Round {
	return schema.NewRound(round, chaintest.NewPairs(pairCount))
}

// publishRound records round and its traces. Members sample at the scheduled time, and their traces show no abstention.
func (f *fixture) publishRound(round *chain.Round, transcript *chain.Transcript) {
	header := &round.Header
	f.published[header.Round] = round
	f.addFinalAnswer(record.Numbered, header.Round, describeRound(round))
	f.addFinalAnswer(record.Reveals, header.Round, schema.NewTranscript(transcript))
	f.remarginBook(round)
	for _, commit := range transcript.Seal.Commits {
		f.Reports = append(f.Reports, &record.Report{Stamp: record.Stamp{Node: commit.Member, At: getTime(header.Round, 0)},
			Height: header.Height - 1, Round: header.Round, Commit: record.NewDigest(commit.Digest)})
	}
	receipt := record.ReceiptBody{Round: int64(header.Round), PreviousRound: int64(header.PreviousRound), Hash: proof.Hash(header.Hash())}
	for node := range memberCount {
		stamp := func(milliseconds time.Duration) record.Stamp {
			return record.Stamp{Node: node, At: getTime(header.Round, milliseconds)}
		}
		f.Steps = append(f.Steps,
			&record.Step{Stamp: stamp(100), Height: header.Height - 1, Kind: string(replica.EventFreeze),
				Received: slices.Clone(proof.Bytes(header.Sealed))},
			&record.Step{Stamp: stamp(200), Height: header.Height - 1, Kind: record.StepFinalize},
			&record.Step{Stamp: stamp(300), Height: header.Height - 1, Kind: record.StepRelease},
			&record.Step{Stamp: stamp(400), Height: header.Height, Kind: string(replica.EventFreeze),
				Received: slices.Clone(proof.Bytes(header.Counted))})
		f.addEvent(record.Event{Kind: record.Receipt, Node: getName(node), Round: receipt.Round, Verification: 2 * time.Millisecond},
			stamp(500).At, receipt)
	}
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

// findEvents returns the events of kind about round. Receipts are in the order of the nodes.
func (f *fixture) findEvents(kind record.Kind, round int64) []*record.Event {
	return slices.DeleteFunc(slices.Clone(f.Events), func(event *record.Event) bool { return event.Kind != kind || event.Round != round })
}

func (f *fixture) findReceipts(round int64) []*record.Event {
	return f.findEvents(record.Receipt, round)
}

func (f *fixture) findSteps(height uint64, kind string) []*record.Step {
	return slices.DeleteFunc(slices.Clone(f.Steps), func(step *record.Step) bool { return step.Height != height || step.Kind != kind })
}

// addProbe records a request to node 0 for the latest round, which returns round.
func (f *fixture) addProbe(at time.Duration, round uint64) *record.Event {
	return f.addEvent(record.Event{Kind: record.Latest, Node: getName(0)}, at, describeRound(f.published[round]))
}

// addRead records a read through the SDK that returns the price of round, raised by increment.
func (f *fixture) addRead(at time.Duration, round uint64, increment chain.Price) {
	f.addEvent(record.Event{Kind: record.SDKRead, Client: 1}, at,
		record.ReadBody{Pair: "BTC-USD", Round: int64(round), Price: proof.Price(f.published[round].Results[0].Price + increment)})
}

func refuse(event *record.Event, statusCode int) {
	event.StatusCode, event.Certificate = statusCode, ""
}

func (f *fixture) addRestart(node int, at time.Duration, losesDisk bool) {
	for index, state := range []history.ProcessState{history.Killed, history.Started, history.Listening} {
		f.Processes = append(f.Processes, &history.Process{Stamp: record.Stamp{Node: node,
			At: at + time.Duration(index)*10*time.Millisecond}, State: state, LosesDisk: losesDisk})
	}
}

func (f *fixture) check(t *testing.T) *Report {
	t.Helper()
	report, err := Build(&f.History)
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
