package verify

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

// verifyFixture passes the fixture through the record format.
func verifyFixture(t *testing.T, f *fixture) *Report {
	t.Helper()
	var buffer bytes.Buffer
	writer, err := record.NewWriter(&buffer, f.Setup)
	require.NoError(t, err)
	for _, event := range f.Events {
		writer.Append(event)
	}
	require.NoError(t, writer.Close())
	decoded, err := record.Read(&buffer)
	require.NoError(t, err)
	require.Equal(t, f.Events, decoded.Events)
	report, err := Run([]*record.Record{decoded}, &f.timeline)
	require.NoError(t, err)
	return report
}

func editResult(round int64, result proof.Result) defects {
	return defects{editResults: func(current int64, results []proof.Result) {
		if current == round {
			results[0] = result
		}
	}}
}

func editReports(round int64, price proof.Price) defects {
	return defects{editReveal: func(current int64, reveal *proof.Reveal) {
		if current == round {
			reveal.Prices[0] = price
		}
	}}
}

// delaySample makes member b sample late in round 2, by its own clock.
func delaySample(delayMs int64) defects {
	return defects{editReveal: func(round int64, reveal *proof.Reveal) {
		if round == 2 && reveal.MemberIndex == 1 {
			reveal.SampledAtMs += delayMs
		}
	}}
}

func stepClock(offsetMs int64) func(*fixture) {
	return func(f *fixture) {
		addFault(f, Clock, Interval{getTime(1, 400), getTime(2, 500)}, "b")
		f.timeline.Faults[len(f.timeline.Faults)-1].ClockOffsetMs = offsetMs
	}
}

var leakedSalt = deriveSalt("b", 2)

func addToken(node, source, token string) func(*fixture) {
	return func(f *fixture) {
		f.timeline.Outputs = append(f.timeline.Outputs, Output{Node: node, Source: source, Tokens: []string{token}})
	}
}

func failProbe(promise string) func(*fixture) {
	return func(f *fixture) {
		f.timeline.Probes = append(f.timeline.Probes, Probe{Promise: promise, Node: "a", Error: "failed"})
	}
}

func buildResult(price proof.Price) proof.Result {
	return proof.Result{Price: price, Low: price, High: price, CountedWeight: 4, Estimate: price}.WithBounds(proof.Bounds{})
}

func replaceText(event *record.Event, old, replacement string) {
	event.Body = strings.Replace(event.Body, old, replacement, 1)
}

func addEvidence(f *fixture, signer string) {
	parent := f.Genesis.BuildHeader()
	evidence := proof.Evidence{CommitteeHash: parent.NextCommitteeHash, Height: 1, Commits: []proof.Commit{
		signCommit(signer, parent, proof.Commit{Round: 1}), signCommit(signer, parent, proof.Commit{Round: 2}),
	}}
	f.find(record.Evidence, 0).Body = `{"evidence": [` + encode(evidence) + `]}`
}

func addFault(f *fixture, effect Effect, interval Interval, nodes ...string) {
	f.timeline.Faults = append(f.timeline.Faults, Fault{Name: "added", Effect: effect, Nodes: nodes, Possible: interval, Certain: interval})
}

func delayRound(f *fixture, round int64) {
	for _, event := range f.Events {
		if event.ReceivedMs > getTime(round, 0) && event.ReceivedMs < getTime(round+1, 0) {
			event.ReceivedMs = getTime(round+1, 1)
		}
	}
}

// delayStream makes the recorder's stream of node deliver round 2 just after its deadline.
func delayStream(f *fixture, node string) {
	for _, event := range f.Events {
		if event.Kind == record.Stream && event.Node == node && event.Path == "2" {
			event.ReceivedMs = getTime(3, 1)
		}
	}
}

func shiftTimestamp(round, offsetMs int64) func(*proof.Header) {
	return func(header *proof.Header) {
		if header.Round == round {
			header.TimestampMs += offsetMs
		}
	}
}

func removeRound(f *fixture, round int) {
	f.Events = slices.DeleteFunc(f.Events, func(event *record.Event) bool { return event.Path == strconv.Itoa(round) })
}

func refuse(event *record.Event, statusCode int, body string) {
	event.StatusCode, event.Body, event.Certificate = statusCode, body, ""
}

func addGap(round int64, code string) func(*fixture) {
	return func(f *fixture) {
		f.add(record.Event{Kind: record.Numbered, Node: "a", Round: round})
		refuse(f.Events[len(f.Events)-1], http.StatusGone, fmt.Sprintf(`{"error": {"code": %q, "next_round": 8}}`, code))
	}
}

func TestGapsAroundARestartAreAccepted(t *testing.T) {
	f := buildFixture(defects{})
	for round, code := range map[int64]string{3: "unknown", restartRound - 1: "unknown", restartRound: "skipped"} {
		addGap(round, code)(f)
	}
	require.Empty(t, verifyFixture(t, f).ListViolated())
}

