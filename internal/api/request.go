package api

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/pico-markets/oracle/chain"
)

// request parses parameters. It keeps the first error in err, which a handler checks once.
type request struct {
	*http.Request
	query url.Values
	err   error
}

// parseRequest rejects unknown parameters: a misspelled min_round must not pass unnoticed.
func parseRequest(r *http.Request, parameters []string) (*request, error) {
	if r.URL.RawQuery == "" {
		return &request{Request: r}, nil
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, newBadRequestError("query is malformed: %.100s", err)
	}
	for name, values := range query {
		if !slices.Contains(parameters, name) {
			return nil, newBadRequestError("parameter %.40q is unknown, expected one of %v", name, parameters)
		}
		if len(values) > 1 {
			return nil, newBadRequestError("parameter %s is given %d times, expected once", name, len(values))
		}
	}
	return &request{Request: r, query: query}, nil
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
	// pairs is nil for whole rounds.
	pairs []string
}

func (r *request) getRepresentation() representation {
	selected := representation{isBinary: r.getSwitch("format", "json", "binary"), withTranscripts: r.getSwitch("transcripts", "false", "true")}
	if r.query.Has("pairs") {
		names := strings.Split(r.query.Get("pairs"), ",")
		if len(names) > maxSelectedPairs {
			r.recordError("pairs has %d entries, the limit is %d; omit it to get whole rounds", len(names), maxSelectedPairs)
			return selected
		}
		for _, name := range names {
			if pair := r.parsePair(name); !slices.Contains(selected.pairs, pair) {
				selected.pairs = append(selected.pairs, pair)
			}
		}
	}
	if selected.isBinary && selected.pairs != nil {
		r.recordError("pairs needs format=json: a binary round is always whole")
	}
	if selected.withTranscripts && !selected.isBinary {
		r.recordError("transcripts=true needs format=binary")
	}
	return selected
}
