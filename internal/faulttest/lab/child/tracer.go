package child

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// tracer records what the checker must know about a machine's inputs and outputs, and changes neither.
type tracer struct {
	replica.Machine
	child *child
	// status is that of the newest height.
	status  replica.Status
	sampled record.Stamp
	// commits are the traced own ones that may be in the log, which repeats those of open slots after each publication.
	commits         []ownCommit
	lastCommitRound uint64
	// windowHeightCount heights can be open at once.
	windowHeightCount uint64
	// lastFinalize and lastClose are the seal height, the incarnation and the view of the newest traced vote of that kind.
	lastFinalize, lastClose [3]uint64
	// attackers are Byzantine at some time, and may send invalid entries in other members' names.
	attackers map[chain.MemberKey]bool
	// received holds the members whose entries have arrived. A restart repeats a height, and discards its earlier entries.
	received map[attempt]chain.Bitmap
	// incarnation is the one that the machine has last adopted or sent an entry in.
	incarnation uint64
	events      []history.Event
}

type attempt struct{ height, incarnation uint64 }

type ownCommit struct {
	height uint64
	digest chain.Hash
	// secret is the salt until it has left the node.
	secret []byte
}

func (c *child) newMachine(config replica.Config, now replica.Instant) (_ replica.Machine, err error) {
	t := &tracer{child: c, received: map[attempt]chain.Bitmap{}, attackers: map[chain.MemberKey]bool{},
		windowHeightCount: 2 * uint64(config.Genesis.WindowSize())}
	for _, o := range c.plan.FilterOccurrences(scenario.Byzantine) {
		for node, key := range c.Keys {
			t.attackers[key] = t.attackers[key] || o.Selects(node)
		}
	}
	sample := config.Sample
	config.Sample = func(pairs []string) chain.Report {
		t.sampled = record.NewStamp(c.id, c.genesisTime)
		return sample(pairs)
	}
	if len(c.attacks) > 0 {
		t.Machine, err = c.newAttacker(config, now)
	} else {
		t.Machine, err = replica.New(config, now)
	}
	if err != nil {
		return nil, err
	}
	t.status = t.Status()
	t.incarnation = t.status.Incarnation
	// An earlier process has traced the reports in the log, so only their secrets matter.
	t.traceRecords(config.Log)
	t.events = nil
	return c.addTriggers(t)
}

// getEntryMember returns the member index with which both commits and reveals begin, or -1.
func getEntryMember(message *wire.Message) int {
	if entry := message.GetEntry(); len(entry) >= 2 {
		return int(binary.BigEndian.Uint16(entry))
	}
	return -1
}

func (t *tracer) SetRoundTrip(peer chain.MemberKey, roundTrip time.Duration) {
	t.child.observeRoundTrip(t.child.nodeIDs[peer], roundTrip)
	t.Machine.SetRoundTrip(peer, roundTrip)
}

func (t *tracer) Receive(now replica.Instant, peer chain.MemberKey, message *wire.Message) {
	members, member := t.status.Committee.Members, getEntryMember(message)
	// The entries of one slot beyond the window can arrive before that slot opens.
	isTracked := member >= 0 && member < len(members) && message.Height-t.status.Height < t.windowHeightCount+2
	if isTracked && (members[member].PublicKey == peer || !t.attackers[peer]) {
		key := attempt{message.Height, message.Incarnation}
		if t.received[key] == nil {
			t.received[key] = chain.NewBitmap(len(members))
		}
		if members[member].PublicKey == peer && !t.received[key].Has(member) {
			t.traceArrival(peer, message.Height)
		}
		t.received[key].Set(member)
	}
	t.Machine.Receive(now, peer, message)
}

// traceArrival leaves out attackers, which may send a commit later than they trace it.
func (t *tracer) traceArrival(sender chain.MemberKey, height uint64) {
	partner := history.GetClockPartner(t.child.id, height, len(t.child.Keys))
	if wire.IsSealHeight(height) && t.child.Keys[partner] == sender && !t.attackers[sender] {
		t.addStep(height, history.StepArrival).Detail = strconv.Itoa(partner)
	}
}

