package report

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	protocolround "github.com/pico-markets/oracle/internal/protocol/round"
	"github.com/pico-markets/oracle/internal/protocol/wire"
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

// addEvidence records two commits of member at the seal height of round 5, which signer has signed.
func (f *fixture) addEvidence(member, signer int) {
	genesis, header := f.builder.Tip.Genesis, &f.published[5].Header
	evidence := proof.Evidence{FormatVersion: proof.Format2, CommitteeHash: proof.Hash(header.CommitteeHash),
		Height: int64(header.Height - 1), MemberIndex: member}
	tip := genesis.Tip()
	tip.Header = &f.published[4].Header
	for salt := range byte(2) {
		reveal := &chain.Reveal{Member: member, Salt: [32]byte{salt}, Report: chain.NewReport(pairCount)}
		commit := tip.SignCommit(chaintest.NewKey(signer), header.Round, reveal)
		evidence.Commits = append(evidence.Commits,
			proof.Commit{MemberIndex: member, Round: int64(header.Round), Digest: proof.Hash(commit.Digest),
				Signature: commit.Signature[:]})
	}
	f.addFinalAnswer(record.Evidence, 0, map[string][]proof.Evidence{"evidence": {evidence}})
}

func omitEntry(height uint64, options chaintest.Options, witnessCount int) func(*fixture) {
	return func(f *fixture) {
		for _, step := range f.publishOneRound(options).findSteps(height, "freeze")[:witnessCount] {
			step.Received.SetBit(5)
		}
	}
}

// omitAfterPause pauses member 5 for 200 ms from pausedMs on. Its entry for height, of round 4, reaches every member and is omitted.
func omitAfterPause(height uint64, pausedMs int) func(*fixture) {
	return func(f *fixture) {
		options := chaintest.Options{Withheld: newBitmap(5)}
		if wire.IsSealHeight(height) {
			options = chaintest.Options{Absent: newBitmap(5)}
			f.Reports = append(f.Reports, &record.Report{Stamp: record.Stamp{Node: 5, At: getTime(4, 0)}, Height: height, Round: 4})
		}
		for _, step := range f.publishRounds(3, chaintest.Options{}).publishRounds(4, options).publishRest().findSteps(height, "freeze") {
			step.Received.SetBit(5)
		}
		for state, at := range map[history.ProcessState]time.Duration{
			history.Listening: -time.Minute, history.Paused: getTime(0, time.Duration(pausedMs)), history.Resumed: getTime(0,
				time.Duration(pausedMs+200)),
		} {
			f.Processes = append(f.Processes, &history.Process{Stamp: record.Stamp{Node: 5, At: at}, State: state})
		}
	}
}

// omitEntryBesideAdopters lets an omitted commit reach the first two members. The first adopterCount after the first
// adopt the announced sets.
func omitEntryBesideAdopters(adopterCount int) func(*fixture) {
	return func(f *fixture) {
		omitEntry(1, chaintest.Options{Absent: newBitmap(5)}, 2)(f)
		for _, step := range f.findSteps(1, "freeze")[1:][:adopterCount] {
			step.Detail = protocolround.FreezeAnnounced
		}
	}
}

func delayFinalizeVotes(count int) func(*fixture) {
	return func(f *fixture) {
		for _, step := range f.publishRest().findSteps(5, record.StepFinalize)[:count] {
			step.At = getTime(3, 301)
		}
	}
}

func forgeRound(f *fixture) {
	f.publishRest().addEvent(record.Event{Kind: record.Receipt, Node: getName(5), Error: "bad"}, time.Minute, nil)
}

func delayRound(f *fixture) {
	for _, receipt := range f.publishRest().findReceipts(5) {
		setTime(receipt, getTime(6, 1))
	}
}