// markStaleAfterRestart restarts node a after round 2. It then reports state, and serves that round as stale.
func markStaleAfterRestart(f *fixture, state string) {
	addFault(f, Down, Interval{getTime(2, 110), getTime(2, 120)}, "a")
	f.add(record.Event{Kind: record.Status, Node: "a", SentMs: getTime(2, 150), ReceivedMs: getTime(2, 151),
		Body: `{"state": "` + state + `"}`})
	f.find(record.Latest, 2).IsStale = true
}

// addTracedReport traces a report of member a for round 2, offsetMs after the sample time and with another commit than the sealed one.
func addTracedReport(offsetMs int64) func(*fixture) {
	return func(f *fixture) {
		f.timeline.Reports = []*record.Report{{Stamp: record.Stamp{At: convertToDuration(2*periodMs + offsetMs)}, Height: 3, Round: 2}}
	}
}

// traceTimelyCommits lets members a and b freeze the commits of all members in round, which must precede the skipped rounds.
func traceTimelyCommits(f *fixture, round uint64) {
	for node := range 2 {
		f.timeline.Steps = append(f.timeline.Steps,
			&record.Step{Stamp: record.Stamp{Node: node}, Height: 2*round - 1, Kind: record.StepFreeze, Received: proof.Bytes{0b1111}})
	}
}

