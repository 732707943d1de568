package api

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/pico-markets/oracle/internal/api/httpserver"
	"github.com/pico-markets/oracle/internal/api/telemetry"
)

// Limits that do not depend on the role.
const (
	// maxHeaderFieldBytes leaves room in a request's 32 KiB for maxSelectedPairs names of any length.
	maxHeaderFieldBytes = 16 << 10
	maxRangeRounds      = 1000
	defaultRangeRounds  = 100
	maxAverageRounds    = 10_000
	maxSelectedPairs    = 512
	maxHandoversPerPage = 256
	defaultStatsRounds  = 100

	// bulkQueueTimeout bounds the wait for one of MaxBulkRequests.
	bulkQueueTimeout = 2 * time.Second
	// The sizes in Limits apply to a committee of this size, and shrink in proportion beyond it.
	referencePairCount   = 400
	referenceMemberCount = 120
	// reservedFileCount descriptors are left to the store, the feed, upstreams, outside peers and handshakes.
	reservedFileCount = 512
	// minConnectionCount is the lowest value to which the open-file limit may lower MaxConnections.
	minConnectionCount = 64
)

// Limits bound the resources that clients can take. All but RequestsPerSecond and MinHeapBytes must be positive.
type Limits struct {
	// MaxConnections is lowered to fit the open-file limit.
	MaxConnections int
	// MaxSubscribers are counted within MaxConnections.
	MaxSubscribers int
	// SubscriberTimeout is how long a write to a subscriber may block before it is dropped.
	SubscriberTimeout time.Duration
	// RequestsPerSecond delays requests and new connections beyond that rate. 0 is unlimited.
	RequestsPerSecond int
	// MaxBulkRequests bounds the concurrent responses that hold history in memory.
	MaxBulkRequests int
	MaxStatsRounds  int
	// Workers read and encode history, each for at most WorkerDutyPercent of the time.
	Workers           int
	WorkerDutyPercent int
	// CachedRounds is also the lag up to which a stream precedes other history.
	CachedRounds int
	// MinHeapBytes spaces garbage collections. On the heap of a quiet gateway, a few MB, they would
	// take half of the time of a range (journal/serving-load.md). It may be 0.
	MinHeapBytes int
}

// NewValidatorLimits returns limits that leave most of one core to the protocol.
func NewValidatorLimits() Limits {
	return Limits{MaxConnections: 256, MaxSubscribers: 64, SubscriberTimeout: 10 * time.Second, RequestsPerSecond: 1000,
		MaxBulkRequests: 8, MaxStatsRounds: 1000, Workers: 1, WorkerDutyPercent: 25, CachedRounds: 8}
}

// NewGatewayLimits returns limits for a process that only serves reads.
func NewGatewayLimits() Limits {
	return Limits{MaxConnections: 20_000, MaxSubscribers: 16_000, SubscriberTimeout: 10 * time.Second,
		MaxBulkRequests: 128, MaxStatsRounds: 3000, Workers: max(2, runtime.GOMAXPROCS(0)/2),
		WorkerDutyPercent: 100, CachedRounds: 64, MinHeapBytes: 32 << 20}
}

func (l *Limits) validate() error {
	if min(l.MaxConnections, l.MaxSubscribers, l.MaxBulkRequests, l.MaxStatsRounds, l.Workers, l.WorkerDutyPercent, l.CachedRounds) < 1 ||
		l.SubscriberTimeout <= 0 || l.RequestsPerSecond < 0 || l.WorkerDutyPercent > 100 {
		return fmt.Errorf("API limits are %+v, expected positive values and a WorkerDutyPercent of at most 100", *l)
	}
	return nil
}

// fitOpenFileLimit keeps clients from taking the descriptors that the node needs to store a round
// or to reach its peers. It fails if fileLimit does not cover those descriptors.
func (l *Limits) fitOpenFileLimit(fileLimit, memberCount int) (isLowered bool, _ error) {
	// The API and the metrics each have a listener.
	available := fileLimit - telemetry.GetMaxConnections(fileLimit) - 2*httpserver.MaxExcessConnections - reservedFileCount - 2*memberCount
	if l.MaxConnections <= available {
		return false, nil
	}
	if available < minConnectionCount {
		return false, fmt.Errorf("the open-file limit of %d is too low for %d members: raise it to 65536 with LimitNOFILE or ulimit -n",
			fileLimit, memberCount)
	}
	// Subscribers must not take the connections of all other reads.
	l.MaxConnections, l.MaxSubscribers = available, min(l.MaxSubscribers, available*9/10)
	return true, nil
}

