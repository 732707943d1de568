package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// statsChunkRounds makes the parent round, which each chunk also reads, a small part of its work.
	statsChunkRounds   = 64
	precomputeInterval = time.Minute
	// The reads of one pass are spread over precomputeDuration. At 4,000 pairs, a burst would slow the same rounds at every validator.
	precomputeDuration = precomputeInterval / 2
)

func (s *Server) serveMemberStats(w http.ResponseWriter, r *request) error {
	from, to := r.getInteger("from", 0, maxRoundParameter, 0), r.getInteger("to", 1, maxRoundParameter, 0)
	if to != 0 && from > to {
		r.recordError("from is %d, expected at most to, which is %d", from, to)
	}
	if r.err != nil {
		return r.err
	}
	latest := s.getServedHeader().Round
	to = min(cmp.Or(to, latest), latest)
	limit := uint64(s.options.Limits.MaxStatsRounds)
	if !r.query.Has("from") {
		from = to + 1 - min(to, defaultStatsRounds, limit)
	}
	from = max(from, 1)
	if from > to {
		return store.ErrNotPublished
	}
	if to-from >= limit {
		return newBadRequestError("from=%d and to=%d span %d rounds, the limit is %d: use from=%d or later, or `oracle rewards`",
			from, to, to-from+1, limit, to+1-limit)
	}
	if firstRound := s.store.FirstRound(); firstRound <= to {
		from = max(from, firstRound)
	} else if s.store.FirstHeight() > firstRoundHeight {
		return fmt.Errorf("round %d %w", to, store.ErrBeforeCheckpoint)
	}

	var span heightSpan
	err := s.workers.RunStep(r.Context(), func() (err error) {
		span, err = s.findRoundSpan(from, to)
		return err
	})
	if err != nil {
		return err
	}
	tally := statsTally{
		report: schema.StatsReport{From: from, To: to, Members: []schema.MemberStats{}}, memberIndexes: map[chain.MemberKey]int{},
	}
	var body []byte
	err = processChunks(span, statsChunkRounds, s.options.Limits.Workers,
		func(chunk heightSpan) ([]*roundStats, error) { return s.loadRoundStats(r.Context(), chunk, 0) },
		func(rounds []*roundStats) error {
			return s.workers.RunStep(r.Context(), func() error { tally.addRounds(rounds); return nil })
		})
	if err == nil {
		err = s.workers.RunStep(r.Context(), func() error { body = encodeJSON(tally.buildReport()); return nil })
	}
	if err == nil {
		writeBody(w, contentJSON, cacheNever, body)
	}
	return err
}

// precomputeStats keeps the newest rounds in the cache, because a validator's worker needs seconds
// to read 1,000 transcripts. That takes under a millisecond of CPU per round of 48,000 prices.
func (s *Server) precomputeStats(ctx context.Context, roundCount uint64) {
	for nextHeight := uint64(0); ctxtime.Sleep(ctx, precomputeInterval); {
		latestHeight := s.store.LatestHeight()
		firstHeight := max(nextHeight, s.store.FirstHeight(), latestHeight+2-min(latestHeight, 2*roundCount))
		span := newHeightSpan(firstHeight, latestHeight)
		_, _ = s.loadRoundStats(ctx, span, precomputeDuration/time.Duration(max(span.count, 1))) // A request reports the error.
		nextHeight = latestHeight + 2
	}
}

// findRoundSpan returns the stored rounds with a number from from to to, which is published or skipped.
func (s *Server) findRoundSpan(from, to uint64) (heightSpan, error) {
	first, err := s.store.RoundAtOrAfter(max(from, s.store.FirstRound()))
	if err != nil {
		return heightSpan{}, err
	}
	last, err := s.store.RoundAtOrAfter(max(to, s.store.FirstRound()))
	if err != nil {
		return heightSpan{}, err
	}
	if last.Header.Round > to {
		return newHeightSpan(first.Header.Height, last.Header.Height-2), nil
	}
	return newHeightSpan(first.Header.Height, last.Header.Height), nil
}

