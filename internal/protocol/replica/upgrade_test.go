package replica_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// The file holds each log write of round 1, in order, from a lockstepNetwork on release 0fe89c5. At the seal height, the proposal
// of view 1 and the finalize votes before view 2 were dropped, so the logs have locks and a failed view. At the price height member 3
// was silent. After each write, all members restart on today's code.
func TestLogsOfTheReleasedVersionReplayInMidRound(t *testing.T) {
	content, err := os.ReadFile("testdata/log-writes-0fe89c5.jsonl")
	require.NoError(t, err)

	var logs [lockstepMemberCount][]*wire.Record
	for index, line := range slices.Collect(bytes.Lines(content)) {
		var write struct {
			Member  int
			Records [][]byte
		}
		require.NoError(t, json.Unmarshal(line, &write))
		for _, encoded := range write.Records {
			record := new(wire.Record)
			require.NoError(t, proto.Unmarshal(encoded, record))
			logs[write.Member] = append(logs[write.Member], record)
		}
		t.Run(fmt.Sprintf("write %d", index), func(t *testing.T) { requireRoundAfterRestart(t, logs) })
	}
}

// requireRoundAfterRestart requires that round 1 gets a price from the logged reports, and that no member contradicts its log.
func requireRoundAfterRestart(t *testing.T, logs [lockstepMemberCount][]*wire.Record) {
	const maxStepCount = 1000
	network := newLockstepNetwork(t, logs)
	var published []replica.Published
	for step := 0; step < maxStepCount && len(published) == 0; step++ {
		for member, output := range network.runStep() {
			for _, record := range output.Records {
				requireNoContradiction(t, logs[member], record)
			}
			published = append(published, output.Rounds...)
		}
	}

	require.NotEmpty(t, published)
	require.EqualValues(t, 1, published[0].Round.Header.Round)
	require.True(t, published[0].Round.Results[0].IsPriced())
	for _, reveal := range published[0].Transcript.Reveals {
		for _, record := range logs[reveal.Member] {
			if ownCommit := record.GetOwnCommit(); ownCommit != nil {
				require.Equal(t, ownCommit.GetReveal(), reveal.Encode())
			}
		}
	}
}

// requireNoContradiction requires that record, unless log has it, repeats no commit or freeze, conflicts with no vote, and marks no loss.
func requireNoContradiction(t *testing.T, log []*wire.Record, record *wire.Record) {
	require.Zero(t, record.GetStart().GetLostBelowHeight())
	for _, logged := range log {
		if logged.GetHeight() != record.GetHeight() || proto.Equal(logged, record) {
			continue
		}
		require.False(t, logged.GetOwnCommit() != nil && record.GetOwnCommit() != nil, "second commit")
		require.False(t, logged.GetFrozen() != nil && record.GetFrozen() != nil, "second frozen set")

		loggedVote, isLoggedVote := logged.GetVote().Parse()
		vote, isVote := record.GetVote().Parse()
		require.False(t, isLoggedVote && isVote && loggedVote.ConflictsWith(vote), "conflicting vote")
	}
}
