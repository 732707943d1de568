package examples

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/examples/liquidator/engine"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const (
	examplePair   = "ETH-USD"
	examplePeriod = 30 * time.Second
)

type vendorBook struct{ name, bid, ask string }

// vendorBooks answers each poll from memory. Its sizes grow with the time, so each response shows a new order.
type vendorBooks []vendorBook

func (books vendorBooks) RoundTrip(request *http.Request) (*http.Response, error) {
	book := books[slices.IndexFunc(books, func(book vendorBook) bool { return "/"+book.name == request.URL.Path })]
	recorder := httptest.NewRecorder()
	fmt.Fprintf(recorder, `{%q: {"bid": %s, "ask": %s, "size": %d}}`, examplePair, book.bid, book.ask, time.Now().UnixMilli())
	return recorder.Result(), nil
}

type exampleMember struct {
	name     string
	weight   uint64
	estimate chain.Price
	bounds   chain.Bounds
}

// examplePage is the text of the worked example.
type examplePage struct {
	t    *testing.T
	text string
}

func (p examplePage) expectText(format string, arguments ...any) {
	p.t.Helper()
	expected := fmt.Sprintf(format, arguments...)
	assert.True(p.t, strings.Contains(p.text, expected), "docs/worked-example.md lacks %q", expected)
}

func TestWorkedExampleHasTheNumbersThatTheProductComputes(t *testing.T) {
	text, err := os.ReadFile("../docs/worked-example.md")
	require.NoError(t, err)
	page := examplePage{t, string(text)}

	books := vendorBooks{{"A", "1799.6", "1800.4"}, {"B", "1799.8", "1800.6"}, {"C", "1799", "1801"}, {"D", "1889.8", "1890.2"}}
	for _, book := range books {
		page.expectText("| %s | %s | %s |", book.name, book.bid, book.ask)
	}
	report := sampleVendors(t, books)
	members := []exampleMember{
		{"alice", 30, report.Prices[0], report.Bounds[0]},
		newExampleMember(t, "bob", 25, "1800.5", "1800", "1801"),
		newExampleMember(t, "carol", 20, "1799.9", "1799", "1800.8"),
		newExampleMember(t, "dave", 15, "1801.2", "1799.5", "1803"),
		newExampleMember(t, "erin", 10, "1500", "1500", "1500"),
	}
	for _, member := range members {
		page.expectText("| %s | %d | %s |", member.name, member.weight, formatBounds(member.estimate, member.bounds))
	}

	network := newExampleNetwork(t, members)
	round := addExampleRound(network, members)
	committee, transcript := network.Genesis.Committee, network.Transcripts[1]
	page.expectText("a quorum is a weight of at least %d", committee.QuorumWeight())
	page.expectText("salt `%x…`", transcript.Reveals[0].Salt[:4])
	page.expectText("is `%x…`", transcript.Seal.Commits[0].Digest[:4])
	checkAlteredReveal(page, network)

	result := round.Results[0]
	page.expectText("| %s | %s |", examplePair, formatBounds(result.Estimate, result.Bounds))
	page.expectText("%d bps below and %d bps above", result.Bounds.Lower, result.Bounds.Upper)
	page.expectText("`low` is %s and `high` is %s", result.Low, result.High)
	require.Equal(t, result.Estimate, result.Price)

	round.Certificate = network.Certify(&round.Header, chain.Notarize, 3)
	page.expectText("alice, bob and carol, with a weight of %d", committee.SumWeights(round.Certificate.Signers))
	page.expectText("`results_root` is `%x…`", round.Header.ResultsRoot[:4])
	headerHash := round.Header.Hash()
	page.expectText("hash is `%x…`", headerHash[:4])
	path := chain.NewResultTree(chain.FormatVersion, committee, round.Results).Path(0)
	page.expectText("%d words of 32 bytes", len(path))
	alteredResult := result
	alteredResult.Estimate, alteredResult.Price = members[4].estimate, members[4].estimate
	require.NoError(t, round.Header.VerifyResult(committee, examplePair, result, path))
	require.Error(t, round.Header.VerifyResult(committee, examplePair, alteredResult, path))

	checkLiquidations(page, network)
}