// loadRoundStats caches a round's statistics once no transcript that arrives later can change them. pause follows each read.
func (s *Server) loadRoundStats(ctx context.Context, span heightSpan, pause time.Duration) ([]*roundStats, error) {
	list := make([]*roundStats, span.count)
	var previous *roundReports
	revision := s.store.GetRevision()
	for index := range list {
		height := span.getHeight(uint64(index))
		cached, isCached := s.roundStats.Get(height)
		if isCached && cached.revision == revision && cached.header.PreviousRound >= s.store.FirstRetainedRound() {
			list[index], previous = cached, nil
			continue
		}
		err := s.workers.RunStep(ctx, func() (err error) {
			if previous == nil && height > s.store.FirstHeight() {
				if previous, err = s.loadReports(height - 2); err != nil {
					return err
				}
			}
			current, err := s.loadReports(height)
			if err != nil {
				return err
			}
			list[index] = computeRoundStats(current, previous)
			list[index].revision = revision
			if current.reports != nil && previous != nil && previous.reports != nil {
				s.roundStats.Add(height, list[index])
			}
			previous = current
			return nil
		})
		if err != nil {
			return nil, err
		}
		if pause > 0 && !ctxtime.Sleep(ctx, pause) {
			return nil, ctx.Err()
		}
	}
	return list, nil
}

func (s *Server) loadReports(height uint64) (*roundReports, error) {
	round, committee, err := s.rounds.readRound(height)
	if err != nil {
		return nil, err
	}
	loaded := &roundReports{Round: round, committee: committee}
	transcript, err := s.findTranscript(round.Header.Round)
	if transcript != nil {
		loaded.reports = make([][]chain.Price, len(committee.Members))
		for _, reveal := range transcript.Reveals {
			loaded.reports[reveal.Member] = reveal.Prices
		}
	}
	return loaded, err
}

// statsTally accumulates rounds. It identifies members by key, because indexes change at a handover.
type statsTally struct {
	report        schema.StatsReport
	memberIndexes map[chain.MemberKey]int
	// deviationCounts holds, per member, the number of terms in the sum in MeanDeviationBps.
	deviationCounts []int
}

func (t *statsTally) addRounds(rounds []*roundStats) {
	for _, round := range rounds {
		t.report.RoundCount++
		if round.reports != nil {
			t.report.TranscriptCount++
		}
		for committeeIndex := range round.committee.Members {
			t.addMember(round, committeeIndex)
		}
	}
}

func (t *statsTally) addMember(round *roundStats, committeeIndex int) {
	member := &round.committee.Members[committeeIndex]
	index, isKnown := t.memberIndexes[member.PublicKey]
	if !isKnown {
		index, t.memberIndexes[member.PublicKey] = len(t.report.Members), len(t.report.Members)
		t.report.Members = append(t.report.Members, schema.MemberStats{PublicKey: member.PublicKey})
		t.deviationCounts = append(t.deviationCounts, 0)
	}
	stats := &t.report.Members[index]
	stats.Name, stats.Weight = member.Name, member.Weight
	stats.Rounds++
	if !round.header.Sealed.Has(committeeIndex) {
		stats.MissedCommits++
	} else if !round.header.Counted.Has(committeeIndex) {
		stats.WithheldReveals++
	}
	if round.reports == nil {
		return
	}
	report := &round.reports[committeeIndex]
	stats.ReportedPrices += int(report.priceCount)
	stats.Abstentions += int(report.abstentionCount)
	stats.Repeats += int(report.repeatCount)
	stats.UnchangedPrices += int(report.unchangedCount)
	stats.MeanDeviationBps += report.totalDeviationBps
	stats.MaxDeviationBps = max(stats.MaxDeviationBps, report.maxDeviationBps)
	t.deviationCounts[index] += int(report.deviationCount)
}

func (t *statsTally) buildReport() *schema.StatsReport {
	for index, count := range t.deviationCounts {
		t.report.Members[index].MeanDeviationBps /= float64(max(1, count))
	}
	return &t.report
}
