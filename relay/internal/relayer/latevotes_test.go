package relayer_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/latevotes"
)

func TestUpdatesAndHandoversHaveTheLateVotes(t *testing.T) {
	f := newFixture(t)
	certifyByAll := func(header *chain.Header) chain.Certificate { return f.network.Certify(header, chain.Finalize, 4) }
	f.oracle = f.network.StartNode(t, apitest.NodeOptions{API: api.Options{
		FetchCertificate: func(request latevotes.Request) chain.Certificate { return certifyByAll(request.Header) },
	}})
	handover := f.network.HandOver(10, f.network.Tip.Committee.Pairs)
	latest := f.publishRound(time.Second, "100")

	r := f.newRelayer()
	for _, header := range []*chain.Header{&handover.Header, &latest.Header} {
		r.step()
		f.mineBlock()
		transactions := must(f.node.BlockByNumber(t.Context(), nil)).Transactions()
		require.Len(t, transactions, 1)
		committee := f.network.Committees[header.CommitteeHash]
		expected := must(evm.EncodeCertificate(header, new(certifyByAll(header)), committee, evm.Options{}))
		require.True(t, bytes.Contains(transactions[0].Data(), expected), "round %d", header.Round)
	}
	f.requireRelayed(latest)
}
