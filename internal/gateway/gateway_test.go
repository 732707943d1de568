package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestFollowsHandoversAndSkippedRoundsThroughATree(t *testing.T) {
	t.Parallel()
	network := newNetwork(40)
	network.HandOver(1, chaintest.NewPairs(5))
	validator := network.StartNode(t, apitest.NodeOptions{})
	root := newGateway(t, network, validator.URL).start()
	leaf := newGateway(t, network, root.url).start()
	leaf.requireHistory(1)

	network.AddRound(chaintest.Options{Round: 60})
	network.HandOver(2, chaintest.NewPairs(2))
	network.AddRounds(1)
	validator.Sync(t)
	leaf.requireHistory(1)
	leaf.waitForResponse("/v1/rounds/59", http.StatusGone, `"next_round":60`)
	_, err := leaf.newClient("").AuditRound(t.Context(), network.Tip.Header.Round)
	require.NoError(t, err)
}

func TestAuditWaitsForTheTranscriptOfANewRound(t *testing.T) {
	t.Parallel()
	network, isReleased := newNetwork(1), make(chan struct{})
	validator := network.StartNode(t, apitest.NodeOptions{Wrap: delayRequests("transcripts=true", isReleased)})
	gateway := newGateway(t, network, validator.URL).start()
	gateway.waitForTip()
	time.AfterFunc(200*time.Millisecond, func() { close(isReleased) })
	_, err := gateway.newClient("").AuditRound(t.Context(), 1)
	require.NoError(t, err)
}

func TestBackfillRetriesUntilTheUpstreamHasTheTranscripts(t *testing.T) {
	t.Parallel()
	network := newNetwork(2 * bulkRoundCount)
	upstream := network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true})
	require.NoError(t, upstream.Store.PutTranscript(network.Transcripts[1]))
	gateway := newGateway(t, network, upstream.URL).start()
	gateway.waitForResponse("/metrics", http.StatusOK, "oracle_gateway_transcripts_total 1")
	for _, transcript := range network.Transcripts {
		require.NoError(t, upstream.Store.PutTranscript(transcript))
	}
	gateway.requireHistory(1)
}

func TestPendingCommitteeIsServedAndDoesNotDelayItsRound(t *testing.T) {
	t.Parallel()
	network, isReleased := newNetwork(0), make(chan struct{})
	pending := network.NewCommittee(1, 4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Approve: pending})
	upstream := network.StartNode(t, apitest.NodeOptions{Wrap: delayRequests("/v1/committees/", isReleased)})
	gateway := newGateway(t, network, upstream.URL).start()
	gateway.waitForTip()
	close(isReleased)
	network.AddRounds(1)
	upstream.Sync(t)
	gateway.waitForResponse("/v1/committees/"+pending.Hash().String(), http.StatusOK, "member-4")
}

func TestPausedLyingAndStoppedUpstreamsAreBypassed(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	first, second := network.StartNode(t, apitest.NodeOptions{}), network.StartNode(t, apitest.NodeOptions{})
	next := network.AddRound(chaintest.Options{})
	// Round 4 is not due yet, so round 3 is current.
	network.AdvanceClock(-time.Millisecond)
	gateway := newGateway(t, network, startFaultyUpstream(t, next), startPausedUpstream(t), first.URL, second.URL).start()
	gateway.waitForResponse("/v1/rounds/latest", http.StatusOK, `"stale":false`)
	gateway.waitForResponse("/metrics", http.StatusOK, `oracle_gateway_upstream_errors_total{reason="unverifiable",upstream="0"}`)
	gateway.waitForResponse("/v1/rounds/4", http.StatusNotFound, "not_published")

	first.Sync(t)
	gateway.requireHistory(1)
	first.Stop()
	network.AddRounds(2)
	second.Sync(t)
	gateway.requireHistory(1)
}

