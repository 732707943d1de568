package client_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

var agreementRunner = flag.String("agreement-runner", "", "command that answers the shared cases with another SDK")

// agreementCase is the input of sdk/typescript/test/support/agreement-runner.js. One client answers all its questions.
type agreementCase struct {
	Name       string          `json:"name"`
	Genesis    *chain.Genesis  `json:"genesis"`
	Checkpoint json.RawMessage `json:"checkpoint"`
	URL        string          `json:"url"`
	NowMs      int64           `json:"now_ms"`
	Questions  []question      `json:"questions"`
}

type question struct {
	// Kind is latest, round, time, last_price or candles. For candles, Value is the interval in milliseconds.
	Kind   string `json:"kind"`
	Value  int64  `json:"value"`
	FromMs int64  `json:"from_ms,omitzero"`
	ToMs   int64  `json:"to_ms,omitzero"`
}

// buildChain builds rounds 1 and 2, and then one step for each letter of steps:
//
//	r  a round
//	x  a round with other prices
//	n  a round without prices
//	g  a round after two skipped ones
//	h  a handover, to the same members in each chain
//	p  the rounds of h, but the last one refuses the handover
//	H  the rounds of h, but the last one follows two skipped rounds
//	u  no round: the last one has only the certificate of restart 20, which the next committee ignores
//	R  a restart at the next multiple of 20, and its first round
//	U  the same, from a base without its own certificate
//	e  a round at the next multiple of 100
func buildChain(steps string) *apitest.Network {
	network := newNetwork(2)
	for _, step := range steps {
		options, round := chaintest.Options{}, network.Tip.Header.Round
		switch step {
		case 'x':
			options = newConstantPrices(chain.MinPrice)
		case 'n':
			options = newConstantPrices(chain.NoPrice)
		case 'g':
			options.Round = round + 3
		case 'e':
			options.Round = (round/100 + 1) * 100
		case 'h':
			network.HandOver(4*len(network.Committees), chaintest.NewPairs(3))
			continue
		case 'p', 'H':
			network.AddRound(chaintest.Options{Approve: network.NewCommittee(4*len(network.Committees), 4, chaintest.NewPairs(3))})
			network.AddRounds(int(network.Tip.Header.ActivationRound - network.Tip.Header.Round - 2))
			if options.IsHandoverRefused = step == 'p'; step == 'H' {
				options.Round = network.Tip.Header.Round + 3
			}
		case 'u':
			tip := network.Tip
			network.Rounds[round].Certificate = network.Restart(20)
			network.Tip = tip
			continue
		case 'R', 'U':
			options = newConstantPrices(chain.NoPrice)
			options.Round = (round/20 + 1) * 20
			if certificate := network.Restart(options.Round); step == 'U' {
				network.Rounds[round].Certificate = certificate
			}
		}
		network.AddRound(options)
	}
	return network
}

func listChain(network *apitest.Network) (rounds []*chain.Round) {
	for round := network.Tip.Header.Round; round > 0; round = network.Rounds[round].Header.PreviousRound {
		rounds = append(rounds, network.Rounds[round])
	}
	slices.Reverse(rounds)
	return rounds
}

// relateChains returns the right answer of a reader that has verified trusted, to the latest round of served. It sees both whole chains.
func relateChains(trusted, served []*chain.Round) string {
	commonCount := 0
	for commonCount < len(trusted) && trusted[commonCount].Header.Hash() == served[commonCount].Header.Hash() {
		commonCount++
	}
	lost, tip := trusted[commonCount:], &trusted[len(trusted)-1].Header
	if len(lost) == 0 {
		return "100"
	}
	if slices.ContainsFunc(lost, func(round *chain.Round) bool { return round.Header.IsHandover() }) {
		// Retired keys raise no alarm, unless the checkpoint itself rests on them.
		if latest := &served[len(served)-1].Header; latest.CommitteeHash == lost[0].Header.CommitteeHash &&
			(latest.CommitteeHash != tip.CommitteeHash || latest.Height != tip.Height) {
			return "refused"
		}
		return "fork"
	}
	first, base := served[commonCount], served[commonCount-1]
	restart := first.Header.Incarnation
	if restart <= tip.Round && !first.IsCertified() {
		restart = first.Certificate.Incarnation
	}
	if restart <= tip.Round {
		return "fork"
	}
	baseRound := base.Header.Round
	if !base.IsCertified() && len(lost) > 1 {
		baseRound = base.Header.PreviousRound
	}
	return fmt.Sprintf("100 after restart %d has dropped rounds %d to %d", restart, baseRound+1, tip.Round)
}

