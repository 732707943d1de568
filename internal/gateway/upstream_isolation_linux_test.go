package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
	evidence := &chain.Evidence{CommitteeHash: network.Tip.Committee.Hash(), Height: network.Tip.SealHeight()}
	for salt := range byte(2) {
		commit := network.Tip.SignCommit(chaintest.NewKey(1), checkpointRound+1, &chain.Reveal{Salt: chain.Salt{salt}})
		evidence.Commits = append(evidence.Commits, *commit)
	}
	require.NoError(t, evidence.Verify(chain.StandardVerifier{}, network.Genesis.NetworkID(), network.Tip.Committee))
	network.AddRounds(10)
	upstream := network.StartNode(t, apitest.NodeOptions{FirstRound: checkpointRound})
	require.NoError(t, upstream.Store.PutEvidence(evidence))
	gateway := newGateway(t, network, upstream.URL)
	gateway.options.CheckpointFile = checkpointFile
	gateway.start().requireHistory(checkpointRound + 1)
	gateway.stop()

	damageRound(t, gateway, 4, 10)
	status, body := waitForSuccess(gateway.start(), fmt.Sprint("/v1/rounds/", checkpointRound+5), 12*time.Second)
	assert.Equal(t, http.StatusOK, status, "the upstream has the damaged round: %s", body)
	assert.Eventually(t, func() bool {
		_, body := gateway.get("/v1/evidence")
		return bytes.Contains([]byte(body), []byte("member_index"))
	}, 3*time.Second, pollInterval, "the upstream has valid evidence against a current member")
}

func TestUpstreamThatLacksTheNextRoundIsReported(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	gateway := newGateway(t, network, network.StartNode(t, apitest.NodeOptions{FirstRound: 4}).URL).start()
	gateway.waitForResponse("/metrics", http.StatusOK, `oracle_gateway_upstream_errors_total{reason="pruned",upstream="0"}`)
}