func (t *tracer) Advance(now replica.Instant) *replica.Output {
	// Some Byzantine behaviors report without sampling.
	t.sampled = record.NewStamp(t.child.id, t.child.genesisTime)
	output := t.Machine.Advance(now)
	t.traceRecords(output.Records)
	for _, envelope := range output.Messages {
		t.traceMessage(envelope.Message)
	}
	hasNewHeight := len(output.Rounds) > 0
	for _, event := range output.Events {
		if event.Kind == replica.EventDrop {
			continue
		}
		if event.Kind == replica.EventIncarnation {
			// After a restart from a handover, this is not the event's round.
			t.incarnation = t.Status().Incarnation
		}
		step := t.addStep(event.Height, string(event.Kind))
		if step.Detail = event.Detail; event.Kind == replica.EventFreeze {
			step.Received = proof.Bytes(t.received[attempt{event.Height, t.incarnation}])
		}
		hasNewHeight = hasNewHeight || event.Kind == replica.EventDecision
	}
	t.child.trace.Write(t.events...)
	t.events = t.events[:0]
	if hasNewHeight {
		t.status = t.Status()
		maps.DeleteFunc(t.received, func(key attempt, _ chain.Bitmap) bool { return key.height < t.status.Height })
	}
	return output
}

func (t *tracer) addStep(height uint64, kind string) *record.Step {
	step := &record.Step{Stamp: record.NewStamp(t.child.id, t.child.genesisTime), Height: height, Kind: kind}
	t.events = append(t.events, history.Event{Step: step})
	return step
}

func (t *tracer) traceRecords(records []*wire.Record) {
	for _, logged := range records {
		own := logged.GetOwnCommit()
		if own == nil {
			continue
		}
		// An adopted commit has no reveal. It was traced before the disk was lost.
		commit, err := chain.DecodeCommit(own.Commit)
		if err != nil || slices.ContainsFunc(t.commits, func(traced ownCommit) bool { return traced.digest == commit.Digest }) {
			continue
		}
		reveal, err := chain.DecodeReveal(own.Reveal)
		if err != nil {
			continue
		}
		t.commits = slices.DeleteFunc(t.commits, func(traced ownCommit) bool { return traced.height+t.windowHeightCount <= logged.Height })
		t.commits, t.lastCommitRound = append(t.commits, ownCommit{logged.Height, commit.Digest, reveal.Salt[:]}), commit.Round
		report := &record.Report{Stamp: t.sampled, Height: logged.Height, Round: commit.Round, Commit: record.NewDigest(commit.Digest)}
		if slices.Contains(reveal.Prices, chain.NoPrice) {
			report.Abstentions = proof.NewBitmap(len(reveal.Prices))
			for pair, price := range reveal.Prices {
				if price == chain.NoPrice {
					report.Abstentions.SetBit(pair)
				}
			}
		}
		t.events = append(t.events, history.Event{Report: report})
	}
}

func (t *tracer) traceMessage(message *wire.Message) {
	if message.GetEntry() != nil {
		t.incarnation = message.Incarnation
	}
	isFinalize := chain.VoteKind(message.GetVote().GetKind()) == chain.Finalize
	position := [3]uint64{message.Height, message.Incarnation, uint64(message.GetVote().GetView())}
	if isFinalize && wire.IsSealHeight(message.Height) && position != t.lastFinalize {
		t.lastFinalize = position
		step := t.addStep(message.Height, record.StepFinalize)
		step.Incarnation, step.Detail = message.Incarnation, strconv.FormatUint(position[2], 10)
	}
	if isClose := chain.VoteKind(message.GetVote().GetKind()) == chain.Close; isClose && position != t.lastClose {
		t.lastClose = position
		step := t.addStep(message.Height, record.StepFinalize)
		step.Incarnation, step.Detail = message.Incarnation, "close "+hex.EncodeToString(message.GetVote().GetBlockHash())
	}
	t.traceReleases(message)
}

func (t *tracer) traceReleases(message *wire.Message) {
	if !slices.ContainsFunc(t.commits, func(traced ownCommit) bool { return traced.secret != nil }) {
		return
	}
	// The driver reports a message that cannot be encoded.
	encoded, _ := proto.Marshal(message)
	for index := range t.commits {
		if traced := &t.commits[index]; traced.secret != nil && bytes.Contains(encoded, traced.secret) {
			traced.secret = nil
			t.addStep(traced.height, record.StepRelease).Incarnation = message.Incarnation
		}
	}
}
