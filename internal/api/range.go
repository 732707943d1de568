package api

import (
	"bytes"
	"context"
	"errors"
	"net/http"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store"
)

const (
	// maxParallelChunks bounds the workers, and the memory, that one request uses.
	maxParallelChunks = 8
	// chunkResultCount results are read and encoded in about a millisecond.
	chunkResultCount = 16 * referencePairCount
)

// heightSpan holds count consecutive rounds.
type heightSpan struct{ firstHeight, count uint64 }

func newHeightSpan(firstHeight, lastHeight uint64) heightSpan {
	return heightSpan{firstHeight, (max(lastHeight+2, firstHeight) - firstHeight) / 2}
}

func (h heightSpan) getHeight(index uint64) uint64 { return h.firstHeight + 2*index }

// processChunks splits span into chunks, runs produce on up to parallelism of them at once, and
// passes the results to consume in order.
func processChunks[T any](
	span heightSpan, chunkSize uint64, parallelism int, produce func(heightSpan) (T, error), consume func(T) error,
) error {
	type result struct {
		value T
		err   error
	}
	var pending []chan result
	// No call of produce outlives the request.
	defer func() {
		for _, outcome := range pending {
			<-outcome
		}
	}()
	for offset := uint64(0); offset < span.count || len(pending) > 0; {
		for ; offset < span.count && len(pending) < min(parallelism, maxParallelChunks); offset += chunkSize {
			chunk, outcome := heightSpan{span.getHeight(offset), min(chunkSize, span.count-offset)}, make(chan result, 1)
			go func() {
				value, err := produce(chunk)
				outcome <- result{value, err}
			}()
			pending = append(pending, outcome)
		}
		next := <-pending[0]
		pending = pending[1:]
		if next.err != nil {
			return next.err
		}
		if err := consume(next.value); err != nil {
			return err
		}
	}
	return nil
}

