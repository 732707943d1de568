package node

import (
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestMembersWithARetentionProveOldRoundsAndHelpALaggingMember(t *testing.T) {
	t.Parallel()
	// The first 4,096 rounds are past the retention, and the next 4,096 are compressed.
	const roundCount = 8500
	builder := chaintest.NewBuilder(4, 3, time.Now().UnixMilli()-(roundCount+100)*1000)
	rounds := builder.ExtendWithoutTranscripts(10)
	for next := builder.NewCommittee(0, 4, chaintest.NewPairs(4)); builder.Tip.Committee != next; {
		round, _ := builder.Extend(chaintest.Options{Approve: next})
		rounds = append(rounds, round)
	}
	rounds = slices.Concat(rounds, builder.ExtendWithoutTranscripts(roundCount-len(rounds)))
	members := []*fixture{newStoredMember(t, builder, 0, rounds), newStoredMember(t, builder, 1, rounds),
		newStoredMember(t, builder, 2, rounds[:5])}
	for _, member := range members {
		member.home.Config.Storage.RoundRetention.Duration = time.Hour
	}

	runMembers(t, members, members[:2]...)
	for _, member := range members[:2] {
		member.waitUntil("compaction", func() bool {
			paths, err := filepath.Glob(filepath.Join(member.home.DataDirectory, "rounds", "*"))
			require.NoError(t, err)
			return len(paths) == 2 && filepath.Ext(paths[0]) == ".archive"
		})
	}
	// The quorum needs member 2, whose next round no member has.
	runMembers(t, members, members[2])
	for _, member := range members {
		member.requireProofs(member.waitForNewRound(3), rounds)
		waitForJSON(member, "/v1/handovers?committee="+builder.Tip.Genesis.Committee.Hash().String(),
			func(list *schema.HandoverList) bool { return len(list.Handovers) == 1 })
		member.requireRounds(rounds[4096:])
	}
	members[0].waitForResponse(members[0].home.Config.API.Listen, "/v1/rounds/100", http.StatusGone, `"next_round":4097`)
}
