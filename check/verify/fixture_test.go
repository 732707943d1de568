package verify

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

const (
	genesisMs = 1_800_000_000_000
	periodMs  = 2000
	// truePrice is the code of 100.
	truePrice   = proof.Price(1 + 20*90_000_000)
	roundCount  = 14
	clockStepMs = 1200
	// Members a to d approve in approvalRound, and again in handoverRound, that e replaces d.
	approvalRound, handoverRound = 10, 12
	// Only round 1 has format 1. The committee restarts at restartRound, from round 3.
	restartRound = 6
)

// The fixture's partition leaves no quorum for these rounds, and its last value becomes stale.
var skippedRounds = []int64{4, 5, 6, 7}

func getTime(round, offsetMs int64) int64 { return genesisMs + round*periodMs + offsetMs }

func encode(value any) string {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(text)
}

func deriveKeys(name string) (ed25519.PrivateKey, *blst.SecretKey) {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:]), proof.DeriveBLSKey(seed)
}

func deriveSalt(name string, round int64) proof.Hash {
	return sha256.Sum256(fmt.Append(nil, name, round))
}

func buildCommittee(previousHash proof.Hash, names ...string) *proof.Committee {
	committee := &proof.Committee{ProtocolVersion: 1, PreviousHash: previousHash, Pairs: []string{"BTC-USD"}}
	for _, name := range names {
		key, blsKey := deriveKeys(name)
		committee.Members = append(committee.Members, proof.Member{
			Name: name, Weight: 1, PublicKey: proof.Hash(key.Public().(ed25519.PublicKey)),
			BLSPublicKey: new(blst.P2Affine).From(blsKey).Compress(),
		})
	}
	return committee
}

func certify(committee *proof.Committee, header *proof.Header, signerCount int) string {
	var seeds []proof.Hash
	for _, member := range committee.Members[:signerCount] {
		seeds = append(seeds, sha256.Sum256([]byte(member.Name)))
	}
	return encode(proof.Certify(committee, header, seeds))
}

// getScope returns the scope of round, which follows parent.
func getScope(parent *proof.Header, round int64) proof.Scope {
	scope := proof.Scope{FormatVersion: proof.Format2, NetworkID: parent.NetworkID, CommitteeHash: parent.NextCommitteeHash}
	if round == 1 {
		scope.FormatVersion = proof.Format1
	} else if round >= restartRound {
		scope.Incarnation = restartRound
	}
	return scope
}

func signCommit(name string, parent *proof.Header, commit proof.Commit) proof.Commit {
	key, _ := deriveKeys(name)
	commit.Signature = ed25519.Sign(key, commit.BuildMessage(getScope(parent, commit.Round), parent.Height+1))
	return commit
}

// defects alters what the members report, and what a quorum certifies.
type defects struct {
	maxClockSkewMs int64
	editReveal     func(round int64, reveal *proof.Reveal)
	editResults    func(round int64, results []proof.Result)
	editHeader     func(header *proof.Header)
	// withholder names a member that never reveals.
	withholder string
	// unsealed names, by round, a member whose commit is left out.
	unsealed map[int64]string
}

// fixture is the record of a small correct run, with a partition, a vendor outage, a handover and a step of all clocks.
type fixture struct {
	record.Record
	timeline Timeline
	bodies   map[int64]*roundBody
}

func (f *fixture) add(event record.Event) {
	event.StatusCode = http.StatusOK
	f.Events = append(f.Events, &event)
}

// find returns the first event of kind that names or carries round.
func (f *fixture) find(kind record.Kind, round int64) *record.Event {
	return f.Events[slices.IndexFunc(f.Events, func(event *record.Event) bool {
		return event.Kind == kind && event.Path == fmt.Sprint(round)
	})]
}

func (f *fixture) remove(event *record.Event) {
	f.Events = slices.DeleteFunc(f.Events, func(other *record.Event) bool { return other == event })
}

