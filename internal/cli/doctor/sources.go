package doctor

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/store"
)

const maxNamedPairCount = 5

// SourceView is an inspection and its origin.
type SourceView struct {
	// IsRunningNode is false for a probe, which has no history of the quotes.
	IsRunningNode bool `json:"running_node"`
	feed.Inspection
}

// InspectSources returns the running validator's last sample if it covers pairs and mustProbe is false.
// Otherwise it probes the configured sources for up to timeout. Empty pairs selects the network's.
func InspectSources(ctx context.Context, h *home.Home, pairs []string, mustProbe bool, timeout time.Duration) (SourceView, error) {
	if len(h.Config.Feed.Sources) == 0 {
		return SourceView{}, fmt.Errorf("%s has no [[feed.sources]], so this validator abstains on every pair", home.ConfigFileName)
	}
	running, networkPairs, err := readNetworkPairs(ctx, h, timeout)
	if err != nil {
		return SourceView{}, err
	}
	if len(pairs) == 0 {
		pairs = networkPairs
	}
	if len(running.Pairs) > 0 && !mustProbe {
		if selected, isComplete := running.SelectPairs(pairs); isComplete {
			return newSourceView(h, true, selected), nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	inspection, err := feed.Probe(ctx, h.Config.Feed, feed.Options{Period: h.Genesis.Period()}, pairs, networkPairs)
	return newSourceView(h, false, inspection), err
}

// ListNetworkPairs returns the current and pending pairs, from the running validator or else from its data directory.
func ListNetworkPairs(ctx context.Context, h *home.Home, timeout time.Duration) ([]string, error) {
	_, pairs, err := readNetworkPairs(ctx, h, timeout)
	return pairs, err
}

// readNetworkPairs also returns the running validator's last sample, which has no pairs if there is none.
func readNetworkPairs(ctx context.Context, h *home.Home, timeout time.Duration) (running feed.Inspection, pairs []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	validator := admin.NewClient(h.Directory)
	if running, err := validator.GetFeed(ctx); err == nil && len(running.Pairs) > 0 {
		for _, status := range running.Pairs {
			pairs = append(pairs, status.Pair)
		}
		return *running, pairs, nil
	}
	// The check before an upgrade reaches a validator that cannot show its view.
	if status, err := validator.GetStatus(ctx); err == nil {
		return running, status.Committee.Pairs, nil
	}
	if pairs, err = store.ReadPairs(h.DataDirectory, h.Genesis); err != nil {
		return running, nil, fmt.Errorf("read the current pairs from the data directory: %w", err)
	}
	return running, pairs, nil
}

// newSourceView adds a warning for each source that is configured without a bid and an ask.
func newSourceView(h *home.Home, isRunningNode bool, inspection feed.Inspection) SourceView {
	for _, source := range h.Config.Feed.Sources {
		hasDefaultPaths := source.Stream != "" || source.Preset != "" && source.PricePath == ""
		if source.BidPath == "" && !hasDefaultPaths {
			inspection.Warnings = append(inspection.Warnings, fmt.Sprintf(
				"source %q has no bid_path and ask_path; the last trade of a thin market can be over 50 bps off",
				cmp.Or(source.Name, source.Preset)))
		}
	}
	return SourceView{isRunningNode, inspection}
}

// ListProblems describes the failed sources, the unpriced and fragile pairs, and the doubtful settings.
func (v SourceView) ListProblems() (problems []string) {
	for _, source := range v.ListFailedSources() {
		problem := fmt.Sprintf("source %s is %s", source.Name, source.State)
		if source.Error != "" {
			problem += fmt.Sprintf(" (%s)", FormatSourceError(source))
		}
		problems = append(problems, problem)
	}
	if unpriced := v.ListUnpricedPairs(); len(unpriced) > 0 {
		problems = append(problems, fmt.Sprintf("%d of %d pairs have no price: %s", len(unpriced), len(v.Pairs), formatPairs(unpriced)))
	}
	if fragile := v.ListFragilePairs(); len(fragile) > 0 {
		problems = append(problems,
			fmt.Sprintf("%d of %d pairs survive no vendor failure: %s", len(fragile), len(v.Pairs), formatPairs(fragile)))
	}
	return append(problems, v.Warnings...)
}

// FormatSourceError returns the source's error with its backoff, or "".
func FormatSourceError(source feed.SourceStatus) string {
	if source.RetryInMs == 0 {
		return source.Error
	}
	return fmt.Sprintf("%s, next attempt in %s",
		source.Error, (time.Duration(source.RetryInMs) * time.Millisecond).Round(100*time.Millisecond))
}

// SummarizeRedundancy counts the priced pairs by the number of vendor failures that they survive.
func (v SourceView) SummarizeRedundancy() string {
	pairsBySurvival := map[int][]string{}
	closedCount := 0
	for _, status := range v.Pairs {
		if status.Outcome == feed.OutcomeClosed {
			closedCount++
		} else if status.HasEstimate() {
			pairsBySurvival[status.SurvivedFailures] = append(pairsBySurvival[status.SurvivedFailures], status.Pair)
		}
	}
	var parts []string
	for failureCount := range len(v.Sources) {
		if pairs := pairsBySurvival[failureCount]; len(pairs) > 0 {
			parts = append(parts, fmt.Sprintf("%d for %d of %d pairs", failureCount, len(pairs), len(v.Pairs)))
		}
	}
	summary := "vendor failures survived: " + strings.Join(parts, ", ")
	if len(parts) == 0 {
		summary = "no pair has a price"
	}
	if closedCount > 0 {
		summary += fmt.Sprintf("; closed pairs: %d", closedCount)
	}
	return summary
}

func formatPairs(pairs []string) string {
	if len(pairs) > maxNamedPairCount {
		return fmt.Sprintf("%s and %d more", strings.Join(pairs[:maxNamedPairCount], ", "), len(pairs)-maxNamedPairCount)
	}
	return strings.Join(pairs, ", ")
}

func (e *examination) checkSources(ctx context.Context) Finding {
	view, err := InspectSources(ctx, e.home, nil, false, e.timeout)
	if err != nil {
		return newFinding(SeverityFailure, "%v", err)
	}
	return gradeSources(view)
}

func gradeSources(view SourceView) Finding {
	problems := view.ListProblems()
	if len(problems) == 0 {
		return newFinding(SeverityOK, "%d sources are live; %s", len(view.Sources), view.SummarizeRedundancy())
	}

	severity := SeverityWarning
	hasPrice := slices.ContainsFunc(view.Pairs, func(status feed.PairStatus) bool { return status.HasEstimate() })
	if !hasPrice && len(view.ListUnpricedPairs()) > 0 {
		severity = SeverityFailure
	}
	return newFinding(severity, "%s; %s: see `oracle feed check`", strings.Join(problems, "; "), view.SummarizeRedundancy())
}
