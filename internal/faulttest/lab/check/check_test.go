package check

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const (
	// twoThirdsPartition leaves no quorum from 3.9 s to 6.9 s.
	twoThirdsPartition = "[[fault]]\nround = 4\noffset = \"-100ms\"\nduration = \"3s\"\nkind = \"partition\"\nsides = [{ ids = " +
		"[0, 1, 2, 3] }]\n"
	byzantineMember = "[[fault]]\nround = 1\nkind = \"byzantine\"\nbehaviors = [\"equivocate\"]\nselect = { ids = [5] }\n"
	oppositeClocks  = "[[fault]]\nround = 1\nkind = \"clock_skew\"\nmin = \"15s\"\nmax = \"15s\"\nselect = { ids = [0, 1, 2] }\n" +
		"[[fault]]\nround = 1\nkind = \"clock_skew\"\nmin = \"-15s\"\nmax = \"-15s\"\nselect = { ids = [3, 4, 5] }"
	fastClock = "[[fault]]\nround = 1\nkind = \"clock_skew\"\nmin = \"1200ms\"\nmax = \"1200ms\"\nselect = { ids = [2] }"
)

// skipRounds jumps from round 3 to round next.
func (f *fixture) skipRounds(next uint64) {
	f.publishRounds(3, chaintest.Options{}).publishRounds(next, chaintest.Options{Round: next}).publishRest()
}

func (f *fixture) publishOneRound(options chaintest.Options) *fixture {
	return f.publishRounds(1, options).publishRest()
}

func (f *fixture) addEvidence(member int, failure string) {
	f.Evidence = append(f.Evidence,
		&history.Evidence{CommitteeHash: f.Runs[0].CommitteeHashes[0], Height: 9, Member: member, Error: failure})
}

func omitEntry(height uint64, options chaintest.Options, witnessCount int) func(*fixture) {
	return func(f *fixture) {
		for _, step := range f.publishOneRound(options).findSteps(height, "freeze")[:witnessCount] {
			step.Received.Set(5)
		}
	}
}

// omitEntryBesideAdopters lets an omitted commit reach the first two members. The first adopterCount after the first
// adopt the announced sets.
func omitEntryBesideAdopters(adopterCount int) func(*fixture) {
	return func(f *fixture) {
		omitEntry(1, chaintest.Options{Absent: newBitmap(5)}, 2)(f)
		for _, step := range f.findSteps(1, "freeze")[1:][:adopterCount] {
			step.Detail = "announced"
		}
	}
}

func delayFinalizeVotes(count int) func(*fixture) {
	return func(f *fixture) {
		for _, step := range f.publishRest().findSteps(5, history.StepFinalize)[:count] {
			step.At = getTime(3, 301)
		}
	}
}

func forgeRound(f *fixture) {
	f.publishRest()
	f.Receipts = append(f.Receipts, &history.Receipt{Stamp: history.Stamp{Node: 5, At: time.Minute}, Error: "bad"})
}

func delayRound(f *fixture) {
	for _, receipt := range f.publishRest().findReceipts(5) {
		receipt.At = getTime(6, 1)
	}
}

// delayReceipts makes nodes serve round 5 just after its deadline.
func delayReceipts(nodes ...int) func(*fixture) {
	return func(f *fixture) {
		for _, receipt := range f.publishRest().findReceipts(5) {
			if slices.Contains(nodes, receipt.Node) {
				receipt.At = getTime(6, 1)
			}
		}
	}
}

// restartMember restarts node 5 after round 2, and leaves it out of the rounds up to lastAbsentRound.
func restartMember(lastAbsentRound uint64) func(*fixture) {
	return func(f *fixture) {
		f.publishRounds(2, chaintest.Options{}).publishRounds(lastAbsentRound, chaintest.Options{Absent: newBitmap(5)}).publishRest()
		f.addRestart(5, getTime(2, 600), false)
	}
}

func regressAfterRestart(losesDisk bool) func(*fixture) {
	return func(f *fixture) {
		f.publishRest().addRestart(0, getTime(5, 600), losesDisk)
		f.addRead(getTime(5, 900), 4)
	}
}

