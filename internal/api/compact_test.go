package api_test

import (
	"encoding/base64"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// readPackedEvent returns the type of the next event, its decoded first data line if it has a type, and its round.
func (s eventStream) readPackedEvent(t *testing.T) (kind string, packed []byte, round schema.Round) {
	t.Helper()
	for {
		line, err := s.ReadString('\n')
		require.NoError(t, err)
		switch field, value, _ := strings.Cut(strings.TrimSpace(line), ": "); {
		case field == "event":
			kind = value
		case field == "data" && kind != "" && packed == nil:
			for _, part := range regexp.MustCompile(`[^=]+=*`).FindAllString(value, -1) {
				packed, err = base64.StdEncoding.AppendDecode(packed, []byte(part))
				require.NoError(t, err)
			}
		case field == "data":
			require.NoError(t, json.Unmarshal([]byte(value), &round))
			return kind, packed, round
		}
	}
}

func TestBinaryStreamIsLosslessAcrossAnUpgradeAHandoverAndARestart(t *testing.T) {
	t.Parallel()
	network := apitest.NewFormat1Network(4, 5, time.UnixMilli(1_800_000_000_000))
	network.AddRounds(2)
	network.IsFormat1 = false
	network.AddRounds(2)
	network.HandOver(2, []string{"NEW-USD", "T3-USD", "T2-USD", "T1-USD", "BTC-USD"})
	network.AddRound(chaintest.Options{Price: abstainBelow(3)})
	network.AddRestart(network.Tip.Header.Round+3, false)
	endpoint, err := apiclient.New(network.StartNode(t, apitest.NodeOptions{}).URL, apiclient.Options{})
	require.NoError(t, err)
	for _, from := range []uint64{1, 4, 1} {
		frames, err := endpoint.OpenStream(t.Context(), from)
		require.NoError(t, err)
		for number := from; number <= network.Tip.Header.Round; number++ {
			if expected := network.Rounds[number]; expected != nil {
				round, err := frames.ReadRound()
				require.NoError(t, err)
				require.Equal(t, expected.Encode(), round.Encode(), "round %d", number)
			}
		}
		require.NoError(t, frames.Close())
	}
}

func TestLiveStreamSendsDifferencesEvenWithACacheOfOneRound(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(4, 4000, time.UnixMilli(1_800_000_000_000))
	network.AddRounds(1)
	node := network.StartNode(t, apitest.NodeOptions{API: api.Options{Limits: api.NewValidatorLimits()}})
	pairs := network.Genesis.Committee.Pairs
	all := openStream(t, node.URL+"/v1/stream", "Accept", schema.CompactMediaType)
	hundred := openStream(t, node.URL+"/v1/stream?pairs="+strings.Join(pairs[:100], ","), "Accept", schema.CompactMediaType)
	var decoder schema.CompactDecoder
	for number := uint64(1); number <= 3; number++ {
		kind, packed, round := all.readPackedEvent(t)
		require.Equal(t, "compact", kind)
		assert.Equal(t, number > 1, packed[0] == 1, "the base flag")
		assert.Equal(t, chain.NewCertifiedHeader(network.Rounds[number]), round.CertifiedHeader)
		assert.Empty(t, round.Prices)
		results, err := decoder.DecodeResults(packed)
		require.NoError(t, err)
		assert.Equal(t, network.Rounds[number].Results, results)
		_, shared, _ := hundred.readPackedEvent(t)
		assert.Equal(t, packed, shared)
		network.AddRounds(1)
		node.Sync(t)
	}
}

func TestFewPairsGetOneMultiproofOfThoseThatAreListed(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(4, 500, time.UnixMilli(1_800_000_000_000))
	network.AddRounds(1)
	pairs := network.Genesis.Committee.Pairs
	network.HandOver(1, pairs[10:])
	network.AddRounds(1)
	url := network.StartNode(t, apitest.NodeOptions{}).URL + "/v1/stream?from=1&pairs="
	selected := []string{pairs[499], pairs[3], pairs[77]}
	stream := openStream(t, url+strings.Join(selected, ","), "Accept", schema.CompactMediaType)
	delisted := openStream(t, url+pairs[3], "Accept", schema.CompactMediaType)
	for number := uint64(1); number <= network.Tip.Header.Round; number++ {
		kind, packed, round := stream.readPackedEvent(t)
		require.Equal(t, "multiproof", kind)
		committee := network.Committees[round.CommitteeHash]
		var pairIDs []int
		var expected []chain.Result
		for _, pair := range selected {
			if index := committee.FindPair(pair); index >= 0 {
				pairIDs, expected = append(pairIDs, committee.PairID(index)), append(expected, network.Rounds[number].Results[index])
			}
		}
		var proof []chain.Hash
		for word := range slices.Chunk(packed, len(chain.Hash{})) {
			proof = append(proof, chain.Hash(word))
		}
		results, err := round.VerifyMultiproof(pairIDs, proof)
		require.NoError(t, err)
		assert.Equal(t, expected, results)

		if kind, _, round = delisted.readPackedEvent(t); number == network.Tip.Header.Round {
			assert.Empty(t, kind)
			assert.Equal(t, schema.CodeDelisted, round.Prices[0].Status)
		}
	}
}
