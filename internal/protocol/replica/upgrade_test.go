package replica_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// The files hold each write of four members of a release, in order.
//   - 0fe89c5: round 1. The seal has locks and a failed view, and member 3 is silent at the price height.
//   - 9cdf2d5: round 1, which a complete block decides, and round 2, in which member 3 withholds its reveal
//     and the finalize votes of view 0 are lost. journal/scripts/record-log-writes_test.go.txt has recorded it.
var recordedReleases = []string{"0fe89c5", "9cdf2d5"}

const recordedMemberCount = 4

// readRecordedDisks returns the disks of all members after each write of release.
func readRecordedDisks(t *testing.T, release string) (states [][recordedMemberCount]diskNode) {
	content, err := os.ReadFile("testdata/log-writes-" + release + ".jsonl")
	require.NoError(t, err)

	var disks [recordedMemberCount]diskNode
	for line := range bytes.Lines(content) {
		var write struct {
			Member        int
			Round         []byte
			IsReplacement bool `json:"is_replacement"`
			Records       [][]byte
		}
		require.NoError(t, json.Unmarshal(line, &write))
		disk := &disks[write.Member]
		if write.Round != nil {
			round, err := chain.DecodeRound(write.Round)
			require.NoError(t, err)
			disk.rounds = append(slices.Clip(disk.rounds), round)
		}
		if write.IsReplacement {
			disk.log = nil
		}
		for _, encoded := range write.Records {
			record := new(wire.Record)
			require.NoError(t, proto.Unmarshal(encoded, record))
			disk.log = append(slices.Clip(disk.log), record)
		}
		states = append(states, disks)
	}
	return states
}

// newUpgradedNetwork returns stopped members with disks, half a period after round 2 was due.
func newUpgradedNetwork(t *testing.T, disks [recordedMemberCount]diskNode) *diskNetwork {
	n := newStoppedNetwork(t, chaintest.NewFormat1Builder(recordedMemberCount, 1, 1000).Tip.Genesis)
	n.now.Wall = time.UnixMilli(n.genesis.SampleTimeMs(2)).Add(period / 2)
	for _, disk := range disks {
		disk.rounds, disk.log = slices.Clip(disk.rounds), slices.Clip(disk.log)
		n.nodes = append(n.nodes, &disk)
	}
	return n
}

// listCertifiableHashes returns the stored rounds of disks, and each price block for which a quorum has logged the votes
// that the release stored as a certificate. That of round 1 is notarize in view 0 only in the file of 9cdf2d5.
func listCertifiableHashes(disks [recordedMemberCount]diskNode, hasCompleteBlock bool) (hashes []chain.Hash) {
	voteCounts := map[chain.Vote]int{}
	for _, disk := range disks {
		for _, round := range disk.rounds {
			hashes = append(hashes, round.Header.Hash())
		}
		for _, record := range disk.log {
			vote, isVote := record.GetVote().Parse()
			isFastVote := hasCompleteBlock && record.GetHeight() == 2 && vote.Kind == chain.Notarize && vote.View == 0
			if isVote && !wire.IsSealHeight(record.GetHeight()) && (vote.Kind == chain.Finalize || isFastVote) {
				if voteCounts[vote]++; voteCounts[vote] == 3 {
					hashes = append(hashes, vote.BlockHash)
				}
			}
		}
	}
	return hashes
}

// All members stop after one of the writes, and all or a bare quorum start on today's code. The absent one returns later.
func TestUpgradeAfterEachWriteKeepsEveryCertifiableRound(t *testing.T) {
	for _, release := range recordedReleases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			unstoredCount := 0
			for index, disks := range readRecordedDisks(t, release) {
				hashes := listCertifiableHashes(disks, release == "9cdf2d5")
				for _, absent := range []int{-1, index % recordedMemberCount} {
					t.Run(fmt.Sprintf("write %d without member %d", index, absent), func(t *testing.T) {
						requireUpgrade(t, newUpgradedNetwork(t, disks), absent, hashes)
					})
				}
				if len(hashes) > len(disks[0].rounds)+len(disks[1].rounds)+len(disks[2].rounds)+len(disks[3].rounds) {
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
	for _, disks := range readRecordedDisks(t, "9cdf2d5") {
		n := newUpgradedNetwork(t, disks)
		for id := range n.nodes {
			n.startNodes(id)
			n.runStep(linkDelay)
			n.stopNodes(id)
		}
		requireUpgrade(t, n, -1, listCertifiableHashes(disks, true))
	}
}
