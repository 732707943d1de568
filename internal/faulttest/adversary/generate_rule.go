package adversary

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// drawType favors the messages that make up a round.
func (g *generator) drawType() string {
	if g.drawChance(0.5) {
		return drawOne(g, "entry", "entry", "entry", "vote", "vote", "frozen", "proposal", "nomination", "status", "restart")
	}
	return drawOne(g, messageTypes...)
}

// drawSplitRule gives some members another entry than the rest, or none in time. Without such a rule the first
// view succeeds, and most other rules have nothing to act on.
func (g *generator) drawSplitRule() Rule {
	rule := Rule{On: SourceOwn, Types: []string{"entry"}, Action: ActionReplace, Heights: drawOne(g, "seal", "price", "")}
	g.drawNodes(&rule)
	count := g.getNodeCount()
	rule.Recipients = g.drawSubset(count, drawOne(g, count/2, count/2, count-1, 1+g.IntN(count)))
	if g.drawChance(0.5) {
		rule.Heights = "seal"
		rule.Fields = map[string]string{"entry": drawOne(g, "second", "second", "per_recipient", "second_signature", "next_round")}
	} else {
		rule.Delay = g.drawDuration(50*time.Millisecond, time.Second)
	}
	return rule
}

// drawForgeryRule replaces every message of one type by a well-formed one in which several fields are false at once.
func (g *generator) drawForgeryRule() Rule {
	rule := Rule{On: SourceOwn, Types: []string{drawOne(g, "frozen", "frozen", "proposal", "vote", "nomination", g.drawType())},
		Action: ActionReplace, Fields: map[string]string{},
		Delay: drawOne(g, 0, g.drawDuration(20*time.Millisecond, 400*time.Millisecond))}
	for _, f := range append(fieldsByPath[rule.Types[0]].listSubtree(), envelopeFields...) {
		// With a false height, view or signature the receiver seldom reads the other fields.
		isChecked := f.IsList() || f.phase == phaseSignature || f.Name() == "height" || f.Name() == "view"
		if f.Message() == nil && g.drawChance(0.7) && (!isChecked || g.drawChance(0.2)) {
			rule.Fields[f.path] = drawOne(g, f.getSpecificChoices()...).name
		}
	}
	return rule
}

func (g *generator) drawRule() Rule {
	switch draw := g.IntN(10); {
	case draw < 1:
		return g.drawSplitRule()
	case draw < 4:
		return g.drawForgeryRule()
	case draw < 5:
		rule := g.drawCertificateRule(g.IntN(2))
		g.drawNodes(&rule)
		return rule
	}
	rule := Rule{On: SourceOwn, Types: []string{g.drawType()}, Action: ActionSend}
	switch draw := g.IntN(100); {
	case draw < 25:
		rule.Action = ActionDrop
	case draw < 55:
		rule.Action = ActionReplace
	case draw < 62:
		rule.Message = drawOne(g, "", g.drawType())
	case draw < 85:
		rule.On = SourceHonest
		rule.IsReply = g.drawChance(0.5)
		rule.Message = drawOne(g, "", rule.Types[0], g.drawType(), g.drawType())
	default:
		rule.On = SourceTimer
		rule.Types = nil
		rule.Message = g.drawType()
	}
	if rule.On != SourceOwn && g.drawChance(0.2) {
		rule.Action = drawOne(g, ActionSendAsNonMember, ActionSendAsNonMember, ActionSendAsNonMember, ActionReconnect)
		rule.Message = drawOne(g, messageTypes...)
	}
	for range drawOne(g, 0, 1, 1, 1, 2, 2, 3) {
		g.drawField(&rule)
	}
	// Silence or delay on many types at once.
	if rule.On == SourceOwn && rule.Message == "" && rule.Fields == nil && g.drawChance(0.6) {
		keptShare := drawOne(g, 0, 0, 0.2, 0.5, 0.7)
		rule.Types = slices.DeleteFunc(slices.Clone(messageTypes), func(name string) bool {
			return g.drawChance(keptShare) || (name == "status" || name == "entry") && g.drawChance(0.7)
		})
	}
	for _, draw := range []func(*Rule){g.drawFilter, g.drawWindow, g.drawNodes, g.drawTiming} {
		draw(&rule)
	}
	return rule
}

func (g *generator) drawFilter(rule *Rule) {
	if rule.On == SourceTimer {
		return
	}
	rule.Heights = drawOne(g, "", "", "seal", "price")
	rule.Cycle = ""
	if g.drawChance(0.1) {
		rule.Cycle = fmt.Sprintf("%0*b", drawOne(g, 4, 6), 1+g.IntN(15))
	}
	if slices.Equal(rule.Types, []string{"vote"}) || slices.Equal(rule.Types, []string{"certificate"}) {
		rule.Kind = drawOne[uint32](g, 0, 0, 1, 1, 2, 3)
		rule.Views = drawOne(g, "", "", "first", "later")
	}
}

