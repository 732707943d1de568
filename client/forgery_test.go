package client_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// requireRejected checks that read rejects the dishonest endpoint for reason, and succeeds with an honest one behind it.
func requireRejected(t *testing.T, network *apitest.Network, dishonestURL, reason string, read func(*client.Client) error) {
	t.Helper()
	err := read(newClient(t, network, client.Options{}, dishonestURL))
	require.ErrorIs(t, err, client.ErrUnverifiable)
	require.ErrorContains(t, err, reason)
	require.NoError(t, read(newClient(t, network, client.Options{}, dishonestURL, startNode(t, network).URL)))
}

func TestForgedRoundsAreRejected(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	genuine := network.AddRound(chaintest.Options{Withheld: chain.Bitmap{1}})
	for reason, forge := range map[string]func(*chain.Round){
		"results_root":      alterPrice,
		"has 2 results":     func(r *chain.Round) { r.Results = r.Results[:2] },
		"invalid signature": func(r *chain.Round) { r.Header.TimestampMs++ },
		"not a quorum":      func(r *chain.Round) { r.Certificate = network.Certify(&r.Header, chain.Finalize, 2) },
		"not final":         func(r *chain.Round) { r.Certificate = network.Certify(&r.Header, chain.Notarize, 4) },
		"network_id": func(r *chain.Round) {
			r.Header.NetworkID[0]++
			r.Certificate = network.Certify(&r.Header, chain.Finalize, 4)
		},
		"no handover leads": func(r *chain.Round) {
			r.Header.CommitteeHash = network.NewCommittee(100, 4, chaintest.NewPairs(3)).Hash()
			r.Certificate = network.Certify(&r.Header, chain.Finalize, 4)
		},
	} {
		forged := cloneRound(t, genuine)
		forge(forged)
		requireRejected(t, network, startRoundsNode(t, network, "/v1/rounds", forged), reason, func(oracle *client.Client) error {
			_, err := oracle.GetLatestRound(ctx)
			return err
		})
	}
}

func TestForgedPairHistoriesAreRejected(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(3), newContext(t)
	readHistory := func(oracle *client.Client) error {
		_, err := oracle.GetPriceHistory(ctx, "BTC-USD", 1, 3)
		return err
	}
	for _, test := range []struct {
		reason string
		forge  func(rounds []schema.Round) []schema.Round
	}{
		{"results_root", func(r []schema.Round) []schema.Round { r[0].Prices[0].Low--; return r }},
		{"round 1", func(r []schema.Round) []schema.Round { r[0].Prices[0].Price++; return r }},
		{"results_root", func(r []schema.Round) []schema.Round {
			r[1].Prices[0] = schema.PairResult{Pair: "BTC-USD", Status: "no_price", MerklePath: r[1].Prices[0].MerklePath}
			return r
		}},
		{"status", func(r []schema.Round) []schema.Round { r[1].Prices[0].Status = "delisted"; return r }},
		{"has 0 prices", func(r []schema.Round) []schema.Round { r[1].Prices = nil; return r }},
		{"too short", func(r []schema.Round) []schema.Round { r[0].Prices[0].MerklePath = nil; return r }},
		{"round 2", func(r []schema.Round) []schema.Round { r[1].TimestampMs++; return r }},
		{"does not extend", func(r []schema.Round) []schema.Round { return append(r[:1], r[2]) }},
		{"not the first", func(r []schema.Round) []schema.Round { return r[1:] }},
		{"more than 3", func(r []schema.Round) []schema.Round { return append(r, r[2]) }},
		{"hashes to", func(r []schema.Round) []schema.Round { r[2].HeaderHash[0]++; return r }},
		{"invalid signature", func(r []schema.Round) []schema.Round { r[2].Certificate = r[1].Certificate; return r }},
	} {
		url := startEditingNode(t, network, "/v1/rounds", func(list *schema.RoundList) { list.Rounds = test.forge(list.Rounds) })
		requireRejected(t, network, url, test.reason, readHistory)
	}
	requireRejected(t, network, startRewritingNode(t, network, "/v1/rounds", "/v1/rounds?from=1&pairs=T1-USD"), "BTC-USD", readHistory)
	other := listPairRounds([]*chain.Round{network.Rounds[1]}, network.Committees, "T1-USD").Rounds[0].Prices[0]
	other.Pair = "BTC-USD"
	relabeling := startEditingNode(t, network, "/v1/rounds", func(list *schema.RoundList) { list.Rounds[0].Prices[0] = other })
	requireRejected(t, network, relabeling, "results_root", readHistory)
}