var mutatedRecords = []struct {
	promise, name string
	defects       defects
	mutate        func(f *fixture)
}{
	{promise: "certificate", name: "signers below a quorum", mutate: func(f *fixture) {
		f.find(record.Latest, 2).Certificate = certify(&f.Genesis.Committee, &f.bodies[2].Header, 2)
	}},
	{promise: "certificate", name: "certificate of another round", mutate: func(f *fixture) {
		f.find(record.Latest, 2).Certificate = f.find(record.Latest, 1).Certificate
	}},
	{promise: "certificate", name: "changed price", mutate: func(f *fixture) {
		replaceText(f.find(record.Latest, 2), `"100.00001"`, `"101"`)
	}},
	{promise: "certificate", name: "changed price of one pair", mutate: func(f *fixture) {
		body := roundBody{Header: f.bodies[2].Header, Hash: f.bodies[2].Hash,
			pairResult: pairResult{"BTC-USD", "priced", buildResult(truePrice)}}
		f.find(record.Latest, 2).Body = encode(body)
	}},
	{promise: "agreement", name: "fork", mutate: func(f *fixture) {
		f.add(*buildFixture(editReports(2, truePrice)).find(record.Numbered, 2))
	}},
	{promise: "agreement", name: "published round called skipped", mutate: func(f *fixture) {
		refuse(f.find(record.Numbered, 2), http.StatusGone, `{"error": {"code": "skipped", "next_round": 3}}`)
	}},
	{promise: "agreement", name: "round before a restart called skipped", mutate: addGap(5, "skipped")},
	{promise: "agreement", name: "round after a restart called unknown", mutate: addGap(restartRound, "unknown")},
	{promise: "agreement", name: "round before the base called unknown", mutate: addGap(2, "unknown")},
	{promise: "certificate", name: "changed bound", mutate: func(f *fixture) {
		replaceText(f.find(record.Latest, 2), `"upper_bound":"100.01002"`, `"upper_bound":"100.01"`)
	}},
	{promise: "certificate", name: "certified round without prices", mutate: func(f *fixture) {
		f.find(record.Latest, 2).Body = encode(roundBody{Header: f.bodies[2].Header, Hash: f.bodies[2].Hash, Prices: []pairResult{}})
	}},
	{promise: "history", name: "another root", defects: defects{editHeader: func(header *proof.Header) {
		if header.Round == 9 {
			header.HistoryRoot[0]++
		}
	}}},
	{promise: "history", name: "older last priced round",
		defects: editResult(roundCount, proof.Result{Reason: "no_sources", LastPricedRound: roundCount - 2})},
	{promise: "median", name: "narrower bounds than the reveals give", defects: editResult(2,
		proof.Result{Price: truePrice + 1, Estimate: truePrice + 1, Low: truePrice + 1, High: truePrice + 2, CountedWeight: 4}.
			WithBounds(proof.Bounds{}))},
	{promise: "validity", name: "uncertain estimate above all reveals",
		defects: editResult(2, proof.Result{Estimate: truePrice + 4, Reason: "too_uncertain"})},
	{promise: "median", name: "handover without a second approval", defects: defects{
		editReveal: func(round int64, reveal *proof.Reveal) {
			if round == handoverRound {
				reveal.Approvals = nil
			}
		},
		editHeader: func(header *proof.Header) {
			if header.Round == handoverRound {
				header.NextCommitteeHash = buildCommittee(header.CommitteeHash, "a", "b", "c", "e").ComputeHash()
			}
		},
	}},
	{promise: "bounds", name: "bounds 60 bps off", mutate: func(f *fixture) { replaceText(f.find(record.Truth, 2), "100", "99.4") }},
	{promise: "order", name: "stream omits a round", mutate: func(f *fixture) { f.find(record.Stream, 3).Round = 1 }},
	{promise: "order", name: "stream repeats a round", mutate: func(f *fixture) { f.find(record.Stream, 3).Round = 3 }},
	{promise: "order", name: "another round than requested", mutate: func(f *fixture) { f.find(record.Numbered, 3).Round = 2 }},
	{promise: "order", name: "break in the chain", mutate: func(f *fixture) { removeRound(f, 2) }},
	{promise: "eligibility", name: "reveal that opens no commit", mutate: func(f *fixture) {
		replaceText(f.find(record.Reveals, 2), `"100.00003"`, `"100.00004"`)
	}},
	{promise: "eligibility", name: "reveal of a non-member", mutate: func(f *fixture) {
		replaceText(f.find(record.Reveals, 2), `"member_index":3,"salt"`, `"member_index":4,"salt"`)
	}},
	{promise: "eligibility", name: "missing transcript", mutate: func(f *fixture) { f.remove(f.find(record.Reveals, 9)) }},
	{promise: "median", name: "upper median", defects: editResult(2, buildResult(truePrice+2))},
	{promise: "validity", name: "price above all reveals", defects: editResult(2, buildResult(truePrice+4))},
	{promise: "validity", name: "price that only Byzantine members support", defects: editResult(2, buildResult(truePrice+3)),
		mutate: func(f *fixture) {
			addFault(f, Byzantine, Interval{getTime(2, 0), getTime(2, 500)}, "d")
		}},
	{promise: "no-guess", name: "price without reports", defects: editResult(roundCount, buildResult(truePrice))},
	{promise: "no-guess", name: "reports without sources", defects: editReports(roundCount, truePrice)},
	{promise: "durability", name: "round missing from a history", mutate: func(f *fixture) { f.remove(f.find(record.History, 2)) }},
	{promise: "recovery", name: "latest round regresses", mutate: func(f *fixture) {
		event := f.find(record.Latest, 2)
		event.SentMs, event.ReceivedMs = getTime(3, 300), getTime(3, 301)
	}},
	{promise: "recovery", name: "served round is denied", mutate: func(f *fixture) {
		event := f.find(record.Numbered, 2)
		event.Node = "a"
		refuse(event, http.StatusNotFound, "{}")
	}},
	{promise: "deadline", name: "late round", mutate: func(f *fixture) { delayRound(f, 2) }},
	{promise: "deadline", name: "late round with a quarter down", mutate: func(f *fixture) {
		delayRound(f, 2)
		addFault(f, Down, Interval{getTime(2, 0), getTime(3, 0)}, "d")
	}},
	{promise: "deadline", name: "skipped rounds without a fault", mutate: func(f *fixture) { f.timeline.Faults = f.timeline.Faults[1:] }},
	{promise: "deadline", name: "one late member", mutate: func(f *fixture) { delayStream(f, "c") }},
	{promise: "deadline", name: "late gateway", mutate: func(f *fixture) { delayStream(f, "gateway") }},
	{promise: "deadline", name: "late round while the faulty member changes", mutate: func(f *fixture) {
		delayRound(f, 2)
		addFault(f, Degraded, Interval{getTime(2, 0), getTime(2, 500)}, "c")
		addFault(f, Degraded, Interval{getTime(2, 600), getTime(3, 0)}, "d")
	}},
	{promise: "deadline", name: "older round after the deadline, under packet loss", mutate: func(f *fixture) {
		delayStream(f, "c")
		f.timeline.Faults = append(f.timeline.Faults, Fault{Effect: Tolerated, Possible: Interval{0, getTime(3, 0)}, AffectsClients: true})
		late := *f.find(record.Latest, 1)
		late.Node, late.SentMs, late.ReceivedMs = "c", getTime(3, 1), getTime(3, 2)
		f.add(late)
	}},
	{promise: "availability", name: "refusal without a fault", mutate: func(f *fixture) {
		refuse(f.find(record.Latest, 2), http.StatusInternalServerError, "{}")
	}},
	{promise: "timestamp", name: "timestamp after every sample", defects: defects{editHeader: shiftTimestamp(2, 1)}},
	{promise: "median", name: "timestamp that is not the median", defects: defects{editHeader: shiftTimestamp(2, -1)}},
	{promise: "sdk", name: "another price", mutate: func(f *fixture) { replaceText(f.find(record.SDKRead, 2), `"100.00001"`, `"101"`) }},
	{promise: "sdk", name: "error without a fault", mutate: func(f *fixture) { f.find(record.SDKRead, 2).Body = `{"error": "timeout"}` }},
	{promise: "isolation", name: "stalled read", mutate: func(f *fixture) {
		replaceText(f.find(record.SDKRead, 12), `"latency_ms":0`, `"latency_ms":2001`)
	}},
	{promise: "isolation", name: "read of a stale round", mutate: func(f *fixture) {
		f.find(record.SDKRead, 12).Body = f.find(record.SDKRead, 9).Body
	}},
	{promise: "sdk", name: "regression", mutate: func(f *fixture) { f.find(record.SDKRead, 3).Body = f.find(record.SDKRead, 1).Body }},
	{promise: "inclusion", name: "no price although members report one", defects: editResult(2, proof.Result{})},
	{promise: "coverage", name: "abstentions with live sources", defects: editReports(9, 0)},
	{promise: "cold-start", name: "abstentions after the start", defects: editReports(1, 0)},
	{promise: "cold-start", name: "abstentions after an upgrade", defects: editReports(9, 0), mutate: func(f *fixture) {
		for _, name := range []string{"a", "b"} {
			addFault(f, Down, Interval{getTime(8, 500), getTime(8, 600)}, name)
			f.timeline.Faults[len(f.timeline.Faults)-1].StartsCold = true
		}
	}},
	{promise: "counting", name: "timely commit is not sealed", defects: defects{unsealed: map[int64]string{1: "b"}}},
	{promise: "counting", name: "timely reveal is not counted", defects: defects{withholder: "b"}},
	{promise: "abstention", name: "one member reports without sources", defects: defects{editReveal: func(_ int64, reveal *proof.Reveal) {
		if reveal.MemberIndex == 0 {
			reveal.Prices[0] = truePrice
		}
	}}},
	{promise: "memory", name: "validator above its limit", mutate: func(f *fixture) { f.timeline.Memory[0].PeakBytes++ }},
	{promise: "memory", name: "gateway above its limit", mutate: func(f *fixture) { f.timeline.Memory[1].PeakBytes++ }},
	{promise: "warm-up", name: "abstentions after a restart", defects: editReports(9, 0), mutate: func(f *fixture) {
		addFault(f, Down, Interval{getTime(8, 500), getTime(8, 600)}, "d")
	}},
	{promise: "sampling", name: "late sample that its report caps", mutate: func(f *fixture) { f.timeline.Samples[1].TimeMs += 1551 }},
	{promise: "freshness", name: "restarted node stays stale after catching up", mutate: func(f *fixture) {
		markStaleAfterRestart(f, "active")
	}},
	{promise: "freshness", name: "degraded node marks a fresh value", mutate: func(f *fixture) {
		markStaleAfterRestart(f, "syncing")
		f.timeline.Faults[len(f.timeline.Faults)-1].Effect = Degraded
	}},
	{promise: "freshness", name: "paused node marks a fresh value", mutate: func(f *fixture) {
		markStaleAfterRestart(f, "syncing")
		f.timeline.Faults[len(f.timeline.Faults)-1].KeepsProcess = true
	}},
	{promise: "halt", name: "round during a partition", mutate: func(f *fixture) {
		addFault(f, Partition, Interval{getTime(1, 0), getTime(3, 0)}, "c", "d")
	}},
	{promise: "last-value", name: "refusal during a partition", mutate: func(f *fixture) {
		refuse(f.find(record.Latest, -3), http.StatusServiceUnavailable, "{}")
	}},
	{promise: "last-value", name: "silence during a partition", mutate: func(f *fixture) { refuse(f.find(record.Latest, -3), 0, "") }},
	{promise: "staleness", name: "old value not marked", mutate: func(f *fixture) { f.find(record.Latest, -3).IsStale = false }},
	{promise: "freshness", name: "fresh value marked", mutate: func(f *fixture) { f.find(record.Latest, 2).IsStale = true }},
	{promise: "accuracy", name: "price 60 bps off", mutate: func(f *fixture) { replaceText(f.find(record.Truth, 2), "100", "100.6") }},
	{promise: "rotation", name: "unapproved change", mutate: func(f *fixture) { f.timeline.Departing = []string{"c"} }},
	{promise: "rotation", name: "member never retires", mutate: func(f *fixture) {
		replaceText(f.find(record.Status, 0), "retired", "active")
	}},
	{promise: "evidence", name: "honest member equivocates", mutate: func(f *fixture) { addEvidence(f, "a") }},
	{promise: "evidence", name: "proof signed by another member", mutate: func(f *fixture) {
		addEvidence(f, "b")
		addFault(f, Byzantine, Interval{getTime(1, 0), getTime(1, 1)}, "a")
	}},
	{promise: "consumers", name: "watch omits a round", mutate: func(f *fixture) { f.remove(f.find(record.Watch, 2)) }},
	{promise: "consumers", name: "watch prints another price", mutate: func(f *fixture) {
		replaceText(f.find(record.Watch, 2), `"100.00001"`, `"101"`)
	}},
	{promise: "consumers", name: "liquidator stalls", mutate: func(f *fixture) { f.remove(f.find(record.Liquidator, roundCount)) }},
	{promise: "consumers", name: "liquidation without a price", mutate: func(f *fixture) {
		replaceText(f.find(record.Liquidator, roundCount), " 0 ", " 5 ")
	}},
	{promise: "sampling", name: "late sample", defects: delaySample(maxSamplingSpreadMs + 102)},
	{promise: "sampling", name: "member follows its stepped clock", mutate: stepClock(-15_000)},
	{promise: "clock-step", name: "step is noticed only at the next round",
		defects: defects{editReveal: func(round int64, reveal *proof.Reveal) {
			if round == roundCount {
				reveal.SampledAtMs += clockStepMs
			}
		}}},
	{promise: "clock-step", name: "no round after the step", mutate: func(f *fixture) { removeRound(f, roundCount) }},
	{promise: "deadline", name: "late by the quorum's stepped clocks", mutate: func(f *fixture) {
		step := &f.timeline.Faults[len(f.timeline.Faults)-1]
		step.Possible[0], step.Certain[0], step.ClockOffsetMs = getTime(8, 0), getTime(8, 0), periodMs
	}},
	{promise: "secrecy", name: "salt in the log of a peer", mutate: addToken("a", LogSource, leakedSalt.String())},
	{promise: "secrecy", name: "salt in base64", mutate: addToken("b", LogSource, base64.StdEncoding.EncodeToString(leakedSalt[:]))},
	{promise: "secrecy", name: "price in a metric", mutate: addToken("b", MetricsSource, "1.0000001e+02")},
	{promise: "secrecy", name: "release before a quorum has voted", mutate: func(f *fixture) {
		f.timeline.Steps = []*record.Step{{Height: 3, Kind: record.StepFinalize}, {Height: 3, Kind: record.StepRelease}}
	}},
	{promise: "eligibility", name: "commit that the member never made", mutate: addTracedReport(0)},
	{promise: "timestamp", name: "timestamp after every traced sample", mutate: addTracedReport(-traceToleranceMs - 1)},
	{promise: "inclusion", name: "commit that half of the members had", defects: defects{unsealed: map[int64]string{2: "d"}},
		mutate: func(f *fixture) { traceTimelyCommits(f, 2) }},
	{promise: "rotation", name: "handover to an unplanned committee", mutate: func(f *fixture) {
		f.timeline.ApprovedCommittees = []proof.Hash{f.Genesis.Committee.ComputeHash()}
	}},
	{promise: "rotation", name: "handover inside an epoch", defects: defects{editHeader: func(header *proof.Header) {
		if header.Round == 3 {
			header.NextCommitteeHash = buildCommittee(header.CommitteeHash, "a", "b", "c", "e").ComputeHash()
		}
	}}},
	{promise: "durability", name: "round missing from every history", mutate: func(f *fixture) {
		for range f.Nodes {
			f.remove(f.find(record.History, 2))
		}
	}},
	{promise: "recovery", name: "latest round regresses after a restart", mutate: func(f *fixture) {
		event := f.find(record.Latest, 2)
		event.SentMs, event.ReceivedMs = getTime(3, 300), getTime(3, 301)
		addFault(f, Down, Interval{getTime(3, 250), getTime(3, 260)}, "a")
	}},
	{promise: "recovery", name: "member never counts after a partition", defects: defects{withholder: "b"}},
	{promise: "availability", name: "refusal of a departed member that holds a round", mutate: func(f *fixture) {
		f.add(record.Event{Kind: record.Latest, Node: "d", SentMs: getTime(roundCount, 500), ReceivedMs: getTime(roundCount, 501)})
		refuse(f.Events[len(f.Events)-1], http.StatusServiceUnavailable, "{}")
	}},
	{promise: "halt", name: "round while two faults leave no quorum", mutate: func(f *fixture) {
		addFault(f, Down, Interval{getTime(1, 0), getTime(3, 0)}, "c")
		addFault(f, Wiped, Interval{getTime(1, 0), getTime(3, 0)}, "d")
	}},
	{promise: "evidence", name: "malformed list", mutate: func(f *fixture) { f.find(record.Evidence, 0).Body = "[" }},
	{promise: "evidence", name: "member that turns Byzantine only later", mutate: func(f *fixture) {
		addEvidence(f, "a")
		addFault(f, Byzantine, Interval{getTime(9, 0), getTime(9, 1)}, "a")
	}},
	{promise: ConnectionLimitProbe, name: "failed probe", mutate: failProbe(ConnectionLimitProbe)},
	{promise: RateLimitProbe, name: "failed probe", mutate: failProbe(RateLimitProbe)},
	{promise: SlowSubscriberProbe, name: "failed probe", mutate: failProbe(SlowSubscriberProbe)},
	{promise: ForeignNetworkProbe, name: "failed probe", mutate: failProbe(ForeignNetworkProbe)},
	{promise: RetiredKeysProbe, name: "failed probe", mutate: failProbe(RetiredKeysProbe)},
	{promise: ExitProbe, name: "failed probe", mutate: failProbe(ExitProbe)},
	{promise: LockProbe, name: "failed probe", mutate: failProbe(LockProbe)},
	{promise: BundleProbe, name: "failed probe", mutate: failProbe(BundleProbe)},
	{promise: LimitsProbe, name: "failed probe", mutate: failProbe(LimitsProbe)},
	{promise: "injection", name: "host fails to inject", mutate: failProbe(InjectionProbe)},
	{promise: "injection", name: "crashed node answers", mutate: func(f *fixture) {
		addFault(f, Down, Interval{getTime(2, 0), getTime(2, 500)}, "a")
	}},
	{promise: "injection", name: "clock is not stepped", mutate: func(f *fixture) {
		addFault(f, Clock, Interval{getTime(2, 0), getTime(2, 500)}, "a")
	}},
	{promise: "injection", name: "Byzantine member behaves", mutate: func(f *fixture) {
		addFault(f, Byzantine, Interval{getTime(2, 0), getTime(2, 500)}, "d")
	}},
}

