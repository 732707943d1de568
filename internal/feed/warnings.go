package feed

import (
	"fmt"
	"maps"
	"slices"
)

// listPolicyWarnings names the rules that let one vendor set a price, and the schedules that have no effect.
func (s *settings) listPolicyWarnings() (warnings []string) {
	const consequence = "so one wrong vendor can set the price that this validator reports"
	isUsed, singleSourcePairs := map[*tradingHours]bool{}, []string{}
	for pair, policy := range s.pairs {
		isUsed[s.schedules[policy.Schedule]] = true
		if policy.MinSources == 1 {
			singleSourcePairs = append(singleSourcePairs, pair)
		}
	}
	if s.limits.MinSources == 1 {
		warnings = append(warnings, "min_sources is 1, "+consequence)
	} else if len(singleSourcePairs) > 0 {
		warnings = append(warnings, fmt.Sprintf("min_sources is 1 for %d of the pairs, first %s, %s",
			len(singleSourcePairs), slices.Min(singleSourcePairs), consequence))
	}
	for _, source := range s.sources {
		isUsed[source.hours] = true
	}
	for _, name := range slices.Sorted(maps.Keys(s.schedules)) {
		if !isUsed[s.schedules[name]] {
			warnings = append(warnings, fmt.Sprintf("schedules.%.50q has no effect, because no pair or source names it in schedule", name))
		}
	}
	return warnings
}
