package api

import (
	"cmp"
	"errors"
	"math"
	"net/http"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/schema"
	"github.com/pico-markets/oracle/internal/store"
)

func (s *Server) serveMemberStats(w http.ResponseWriter, r *request) error {
	from, to := r.getInteger("from", 0, maxRoundParameter, 0), r.getInteger("to", 1, maxRoundParameter, 0)
	if to != 0 && from > to {
		r.recordError("from is %d, expected at most to, which is %d", from, to)
	}
	if r.err != nil {
		return r.err
	}
	latest := s.store.LatestHeader().Round
	to = min(cmp.Or(to, latest), latest)
	limit := uint64(s.options.Limits.MaxStatsRounds)
	if !r.query.Has("from") {
		from = to + 1 - min(to, defaultStatsRounds, limit)
	}
	if from = max(from, 1); from > to {
		return store.ErrNotPublished
	}
	if to-from >= limit {
		return newBadRequestError("from=%d and to=%d span %d rounds, the limit is %d", from, to, to-from+1, limit)
	}
	tally := statsTally{report: schema.StatsReport{From: from, To: to, Members: []schema.MemberStats{}}, memberIndexes: map[chain.MemberKey]int{}}
	for number := from; number <= to; number = tally.previous.Header.Round + 1 {
		if err := s.workers.runStep(r.Context(), func() error { return s.tallyNextRound(&tally, number) }); err != nil {
			return err
		}
	}
	writeBody(w, contentJSON, cacheNever, encodeJSON(tally.buildReport()))
	return nil
}

// tallyNextRound adds the first stored round from number on, if it is within the report.
func (s *Server) tallyNextRound(tally *statsTally, number uint64) error {
	round, err := s.store.RoundAtOrAfter(number)
	if errors.Is(err, store.ErrPruned) {
		round, err = s.store.RoundAtHeight(s.store.FirstHeight())
	}
	if err != nil {
		return err
	}
	if height := round.Header.Height; tally.previous == nil && height > s.store.FirstHeight() {
		// Repeats in the first round refer to its parent.
		parent, err := s.store.RoundAtHeight(height - 2)
		if err != nil {
			return err
		}
		if tally.previous, err = s.loadReports(parent); err != nil {
			return err
		}
	}
	current, err := s.loadReports(round)
	if err == nil && round.Header.Round <= tally.report.To {
		tally.addRound(current)
	}
	tally.previous = current
	return err
}

// roundReports is a round with the counted reports by member, or with none if its transcript is missing.
type roundReports struct {
	*chain.Round
	committee *chain.Committee
	reports   map[chain.MemberKey][]chain.Price
}

func (s *Server) loadReports(round *chain.Round) (*roundReports, error) {
	committee, err := s.store.Committee(round.Header.CommitteeHash)
	if err != nil {
		return nil, err
	}
	loaded := &roundReports{Round: round, committee: committee}
	transcript, err := s.findTranscript(round.Header.Round)
	if transcript != nil {
		loaded.reports = make(map[chain.MemberKey][]chain.Price, len(transcript.Reveals))
		for _, reveal := range transcript.Reveals {
			loaded.reports[committee.Members[reveal.Member].PublicKey] = reveal.Prices
		}
	}
	return loaded, err
}

// statsTally accumulates consecutive rounds. It identifies members by key and pairs by name,
// because indexes change at a handover.
type statsTally struct {
	report        schema.StatsReport
	memberIndexes map[chain.MemberKey]int
	deviations    []deviationSum
	previous      *roundReports
}

type deviationSum struct {
	totalBps float64
	count    int
}

// pairReference holds what a report of one pair is compared with.
type pairReference struct {
	// median is NaN for no_price.
	median float64
	// previousIndex is the pair's index in the previous round, or -1.
	previousIndex int
	previousPrice chain.Price
}

func (t *statsTally) addRound(round *roundReports) {
	t.report.RoundCount++
	if round.reports != nil {
		t.report.TranscriptCount++
	}
	previous := cmp.Or(t.previous, &roundReports{committee: new(chain.Committee)})
	references := make([]pairReference, len(round.Results))
	for index, pair := range round.committee.Pairs {
		references[index] = pairReference{median: round.Results[index].Price.Float64(), previousIndex: previous.committee.FindPair(pair)}
		if previousIndex := references[index].previousIndex; previousIndex >= 0 {
			references[index].previousPrice = previous.Results[previousIndex].Price
		}
	}
	for committeeIndex, member := range round.committee.Members {
		index, isKnown := t.memberIndexes[member.PublicKey]
		if !isKnown {
			index, t.memberIndexes[member.PublicKey] = len(t.deviations), len(t.deviations)
			t.report.Members, t.deviations = append(t.report.Members, schema.MemberStats{PublicKey: member.PublicKey}), append(t.deviations, deviationSum{})
		}
		stats := &t.report.Members[index]
		stats.Name, stats.Weight = member.Name, member.Weight
		stats.Rounds++
		if !round.Header.Sealed.Has(committeeIndex) {
			stats.MissedCommits++
		} else if !round.Header.Counted.Has(committeeIndex) {
			stats.WithheldReveals++
		}
		addReport(stats, &t.deviations[index], round.reports[member.PublicKey], previous.reports[member.PublicKey], references)
	}
}

func addReport(stats *schema.MemberStats, deviation *deviationSum, report, previousReport []chain.Price, references []pairReference) {
	for index, price := range report {
		if price == chain.NoPrice {
			stats.Abstentions++
			continue
		}
		stats.ReportedPrices++
		reference := &references[index]
		if price == reference.previousPrice {
			stats.Repeats++
		}
		if previousReport != nil && reference.previousIndex >= 0 && price == previousReport[reference.previousIndex] {
			stats.UnchangedPrices++
		}
		if !math.IsNaN(reference.median) {
			bps := 1e4 * math.Abs(price.Float64()-reference.median) / reference.median
			deviation.totalBps += bps
			deviation.count++
			stats.MaxDeviationBps = max(stats.MaxDeviationBps, bps)
		}
	}
}

func (t *statsTally) buildReport() *schema.StatsReport {
	for index, deviation := range t.deviations {
		t.report.Members[index].MeanDeviationBps = deviation.totalBps / float64(max(1, deviation.count))
	}
	return &t.report
}