func TestCatchUpSurvivesTheLossOfItsUpstream(t *testing.T) {
	t.Parallel()
	network, isReleased := newNetwork(60), make(chan struct{})
	behind := network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true})
	network.AddRounds(60)
	current := network.StartNode(t, apitest.NodeOptions{Wrap: delayRequests("/v1/stream", isReleased)})
	gateway := newGateway(t, network, behind.URL, current.URL).start()
	gateway.waitForResponse("/v1/rounds/60", http.StatusOK, "")
	behind.Stop()
	close(isReleased)
	gateway.requireHistory(1)
}

func TestWipedGatewayServesNoLatestRoundUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	network, isReleased := newNetwork(2), make(chan struct{})
	behind := network.StartNode(t, apitest.NodeOptions{})
	network.AddRounds(2)
	gateway := newGateway(t, network, network.StartNode(t, apitest.NodeOptions{}).URL).start()
	gateway.waitForTip()
	gateway.stop()

	require.NoError(t, os.RemoveAll(gateway.home.DataDirectory))
	current := network.StartNode(t, apitest.NodeOptions{Wrap: delayRequests("/v1/stream", isReleased)})
	gateway.home.Config.Gateway.Upstreams = []string{behind.URL, current.URL}
	gateway.start().waitForResponse("/v1/rounds/2", http.StatusOK, "")
	status, body := gateway.get("/v1/rounds/latest")
	require.Equal(t, http.StatusServiceUnavailable, status, body)
	gateway.waitForResponse("/v1/status", http.StatusOK, `"state":"syncing"`)
	close(isReleased)
	gateway.requireHistory(1)
	gateway.waitForResponse("/v1/status", http.StatusOK, `"state":"observer"`)
}

func TestWipedGatewayServesALaggingUpstreamAsStale(t *testing.T) {
	t.Parallel()
	network := newNetwork(4)
	lagging := network.StartNode(t, apitest.NodeOptions{})
	network.AddRounds(12)
	gateway := newGateway(t, network, lagging.URL).start()
	gateway.waitForResponse("/v1/rounds/latest?min_round=4", http.StatusOK, "")
	_, body := gateway.get("/v1/rounds/latest")
	require.Contains(t, body, `"stale":true`)
	gateway.waitForResponse("/v1/rounds/16", http.StatusServiceUnavailable, "syncing")
	lagging.Sync(t)
	gateway.waitForTip()
}

func TestOldRootOfTrustNeedsACheckpointOrTheOptOut(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	network.AddRound(chaintest.Options{Round: uint64(client.DefaultMaxCheckpointAge/time.Second) + 100})
	gateway := newGateway(t, network, network.StartNode(t, apitest.NodeOptions{}).URL)
	require.ErrorIs(t, Run(t.Context(), gateway.home, gateway.options), trust.ErrCheckpointExpired)
	gateway.options.TrustExpiredCheckpoint = true
	gateway.start().waitForTip()
	gateway.stop()
	gateway.options.TrustExpiredCheckpoint = false
	gateway.start().waitForTip()
}

func TestOverdueRoundShowsTheMembersThatAnUpstreamMisses(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	validator := network.StartNode(t, apitest.NodeOptions{API: api.Options{Describe: func() api.Description {
		return api.Description{
			PublicKey: chaintest.NewKey(0).PublicKey(),
			Peers:     map[chain.MemberKey]api.Peer{chaintest.NewKey(2).PublicKey(): {IsConnected: true}},
		}
	}}})
	gateway := newGateway(t, network, validator.URL).start()
	gateway.waitForResponse("/v1/status", http.StatusOK, `"needed_weight":0,"missing_members":[]`)
	network.AdvanceClock(5 * time.Second)
	gateway.waitForResponse("/v1/status", http.StatusOK, `"needed_weight":1,"missing_members":["member-1","member-3"]`)
}

func TestRestartWithoutARecoveredUpstreamServesStale(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	validator := network.StartNode(t, apitest.NodeOptions{})
	gateway := newGateway(t, network, validator.URL).start()
	gateway.waitForTip()
	gateway.stop()

	recovered := validator.Status.Swap(&api.Status{State: api.StateSyncing})
	gateway.start().waitForResponse("/v1/rounds/latest?min_round=3", http.StatusOK, `"stale":true`)
	validator.Status.Store(recovered)
	gateway.waitForTip()

	validator.Stop()
	network.AdvanceClock(time.Minute)
	gateway.waitForResponse("/v1/rounds/latest?min_round=3", http.StatusOK, `"stale":true`)
}