func newAgreementCase(t *testing.T, name string, trusted, served *apitest.Network, url string, questions ...question) agreementCase {
	checkpoint, err := os.ReadFile(newOptionsWithCheckpoint(t, trusted).CheckpointFile)
	require.NoError(t, err)
	return agreementCase{name, served.Genesis, checkpoint, url, served.Now().UnixMilli(), questions}
}

func formatAnswer(round uint64, err error) string {
	if stale, isStale := errors.AsType[*client.StaleError](err); isStale {
		return fmt.Sprint(stale.Round)
	}
	for _, class := range []error{client.ErrFork, client.ErrUnknown, client.ErrSkipped, client.ErrNoPrice} {
		if errors.Is(err, class) {
			return class.Error()
		}
	}
	if err != nil {
		return "refused"
	}
	return fmt.Sprint(round)
}

func formatCandles(t *testing.T, read func(context.Context, client.CandleQuery) iter.Seq2[client.Candle, error], q question) (text string) {
	query := client.CandleQuery{Pair: "BTC-USD", From: time.UnixMilli(q.FromMs), To: time.UnixMilli(q.ToMs),
		Interval: time.Duration(q.Value) * time.Millisecond}
	for c, err := range read(t.Context(), query) {
		require.NoError(t, err)
		text += fmt.Sprintln(c.StartMs, c.Open.Round, c.High.Round, c.Low.Round, c.Close.Round, c.PricedCount,
			c.Gaps.NoPrice, c.Gaps.NotListed, c.Gaps.Skipped, c.Gaps.HasUnknown, c.IsComplete)
	}
	return text
}

func answerInGo(t *testing.T, test agreementCase) (answers []string) {
	options := client.Options{
		Genesis: test.Genesis, Endpoints: []string{test.URL}, CheckpointFile: t.TempDir() + "/checkpoint.json", RequestTimeout: time.Minute,
		Now: func() time.Time { return time.UnixMilli(test.NowMs) }, OnTruncation: func(*client.TruncatedError) {},
	}
	require.NoError(t, os.WriteFile(options.CheckpointFile, test.Checkpoint, 0o600))
	oracle, err := client.New(options)
	require.NoError(t, err)
	for _, q := range test.Questions {
		var price *client.Price
		switch q.Kind {
		case "candles":
			answers = append(answers, formatCandles(t, oracle.ReadCandles, q))
			continue
		case "latest":
			price, err = oracle.GetPrice(t.Context(), "BTC-USD")
		case "round":
			price, err = oracle.GetPriceAt(t.Context(), "BTC-USD", uint64(q.Value))
		case "time":
			price, err = oracle.GetPriceAtTime(t.Context(), "BTC-USD", time.UnixMilli(q.Value))
		default:
			price, err = oracle.GetLastPrice(t.Context(), "BTC-USD")
		}
		answer := formatAnswer(cmp.Or(price, &client.Price{}).Round, err)
		if e := oracle.GetTruncation(); e != nil {
			answer += fmt.Sprintf(" after restart %d has dropped rounds %d to %d", e.Restart, e.BaseRound+1, e.LostRound)
		}
		answers = append(answers, answer)
	}
	require.NoError(t, oracle.Close())
	return answers
}

