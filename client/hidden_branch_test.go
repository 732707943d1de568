package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

// loadIntoCache lets node answer min_round from memory, where the timeout of a disk read does not apply.
func loadIntoCache(t *testing.T, node *apitest.Node, path string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+path, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}

// startNodeThatRefusesChecks refuses the branch check of round 5.
func startNodeThatRefusesChecks(t *testing.T, network *apitest.Network) *apitest.Node {
	node := network.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/rounds/5" {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			next.ServeHTTP(w, r)
		})
	}})
	loadIntoCache(t, node, "/v1/prices/BTC-USD?round=5")
	return node
}

func TestNodeOfAnotherBranchThatRefusesTheCheckServesNoPrice(t *testing.T) {
	t.Parallel()
	branch, ctx := newBranch(4, 5, 6, 7, 8), newContext(t)
	node := startNodeThatRefusesChecks(t, branch)
	for name, read := range map[string]func(*client.Client) error{
		"read":         func(c *client.Client) error { _, err := c.GetPrice(ctx, "BTC-USD"); return err },
		"subscription": func(c *client.Client) error { _, err := c.Subscribe(ctx, 0).Next(ctx); return err },
	} {
		oracle := newClient(t, branch, newOptionsWithCheckpoint(t, newNetwork(5)), node.URL)
		require.Error(t, read(oracle), name)
		require.EqualValues(t, 5, waitForFork(t, branch, node, oracle).Trusted.Round, name)
	}
}

func TestViewThatFailsOverToAnotherBranchReturnsNoneOfItsRounds(t *testing.T) {
	t.Parallel()
	network, branch, ctx := newNetwork(5), newBranch(4, 5, 6, 7), newContext(t)
	first := startNode(t, network)
	second := branch.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/stream" || r.URL.Path == "/v1/rounds/6" {
				next.ServeHTTP(w, r)
			}
		})
	}})
	loadIntoCache(t, second, "/v1/rounds/6")
	view := newClient(t, network, newOptionsWithCheckpoint(t, network), first.URL, second.URL).OpenView(ctx)
	defer view.Close()
	_, err := view.WaitForRound(ctx, 0)
	first.Stop()
	for !errors.Is(err, client.ErrFork) {
		require.NoError(t, ctx.Err())
		_, err = view.WaitForRound(ctx, 5)
		require.Error(t, err)
	}
	require.EqualValues(t, 5, requireFork(t, branch, err).Trusted.Round)
}

func TestMinRoundHeaderLeavesNoPendingCheck(t *testing.T) {
	t.Parallel()
	options, network := newOptionsWithCheckpoint(t, newNetwork(5)), newNetwork(8)
	oracle := newClient(t, network, options, startNodeThatRefusesChecks(t, network).URL)
	requireLatestRound(t, oracle, 8)
	require.NoError(t, oracle.Close())
	require.NoFileExists(t, options.CheckpointFile+".pending")
}

func TestInvalidMinRoundHeaderRejectsOnlyItsEndpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(8)
	forged := chain.NewCertifiedHeader(network.Rounds[5])
	forged.TimestampMs++
	forgedJSON, err := json.Marshal(forged)
	require.NoError(t, err)
	for _, field := range []string{"{", string(forgedJSON)} {
		synctest.Test(t, func(t *testing.T) {
			honest := newMemoryHost(network)
			dishonest := func(request *http.Request) (*http.Response, error) {
				response, err := honest(request)
				response.Header.Set(schema.MinRoundHeader, field)
				return response, err
			}
			options := newOptionsWithCheckpoint(t, newNetwork(5))
			var failure error
			options.OnEndpointError = func(_ string, err error) { failure = err }
			requireLatestRound(t, newMemoryClient(t, network, options, dishonest, honest), 8)
			require.ErrorIs(t, failure, client.ErrUnverifiable)
			require.NotErrorIs(t, failure, client.ErrFork)
		})
	}
}

