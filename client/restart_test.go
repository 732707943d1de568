package client_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newRestartedNetwork has rounds 1 to 5 of newNetwork, and rounds 10 to 13 after restart 10.
func newRestartedNetwork(isBaseCertified bool) *apitest.Network {
	network := newNetwork(5)
	if certificate := network.Restart(10); !isBaseCertified {
		network.Rounds[5].Certificate = certificate
	}
	network.AddRounds(4)
	return network
}

func TestRoundsBeforeARestartAreUnknown(t *testing.T) {
	t.Parallel()
	network, ctx := newRestartedNetwork(false), newContext(t)
	url := startNode(t, network).URL
	for _, options := range []client.Options{{}, newOptionsWithCheckpoint(t, network)} {
		for round, expected := range map[uint64]error{5: &client.UnknownError{Round: 5}, 7: &client.UnknownError{Round: 7, NextRound: 10}} {
			_, priceErr := newClient(t, network, options, url).GetPriceAt(ctx, "BTC-USD", round)
			_, roundErr := newClient(t, network, options, url).GetRound(ctx, round)
			require.Equal(t, []error{expected, expected}, []error{priceErr, roundErr})
			_, priceErr = newClient(t, network, options, url).GetPriceAtTime(ctx, "BTC-USD", getSampleTime(network, round))
			_, roundErr = newClient(t, network, options, url).GetRoundAtTime(ctx, getSampleTime(network, round))
			require.ErrorIs(t, priceErr, client.ErrUnknown)
			require.ErrorIs(t, roundErr, client.ErrUnknown)
		}
		for from, limit := range map[uint64]int{4: 2, 5: 1, 3: 4} {
			entries, err := newClient(t, network, options, url).GetPriceHistory(ctx, "BTC-USD", from, limit)
			require.NoError(t, err)
			require.ErrorIs(t, entries[5-from].Reason, client.ErrUnknown)
		}
		snapshots, err := newClient(t, network, options, url).GetRounds(ctx, 5, 1)
		require.NoError(t, err)
		require.EqualValues(t, 10, snapshots[0].Header.Round)

		var incomplete *client.GapError
		_, err = newClient(t, network, options, url).GetAverage(ctx, "BTC-USD", getTime(3000), getTime(12_000))
		require.ErrorAs(t, err, &incomplete)
		require.Equal(t, []chain.Gap{{FromMs: getTime(5000).UnixMilli(), ToMs: getTime(10_000).UnixMilli(), Reason: chain.GapUnknown}},
			incomplete.Average.Gaps)

		subscription := newClient(t, network, options, url).Subscribe(ctx, 4)
		for _, expectedRound := range []uint64{4, 10} {
			snapshot, err := subscription.Next(ctx)
			require.NoError(t, err)
			require.Equal(t, expectedRound, snapshot.Header.Round)
		}
		subscription.Close()
	}
}

func TestEndpointCannotHideTheCertificateOfABase(t *testing.T) {
	t.Parallel()
	network := newRestartedNetwork(true)
	hiding, honest := newMemoryHost(newRestartedNetwork(false)), newMemoryHost(network).addLatency(time.Second)
	openClient := func(t *testing.T) *client.Client {
		return newMemoryClient(t, network, client.Options{}, hiding, hangRequest, honest)
	}
	runEach(t, pastReads, func(t *testing.T, read pastRead) { requireAuthenticPrice(t, network, openClient(t), read, 5) })
	synctest.Test(t, func(t *testing.T) {
		snapshots, err := openClient(t).GetRounds(t.Context(), 4, 3)
		require.NoError(t, err)
		require.Equal(t, network.Rounds[5], snapshots[1].WireRound())
		_, err = openClient(t).GetRound(t.Context(), 5)
		require.NoError(t, err)
		_, err = openClient(t).GetAverage(t.Context(), "BTC-USD", getTime(3000), getTime(6000))
		require.NoError(t, err)
		subscription := openClient(t).Subscribe(t.Context(), 1)
		defer subscription.Close()
		requireRoundsFrom(t, network, subscription, 1)
	})
}

