package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

const (
	maxErrorBytes = 64 << 10
	// latencyMargin exceeds the jitter of a healthy link.
	latencyMargin = 10 * time.Millisecond
)

// endpoint fetches unverified data from one node.
type endpoint struct {
	baseURL string
	// name is baseURL without its password, for errors.
	name                     string
	readClient, streamClient *http.Client
	timeout                  time.Duration
	// latest is the last answer for the latest round, which the endpoint need not send again.
	latest atomic.Pointer[latestAnswer]
	// streamedRound is the newest round that the endpoint has delivered to a subscription.
	streamedRound atomic.Uint64
	// matchedHeight is that of the last trusted header whose branch check the endpoint has passed.
	matchedHeight atomic.Uint64
	// shownHeight is that of the newest header that the endpoint has shown while it was, or became, the checkpoint.
	shownHeight atomic.Uint64
	// contradictedHeight is that of the trusted header in whose place the endpoint has shown another one, until it passes a check.
	contradictedHeight atomic.Uint64
	// checkMinRoundHeader takes the schema.MinRoundHeader of each response that has one. An error rejects the response.
	checkMinRoundHeader func(ctx context.Context, e *endpoint, field string) error
	// hasAwaitedChecks is set once a read has waited for the postponed checks of an earlier process.
	hasAwaitedChecks atomic.Bool
	// All subscriptions of a client need the same proofs at the same instant, as at a handover.
	committeeReads sharedReads[chain.Hash, *chain.Committee]
	handoverReads  sharedReads[chain.Hash, []chain.CertifiedHeader]
	// linkSlots bounds the subscriptions that request past headers.
	linkSlots *semaphore.Weighted
	// headerPageSlot admits one fetchHeaderPage at a time, and guards headerPageRounds.
	headerPageSlot   *semaphore.Weighted
	headerPageRounds uint64
	// responseCount counts the responses that were read to their end.
	responseCount atomic.Uint64
}

// latestAnswer is an endpoint's unverified latest round.
type latestAnswer struct {
	round     *chain.Round
	entityTag string
	// isFlaggedStale is unsigned, so it only makes the client ask the other endpoints too.
	isFlaggedStale bool
	receivedAt     time.Time
	latency        time.Duration
}

// predictLatestLatency returns the time after which a request for the latest round is late, if the
// previous one was answered just now. Under such load, one lost packet would delay every read.
func (e *endpoint) predictLatestLatency() time.Duration {
	if previous := e.latest.Load(); previous != nil && time.Since(previous.receivedAt) < latencyMargin {
		return previous.latency + latencyMargin
	}
	return noHedging
}

func (e *endpoint) recordShown(height uint64) {
	for shown := e.shownHeight.Load(); shown < height && !e.shownHeight.CompareAndSwap(shown, height); {
		shown = e.shownHeight.Load()
	}
}

func (e *endpoint) recordMatch(trusted *chain.Header) {
	e.matchedHeight.Store(trusted.Height)
	e.recordShown(trusted.Height)
}

func newEndpoint(baseURL string, readClient, streamClient *http.Client, timeout time.Duration) (*endpoint, error) {
	parsed, err := url.Parse(strings.TrimRight(baseURL, "/"))
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" || strings.ContainsAny(baseURL, "?#") {
		return nil, fmt.Errorf("endpoint %.200q is not an http or https URL without a query, such as http://127.0.0.1:8080", baseURL)
	}
	return &endpoint{
		baseURL: parsed.String(), name: parsed.Redacted(), readClient: readClient, streamClient: streamClient, timeout: timeout,
		linkSlots:      semaphore.NewWeighted(maxLinkingStreams),
		headerPageSlot: semaphore.NewWeighted(1), headerPageRounds: minHeaderPageRounds,
	}, nil
}

// open returns a response with status 200, or 304 if entityTag is current. The caller closes its body.
func (e *endpoint) open(ctx context.Context, httpClient *http.Client, path, entityTag string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, e.baseURL+path, nil)
	if err != nil {
		return nil, err
	}
	if entityTag != "" {
		request.Header.Set("If-None-Match", entityTag)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, markUnavailable(err)
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNotModified && entityTag != "" {
		if field := response.Header.Get(schema.MinRoundHeader); field != "" {
			if err := e.checkMinRoundHeader(ctx, e, field); err != nil {
				return nil, errors.Join(err, response.Body.Close())
			}
		}
		return response, nil
	}
	defer response.Body.Close()

	var body schema.ErrorResponse
	err = json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(&body)
	if err != nil || body.Error == nil {
		return nil, fmt.Errorf("%w: HTTP status %d without the oracle API's error body", ErrUnavailable, response.StatusCode)
	}
	switch body.Error.Code {
	case schema.CodeNotPublished:
		return nil, fmt.Errorf("%w: %w", ErrNotPublished, body.Error)
	case schema.CodePruned:
		return nil, fmt.Errorf("%w: %w", ErrPruned, body.Error)
	default:
		return nil, markUnavailable(body.Error)
	}
}