func TestVerifiedRoundCannotBeReplacedOrReplayed(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(2), newContext(t)
	otherResult, otherHeader := cloneRound(t, network.Rounds[2]), cloneRound(t, network.Rounds[2])
	alterPrice(otherResult)
	otherHeader.Header.TimestampMs++
	readAgain := func(oracle *client.Client) error {
		_, err := oracle.GetRound(ctx, 2)
		require.NoError(t, err)
		_, err = oracle.GetPrice(ctx, "BTC-USD")
		return err
	}
	for reason, forged := range map[string]*chain.Round{"results_root": otherResult, "invalid signature": otherHeader} {
		requireRejected(t, network, startRoundsNode(t, network, "/v1/rounds/latest", forged), reason, readAgain)
	}

	replaying := startRoundsNode(t, network, "/v1/rounds/latest", network.Rounds[1])
	err := readAgain(newClient(t, network, client.Options{}, replaying))
	require.ErrorIs(t, err, client.ErrUnavailable, "an honest endpoint that lags has the same answer")
	require.ErrorContains(t, err, "replay")
	require.NoError(t, readAgain(newClient(t, network, client.Options{}, replaying, startNode(t, network).URL)))
}

func TestUnsignedRefusalsProveNothing(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(2), newContext(t)
	for _, code := range []string{"delisted", "unknown_pair", "skipped", "fork", "before_first_round"} {
		refusing := startDishonestNode(t, network, "/", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			http.Error(w, `{"error": {"code": "`+code+`", "next_round": 2}}`, http.StatusGone)
		})
		honest := startNode(t, network).URL
		price, err := newClient(t, network, client.Options{}, refusing, honest).GetPriceAt(ctx, "BTC-USD", 1)
		require.NoError(t, err)
		require.Equal(t, network.Rounds[1].Results[0].Price.Value(), price.Value)
		_, err = newClient(t, network, client.Options{}, refusing, honest).GetPrice(ctx, "BTC-USD")
		require.NoError(t, err)
	}
}

func TestRangesWithGapsOrForksAreRejected(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(4), newContext(t)
	rounds := network.Rounds
	badCertificate := cloneRound(t, rounds[3])
	badCertificate.Certificate = rounds[2].Certificate
	for _, test := range []struct {
		reason string
		rounds []*chain.Round
	}{
		{"not the first from round 2", []*chain.Round{rounds[3]}},
		{"not the first from round 2", []*chain.Round{rounds[1]}},
		{"does not extend", []*chain.Round{rounds[2], rounds[4]}},
		{"does not extend", []*chain.Round{rounds[2], rounds[2]}},
		{"invalid signature", []*chain.Round{rounds[2], badCertificate}},
		{"more than 2 rounds", []*chain.Round{rounds[2], rounds[3], rounds[4]}},
	} {
		requireRejected(
			t,
			network,
			startRoundsNode(t, network, "/v1/rounds", test.rounds...),
			test.reason,
			func(oracle *client.Client) error {
				_, err := oracle.GetRounds(ctx, 2, 2)
				return err
			},
		)
	}
}

func TestForgedHandoversAreRejected(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(0), newContext(t)
	network.HandOver(4, chaintest.NewPairs(3))
	network.HandOver(8, chaintest.NewPairs(3))
	network.AddRounds(1)
	readLatest := func(oracle *client.Client) error {
		_, err := oracle.GetLatestRound(ctx)
		return err
	}
	for reason, forge := range map[string]func(*schema.HandoverList){
		"no handover leads": func(list *schema.HandoverList) { list.Handovers = nil },
		"committee_hash":    func(list *schema.HandoverList) { list.Handovers = list.Handovers[1:] },
		"invalid signature": func(list *schema.HandoverList) {
			list.Handovers[0].NextCommitteeHash = network.Tip.Committee.Hash()
			list.Handovers[0].HeaderHash = list.Handovers[0].Hash()
		},
	} {
		requireRejected(t, network, startEditingNode(t, network, "/v1/handovers", forge), reason, readLatest)
	}
	changeExpiry := func(document *chain.CommitteeDocument) { document.ExpiryRound-- }
	requireRejected(t, network, startEditingNode(t, network, "/v1/committees", changeExpiry), "committee document has hash", readLatest)
}

