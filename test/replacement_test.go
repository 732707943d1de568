package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
)

// handOver has the approvers replace previous by the members, and waits until all of those are counted.
func (c *cluster) handOver(previous *chain.Committee, approverIDs, memberIDs []int) *chain.Committee {
	next := c.approveMembers(previous, approverIDs, memberIDs)
	c.requireProgress(memberIDs...)
	return next
}

func (c *cluster) approveMembers(previous *chain.Committee, approverIDs, memberIDs []int) *chain.Committee {
	document := previous.CommitteeDocument
	document.PreviousHash, document.ExpiryRound, document.Members = previous.Hash(), 10_000, nil
	for _, id := range memberIDs {
		member := c.Members[id]
		member.Weight = 1
		document.Members = append(document.Members, member)
	}
	next, err := chain.NewCommittee(document)
	require.NoError(c.t, err)
	for _, id := range approverIDs {
		_, err := admin.NewClient(c.Manifest.Nodes[id].HomeDirectory).Approve(c.t.Context(), next)
		require.NoError(c.t, err)
	}
	return next
}

func (c *cluster) setSeed(id, seedID int) {
	directory := c.Manifest.Nodes[id].HomeDirectory
	config, err := home.ReadConfig(directory)
	require.NoError(c.t, err)
	config.Peer.Seeds = []string{filepath.Join(c.Manifest.Nodes[seedID].HomeDirectory, "member.json")}
	require.NoError(c.t, home.WriteConfig(directory, config))
}

// saveCheckpoint returns a new checkpoint file at the newest round of node id, and that round.
func (c *cluster) saveCheckpoint(id int) (path string, round uint64) {
	path = filepath.Join(c.t.TempDir(), "checkpoint.json")
	reader, err := client.New(client.Options{Genesis: c.Genesis, Endpoints: []string{c.Manifest.Nodes[id].APIURL}, CheckpointFile: path})
	require.NoError(c.t, err)
	latest, err := reader.GetLatestRound(c.t.Context())
	require.NoError(c.t, err)
	require.NoError(c.t, reader.Close())
	return path, latest.Header.Round
}

func TestChangeWhoseNewMembersStopIsScheduledAgainAfterTheirReturn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 2, func(spec *devnet.Spec) { spec.EpochRounds = 12 })
	current, newMembers, proposed := []int{0, 1, 2, 3}, []int{4, 5}, []int{2, 3, 4, 5}
	c.start(0, 1, 2, 3, 4, 5)
	c.requireProgress(current...)
	next := c.approveMembers(c.Genesis.Committee, current, proposed)
	var activationRound uint64
	require.Eventually(t, func() bool {
		activationRound = c.getAdminStatus().ActivationRound
		return activationRound != 0
	}, testTimeout, recordInterval)
	c.kill(newMembers...)

	header := c.readUntil(0, "the planned activation", func(snapshot *client.Snapshot) bool {
		return snapshot.Header.Round >= activationRound
	}).Header
	require.Equal(t, c.Genesis.Committee.Hash(), header.CommitteeHash)
	require.Zero(t, header.PendingCommitteeHash)
	c.start(newMembers...)
	require.Equal(t, next.Hash(), c.requireProgress(proposed...).Header.CommitteeHash)
}

func TestEmptyNodesJoinAfterTheWholeGenesisCommitteeHasStopped(t *testing.T) {
	t.Parallel()
	const observer, checkpointObserver = 8, 9
	c, first, second, third := newCluster(t, 4, 6), []int{0, 1, 2, 3}, []int{2, 3, 4, 5}, []int{4, 5, 6, 7}
	c.start(0, 1, 2, 3, 4, 5, 6, 7)
	c.requireProgress(first...)
	c.handOver(c.handOver(c.Genesis.Committee, first, second), second, third)
	for _, id := range first {
		c.waitForState(id, "retired")
	}
	c.kill(first...)

	// A wiped member needs no seed, because the other members dial it.
	c.kill(4)
	c.removeDataDirectory(4)
	c.start(4)
	c.requireProgress(third...)

	c.setSeed(observer, 5)
	c.start(observer)
	c.waitForState(observer, "observer")
	latestRound := c.requireProgress(third...).Header.Round
	c.readUntil(observer, "the newest round", func(snapshot *client.Snapshot) bool { return snapshot.Header.Round > latestRound })

	path, checkpointRound := c.saveCheckpoint(5)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	c.kill(7)
	c.removeDataDirectory(7)
	c.setSeed(checkpointObserver, 5)
	for id, state := range map[int]string{7: "active", checkpointObserver: "observer"} {
		node := &c.Manifest.Nodes[id]
		node.Command = append(node.Command, "--checkpoint", path)
		c.start(id)
		c.waitForState(id, state)
	}
	// Member 7 is now needed for a quorum.
	c.kill(6)
	latest := c.readUntil(5, "a round without member 6", func(snapshot *client.Snapshot) bool {
		return snapshot.Header.Round > checkpointRound && !snapshot.Header.Sealed.Has(2) && snapshot.Header.Counted.Has(3)
	})
	for _, id := range []int{7, checkpointObserver} {
		readerPath := filepath.Join(t.TempDir(), "checkpoint.json")
		require.NoError(t, os.WriteFile(readerPath, content, 0o600))
		reader, err := client.New(client.Options{
			Genesis: c.Genesis, Endpoints: []string{c.Manifest.Nodes[id].APIURL}, CheckpointFile: readerPath,
		})
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			served, err := reader.GetRound(t.Context(), latest.Header.Round)
			return err == nil && served.Header.Hash() == latest.Header.Hash()
		}, testTimeout, pollInterval, "node %d", id)
		_, err = reader.GetRound(t.Context(), checkpointRound-1)
		require.ErrorIs(t, err, client.ErrPruned, "node %d", id)
		require.NoError(t, reader.Close())
	}
	c.requireNoEvidence(4, 5)

	// A client with only the genesis file needs the handovers before the checkpoint, and the leaves that prove them.
	for _, id := range []int{7, checkpointObserver} {
		reader := c.newClient(id)
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			served, err := reader.GetRound(t.Context(), latest.Header.Round)
			require.NoError(collect, err)
			require.Equal(collect, latest.Header.Hash(), served.Header.Hash())
		}, testTimeout, pollInterval, "node %d", id)
		c.saveCheckpoint(id)
	}
}
