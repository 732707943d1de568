package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOldDisksOnAQuorumRaiseTheAlarmOnTheIntactValidators(t *testing.T) {
	t.Parallel()
	c, all := newCluster(t, 7, 0), []int{0, 1, 2, 3, 4, 5, 6}
	restored, intact := all[:5], all[5:]
	c.start(all...)
	c.requireProgress(all...)
	c.kill(all...)
	for _, id := range restored {
		directory := c.Manifest.Nodes[id].DataDirectory
		require.NoError(t, os.CopyFS(directory+".old", os.DirFS(directory)))
	}
	c.start(all...)
	c.requireProgress(all...)
	c.requireProgress(all...)
	c.kill(all...)
	for _, id := range restored {
		directory := c.Manifest.Nodes[id].DataDirectory
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(directory+".old", directory))
	}
	c.start(restored...)
	clear(c.hashes)
	c.requireProgress(restored...)

	c.start(intact...)
	for _, id := range intact {
		reader := c.newClient(id)
		require.Eventually(t, func() bool {
			status, err := reader.GetStatus(t.Context())
			return err == nil && status.ForkRound != 0
		}, testTimeout, pollInterval, "node %d raises no fork alarm", id)
		log, err := os.ReadFile(c.Manifest.Nodes[id].LogFile)
		require.NoError(t, err)
		require.Regexp(t, "ERROR.*fork", string(log))
	}
}