func answerInHTTP(t *testing.T, url string, q question) string {
	query := map[string]string{
		"round": fmt.Sprint("round=", q.Value), "time": fmt.Sprint("time_ms=", q.Value), "last_price": "last_priced=true",
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/v1/prices/BTC-USD?"+query[q.Kind], nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var answer struct {
		Round  uint64       `json:"round"`
		Status string       `json:"status"`
		Stale  bool         `json:"stale"`
		Error  schema.Error `json:"error"`
	}
	require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
	if answer.Status == schema.StatusNoPrice && (q.Kind != "time" || !answer.Stale) {
		return answer.Status
	}
	return cmp.Or(answer.Error.Code, fmt.Sprint(answer.Round))
}

// requireAgreement compares the answers of -agreement-runner, if it is set, with those of Go.
func requireAgreement(t *testing.T, cases []agreementCase, expected [][]string) {
	if *agreementRunner == "" {
		return
	}
	input, err := json.Marshal(cases)
	require.NoError(t, err)
	arguments := strings.Fields(*agreementRunner)
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	var answers [][]string
	require.NoError(t, json.Unmarshal(output, &answers))
	require.Len(t, answers, len(cases))
	for index, test := range cases {
		assert.Equal(t, expected[index], answers[index], "%s: %v", test.Name, test.Questions)
	}
}

// isKN10 reports whether the reader's checkpoint hides the relation: the served chain restarts across it,
// from a round that is not in the reader's chain.
func isKN10(trusted, served []*chain.Round) bool {
	tip := &trusted[len(trusted)-1].Header
	first := served[slices.IndexFunc(served, func(round *chain.Round) bool { return round.Header.Round >= tip.Round })]
	base := served[max(0, slices.Index(served, first)-1)]
	isBaseReplaced := !slices.ContainsFunc(trusted, func(round *chain.Round) bool { return round.Header.Hash() == base.Header.Hash() })
	return first.Header.IsUnknown(tip.Round) && isBaseReplaced
}

func TestSDKsAgreeOnEveryRelationOfTwoChains(t *testing.T) {
	t.Parallel()
	var cases []agreementCase
	var answers [][]string
	var trustedChains []*apitest.Network
	trustedSteps := []string{"", "r", "rrrr", "h", "hrr", "rrh", "R", "rRrr"}
	for _, steps := range trustedSteps {
		trustedChains = append(trustedChains, buildChain(steps))
	}
	var violation error
	knownCount := 0
	for _, start := range []string{"", "r", "x", "xrr", "rrrr", "xrrrr", "h"} {
		for _, end := range []string{"", "R", "U", "Rh", "RR", "hr"} {
			served := buildChain(start + end + "e")
			url := startNode(t, served).URL
			for index, trusted := range trustedChains {
				name := fmt.Sprintf("checkpoint %q, served %q", trustedSteps[index], start+end)
				test := newAgreementCase(t, name, trusted, served, url, question{Kind: "latest"})
				cases, answers = append(cases, test), append(answers, answerInGo(t, test))
				expected, answer := relateChains(listChain(trusted), listChain(served)), answers[len(answers)-1][0]
				if expected != answer && isKN10(listChain(trusted), listChain(served)) {
					knownCount, violation = knownCount+1, fmt.Errorf("%s gives %s, expected %s", name, answer, expected)
					t.Log(violation)
					assert.Contains(t, answer, "has dropped", name)
				} else {
					assert.Equal(t, expected, answer, name)
				}
			}
		}
	}
	requireAgreement(t, cases, answers)
	knownbug.ExpectFailure(t, "KN10", violation)
	knownbug.ExpectAtMost(t, "KN10", "the number of wrong relations", knownCount, 5)
}

