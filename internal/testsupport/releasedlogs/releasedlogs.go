// Package releasedlogs holds each write of four members of earlier releases, for the tests of the vote log's migration.
//
//   - 0fe89c5 has round 1. The seal has locks and a failed view, and member 3 is silent at the price height.
//   - 9cdf2d5 has round 1, which a complete block decides, and round 2, in which member 3 withholds its reveal
//     and the finalize votes of view 0 are lost. journal/scripts/record-log-writes_test.go.txt has recorded it.
package releasedlogs

import (
	"bytes"
	"embed"
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// MemberCount members have the keys of chaintest.NewKey.
const MemberCount = 4

// Releases names the recordings.
var Releases = []string{"0fe89c5", "9cdf2d5"}

//go:embed *.jsonl
var files embed.FS

// Disk is what one member has stored.
type Disk struct {
	Rounds []*chain.Round
	Log    []*wire.Record
}

// NewGenesis returns the genesis of every recording.
func NewGenesis() *chain.Genesis {
	genesis := chaintest.NewFormat1Builder(MemberCount, 1, 1000).Tip.Genesis
	genesis.PeriodMs = 30_000
	return genesis
}

// ReadDisks returns the disks of all members after each write of release. Their slices have no spare capacity.
func ReadDisks(t *testing.T, release string) (states [][MemberCount]Disk) {
	content, err := files.ReadFile("log-writes-" + release + ".jsonl")
	require.NoError(t, err)

	var disks [MemberCount]Disk
	for line := range bytes.Lines(content) {
		var write struct {
			Member        int      `json:"member"`
			Round         []byte   `json:"round"`
			IsReplacement bool     `json:"is_replacement"`
			Records       [][]byte `json:"records"`
		}
		require.NoError(t, json.Unmarshal(line, &write))
		disk := &disks[write.Member]
		if write.Round != nil {
			round, err := chain.DecodeRound(write.Round)
			require.NoError(t, err)
			disk.Rounds = slices.Clip(append(disk.Rounds, round))
		}
		if write.IsReplacement {
			disk.Log = nil
		}
		for _, encoded := range write.Records {
			record := new(wire.Record)
			require.NoError(t, proto.Unmarshal(encoded, record))
			disk.Log = slices.Clip(append(disk.Log, record))
		}
		states = append(states, disks)
	}
	return states
}

// ListDecisiveVotes returns the votes in the log of d that can certify a round, with those of a quorum.
func (d Disk) ListDecisiveVotes() (votes []chain.Vote) {
	hasFrozenAll := false
	for _, record := range d.Log {
		if frozen := record.GetFrozen(); frozen != nil {
			hasFrozenAll = chain.Bitmap(frozen.GetMembers()).Count() == MemberCount
		}
		vote, isVote := record.GetVote().Parse()
		isForCompleteBlock := hasFrozenAll && vote.Kind == chain.Notarize && vote.View == 0
		if isVote && !wire.IsSealHeight(record.GetHeight()) && (vote.Kind == chain.Finalize || isForCompleteBlock) {
			votes = append(votes, vote)
		}
	}
	return votes
}
