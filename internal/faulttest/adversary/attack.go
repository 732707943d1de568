// Package adversary generates attacks on the simulated network, searches for those that violate an
// invariant or slow the rounds, and shrinks them. An Attack is data: it is stored as JSON and replays exactly.
package adversary

import (
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/faulttest/topology"
)

const (
	// timelyDelay covers every link of the topologies, so each healthy honest member must count.
	timelyDelay = 200 * time.Millisecond
	// minDeadlinePeriod is the shortest period at which deadlines are required.
	minDeadlinePeriod = 10 * time.Second
)

// Attack is one execution: a network, its faults, and the rules that the faulty members follow.
type Attack struct {
	// Comment says what the attack found.
	Comment             string
	Seed                uint64
	Committees          []sim.Committee
	EpochRounds, Rounds uint64
	Period, Jitter      time.Duration
	Topology            string
	// Regions holds each node's region of Topology. By default the nodes take them in turn.
	Regions                        []int
	LossProbability, BandwidthMbit float64
	ClockOffsets                   []time.Duration
	// Faulty lists the nodes whose keys the adversary holds.
	Faulty []int
	// RoundTrip and Prices name entries of roundTripForgeries and priceForgeries. Empty values are honest.
	RoundTrip, Prices string
	// MaxForgedSize, unless 0, discards larger messages of the rules, except for proposals, which only a leader sends.
	MaxForgedSize int
	Faults        []Fault
	Rules         []Rule
}

// Source is what triggers a rule.
type Source string

// The sources.
const (
	// SourceOwn is a message of a faulty member's replica, for each honest recipient.
	SourceOwn Source = "own"
	// SourceHonest is the first honest message of each type, height, view and kind in each period.
	SourceHonest Source = "honest"
	// SourceQuorum is the honest vote with which the adversary first has the shares for a certificate.
	SourceQuorum Source = "quorum"
	// SourceTimer is the time Rule.From.
	SourceTimer Source = "timer"
)

// Action is what a rule does.
type Action string

// The actions. The first two withhold the trigger, and need SourceOwn.
const (
	ActionDrop    Action = "drop"
	ActionReplace Action = "replace"
	ActionSend    Action = "send"
	// ActionSendAsNonMember sends each message over a new connection of a new non-member.
	ActionSendAsNonMember Action = "send_as_outsider"
	ActionReconnect       Action = "reconnect"
)

// Target restricts the recipients of a rule by their role when the message is sent.
type Target string

// The targets. The leader is the member that an honest one has last nominated at the height of the trigger.
const (
	TargetLeader    Target = "leader"
	TargetFollowers Target = "followers"
)

// Rule makes faulty members act when a trigger matches. A zero field does not restrict it.
type Rule struct {
	On Source
	// Types are names of message bodies in wire.proto. Kind is a chain.VoteKind.
	Types []string
	Kind  uint32
	// Authors are indexes into Attack.Faulty, and select the entries of those members, whoever sends them.
	Authors []int
	// Heights is "seal" or "price", and Views is "first" or "later".
	Heights, Views string
	From, Until    time.Duration
	// Cycle repeats over the heights: "1100" selects heights 0 and 1 of every four.
	Cycle string

	Action Action
	// Senders are indexes into Attack.Faulty. Recipients are nodes.
	Senders, Recipients []int
	Target              Target
	// SendersPerView, unless 0, lets only that many of the senders act, and the next ones in the next view.
	SendersPerView int
	// IsReply triggers SourceHonest once per honest sender, and makes that the only recipient.
	IsReply bool
	// Delay postpones the action, which IsHeld first postpones to Until.
	Delay  time.Duration
	IsHeld bool
	// The action is repeated RepeatCount times, Interval apart.
	RepeatCount int
	Interval    time.Duration
	// Message is the type to build. If empty, the trigger is copied.
	Message string
	// Fields maps a field's path, such as "vote.view", to the name of a choice. Another field keeps
	// the value of the copy, or gets its first choice. Choices are evaluated for each recipient, on sending.
	Fields map[string]string
}

var roundTripForgeries = map[string]func(node, peer int, actual time.Duration) time.Duration{
	"zero":     func(int, int, time.Duration) time.Duration { return time.Microsecond },
	"inflated": func(int, int, time.Duration) time.Duration { return time.Minute },
	"mixed": func(node, _ int, actual time.Duration) time.Duration {
		return []time.Duration{time.Microsecond, time.Minute, actual}[node%3]
	},
}

var priceForgeries = map[string]func(prices []chain.Price){
	"lowest":             func(prices []chain.Price) { copy(prices, slices.Repeat([]chain.Price{chain.MinPrice}, len(prices))) },
	"highest":            func(prices []chain.Price) { copy(prices, slices.Repeat([]chain.Price{chain.MaxPrice}, len(prices))) },
	"abstention":         func(prices []chain.Price) { clear(prices) },
	"partial_abstention": func(prices []chain.Price) { clear(prices[:1]) },
}