// findHeightAtTime returns the height of the newest round up to timeMs, or 0 if the chain starts later.
func (s *Server) findHeightAtTime(timeMs int64) (uint64, error) {
	round, err := s.store.RoundAtOrBeforeTime(timeMs)
	if errors.Is(err, store.ErrBeforeFirstRound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return round.Header.Height, nil
}

// rangeQuery selects rounds. A time of noTime is absent.
type rangeQuery struct {
	from, limit  uint64
	fromMs, toMs int64
	// omitsUncertified starts the span at a certified round, so that only the end of the chain gives an empty page.
	omitsUncertified bool
}

// findFirstHeight returns the height of the first round that query selects by number.
func (s *Server) findFirstHeight(query rangeQuery) (uint64, error) {
	round, err := s.store.RoundAtOrAfter(query.from)
	for err == nil && query.omitsUncertified && !round.IsCertified() {
		round, err = s.store.RoundAtOrAfter(round.Header.Round + 1)
	}
	if err != nil {
		return 0, err
	}
	return round.Header.Height, nil
}

// findSpan reports isFinal if later rounds cannot change the span.
func (s *Server) findSpan(query rangeQuery) (span heightSpan, isFinal bool, err error) {
	// A round that is appended during the searches must not count as found by them.
	latest := s.getServedHeader()
	var firstHeight uint64
	if query.fromMs != noTime {
		firstHeight, err = s.findHeightAtTime(query.fromMs)
		firstHeight = min(max(firstHeight, firstRoundHeight), latest.Height)
	} else {
		firstHeight, err = s.findFirstHeight(query)
	}
	if err != nil {
		return span, false, err
	}
	if firstHeight == 0 || firstHeight > latest.Height {
		return span, false, store.ErrNotPublished
	}
	lastHeight := firstHeight + 2*(query.limit-1)
	if query.toMs != noTime {
		endHeight, err := s.findHeightAtTime(query.toMs)
		if err != nil {
			return span, false, err
		}
		lastHeight = min(lastHeight, endHeight+2)
	}
	return newHeightSpan(firstHeight, min(lastHeight, latest.Height)), lastHeight <= latest.Height && query.fromMs < latest.TimestampMs, nil
}

func (s *Server) serveRange(w http.ResponseWriter, r *request) error {
	query := rangeQuery{from: r.getRoundBound("from"), limit: defaultRangeRounds, fromMs: r.getTime("from_ms"), toMs: r.getTime("to_ms")}
	if query.toMs != noTime {
		query.limit = maxRangeRounds
	}
	query.limit = r.getInteger("limit", 1, maxRangeRounds, query.limit)
	selected := r.getRepresentation()
	query.omitsUncertified = !selected.includesUncertified()
	r.checkExclusive("from", "from_ms")
	if query.toMs != noTime && query.fromMs > query.toMs {
		r.recordError("from_ms is %d, expected at most to_ms, which is %d", query.fromMs, query.toMs)
	}
	if r.err != nil {
		return r.err
	}
	respond := func(w http.ResponseWriter, r *request) error { return s.respondWithRange(w, r, query, selected) }
	return s.limitRange(query.limit, selected, respond)(w, r)
}

func (s *Server) respondWithRange(w http.ResponseWriter, r *request, query rangeQuery, selected representation) error {
	latestTimestampMs := s.getServedHeader().TimestampMs
	var span heightSpan
	var isFinal bool
	err := s.workers.RunStep(r.Context(), func() (err error) {
		span, isFinal, err = s.findSpan(query)
		return err
	})
	if err != nil && (!r.wasRecovered || !errors.Is(err, store.ErrNotPublished)) {
		return err
	}
	if !r.wasRecovered && query.fromMs > latestTimestampMs {
		// The round at that time may be one that this node still lacks.
		return errSyncing
	}
	intactCount, isSettled, err := s.countIntactRounds(r.Context(), span, selected.pairs)
	isFinal = isFinal && isSettled
	if err != nil {
		// The readers of binary ranges continue after the last round received, and a repair needs the intact ones.
		if !selected.isBinary || intactCount == 0 {
			return err
		}
		span.count = intactCount
		isFinal = false
	}
	cacheControl := cacheNever
	if isFinal && !selected.withTranscripts {
		cacheControl = r.getFinalCacheControl()
	}
	setStreamedHeaders(w, r, selected.getContentType(), cacheControl)
	if r.Method != http.MethodHead && s.writeRange(r.Context(), w, span, selected) != nil {
		// Ending the body normally would let a cache keep a truncated page.
		panic(http.ErrAbortHandler)
	}
	return nil
}

// countIntactRounds returns how many rounds precede the first unreadable one, and its error. Later, an error cannot change the status.
// isSettled is false at a restart, whose base may still get its own certificate.
func (s *Server) countIntactRounds(ctx context.Context, span heightSpan, pairs []string) (intactCount uint64, isSettled bool, err error) {
	var checkedHash chain.Hash
	isSettled = true
	for ; intactCount < span.count; intactCount++ {
		var round *chain.Round
		var committee *chain.Committee
		err = s.workers.RunStep(ctx, func() (err error) {
			if round, err = s.store.CheckRoundAtHeight(span.getHeight(intactCount)); err == nil {
				committee, err = s.store.GetCommitteeOfRound(&round.Header)
			}
			return err
		})
		if err == nil && round.Header.CommitteeHash != checkedHash {
			checkedHash = round.Header.CommitteeHash
			_, err = s.loadListings(ctx, committee, round.Header.Round, pairs)
		}
		if err != nil {
			break
		}
		isSettled = isSettled && round.IsCertified() && !round.Header.FollowsRestart()
	}
	return intactCount, isSettled, err
}

// writeRange holds a few chunks at a time, so its memory does not depend on the span.
func (s *Server) writeRange(ctx context.Context, w http.ResponseWriter, span heightSpan, selected representation) error {
	prefix, suffix := `{"rounds":[`, "]}"
	if selected.isBinary {
		prefix, suffix = "", ""
	}
	chunkSize, parallelism := uint64(1), 1
	if span.count > 0 && (selected.isSmallSelection() || selected.isBinary && !selected.withTranscripts) {
		chunkSize = uint64(max(1, chunkResultCount/max(referencePairCount, len(s.store.Latest().Results))))
	}
	if selected.isSmallSelection() {
		// Twice the workers keeps them busy while a chunk is written.
		parallelism = 2 * s.options.Limits.Workers
	}
	_, _ = w.Write([]byte(prefix)) // A failure repeats in the next write.
	hasLeadingComma := !selected.isBinary
	err := processChunks(span, chunkSize, parallelism,
		func(chunk heightSpan) ([]byte, error) { return s.encodeChunk(ctx, chunk, span, selected) },
		func(encoded []byte) error {
			if hasLeadingComma && len(encoded) > 0 {
				encoded, hasLeadingComma = encoded[1:], false
			}
			_, err := w.Write(encoded)
			return err
		})
	if err == nil {
		_, err = w.Write([]byte(suffix))
	}
	return err
}

// encodeChunk puts a comma before each JSON round. It requires a chunk of one round if transcripts are selected.
func (s *Server) encodeChunk(ctx context.Context, chunk, span heightSpan, selected representation) ([]byte, error) {
	rounds := make([]*encodedRound, chunk.count)
	err := s.workers.RunStep(ctx, func() (err error) {
		for index := range chunk.count {
			if rounds[index], err = s.rounds.readAtHeight(chunk.getHeight(index), selected); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var index *termIndex
	for position := 0; position < len(rounds) && index == nil; position++ {
		if index, err = s.loadIndexFor(ctx, rounds[position], selected); err != nil {
			return nil, err
		}
	}
	ancestry := make([][]byte, len(rounds))
	if last := len(rounds) - 1; rounds[last].Header.Height == span.getHeight(span.count-1) {
		ancestry[last] = s.encodeHistoryProof(ctx, &rounds[last].Header, selected)
	}
	write := func(body *bodyWriter) {
		for position, round := range rounds {
			if !selected.includesRound(round.Round) {
				continue
			}
			if !selected.isBinary {
				body.writeText(",")
			}
			body.writeRound(round, selected, index, historical, ancestry[position])
		}
	}
	var counter bodyWriter
	write(&counter)
	encoded := bytes.NewBuffer(make([]byte, 0, counter.size))
	write(&bodyWriter{destination: encoded})
	if selected.withTranscripts {
		return s.appendTranscriptFrame(ctx, encoded.Bytes(), rounds[0].Header.Round)
	}
	return encoded.Bytes(), nil
}
