package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/httpserver"
	"github.com/pico-markets/oracle/internal/store"
)

const (
	streamPattern = "/v1/stream"
	// heartbeatInterval is below the idle timeout of common proxies.
	heartbeatInterval = 15 * time.Second
	// recoveryPollInterval applies until a stream from the latest round has started, because a
	// recovery changes the status without an append.
	recoveryPollInterval = 250 * time.Millisecond
)

var (
	eventHeartbeat = []byte(": heartbeat\n\n")
	frameHeartbeat = schema.AppendFrame(nil, schema.FrameHeartbeat, nil)
	contentEvents  = []string{httpserver.EventStreamType}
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
	// isLive is true if the stream has waited for its next round. Only then is its rate the chain's.
	isLive bool
	// revision is the store's at the start of the stream.
	revision uint64
	// writtenAt is the start of the last write.
	writtenAt time.Time
	// baseHeight is that of the last compact results that were sent, or 0.
	baseHeight uint64
	// proofIndexes locate the multiproof of the selected pairs in each round of the committee with proofCommitteeHash.
	proofIndexes       []int32
	proofCommitteeHash chain.Hash
	// urgentContext is the request's, marked once. Garbage from 10,000 subscribers would start a collection during their round.
	urgentContext context.Context
	// releaseReplay is not nil while the stream holds a round of a replayQueue.
	releaseReplay func()
}

// serveStream turns a 503 into a comment for an EventSource, which would never reconnect after that status.
func (s *Server) serveStream(w http.ResponseWriter, r *request) error {
	err := s.runStream(w, r)
	if err == nil || !httpserver.IsEventSource(r.Request) {
		return err
	}
	refusal := s.classifyError(r, err)
	if refusal.status != http.StatusServiceUnavailable {
		return refusal
	}
	writeBody(w, contentEvents, cacheNever, httpserver.FormatEventRefusal(refusal.encodeBody()))
	return nil
}