func TestCorrectRecordShowsEveryPromise(t *testing.T) {
	report := verifyFixture(t, buildFixture(defects{}))
	require.Empty(t, report.ListViolated(), "%s", report)
	mutatedPromises := map[string]bool{}
	for _, test := range mutatedRecords {
		mutatedPromises[test.promise] = true
	}
	for _, promise := range report.Promises {
		require.Positive(t, promise.CaseCount, promise.Name)
		require.True(t, mutatedPromises[promise.Name], "no mutated record violates %s", promise.Name)
	}
}

func TestMutatedRecordsAreRejected(t *testing.T) {
	isViolated := make([]bool, len(checks))
	for _, test := range mutatedRecords {
		t.Run(test.promise+"/"+test.name, func(t *testing.T) {
			f := buildFixture(test.defects)
			if test.mutate != nil {
				test.mutate(f)
			}
			report := verifyFixture(t, f)
			require.Contains(t, report.ListViolated(), test.promise)
			for index, check := range report.checks {
				isViolated[index] = isViolated[index] || check.Name == test.promise && check.ViolationCount > 0
			}
		})
	}
	for index, check := range checks {
		require.True(t, isViolated[index], "no mutated record violates checks[%d] of the row %s", index, check.row)
	}
}

func TestDeadlineIsFiveSecondsUnlessTheTimelineTightensIt(t *testing.T) {
	for delayMs, isLate := range map[int64]bool{periodMs + 1: false, 5000: false, 5001: true} {
		f := buildFixture(defects{})
		f.timeline.DeadlineMs = 0
		for _, event := range f.Events {
			if event.Node == "a" && event.ReceivedMs > getTime(9, 0) {
				event.ReceivedMs = max(event.ReceivedMs, getTime(9, delayMs))
			}
		}
		require.Equal(t, isLate, slices.Contains(verifyFixture(t, f).ListViolated(), "deadline"), "delay of %d ms", delayMs)
	}
	_, err := Run([]*record.Record{&buildFixture(defects{}).Record}, &Timeline{FormatVersion: 1, DeadlineMs: 5001})
	require.ErrorContains(t, err, "deadline_ms is 5001, expected 2000 to 5000")
}