// drawEventTime favors the moments around a sample time, a fault's start or end, and those of other rules.
func (g *generator) drawEventTime() time.Duration {
	eventTime := g.Period * time.Duration(1+g.IntN(faultRoundCount))
	if len(g.Faults) > 0 && g.drawChance(0.6) {
		fault := drawOne(g, g.Faults...)
		eventTime = fault.At + drawOne(g, 0, fault.Duration, fault.Duration)
	}
	if len(g.Rules) > 0 && g.drawChance(0.2) {
		other := drawOne(g, g.Rules...)
		eventTime = max(other.From, other.Until)
	}
	return max(time.Millisecond, eventTime+drawOne[time.Duration](g, -1, -1, 1)*g.drawDuration(10*time.Millisecond, g.Period/2))
}

func (g *generator) drawWindow(rule *Rule) {
	rule.From = 0
	rule.Until = 0
	rule.IsHeld = false
	if rule.On == SourceTimer || g.drawChance(0.3) {
		rule.From = g.drawEventTime()
	}
	if until := g.drawEventTime(); rule.On != SourceTimer && until > rule.From && g.drawChance(0.3) {
		rule.Until = until
		rule.IsHeld = rule.Action != ActionDrop && g.drawChance(0.5)
	}
}

func (g *generator) drawNodes(rule *Rule) {
	rule.Senders = nil
	rule.Recipients = nil
	rule.Target = drawOne(g, append(make([]Target, 18), TargetLeader, TargetFollowers)...)
	if count := len(g.Faulty); count > 1 && g.drawChance(0.35) {
		rule.Senders = g.drawSubset(count, drawOne(g, 1, 1+g.IntN(count)))
	}
	switch count, draw := g.getNodeCount(), g.IntN(10); {
	case draw < 4:
		rule.Recipients = g.drawSubset(count, drawOne(g, 1, count/2, count/2, 1+g.IntN(count)))
	case draw < 7 && g.Regions != nil:
		region, isInside := drawOne(g, g.Regions...), g.drawChance(0.5)
		rule.Recipients = slices.DeleteFunc(g.drawSubset(count, count), func(node int) bool {
			return (g.Regions[node] == region) != isInside
		})
	case draw < 5 && len(g.Rules) > 0:
		rule.Recipients = drawOne(g, g.Rules...).Recipients
	}
}

func (g *generator) drawTiming(rule *Rule) {
	if rule.Action == ActionDrop {
		return
	}
	if rule.Delay > 0 && g.drawChance(0.5) {
		rule.Delay = g.drawDuration(rule.Delay*3/4, rule.Delay*5/4)
		return
	}
	rule.Delay = drawOne(g, 0, 0, g.drawDuration(20*time.Millisecond, time.Second), g.drawDuration(10*time.Millisecond, g.Period))
	rule.RepeatCount = 0
	rule.Interval = 0
	if g.drawChance(0.1) || rule.On == SourceTimer && g.drawChance(0.5) {
		rule.RepeatCount = drawOne(g, 1, 10, 100, 3000)
		rule.Interval = drawOne(g, 10*time.Millisecond, 25*time.Millisecond, g.drawDuration(10*time.Millisecond, g.Period))
	}
}

// drawField sets the choice of one field of the message that rule sends.
func (g *generator) drawField(rule *Rule) {
	messageType := rule.Message
	if messageType == "" && len(rule.Types) == 1 {
		messageType = rule.Types[0]
	}
	if messageType == "" || rule.Action == ActionDrop || rule.Action == ActionReconnect {
		return
	}
	fields := slices.DeleteFunc(fieldsByPath[messageType].listSubtree(), func(f *field) bool {
		return f.Message() != nil && !f.IsList() && g.drawChance(0.9)
	})
	if len(fields) == 0 || g.drawChance(0.2) {
		fields = envelopeFields
	}
	f := drawOne(g, fields...)
	choices := f.choices
	// Most values of the common choices are malformed, and get no further than the decoder.
	if len(f.getSpecificChoices()) > 1 && g.drawChance(0.6) {
		choices = f.getSpecificChoices()
	}
	previous := rule.Fields
	rule.Fields = map[string]string{}
	maps.Copy(rule.Fields, previous)
	rule.Fields[f.path] = drawOne(g, choices...).name
}