// restartAndAnswer restarts at round 6 from round 3, and resumes with round 8. Node 0 then answers code for round.
func restartAndAnswer(round uint64, code string) func(*fixture) {
	return func(f *fixture) {
		f.publishRounds(3, chaintest.Options{}).builder.Restart(6)
		f.skipRounds(8)
		f.Absences = append(f.Absences, &history.Absence{Round: round, Code: code})
	}
}

func abstainOnPair(_, pair int) chain.Price { return chain.Price(pair) }

// Each mutated history must break exactly the named invariant, and its legitimate neighbor none.
func TestMutatedHistories(t *testing.T) {
	for name, test := range map[string]struct {
		expected, scenario string
		mutate             func(*fixture)
	}{
		"healthy":               {"", "", func(f *fixture) { f.publishRest().addRead(getTime(3, 600), 3) }},
		"two hashes":            {agreement, "", func(f *fixture) { f.publishRest().findReceipts(3)[4].Hash = "00" }},
		"read of other price":   {agreement, "", func(f *fixture) { f.publishRest().addRead(getTime(3, 600), 3).Price++ }},
		"honest node forges":    {agreement, "", forgeRound},
		"Byzantine node forges": {"", byzantineMember, forgeRound},
		"failed audit": {validity, "", func(f *fixture) {
			f.publishRest().Audits[2].Violations = []history.Violation{{Invariant: validity}}
		}},

		"commit that the member never made": {eligibility, "", func(f *fixture) { f.publishRest().Reports[7].Commit = "00" }},
		"unplanned committee": {eligibility, "", func(f *fixture) {
			f.publishOneRound(chaintest.Options{Approve: f.builder.NewCommittee(0, memberCount, chaintest.NewPairs(pairCount))})
		}},

		"reveal at two thirds of the votes": {secrecy, "", delayFinalizeVotes(2)},
		"reveal at a quorum of the votes":   {"", "", delayFinalizeVotes(1)},

		"votes in two views": {secrecy, "", func(f *fixture) {
			for _, step := range f.publishRest().findSteps(5, history.StepFinalize)[:3] {
				step.Detail = "1"
			}
		}},

		"timestamp after every sample": {freshness, "", func(f *fixture) {
			for _, report := range f.publishRest().Reports[:memberCount] {
				report.At -= 100 * time.Millisecond
			}
		}},
		"member that never counts again": {recovery, "", restartMember(roundCount)},
		"member that counts again":       {"", "", restartMember(7)},
		"memory growth":                  {boundedWork, "", func(f *fixture) { f.publishRest().Usages[0].PeakRSSBytes = 1e9 }},

		"omitted commit":                 {inclusion, "", omitEntry(1, chaintest.Options{Absent: newBitmap(5)}, 2)},
		"omitted reveal":                 {inclusion, "", omitEntry(2, chaintest.Options{Withheld: newBitmap(5)}, 2)},
		"reveal without a sealed commit": {"", "", omitEntry(2, chaintest.Options{Absent: newBitmap(5)}, 2)},
		"reveal that reached few":        {"", "", omitEntry(2, chaintest.Options{Withheld: newBitmap(5)}, 1)},
		"commit that all waiters had":    {inclusion, "", omitEntryBesideAdopters(5)},
		"commit that a waiter lacked":    {"", "", omitEntryBesideAdopters(4)},
		"suppressed price":               {inclusion, "", func(f *fixture) { f.publishOneRound(chaintest.Options{Price: abstainOnPair}) }},

		"lost round":                      {durability, "", func(f *fixture) { f.Audits = f.publishRest().Audits[:roundCount-1] }},
		"regression after a restart":      {durability, "", regressAfterRestart(false)},
		"regression after a loss of disk": {"", "", regressAfterRestart(true)},

		"regression": {order, "", func(f *fixture) { f.publishRest().addRead(getTime(5, 900), 4) }},
		"repeat": {order, "", func(f *fixture) {
			last := f.publishRest().findReceipts(roundCount)[0]
			f.Receipts = append(f.Receipts, last)
		}},
		"unexplained gap": {order, "", func(f *fixture) {
			receipt := *f.publishRest().findReceipts(2)[0]
			receipt.Subscriber, f.Receipts = 1, append(f.Receipts, &receipt)
		}},
		"broken chain": {order, "", func(f *fixture) {
			parent := *f.publishRounds(2, chaintest.Options{}).builder.Tip.Header
			parent.TimestampMs++
			f.builder.Tip.Header = &parent
			f.publishRest()
		}},
		"failed start from genesis": {order, "", func(f *fixture) {
			f.publishRest().Reads = []*history.Read{{IsFromGenesis: true, Error: "bad"}}
		}},

		"round before a restart called skipped": {agreement, twoThirdsPartition, restartAndAnswer(5, "skipped")},
		"round before a restart called unknown": {"", twoThirdsPartition, restartAndAnswer(5, "unknown")},
		"round after a restart called unknown":  {agreement, twoThirdsPartition, restartAndAnswer(6, "unknown")},
		"round after a restart called skipped":  {"", twoThirdsPartition, restartAndAnswer(6, "skipped")},
		"published round called skipped":        {agreement, twoThirdsPartition, restartAndAnswer(2, "skipped")},
		"served round that loses its certificate": {durability, twoThirdsPartition, func(f *fixture) {
			restartAndAnswer(3, "unknown")(f)
			f.Audits[2].IsUncertified = true
		}},
		"uncertified base": {"", strings.Replace(twoThirdsPartition, `"-100ms"`, `"-900ms"`, 1), func(f *fixture) {
			restartAndAnswer(3, "unknown")(f)
			f.Audits[2].IsUncertified = true
			f.Receipts = slices.DeleteFunc(f.Receipts, func(receipt *history.Receipt) bool { return receipt.Round == 3 })
		}},
		"release in an incarnation without votes": {secrecy, "", func(f *fixture) {
			f.publishRest().findSteps(5, history.StepRelease)[0].Incarnation = 3
		}},
		"wrong history root": {order, "", func(f *fixture) {
			header := &f.publishRest().Audits[roundCount-1].Header
			header.HistoryRoot[0]++
			for _, receipt := range f.findReceipts(roundCount) {
				receipt.Hash = history.NewDigest(header.Hash())
			}
		}},
		"uncertain price": {"", "", func(f *fixture) {
			f.publishRounds(2, chaintest.Options{}).publishRounds(4, wideBounds).publishRest()
		}},
		"wrong last priced round": {validity, "", func(f *fixture) {
			unpriced := f.publishRounds(2, chaintest.Options{}).publishRounds(4, wideBounds).publishRest().Audits[3].Unpriced
			unpriced[0] = history.UnpricedResult{Estimate: unpriced[0].Estimate, LastPricedRound: 1}
		}},
		"skipped with clocks 30 periods apart":       {deadline, oppositeClocks, func(f *fixture) { f.skipRounds(5) }},
		"a period late with clocks 30 periods apart": {"", oppositeClocks, delayRound},
		"5 s late with clocks 30 periods apart": {deadline, oppositeClocks, func(f *fixture) {
			f.publishRest().findReceipts(5)[0].At = getTime(10, 1)
		}},
		"engine that liquidates other accounts": {agreement, "[load]\naccounts = 10", func(f *fixture) {
			f.publishRest().Remargins[1].Liquidated = history.DigestAccounts([]int{3})
		}},

		"late round": {deadline, "", delayRound},
		"late round on a slow clock": {"",
			"[[fault]]\nround = 1\nkind = \"clock_skew\"\nmin = \"-500ms\"\nmax = \"-500ms\"\nselect = { ids = [2] }", delayRound},
		"skipped round": {deadline, "", func(f *fixture) { f.skipRounds(5) }},
		"node that stops serving": {deadline, "", func(f *fixture) {
			f.publishRest()
			f.Receipts = slices.DeleteFunc(f.Receipts, func(receipt *history.Receipt) bool { return receipt.Node == 1 })
		}},
		"only the Byzantine node is on time": {deadline, byzantineMember, delayReceipts(0, 1, 2, 3, 4)},
		"one healthy node is late":           {deadline, "", delayReceipts(0)},
		"only the Byzantine node is late":    {"", byzantineMember, delayReceipts(5)},
		"node that is killed before the deadline": {"", "", func(f *fixture) {
			delayReceipts(0)(f)
			f.addRestart(0, getTime(5, 600), false)
		}},
		"nothing published beside one fast clock": {deadline, fastClock, func(*fixture) {}},
		"skipped in a partition":                  {"", twoThirdsPartition, func(f *fixture) { f.skipRounds(8) }},
		"skipped long after the heal":             {deadline, twoThirdsPartition, func(f *fixture) { f.skipRounds(11) }},

		"published in a partition":  {partition, twoThirdsPartition, func(f *fixture) { f.publishRest() }},
		"published across a bridge": {"", twoThirdsPartition + "bridge = { ids = [5] }", func(f *fixture) { f.publishRest() }},
		"unreadable in a partition": {partition, twoThirdsPartition, func(f *fixture) {
			f.skipRounds(8)
			f.addRead(getTime(5, 0), 3).Error = "status 503"
		}},

		"evidence against an honest member":   {evidenceProof, byzantineMember, func(f *fixture) { f.publishRest().addEvidence(4, "") }},
		"evidence that does not verify":       {evidenceProof, byzantineMember, func(f *fixture) { f.publishRest().addEvidence(5, "bad") }},
		"evidence against a Byzantine member": {"", byzantineMember, func(f *fixture) { f.publishRest().addEvidence(5, "") }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.scenario)
			test.mutate(f)
			report := f.check(t)
			require.Equal(t, test.expected == "", report.Passed, "%v %v", report.Violations, report.Failures)
			require.Equal(t, test.expected == "", len(report.Violations) == 0, "%v", report.Failures)
			for _, violation := range report.Violations {
				require.Equal(t, test.expected, violation.Invariant, violation.Detail)
			}
		})
	}
}

