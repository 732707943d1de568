package test

import (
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
			for _, price := range round.Prices {
				require.Equal(c.t, schema.StatusPriced, price.Status, "%s in round %d: %+v", price.Pair, number, price)
			}
		}
	})
}
