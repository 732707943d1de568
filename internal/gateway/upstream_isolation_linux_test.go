package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func getPeakResidentMiB(t *testing.T) int64 {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Maxrss >> 10
}

// It is not parallel, because it reads the peak resident memory of the process.
func TestForkListOfAnUpstreamUsesBoundedMemory(t *testing.T) {
	const softLimitMiB = 739
	network := newNetwork(3)
	body := append(append([]byte(`{"forks":[`), bytes.Repeat([]byte("0,"), 2<<20-32)...), "0]}"...)
	dishonest := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/forks" {
			_, _ = w.Write(body)
		} else {
			http.Error(w, `{"error":{"code":"fork","message":""}}`, http.StatusServiceUnavailable)
		}
	})
	honest, initialMiB := network.StartNode(t, apitest.NodeOptions{}), getPeakResidentMiB(t)
	gateway := newGateway(t, network, honest.URL, dishonest).start()
	gateway.waitForTip()
	var maxDelay time.Duration
	for range 20 {
		time.Sleep(time.Second)
		network.AddRounds(1)
		start := time.Now()
		honest.Sync(t)
		gateway.waitForTip()
		maxDelay = max(maxDelay, time.Since(start))
	}
	require.Less(t, getPeakResidentMiB(t)-initialMiB, int64(softLimitMiB),
		"growth of the peak resident memory in MiB; the slowest round took %s", maxDelay)
}

func TestRepairAndEvidenceFromAnUpstreamThatStartedAtACheckpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.HandOver(1, chaintest.NewPairs(3))
	network.AddRounds(2)
	checkpointRound := network.Tip.Header.Round
	checkpointFile := writeCheckpoint(t, network, network.StartNode(t, apitest.NodeOptions{}))
	evidence := &chain.Evidence{FormatVersion: chain.FormatVersion, CommitteeHash: network.Tip.Committee.Hash(),
		Height: network.Tip.SealHeight()}
	for salt := range byte(2) {
		commit := network.Tip.SignCommit(chaintest.NewKey(1), checkpointRound+1, &chain.Reveal{Salt: chain.Salt{salt}})
		evidence.Commits = append(evidence.Commits, *commit)
	}
	require.NoError(t, evidence.Verify(chain.StandardVerifier{}, network.Genesis.NetworkID(), network.Tip.Committee))
	network.AddRounds(10)
	gateway := newGateway(t, network, network.StartNode(t, apitest.NodeOptions{FirstRound: checkpointRound}).URL)
	gateway.options.CheckpointFile = checkpointFile
	gateway.start().requireHistory(checkpointRound + 1)
	gateway.stop()

	// The first request of each kind must suffice.
	var repairCount, evidenceCount atomic.Int32
	damagedRound := checkpointRound + 5
	upstream := network.StartNode(t, apitest.NodeOptions{FirstRound: checkpointRound, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			isRepair := r.URL.Query().Get("from") == fmt.Sprint(damagedRound)
			if isRepair && repairCount.Add(1) > 1 || r.URL.Path == "/v1/evidence" && evidenceCount.Add(1) > 1 {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			next.ServeHTTP(w, r)
		})
	}})
	require.NoError(t, upstream.Store.PutEvidence(evidence))
	gateway.home.Config.Gateway.Upstreams = []string{upstream.URL}
	damageRound(t, gateway, 5, 11)
	gateway.start().waitForRounds(damagedRound, damagedRound)
	require.Positive(t, repairCount.Load())
	gateway.waitForResponse("/v1/evidence", http.StatusOK, "member_index")
}

func TestUpstreamThatLacksTheNextRoundIsReported(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	gateway := newGateway(t, network, network.StartNode(t, apitest.NodeOptions{FirstRound: 4}).URL).start()
	gateway.waitForResponse("/metrics", http.StatusOK, `oracle_gateway_upstream_errors_total{reason="pruned",upstream="0"}`)
}