func TestIncompleteHistoriesDoNotPass(t *testing.T) {
	deleteSteps := func(kind string) func(*fixture) {
		return func(f *fixture) {
			f.Steps = slices.DeleteFunc(f.Steps, func(step *history.Step) bool { return step.Kind == kind })
		}
	}
	for expected, mutate := range map[string]func(*fixture){
		"secrecy is not shown":      deleteSteps(history.StepRelease),
		"inclusion is not shown":    deleteSteps("freeze"),
		"bounded_work is not shown": func(f *fixture) { f.Usages = nil },
		"deadline is not shown": func(f *fixture) {
			for node := range 2 {
				f.Processes = append(f.Processes, &history.Process{Stamp: history.Stamp{Node: node}, State: history.Started})
			}
		},
		"1 of 2 hosts are missing": func(f *fixture) { f.Audits, f.Runs[0].HostCount = f.Audits[:roundCount-1], 2 },
		"1 reads failed although no fault explains it, the first at 3.6s from node 0": func(f *fixture) {
			f.addRead(getTime(3, 600), 3).Error = "invalid signature"
		},
		"1 reads failed although no fault explains it, the first at 4s from node -1": func(f *fixture) {
			f.Reads = []*history.Read{
				{Stamp: history.Stamp{Node: history.UnknownNode, At: getTime(3, 600)}, Reader: 1, Round: 3, Price: f.Audits[2].Prices[0]},
				{Stamp: history.Stamp{Node: history.UnknownNode, At: getTime(4, 0)}, Reader: 1, Error: "timeout"},
			}
		},
	} {
		f := newFixture(t, "").publishRest()
		mutate(f)
		report := f.check(t)
		require.False(t, report.Passed, expected)
		require.Empty(t, report.Violations, expected)
		require.Contains(t, strings.Join(report.Failures, "\n"), expected)
	}
	report := newFixture(t, "").publishRest().check(t)
	require.True(t, report.Passed)
	require.Equal(t, faultInvariants, report.NotShown)
}

