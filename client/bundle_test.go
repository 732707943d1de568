package client_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// exportBundles returns a network with handovers in rounds 4 and 8, and the bundle of each round.
func exportBundles(t testing.TB) (*apitest.Network, map[uint64][]byte) {
	network, bundles := newNetwork(0), map[uint64][]byte{}
	network.HandOver(4, chaintest.NewPairs(2))
	network.HandOver(8, chaintest.NewPairs(4))
	network.AddRound(chaintest.Options{Round: 12, Withheld: chain.Bitmap{1}})
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	for number := range network.Rounds {
		bundle, err := oracle.ExportBundle(t.Context(), number)
		require.NoError(t, err)
		bundles[number], err = json.Marshal(bundle)
		require.NoError(t, err)
	}
	return network, bundles
}

func TestBundlesAuditOfflineAndDetectTampering(t *testing.T) {
	t.Parallel()
	network, bundles := exportBundles(t)
	auditBundle := func(number uint64, edit func(*client.Bundle)) (*client.Audit, error) {
		var bundle client.Bundle
		require.NoError(t, chain.UnmarshalStrict(bundles[number], &bundle))
		edit(&bundle)
		return client.AuditBundle(client.Options{Genesis: network.Genesis, Now: network.Now}, &bundle)
	}
	for number, round := range network.Rounds {
		audit, err := auditBundle(number, func(bundle *client.Bundle) { require.Len(t, bundle.Handovers, 2) })
		require.NoError(t, err)
		require.Equal(t, round, audit.WireRound())
	}
	for reason, edit := range map[string]func(*client.Bundle){
		"format_version":           func(b *client.Bundle) { b.FormatVersion = 3 },
		"results_root":             func(b *client.Bundle) { b.Round.Prices[0].Low-- },
		"prices[0].pair":           func(b *client.Bundle) { b.Round.Prices[0].Pair = "T1-USD" },
		"does not open its commit": func(b *client.Bundle) { b.Transcript.Reveals[0].Prices[0]++ },
		"transcript has 2 reveals": func(b *client.Bundle) { b.Transcript.Reveals = b.Transcript.Reveals[1:] },
		"reveals[0].commit":        func(b *client.Bundle) { b.Transcript.Reveals[0].Commit[0]++ },
		"does not extend":          func(b *client.Bundle) { b.Parent.TimestampMs++ },
		"no handover leads":        func(b *client.Bundle) { b.Handovers = b.Handovers[1:] },
		"lacks committee":          func(b *client.Bundle) { b.Committees[0] = nil },
	} {
		_, err := auditBundle(12, edit)
		require.ErrorContains(t, err, reason)
	}
	_, err := auditBundle(2, func(b *client.Bundle) { b.AnchorProof.Path[0][0]++ })
	require.ErrorContains(t, err, "history_root")
	_, err = auditBundle(2, func(b *client.Bundle) { b.FormatVersion, b.Anchor, b.AnchorProof = 1, nil, nil })
	require.NoError(t, err, "a bundle of version 1 has no anchor")
}

func TestAuditDetectsACertifiedButMiscomputedRound(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	round := network.Rounds[1]
	alterPrice(round)
	round.Header.ResultsRoot = chain.NewResultTree(round.Header.FormatVersion, network.Genesis.Committee, round.Results).Root()
	round.Certificate = network.Certify(&round.Header, chain.Finalize, 4)
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	_, err := oracle.GetRound(t.Context(), 1)
	require.NoError(t, err)
	_, err = oracle.AuditRound(t.Context(), 1)
	require.ErrorContains(t, err, "its commits and reveals give")
}

func FuzzAuditBundle(f *testing.F) {
	network, bundles := exportBundles(f)
	f.Add(bundles[1])
	f.Add(bundles[5])
	f.Fuzz(func(t *testing.T, data []byte) {
		var bundle client.Bundle
		if json.Unmarshal(data, &bundle) != nil {
			return
		}
		if audit, err := client.AuditBundle(client.Options{Genesis: network.Genesis, Now: network.Now}, &bundle); err == nil {
			require.Equal(t, network.Rounds[audit.Header.Round], audit.WireRound())
		}
	})
}

func TestBundleWithoutEarlyHandoversNeedsACheckpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(3)
	round := network.Tip.Header.Round
	options := newOptionsWithCheckpoint(t, network)
	recent := network.StartNode(t, apitest.NodeOptions{FirstRound: round - 1})
	bundle, err := newClient(t, network, options, recent.URL).ExportBundle(newContext(t), round)
	require.NoError(t, err)

	auditOptions := client.Options{Genesis: network.Genesis, Now: network.Now}
	_, err = client.AuditBundle(auditOptions, bundle)
	require.ErrorContains(t, err, "audit it with a checkpoint")
	auditOptions.CheckpointFile = options.CheckpointFile
	_, err = client.AuditBundle(auditOptions, bundle)
	require.NoError(t, err)
}

func TestRetiredKeysCannotForgeABundle(t *testing.T) {
	t.Parallel()
	network, options := newRotatedNetwork(t)
	options.Genesis, options.Now = network.Genesis, network.Now
	online := options
	online.Endpoints = []string{startNode(t, network).URL}
	for exporter, expectedErr := range map[*apitest.Network]error{newForgedFirstTerm(): client.ErrUnverifiable, newNetwork(1): nil} {
		bundle, err := newClient(t, exporter, client.Options{}, startNode(t, exporter).URL).ExportBundle(newContext(t), 1)
		require.NoError(t, err)
		_, err = client.AuditBundle(options, bundle)
		require.ErrorIs(t, err, client.ErrUnverifiable)
		require.ErrorContains(t, err, "--url")
		_, err = client.AuditBundle(online, bundle)
		require.ErrorIs(t, err, expectedErr)
	}

	bundle, err := newClient(t, network, options, online.Endpoints...).ExportBundle(newContext(t), 1)
	require.NoError(t, err)
	_, err = client.AuditBundle(options, bundle)
	require.NoError(t, err, "the anchor of a new export is certified by the current committee")
}