func buildFixture(defects defects) *fixture {
	committee := buildCommittee(proof.Hash{}, "a", "b", "c", "d")
	nextCommittee := buildCommittee(committee.ComputeHash(), "a", "b", "c", "e")
	f := &fixture{bodies: map[int64]*roundBody{},
		timeline: Timeline{FormatVersion: 1, DeadlineMs: periodMs, WarmUpMs: periodMs + 1,
			Departing: []string{"d"}, Joining: []string{"e"}}}
	f.Genesis = proof.Genesis{NetworkName: "test", GenesisTimeMs: genesisMs, PeriodMs: periodMs, EpochRounds: 2, Committee: *committee}
	f.Genesis.MaxClockSkewMs = defects.maxClockSkewMs
	f.Nodes = []record.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}, {Name: "gateway", IsGateway: true}}
	partition := Interval{getTime(3, 400), getTime(7, 900)}
	outage := Interval{getTime(13, -clockStepMs), getTime(14, 900)}
	crash := Interval{getTime(8, 500), getTime(8, 900)}
	step := Interval{getTime(roundCount-1, 300), getTime(roundCount+2, 0)}
	f.timeline.Faults = []Fault{
		{Name: "partition", Effect: Partition, Nodes: []string{"a", "b"}, Possible: partition, Certain: partition},
		{Name: "outage", Effect: NoSources, Possible: outage, Certain: outage},
		{Name: "crash", Effect: Down, Nodes: []string{"c"}, Possible: crash, Certain: crash},
		{Name: "restart", Effect: Down, Nodes: []string{"b", "c"}, Possible: Interval{getTime(1, 1200), getTime(1, 1300)}},
		{Name: "step", Effect: Clock, Nodes: []string{"a", "b", "c", "d", "e"}, Possible: step, Certain: step, ClockOffsetMs: clockStepMs},
	}
	for _, promise := range probedPromises {
		f.timeline.Probes = append(f.timeline.Probes, Probe{Promise: promise, Node: "a"})
	}
	for _, source := range []string{LogSource, MetricsSource} {
		f.timeline.Outputs = append(f.timeline.Outputs, Output{Node: "b", Source: source, Tokens: []string{"started", "0.012345678"}})
	}
	f.timeline.Samples = []Sample{{"a", 1, getTime(1, 2)}, {"b", 1, getTime(1, 30)}}
	f.timeline.Reveals = []Sample{{"a", 1, getTime(1, 40)}, {"b", 1, getTime(1, 90)}}
	f.timeline.Memory = []Memory{{"a", maxValidatorBytes}, {"gateway", maxGatewayBytes}}
	f.add(record.Event{Kind: record.ProxyRequest})
	f.add(record.Event{Kind: record.Committee, Body: encode(nextCommittee)})
	parent := f.Genesis.BuildHeader()
	tip := proof.Tip{Header: parent}
	for round := int64(1); round <= roundCount; round++ {
		if slices.Contains(skippedRounds, round) {
			continue
		}
		if parent.NextCommitteeHash == nextCommittee.ComputeHash() {
			committee = nextCommittee
		}
		scope := getScope(parent, round)
		transcript := &proof.Transcript{
			Seal: proof.Seal{Height: parent.Height + 1, ParentHash: parent.ComputeHash(), Incarnation: scope.Incarnation, Round: round},
		}
		for index, member := range committee.Members {
			if defects.unsealed[round] == member.Name {
				continue
			}
			reveal := buildReveal(scope, index, member, round, nextCommittee)
			if defects.editReveal != nil {
				defects.editReveal(round, &reveal)
			}
			commit := proof.Commit{MemberIndex: index, Round: round,
				Digest: reveal.ComputeDigest(scope, &transcript.Seal, member.PublicKey)}
			transcript.Seal.Commits = append(transcript.Seal.Commits, signCommit(member.Name, parent, commit))
			if member.Name != defects.withholder {
				transcript.Reveals = append(transcript.Reveals, reveal)
			}
		}
		header, results := transcript.Recompute(scope.FormatVersion, &f.Genesis, committee, tip)
		if defects.editResults != nil {
			defects.editResults(round, results)
			header.ResultsRoot = proof.ComputeRoot(scope.FormatVersion, committee, results)
		}
		if defects.editHeader != nil {
			defects.editHeader(header)
		}
		f.addRound(committee, header, results[0], transcript)
		parent, tip = header, tip.Extend(header, committee.Pairs, func(int) bool { return results[0].Price != 0 })
	}
	stale := *f.find(record.Latest, 3)
	stale.Path, stale.SentMs, stale.ReceivedMs, stale.IsStale = "-3", getTime(7, 0), getTime(7, 1), true
	f.add(stale)
	endMs := getTime(roundCount, 900)
	f.add(record.Event{Kind: record.End, ReceivedMs: endMs})
	f.add(record.Event{Kind: record.Status, Path: "0", Node: "d", SentMs: endMs, ReceivedMs: endMs,
		Body: fmt.Sprintf(`{"state": "retired", "time_ms": %d}`, endMs+clockStepMs)})
	f.add(record.Event{Kind: record.Evidence, Path: "0", Node: "a", SentMs: endMs, ReceivedMs: endMs, Body: `{"evidence": []}`})
	return f
}

func (f *fixture) addRound(committee *proof.Committee, header *proof.Header, result proof.Result, transcript *proof.Transcript) {
	body := &roundBody{Header: *header, Hash: header.ComputeHash(), Prices: []pairResult{{"BTC-USD", getStatus(result), result}}}
	round, certificate := header.Round, certify(committee, header, 3)
	f.bodies[round] = body
	add := func(kind record.Kind, node string, requestedRound, offsetMs int64, text string) {
		f.add(record.Event{
			Kind: kind, Node: node, Path: fmt.Sprint(round), Round: requestedRound, Body: text, Certificate: certificate,
			SentMs: getTime(round, offsetMs), ReceivedMs: getTime(round, offsetMs+1),
		})
	}
	for _, node := range f.Nodes {
		add(record.Stream, node.Name, header.PreviousRound, 100, encode(body))
	}
	add(record.SDKRead, "", 0, 300, encode(record.ReadBody{Pair: "BTC-USD", Round: round, Price: result.Price}))
	add(record.Latest, "a", 0, 200, encode(body))
	add(record.Numbered, "b", round, 200, encode(body))
	add(record.Reveals, "a", round, 200, encode(transcript))
	add(record.Truth, "market", round, 200, `{"BTC-USD": "100"}`)
	add(record.Watch, "", 0, 200, encode(body))
	add(record.Liquidator, "", 0, 200, fmt.Sprintf("round %d: 0 liquidated", round))
	for _, node := range f.Nodes {
		add(record.History, node.Name, header.PreviousRound, (roundCount+1-round)*periodMs, encode(body))
	}
}

func buildReveal(scope proof.Scope, index int, member proof.Member, round int64, nextCommittee *proof.Committee) proof.Reveal {
	reveal := proof.Reveal{MemberIndex: index, Salt: deriveSalt(member.Name, round),
		SampledAtMs: getTime(round, 0), Prices: []proof.Price{truePrice + proof.Price(index)}}
	switch round {
	case approvalRound, handoverRound:
		reveal.Approvals = []proof.Hash{nextCommittee.ComputeHash()}
	case roundCount:
		reveal.Prices[0] = 0
	}
	if scope.FormatVersion == proof.Format2 {
		reveal.Bounds, reveal.Closed = make([]proof.Bounds, 1), proof.NewBitmap(1)
	}
	return reveal
}