func markUnavailable(err error) error { return fmt.Errorf("%w: %w", ErrUnavailable, err) }

// getErrorCode returns the unverified code with which an endpoint refused a request, or "".
func getErrorCode(err error) string {
	if refusal, ok := errors.AsType[*schema.Error](err); ok {
		return refusal.Code
	}
	return ""
}

// get passes the response for path to read, within the request timeout.
func (e *endpoint) get(ctx context.Context, path, entityTag string, read func(*http.Response) error) error {
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	start, responseCount := time.Now(), e.responseCount.Load()
	response, err := e.open(ctx, e.readClient, path, entityTag)
	if err != nil {
		// A firewall that has lost its state drops the data of every open connection, and each would cost another read.
		if ctx.Err() != nil && time.Since(start) >= min(DefaultHedgeDelay, e.timeout)/2 && e.responseCount.Load() == responseCount {
			e.readClient.CloseIdleConnections()
		}
		return err
	}
	defer response.Body.Close()

	if err := read(response); err != nil {
		return err
	}
	e.responseCount.Add(1)
	return nil
}

// getJSON decodes a response of at most maxElements array elements.
func getJSON[T any](ctx context.Context, e *endpoint, path string, maxElements int) (*T, error) {
	value := new(T)
	err := e.get(ctx, path, "", func(response *http.Response) error {
		return classifyReadError(schema.Decode(response.Body, value, maxElements))
	})
	return value, err
}

func (e *endpoint) getCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error) {
	return e.committeeReads.share(ctx, hash, func(ctx context.Context) (*chain.Committee, error) {
		// The hash authenticates the document. Committee.UnmarshalJSON would copy the body three times to check its syntax.
		document, err := getJSON[chain.CommitteeDocument](ctx, e, "/v1/committees/"+hash.String(), schema.MaxCommitteeElements)
		if err != nil {
			return nil, err
		}
		committee, err := chain.NewCommittee(*document)
		return committee, markUnverifiable(err)
	})
}

func (e *endpoint) getHandovers(ctx context.Context, committeeHash chain.Hash) ([]chain.CertifiedHeader, error) {
	handovers, err := e.handoverReads.share(ctx, committeeHash, func(ctx context.Context) ([]chain.CertifiedHeader, error) {
		list, err := getJSON[schema.HandoverList](ctx, e, "/v1/handovers?committee="+committeeHash.String(), schema.MaxHandoverElements)
		return list.Handovers, err
	})
	return slices.Clone(handovers), err
}

// getFirstRoundFrom asks for single rounds, because a range competes with history downloads.
func (e *endpoint) getFirstRoundFrom(ctx context.Context, round uint64) (*chain.Round, error) {
	const pathFormat = "/v1/rounds/%d?format=binary"
	rounds, err := e.getRounds(ctx, fmt.Sprintf(pathFormat, round), 1)
	if refusal, ok := errors.AsType[*schema.Error](err); ok && refusal.Code == schema.CodeSkipped {
		rounds, err = e.getRounds(ctx, fmt.Sprintf(pathFormat, refusal.NextRound), 1)
	}
	if err != nil {
		return nil, err
	}
	return rounds[0], nil
}

// getRounds returns 1 to limit rounds.
func (e *endpoint) getRounds(ctx context.Context, path string, limit int) (rounds []*chain.Round, err error) {
	err = e.get(ctx, path, "", func(response *http.Response) error {
		rounds, err = readRounds(response.Body, limit)
		return err
	})
	return rounds, err
}

// getPairRounds returns 1 to limit rounds with the result of pair, from where query says.
func (e *endpoint) getPairRounds(ctx context.Context, pair, query string, limit int) ([]schema.Round, error) {
	path := fmt.Sprintf("/v1/rounds?pairs=%s&limit=%d&%s", pair, limit, query)
	list, err := getJSON[schema.RoundList](ctx, e, path, limit*schema.MaxPairRoundElements)
	switch {
	case err != nil:
		return nil, err
	case len(list.Rounds) == 0:
		return nil, errEmptyRange
	case len(list.Rounds) > limit:
		return nil, newUnverifiableError("response has more than %d rounds", limit)
	}
	return list.Rounds, nil
}

func (e *endpoint) getLatestRound(ctx context.Context, minRound uint64) (*latestAnswer, error) {
	answer := *cmp.Or(e.latest.Load(), &latestAnswer{})
	start := time.Now()
	path := fmt.Sprintf("/v1/rounds/latest?format=binary&min_round=%d", minRound)
	err := e.get(ctx, path, answer.entityTag, func(response *http.Response) error {
		if response.StatusCode == http.StatusNotModified {
			return nil
		}
		rounds, err := readRounds(response.Body, 1)
		if err != nil {
			return err
		}
		answer.round = rounds[0]
		answer.entityTag = response.Header.Get("ETag")
		answer.isFlaggedStale = response.Header.Get(schema.StaleHeader) == "true"
		return nil
	})

	answer.receivedAt = time.Now()
	answer.latency = answer.receivedAt.Sub(start)
	return &answer, err
}
