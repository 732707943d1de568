package faultproxy

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pico-markets/oracle/api/schema"
)

// editKind is what a mutation does to the body of a response.
type editKind int

const (
	noEdit editKind = iota
	alter
	inflate
	// listHeaders inflates a JSON list with genuine certified headers.
	listHeaders
	truncate
)

// replayStepMs moves a time parameter of a replayed request by about one round.
const replayStepMs = 30_000

var (
	pathArgumentPattern = regexp.MustCompile(`^(/v1/(?:rounds|prices|rates|averages|candles|committees))/[0-9A-Za-f][^/]*`)
	historyPathPattern  = regexp.MustCompile(`^/v1/history/(\d+)/(\d+)$`)
	roundPathPattern    = regexp.MustCompile(`^/v1/rounds/(\d+)$`)

	refusalCodes = []string{
		schema.CodeNotFound, schema.CodeNotPublished, schema.CodeUnknownPair, schema.CodeNeverPriced, schema.CodeBeforeFirstRound,
		schema.CodeSkipped, schema.CodePruned, schema.CodeDelisted, schema.CodeBehind, schema.CodeStale, schema.CodeOverloaded,
	}
)

// responseMutation is the behavior on one route. Its parts combine.
type responseMutation struct {
	seed  uint64
	route string
	// random decides the details. Each request of the route starts with the same state.
	random       *rand.Rand
	descriptions []string

	refusalCode string
	baseURL     string
	// replayDistance is how many rounds earlier the forwarded request asks for.
	replayDistance uint64
	hasShortPages  bool
	flagsStale     bool
	// responseDelay precedes the status line, and messageDelay each message after the first.
	responseDelay, messageDelay time.Duration
	edit                        editKind
}

var behaviors = []struct {
	name  string
	apply func(*responseMutation, *Options)
}{
	{"claim fork", func(m *responseMutation, _ *Options) { m.refusalCode = schema.CodeFork }},
	{"refuse", func(m *responseMutation, options *Options) {
		m.refusalCode = drawChoice(m.random, slices.Concat(refusalCodes, options.RefusalCodes)...)
	}},
	{"replay", func(m *responseMutation, _ *Options) { m.replayDistance = drawChoice[uint64](m.random, 1, 1, 2, 40) }},
	{"branch", func(m *responseMutation, options *Options) {
		m.baseURL = drawChoice(m.random, append([]string{options.Upstream}, options.Branches...)...)
	}},
	{"short pages", func(m *responseMutation, _ *Options) { m.hasShortPages = true }},
	{"flag stale", func(m *responseMutation, _ *Options) { m.flagsStale = true }},
	{"delay", func(m *responseMutation, options *Options) {
		m.responseDelay = options.Timeout * drawChoice[time.Duration](m.random, 95, 95, 10_000) / 100
	}},
	// At the default timeout this is just below the time after which a stream counts as silent.
	{"pace", func(m *responseMutation, options *Options) { m.messageDelay = options.Timeout * 55 / 100 }},
	{"alter", func(m *responseMutation, _ *Options) { m.edit = alter }},
	{"inflate", func(m *responseMutation, _ *Options) { m.edit = inflate }},
	{"list headers", func(m *responseMutation, _ *Options) { m.edit = listHeaders }},
	{"truncate", func(m *responseMutation, _ *Options) { m.edit = truncate }},
}

// classifyRoute ignores the format, so that binary and JSON clients meet the same mutations.
func classifyRoute(address *url.URL) string {
	route := pathArgumentPattern.ReplaceAllString(address.Path, "$1/*")
	route = historyPathPattern.ReplaceAllString(route, "/v1/history/*")
	for _, name := range []string{"from_ms", "to_ms", "last_priced", "transcripts"} {
		if address.Query().Has(name) {
			route += " " + name
		}
	}
	return route
}

func newRandom(seed uint64, route string) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed, " ", route))))
}

func drawChoice[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawMutation applies to route some of the few behaviors that seed enables. A client stops asking an
// endpoint that fails early, so with all behaviors at once the later steps of a read would go untested.
func drawMutation(seed uint64, route string, options *Options) *responseMutation {
	shared := newRandom(seed, "")
	m := &responseMutation{seed: seed, route: route, random: newRandom(seed, route), baseURL: options.Upstream}
	enabledCount := drawChoice(shared, 1, 2, 2, 3, 5)
	routePercent := drawChoice(shared, 35, 60, 85)

	for _, index := range shared.Perm(len(behaviors))[:enabledCount] {
		if m.random.IntN(100) < routePercent {
			behaviors[index].apply(m, options)
			m.descriptions = append(m.descriptions, behaviors[index].name)
		}
	}
	return m
}

func (m *responseMutation) String() string { return strings.Join(m.descriptions, ", ") }

// rewriteURL returns the URL from which the answer to address is taken.
func (m *responseMutation) rewriteURL(address url.URL, getLatestRound func() uint64) string {
	query := address.Query()
	if m.replayDistance > 0 {
		address.Path = m.replayRequest(address.Path, query, getLatestRound)
	}
	if m.hasShortPages && address.Path == "/v1/rounds" {
		query.Set("limit", "1")
	}
	address.RawQuery = query.Encode()
	return m.baseURL + address.RequestURI()
}

// replayRequest changes query, and returns the path of an earlier answer.
func (m *responseMutation) replayRequest(path string, query url.Values, getLatestRound func() uint64) string {
	subtract := func(text string, distance uint64) string {
		value, _ := strconv.ParseUint(text, 10, 64)
		return strconv.FormatUint(max(value, distance+1)-distance, 10)
	}
	for name, step := range map[string]uint64{"from": 1, "round": 1, "tree_size": 1, "from_ms": replayStepMs, "time_ms": replayStepMs} {
		if query.Has(name) {
			query.Set(name, subtract(query.Get(name), m.replayDistance*step))
		}
	}
	if match := roundPathPattern.FindStringSubmatch(path); match != nil {
		return "/v1/rounds/" + subtract(match[1], m.replayDistance)
	}
	if match := historyPathPattern.FindStringSubmatch(path); match != nil {
		return "/v1/history/" + match[1] + "/" + subtract(match[2], m.replayDistance)
	}

	// In place of the latest value comes an earlier one, or the oldest that a client of an earlier release accepts.
	oldest := subtract(query.Get("min_round"), m.replayDistance/2)
	if !query.Has("min_round") {
		oldest = subtract(strconv.FormatUint(getLatestRound(), 10), m.replayDistance)
	}
	for _, name := range []string{"min_round", "last_priced", "committee"} {
		query.Del(name)
	}
	switch {
	case path == "/v1/rounds/latest":
		return "/v1/rounds/" + oldest
	case path == "/v1/stream" && !query.Has("from"):
		query.Set("from", oldest)
	case strings.HasPrefix(path, "/v1/prices/") && len(query) == 0:
		query.Set("round", oldest)
	}
	return path
}
