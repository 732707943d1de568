package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/pico-markets/oracle/internal/api/schema"
	"github.com/pico-markets/oracle/internal/store"
)

// heartbeatInterval is below the idle timeout of common proxies.
const heartbeatInterval = 15 * time.Second

// recoveryPollInterval applies until a stream from the latest round has started, because a
// recovery changes the status without an append.
const recoveryPollInterval = 250 * time.Millisecond

var (
	eventHeartbeat = []byte(": heartbeat\n\n")
	frameHeartbeat = schema.AppendFrame(nil, schema.FrameHeartbeat, nil)
)

// subscriber is one stream. It has a cursor into the store and no queue, so a slow one holds no
// rounds in memory and delays no other.
type subscriber struct {
	server   *Server
	writer   http.ResponseWriter
	selected representation
	// from is the lowest round still to send. It is 0 until a stream without `from` has started at
	// the latest round, which must be at least minRound.
	from, minRound uint64
}

func (s *Server) serveStream(w http.ResponseWriter, r *request) error {
	stream := subscriber{s, w, r.getRepresentation(), r.getRoundBound("from"), r.getRoundBound("min_round")}
	if r.query.Has("from") {
		stream.from = max(1, stream.from, stream.minRound)
	}
	if lastID := r.Header.Get("Last-Event-ID"); lastID != "" {
		stream.from = r.parseInteger("Last-Event-ID", lastID, 0, maxRoundParameter) + 1
	}
	if r.err != nil {
		return r.err
	}
	if !s.subscriberSlots.TryAcquire(1) {
		return newOverloadError(fmt.Sprintf("%d subscribers", s.options.Limits.MaxSubscribers))
	}
	defer s.subscriberSlots.Release(1)
	if err := s.checkPairsExist(r.Context(), stream.selected.pairs); err != nil {
		return err
	}
	if _, _, err := stream.findNextRound(r.Context()); err != nil {
		return err
	}
	header := w.Header()
	header["Content-Type"], header["Cache-Control"] = contentFrames, cacheNever
	if !stream.selected.isBinary {
		header.Set("Content-Type", "text/event-stream")
	}
	header.Set("X-Accel-Buffering", "no")
	// Without chunked encoding, an event is one system call instead of three.
	header.Set("Transfer-Encoding", "identity")
	if r.Method == http.MethodHead {
		return nil
	}
	s.metrics.subscribers.Inc()
	defer s.metrics.subscribers.Dec()
	if errors.Is(stream.sendRounds(r.Context()), os.ErrDeadlineExceeded) {
		s.metrics.droppedSubscribers.Inc()
	}
	return nil
}

// checkPairsExist refuses a pair that no past, current or pending committee lists.
func (s *Server) checkPairsExist(ctx context.Context, pairs []string) error {
	for _, pair := range pairs {
		firstRound, err := s.history.findFirstListing(ctx, pair)
		if err != nil {
			return err
		}
		if firstRound == 0 && !s.isPendingPair(pair) {
			return newError(http.StatusNotFound, schema.CodeUnknownPair, "pair %s is not listed", pair)
		}
	}
	return nil
}

func (s *Server) isPendingPair(pair string) bool {
	hash := s.store.LatestHeader().PendingCommitteeHash
	if hash.IsZero() {
		return false
	}
	pending, err := s.store.Committee(hash)
	return err == nil && pending.FindPair(pair) >= 0
}

// sendRounds returns when the client leaves or stops reading, or a round is unreadable.
func (u *subscriber) sendRounds(ctx context.Context) error {
	heartbeat := time.NewTimer(heartbeatInterval)
	defer heartbeat.Stop()
	err := u.writeAndFlush(nil)
	for err == nil {
		changed, wasRecovered := u.server.store.Changed(), u.server.options.Status().IsRecovered
		var isSent bool
		if isSent, err = u.sendNextRound(ctx); isSent || err != nil {
			continue
		}
		if heartbeat.Reset(heartbeatInterval); u.from == 0 && !wasRecovered {
			heartbeat.Reset(recoveryPollInterval)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			err = ctx.Err()
		case <-heartbeat.C:
			if u.selected.isBinary {
				err = u.writeAndFlush(frameHeartbeat)
			} else {
				err = u.writeAndFlush(eventHeartbeat)
			}
		}
	}
	return err
}

// findNextRound returns nil if the stream has to wait.
func (u *subscriber) findNextRound(ctx context.Context) (*encodedRound, staleness, error) {
	if u.from == 0 {
		round, age, err := u.server.getLatestRound(u.minRound)
		if _, isRefusal := errors.AsType[*apiError](err); isRefusal {
			return nil, age, nil
		}
		return round, age, err
	}
	round, err := u.server.loadAtOrAfter(ctx, u.from, u.selected)
	if errors.Is(err, store.ErrNotPublished) {
		return nil, stale, nil
	} else if err != nil {
		return nil, stale, err
	}
	return round, u.server.computeStaleness(round, u.server.options.Status().IsRecovered), nil
}

func (u *subscriber) sendNextRound(ctx context.Context) (isSent bool, err error) {
	round, age, err := u.findNextRound(ctx)
	if round == nil {
		return false, err
	}
	u.from = round.Header.Round + 1
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	event, suffix := (*buffer)[:0], ""
	if !u.selected.isBinary {
		event, suffix = append(strconv.AppendUint(append(event, "id: "...), round.Header.Round, 10), "\ndata: "...), "\n\n"
	}
	if event, err = u.server.appendRound(ctx, event, round, u.selected, age); err != nil {
		return false, err
	}
	event = append(event, suffix...)
	*buffer = event
	return true, u.writeAndFlush(event)
}

func (u *subscriber) writeAndFlush(data []byte) error {
	controller := http.NewResponseController(u.writer)
	// A wrapping handler may hide the deadline; the server's write timeout then ends the stream.
	_ = controller.SetWriteDeadline(time.Now().Add(u.server.options.Limits.SubscriberTimeout))
	if _, err := u.writer.Write(data); err != nil {
		return err
	}
	return controller.Flush()
}