func TestEndpointCannotMisstateWhichRoundsAreCertified(t *testing.T) {
	t.Parallel()
	network := newRestartedNetwork(false)
	mislabeled, promoted := newRestartedNetwork(false), newRestartedNetwork(false)
	mislabeled.Rounds[3].Certificate = network.Rounds[5].Certificate
	promoted.Rounds[5].Certificate = network.Rounds[4].Certificate
	runEach(t, pastReads, func(t *testing.T, read pastRead) {
		options := newOptionsWithCheckpoint(t, network)
		requireAuthenticPrice(t, network, newMemoryClient(t, network, options, newMemoryHost(mislabeled), newMemoryHost(network)), read, 3)
		_, err := read(t.Context(), newMemoryClient(t, network, options, newMemoryHost(promoted)), network.Rounds[5])
		require.Error(t, err)
	})
	synctest.Test(t, func(t *testing.T) {
		_, err := newMemoryClient(t, network, client.Options{}, newHostUpToRound(network, 5)).GetLatestRound(t.Context())
		require.ErrorIs(t, err, chain.ErrUncertified)
	})
}

func TestTruncationStopsHistoryUntilItIsAcknowledged(t *testing.T) {
	t.Parallel()
	network, expected := newRestartedNetwork(true), &client.TruncatedError{BaseRound: 5, Restart: 10, LostRound: 8}
	// The latest round is the first after the restart, at the checkpoint's height, or above that.
	for _, latestRound := range []uint64{10, 12, 13} {
		runEach(t, latestReads, func(t *testing.T, read latestRead) {
			var reports []*client.TruncatedError
			options, host := newOptionsWithCheckpoint(t, newNetwork(8)), newHostUpToRound(network, latestRound)
			options.OnTruncation = func(truncation *client.TruncatedError) { reports = append(reports, truncation) }
			oracle := newMemoryClient(t, network, options, host)
			if _, err := read(t, oracle); err != nil {
				require.Equal(t, expected, err)
				require.Contains(t, t.Name(), "subscription")
			}
			requireLatestRound(t, oracle, latestRound)
			require.Equal(t, []*client.TruncatedError{expected}, reports)
			require.NoError(t, oracle.Close())

			restarted := newMemoryClient(t, network, options, host)
			_, err := restarted.GetRound(t.Context(), 3)
			require.Equal(t, expected, err)
			require.ErrorContains(t, restarted.AcknowledgeTruncation(9), "expected 10")
			require.NoError(t, restarted.AcknowledgeTruncation(10))
			require.NoError(t, restarted.Close())
			_, err = newMemoryClient(t, network, options, host).GetRound(t.Context(), 8)
			require.ErrorIs(t, err, client.ErrUnknown)
		})
	}
}

func TestSubscriptionResumesAfterAnAcknowledgedTruncation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		before, network := newNetwork(8), newRestartedNetwork(true)
		host := newMemoryHost(network).overrideUntil(time.Now().Add(time.Second), newMemoryHost(before))
		oracle := newMemoryClient(t, network, client.Options{OnTruncation: func(*client.TruncatedError) {}}, host)
		subscription := oracle.Subscribe(t.Context(), 1)
		defer subscription.Close()
		requireRoundsFrom(t, before, subscription, 1)
		for range 2 {
			_, err := subscription.Next(newContext(t))
			require.Equal(t, &client.TruncatedError{BaseRound: 5, Restart: 10, LostRound: 8}, err)
		}
		require.NoError(t, oracle.AcknowledgeTruncation(10))
		requireRoundsFrom(t, network, subscription, 10)
		_, err := oracle.GetPriceAt(t.Context(), "BTC-USD", 7)
		require.ErrorIs(t, err, client.ErrUnknown, "the cached round is an orphan")
	})
}

func TestOrphansOfALaggingEndpointRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	network := newRestartedNetwork(true)
	synctest.Test(t, func(t *testing.T) {
		oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), newMemoryHost(newNetwork(8)), newMemoryHost(network))
		_, err := oracle.GetPriceAt(t.Context(), "BTC-USD", 7)
		require.ErrorIs(t, err, client.ErrUnknown)
		requireLatestRound(t, oracle, 13)
		require.Nil(t, oracle.GetTruncation())
	})
}