// Serve answers the connections of listener with handler, which is s or wraps it. When ctx ends it
// closes listener and all connections, and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { s.precomputeStats(ctx, uint64(s.roundStatsCapacity)) })
	limits := s.options.Limits
	// The collector counts this allocation, and its untouched pages take no memory.
	defer runtime.KeepAlive(make([]byte, limits.MinHeapBytes))
	return httpserver.Serve(ctx, listener, httpserver.Options{
		Handler: handler, MaxConnections: limits.MaxConnections, RequestsPerSecond: limits.RequestsPerSecond, Workers: s.workers,
		RefusalBody: newOverloadError(fmt.Sprintf("%d connections", limits.MaxConnections)).encodeBody(),
		OnEvent:     s.metrics.recordConnectionEvent, Logger: s.options.Logger, IsDeferrable: isHistoryRequest,
		IsSmallRead: isPastRoundRequest,
	})
}

// isHistoryRequest reports whether no SDK needs the answer to r before it accepts the latest round.
func isHistoryRequest(r *http.Request) bool {
	parsed := request{Request: r, query: r.URL.Query()}
	switch path := r.URL.Path; {
	case path == "/v1/rounds/latest":
		return false
	case path == "/v1/rounds":
		return !parsed.getRepresentation().isSmallRange(parsed.getInteger("limit", 1, maxRangeRounds, defaultRangeRounds))
	case strings.HasPrefix(path, "/v1/rounds/"):
		return !parsed.getRepresentation().isSmallRange(1)
	default:
		return path == "/v1/members/stats" || parsed.query.Has("round") || parsed.query.Has("time_ms") || parsed.query.Has("from_ms")
	}
}

// isPastRoundRequest reports whether r selects rounds by number or time. Those that isHistoryRequest exempts are small.
func isPastRoundRequest(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path, "/v1/rounds") && r.URL.Path != "/v1/rounds/latest"
}

// responseCost estimates the memory that a response holds at a time, for each pair of the committee and for each report of a pair.
type responseCost struct{ bytesPerPair, bytesPerReport int }

var (
	constantCost    = responseCost{}
	binaryRoundCost = responseCost{bytesPerPair: 120}
	jsonRoundCost   = responseCost{bytesPerPair: 480}
	transcriptCost  = responseCost{bytesPerPair: 120, bytesPerReport: 20}
)

// slotBytes is the memory that one of MaxBulkRequests stands for.
var slotBytes = transcriptCost.countBytes(referencePairCount, referenceMemberCount)

func (c responseCost) countBytes(pairCount, memberCount int) int {
	return pairCount * (c.bytesPerPair + memberCount*c.bytesPerReport)
}

// getCost returns the cost of a response with rounds.
func (r representation) getCost() responseCost {
	switch {
	case r.withTranscripts:
		return transcriptCost
	case r.isBinary || r.isSmallSelection():
		return binaryRoundCost
	}
	return jsonRoundCost
}

// countSlots returns at most half of MaxBulkRequests, because a gateway requests rounds and transcripts concurrently.
func (s *Server) countSlots(cost responseCost) int {
	latest := s.store.Latest()
	if latest == nil {
		return 1
	}
	byteCount := cost.countBytes(len(latest.Results), 8*len(latest.Header.Counted))
	return max(1, min((byteCount+slotBytes/2)/slotBytes, s.options.Limits.MaxBulkRequests/2))
}

func (s *Server) newBulkLimitError() error {
	return newOverloadError(fmt.Sprintf("%d concurrent bulk requests", s.options.Limits.MaxBulkRequests))
}

// acquireBulkSlots bounds the wait for streams too, or those that never read would queue ahead of everyone for minutes.
func (s *Server) acquireBulkSlots(ctx context.Context, cost responseCost) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, bulkQueueTimeout)
	defer cancel()
	if release, err = s.bulkSlots.Acquire(ctx, s.countSlots(cost)); err != nil {
		return nil, s.newBulkLimitError()
	}
	return release, nil
}

// limitBulk runs handle within the limit on responses that hold history in memory.
func (s *Server) limitBulk(cost responseCost, handle handlerFunc) handlerFunc {
	return func(w http.ResponseWriter, r *request) error {
		release, err := s.acquireBulkSlots(r.Context(), cost)
		if err != nil {
			return err
		}
		defer release()
		return handle(w, r)
	}
}

// markUrgent keeps handle from waiting behind history.
func markUrgent(handle handlerFunc) handlerFunc {
	return func(w http.ResponseWriter, r *request) error {
		r.isUrgent = true
		return handle(w, r)
	}
}

// limitRange schedules a response of roundCount rounds. A small one precedes other history, because the SDKs check
// an endpoint's branch with one past round before they accept its latest round.
func (s *Server) limitRange(roundCount uint64, selected representation, handle handlerFunc) handlerFunc {
	if selected.isSmallRange(roundCount) {
		return func(w http.ResponseWriter, r *request) error {
			r.isSmallRead = true
			return handle(w, r)
		}
	}
	return s.limitBulk(selected.getCost(), handle)
}

func countHeaderFieldBytes(header http.Header) (byteCount int) {
	for name, values := range header {
		for _, value := range values {
			byteCount += len(name) + len(": \r\n") + len(value)
		}
	}
	return byteCount
}