// sampleVendors returns the report of a validator with default settings that has polled books for several rounds.
func sampleVendors(t *testing.T, books vendorBooks) (report chain.Report) {
	var config feed.Config
	for _, book := range books {
		source := feed.SourceConfig{Name: book.name, URL: "http://127.0.0.1:1/" + book.name}
		source.BidPath, source.AskPath, source.ActivityPaths = "bid", "ask", []string{"size"}
		config.Sources = append(config.Sources, source)
	}
	synctest.Test(t, func(t *testing.T) {
		sources, err := feed.New(config, feed.Options{Period: examplePeriod, Transport: books, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		sources.SetPairs([]string{examplePair})
		go sources.Run(t.Context())
		for range 10 {
			sources.ExpectSample(time.Now().Add(examplePeriod))
			time.Sleep(examplePeriod)
			report = sources.Sample([]string{examplePair})
		}
	})
	return report
}

func newExampleMember(t *testing.T, name string, weight uint64, estimate, lower, upper string) exampleMember {
	price := parsePrice(t, estimate)
	return exampleMember{name, weight, price, chain.NewBounds(price, parsePrice(t, lower), parsePrice(t, upper), time.Second)}
}

func parsePrice(t *testing.T, text string) chain.Price {
	price, err := chain.ParsePrice(text)
	require.NoError(t, err)
	return price
}

func formatBounds(estimate chain.Price, bounds chain.Bounds) string {
	age, _ := bounds.Age.Duration()
	return fmt.Sprintf("%s | %s | %s | %.0f s", estimate, bounds.LowerBound(estimate), bounds.UpperBound(estimate), age.Seconds())
}

func newExampleNetwork(t *testing.T, members []exampleMember) *apitest.Network {
	network := apitest.NewNetwork(len(members), 1, time.Date(2030, time.January, 31, 12, 0, 0, 0, time.UTC))
	document := chain.CommitteeDocument{ProtocolVersion: chain.ProtocolVersion, Pairs: []string{examplePair}}
	for index, member := range members {
		document.Members = append(document.Members, chaintest.NewKey(index).NewMember(member.name, member.weight))
	}
	committee, err := chain.NewCommittee(document)
	require.NoError(t, err)
	network.Committees[committee.Hash()] = committee
	network.Genesis.Committee, network.Genesis.PeriodMs = committee, examplePeriod.Milliseconds()
	network.Tip = network.Genesis.Tip()
	return network
}

func addExampleRound(network *apitest.Network, members []exampleMember) *chain.Round {
	return network.AddRound(chaintest.Options{
		Price:  func(member, _ int) chain.Price { return members[member].estimate },
		Bounds: func(member, _ int) chain.Bounds { return members[member].bounds },
	})
}

// checkAlteredReveal checks that the seal of round 1 accepts the first member's reveal, and no other estimate.
func checkAlteredReveal(page examplePage, network *apitest.Network) {
	transcript, scope := network.Transcripts[1], network.Rounds[1].Header.Scope()
	reveal := *transcript.Reveals[0]
	require.NoError(page.t, transcript.Seal.VerifyReveal(scope, network.Genesis.Committee, &reveal))
	reveal.Prices = []chain.Price{parsePrice(page.t, "1800.3")}
	require.Error(page.t, transcript.Seal.VerifyReveal(scope, network.Genesis.Committee, &reveal))
	page.expectText("revealed %s instead", reveal.Prices[0])
}

// checkLiquidations reads round 1 through the API and the SDK, and values 10 ETH as the example engine does.
func checkLiquidations(page examplePage, network *apitest.Network) {
	node := network.StartNode(page.t, apitest.NodeOptions{})
	oracle, err := client.New(client.Options{Genesis: network.Genesis, Endpoints: []string{node.URL}, Now: network.Now})
	require.NoError(page.t, err)
	defer oracle.Close()
	snapshot, err := oracle.GetLatestRound(page.t.Context())
	require.NoError(page.t, err)

	collateral := 10 * engine.NewQuote(snapshot.WireRound().Results[0]).Upper
	for _, debt := range []float64{16000, 18005, 18100} {
		decision := "Keep"
		if collateral < debt {
			decision = "Liquidate"
		}
		page.expectText("| %.0f | %.3f | %s |", debt, collateral, decision)
	}
	page.expectText("stale after %d s", network.Genesis.MaxPriceAgeMs()/1000)
}
