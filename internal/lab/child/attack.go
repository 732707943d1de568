package child

import (
	"bytes"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/schema"
	"github.com/pico-markets/oracle/internal/byzantine"
	"github.com/pico-markets/oracle/internal/lab/scenario"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/replica"
)

// attacker supplies package byzantine with the plan in force.
type attacker struct {
	*child
	market     *market.Market
	current    byzantine.Plan
	validUntil time.Duration
	// frozen is the active occurrence with report_frozen, or nil.
	frozen *scenario.Occurrence
}

func (c *child) newAttacker(config replica.Config, now replica.Instant) (_ replica.Machine, err error) {
	a := &attacker{child: c, validUntil: -scenario.Forever}
	if a.market, err = market.New(c.plan.NewMarketConfig(c.genesisTime)); err != nil {
		return nil, err
	}
	return byzantine.New(byzantine.Config{Seed: uint64(c.plan.Seed), GetPlan: a.getPlan, GetTruePrices: a.getTruePrices, CountFiring: a.countFiring}, config, now)
}

func (a *attacker) getPlan(replica.Instant) byzantine.Plan {
	at := a.getElapsed()
	if at < a.validUntil {
		return a.current
	}
	a.current, a.validUntil, a.frozen = byzantine.Plan{}, scenario.Forever, nil
	for _, o := range a.plan.FilterOccurrences(scenario.Byzantine) {
		if at < o.Start {
			a.validUntil = min(a.validUntil, o.Start)
		}
		if o.IsActive(at) {
			a.validUntil = min(a.validUntil, o.End)
			a.addOccurrence(o)
		}
	}
	return a.current
}

func (a *attacker) addOccurrence(o *scenario.Occurrence) {
	for _, node := range o.Nodes {
		if !a.plan.IsGateway(node) && !slices.Contains(a.current.Colluders, a.Keys[node]) {
			a.current.Colluders = append(a.current.Colluders, a.Keys[node])
		}
	}
	if !o.Selects(a.id) {
		return
	}
	for _, name := range o.Behaviors {
		behavior := byzantine.Behavior(name)
		switch name {
		case scenario.ReportFrozen:
			behavior, a.frozen, a.current.SkewBps = byzantine.Skew, o, 0
		case string(byzantine.Skew):
			a.frozen, a.current.SkewBps = nil, o.SkewBps
		}
		if name != scenario.LieAPI && !slices.Contains(a.current.Behaviors, behavior) {
			a.current.Behaviors = append(a.current.Behaviors, behavior)
		}
	}
}

func (a *attacker) getTruePrices([]string) []chain.Price {
	if a.frozen != nil {
		return a.market.TruePrices(a.genesisTime.Add(a.frozen.Start))
	}
	return a.market.TruePrices(time.Now())
}

func (a *attacker) countFiring(behavior byzantine.Behavior) {
	name := string(behavior)
	if behavior == byzantine.Skew && a.frozen != nil {
		name = scenario.ReportFrozen
	}
	// A delayed message can fire after its occurrence has ended.
	at := a.getElapsed()
	for _, o := range slices.Backward(a.attacks) {
		if o.Start <= at && slices.Contains(o.Behaviors, name) {
			a.countEffect(o, name)
			return
		}
	}
}

var priceDigitPattern = regexp.MustCompile(`"price":\s*"[0.]*[1-9]`)

// wrapHandler applies lie_api, also to streams that were opened before the fault started.
func (c *child) wrapHandler(handler http.Handler) http.Handler {
	lies := slices.DeleteFunc(slices.Clone(c.attacks), func(o *scenario.Occurrence) bool { return !slices.Contains(o.Behaviors, scenario.LieAPI) })
	if len(lies) == 0 {
		return handler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Del("Accept-Encoding")
		handler.ServeHTTP(&forgingWriter{writer, c, lies}, request)
	})
}

// forgingWriter changes the prices in a response, and keeps its length.
type forgingWriter struct {
	http.ResponseWriter
	child *child
	lies  []*scenario.Occurrence
}

func (w *forgingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *forgingWriter) Write(data []byte) (int, error) {
	at := w.child.getElapsed()
	index := slices.IndexFunc(w.lies, func(o *scenario.Occurrence) bool { return o.IsActive(at) })
	if index < 0 {
		return w.ResponseWriter.Write(data)
	}
	forged := priceDigitPattern.ReplaceAllFunc(data, func(match []byte) []byte {
		last := len(match) - 1
		return append(match[:last:last], '1'+(match[last]-'0')%9)
	})
	if w.Header().Get("Content-Type") == schema.FramesContentType {
		forged = forgeFrame(data, w.child.home.Genesis.Committee.Pairs)
	}
	if !bytes.Equal(forged, data) {
		w.child.countEffect(w.lies[index], scenario.LieAPI)
	}
	return w.ResponseWriter.Write(forged)
}

// forgeFrame changes a round frame at the start of data. Odd rounds get a matching Merkle root, so
// that only the signature gives them away.
func forgeFrame(data []byte, pairs []string) []byte {
	reader, payload := bytes.NewReader(data), new(bytes.Buffer)
	if schema.ReadFrame(reader, payload, schema.FrameRound, schema.MaxRoundBytes) != nil {
		return data
	}
	round, err := chain.DecodeRound(payload.Bytes())
	if err != nil {
		return data
	}
	for index := range round.Results {
		round.Results[index] = chain.Result{Price: chain.MinPrice, Low: chain.MinPrice, High: chain.MinPrice, CountedWeight: max(1, round.Results[index].CountedWeight)}
	}
	if round.Header.Round%2 == 1 {
		round.Header.ResultsRoot = chain.NewResultTree(pairs, round.Results).Root()
	}
	end := len(data) - reader.Len()
	return slices.Concat(data[:end-payload.Len()], round.Encode(), data[end:])
}
