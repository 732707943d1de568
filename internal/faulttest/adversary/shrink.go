package adversary

import (
	"bytes"
	"maps"
	"slices"
)

// shrinkAttack applies the edits that listEdits returns for as long as isReproduced accepts the result.
func shrinkAttack(attack *Attack, listEdits func(*Attack) []func(*Attack), isReproduced func(*Attack) bool) *Attack {
	// A simplification that fails is not tried again until the next pass.
	for hasShrunk := true; hasShrunk; {
		hasShrunk = false
		for index, edits := 0, listEdits(attack); index < len(edits); index++ {
			candidate := *attack
			candidate.Rules, candidate.Faults = slices.Clone(attack.Rules), slices.Clone(attack.Faults)
			if edits[index](&candidate); !bytes.Equal(candidate.Encode(), attack.Encode()) && isReproduced(&candidate) {
				attack, hasShrunk, edits = &candidate, true, listEdits(&candidate)
				index--
			}
		}
	}
	return attack
}

// listRemovals returns the edits that remove one rule or one fault.
func listRemovals(a *Attack) (edits []func(*Attack)) {
	for index := range a.Rules {
		edits = append(edits, func(c *Attack) { c.Rules = slices.Delete(c.Rules, index, index+1) })
	}
	for index := range a.Faults {
		edits = append(edits, func(c *Attack) { c.Faults = slices.Delete(c.Faults, index, index+1) })
	}
	return edits
}

// listSimplifications returns the removals, and then the edits that reset one setting.
func listSimplifications(a *Attack) []func(*Attack) {
	edits := append(listRemovals(a),
		func(c *Attack) { c.RoundTrip = "" },
		func(c *Attack) { c.Prices = "" },
		func(c *Attack) { c.ClockOffsets = nil },
		func(c *Attack) { c.Regions = nil },
		func(c *Attack) { c.Jitter = 0 },
		func(c *Attack) { c.LossProbability, c.BandwidthMbit = 0, 0 },
		func(c *Attack) { c.Faulty = c.Faulty[:max(0, len(c.Faulty)-1)] })

	for index, fault := range a.Faults {
		if fault.Duration > 2*a.Period {
			edits = append(edits, func(c *Attack) { c.Faults[index].Duration /= 2 })
		}
	}
	for index := range a.Rules {
		for _, edit := range listRuleSimplifications(&a.Rules[index]) {
			edits = append(edits, func(c *Attack) { edit(&c.Rules[index]) })
		}
	}
	return edits
}

func listRuleSimplifications(rule *Rule) (edits []func(*Rule)) {
	if rule.Action == ActionReplace {
		edits = append(edits, func(r *Rule) { r.Action, r.Fields = ActionDrop, nil })
	}
	edits = append(edits,
		func(r *Rule) { r.RepeatCount, r.Interval = 0, 0 },
		func(r *Rule) { r.Delay = 0 },
		func(r *Rule) { r.Until, r.IsHeld = 0, false },
		func(r *Rule) { r.From = 0 },
		func(r *Rule) { r.Senders = nil },
		func(r *Rule) { r.Recipients = nil },
		func(r *Rule) { r.Kind, r.Heights, r.Views = 0, "", "" },
		func(r *Rule) { r.Cycle = "" },
		func(r *Rule) { r.Target = "" },
		func(r *Rule) { r.SendersPerView = 0 })

	for _, path := range slices.Sorted(maps.Keys(rule.Fields)) {
		edits = append(edits, func(r *Rule) {
			r.Fields = maps.Clone(r.Fields)
			delete(r.Fields, path)
			if len(r.Fields) == 0 {
				r.Fields = nil
			}
		})
	}
	for position := 0; position < len(rule.Types) && len(rule.Types) > 1; position++ {
		edits = append(edits, func(r *Rule) { r.Types = slices.Delete(slices.Clone(r.Types), position, position+1) })
	}
	return edits
}