func TestSamplingTimesThatMembersCapAreValid(t *testing.T) {
	f := buildFixture(defects{})
	stepClock(15_000)(f)
	require.NotContains(t, verifyFixture(t, f).ListViolated(), "sampling")
}

func TestRestartedMemberNeedNotCountDuringItsFence(t *testing.T) {
	for _, hasShortFences := range []bool{false, true} {
		f := buildFixture(defects{withholder: "b", maxClockSkewMs: 15_000})
		f.timeline.HasShortFences = hasShortFences
		require.Equal(t, hasShortFences, slices.Contains(verifyFixture(t, f).ListViolated(), "recovery"))
	}
}

func TestOnlyAFaultThatCanHideATickExemptsAnOmittedCommit(t *testing.T) {
	const round = 3
	acrossTick := Interval{getTime(round-1, -100), getTime(round-1, 100)}
	betweenTicks := Interval{getTime(round-1, 900), getTime(round-1, 950)}
	for name, test := range map[string]struct {
		fault    Fault
		isExempt bool
	}{
		"pause across the last tick":     {Fault{Effect: Down, Possible: acrossTick, KeepsProcess: true}, true},
		"pause between the ticks":        {Fault{Effect: Down, Possible: betweenTicks, KeepsProcess: true}, false},
		"restart between the ticks":      {Fault{Effect: Down, Possible: betweenTicks}, true},
		"slow link across the last tick": {Fault{Effect: SlowLink, Possible: acrossTick}, false},
		"partition across the last tick": {Fault{Effect: PeerPartition, Possible: acrossTick,
			Sides: map[string]int{"a": 0, "b": 0, "c": 0, "d": 1, "e": 0}}, true},
	} {
		f := buildFixture(defects{unsealed: map[int64]string{round: "d"}})
		traceTimelyCommits(f, round)
		test.fault.Nodes, test.fault.SettleMs = []string{"d"}, 1
		f.timeline.Faults = append(f.timeline.Faults, test.fault)
		require.Equal(t, !test.isExempt, slices.Contains(verifyFixture(t, f).ListViolated(), "inclusion"), name)
	}
}