// The reader's chain restarts in round 200, and the served one in round 220 from a round of an earlier restart.
func TestSDKsAgreeOnTheRangeOfARestartFromAnEarlierIncarnation(t *testing.T) {
	t.Parallel()
	var cases []agreementCase
	var answers [][]string
	for _, test := range []struct {
		trusted, served string
		firstRound      uint64
	}{
		{"rrrr", "R", 3},
		{"rrrr", "rRrrr", 4},
		{"rrrr", "rUr", 3},
		{"rrrr", "rRRr", 4},
		{"hrr", "hRr", buildChain("h").Tip.Header.Round + 1},
		{"rrrr", "rr", 5},
		// The checkpoint does not show that both chains contain restart 20.
		{"rRrr", "rRr", 4},
		// After four restarts, the range starts with the committee's term.
		{"rrrr", "rRRR", 4},
		{"rrrr", "rRRRR", 1},
	} {
		served := buildChain(test.served).AddRestart(220, true)
		name := fmt.Sprintf("checkpoint %q, served %q", test.trusted, test.served)
		shared := newAgreementCase(t, name, buildChain(test.trusted).AddRestart(200, true), served, startNode(t, served).URL,
			question{Kind: "latest"})
		cases, answers = append(cases, shared), append(answers, answerInGo(t, shared))
		expected := fmt.Sprintf("224 after restart 220 has dropped rounds %d to 204", test.firstRound)
		assert.Equal(t, expected, answers[len(answers)-1][0], name)
	}
	requireAgreement(t, cases, answers)
}

func TestSDKsAgreeWithTheAPIOnRandomQuestions(t *testing.T) {
	t.Parallel()
	var cases []agreementCase
	var answers [][]string
	random := rand.New(rand.NewPCG(1, 2))
	for range 12 {
		var steps strings.Builder
		for range 7 {
			steps.WriteByte("rrnnggRUUh"[random.IntN(10)])
		}
		network := buildChain(steps.String() + "n")
		questions, rounds := []question{{Kind: "last_price"}}, listChain(network)
		for _, round := range rounds[:len(rounds)-1] {
			offsetMs := []int64{0, 1, 500, 999, 1000, 1500, 2500}[random.IntN(7)]
			questions = append(questions, question{Kind: "round", Value: int64(round.Header.Round) + random.Int64N(2)},
				question{Kind: "time", Value: min(round.Header.TimestampMs+offsetMs, network.Tip.Header.TimestampMs-1)},
				question{Kind: "time", Value: round.Header.TimestampMs + 500})
		}
		test := newAgreementCase(t, steps.String(), network, network, startNode(t, network).URL, questions...)
		cases, answers = append(cases, test), append(answers, answerInGo(t, test))
		for index, q := range questions {
			assert.Equal(t, answers[len(answers)-1][index], answerInHTTP(t, test.URL, q), "%s: %v", test.Name, q)
		}
	}
	requireAgreement(t, cases, answers)
}

func TestSDKsComputeTheCandlesOfTheNode(t *testing.T) {
	t.Parallel()
	var cases []agreementCase
	var answers [][]string
	random := rand.New(rand.NewPCG(3, 4))
	for _, steps := range []string{"rxgnrRxr", "gxUrhgnr", "xrUUgrRg"} {
		network := buildChain(steps)
		rounds := listChain(network)
		pickTimeMs := func() int64 {
			return rounds[random.IntN(len(rounds))].Header.TimestampMs + []int64{-1500, 0, 1, 700}[random.IntN(4)]
		}
		questions := []question{{"candles", 4000, getTime(-5000).UnixMilli(), getTime(1e6).UnixMilli()}}
		for range 5 {
			firstMs, secondMs := pickTimeMs(), pickTimeMs()
			fromMs, toMs := min(firstMs, secondMs), max(firstMs, secondMs)+1
			questions = append(questions, question{"candles", 400 + random.Int64N(4000), fromMs, toMs})
		}
		test := newAgreementCase(t, steps, network, network, startNode(t, network).URL, questions...)
		cases, answers = append(cases, test), append(answers, answerInGo(t, test))
		oracle := newClient(t, network, client.Options{RequestTimeout: time.Minute}, test.URL)
		for index, q := range questions {
			assert.Equal(t, formatCandles(t, oracle.ReadUnverifiedCandles, q), answers[len(answers)-1][index], "%s: %v", steps, q)
		}
	}
	requireAgreement(t, cases, answers)
}