func TestLaterRestartHidesNoFork(t *testing.T) {
	t.Parallel()
	branch := newBranch(4, 5, 6, 7, 8, 9)
	branch.Restart(12)
	branch.AddRounds(3)
	runEach(t, latestReads, func(t *testing.T, read latestRead) {
		_, err := read(t, newMemoryClient(t, branch, newOptionsWithCheckpoint(t, newNetwork(8)), newMemoryHost(branch)))
		requireFork(t, branch, err)
	})
}

func TestOrphanIsExportedAndAudited(t *testing.T) {
	t.Parallel()
	before, network, ctx := newNetwork(8), newRestartedNetwork(true), newContext(t)
	node := startNode(t, network)
	for round := uint64(6); round <= 8; round++ {
		require.NoError(t, node.Store.PutOrphan(before.Rounds[round], before.Transcripts[round]))
	}
	oracle, options := newClient(t, network, client.Options{}, node.URL), client.Options{Genesis: network.Genesis, Now: network.Now}
	for _, round := range []uint64{6, 8} {
		bundle, err := oracle.ExportOrphan(ctx, round)
		require.NoError(t, err)
		audit, err := client.AuditBundle(options, bundle)
		require.NoError(t, err)
		require.Equal(t, []any{before.Rounds[round], true}, []any{audit.WireRound(), audit.IsOrphan})
		bundle.IsOrphan = false
		_, err = client.AuditBundle(options, bundle)
		require.ErrorIs(t, err, client.ErrUnverifiable)
	}
	_, err := oracle.ExportOrphan(ctx, 9)
	require.ErrorIs(t, err, client.ErrPruned)
	_, err = oracle.ExportOrphan(ctx, 3)
	require.ErrorContains(t, err, "no restart has dropped round 3")
}

func TestOrphanBeyondTheFirstPageIsExported(t *testing.T) {
	t.Parallel()
	before, network := newNetwork(300), newNetwork(5)
	network.Restart(400)
	network.AddRounds(1)
	node := startNode(t, network)
	for round := uint64(6); round <= 300; round++ {
		require.NoError(t, node.Store.PutOrphan(before.Rounds[round], before.Transcripts[round]))
	}
	_, err := newClient(t, network, client.Options{}, node.URL).ExportOrphan(newContext(t), 300)
	require.NoError(t, err)
}

func TestReadOfHistoryDiscoversATruncation(t *testing.T) {
	t.Parallel()
	network := newRestartedNetwork(true)
	for _, latestRound := range []uint64{10, 13} {
		runEach(t, pastReads, func(t *testing.T, read pastRead) {
			options, host := newOptionsWithCheckpoint(t, newNetwork(8)), newHostUpToRound(network, latestRound)
			options.OnTruncation = func(*client.TruncatedError) {}
			oracle := newMemoryClient(t, network, options, host.overridePath("/v1/stream", newHostUpToRound(network, 3)))
			_, err := read(t.Context(), oracle, network.Rounds[3])
			require.ErrorIs(t, err, client.ErrTruncated)
		})
	}
}

func TestGapBeforeAnUncertifiedBaseIsUnknown(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(2), newContext(t)
	network.AddRound(chaintest.Options{Round: 5})
	network.Rounds[5].Certificate = network.Restart(10)
	network.AddRounds(2)
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	_, priceErr := oracle.GetPriceAt(ctx, "BTC-USD", 3)
	_, roundErr := oracle.GetRound(ctx, 3)
	_, timeErr := oracle.GetPriceAtTime(ctx, "BTC-USD", getTime(3500))
	for _, err := range []error{priceErr, roundErr, timeErr} {
		require.Equal(t, &client.UnknownError{Round: 3}, err)
	}
	requireAuthenticPrice(t, network, oracle, pastReads["time"], 2)

	var incomplete *client.GapError
	_, err := oracle.GetAverage(ctx, "BTC-USD", getTime(2000), getTime(11_000))
	require.ErrorAs(t, err, &incomplete)
	require.Equal(t, []chain.Gap{{FromMs: getTime(3000).UnixMilli(), ToMs: getTime(10_000).UnixMilli(), Reason: chain.GapUnknown}},
		incomplete.Average.Gaps)
}

