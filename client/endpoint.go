package client

import (
	"bufio"
	"bytes"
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

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

const (
	maxErrorBytes = 64 << 10
	// maxJSONBytes admits the largest valid committee document.
	maxJSONBytes    = 4 << 20
	readBufferBytes = 16 << 10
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
	// All subscriptions of a client need the same proofs at the same instant, as at a handover.
	committeeReads sharedReads[chain.Hash, *chain.Committee]
	handoverReads  sharedReads[chain.Hash, []chain.CertifiedHeader]
	roundReads     sharedReads[uint64, *chain.Round]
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

func newEndpoint(baseURL string, readClient, streamClient *http.Client, timeout time.Duration) (*endpoint, error) {
	parsed, err := url.Parse(strings.TrimRight(baseURL, "/"))
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" || strings.ContainsAny(baseURL, "?#") {
		return nil, fmt.Errorf("endpoint %.200q is not an http or https URL without a query, such as http://127.0.0.1:8080", baseURL)
	}
	return &endpoint{baseURL: parsed.String(), name: parsed.Redacted(), readClient: readClient, streamClient: streamClient, timeout: timeout}, nil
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
		return response, nil
	}
	defer response.Body.Close()
	var body schema.ErrorResponse
	if json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(&body) != nil || body.Error == nil {
		return nil, fmt.Errorf("%w: HTTP status %d", ErrUnavailable, response.StatusCode)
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
	response, err := e.open(ctx, e.readClient, path, entityTag)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return read(response)
}

func getJSON[T any](ctx context.Context, e *endpoint, path string) (*T, error) {
	value := new(T)
	return value, e.get(ctx, path, "", func(response *http.Response) error {
		body, err := io.ReadAll(io.LimitReader(response.Body, maxJSONBytes+1))
		if err != nil {
			return markUnavailable(err)
		}
		if len(body) > maxJSONBytes {
			return newUnverifiableError("response to %s exceeds %d bytes", path, maxJSONBytes)
		}
		return markUnverifiable(json.Unmarshal(body, value))
	})
}

func (e *endpoint) getCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error) {
	return e.committeeReads.share(ctx, hash, func(ctx context.Context) (*chain.Committee, error) {
		return getJSON[chain.Committee](ctx, e, "/v1/committees/"+hash.String())
	})
}

func (e *endpoint) getHandovers(ctx context.Context, committeeHash chain.Hash) ([]chain.CertifiedHeader, error) {
	handovers, err := e.handoverReads.share(ctx, committeeHash, func(ctx context.Context) ([]chain.CertifiedHeader, error) {
		list, err := getJSON[schema.HandoverList](ctx, e, "/v1/handovers?committee="+committeeHash.String())
		return list.Handovers, err
	})
	return slices.Clone(handovers), err
}

func (e *endpoint) getFirstRoundFrom(ctx context.Context, round uint64) (*chain.Round, error) {
	return e.roundReads.share(ctx, round, func(ctx context.Context) (*chain.Round, error) {
		rounds, err := e.getRounds(ctx, formatRangePath(round, 1), 1)
		if err != nil {
			return nil, err
		}
		return rounds[0], nil
	})
}

// getRounds returns 1 to limit rounds.
func (e *endpoint) getRounds(ctx context.Context, path string, limit int) (rounds []*chain.Round, err error) {
	err = e.get(ctx, path, "", func(response *http.Response) error {
		rounds, err = readRounds(response.Body, limit)
		return err
	})
	return rounds, err
}

func (e *endpoint) getLatestRound(ctx context.Context, minRound uint64) (*latestAnswer, error) {
	answer, start := *cmp.Or(e.latest.Load(), &latestAnswer{}), time.Now()
	err := e.get(ctx, fmt.Sprintf("/v1/rounds/latest?format=binary&min_round=%d", minRound), answer.entityTag, func(response *http.Response) error {
		if response.StatusCode == http.StatusNotModified {
			return nil
		}
		rounds, err := readRounds(response.Body, 1)
		if err == nil {
			answer = latestAnswer{round: rounds[0], entityTag: response.Header.Get("ETag"), isFlaggedStale: response.Header.Get(schema.StaleHeader) == "true"}
		}
		return err
	})
	answer.receivedAt, answer.latency = time.Now(), time.Since(start)
	return &answer, err
}

var errEmptyRange = fmt.Errorf("the round is %w", ErrNotPublished)

func readRounds(body io.Reader, limit int) (rounds []*chain.Round, err error) {
	for frames := newFrameReader(body); ; {
		round, err := frames.readRound()
		switch {
		case errors.Is(err, io.EOF) && len(rounds) == 0:
			return nil, errEmptyRange
		case errors.Is(err, io.EOF):
			return rounds, nil
		case err != nil:
			return nil, err
		case len(rounds) == limit:
			return nil, newUnverifiableError("response has more than %d rounds", limit)
		}
		rounds = append(rounds, round)
	}
}

// frameReader decodes a binary response. Its errors match io.EOF at the end of the response.
type frameReader struct {
	reader  *bufio.Reader
	payload bytes.Buffer
}

func newFrameReader(body io.Reader) *frameReader {
	return &frameReader{reader: bufio.NewReaderSize(body, readBufferBytes)}
}

func (r *frameReader) readFrame(kind schema.FrameKind, maxBytes int) error {
	err := schema.ReadFrame(r.reader, &r.payload, kind, maxBytes)
	if _, isMalformed := errors.AsType[*schema.FrameError](err); isMalformed || err == nil {
		return markUnverifiable(err)
	}
	return markUnavailable(err)
}

func (r *frameReader) readRound() (*chain.Round, error) {
	if err := r.readFrame(schema.FrameRound, schema.MaxRoundBytes); err != nil {
		return nil, err
	}
	round, err := chain.DecodeRound(r.payload.Bytes())
	return round, markUnverifiable(err)
}

// readTranscript returns nil if the endpoint lacks the transcript.
func (r *frameReader) readTranscript(committee *chain.Committee) (*chain.Transcript, error) {
	// A member's commit, salt and approvals take less than 1 KiB.
	maxBytes := len(committee.Members) * (1024 + 4*len(committee.Pairs))
	if err := r.readFrame(schema.FrameTranscript, maxBytes); err != nil || r.payload.Len() == 0 {
		return nil, err
	}
	transcript, err := chain.DecodeTranscript(r.payload.Bytes())
	return transcript, markUnverifiable(err)
}
