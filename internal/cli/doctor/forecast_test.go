package doctor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestForecastFollowsTheStoredHistoryAndTheRetention(t *testing.T) {
	builder := chaintest.NewBuilder(4, 400, 1)
	e := &examination{home: &home.Home{DataDirectory: t.TempDir(), Genesis: builder.Tip.Genesis, Config: home.NewConfig(home.RoleGateway)}}
	requireForecast := func(freeBytes uint64, expectedPattern string, isExpectedFullSoon bool) {
		t.Helper()
		forecast, isFullSoon := e.forecastDiskUse(freeBytes)
		require.Regexp(t, expectedPattern, forecast)
		require.Equal(t, isExpectedFullSoon, isFullSoon, forecast)
	}
	requireForecast(1e9, "no round is stored yet", false)

	history, err := store.Open(e.home.DataDirectory, e.home.NewStoreOptions(nil, nil))
	require.NoError(t, err)
	defer history.Close()
	storeRound := func(number uint64) {
		round, transcript := builder.Extend(chaintest.Options{Round: number})
		require.NoError(t, history.PutTranscript(transcript))
		require.NoError(t, history.Append(round))
	}
	// A round and its transcript take 23.7 KB, which is 2 GB a day.
	storeRound(1)
	requireForecast(10e9, `enough for over 4\.\d days`, false)

	storeRound(1000)
	require.NoError(t, history.Compact(t.Context()))
	requireForecast(10e9, `full in about \d\.\d days`, true)
	requireForecast(100e9, `full in about \d\d\.\d days`, false)
	require.NoError(t, e.home.Config.Storage.RoundRetention.UnmarshalText([]byte("2d")))
	requireForecast(10e9, `full in about \d{4}\.\d days`, false)
	requireForecast(1e12, "enough for 100 years", false)
}