// The next committee keeps the incarnation, so the leaf of this base is not marked.
func TestUncertifiedHandoverProvesNoPrice(t *testing.T) {
	t.Parallel()
	buildNetwork := func(isBaseCertified bool) *apitest.Network {
		network := newNetwork(0)
		handover := network.HandOver(4, chaintest.NewPairs(3))
		if certificate := network.Restart(9); !isBaseCertified {
			handover.Certificate = certificate
		}
		network.Tip.Incarnation = 0
		network.AddRounds(5)
		return network
	}
	network, promoted := buildNetwork(false), buildNetwork(false)
	promoted.Rounds[4].Certificate = network.Rounds[3].Certificate
	runEach(t, pastReads, func(t *testing.T, read pastRead) {
		_, err := read(t.Context(), newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), newMemoryHost(promoted)),
			network.Rounds[4])
		require.Error(t, err)
		oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), newMemoryHost(network),
			newMemoryHost(buildNetwork(true)))
		requireAuthenticPrice(t, network, oracle, read, 4)
	})
	_, err := newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), newMemoryHost(promoted)).GetPriceHistory(t.Context(),
		"BTC-USD", 3, 4)
	require.ErrorIs(t, err, chain.ErrInvalidSignature)
	_, err = newClient(t, network, client.Options{}, startNode(t, network).URL).GetPriceAt(newContext(t), "BTC-USD", 4)
	require.ErrorIs(t, err, client.ErrUnknown)
}

// The checkpoint precedes the restart's base, and the first endpoint still has the dropped rounds.
func TestOrphansCauseNoTruncationInAClientThatHasNotReadThem(t *testing.T) {
	t.Parallel()
	network := newRestartedNetwork(true)
	network.AddRound(chaintest.Options{Round: 100})
	openClient := func(t *testing.T) *client.Client {
		return newMemoryClient(t, network, newOptionsWithCheckpoint(t, newNetwork(3)), newMemoryHost(newNetwork(8)), newMemoryHost(network))
	}
	runEach(t, latestReads, func(t *testing.T, read latestRead) {
		oracle := openClient(t)
		snapshot, err := read(t, oracle)
		require.NoError(t, err)
		require.Equal(t, *network.Tip.Header, snapshot.Header)
		require.Nil(t, oracle.GetTruncation())
	})
	runEach(t, pastReads, func(t *testing.T, read pastRead) { requireAuthenticPrice(t, network, openClient(t), read, 4) })
}

// One process has returned an orphan. The other has never seen one, and prefers an endpoint that lacks the restart's rounds.
func TestSharedCheckpointFileKeepsATruncation(t *testing.T) {
	t.Parallel()
	network := newRestartedNetwork(true)
	runEach(t, map[string][]int{"the orphan is saved first": {0, 1}, "it is saved last": {1, 0}}, func(t *testing.T, closeOrder []int) {
		options, current := newOptionsWithCheckpoint(t, newNetwork(3)), newMemoryHost(network)
		before, after := newMemoryHost(newNetwork(8)), current.overridePath("/v1/rounds/8", refuseRequest)
		options.OnTruncation = func(*client.TruncatedError) {}
		clients := []*client.Client{
			newMemoryClient(t, network, options, before, current), newMemoryClient(t, network, options, after, current),
		}
		for position, index := range closeOrder {
			_, err := clients[index].GetRound(t.Context(), []uint64{8, 13}[index])
			require.ErrorIs(t, err, []error{nil, client.ErrTruncated}[position])
			require.NoError(t, clients[index].Close())
		}
		require.Equal(t, &client.TruncatedError{BaseRound: 5, Restart: 10, LostRound: 8},
			newMemoryClient(t, network, options, current).GetTruncation())
	})
}

