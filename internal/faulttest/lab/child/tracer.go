package child

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// trackedHeightCount bounds the heights ahead for which received entries are remembered.
const trackedHeightCount = 4

// tracer records what the checker must know about a machine's inputs and outputs, and changes neither.
type tracer struct {
	replica.Machine
	child *child
	// status is that of the newest height.
	status  replica.Status
	sampled history.Stamp
	// secret is the salt of the newest report until it has left the node.
	secret       []byte
	secretHeight uint64
	lastCommit   chain.Commit
	// lastFinalize is the seal height, the incarnation and the view of the newest traced finalize vote.
	lastFinalize [3]uint64
	// attackers are Byzantine at some time, and may send invalid entries in other members' names.
	attackers map[chain.MemberKey]bool
	received  map[uint64]chain.Bitmap
	events    []history.Event
}

func (c *child) newMachine(config replica.Config, now replica.Instant) (_ replica.Machine, err error) {
	t := &tracer{child: c, received: map[uint64]chain.Bitmap{}, attackers: map[chain.MemberKey]bool{}}
	for _, o := range c.plan.FilterOccurrences(scenario.Byzantine) {
		for node, key := range c.Keys {
			t.attackers[key] = t.attackers[key] || o.Selects(node)
		}
	}
	sample := config.Sample
	config.Sample = func(pairs []string) chain.Report {
		t.sampled = history.NewStamp(c.id, c.genesisTime)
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
	isTracked := member >= 0 && member < len(members) && message.Height-t.status.Height < trackedHeightCount
	if isTracked && (members[member].PublicKey == peer || !t.attackers[peer]) {
		if t.received[message.Height] == nil {
			t.received[message.Height] = chain.NewBitmap(len(members))
		}
		if members[member].PublicKey == peer && !t.received[message.Height].Has(member) {
			t.traceArrival(peer, message.Height)
		}
		t.received[message.Height].Set(member)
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
	t.sampled = history.NewStamp(t.child.id, t.child.genesisTime)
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
		step := t.addStep(event.Height, string(event.Kind))
		if step.Detail = event.Detail; event.Kind == replica.EventFreeze {
			step.Received = t.received[event.Height]
		}
		hasNewHeight = hasNewHeight || event.Kind == replica.EventDecision
	}
	t.child.trace.Write(t.events...)
	t.events = t.events[:0]
	if hasNewHeight {
		t.status = t.Status()
		maps.DeleteFunc(t.received, func(height uint64, _ chain.Bitmap) bool { return height < t.status.Height })
	}
	return output
}

func (t *tracer) addStep(height uint64, kind string) *history.Step {
	step := &history.Step{Stamp: history.NewStamp(t.child.id, t.child.genesisTime), Height: height, Kind: kind}
	t.events = append(t.events, history.Event{Step: step})
	return step
}

func (t *tracer) traceRecords(records []*wire.Record) {
	for _, record := range records {
		own := record.GetOwnCommit()
		if own == nil {
			continue
		}
		// An adopted commit has no reveal. It was traced before the disk was lost.
		commit, commitErr := chain.DecodeCommit(own.Commit)
		reveal, revealErr := chain.DecodeReveal(own.Reveal)
		if commitErr != nil || revealErr != nil || commit.Digest == t.lastCommit.Digest {
			continue
		}
		t.lastCommit, t.secret, t.secretHeight = *commit, reveal.Salt[:], record.Height
		report := &history.Report{Stamp: t.sampled, Height: record.Height, Round: commit.Round, Commit: history.NewDigest(commit.Digest)}
		if slices.Contains(reveal.Prices, chain.NoPrice) {
			report.Abstentions = chain.NewBitmap(len(reveal.Prices))
			for pair, price := range reveal.Prices {
				if price == chain.NoPrice {
					chain.Bitmap(report.Abstentions).Set(pair)
				}
			}
		}
		t.events = append(t.events, history.Event{Report: report})
	}
}

func (t *tracer) traceMessage(message *wire.Message) {
	isFinalize := chain.VoteKind(message.GetVote().GetKind()) == chain.Finalize
	position := [3]uint64{message.Height, message.Incarnation, uint64(message.GetVote().GetView())}
	if isFinalize && wire.IsSealHeight(message.Height) && position != t.lastFinalize {
		t.lastFinalize = position
		step := t.addStep(message.Height, history.StepFinalize)
		step.Incarnation, step.Detail = message.Incarnation, strconv.FormatUint(position[2], 10)
	}
	if t.secret == nil {
		return
	}
	// The driver reports a message that cannot be encoded.
	if encoded, _ := proto.Marshal(message); bytes.Contains(encoded, t.secret) {
		t.secret = nil
		t.addStep(t.secretHeight, history.StepRelease).Incarnation = message.Incarnation
	}
}