func TestDamagedHistoryIsRepaired(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	network.HandOver(1, chaintest.NewPairs(5))
	lostCommittee := network.Tip.Committee.Hash().String()
	network.HandOver(2, chaintest.NewPairs(5))
	network.AddRounds(20)
	gateway := newGateway(t, network, network.StartNode(t, apitest.NodeOptions{}).URL).start()
	gateway.requireHistory(1)
	gateway.stop()

	for _, pattern := range []string{"rounds/*", "transcripts/0/?", "committees/" + lostCommittee + ".*"} {
		paths, err := filepath.Glob(filepath.Join(gateway.home.DataDirectory, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			for _, offset := range []int{0, len(content) / 2, len(content) - 1} {
				content[offset] ^= 4
			}
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	gateway.start().requireHistory(1)
	gateway.waitForResponse("/v1/committees/"+lostCommittee, http.StatusOK, "")
	gateway.waitForResponse("/metrics", http.StatusOK, "oracle_damaged_history_runs 0")
}

func TestCollectsOnlyValidEvidence(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	newEvidence := func(member, signer int) *chain.Evidence {
		evidence := &chain.Evidence{FormatVersion: chain.FormatVersion, CommitteeHash: network.Tip.Committee.Hash(),
			Height: 1, Member: member}
		for round := range uint64(2) {
			evidence.Commits = append(evidence.Commits,
				*network.Tip.SignCommit(chaintest.NewKey(signer), 1+round, &chain.Reveal{Member: member}))
		}
		return evidence
	}
	faulty, honest := network.StartNode(t, apitest.NodeOptions{}), network.StartNode(t, apitest.NodeOptions{})
	require.NoError(t, faulty.Store.PutEvidence(newEvidence(0, 1)))
	require.NoError(t, honest.Store.PutEvidence(newEvidence(1, 1)))
	gateway := newGateway(t, network, faulty.URL, honest.URL).start()
	gateway.waitForResponse("/v1/evidence", http.StatusOK, `"member_index":1`)
	stored, err := gateway.newClient("").GetEvidence(t.Context())
	require.NoError(t, err)
	require.Equal(t, []*chain.Evidence{newEvidence(1, 1)}, stored)
}

// writeCheckpoint returns the file that a client writes after it has verified the newest round of node.
func writeCheckpoint(t *testing.T, network *apitest.Network, node *apitest.Node) string {
	path := filepath.Join(t.TempDir(), "checkpoint.json")
	reader := (&testGateway{t: t, network: network, url: node.URL}).newClient(path)
	_, err := reader.GetLatestRound(t.Context())
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	return path
}

func TestStartsAfterACheckpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.HandOver(1, chaintest.NewPairs(3))
	network.AddRounds(2)
	validator := network.StartNode(t, apitest.NodeOptions{})
	checkpointRound := network.Tip.Header.Round
	gateway := newGateway(t, network, validator.URL)
	gateway.options.CheckpointFile = writeCheckpoint(t, network, validator)
	network.HandOver(2, chaintest.NewPairs(4))
	network.AddRounds(1)
	validator.Sync(t)
	gateway.start().requireHistory(checkpointRound + 1)
	gateway.waitForRounds(checkpointRound, checkpointRound)
	gateway.waitForResponse(fmt.Sprint("/v1/rounds/", checkpointRound-1), http.StatusGone, "pruned")

	// The checkpoint expires, and the stored chain does not.
	const maxAgeRounds = uint64(client.DefaultMaxCheckpointAge / time.Second)
	for _, round := range []uint64{maxAgeRounds / 2, maxAgeRounds + 100} {
		network.AddRound(chaintest.Options{Round: round})
		validator.Sync(t)
		gateway.waitForTip()
	}
	gateway.stop()
	gateway.start().requireHistory(checkpointRound + 1)

	network.AddRound(chaintest.Options{Round: 2*maxAgeRounds + 200})
	validator.Sync(t)
	gateway.waitForResponse("/v1/status", http.StatusOK, "root of trust has expired")
	gateway.stop()
	gateway.options.TrustExpiredCheckpoint = true
	gateway.start().waitForTip()
	gateway.stop()
	gateway.options.TrustExpiredCheckpoint = false
	gateway.start().requireHistory(checkpointRound + 1)
	gateway.stop()
	require.NoError(t, os.RemoveAll(gateway.home.DataDirectory))
	require.ErrorIs(t, Run(t.Context(), gateway.home, gateway.options), trust.ErrCheckpointExpired)
}

func TestClientFollowsAHandoverAtAGatewayFromTheSameCheckpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.HandOver(1, chaintest.NewPairs(3))
	validator := network.StartNode(t, apitest.NodeOptions{})
	gateway := newGateway(t, network, validator.URL)
	gateway.options.CheckpointFile = writeCheckpoint(t, network, validator)
	reader := gateway.newClient(writeCheckpoint(t, network, validator))
	network.HandOver(2, chaintest.NewPairs(3))
	network.AddRounds(1)
	validator.Sync(t)
	gateway.start().waitForTip()
	_, err := reader.GetPrice(t.Context(), "BTC-USD")
	require.NoError(t, err)
}

func TestCheckpointPinsAnExistingStore(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	fork := apitest.NewNetwork(4, 3, network.Now())
	fork.AddRound(chaintest.Options{Round: 2})
	network.AddRounds(3)
	gateway := newGateway(t, network, network.StartNode(t, apitest.NodeOptions{}).URL).start()
	gateway.waitForTip()
	require.ErrorIs(t, Run(t.Context(), gateway.home, gateway.options), store.ErrLocked)
	gateway.stop()
	gateway.options.CheckpointFile = writeCheckpoint(t, fork, fork.StartNode(t, apitest.NodeOptions{}))
	require.ErrorContains(t, Run(t.Context(), gateway.home, gateway.options), "contradicts checkpoint file")
}

func TestOldStoreDoesNotCatchUpUnderLongRetiredKeys(t *testing.T) {
	t.Parallel()
	for _, hasRetired := range []bool{false, true} {
		network := newNetwork(1)
		validator := network.StartNode(t, apitest.NodeOptions{})
		gateway := newGateway(t, network, validator.URL).start()
		gateway.waitForTip()
		gateway.stop()
		if hasRetired {
			network.HandOver(1, chaintest.NewPairs(3))
		}
		network.AddRound(chaintest.Options{Round: uint64(client.DefaultMaxCheckpointAge/time.Second) + 1000})
		validator.Sync(t)
		gateway.options.CheckpointFile = filepath.Join(t.TempDir(), "checkpoint.json")
		reader, err := client.New(client.Options{
			Genesis: network.Genesis, Endpoints: []string{validator.URL}, Now: network.Now, RequestTimeout: testTimeout,
			CheckpointFile: gateway.options.CheckpointFile, TrustExpiredCheckpoint: true,
		})
		require.NoError(t, err)
		_, err = reader.GetLatestRound(t.Context())
		require.NoError(t, errors.Join(err, reader.Close()))
		if hasRetired {
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			err := Run(ctx, gateway.home, gateway.options)
			cancel()
			require.ErrorIs(t, err, trust.ErrCheckpointExpired)
			require.ErrorContains(t, err, "committee retired")
			gateway.options.TrustExpiredCheckpoint = true
		}
		gateway.start().requireHistory(1)
	}
}

func TestFailedStoreWriteStopsTheGateway(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	gateway := newGateway(t, network)
	gateway.home.Config.Gateway.Upstreams = []string{network.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_ = os.RemoveAll(filepath.Join(gateway.home.DataDirectory, "rounds"))
			next.ServeHTTP(w, r)
		})
	}}).URL}
	require.ErrorIs(t, Run(t.Context(), gateway.home, gateway.options), historysync.ErrStoreWrite)
}