func TestMutatedRounds(t *testing.T) {
	certifyResult := func(change func(*chain.Result)) func(*fixture, *AuditInput) {
		return func(f *fixture, input *AuditInput) {
			change(&input.Round.Results[1])
			input.Round.Header.ResultsRoot = chain.NewResultTree(chain.FormatVersion, input.Committee, input.Round.Results).Root()
			input.Round.Certificate = f.builder.Certify(&input.Round.Header, chain.Finalize, 5)
		}
	}
	raisePrice := func(step chain.Price) func(*fixture, *AuditInput) {
		return certifyResult(func(result *chain.Result) {
			result.Price, result.Estimate = result.Price+step, result.Price+step
		})
	}
	for expected, mutate := range map[string]func(*fixture, *AuditInput){
		"validity: outside the honest":  raisePrice(3),
		"validity: the counted reveals": raisePrice(1),
		"validity: {1000 true}":         certifyResult(func(result *chain.Result) { result.Bounds.Age++ }),
		"validity: pair 1 has result":   certifyResult(func(result *chain.Result) { result.Bounds.Upper++ }),
		"validity: has result {none":    certifyResult(func(result *chain.Result) { *result = chain.Result{Reason: chain.NoSources} }),
		"validity: give {none": func(f *fixture, input *AuditInput) {
			*input = f.buildRound(chaintest.Options{Withheld: newBitmap(0, 5)})
			price := input.Transcript.Reveals[1].Prices[1]
			certifyResult(func(result *chain.Result) {
				*result = chain.Result{Price: price, Low: price, High: price, CountedWeight: 4, Estimate: price}
			})(f, input)
		},
		"eligibility: does not open":           func(_ *fixture, input *AuditInput) { input.Transcript.Reveals[2].Prices[0]++ },
		"eligibility: without a sealed commit": func(_ *fixture, input *AuditInput) { input.Transcript.Reveals[2].Member = memberCount },
		"eligibility: 5 have a reveal": func(_ *fixture, input *AuditInput) {
			input.Transcript.Reveals = input.Transcript.Reveals[1:]
		},
		"eligibility: the served seal": func(_ *fixture, input *AuditInput) { input.Transcript.Seal.Commits[0].Round++ },
		"eligibility: sealed bit of member 5": func(f *fixture, input *AuditInput) {
			*input = f.buildRound(chaintest.Options{Withheld: newBitmap(5)})
			input.Round.Header.Sealed = slices.Clone(input.Round.Header.Counted)
			input.Round.Certificate = f.builder.Certify(&input.Round.Header, chain.Finalize, memberCount)
		},
		"durability: has weight 4 of 6": func(f *fixture, input *AuditInput) {
			input.Round.Certificate = f.builder.Certify(&input.Round.Header, chain.Finalize, 4)
		},
	} {
		f := newFixture(t, byzantineMember)
		input := f.buildRound(chaintest.Options{})
		require.Empty(t, AuditRound(f.plan, input).Violations)
		mutate(f, &input)
		violations := AuditRound(f.plan, input).Violations
		require.Len(t, violations, 1, expected)
		invariant, detail, _ := strings.Cut(expected, ": ")
		require.Equal(t, invariant, violations[0].Invariant)
		require.Contains(t, violations[0].Detail, detail)
	}
}