func TestEndpointThatContradictsTheCheckpointServesNoPriceBeforeTheProof(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(3), newHandoverBranch(4, 100)
	network.AddRounds(20)
	for name, serveHandovers := range map[string]memoryHost{"refused": refuseRequest, "delayed": hangRequest} {
		synctest.Test(t, func(t *testing.T) {
			// Only the proof needs a handover, because the latest round is of the first committee.
			latest := newMemoryHost(newNetwork(40))
			host := newMemoryHost(branch).overridePath("/v1/handovers", serveHandovers).overridePath("/v1/rounds/latest", latest)
			_, err := newMemoryClient(t, branch, newOptionsWithCheckpoint(t, network), host).GetPrice(t.Context(), "BTC-USD")
			require.ErrorContains(t, err, "the endpoint contradicts the verified round 23", name)
		})
	}
}

func TestHistoryReadThatSkipsAheadNeedsItsBranchCheck(t *testing.T) {
	t.Parallel()
	branch := newBranch(4, 5, 6, 7, 8)
	host := newMemoryHost(branch)
	for expectedErr, serveCheck := range map[error]memoryHost{
		client.ErrUnavailable: refuseRequest, client.ErrFork: host.addLatency(2 * time.Second),
	} {
		synctest.Test(t, func(t *testing.T) {
			oracle := newMemoryClient(t, branch, newOptionsWithCheckpoint(t, newNetwork(5)), host.overridePath("/v1/rounds/5", serveCheck))
			_, err := oracle.GetPriceAt(t.Context(), "BTC-USD", 8)
			require.ErrorIs(t, err, expectedErr)
			require.EqualValues(t, 5, oracle.Checkpoint().Header.Round)
		})
	}
}

func TestHistoryReadSkipsAheadOfAPrunedCheckpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(8)
	node := network.StartNode(t, apitest.NodeOptions{FirstRound: 7})
	_, err := newClient(t, network, newOptionsWithCheckpoint(t, newNetwork(5)), node.URL).GetRound(newContext(t), 8)
	require.NoError(t, err)
}

func TestCompleteForkChecksReportsAForkThatWasProvedBeforeTheCall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options, branch := newOptionsWithCheckpoint(t, newNetwork(5)), newBranch(4, 5, 6, 7, 8)
		oracle := newMemoryClient(t, branch, options, newMemoryHost(branch).addLatency(1200*time.Millisecond))
		requireLatestRound(t, oracle, 8)
		time.Sleep(time.Second)
		require.ErrorIs(t, oracle.CompleteForkChecks(t.Context()), client.ErrFork)
	})
}

// newOptionsOnAnotherBranch returns a checkpoint of round 8 of branch, with an unanswered check of round 5 of newNetwork.
func newOptionsOnAnotherBranch(t *testing.T, branch *apitest.Network) client.Options {
	options := newOptionsWithCheckpoint(t, newNetwork(5))
	oracle := newMemoryClient(t, branch, options, newMemoryHost(branch).overridePath("/v1/rounds/5", refuseRequest))
	requireLatestRound(t, oracle, 8)
	require.NoError(t, oracle.Close())
	return options
}

func TestCompleteForkChecksIncludesInheritedChecksWithoutANewRound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		branch := newBranch(4, 5, 6, 7, 8)
		oracle := newMemoryClient(t, branch, newOptionsOnAnotherBranch(t, branch), newMemoryHost(branch).addLatency(1200*time.Millisecond))
		requireLatestRound(t, oracle, 8)
		require.ErrorIs(t, oracle.CompleteForkChecks(t.Context()), client.ErrFork)
	})
}

func TestEndpointOfTheEarlierBranchConfirmsNoPendingCheck(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		branch := newBranch(4, 5, 6, 7, 8)
		options := newOptionsOnAnotherBranch(t, branch)
		oracle := newMemoryClient(t, branch, options, newMemoryHost(newNetwork(5)))
		_, err := oracle.GetRound(t.Context(), 2)
		require.NoError(t, err)
		require.NoError(t, oracle.Close())
		_, err = newMemoryClient(t, branch, options, newMemoryHost(branch)).GetLatestRound(t.Context())
		require.EqualValues(t, 5, requireFork(t, branch, err).Trusted.Round)
	})
}