func TestLateEntryNeedNotCount(t *testing.T) {
	f := buildFixture(defects{withholder: "b"})
	f.timeline.Reveals[1].TimeMs++
	require.NotContains(t, verifyFixture(t, f).ListViolated(), "counting")
}

// Round 8 follows round 3, which the first client receives at getTime(3, 101).
func TestMemberThatCommitsForAnotherRoundMustBeSealed(t *testing.T) {
	for name, test := range map[string]struct {
		commit     Sample
		isViolated bool
	}{
		"older round":            {Sample{"d", 7, getTime(8, -800)}, true},
		"newer round":            {Sample{"d", 9, getTime(8, 50)}, true},
		"too late":               {Sample{"d", 9, getTime(8, 51)}, false},
		"at the parent's height": {Sample{"d", 4, getTime(3, 100)}, false},
		"parent's round":         {Sample{"d", 3, getTime(3, 200)}, false},
	} {
		f := buildFixture(defects{unsealed: map[int64]string{8: "d"}})
		f.timeline.Samples = append(f.timeline.Samples, Sample{"a", 8, getTime(8, 0)}, Sample{"b", 8, getTime(8, 0)}, test.commit)
		require.Equal(t, test.isViolated, slices.Contains(verifyFixture(t, f).ListViolated(), "counting"), name)
	}
}