func TestMeasurements(t *testing.T) {
	f := newFixture(t, twoThirdsPartition)
	f.publishRounds(1, chaintest.Options{Absent: newBitmap(5)}).skipRounds(8)
	f.findReceipts(2)[3].At += 200 * time.Millisecond
	f.Reports[6].At += 40 * time.Millisecond
	for round := range uint64(roundCount) {
		f.Usages = append(f.Usages, &history.Usage{Stamp: history.Stamp{At: getTime(round, 700)},
			CPUMicros: 900_000 + 30_000*int64(round), SentBytes: 500 * int64(round), PeakRSSBytes: 7e6})
	}
	report := f.check(t)
	require.True(t, report.Passed)
	require.Equal(t, []int{8, 4, 6}, []int{report.RoundsPublished, report.RoundsSkipped, report.RoundsDue})
	require.Equal(t, Distribution{502, 502, 702, 702, 36}, report.PriceAgeMs)
	require.Equal(t, []float64{1600, 0.8333, 40, 30, 500, 7}, []float64{report.RecoveryMs, report.CountedHonestWeightFraction.Min,
		report.SamplingSpreadMs.Max, report.CPUMsPerRound.P50, report.SentBytesPerRound.P50, report.PeakRSSMB.Max})
	require.Less(t, report.PriceErrorBps.Max, 0.01)
}

func TestWrongPricesAreMeasured(t *testing.T) {
	f := newFixture(t,
		"[load]\naccounts = 1000\n[[fault]]\nround = 2\nkind = \"vendor_freeze\"\nvendors = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]\n")
	f.publishRounds(1, chaintest.Options{Price: abstainOnPair}).publishRest()
	report := f.check(t)
	require.Greater(t, report.PriceErrorBps.Max, 9999.0)
	require.Positive(t, report.WrongfulLiquidations)
	require.Equal(t, []float64{1.0 / 36, 1.0 / 36}, []float64{report.NoPriceFraction, report.AvoidableNoPriceFraction})
	require.Equal(t, 10*pairCount, report.FrozenPricesPublished)
}

