package test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/home"
)

func (c *cluster) moveToSparePort(id int) {
	directory := c.Manifest.Nodes[id].HomeDirectory
	config, err := home.ReadConfig(directory)
	require.NoError(c.t, err)
	config.Peer.Listen = fmt.Sprintf("%s:%d", devnet.LoopbackHost, c.sparePort)
	config.Peer.AdvertisedAddress = config.Peer.Listen
	require.NoError(c.t, home.WriteConfig(directory, config))
}

// Each operator acts as soon as the previous one has started its process, so only `ok-to-stop` paces them.
func TestRollingRestartAndHostMoveLoseNoRoundAndNoPrice(t *testing.T) {
	skipUnlessDeadlinesAreChecked(t)
	t.Parallel()
	runSeeds(t, func(c *cluster, all []int, random *rand.Rand) {
		firstRound := c.readUntil(0, "a round in which all members price all pairs", func(snapshot *client.Snapshot) bool {
			return !slices.ContainsFunc(snapshot.WireRound().Results, func(result chain.Result) bool {
				return result.CountedWeight < uint64(len(all))
			})
		}).Header.Round
		movedID := random.IntN(len(all))
		for _, id := range random.Perm(len(all)) {
			output, err := c.runCommand(id, "ok-to-stop", "--wait", testTimeout.String())
			require.NoError(c.t, err, output)
			c.waitForRandomStep(random, id, c.getNextRound())
			c.stop(id)
			c.t.Logf("stopped node %d before round %d", id, c.getNextRound())
			if id == movedID {
				c.backUpHomes(id)()
				c.moveToSparePort(id)
			}
			c.start(id)
		}

		for number := c.requireProgress(all...).Header.Round; number >= firstRound; number-- {
			round, code := c.waitForAnswer(0, number)
			require.NotNil(c.t, round, "round %d is %s", number, code)
			for pair, price := range round.Prices {
				if price.Status != schema.StatusPriced {
					c.t.Fatalf("%s in round %d is %s; reports by member: %v",
						price.Pair, number, price.Reason, c.describeReports(number, pair))
				}
			}
		}
	})
}

// describeReports returns the estimate and bounds of each counted member for the pair with that index.
func (c *cluster) describeReports(number uint64, pair int) map[int]string {
	response, err := c.recorder.httpClient.Get(fmt.Sprintf("%s/v1/rounds/%d/reveals", c.Manifest.Nodes[0].APIURL, number))
	require.NoError(c.t, err)
	defer response.Body.Close()
	var transcript schema.Transcript
	require.NoError(c.t, json.NewDecoder(response.Body).Decode(&transcript))
	reports := map[int]string{}
	for _, reveal := range transcript.Reveals {
		reports[reveal.Member] = fmt.Sprint(reveal.Prices[pair], reveal.Bounds[pair])
	}
	return reports
}