func TestCommitAtAnEarlierHeightIsNoSample(t *testing.T) {
	f := buildFixture(defects{})
	f.timeline.Samples = slices.Insert(f.timeline.Samples, 0, Sample{"a", 1, getTime(1, -1500)})
	require.Empty(t, verifyFixture(t, f).ListViolated())
}

func TestOutageAfterARoundWithAFutureTimestampDoesNotForbidItsPrice(t *testing.T) {
	f := buildFixture(defects{editHeader: shiftTimestamp(2, 15_000)})
	addFault(f, NoSources, Interval{getTime(2, 600), getTime(2, 900)})
	require.NotContains(t, verifyFixture(t, f).ListViolated(), "no-guess")
}

func TestReportIsHonestIfItsMemberTurnsByzantineAfterTheSeal(t *testing.T) {
	for revealMs, isViolated := range map[int64]bool{getTime(9, 50): false, getTime(9, 1000): true} {
		f := buildFixture(editResult(9, buildResult(truePrice+3)))
		delayRound(f, 9)
		addFault(f, Byzantine, Interval{getTime(9, 1000), getTime(9, 1500)}, "d")
		f.timeline.Reveals = append(f.timeline.Reveals, Sample{"a", 9, revealMs})
		require.Equal(t, isViolated, slices.Contains(verifyFixture(t, f).ListViolated(), "validity"), revealMs)
	}
}

func TestLateNodeWithAFaultIsExempt(t *testing.T) {
	f := buildFixture(defects{})
	delayStream(f, "c")
	addFault(f, Degraded, Interval{getTime(2, 500), getTime(2, 600)}, "c")
	require.Empty(t, verifyFixture(t, f).ListViolated())
}

func TestRestartedNodeMayBeStaleWhileItSyncs(t *testing.T) {
	f := buildFixture(defects{})
	markStaleAfterRestart(f, "syncing")
	require.Empty(t, verifyFixture(t, f).ListViolated())
}

func TestStartedGatewayMayBeStaleForTwiceTheSkewWhileItSyncs(t *testing.T) {
	for _, test := range []struct {
		state                    string
		maxClockSkewMs           int64
		hasRestarted, isViolated bool
	}{
		{state: "syncing", maxClockSkewMs: periodMs},
		{state: "observer", maxClockSkewMs: periodMs, isViolated: true},
		{state: "syncing", maxClockSkewMs: periodMs / 4, isViolated: true},
		{state: "syncing", maxClockSkewMs: periodMs / 4, hasRestarted: true},
	} {
		f := buildFixture(defects{maxClockSkewMs: test.maxClockSkewMs})
		if test.hasRestarted {
			addFault(f, Down, Interval{getTime(2, -800), getTime(2, -790)}, "gateway")
		}
		f.add(record.Event{Kind: record.Status, Node: "gateway", SentMs: getTime(2, 150), ReceivedMs: getTime(2, 151),
			Body: `{"state": "` + test.state + `"}`})
		latest := f.find(record.Latest, 2)
		latest.Node, latest.IsStale = "gateway", true
		require.Equal(t, test.isViolated, slices.Contains(verifyFixture(t, f).ListViolated(), "freshness"), "%+v", test)
	}
}

