package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/pico-markets/oracle/internal/api/schema"
	"github.com/pico-markets/oracle/internal/store"
)

// getLatestRound returns the newest round if this node may answer with it.
func (s *Server) getLatestRound(minRound uint64) (*encodedRound, staleness, error) {
	// The status is read first, so that IsRecovered never applies to a round read before the recovery.
	status := s.options.Status()
	round, err := s.rounds.getLatest()
	switch {
	case err != nil:
		return nil, stale, err
	case !status.IsRecovered && status.IsFetching:
		return nil, stale, newError(http.StatusServiceUnavailable, schema.CodeSyncing, "this node is catching up")
	case round == nil:
		return nil, stale, newError(http.StatusServiceUnavailable, schema.CodeNoRound, "this node has no round yet")
	case round.Header.Round < minRound:
		return nil, stale, newError(http.StatusServiceUnavailable, schema.CodeBehind, "min_round is %d, this node's latest round is %d", minRound, round.Header.Round)
	}
	return round, s.computeStaleness(round, status.IsRecovered), nil
}

func (s *Server) computeStaleness(round *encodedRound, isRecovered bool) staleness {
	if !isRecovered || s.options.Genesis.IsStale(round.Header.TimestampMs, s.options.Now().UnixMilli()) {
		return stale
	}
	return fresh
}

// loadAtOrAfter returns the first published round from number on. Only the latest round is served
// without a worker, so that history never delays it.
func (s *Server) loadAtOrAfter(ctx context.Context, number uint64, selected representation) (*encodedRound, error) {
	round, err := s.rounds.getLatest()
	switch {
	case err != nil:
		return nil, err
	case round == nil || number > round.Header.Round:
		return nil, store.ErrNotPublished
	case number > round.Header.PreviousRound:
		return round, nil
	}
	err = s.workers.runStep(ctx, func() error {
		if round, err = s.rounds.loadAtOrAfter(number); err == nil {
			round.encodeParts(selected)
		}
		return err
	})
	return round, err
}

func (s *Server) loadRound(ctx context.Context, number uint64, selected representation) (*encodedRound, error) {
	round, err := s.loadAtOrAfter(ctx, number, selected)
	if err == nil && round.Header.Round != number {
		return nil, &store.SkippedError{Round: number, NextRound: round.Header.Round}
	}
	return round, err
}

// appendRound appends round as a JSON object or as frames.
func (s *Server) appendRound(ctx context.Context, buffer []byte, round *encodedRound, selected representation, age staleness) ([]byte, error) {
	switch {
	case selected.withTranscripts:
		return s.appendTranscriptFrame(ctx, append(buffer, round.getFrame()...), round.Header.Round)
	case selected.isBinary:
		return append(buffer, round.getFrame()...), nil
	case selected.pairs == nil:
		return age.appendEnd(append(buffer, round.getWholeJSON()...)), nil
	}
	buffer = append(append(buffer, round.getHeaderJSON()...), `,"prices":[`...)
	for position, pair := range selected.pairs {
		if position > 0 {
			buffer = append(buffer, ',')
		}
		if index := round.committee.FindPair(pair); index >= 0 {
			buffer = append(buffer, round.getPairJSON(index)...)
			continue
		}
		refusal, err := s.explainUnlisted(ctx, pair, round.Header.Round)
		if err != nil {
			return nil, err
		}
		buffer = append(buffer, encodeJSON(schema.PairResult{Pair: pair, Status: refusal.body.Code})...)
	}
	return age.appendEnd(append(buffer, ']')), nil
}

func (s *Server) appendTranscriptFrame(ctx context.Context, buffer []byte, number uint64) ([]byte, error) {
	s.options.AwaitTranscript(ctx, number)
	var payload []byte
	err := s.workers.runStep(ctx, func() error {
		transcript, err := s.findTranscript(number)
		if transcript != nil {
			payload = transcript.Encode()
		}
		return err
	})
	return schema.AppendFrame(buffer, schema.FrameTranscript, payload), err
}

func (r representation) getContentType() []string {
	if r.isBinary {
		return contentFrames
	}
	return contentJSON
}

func (s *Server) serveLatestRound(w http.ResponseWriter, r *request) error {
	minRound, selected := r.getRoundBound("min_round"), r.getRepresentation()
	if r.err != nil {
		return r.err
	}
	round, age, err := s.getLatestRound(minRound)
	if err != nil {
		return err
	}
	return s.writeRound(w, r, round, selected, age)
}

func (s *Server) serveRound(w http.ResponseWriter, r *request) error {
	number, selected := r.getPathRound(), r.getRepresentation()
	if r.err != nil {
		return r.err
	}
	round, err := s.loadRound(r.Context(), number, selected)
	if err != nil {
		return err
	}
	return s.writeRound(w, r, round, selected, historical)
}

func (s *Server) writeRound(w http.ResponseWriter, r *request, round *encodedRound, selected representation, age staleness) (err error) {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	if *buffer, err = s.appendRound(r.Context(), (*buffer)[:0], round, selected, age); err == nil {
		writeValue(w, r, selected.getContentType(), round, age, *buffer)
	}
	return err
}

// serveRange writes one round at a time, so its memory does not depend on the limit.
func (s *Server) serveRange(w http.ResponseWriter, r *request) error {
	from, limit, selected := max(1, r.getRoundBound("from")), r.getInteger("limit", 1, maxRangeRounds, defaultRangeRounds), r.getRepresentation()
	if r.err != nil {
		return r.err
	}
	var count uint64
	round, err := s.loadAtOrAfter(r.Context(), from, selected)
	if err == nil {
		count = min(limit, (s.store.LatestHeight()-round.Header.Height)/2+1)
	} else if !errors.Is(err, store.ErrNotPublished) {
		return err
	}
	w.Header()["Content-Type"], w.Header()["Cache-Control"] = selected.getContentType(), cacheNever
	if count == limit && !selected.withTranscripts {
		w.Header()["Cache-Control"] = cacheForever
	}
	if err := s.writeRange(r.Context(), w, round, count, selected); err != nil {
		// Ending the body normally would let a cache keep a truncated page.
		panic(http.ErrAbortHandler)
	}
	return nil
}

func (s *Server) writeRange(ctx context.Context, w http.ResponseWriter, round *encodedRound, count uint64, selected representation) (err error) {
	prefix, separator, suffix := `{"rounds":[`, ",", "]}"
	if selected.isBinary {
		prefix, separator, suffix = "", "", ""
	}
	buffer := []byte(prefix)
	for index := range count {
		if index > 0 {
			buffer = append(buffer, separator...)
			if round, err = s.loadAtOrAfter(ctx, round.Header.Round+1, selected); err != nil {
				return err
			}
		}
		if buffer, err = s.appendRound(ctx, buffer, round, selected, historical); err != nil {
			return err
		}
		if _, err := w.Write(buffer); err != nil {
			return err
		}
		buffer = buffer[:0]
	}
	_, err = w.Write(append(buffer, suffix...))
	return err
}
