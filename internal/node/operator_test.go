package node

import (
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestExpiredGenesisNeedsTheOptOut(t *testing.T) {
	f := newMemberFixture(t, chaintest.NewBuilder(4, 3, time.Now().Add(-client.DefaultMaxCheckpointAge-time.Hour).UnixMilli()), 0)
	options := Options{Logger: slog.New(slog.DiscardHandler), Dial: refuseDial}
	require.ErrorIs(t, Run(t.Context(), f.home, options), trust.ErrCheckpointExpired)
	options.TrustExpiredCheckpoint = true
	defer f.runInBackground(options)()
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, "syncing")
}

func TestForkOfTheReplicaIsKeptAcrossARestart(t *testing.T) {
	f := newFixture(t)
	f.start()
	own := f.publishRounds(1)[0]
	other, _ := chaintest.NewBuilder(4, 3, f.home.Genesis.GenesisTimeMs).Extend(chaintest.Options{Round: 2})
	f.machine.emit(&replica.Output{Forks: []replica.Fork{{Own: own, Other: other}}})
	f.waitForMetric("oracle_forks 1")
	f.shutDown()
	f.start()
	f.waitForResponse(f.home.Config.API.Listen, "/v1/forks", http.StatusOK, other.Header.Hash().String())
}

func TestDuplicateNeedsReportsOfOverAThirdOfTheWeight(t *testing.T) {
	committee := chaintest.NewBuilder(6, 1, 1).Tip.Genesis.Committee
	measure := func(reports ...p2p.DuplicateReport) []any {
		peers := map[chain.MemberKey]p2p.PeerStatus{}
		for index := range reports {
			peers[committee.Members[1+index].PublicKey] = p2p.PeerStatus{Duplicate: &reports[index]}
		}
		result := measureConnectivity(committee, committee.Members[0].PublicKey, peers)
		return []any{result.isDuplicate, result.duplicateAddress}
	}
	refusal, notice := p2p.DuplicateReport{IsRefused: true, Address: "a:1"}, p2p.DuplicateReport{Address: "b:1"}
	require.Equal(t, []any{false, ""}, measure(refusal, refusal))
	require.Equal(t, []any{false, "a:1"}, measure(refusal, refusal, notice))
	require.Equal(t, []any{true, "a:1"}, measure(refusal, refusal, refusal))
}