func TestForgedTranscriptIsRejected(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	forged, err := chain.DecodeTranscript(network.Transcripts[1].Encode())
	require.NoError(t, err)
	forged.Reveals[0].Prices[0]++
	url := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_, _ = w.Write(
			schema.AppendFrame(
				schema.AppendFrame(nil, schema.FrameRound, network.Rounds[1].Encode()),
				schema.FrameTranscript,
				forged.Encode(),
			),
		)
	})
	requireRejected(t, network, url, "does not open its commit", func(oracle *client.Client) error {
		_, err := oracle.GetTranscript(ctx, &network.Rounds[1].Header)
		return err
	})
}

func TestEvidenceIsVerifiedAndFiltered(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	readEvidence := func(edit func(*chain.Evidence), filters ...func(*chain.Evidence) bool) ([]*chain.Evidence, error) {
		url := startEditingNode(t, network, "/v1/evidence", func(list *schema.EvidenceList) {
			list.Evidence = network.NewEvidence()
			edit(list.Evidence[1])
		})
		return newClient(t, network, client.Options{}, url).GetEvidence(ctx, filters...)
	}
	proofs, err := readEvidence(func(*chain.Evidence) {})
	require.NoError(t, err)
	require.Equal(t, network.NewEvidence(), proofs)

	accuseAnother := func(evidence *chain.Evidence) { evidence.Member = 1 }
	_, err = readEvidence(accuseAnother)
	require.ErrorIs(t, err, chain.ErrInvalidSignature)
	proofs, err = readEvidence(accuseAnother, func(evidence *chain.Evidence) bool { return evidence.Member == 0 })
	require.NoError(t, err)
	require.Len(t, proofs, 1)

	invented := network.NewCommittee(0, 5, chaintest.NewPairs(1)).Hash()
	_, err = readEvidence(func(evidence *chain.Evidence) { evidence.CommitteeHash = invented })
	require.ErrorContains(t, err, "never been active")
}

func TestVerifyRoundJSONRejectsAmbiguousDocuments(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	oracle := newMemoryClient(t, network, client.Options{}, newMemoryHost(network))
	data, err := json.Marshal(schema.NewRound(network.Rounds[1], network.Genesis.Committee.Pairs))
	require.NoError(t, err)
	_, err = oracle.VerifyRoundJSON(t.Context(), append([]byte(`{"later_field":1,`), data[1:]...))
	require.NoError(t, err)

	price := network.Rounds[1].Results[0].Price.String()
	for _, replacement := range []string{
		`"price":"1","price":"` + price, `"price":"1","Price":"` + price, `"price":"1","pric\u0045":"` + price, `"price":"` + price + "001",
	} {
		_, err := oracle.VerifyRoundJSON(t.Context(), []byte(strings.Replace(string(data), `"price":"`+price, replacement, 1)))
		assert.ErrorIs(t, err, client.ErrUnverifiable, replacement)
	}
}

func TestForgedProofsRejectOnlyTheirEndpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(8)
	honest := newMemoryHost(network)
	forgeries := map[string]memoryHost{"malformed": func(*http.Request) (*http.Response,
		error) {
		return newJSONResponse(http.StatusOK, "{")
	}}
	for index := range 7 {
		forgeries[fmt.Sprint("authentic proof of leaf ", index)] = func(request *http.Request) (*http.Response, error) {
			return honest(httptest.NewRequestWithContext(request.Context(), http.MethodGet, fmt.Sprint("/v1/history/7/", index), nil))
		}
	}
	// That is the leaf of the checkpoint.
	delete(forgeries, "authentic proof of leaf 4")
	runEach(t, forgeries, func(t *testing.T, serveProofs memoryHost) {
		dishonest := honest.omitAttachedProofs().overrideProofs(serveProofs)
		_, err := newMemoryClient(t, network, newOptionsWithCheckpoint(t, newNetwork(5)), dishonest).GetLatestRound(t.Context())
		// A malformed proof counts as a missing one.
		if requireRefusal(t, err, "latest"); !strings.HasSuffix(t.Name(), "malformed") {
			require.ErrorIs(t, err, client.ErrUnverifiable)
		}
		requireLatestRound(t, newMemoryClient(t, network, newOptionsWithCheckpoint(t, newNetwork(5)), dishonest, honest), 8)
	})
}

func TestForgedAttachedProofIsReplaced(t *testing.T) {
	t.Parallel()
	network := newNetwork(8)
	url := startEditingNode(t, network, "/v1/rounds", func(list *schema.RoundList) { list.Rounds[0].HistoryProof.Leaf[0]++ })
	requireAuthenticPrice(t, network, newClient(t, network, newOptionsWithCheckpoint(t, network), url), pastReads["round"], 3)
}