// delayReceipts makes nodes serve round 5 just after its deadline.
func delayReceipts(nodes ...int) func(*fixture) {
	return func(f *fixture) {
		for node, receipt := range f.publishRest().findReceipts(5) {
			if slices.Contains(nodes, node) {
				setTime(receipt, getTime(6, 1))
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

func regressAfterRestart(losesDisk, isStale bool) func(*fixture) {
	return func(f *fixture) {
		f.publishRest().addRestart(0, getTime(5, 600), losesDisk)
		f.addProbe(getTime(5, 900), 4).IsStale = isStale
	}
}

// restartAndAnswer restarts at round 6 from round 3, and resumes with round 8. Node 0 then answers code for round.
func restartAndAnswer(round uint64, code string) func(*fixture) {
	return func(f *fixture) {
		f.restartCertificate = f.publishRounds(3, chaintest.Options{}).builder.Restart(6)
		f.skipRounds(8)
		refuse(f.addFinalAnswer(record.Numbered, round, map[string]any{"error": map[string]any{"code": code, "next_round": 8}}),
			http.StatusGone)
	}
}

// loseCertificateOfBase leaves round 3 only as the base of a restart.
func loseCertificateOfBase(f *fixture) {
	restartAndAnswer(3, "unknown")(f)
	f.removeEvents(func(event *record.Event) bool {
		return event.Round == 3 && event.Kind != record.Receipt && event.StatusCode == http.StatusOK
	})
	base := *f.published[3]
	base.Certificate = f.restartCertificate
	f.addEvent(record.Event{Kind: record.Base, Node: getName(0)}, getTime(8, 0), describeRound(&base))
}

func abstainOnPair(_, pair int) chain.Price { return chain.Price(pair) }

func listViolated(report *Report) (invariants []verify.Invariant) {
	for _, violation := range report.Violations {
		if !slices.Contains(invariants, violation.Invariant) {
			invariants = append(invariants, violation.Invariant)
		}
	}
	return invariants
}

// Each mutated history must break exactly the named invariant, and its legitimate neighbor none.
func TestMutatedHistories(t *testing.T) {
	// A header with a wrong link is also not the one that its transcript and the earlier headers yield.
	implied := map[string][]verify.Invariant{"broken chain": {verify.Validity}, "wrong history root": {verify.Validity}}
	for name, test := range map[string]struct {
		expected verify.Invariant
		scenario string
		mutate   func(*fixture)
	}{
		"healthy": {"", "", func(f *fixture) { f.publishRest().addProbe(getTime(3, 600), 3) }},
		"two hashes": {verify.Agreement, "", func(f *fixture) {
			f.publishRest().findReceipts(3)[4].Body = encode(record.ReceiptBody{Round: 3, PreviousRound: 2, Hash: proof.Hash{1}})
		}},
		"read of other price":   {verify.Agreement, "", func(f *fixture) { f.publishRest().addRead(getTime(3, 600), 3, 1) }},
		"honest node forges":    {verify.Agreement, "", forgeRound},
		"Byzantine node forges": {"", byzantineMember, forgeRound},
		"regression of the SDK": {verify.Order, "", func(f *fixture) {
			f.publishRest().addRead(getTime(3, 600), 3, 0)
			f.addRead(getTime(3, 600)+record.TimeResolution, 2, 0)
		}},

		"commit that the member never made": {verify.Eligibility, "", func(f *fixture) { f.publishRest().Reports[7].Commit = "00" }},
		"unplanned committee": {verify.Eligibility, "", func(f *fixture) {
			next := f.builder.NewCommittee(0, memberCount, chaintest.NewPairs(pairCount))
			f.publishOneRound(chaintest.Options{Approve: next}).addFinalAnswer(record.Committee, 0, next)
		}},

		"reveal at two thirds of the votes": {verify.Secrecy, "", delayFinalizeVotes(2)},
		"reveal at a quorum of the votes":   {"", "", delayFinalizeVotes(1)},

		"votes in two views": {verify.Secrecy, "", func(f *fixture) {
			for _, step := range f.publishRest().findSteps(5, record.StepFinalize)[:3] {
				step.Detail = "1"
			}
		}},

		"timestamp after every sample": {verify.Freshness, "", func(f *fixture) {
			for _, report := range f.publishRest().Reports[:memberCount] {
				report.At -= 100 * time.Millisecond
			}
		}},
		"member that never counts again": {verify.Recovery, "", restartMember(roundCount)},
		"member that counts again":       {"", "", restartMember(7)},
		"memory growth":                  {verify.BoundedWork, "", func(f *fixture) { f.publishRest().Usages[0].PeakRSSBytes = 1e9 }},

		"omitted commit": {verify.Inclusion, "", omitEntry(1, chaintest.Options{Absent: newBitmap(5)}, 2)},
		"omitted reveal": {verify.Inclusion, "", omitEntry(2, chaintest.Options{Withheld: newBitmap(5)}, 2)},

		"omitted commit of a member that missed the last tick": {"", "", omitAfterPause(7, 2900)},
		"omitted commit of a member that paused earlier":       {verify.Inclusion, "", omitAfterPause(7, 1900)},
		"omitted commit of a member that paused later":         {verify.Inclusion, "", omitAfterPause(7, 4050)},
		"omitted reveal of a member that missed the last tick": {verify.Inclusion, "", omitAfterPause(8, 2900)},

		"reveal without a sealed commit": {"", "", omitEntry(2, chaintest.Options{Absent: newBitmap(5)}, 2)},
		"reveal that reached few":        {"", "", omitEntry(2, chaintest.Options{Withheld: newBitmap(5)}, 1)},
		"commit that all waiters had":    {verify.Inclusion, "", omitEntryBesideAdopters(5)},
		"commit that a waiter lacked":    {"", "", omitEntryBesideAdopters(4)},
		"suppressed price": {verify.Inclusion, "",
			func(f *fixture) { f.publishOneRound(chaintest.Options{Price: abstainOnPair}) }},

		"lost round": {verify.Durability, "",
			func(f *fixture) { f.publishRest().removeRound(roundCount, record.Numbered) }},
		"regression after a restart":       {verify.Durability, "", regressAfterRestart(false, true)},
		"regression after a loss of disk":  {"", "", regressAfterRestart(true, true)},
		"unmarked regression after a loss": {verify.Durability, "", regressAfterRestart(true, false)},

		"regression": {verify.Order, "", func(f *fixture) { f.publishRest().addProbe(getTime(5, 900), 4) }},
		"repeat": {verify.Order, "", func(f *fixture) {
			last := f.publishRest().findReceipts(roundCount)[0]
			f.Events = append(f.Events, last)
		}},
		"unexplained gap": {verify.Order, "", func(f *fixture) {
			receipt := *f.publishRest().findReceipts(2)[0]
			receipt.Node, receipt.Client, f.Events = "", 1, append(f.Events, &receipt)
		}},
		"broken chain": {verify.Order, "", func(f *fixture) {
			parent := *f.publishRounds(2, chaintest.Options{}).builder.Tip.Header
			parent.TimestampMs++
			f.builder.Tip.Header = &parent
			f.publishRest()
		}},
		"failed start from genesis": {verify.Order, "", func(f *fixture) {
			f.publishRest().addEvent(record.Event{Kind: record.GenesisRead, Client: 1}, time.Minute, record.ReadBody{Error: "bad"})
		}},

		"round before a restart called skipped":   {verify.Agreement, twoThirdsPartition, restartAndAnswer(5, "skipped")},
		"round before a restart called unknown":   {"", twoThirdsPartition, restartAndAnswer(5, "unknown")},
		"round after a restart called unknown":    {verify.Agreement, twoThirdsPartition, restartAndAnswer(6, "unknown")},
		"round after a restart called skipped":    {"", twoThirdsPartition, restartAndAnswer(6, "skipped")},
		"published round called skipped":          {verify.Agreement, twoThirdsPartition, restartAndAnswer(2, "skipped")},
		"served round that loses its certificate": {verify.Durability, twoThirdsPartition, loseCertificateOfBase},
		"uncertified base": {"", strings.Replace(twoThirdsPartition, `"-100ms"`, `"-900ms"`, 1), func(f *fixture) {
			loseCertificateOfBase(f)
			f.removeRound(3, record.Receipt)
		}},
		"release in an incarnation without votes": {verify.Secrecy, "", func(f *fixture) {
			f.publishRest().findSteps(5, record.StepRelease)[0].Incarnation = 3
		}},
		"wrong history root": {verify.Order, "", func(f *fixture) {
			f.publishAlteredRound(chaintest.Options{}, func(round *chain.Round) { round.Header.HistoryRoot[0]++ })
		}},
		"uncertain price": {"", "", func(f *fixture) {
			f.publishRounds(2, chaintest.Options{}).publishRounds(4, wideBounds).publishRest()
		}},
		"wrong last priced round": {verify.Validity, "", func(f *fixture) {
			f.publishAlteredRound(wideBounds, func(round *chain.Round) { round.Results[0].LastPricedRound = 1 })
		}},
		"skipped with clocks 30 periods apart":       {verify.Deadline, oppositeClocks, func(f *fixture) { f.skipRounds(5) }},
		"a period late with clocks 30 periods apart": {"", oppositeClocks, delayRound},
		"5 s late with clocks 30 periods apart": {verify.Deadline, oppositeClocks, func(f *fixture) {
			for round := range int64(6) {
				setTime(f.publishRest().findReceipts(5 + round)[0], getTime(10, 1))
			}
		}},
		"engine that liquidates other accounts": {verify.Agreement, "[load]\naccounts = 10", func(f *fixture) {
			f.publishRest().Remargins[1].Liquidated = history.DigestAccounts([]int{3})
		}},

		"late round": {verify.Deadline, "", delayRound},
		"late round on a slow clock": {"",
			"[[fault]]\nround = 1\nkind = \"clock_skew\"\nmin = \"-500ms\"\nmax = \"-500ms\"\nselect = { ids = [2] }", delayRound},
		"skipped round": {verify.Deadline, "", func(f *fixture) { f.skipRounds(5) }},
		"node that stops serving": {verify.Deadline, "", func(f *fixture) {
			f.publishRest().removeEvents(func(event *record.Event) bool { return event.Node == getName(1) })
		}},
		"late stream beside a timely probe": {verify.Deadline, "", func(f *fixture) {
			delayReceipts(0)(f)
			f.addProbe(getTime(5, 600), 5)
		}},
		"only the Byzantine node is on time": {verify.Deadline, byzantineMember, delayReceipts(0, 1, 2, 3, 4)},
		"one healthy node is late":           {verify.Deadline, "", delayReceipts(0)},
		"only the Byzantine node is late":    {"", byzantineMember, delayReceipts(5)},
		"node that is killed before the deadline": {"", "", func(f *fixture) {
			delayReceipts(0)(f)
			f.addRestart(0, getTime(5, 600), false)
		}},
		"nothing published beside one fast clock": {verify.Deadline, fastClock, func(*fixture) {}},
		"skipped in a partition":                  {"", twoThirdsPartition, func(f *fixture) { f.skipRounds(8) }},
		"skipped long after the heal":             {verify.Deadline, twoThirdsPartition, func(f *fixture) { f.skipRounds(11) }},

		"published in a partition":  {verify.NoQuorum, twoThirdsPartition, func(f *fixture) { f.publishRest() }},
		"published across a bridge": {"", twoThirdsPartition + "bridge = { ids = [5] }", func(f *fixture) { f.publishRest() }},
		"unreadable in a partition": {verify.NoQuorum, twoThirdsPartition, func(f *fixture) {
			f.skipRounds(8)
			refuse(f.addProbe(getTime(5, 0), 3), http.StatusServiceUnavailable)
		}},

		"evidence against an honest member":   {verify.Evidence, byzantineMember, func(f *fixture) { f.publishRest().addEvidence(4, 4) }},
		"evidence that does not verify":       {verify.Evidence, byzantineMember, func(f *fixture) { f.publishRest().addEvidence(5, 4) }},
		"evidence against a Byzantine member": {"", byzantineMember, func(f *fixture) { f.publishRest().addEvidence(5, 5) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.scenario)
			test.mutate(f)
			report := f.check(t)
			require.Equal(t, test.expected == "", report.Passed, "%v %v", report.Violations, report.Failures)
			require.Equal(t, test.expected == "", len(report.Violations) == 0, "%v", report.Failures)
			if test.expected != "" {
				require.ElementsMatch(t, append(implied[name], test.expected), listViolated(report), "%v", report.Violations)
			}
		})
	}
}

func TestIncompleteHistoriesDoNotPass(t *testing.T) {
	deleteSteps := func(kind string) func(*fixture) {
		return func(f *fixture) {
			f.Steps = slices.DeleteFunc(f.Steps, func(step *record.Step) bool { return step.Kind == kind })
		}
	}
	for expected, mutate := range map[string]func(*fixture){
		"secrecy is not shown":      deleteSteps(record.StepRelease),
		"inclusion is not shown":    deleteSteps("freeze"),
		"bounded_work is not shown": func(f *fixture) { f.Usages = nil },
		"deadline is not shown": func(f *fixture) {
			for node := range 2 {
				f.Processes = append(f.Processes, &history.Process{Stamp: record.Stamp{Node: node}, State: history.Started})
			}
		},
		"1 of 2 hosts are missing": func(f *fixture) {
			f.removeRound(roundCount, record.Numbered)
			f.Runs[0].HostCount, f.Runs[0].Nodes = 2, []int{0, 2, 4}
		},
		"1 requests failed although no fault explains it, such as: latest member-0": func(f *fixture) {
			refuse(f.addProbe(getTime(3, 600), 3), http.StatusInternalServerError)
		},
		"1 requests failed although no fault explains it, such as: sdk_read of client 1": func(f *fixture) {
			f.addRead(getTime(3, 600), 3, 0)
			f.addEvent(record.Event{Kind: record.SDKRead, Client: 1}, getTime(4, 0), record.ReadBody{Error: "timeout"})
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

func TestExemptionsOfAWipedNodeEnd(t *testing.T) {
	f := newFixture(t, "").publishRest()
	f.addRestart(0, getTime(2, 600), true)
	f.removeEvents(func(event *record.Event) bool {
		return event.Kind == record.Receipt && event.Node == getName(0) && event.Round > 2
	})
	probe := f.addProbe(getTime(4, 0), 1)
	probe.IsStale = true
	require.NotContains(t, listViolated(f.check(t)), verify.Durability)
	setTime(probe, getTime(11, 0))
	require.Contains(t, listViolated(f.check(t)), verify.Durability, "a healthy node must have its rounds again")

	f = newFixture(t, twoThirdsPartition)
	f.skipRounds(8)
	f.addRestart(0, -time.Minute, true)
	refuse(f.addProbe(getTime(5, 0), 3), http.StatusServiceUnavailable)
	require.Contains(t, listViolated(f.check(t)), verify.NoQuorum, "a node that has served a round since its wipe must answer in a halt")
}

func TestForgedProofOfAByzantineNodeIsNoCaseOfEvidence(t *testing.T) {
	f := newFixture(t, byzantineMember).publishRest()
	f.addEvidence(3, 4)
	forged := f.findEvents(record.Evidence, 0)[0]
	forged.Node = getName(5)
	report := f.check(t)
	require.True(t, report.Passed)
	require.Contains(t, report.NotShown, verify.Evidence)
}

func TestMutatedRounds(t *testing.T) {
	alterResult := func(options chaintest.Options, alter func(*chain.Result)) func(*fixture) {
		return func(f *fixture) {
			f.publishAlteredRound(options, func(round *chain.Round) { alter(&round.Results[1]) })
		}
	}
	raisePrice := func(step chain.Price) func(*fixture) {
		return alterResult(chaintest.Options{}, func(result *chain.Result) {
			result.Price, result.Estimate, result.High = result.Price+step, result.Price+step, max(result.High, result.Price+step)
		})
	}
	alterTranscript := func(alter func(*chain.Transcript)) func(*fixture) {
		return func(f *fixture) {
			round, transcript := f.publishRounds(roundCount-1, chaintest.Options{}).buildRound(chaintest.Options{})
			f.publishRound(round, transcript)
			alter(transcript)
			f.findEvents(record.Reveals, roundCount)[0].Body = encode(schema.NewTranscript(transcript))
		}
	}
	for expected, mutate := range map[string]func(*fixture){
		"validity: outside the honest": raisePrice(3),
		"validity: its reveals yield":  raisePrice(1),
		"validity: {1000 true}":        alterResult(chaintest.Options{}, func(result *chain.Result) { result.Bounds.Age++ }),
		"validity: has the result":     alterResult(chaintest.Options{}, func(result *chain.Result) { result.Bounds.Upper++ }),
		"validity: has the result {none": alterResult(chaintest.Options{}, func(result *chain.Result) {
			*result = chain.Result{Reason: chain.NoSources, LastPricedRound: roundCount - 1}
		}),
		"validity: yield {none": alterResult(chaintest.Options{Withheld: newBitmap(0, 5)}, func(result *chain.Result) {
			*result = chain.Result{Price: 1, Low: 1, High: 1, CountedWeight: 4, Estimate: 1}
		}),
		"eligibility: does not open":  alterTranscript(func(transcript *chain.Transcript) { transcript.Reveals[2].Prices[0]++ }),
		"eligibility: unsealed":       alterTranscript(func(transcript *chain.Transcript) { transcript.Reveals[2].Member = memberCount }),
		"eligibility: has no reveal":  alterTranscript(func(transcript *chain.Transcript) { transcript.Reveals = transcript.Reveals[1:] }),
		"eligibility: does not match": alterTranscript(func(transcript *chain.Transcript) { transcript.Seal.Commits[0].Round++ }),
		"validity: Sealed:[31]": func(f *fixture) {
			f.publishAlteredRound(chaintest.Options{Withheld: newBitmap(5)}, func(round *chain.Round) {
				round.Header.Sealed = slices.Clone(round.Header.Counted)
			})
		},
		"agreement: signer weight 4 of 6": func(f *fixture) {
			certificate := f.builder.Certify(&f.publishRest().published[roundCount].Header, chain.Finalize, 4)
			f.findEvents(record.Numbered, roundCount)[0].Certificate = encode(certificate)
		},
	} {
		f := newFixture(t, byzantineMember)
		mutate(f)
		b, err := newBuilder(&f.History)
		require.NoError(t, err)
		analysis, err := verify.RunInvariants(f.Records, b.buildTimeline())
		require.NoError(t, err)
		invariant, detail, _ := strings.Cut(expected, ": ")
		require.True(t, slices.ContainsFunc(analysis.Checks, func(check *verify.Promise) bool {
			return check.Invariant == verify.Invariant(invariant) && strings.Contains(fmt.Sprint(check.Violations), detail)
		}), expected)
	}
}

func TestMeasurements(t *testing.T) {
	f := newFixture(t, twoThirdsPartition)
	f.publishRounds(1, chaintest.Options{Absent: newBitmap(5)}).skipRounds(8)
	delayEvent(f.findReceipts(2)[3], 200*time.Millisecond)
	f.Reports[6].At += 40 * time.Millisecond
	for round := range uint64(roundCount) {
		f.Usages = append(f.Usages, &history.Usage{Stamp: record.Stamp{At: getTime(round, 700)},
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

func TestOnlyARecentStepOfAStreamExemptsAMissingPrice(t *testing.T) {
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

func TestDispersionExemptsNoWrongfulLiquidation(t *testing.T) {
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
	f.Effects = nil
	f.removeRound(1, record.Reveals)
	f.Processes = []*history.Process{{Stamp: record.Stamp{Node: 5, At: time.Second}, State: history.Exited, Detail: "exit status 2"}}
	report := f.check(t)
	require.Empty(t, report.Violations)
	require.False(t, report.Passed)
	require.Equal(t, []string{
		"1 requests failed although no fault explains it, such as: no node served a valid transcript of round 1",
		"fault[0] (byzantine) never took effect",
		"node 5 exited at 1s: exit status 2", "price_age_ms.p99 is 502, expected at most 501", "handovers is 0, expected at least 1"},
		report.Failures)
	require.ErrorContains(t, ValidateExpectations(newFixture(t, "[expect]\n\"price_age_ms.p98\" = 1").plan), `expect."price_age_ms.p98"`)
}

// FuzzBuild adds arbitrary lines to the history, and an arbitrary body to an event of each kind that the lab records.
func FuzzBuild(f *testing.F) {
	base := newFixture(f, twoThirdsPartition).publishRounds(2, chaintest.Options{})
	for index, event := range []history.Event{{Step: base.Steps[0]}, {Report: base.Reports[0]}, {Usage: &history.Usage{}},
		{Process: &history.Process{State: history.Killed}}} {
		f.Add(encode(event), base.Events[index].Body)
	}
	f.Fuzz(func(_ *testing.T, lines, body string) {
		h, extended := base.History, &record.Record{Setup: base.Setup, Events: slices.Clone(base.Events)}
		for _, kind := range []record.Kind{record.Receipt, record.SDKRead, record.Latest, record.Reveals, record.Evidence,
			record.Committee} {
			extended.Events = append(extended.Events,
				&record.Event{Kind: kind, Node: getName(0), Round: 1, StatusCode: http.StatusOK, Body: body})
		}
		if h.Records = []*record.Record{extended}; h.Decode(strings.NewReader(lines)) != nil {
			return
		}
		if report, err := Build(&h); err == nil {
			report.WriteSummary(io.Discard)
		}
	})
}