// BuildConfig returns the simulation of a. Each result can be run once.
func (a *Attack) BuildConfig() (sim.Config, error) {
	if err := a.validate(); err != nil {
		return sim.Config{}, err
	}
	layout, err := topology.Find(a.Topology)
	if err != nil {
		return sim.Config{}, err
	}
	config := sim.Config{Seed: a.Seed, Committees: a.Committees, Period: a.Period, EpochRounds: a.EpochRounds, Rounds: a.Rounds,
		GetDelay: func(from, to int) time.Duration {
			return max(layout.GetDelay(a.getRegion(from), a.getRegion(to)), time.Millisecond)
		},
		TimelyDelay: timelyDelay, Jitter: a.Jitter, LossProbability: a.LossProbability, BandwidthMbit: a.BandwidthMbit,
		Costs: sim.TypicalCosts, ClockOffsets: a.ClockOffsets, Byzantine: a.Faulty}
	a.installEngine(&config)
	config.Costs.Packet = 25 * time.Microsecond
	for _, offset := range a.ClockOffsets {
		config.MaxClockOffset = max(config.MaxClockOffset, offset.Abs())
	}
	if a.Period < minDeadlinePeriod {
		config.Liveness = sim.LivenessProgress
	}
	for _, fault := range a.Faults {
		config.Faults = append(config.Faults,
			sim.Fault{At: fault.At, Duration: fault.Duration, Nodes: fault.Nodes, Effect: fault.getEffect()})
	}
	return config, nil
}

func (a *Attack) installEngine(config *sim.Config) {
	engine := newEngine(a)
	config.Adversary = engine
	config.Observe = engine.observeOutput
	config.ForgeRoundTrip = roundTripForgeries[a.RoundTrip]
	if editPrices := priceForgeries[a.Prices]; editPrices != nil {
		config.EditSample = func(node int, prices []chain.Price) {
			if engine.isFaulty[node] {
				editPrices(prices)
			}
		}
	}
}

// Apply makes the Byzantine nodes of another network send the attack's forgeries.
func (a *Attack) Apply(config *sim.Config) { a.adapt(config).installEngine(config) }

// adapt returns the forgeries of a on the network of config, without its faults. On a larger network each rule's
// senders and recipients repeat.
func (a *Attack) adapt(config *sim.Config) *Attack {
	adapted := &Attack{Seed: config.Seed, Committees: config.Committees, EpochRounds: config.EpochRounds,
		Rounds: config.Rounds, Period: config.Period, Jitter: config.Jitter,
		LossProbability: config.LossProbability, BandwidthMbit: config.BandwidthMbit, Faulty: config.Byzantine,
		RoundTrip: a.RoundTrip, Prices: a.Prices, MaxForgedSize: a.MaxForgedSize}
	repeat := func(indexes []int, oldCount, newCount int) []int {
		if indexes == nil {
			return nil
		}
		return slices.DeleteFunc(sim.ListNodes(0, newCount), func(index int) bool {
			return !slices.Contains(indexes, index%max(1, oldCount))
		})
	}
	for _, rule := range a.Rules {
		rule.Senders = repeat(rule.Senders, len(a.Faulty), len(adapted.Faulty))
		rule.Recipients = repeat(rule.Recipients, a.getNodeCount(), adapted.getNodeCount())
		if rule.SendersPerView > 0 {
			rule.SendersPerView = max(1, rule.SendersPerView*len(adapted.Faulty)/max(1, len(a.Faulty)))
		}
		adapted.Rules = append(adapted.Rules, rule)
	}
	return adapted
}

func (a *Attack) getRegion(node int) int {
	if node < len(a.Regions) {
		return max(0, a.Regions[node])
	}
	return node
}

func (a *Attack) getNodeCount() int { return len(a.Committees[0].Weights) }

// validate rejects what a stored attack can get wrong, above all a field or choice that no longer exists.
func (a *Attack) validate() error {
	if len(a.Committees) == 0 || a.Period <= 0 || a.EpochRounds == 0 {
		return fmt.Errorf("the attack has %d Committees, Period %v and EpochRounds %d, expected positive values",
			len(a.Committees), a.Period, a.EpochRounds)
	}
	if a.RoundTrip != "" && roundTripForgeries[a.RoundTrip] == nil || a.Prices != "" && priceForgeries[a.Prices] == nil {
		return fmt.Errorf("the attack has RoundTrip %q and Prices %q, one of which is unknown", a.RoundTrip, a.Prices)
	}
	nodes := slices.Clone(a.Faulty)
	for index, fault := range a.Faults {
		nodes = append(nodes, fault.Nodes...)
		if fault.getEffect() == nil {
			return fmt.Errorf("fault %d has no effect", index)
		}
	}
	if count := a.getNodeCount(); slices.ContainsFunc(nodes, func(node int) bool { return node < 0 || node >= count }) ||
		a.ClockOffsets != nil && len(a.ClockOffsets) != count {
		return fmt.Errorf("the attack names the nodes %v and has %d ClockOffsets, the network has %d nodes",
			nodes, len(a.ClockOffsets), count)
	}
	for index := range a.Rules {
		if err := a.Rules[index].validate(); err != nil {
			return fmt.Errorf("rule %d: %w", index, err)
		}
	}
	return nil
}

func (r *Rule) validate() error {
	if !slices.Contains([]Source{SourceOwn, SourceHonest, SourceQuorum, SourceTimer}, r.On) ||
		!slices.Contains([]Action{ActionDrop, ActionReplace, ActionSend, ActionSendAsNonMember, ActionReconnect}, r.Action) {
		return fmt.Errorf("source %q or action %q is unknown", r.On, r.Action)
	}
	if !slices.Contains([]Target{"", TargetLeader, TargetFollowers}, r.Target) || r.SendersPerView < 0 {
		return fmt.Errorf("target %q is unknown, or SendersPerView %d is negative", r.Target, r.SendersPerView)
	}
	for _, name := range append(slices.Clip(r.Types), r.Message) {
		if name != "" && !slices.Contains(messageTypes, name) {
			return fmt.Errorf("wire.proto has no message body %q", name)
		}
	}
	for path, name := range r.Fields {
		if field := fieldsByPath[path]; field == nil || field.findChoice(name) == nil {
			return fmt.Errorf("field %q with choice %q does not exist", path, name)
		}
	}
	return nil
}
