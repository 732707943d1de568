package api

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/httpserver"
)

// request parses parameters. It keeps the first error in err, which a handler checks once.
type request struct {
	*http.Request
	query url.Values
	err   error
	// wasRecovered is read before the store, so that it never applies to a lookup from before the recovery.
	wasRecovered bool
	// isUrgent is true if a client may need the answer to read or verify the latest price.
	isUrgent bool
	// isSmallRead is true for a read of history that an SDK may send before it accepts the latest price.
	isSmallRead bool
}

// Context returns the context for the request's worker steps.
func (r *request) Context() context.Context {
	if r.isUrgent {
		return httpserver.MarkUrgent(r.Request.Context())
	}
	if r.isSmallRead {
		return httpserver.MarkSmallRead(r.Request.Context())
	}
	return r.Request.Context()
}

// parseQuery rejects unknown parameters: a misspelled min_round must not pass unnoticed.
func (r *request) parseQuery(parameters []string) (err error) {
	if r.URL.RawQuery == "" {
		return nil
	}
	if r.query, err = url.ParseQuery(r.URL.RawQuery); err != nil {
		return newBadRequestError("query is malformed: %.100s", err)
	}
	for name, values := range r.query {
		if !slices.Contains(parameters, name) {
			return newBadRequestError("parameter %.40q is unknown, expected one of %v", name, parameters)
		}
		if len(values) > 1 {
			return newBadRequestError("parameter %s is given %d times, expected once", name, len(values))
		}
	}
	return nil
}

func (r *request) checkExclusive(first, second string) {
	if r.query.Has(first) && r.query.Has(second) {
		r.recordError("%s and %s exclude each other", first, second)
	}
}

func (r *request) recordError(format string, arguments ...any) {
	if r.err == nil {
		r.err = newBadRequestError(format, arguments...)
	}
}

func (r *request) parseInteger(name, text string, lowest, highest uint64) uint64 {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value < lowest || value > highest {
		r.recordError("%s is %.40q, expected an integer from %d to %d", name, text, lowest, highest)
	}
	return value
}

// getInteger returns a query parameter, or fallback if it is absent.
func (r *request) getInteger(name string, lowest, highest, fallback uint64) uint64 {
	if !r.query.Has(name) {
		return fallback
	}
	return r.parseInteger(name, r.query.Get(name), lowest, highest)
}

// maxRoundParameter admits every future round that a JSON number holds exactly.
const maxRoundParameter = 1 << 53

// getRoundBound returns a query parameter that bounds a range of rounds, or 0 if it is absent.
func (r *request) getRoundBound(name string) uint64 {
	return r.getInteger(name, 0, maxRoundParameter, 0)
}

const (
	// noTime stands for an absent time, and is below all others.
	noTime = -1
	// maxTimeMs is in the year 10889. A time in microseconds or nanoseconds exceeds it.
	maxTimeMs = 1 << 48
)

// getTime returns a query parameter in Unix milliseconds, or noTime.
func (r *request) getTime(name string) int64 {
	if !r.query.Has(name) {
		return noTime
	}
	timeMs := int64(r.getInteger(name, 0, maxTimeMs, 0))
	if timeMs >= 1e9 && timeMs < 1e10 {
		r.recordError("%s is %d, which is a time in seconds, expected Unix milliseconds", name, timeMs)
	}
	return timeMs
}

func (r *request) getPathRound() uint64 {
	return r.parseInteger("round", r.PathValue("round"), 1, maxRoundParameter)
}

// getSwitch reports whether a query parameter has the value on instead of off, its default.
func (r *request) getSwitch(name, off, on string) bool {
	value := r.query.Get(name)
	if r.query.Has(name) && value != off && value != on {
		r.recordError("%s is %.40q, expected %s or %s", name, value, off, on)
	}
	return value == on
}

func (r *request) parsePair(text string) string {
	pair, err := chain.NormalizePair(text)
	if err != nil {
		r.recordError("%s", err)
	}
	return pair
}

func (r *request) parseHash(name, text string) (hash chain.Hash) {
	if err := hash.UnmarshalText([]byte(text)); err != nil {
		r.recordError("%s: %s", name, err)
	}
	return hash
}

// representation selects how rounds are written.
type representation struct {
	isBinary        bool
	withTranscripts bool
	// withProof asks for history windows and uncertified bases. treeSize, if not 0, asks for a proof in that history tree.
	withProof bool
	treeSize  uint64
	// acceptsCompact is set only for a stream.
	acceptsCompact bool
	// pairs is nil for whole rounds.
	pairs []string
}

// maxSmallSelection pairs are cheaper to prove one by one than from a round's whole tree.
const maxSmallSelection = 8

func (r representation) isSmallSelection() bool {
	return r.pairs != nil && len(r.pairs) <= maxSmallSelection
}

// maxSmallRangeResults proven results take under 32 KiB.
const maxSmallRangeResults = 16

// isSmallRange reports whether roundCount rounds need no more memory than one latest round does.
func (r representation) isSmallRange(roundCount uint64) bool {
	if r.pairs != nil {
		return roundCount*uint64(len(r.pairs)) <= maxSmallRangeResults
	}
	return roundCount == 1 && r.isBinary && !r.withTranscripts
}

func (r *request) getRepresentation() representation {
	selected := representation{
		withProof: r.getSwitch("proof", "false", "true"), treeSize: r.getInteger("tree_size", 0, chain.MaxRound-1, 0),
		isBinary: r.getSwitch("format", "json", "binary"), withTranscripts: r.getSwitch("transcripts", "false", "true"),
	}
	if r.query.Has("pairs") {
		selected.pairs = r.parsePairList(r.query.Get("pairs"))
	}
	if selected.isBinary && selected.pairs != nil {
		r.recordError("pairs needs format=json: a binary round is always whole")
	}
	if selected.isBinary && selected.treeSize != 0 {
		r.recordError("tree_size needs format=json: request /v1/history/{tree_size}/{index} for a binary round")
	}
	if selected.withTranscripts && !selected.isBinary {
		r.recordError("transcripts=true needs format=binary")
	}
	return selected
}

// parsePairList returns the distinct pairs in the order of their first entries.
func (r *request) parsePairList(text string) []string {
	count := strings.Count(text, ",") + 1
	if count > maxSelectedPairs {
		r.recordError("pairs has %d entries, the limit is %d; omit it to get whole rounds", count, maxSelectedPairs)
		return nil
	}
	pairs, isSelected := make([]string, 0, count), make(map[string]bool, count)
	for name := range strings.SplitSeq(text, ",") {
		if pair := r.parsePair(name); r.err != nil {
			break
		} else if !isSelected[pair] {
			pairs, isSelected[pair] = append(pairs, pair), true
		}
	}
	return pairs
}
