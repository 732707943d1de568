package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/releasedlogs"
)

type releasedDisks = [releasedlogs.MemberCount]releasedlogs.Disk

// newUpgradedNetwork returns stopped members with disks, half a period after round 2 was due.
func newUpgradedNetwork(t *testing.T, disks releasedDisks) *diskNetwork {
	n := newStoppedNetwork(t, releasedlogs.NewGenesis())
	n.now.Wall = time.UnixMilli(n.genesis.SampleTimeMs(2)).Add(period / 2)
	for _, disk := range disks {
		n.nodes = append(n.nodes, &diskNode{rounds: disk.Rounds, log: disk.Log})
	}
	return n
}

// listCertifiableHashes returns the stored rounds of disks, and the blocks that the logged votes can certify.
func listCertifiableHashes(disks releasedDisks) (stored, logged []chain.Hash) {
	const quorumCount = 3
	voteCounts := map[chain.Vote]int{}
	for _, disk := range disks {
		for _, round := range disk.Rounds {
			stored = append(stored, round.Header.Hash())
		}
		for _, vote := range disk.ListDecisiveVotes() {
			if voteCounts[vote]++; voteCounts[vote] == quorumCount {
				logged = append(logged, vote.BlockHash)
			}
		}
	}
	return stored, logged
}

// All members stop after one of the writes, and all or a bare quorum start on today's code. The absent one returns later.
func TestUpgradeAfterEachWriteKeepsEveryCertifiableRound(t *testing.T) {
	for _, release := range releasedlogs.Releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			unstoredCount := 0
			for index, disks := range releasedlogs.ReadDisks(t, release) {
				stored, logged := listCertifiableHashes(disks)
				for _, absent := range []int{-1, index % releasedlogs.MemberCount} {
					t.Run(fmt.Sprintf("write %d without member %d", index, absent), func(t *testing.T) {
						requireUpgrade(t, newUpgradedNetwork(t, disks), absent, slices.Concat(stored, logged))
					})
				}
				if len(logged) > 0 && !slices.Contains(stored, logged[0]) {
					unstoredCount++
				}
			}
			require.Positive(t, unstoredCount, "no write leaves a round that only the logs hold")
		})
	}
}

// requireUpgrade requires the first due round in format 2, on a chain that has the headers with hashes.
func requireUpgrade(t *testing.T, n *diskNetwork, absent int, hashes []chain.Hash) {
	started := slices.DeleteFunc([]int{0, 1, 2, 3}, func(id int) bool { return id == absent })
	n.startNodes(started...)
	n.runFor(period/2 + time.Second)
	if absent >= 0 {
		n.startNodes(absent)
		n.runFor(time.Second)
	}

	for id, node := range n.nodes {
		require.NotEmpty(t, node.rounds, "node %d: %s", id, n.getWaitReason(id))
		newest := node.rounds[len(node.rounds)-1]
		require.EqualValues(t, 3, newest.Header.Round, "node %d: %s", id, n.getWaitReason(id))
		require.EqualValues(t, chain.FormatVersion, newest.Header.FormatVersion)
		require.True(t, newest.IsCertified() && newest.Results[0].IsPriced())
		for _, hash := range hashes {
			require.True(t, slices.ContainsFunc(node.rounds, func(round *chain.Round) bool { return round.Header.Hash() == hash }),
				"node %d lacks header %s", id, hash)
		}
	}
	require.NoError(t, n.findFork())
	require.NoError(t, n.findEquivocation())
}

// The first start replaces the log of format 1, so a second one has only the new records.
func TestMigratedBallotSurvivesAnotherStart(t *testing.T) {
	for _, disks := range releasedlogs.ReadDisks(t, "9cdf2d5") {
		n := newUpgradedNetwork(t, disks)
		for id := range n.nodes {
			n.startNodes(id)
			n.runStep(linkDelay)
			n.stopNodes(id)
		}
		requireUpgrade(t, n, -1, slices.Concat(listCertifiableHashes(disks)))
	}
}
