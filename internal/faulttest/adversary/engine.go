package adversary

import (
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// baseActionCount, and actionsPerLinkAndRound on top, bound what one rule does, whatever the rules trigger in each other.
	baseActionCount        = 4000
	actionsPerLinkAndRound = 8
	// nonMemberLifetime is how long a non-member stays connected, unless the rule repeats sooner.
	nonMemberLifetime = 5 * time.Minute
)

// engine implements sim.Adversary by the rules of one Attack.
type engine struct {
	*sim.Control
	observations
	coverage
	attack      *Attack
	isFaulty    []bool
	honestNodes []int
	rules       []*ruleState
}

type ruleState struct {
	*Rule
	// random is the rule's own, so that removing another rule does not change its draws.
	random              *rand.Rand
	senders, recipients []int
	triggered           map[triggerKey]bool
	remainingCount      int
}

// triggerKey identifies the messages that are one trigger for SourceHonest.
type triggerKey struct {
	messageType    string
	height, period uint64
	view, kind     uint32
	sender         int
}

// trigger is a message with its decoded type.
type trigger struct {
	triggerKey
	message *wire.Message
}

func newEngine(attack *Attack) *engine {
	nodeCount := attack.getNodeCount()
	e := &engine{
		attack: attack, isFaulty: make([]bool, nodeCount), observations: newObservations(nodeCount), coverage: newCoverage(nodeCount),
	}
	for node := range nodeCount {
		e.isFaulty[node] = slices.Contains(attack.Faulty, node)
		if !e.isFaulty[node] {
			e.honestNodes = append(e.honestNodes, node)
		}
	}
	for index := range attack.Rules {
		actionLimit := baseActionCount + actionsPerLinkAndRound*len(attack.Faulty)*nodeCount*int(attack.Rounds)
		rule := &ruleState{Rule: &attack.Rules[index], random: rand.New(rand.NewPCG(attack.Seed, 2)),
			triggered: map[triggerKey]bool{}, remainingCount: actionLimit}
		for position, node := range attack.Faulty {
			if rule.Senders == nil || slices.Contains(rule.Senders, position) {
				rule.senders = append(rule.senders, node)
			}
		}
		rule.recipients = slices.DeleteFunc(slices.Clone(e.honestNodes), func(node int) bool {
			return rule.Recipients != nil && !slices.Contains(rule.Recipients, node)
		})
		if rule.Action == ActionSendAsNonMember && len(rule.senders) == 0 {
			// Non-members need no faulty member. The builder signs nothing for an honest sender.
			rule.senders = e.honestNodes[:1]
		}
		e.rules = append(e.rules, rule)
	}
	return e
}

// Start implements sim.Adversary.
func (e *engine) Start(control *sim.Control) {
	e.Control = control
	for _, rule := range e.rules {
		if rule.On == SourceTimer {
			e.Schedule(rule.From, func() { e.fireRule(rule, &trigger{}, rule.senders, rule.recipients) })
		}
	}
}

// FilterMessage implements sim.Adversary. Faulty members are honest to each other, so that their replicas keep up.
func (e *engine) FilterMessage(from int, to []int, message *wire.Message) []int {
	t := e.newTrigger(message)
	e.learnMessage(from, t)
	if e.isFaulty[from] {
		if e.isReplacedReveal(from, message) {
			return nil
		}
		return e.filterOwnMessage(from, to, t)
	}
	e.learnNominee(message)
	e.coverMessage(from, t)
	e.openForgedCommits(message)
	for _, rule := range e.rules {
		if rule.matches(t, e.Now()) && (rule.On == SourceHonest || rule.On == SourceQuorum && e.canCertify(message)) {
			e.triggerOnce(rule, from, t)
		}
	}
	return to
}

// triggerOnce fires rule for the honest message of t, unless it has fired for an equal triggerKey.
func (e *engine) triggerOnce(rule *ruleState, from int, t *trigger) {
	key, recipients := t.triggerKey, rule.recipients
	if rule.IsReply {
		if !slices.Contains(rule.recipients, from) {
			return
		}
		key.sender = from
		recipients = []int{from}
	}

	if !rule.triggered[key] {
		rule.triggered[key] = true
		e.fireRule(rule, t, rule.senders, recipients)
	}
}

func (e *engine) newTrigger(message *wire.Message) *trigger {
	_, view := sim.Classify(message)
	return &trigger{triggerKey{messageType: sim.GetType(message), height: message.Height, period: uint64(e.Now() / e.attack.Period),
		view: view, kind: max(message.GetVote().GetKind(), message.GetCertificate().GetKind())}, message}
}

