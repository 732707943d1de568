package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestMemberStatsIdentifyEachBehavior(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(16, 2, newNetwork(0).Now())
	for round := 1; round <= 4; round++ {
		network.AddRound(chaintest.Options{Absent: chain.Bitmap{1 << 0}, Withheld: chain.Bitmap{1 << 1},
			Price: func(member, pair int) chain.Price {
				value := map[int]float64{2: 100 * float64(round-1), 3: 100, 4: 101 * float64(round)}[member]
				if member == 5 && pair == 0 {
					return chain.NoPrice
				} else if value == 0 {
					value = 100 * float64(round)
				}
				price, _ := chain.PriceFromFloat(value)
				return price
			}})
	}
	report := getJSON[schema.StatsReport](t, network.StartNode(t, apitest.NodeOptions{}).URL+"/v1/members/stats?from=3&to=50")
	require.Equal(t, []any{uint64(3), uint64(4), 2, 2}, []any{report.From, report.To, report.RoundCount, report.TranscriptCount})
	for index, expected := range []string{
		"missed 2 withheld 0 reported 0 abstained 0 repeats 0 unchanged 0 mean 0 max 0",
		"missed 0 withheld 2 reported 0 abstained 0 repeats 0 unchanged 0 mean 0 max 0",
		"missed 0 withheld 0 reported 4 abstained 0 repeats 4 unchanged 0 mean 2917 max 3333",
		"missed 0 withheld 0 reported 4 abstained 0 repeats 0 unchanged 4 mean 7083 max 7500",
		"missed 0 withheld 0 reported 4 abstained 0 repeats 0 unchanged 0 mean 100 max 100",
		"missed 0 withheld 0 reported 2 abstained 2 repeats 0 unchanged 0 mean 0 max 0",
		"missed 0 withheld 0 reported 4 abstained 0 repeats 0 unchanged 0 mean 0 max 0",
	} {
		m := report.Members[index]
		require.Equal(t, expected, fmt.Sprintf("missed %d withheld %d reported %d abstained %d repeats %d unchanged %d mean %.0f max %.0f",
			m.MissedCommits, m.WithheldReveals, m.ReportedPrices, m.Abstentions, m.Repeats,
			m.UnchangedPrices, m.MeanDeviationBps, m.MaxDeviationBps), m.Name)
	}

	report = getJSON[schema.StatsReport](t, network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true}).URL+"/v1/members/stats")
	require.Equal(t, []int{4, 0, 4, 0}, []int{
		report.RoundCount, report.TranscriptCount, report.Members[0].MissedCommits, report.Members[6].ReportedPrices,
	})
}

func TestMemberStatsFollowKeysAcrossAHandover(t *testing.T) {
	t.Parallel()
	limits := api.NewGatewayLimits()
	limits.MaxStatsRounds = 8
	node := newEventfulNetwork().StartNode(t, apitest.NodeOptions{API: api.Options{Limits: limits}})
	roundCounts := map[string]int{}
	for _, member := range getJSON[schema.StatsReport](t, node.URL+"/v1/members/stats?from=2").Members {
		roundCounts[member.Name] = member.Rounds
	}
	require.Equal(t, map[string]int{"member-0": 3, "member-1": 3, "member-2": 5, "member-3": 5, "member-4": 2, "member-5": 2}, roundCounts)
	require.Zero(t, getJSON[schema.StatsReport](t, node.URL+"/v1/members/stats?from=5&to=7").RoundCount)
	require.EqualValues(t, 2, getJSON[schema.StatsReport](t, node.URL+"/v1/members/stats").From, "the default range fits the limit")
	require.Contains(t, getResponse(t, node.URL+"/v1/members/stats?from=1").requireError(t, http.StatusBadRequest, "bad_request").Message,
		"span 9 rounds")
}

func TestMemberStatsIncludeTranscriptsThatArriveLater(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	addPricedRound(network, 1, "9.9")
	network.HandOver(1, []string{"T4-USD", "NEW-USD", "BTC-USD"})
	for range 70 {
		network.AddRound(chaintest.Options{Price: func(member, _ int) chain.Price {
			price, _ := chain.ParsePrice([]string{"10", "10", "10", "9.9"}[member])
			return price
		}})
	}
	complete, late := network.StartNode(t, apitest.NodeOptions{}), network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true})
	for parity := range uint64(2) {
		getJSON[schema.StatsReport](t, late.URL+"/v1/members/stats")
		for number, transcript := range network.Transcripts {
			if number%2 == parity {
				require.NoError(t, late.Store.PutTranscript(transcript))
			}
		}
	}
	expected := getJSON[schema.StatsReport](t, complete.URL+"/v1/members/stats")
	require.Equal(t, 69*3, expected.Members[4].UnchangedPrices)
	require.InDelta(t, 100, expected.Members[4].MeanDeviationBps, 1e-6, "9.9 and 10 have different exponents")
	for range 2 {
		require.Equal(t, expected, getJSON[schema.StatsReport](t, late.URL+"/v1/members/stats"))
	}
}