func (s *Server) runStream(w http.ResponseWriter, r *request) error {
	stream := subscriber{
		server: s, writer: w, selected: r.getRepresentation(), from: r.getRoundBound("from"), minRound: r.getRoundBound("min_round"),
		revision: s.store.GetRevision(), urgentContext: httpserver.MarkUrgent(r.Context()),
	}
	stream.selected.acceptsCompact = acceptsCompact(r.Header)
	if r.query.Has("from") {
		stream.from = max(1, stream.from)
	}
	if lastID := r.Header.Get("Last-Event-ID"); lastID != "" {
		stream.from = r.parseInteger("Last-Event-ID", lastID, 0, maxRoundParameter) + 1
	}
	if r.err != nil {
		return r.err
	}
	slot := httpserver.GetConnection(r.Context()).NewSlot()
	if !s.subscriberSlots.TryAcquire(slot, s.options.Limits.MaxSubscribers) {
		return newOverloadError(fmt.Sprintf("%d subscribers", s.options.Limits.MaxSubscribers))
	}
	defer s.subscriberSlots.Release(slot)
	if err := s.checkPairsExist(stream.prioritizeSteps(r.Context()), stream.selected.pairs); err != nil {
		return err
	}
	// An empty selection is the cheapest way to learn of an error before the status is sent.
	_, _, err := stream.findNextRound(r.Context(), representation{pairs: []string{}})
	if stream.releaseRound(); err != nil {
		return err
	}
	header := w.Header()
	header["Content-Type"], header["Cache-Control"] = contentFrames, cacheNever
	if !stream.selected.isBinary {
		header["Content-Type"] = contentEvents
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

// sendRounds returns when the client leaves or stops reading, a round is unreadable, or the chain has forked.
func (u *subscriber) sendRounds(ctx context.Context) error {
	heartbeat := time.NewTimer(heartbeatInterval)
	defer heartbeat.Stop()
	heartbeatBytes := eventHeartbeat
	if u.selected.isBinary {
		heartbeatBytes = frameHeartbeat
	}
	err := u.writeAndFlush(nil)
	for err == nil {
		changed, wasRecovered := u.server.store.Changed(), u.server.options.Status().IsRecovered
		var isSent bool
		isSent, err = u.sendNextRound(ctx)
		if isSent || err != nil {
			continue
		}

		heartbeat.Reset(heartbeatInterval - time.Since(u.writtenAt))
		if u.from == 0 && !wasRecovered {
			heartbeat.Reset(recoveryPollInterval)
		}
		u.isLive = true
		if u.server.fanOut.wait(ctx, changed, heartbeat.C) {
			err = u.writeAndFlush(heartbeatBytes)
		} else {
			err = ctx.Err()
		}
	}
	return err
}

// isAtRecentRound holds for a live stream, and for one that resumes after a short disconnection.
func (u *subscriber) isAtRecentRound() bool { return u.from == 0 || u.server.isRecent(u.from) }

// prioritizeSteps takes the context of the request.
func (u *subscriber) prioritizeSteps(ctx context.Context) context.Context {
	if u.isAtRecentRound() {
		return u.urgentContext
	}
	return ctx
}

// findNextRound returns nil if the stream has to wait. The caller calls releaseRound.
func (u *subscriber) findNextRound(ctx context.Context, parts representation) (*encodedRound, staleness, error) {
	if err := u.server.checkFork(); err != nil {
		return nil, stale, err
	}
	if u.from == 0 {
		round, age, err := u.server.getLatestRound(u.minRound)
		if _, isRefusal := errors.AsType[*apiError](err); isRefusal {
			return nil, age, nil
		}
		return round, age, err
	}
	isRecovered := u.server.options.Status().IsRecovered
	round, err := u.server.findLatestAtOrAfter(u.from)
	if round == nil && err == nil {
		round, u.releaseReplay, err = u.selectQueue(parts).acquireRound(ctx, replayKey{u.revision, u.from}, parts)
	}
	if errors.Is(err, store.ErrNotPublished) {
		return nil, stale, nil
	} else if err != nil {
		return nil, stale, err
	}
	return round, u.server.computeStaleness(round, isRecovered), nil
}

func (u *subscriber) selectQueue(parts representation) *replayQueue {
	switch {
	case !u.isAtRecentRound():
		return u.server.oldReplays
	case parts.isBinary || parts.acceptsCompact || parts.isSmallSelection():
		return u.server.recentReplays
	}
	return u.server.recentJSONReplays
}

func (u *subscriber) releaseRound() {
	if u.releaseReplay != nil {
		u.releaseReplay()
		u.releaseReplay = nil
	}
}

func (u *subscriber) sendNextRound(ctx context.Context) (isSent bool, err error) {
	s := u.server
	isLatest := u.from == 0 || !s.isHistory(u.from)
	round, age, err := u.findNextRound(ctx, u.selected)
	defer u.releaseRound()
	// After a truncation, later rounds may not extend those that were sent. The check follows the read, which can wait for seconds.
	if s.store.GetRevision() != u.revision {
		return false, errSyncing
	}
	if round == nil {
		return false, err
	}
	index, err := s.loadIndexFor(u.prioritizeSteps(ctx), round, u.selected)
	if err != nil {
		return false, err
	}

	httpserver.GetConnection(ctx).SetExempt(u.isLive && isLatest)
	u.from = round.Header.Round + 1
	u.isLive = false
	if !u.selected.includesRound(round.Round) {
		return true, nil
	}
	ancestry := s.encodeWindow(round, u.selected)
	if u.selected.isBinary {
		if err := u.writeAndFlush(ancestry, u.getFrame(round)); err != nil || !u.selected.withTranscripts {
			return true, err
		}
		u.releaseRound()
		return true, u.sendTranscript(ctx, round.Header.Round)
	}
	u.extendDeadline()
	err = writeBuffered(u.writer, func(body *bodyWriter) {
		body.writeText("id: " + strconv.FormatUint(round.Header.Round, 10) + "\n")
		selected := u.selected
		if u.writeCompactResults(body, round) {
			selected.pairs = []string{}
		}
		body.writeText("data: ")
		body.writeRound(round, selected, index, age, ancestry)
		body.writeText("\n\n")
	})
	if err != nil {
		return true, err
	}
	return true, http.NewResponseController(u.writer).Flush()
}

// sendTranscript needs a bulk slot even for the latest round, because each subscriber has its own copy.
func (u *subscriber) sendTranscript(ctx context.Context, number uint64) error {
	u.server.options.AwaitTranscript(ctx, number)
	release, err := u.server.acquireBulkSlots(ctx, transcriptCost)
	if err != nil {
		return err
	}
	defer release()
	frame, err := u.server.appendTranscriptFrame(ctx, nil, number)
	if err != nil {
		return err
	}
	httpserver.GetConnection(ctx).SetExempt(false)
	return u.writeAndFlush(frame)
}

func (u *subscriber) extendDeadline() {
	u.writtenAt = time.Now()
	// A wrapping handler may hide the deadline; the server's write timeout then ends the stream.
	_ = http.NewResponseController(u.writer).SetWriteDeadline(u.writtenAt.Add(u.server.options.Limits.SubscriberTimeout))
}

func (u *subscriber) writeAndFlush(parts ...[]byte) error {
	u.extendDeadline()
	for _, part := range parts {
		if _, err := u.writer.Write(part); err != nil {
			return err
		}
	}
	return http.NewResponseController(u.writer).Flush()
}
