package main

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
)

func TestLoadChecksItsAnswers(t *testing.T) {
	network := apitest.NewNetwork(4, 3, time.Now())
	network.AddRounds(2)
	options := client.Options{
		Genesis: network.Genesis, Endpoints: []string{network.StartNode(t, apitest.NodeOptions{}).URL}, Now: network.Now,
	}
	c := config{
		options: options, duration: 100 * time.Millisecond, clientCount: 2, subscriberCount: 2,
		stalledCount: 2, readRate: 500, historyRate: 20,
	}
	var output strings.Builder
	require.NoError(t, c.run(t.Context(), &output))
	require.Contains(t, output.String(), "read total: 50, 0 errors")

	wrong := newRecord()
	wrong.add("read", time.Now(), nil, &client.Price{Pair: "BTC-USD", Round: 2})
	require.ErrorContains(t, wrong.checkAnswers(t.Context(), options, io.Discard), "an answer was")
}
