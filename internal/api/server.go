// Package api serves the HTTP API of validators and gateways from a store. docs/reference/api.md describes it.
package api

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/dashboard"
	"github.com/pico-markets/oracle/internal/api/httpserver"
	"github.com/pico-markets/oracle/internal/api/telemetry"
	"github.com/pico-markets/oracle/internal/latevotes"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/slotpool"
)

// Options configure a Server. Genesis, Store and Status are required.
type Options struct {
	Genesis *chain.Genesis
	Store   *store.Store
	// Status is called for every request, concurrently, and must not block.
	Status func() Status
	// Describe supplies the details of /v1/status. It is called concurrently, and must not block.
	Describe func() Description
	// ListProposals is nil on a gateway. It is called concurrently, and must not block.
	ListProposals func() *schema.ProposalList
	// Now is the wall clock. The default is time.Now.
	Now func() time.Time
	// Registry receives the API's metrics. The default is an empty one.
	Registry *prometheus.Registry
	// IsRegistryPublic serves all of Registry at /metrics, instead of only the API's and the store's
	// metrics. Those of a validator name its vendors, which tells an attacker whom to manipulate.
	IsRegistryPublic bool
	// Limits default to NewValidatorLimits.
	Limits Limits
	// AwaitTranscript, if not nil, is called before a transcript is served. A gateway, which gets
	// it just after the round, blocks there briefly.
	AwaitTranscript func(ctx context.Context, round uint64)
	// FetchCertificate, if not nil, returns a verified certificate with the late votes. It is called once per recent round, on demand.
	FetchCertificate func(latevotes.Request) chain.Certificate
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Server is the handler of the API. Serve adds the limits on connections.
type Server struct {
	options       Options
	store         *store.Store
	networkID     chain.Hash
	mux           *http.ServeMux
	metrics       *metrics
	publicMetrics http.Handler

	rounds       *roundCache
	history      *committeeHistory
	certificates *latevotes.Cache
	// committeeBodies holds JSON responses.
	committeeBodies *lru.Cache[chain.Hash, []byte]
	// roundStats is keyed by height.
	roundStats         *lru.Cache[uint64, *roundStats]
	roundStatsCapacity int

	workers         *httpserver.Workers
	bulkSlots       *httpserver.Slots
	subscriberSlots slotpool.Pool
	fanOut          fanOut
	// recentReplays has slots of its own, so that no read of history stops a stream that resumes after a short disconnection.
	// recentJSONReplays keeps the long writes of whole JSON rounds out of those slots.
	recentReplays, recentJSONReplays, oldReplays *replayQueue
}

// New returns a server. It starts no goroutine.
func New(options Options) (*Server, error) {
	if options.Genesis == nil || options.Store == nil || options.Status == nil {
		return nil, errors.New("api.Options needs Genesis, Store and Status")
	}
	options.Limits = cmp.Or(options.Limits, NewValidatorLimits())
	if err := options.Limits.validate(); err != nil {
		return nil, err
	}
	options.Registry, options.Logger = cmp.Or(options.Registry, prometheus.NewRegistry()), cmp.Or(options.Logger, slog.Default())
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.Describe == nil {
		options.Describe = func() Description { return Description{} }
	}
	if options.AwaitTranscript == nil {
		options.AwaitTranscript = func(context.Context, uint64) {}
	}
	if options.FetchCertificate == nil {
		options.FetchCertificate = func(request latevotes.Request) chain.Certificate { return request.Certificate }
	}
	memberCount := len(options.Genesis.Committee.Members)
	if committee, err := options.Store.Committee(options.Store.LatestHeader().NextCommitteeHash); err == nil {
		memberCount = len(committee.Members)
	}
	fileLimit := httpserver.GetOpenFileLimit()
	if isLowered, err := options.Limits.fitOpenFileLimit(fileLimit, memberCount); err != nil {
		return nil, err
	} else if isLowered {
		options.Logger.Warn("lowered api.max_connections to fit the open-file limit",
			"max_connections", options.Limits.MaxConnections, "open_file_limit", fileLimit)
	}
	limits := options.Limits
	statsCapacity := 1 + limits.MaxStatsRounds*referenceMemberCount/max(memberCount, referenceMemberCount)
	s := &Server{
		options: options, store: options.Store, networkID: options.Genesis.NetworkID(),
		rounds: &roundCache{
			store: options.Store, capacity: limits.CachedRounds, recent: newLRU[uint64, *encodedRound](limits.CachedRounds),
		},
		certificates:    latevotes.NewCache(options.FetchCertificate),
		committeeBodies: newLRU[chain.Hash, []byte](4),
		roundStats:      newLRU[uint64, *roundStats](statsCapacity), roundStatsCapacity: statsCapacity,
		workers:   httpserver.NewWorkers(limits.Workers, limits.WorkerDutyPercent),
		bulkSlots: httpserver.NewSlots(limits.MaxBulkRequests),
		fanOut:    fanOut{queues: map[<-chan struct{}]*waiterQueue{}},
	}
	s.recentReplays = newReplayQueue(httpserver.MarkUrgent(context.Background()), s, httpserver.NewSlots(limits.MaxBulkRequests))
	s.recentJSONReplays = newReplayQueue(s.recentReplays.baseContext, s, httpserver.NewSlots(limits.MaxBulkRequests))
	s.oldReplays = newReplayQueue(context.Background(), s, s.bulkSlots)
	s.history = newCommitteeHistory(&options, s.workers)
	public := options.Registry
	if !options.IsRegistryPublic {
		public = prometheus.NewRegistry()
		public.MustRegister(telemetry.NewStoreCollector(s.store, options.Now))
	}
	s.metrics, s.publicMetrics = newMetrics(options.Registry, public), telemetry.NewHandler(public, s.workers)
	s.registerRoutes()
	return s, nil
}

func newLRU[K comparable, V any](size int) *lru.Cache[K, V] {
	cache, _ := lru.New[K, V](size) // Fails only for a size below 1.
	return cache
}

// route is one operation of openapi.yaml. Its handler returns an error only before it has written.
type route struct {
	pattern    string
	parameters []string
	handle     handlerFunc
}

type handlerFunc func(http.ResponseWriter, *request) error

func (s *Server) listRoutes() []route {
	return []route{
		{"/v1/status", nil, markUrgent(s.serveStatus)},
		{"/v1/rounds/latest", []string{"min_round", "pairs", "format", "proof"}, markUrgent(s.serveLatestRound)},
		{"/v1/rounds/{round}", []string{"pairs", "format", "proof", "tree_size"}, s.serveRound},
		{"/v1/rounds", []string{"from", "from_ms", "to_ms", "limit", "pairs", "format", "transcripts", "proof", "tree_size"}, s.serveRange},
		{"/v1/rounds/{round}/reveals", nil, s.limitBulk(transcriptCost, s.serveReveals)},
		{"/v1/rounds/{round}/certificate", nil, s.serveCertificate},
		{"/v1/prices/{pair...}", []string{"round", "time_ms", "min_round", "last_priced", "proof", "tree_size"}, s.servePrice},
		{"/v1/rates/{pair...}", []string{"round", "time_ms", "min_round", "proof", "tree_size"}, s.serveRate},
		{"/v1/averages/{pair...}", []string{"from_ms", "to_ms"}, s.limitBulk(constantCost, s.serveAverage)},
		{"/v1/calldata", []string{"pairs", "round", "after_ms", "min_round", "include_keys"}, s.serveCalldata},
		{"/v1/candles/{pair...}", []string{"from_ms", "to_ms", "interval_ms", "limit"}, s.limitBulk(constantCost, s.serveCandles)},
		{"/v1/series/{pair...}", []string{"from_ms", "to_ms", "limit"}, s.limitBulk(constantCost, s.serveSeries)},
		{"/v1/pairs", []string{"min_round", "proof"}, markUrgent(s.servePairs)},
		{"/v1/committees/{hash}", nil, markUrgent(s.serveCommittee)},
		{"/v1/handovers", []string{"committee"}, markUrgent(s.serveHandovers)},
		{streamPattern, []string{"from", "min_round", "pairs", "format", "transcripts", "proof"}, s.serveStream},
		{"/v1/members/stats", []string{"from", "to"}, s.limitBulk(transcriptCost, s.serveMemberStats)},
		{"/v1/history/{tree_size}/{index}", nil, markUrgent(s.serveHistoryProof)},
		{"/v1/history/leaves", []string{"to", "limit"}, s.limitBulk(constantCost, s.serveHistoryLeaves)},
		{"/v1/restarts", []string{"after"}, markUrgent(s.serveRestarts)},
		{"/v1/orphans", []string{"after"}, s.limitBulk(constantCost, s.serveOrphans)},
		{"/v1/orphans/{hash}", nil, s.limitBulk(transcriptCost, s.serveOrphan)},
		{"/v1/proposals", nil, s.serveProposals},
		{"/v1/evidence", nil, s.serveEvidence},
		{"/v1/forks", nil, markUrgent(s.serveForks)},
		{"/v1/openapi.json", nil, serveOpenAPI},
		{"/healthz", nil, serveHealth},
		{"/readyz", nil, s.serveReadiness},
		{"/metrics", nil, s.serveMetrics},
	}
}

func (s *Server) registerRoutes() {
	s.mux = http.NewServeMux()
	for _, route := range s.listRoutes() {
		successes := s.metrics.requests.WithLabelValues(route.pattern, "ok")
		s.mux.HandleFunc(route.pattern, func(w http.ResponseWriter, r *http.Request) {
			request := &request{Request: r, wasRecovered: s.options.Status().IsRecovered}
			err := request.parseQuery(route.parameters)
			if err == nil {
				err = route.handle(w, request)
			}
			if err != nil {
				s.writeError(w, request, route.pattern, err)
				return
			}
			successes.Inc()
		})
	}
	notFound := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.writeError(w, &request{Request: r}, unmatchedRoute,
			newError(http.StatusNotFound, schema.CodeNotFound, "path %.100q does not exist; /v1/openapi.json lists the paths", r.URL.Path))
	})
	s.mux.Handle("/", dashboard.NewHandler(notFound))
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header["Access-Control-Allow-Origin"], header["X-Content-Type-Options"] = anyValue, noSniff
	switch {
	case countHeaderFieldBytes(r.Header) > maxHeaderFieldBytes:
		s.writeError(w, &request{Request: r}, unmatchedRoute, newError(http.StatusRequestHeaderFieldsTooLarge, schema.CodeBadRequest,
			"header fields have %d bytes, the limit is %d", countHeaderFieldBytes(r.Header), maxHeaderFieldBytes))
	case r.Method == http.MethodOptions:
		header["Access-Control-Allow-Headers"] = anyValue
		header.Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		header.Set("Allow", "GET, HEAD, OPTIONS")
		s.writeError(w, &request{Request: r}, unmatchedRoute,
			newError(http.StatusMethodNotAllowed, schema.CodeMethodNotAllowed, "method is %.20q, expected GET", r.Method))
	case r.ContentLength != 0:
		header.Set("Connection", "close")
		s.writeError(w, &request{Request: r}, unmatchedRoute,
			newError(http.StatusRequestEntityTooLarge, schema.CodeBadRequest, "request has a body, expected none"))
	default:
		s.mux.ServeHTTP(w, r)
	}
}