// newConflictingBase returns a chain that ends with another round 5 than the base of newRestartedNetwork.
func newConflictingBase() *apitest.Network {
	rival := newNetwork(4)
	rival.AddRound(newConstantPrices(chain.MinPrice))
	return rival
}

func TestUncertifiedRivalBaseIsATruncation(t *testing.T) {
	t.Parallel()
	network, expected := newRestartedNetwork(false), &client.TruncatedError{BaseRound: 4, Restart: 10, LostRound: 5}
	openClient := func(t *testing.T, host memoryHost) *client.Client {
		options := newOptionsWithCheckpoint(t, newConflictingBase())
		options.OnTruncation = func(*client.TruncatedError) {}
		return newMemoryClient(t, network, options, host)
	}
	t.Run("latest round", func(t *testing.T) {
		oracle := openClient(t, newMemoryHost(network))
		requireLatestRound(t, oracle, 13)
		require.Equal(t, expected, oracle.GetTruncation())
		require.NoError(t, oracle.AcknowledgeTruncation(10))
		_, err := oracle.GetPriceAt(newContext(t), "BTC-USD", 5)
		require.ErrorIs(t, err, client.ErrUnknown)
	})
	runEach(t, pastReads, func(t *testing.T, read pastRead) {
		oracle := openClient(t, newMemoryHost(network))
		_, err := read(newContext(t), oracle, network.Rounds[5])
		require.Error(t, err)
		requireLatestRound(t, oracle, 13)
		require.Equal(t, expected, oracle.GetTruncation())
	})
	t.Run("certified rival", func(t *testing.T) {
		_, err := openClient(t, newMemoryHost(newRestartedNetwork(true))).GetLatestRound(newContext(t))
		require.ErrorIs(t, err, client.ErrFork)
	})
	t.Run("invalid certificate", func(t *testing.T) {
		faulty := newRestartedNetwork(false)
		faulty.Rounds[5].Certificate = faulty.Rounds[4].Certificate
		_, err := openClient(t, newMemoryHost(faulty)).GetLatestRound(newContext(t))
		require.ErrorIs(t, err, client.ErrUnverifiable)
		require.NotErrorIs(t, err, client.ErrFork)
	})
}

func TestSubscriptionResumesAfterAnUncertifiedRivalBase(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		before, network := newConflictingBase(), newRestartedNetwork(false)
		host := newMemoryHost(network).overrideUntil(time.Now().Add(time.Second), newMemoryHost(before))
		oracle := newMemoryClient(t, network, client.Options{OnTruncation: func(*client.TruncatedError) {}}, host)
		subscription := oracle.Subscribe(t.Context(), 1)
		defer subscription.Close()
		requireRoundsFrom(t, before, subscription, 1)
		_, err := subscription.Next(newContext(t))
		require.Equal(t, &client.TruncatedError{BaseRound: 4, Restart: 10, LostRound: 5}, err)
		require.NoError(t, oracle.AcknowledgeTruncation(10))
		requireRoundsFrom(t, network, subscription, 10)
	})
}

func TestRunningClientFindsAForkBeforeTheBaseOfARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		followed, served := buildChain("rrrr"), buildChain("xR")
		current := newMemoryHost(followed)
		oracle := newMemoryClient(t, followed, client.Options{}, func(r *http.Request) (*http.Response, error) { return current(r) })
		for round := uint64(1); round <= 6; round++ {
			requireAuthenticPrice(t, followed, oracle, pastReads["round"], round)
		}
		current = newMemoryHost(served)
		_, err := oracle.GetLatestRound(t.Context())
		requireFork(t, served, err)
	})
}

func TestRestartFromARoundThatWasDroppedBeforeIsATruncation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options, served := newOptionsWithCheckpoint(t, buildChain("rRr")), buildChain("rrr").AddRestart(40, true)
		options.OnTruncation = func(*client.TruncatedError) {}
		oracle := newMemoryClient(t, served, options, newMemoryHost(served))
		requireLatestRound(t, oracle, 44)
		require.Equal(t, &client.TruncatedError{BaseRound: 5, Restart: 40, LostRound: 21}, oracle.GetTruncation())
	})
}
