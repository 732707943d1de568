package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
)

func TestStatisticsOfTooManyRoundsAreNoUnavailability(t *testing.T) {
	t.Parallel()
	network, limits := newNetwork(5), api.NewValidatorLimits()
	limits.MaxStatsRounds = 3
	limited := network.StartNode(t, apitest.NodeOptions{API: api.Options{Limits: limits}}).URL

	_, err := newClient(t, network, client.Options{}, limited).GetMemberStats(newContext(t), 1, 0)
	require.ErrorContains(t, err, "span 5 rounds, the limit is 3: use from=3 or later")
	require.NotErrorIs(t, err, client.ErrUnavailable)

	report, err := newClient(t, network, client.Options{}, limited, startNode(t, network).URL).GetMemberStats(newContext(t), 1, 0)
	require.NoError(t, err)
	require.Equal(t, 5, report.RoundCount)
}