func TestSamplingIsNotShownWithoutMeasuredSamples(t *testing.T) {
	f := buildFixture(defects{})
	f.timeline.Samples = nil
	require.Equal(t, []string{"sampling"}, verifyFixture(t, f).ListNotShown(nil))
}

// No round and no pair exceeds its own bound.
func TestCoverageRequiresPricesForTheWholeRun(t *testing.T) {
	const roundCount, pairCount = 40, 100
	for unpricedCount, expectedViolationCount := range map[int]int{4: 0, 5: 1} {
		var promise Promise
		checkUnpricedResults(&promise, buildRounds(roundCount, pairCount, func(round, pair int) bool {
			return round != pair || round >= unpricedCount
		}))
		require.Equal(t, expectedViolationCount, promise.ViolationCount, unpricedCount)
	}
}

func buildRounds(roundCount, pairCount int, isPriced func(round, pair int) bool) (rounds []*publishedRound) {
	for round := range roundCount {
		body := new(roundBody)
		for pair := range pairCount {
			body.Prices = append(body.Prices, pairResult{Pair: fmt.Sprint("P", pair, "-USD")})
			if isPriced(round, pair) {
				body.Prices[pair].Price = truePrice
			}
		}
		rounds = append(rounds, &publishedRound{roundBody: body})
	}
	return rounds
}

func TestRowWithoutCasesIsNotShown(t *testing.T) {
	f := buildFixture(defects{})
	f.timeline.Outputs = nil
	report := verifyFixture(t, f)
	require.Equal(t, []string{"secrecy"}, report.ListNotShown(nil))
	require.Empty(t, report.ListNotShown([]string{"secrecy"}))
}

func TestSamplingTimesAreCorrectedForAClockStep(t *testing.T) {
	f := buildFixture(delaySample(15_000))
	stepClock(15_000)(f)
	require.NotContains(t, verifyFixture(t, f).ListViolated(), "sampling")
}

func TestUncountedNewMemberIsNamedWithItsExemption(t *testing.T) {
	const violation = "does not count the new member e (sealed: true), and no fault exempts it"
	f := buildFixture(defects{withholder: "e"})
	require.Contains(t, verifyFixture(t, f).String(), violation)

	addFault(f, Degraded, Interval{getTime(approvalRound, 0), getTime(roundCount, 0)}, "e")
	report := verifyFixture(t, f).String()
	require.NotContains(t, report, violation)
	require.Contains(t, report, "uncounted new member e: exempted by added")
}

func TestInvalidTimelineNamesTheValue(t *testing.T) {
	for expected, fault := range map[string]Fault{
		`effect "asleep"`:   {Effect: "asleep"},
		`unknown node "z"`:  {Effect: Down, Nodes: []string{"z"}},
		"certain_ms [1 20]": {Effect: Down, Possible: Interval{1, 10}, Certain: Interval{1, 20}},
	} {
		_, err := Run([]*record.Record{&buildFixture(defects{}).Record}, &Timeline{FormatVersion: 1, Faults: []Fault{fault}})
		require.ErrorContains(t, err, expected)
	}
}

func TestCoverageFailsOnOnePairThatIsOftenUnpriced(t *testing.T) {
	const roundCount, pairCount = 40, 100
	for unpricedRoundCount, expectedViolationCount := range map[int]int{4: 0, 5: 1, roundCount: 1} {
		rounds := buildRounds(roundCount, pairCount, func(round, pair int) bool { return pair > 0 || round >= unpricedRoundCount })
		var promise Promise
		checkPairCoverage(&promise, rounds)
		require.Equal(t, expectedViolationCount, promise.ViolationCount, unpricedRoundCount)
	}
}

// P0-USD is unpriced in the last two warm-up rounds and in the next laterCount rounds. Each row alone allows that.
func TestCoverageAndWarmUpShareThePairLimit(t *testing.T) {
	const roundCount, warmUpCount = 20, 10
	for laterCount, expectedViolationCount := range map[int]int{0: 0, 1: 1, 2: 1} {
		rounds := buildRounds(roundCount, 1, func(round, _ int) bool { return round < warmUpCount-2 || round >= warmUpCount+laterCount })
		var promise Promise
		checkPairCoverage(&promise, rounds[:warmUpCount])
		checkPairCoverage(&promise, rounds[warmUpCount:])
		require.Zero(t, promise.ViolationCount, laterCount)

		checkCombinedPairCoverage(&promise, rounds[:warmUpCount], rounds)
		require.Equal(t, expectedViolationCount, promise.ViolationCount, laterCount)
	}
}