func TestOnlyARecentStepOfAStreamExcusesAMissingPrice(t *testing.T) {
	const scenarioFormat = `[market]
model = "book"
streams = true
vendors = 5
sources_per_validator = 5
max_quiet_ms = 200
[[fault]]
round = 4
offset = %q
kind = "vendor_bias"
vendors = [0]
bias_bps = %d
`
	for name, test := range map[string]struct {
		offset      string
		biasBps     int
		isAvoidable bool
	}{
		"no later order":  {"-250ms", 300, false},
		"later orders":    {"-1900ms", 300, true},
		"an agreed price": {"-250ms", 10, true},
		"an outlier":      {"-250ms", 90_000, true},
	} {
		f := newFixture(t, fmt.Sprintf(scenarioFormat, test.offset, test.biasBps))
		f.publishRounds(3, chaintest.Options{}).publishRounds(4, chaintest.Options{Price: abstainOnPair}).publishRest()
		report := f.check(t)
		require.Positive(t, report.NoPriceFraction, name)
		require.Equal(t, test.isAvoidable, report.AvoidableNoPriceFraction > 0, name)
	}
}

func TestDispersionExcusesNoWrongfulLiquidation(t *testing.T) {
	const dispersion = `[load]
accounts = 100000
[[fault]]
round = 1
kind = "vendor_dispersion"
vendors = [0, 1, 2]
spread_bps = 2000
`
	for priceFactor, isOutsideRange := range map[float64]bool{0.95: false, 0.7: true} {
		f := newFixture(t, dispersion)
		f.publishRounds(roundCount, chaintest.Options{Price: func(_, pair int) chain.Price {
			truth := f.market.TruePrices(time.UnixMilli(genesisTimeMs))[pair]
			if pair > 0 {
				return truth
			}
			price, err := chain.ParsePrice(fmt.Sprintf("%.2f", priceFactor*truth.Float64()))
			require.NoError(t, err)
			return price
		}})
		report := f.check(t)
		require.Positive(t, report.WrongfulLiquidations)
		require.Equal(t, isOutsideRange, report.WrongfulAtEveryVenue > 0, "factor %g", priceFactor)
	}
}

func TestFailuresBesidesViolations(t *testing.T) {
	f := newFixture(t, byzantineMember+"[expect]\n\"price_age_ms.p99\" = 501\nviolations = 0\n[expect_min]\nhandovers = 1\n").publishRest()
	f.Effects, f.Audits[0].Commits = nil, nil
	f.Processes = []*history.Process{{Stamp: history.Stamp{Node: 5, At: time.Second}, State: history.Exited, Detail: "exit status 2"}}
	report := f.check(t)
	require.Empty(t, report.Violations)
	require.False(t, report.Passed)
	require.Equal(t, []string{"no node served the reveals of 1 rounds, so validity and eligibility are unchecked for them",
		"fault[0] (byzantine) never took effect",
		"node 5 exited at 1s: exit status 2", "price_age_ms.p99 is 502, expected at most 501", "handovers is 0, expected at least 1"},
		report.Failures)
	require.ErrorContains(t, ValidateExpectations(newFixture(t, "[expect]\n\"price_age_ms.p98\" = 1").plan), `expect."price_age_ms.p98"`)
}

func FuzzCheck(f *testing.F) {
	base := newFixture(f, twoThirdsPartition).publishRounds(2, chaintest.Options{})
	for _, event := range []history.Event{{Audit: base.Audits[0]}, {Step: base.Steps[0]}, {Receipt: base.Receipts[0]},
		{Report: base.Reports[0]}, {Read: base.addRead(0, 1)},
		{Evidence: &history.Evidence{}}, {Usage: &history.Usage{}}, {Process: &history.Process{State: history.Killed}}} {
		line, err := json.Marshal(event)
		require.NoError(f, err)
		f.Add(line)
	}
	f.Fuzz(func(_ *testing.T, lines []byte) {
		h := base.History
		if h.Decode(bytes.NewReader(lines)) != nil {
			return
		}
		if report, err := Check(&h); err == nil {
			report.WriteSummary(io.Discard)
		}
	})
}