func (e *engine) filterOwnMessage(from int, to []int, t *trigger) []int {
	for _, rule := range e.rules {
		if rule.On != SourceOwn || !rule.matches(t, e.Now()) || !slices.Contains(rule.senders, from) ||
			!e.matchesAuthor(rule.Rule, t.message) {
			continue
		}
		isRecipient := func(node int) bool { return slices.Contains(rule.recipients, node) }
		e.fireRule(rule, t, []int{from}, slices.DeleteFunc(slices.Clone(to), func(node int) bool { return !isRecipient(node) }))
		if rule.Action == ActionDrop || rule.Action == ActionReplace {
			to = slices.DeleteFunc(to, isRecipient)
		}
	}
	for _, node := range to {
		e.learnDelivery(node, t.message)
	}
	return to
}

// matchesAuthor takes a message of a faulty member's replica.
func (e *engine) matchesAuthor(rule *Rule, message *wire.Message) bool {
	if rule.Authors == nil || message.GetEntry() == nil {
		return true
	}
	author := e.FindTip(message.Height).Committee.Members[getEntryMember(message.GetEntry())]
	return slices.Contains(rule.Authors, slices.Index(e.attack.Faulty, sim.GetKeyNode(author.PublicKey)))
}

func (r *Rule) matches(t *trigger, now time.Duration) bool {
	return now >= r.From && (r.Until == 0 || now < r.Until) && (r.Cycle == "" || r.Cycle[t.height%uint64(len(r.Cycle))] == '1') &&
		(r.Types == nil || slices.Contains(r.Types, t.messageType)) && (r.Kind == 0 || r.Kind == t.kind) &&
		(r.Heights == "" || (r.Heights == "seal") == wire.IsSealHeight(t.height)) &&
		(r.Views == "" || (r.Views == "first") == (t.view == 0))
}

func (e *engine) fireRule(rule *ruleState, t *trigger, senders, recipients []int) {
	if rule.Action == ActionDrop || rule.remainingCount <= 0 || len(senders)*len(recipients) == 0 {
		return
	}
	if rule.Action == ActionSendAsNonMember {
		senders = senders[:1]
	} else if rule.SendersPerView > 0 {
		senders = slices.DeleteFunc(slices.Clone(senders), func(node int) bool { return !rule.isSenderOfView(node, t.view) })
	}
	at, repetition := e.Now(), 0
	if rule.IsHeld {
		at = max(at, rule.Until)
	}
	var act func()
	act = func() {
		for _, from := range senders {
			for _, to := range recipients {
				e.performAction(&builder{engine: e, rule: rule, trigger: t, sender: from, recipient: to, repetition: repetition})
			}
		}
		repetition++
		if repetition <= rule.RepeatCount && rule.remainingCount > 0 {
			e.Schedule(e.Now()+rule.Interval, act)
		}
	}
	e.Schedule(at+rule.Delay, act)
}

// isSenderOfView divides the senders into groups of SendersPerView, which take the views in turn.
func (r *ruleState) isSenderOfView(node int, view uint32) bool {
	groupCount := (len(r.senders) + r.SendersPerView - 1) / r.SendersPerView
	return slices.Index(r.senders, node)/r.SendersPerView == int(view)%groupCount
}

func (b *builder) isTargeted() bool {
	if b.rule.Target == "" {
		return true
	}
	isLeader := b.getHeight(b.getMatchingHeight()).nominee == b.recipient
	return isLeader == (b.rule.Target == TargetLeader)
}

func (e *engine) performAction(b *builder) {
	rule := b.rule
	if rule.remainingCount <= 0 || !b.isTargeted() {
		return
	}
	// A delay alone costs no more than the message that it replaces.
	if rule.Action != ActionReplace || b.repetition > 0 {
		rule.remainingCount--
	}
	if rule.Action == ActionReconnect {
		e.Reconnect(b.sender, b.recipient)
		return
	}
	message := b.buildMessage()
	if limit := e.attack.MaxForgedSize; limit > 0 && message.GetProposal() == nil && proto.Size(message) > limit {
		return
	}
	e.coverAction(b.recipient, rule.Rule, message)
	switch {
	case rule.Action != ActionSendAsNonMember:
		e.learnDelivery(b.recipient, message)
		e.Send(b.sender, b.recipient, message)
	case rule.RepeatCount > 0:
		e.SendAsNonMember(b.recipient, rule.Interval, message)
	default:
		e.SendAsNonMember(b.recipient, nonMemberLifetime, message)
	}
}
