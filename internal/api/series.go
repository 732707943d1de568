package api

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/store"
)

const (
	// pageTimeout ends a page after its next item, well within the request timeout of an SDK.
	pageTimeout = 2 * time.Second
	// pageBufferBytes is the unit in which a page is written.
	pageBufferBytes = 64 << 10
)

// scanQuery selects the rounds of one pair with fromMs <= timestamp < toMs, for a page of at most limit items.
type scanQuery struct {
	pair         string
	fromMs, toMs int64
	limit        uint64
}

func (r *request) getScanQuery(maxLimit uint64) scanQuery {
	query := scanQuery{r.parsePair(r.PathValue("pair")), r.getTime("from_ms"), r.getTime("to_ms"),
		r.getInteger("limit", 1, maxLimit, maxLimit)}
	if query.toMs == noTime {
		query.toMs = maxTimeMs
	}
	if query.fromMs == noTime || query.toMs <= query.fromMs {
		r.recordError("from_ms is %.20q, expected a time in Unix milliseconds below any to_ms", r.query.Get("from_ms"))
	}
	return query
}

// pageWriter writes a JSON list while it is read, so that its memory does not depend on its length.
type pageWriter struct {
	response http.ResponseWriter
	request  *request
	listName string
	deadline time.Time
	// lastMs is the timestamp of the newest round before the scan.
	lastMs int64
	// body is nil until the first item, so that an earlier error can set the status.
	body           *bufio.Writer
	remainingCount uint64
	// nextFromMs follows the last item. isCut is true if the scan has not reached its end.
	nextFromMs int64
	isCut      bool
}

func (p *pageWriter) beginBody() {
	setStreamedHeaders(p.response, p.request, contentJSON, cacheNever)
	p.body = bufio.NewWriterSize(p.response, pageBufferBytes)
	_, _ = p.body.WriteString(`{"` + p.listName + `":[`) // A failure repeats in the next write.
}

// addItem writes a JSON value that covers the time before nextFromMs, unless the page is full. It reports whether the scan continues.
func (p *pageWriter) addItem(item []byte, nextFromMs int64) bool {
	if p.body == nil {
		p.beginBody()
	} else if p.isCut = p.remainingCount == 0 || time.Now().After(p.deadline); p.isCut {
		return false
	} else {
		_ = p.body.WriteByte(',')
	}
	p.remainingCount, p.nextFromMs = p.remainingCount-1, nextFromMs
	_, err := p.body.Write(item)
	return err == nil
}

// servePage runs scan, whose reads are worker steps. An error after the first item only cuts the page, and the next page has it.
func (s *Server) servePage(
	w http.ResponseWriter, r *request, query scanQuery, listName string, scan func(context.Context, *pageWriter) error,
) error {
	if r.err != nil {
		return r.err
	}
	if err := s.checkPairsExist(r.Context(), []string{query.pair}); err != nil {
		return err
	}
	page := pageWriter{response: w, request: r, listName: listName, deadline: time.Now().Add(pageTimeout), remainingCount: query.limit,
		lastMs: s.getServedHeader().TimestampMs}
	err := scan(store.WithStepRunner(r.Context(), s.workers.RunStep), &page)
	if err == nil && !page.isCut && !r.wasRecovered && query.toMs > page.lastMs+1 {
		// The range may continue in rounds that this node still lacks.
		err = errSyncing
	}
	if page.body == nil {
		if err != nil {
			return err
		}
		page.beginBody()
	}
	suffix := "]}"
	if (page.isCut || err != nil) && page.nextFromMs < query.toMs {
		suffix = `],"next_from_ms":` + strconv.FormatInt(page.nextFromMs, 10) + "}"
	} else if err == nil && query.toMs <= page.lastMs+1 {
		suffix = `],"reaches_end":true}`
	}
	_, _ = io.WriteString(page.body, suffix)
	_ = page.body.Flush() // A failed write means that the client has gone.
	return nil
}

func (s *Server) serveCandles(w http.ResponseWriter, r *request) error {
	query := r.getScanQuery(schema.MaxCandles)
	intervalMs := int64(r.parseInteger("interval_ms", r.query.Get("interval_ms"), 1, schema.MaxCandleIntervalMs))
	return s.servePage(w, r, query, "candles", func(ctx context.Context, page *pageWriter) error {
		// The scan ends one candle after the page, which shows that the page is cut.
		toMs := min(query.toMs, query.fromMs+int64(query.limit+1)*intervalMs)
		return s.store.ScanCandles(ctx, query.pair, query.fromMs, toMs, intervalMs, func(candle store.Candle) bool {
			// No page could continue within the newest candle, whose other rounds a node that catches up may still lack.
			isOpen := min(candle.StartMs+intervalMs, toMs) > page.lastMs+1
			return (!isOpen || r.wasRecovered) && page.addItem(encodeJSON(&schema.Candle{
				StartMs: candle.StartMs, Open: schema.CandlePrice(candle.Open), High: schema.CandlePrice(candle.High),
				Low: schema.CandlePrice(candle.Low), Close: schema.CandlePrice(candle.Close), PricedCount: candle.PricedCount,
				Gaps: schema.CandleGaps{NoPrice: candle.UnpricedCount, NotListed: candle.UnlistedCount, Skipped: candle.SkippedCount,
					HasUnknown: candle.HasUnknownRounds},
				IsComplete: candle.IsComplete,
			}), candle.StartMs+intervalMs)
		})
	})
}

func (s *Server) serveSeries(w http.ResponseWriter, r *request) error {
	query := r.getScanQuery(schema.MaxSeriesResults)
	return s.servePage(w, r, query, "results", func(ctx context.Context, page *pageWriter) error {
		return s.store.ScanPair(ctx, query.pair, query.fromMs, query.toMs, func(sample store.PairSample) bool {
			result := schema.SeriesResult{Round: sample.Round, TimestampMs: sample.TimestampMs, Incarnation: sample.Incarnation,
				PairResult: schema.NewPairResult(query.pair, sample.Result)}
			if !sample.IsCertified {
				result.Status = schema.CodeUnknown
			}
			return page.addItem(encodeJSON(&result), sample.TimestampMs+1)
		})
	})
}
