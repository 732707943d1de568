package api

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/httpserver"
)

const (
	// minRoundTimeout bounds the delay of a latest value by a busy or hung disk.
	minRoundTimeout = 100 * time.Millisecond
	// maxMinRoundBytes suffices for 2,000 members. By default, nginx refuses a response whose header fields exceed 4 KiB.
	maxMinRoundBytes = 3 << 10
)

// addMinRoundHeader sets schema.MinRoundHeader if the latest round may skip ahead of the client's newest one,
// and so cannot show a fork by itself. A separate request for that round could be refused or delayed.
func (s *Server) addMinRoundHeader(w http.ResponseWriter, r *request) {
	if !r.query.Has("min_round") {
		return
	}
	minRound, err := strconv.ParseUint(r.query.Get("min_round"), 10, 64)
	previousRound := s.store.LatestHeader().PreviousRound
	// A stream that resumes passes the successor of its newest round.
	if err != nil || minRound == 0 || minRound > previousRound || minRound == previousRound && r.Pattern != streamPattern {
		return
	}
	if field := s.encodeMinRound(r.Context(), minRound); len(field) > 0 && len(field) <= maxMinRoundBytes {
		w.Header()[schema.MinRoundHeader], w.Header()["Access-Control-Expose-Headers"] = []string{field}, anyValue
	}
}

// encodeMinRound returns the certified header of the first round from minRound on, or "" if that is not readable in time.
func (s *Server) encodeMinRound(ctx context.Context, minRound uint64) string {
	if cached, ok := s.rounds.recent.Peek(minRound); ok {
		return string(cached.getHeaderJSON()) + "}"
	}
	ctx, cancel := context.WithTimeout(httpserver.MarkUrgent(ctx), minRoundTimeout)
	defer cancel()
	fields := make(chan string, 1)
	go func() {
		defer close(fields)
		_ = s.workers.RunStep(ctx, func() error {
			round, err := s.store.RoundAtOrAfter(minRound)
			if err == nil {
				fields <- string(encodeJSON(chain.NewCertifiedHeader(round)))
			}
			return err
		})
	}()
	select {
	case field := <-fields:
		return field
	case <-ctx.Done():
		return ""
	}
}
