package doctor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
)

func TestSourcesAreShownAsTheRunningValidatorSeesThem(t *testing.T) {
	loaded, err := home.Load(generateStoppedNetwork(t)[0].HomeDirectory)
	require.NoError(t, err)
	running := feed.Inspection{
		Sources: []feed.SourceStatus{{Name: "a", State: feed.StateFailed, Error: "HTTP status 503", RetryInMs: 50_000}},
		Pairs:   []feed.PairStatus{{Pair: "NEW-USD", Outcome: feed.OutcomeTooFewVendors}, {Pair: "EUR-USD", Outcome: feed.OutcomeClosed}},
	}
	ctx := t.Context()
	serveInspection(t, loaded, running)

	view, err := InspectSources(ctx, loaded, nil, false, time.Minute)
	require.NoError(t, err)
	require.Equal(t, SourceView{true, running}, view)
	require.Equal(t, []string{
		"source a is failed (HTTP status 503, next attempt in 50s)", "1 of 2 pairs have no price: NEW-USD",
	}, view.ListProblems())

	view, err = InspectSources(ctx, loaded, nil, true, time.Minute)
	require.NoError(t, err)
	require.False(t, view.IsRunningNode)
	require.Equal(t, []string{"NEW-USD", "EUR-USD"}, view.ListUnpricedPairs(), "a probe uses the running validator's pairs")
}

func TestSourcesAreNotOKWhileAPairSurvivesNoFailure(t *testing.T) {
	view := SourceView{Inspection: feed.Inspection{
		Sources: []feed.SourceStatus{{Name: "a", State: feed.StateLive}, {Name: "b", State: feed.StateLive}},
		Pairs:   []feed.PairStatus{{Pair: "BTC-USD", Estimate: chain.MinPrice, Outcome: feed.OutcomePriced, SurvivedFailures: 1}},
	}}
	require.Equal(t, SeverityOK, gradeSources(view).Severity)

	view.Pairs[0].SurvivedFailures = 0
	require.Equal(t, SeverityWarning, gradeSources(view).Severity)
	require.Contains(t, gradeSources(view).Detail, "1 of 1 pairs survive no vendor failure: BTC-USD")
}

func TestSourceWithoutBidAndAskHasAWarning(t *testing.T) {
	sources := []feed.SourceConfig{{Stream: "okx"}, {Preset: "kraken"}, {Name: "trades"}}
	view := newSourceView(&home.Home{Config: &home.Config{Feed: feed.Config{Sources: sources}}}, false, feed.Inspection{})
	require.Len(t, view.Warnings, 1)
	require.Contains(t, view.Warnings[0], `source "trades" has no bid_path`)
}

// serveInspection runs the admin socket of a validator whose last sample is running.
func serveInspection(t *testing.T, loaded *home.Home, running feed.Inspection) {
	server, err := admin.Open(admin.Options{
		HomeDirectory: loaded.Directory, Genesis: loaded.Genesis, SetApprovals: func([]*chain.Committee) {},
		InspectFeed: func() feed.Inspection { return running },
	})
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- server.Serve(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
}

func TestPricesOfAValidatorWithoutEstimatesCount(t *testing.T) {
	loaded, err := home.Load(generateStoppedNetwork(t)[0].HomeDirectory)
	require.NoError(t, err)
	serveInspection(t, loaded, feed.Inspection{Pairs: []feed.PairStatus{
		{Pair: "BTC-USD", Price: chain.MinPrice, Outcome: feed.OutcomePriced}, {Pair: "NEW-USD", Outcome: feed.OutcomeTooFewVendors},
	}})
	view, err := InspectSources(t.Context(), loaded, nil, false, time.Minute)
	require.NoError(t, err)
	require.Equal(t, []string{"NEW-USD"}, view.ListUnpricedPairs())
}