func TestSaveWithAFullListKeepsTheChecksOfAnotherProcess(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options, network := newOptionsWithCheckpoint(t, newNetwork(5)), newNetwork(6)
		writePendingChecks(t, options, network.Rounds[3], 1024)
		oracle := newMemoryClient(t, network, options, newMemoryHost(network).overridePath("/v1/rounds/3", refuseRequest))
		writePendingChecks(t, options, network.Rounds[3], 1025)
		requireLatestRound(t, oracle, 6)
		require.NoError(t, oracle.Close())
		var record struct {
			FormatVersion int                                `json:"format_version"`
			Pending       map[string][]chain.CertifiedHeader `json:"pending"`
		}
		require.NoError(t, jsonfile.Read(options.CheckpointFile+".pending", &record))
		require.Equal(t, 1025, len(record.Pending["headers"])) //nolint:testifylint // Len would print all headers.
	})
}

func TestRunningClientTakesOverTheForkFileOfAnotherProcess(t *testing.T) {
	t.Parallel()
	for _, usesStream := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			network := newNetwork(6)
			options, host := newOptionsWithCheckpoint(t, newNetwork(5)), newMemoryHost(network)
			running := newMemoryClient(t, network, options, host)
			_, err := running.GetRound(t.Context(), 5)
			require.NoError(t, err)
			_, err = newMemoryClient(t, network, options, newMemoryHost(newBranch(4, 5))).GetLatestRound(t.Context())
			requireFork(t, network, err)

			time.Sleep(time.Second)
			if usesStream {
				_, err = running.SubscribeAfter(t.Context(), &network.Rounds[5].Header).Next(t.Context())
			} else {
				_, err = running.GetLatestRound(t.Context())
			}
			require.Equal(t, options.CheckpointFile+".fork", requireFork(t, network, err).File)
		})
	}
}

func TestCachedBranchCheckHidesNoForkFromAHistoryRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, branch := newNetwork(5), newBranch(4, 5, 6, 7, 8)
		host := newMemoryHost(branch)
		serveLatest := func(request *http.Request) (*http.Response, error) {
			field, err := json.Marshal(chain.NewCertifiedHeader(branch.Rounds[parseParameter(request, "min_round")]))
			response, hostErr := host(request)
			response.Header.Set(schema.MinRoundHeader, string(field))
			return response, errors.Join(err, hostErr)
		}
		proxy := host.overridePath("/v1/rounds/5", newMemoryHost(network)).overridePath("/v1/rounds/latest", serveLatest)
		oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), proxy)
		_, err := oracle.GetPriceAt(t.Context(), "BTC-USD", 8)
		require.EqualValues(t, 5, requireFork(t, branch, err).Trusted.Round)
	})
}

func TestCloseKeepsACheckOfAHeaderThatANewerSharedCheckpointSupersedes(t *testing.T) {
	t.Parallel()
	for network, expectedErr := range map[*apitest.Network]error{newNetwork(8): nil, newBranch(4, 5, 6, 7, 8): client.ErrFork} {
		synctest.Test(t, func(t *testing.T) {
			options := newOptionsWithCheckpoint(t, newNetwork(2))
			engine, other := readUnsavedRound(t, options), newMemoryClient(t, network, options, newMemoryHost(network))
			requireLatestRound(t, other, 8)
			require.NoError(t, errors.Join(other.Close(), engine.Close()))

			restarted := newMemoryClient(t, network, options, newMemoryHost(network))
			_, err := restarted.GetLatestRound(t.Context())
			require.ErrorIs(t, errors.Join(err, restarted.Close()), expectedErr)
			if expectedErr == nil {
				require.NoFileExists(t, options.CheckpointFile+".pending")
			}
		})
	}
}

// readUnsavedRound returns a client that has saved round 3 of newNetwork, and then verified round 4.
func readUnsavedRound(t *testing.T, options client.Options) *client.Client {
	network := newNetwork(4)
	oracle := newMemoryClient(t, network, options, newMemoryHost(network))
	for _, round := range []uint64{3, 4} {
		_, err := oracle.GetRound(t.Context(), round)
		require.NoError(t, err)
		synctest.Wait()
	}
	return oracle
}

func TestIdleClientSavesItsCheckpointWithinAMinute(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(2)
		options := newOptionsWithCheckpoint(t, network)
		readUnsavedRound(t, options)
		for _, expectedRound := range []uint64{3, 4} {
			saved, err := client.LoadCheckpoint(options.CheckpointFile, network.Genesis, time.Hour, network.Now())
			require.NoError(t, err)
			require.Equal(t, expectedRound, saved.Header.Round)
			time.Sleep(time.Minute)
			synctest.Wait()
		}
	})
}
