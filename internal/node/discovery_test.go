package node

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// All members start from round 3, or without a round. Only a gateway has the later rounds, and perhaps not the next one.
func TestMembersOnOldDisksFetchTheRoundsOfTheirGateway(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		handoverCount, firstRound int
		isEmpty                   bool
	}{
		"every round": {0, 0, false}, "a gap": {0, 10, false}, "handovers": {6, 0, false}, "handovers in a gap": {6, 50, false},
		"empty members": {2, 0, true}, "empty members and a checkpoint": {2, 50, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := apitest.NewNetwork(4, 3, time.Now().Add(-100*time.Second))
			network.AddRounds(3)
			oldRounds := []*chain.Round{network.Rounds[1], network.Rounds[2], network.Rounds[3]}
			for index := range test.handoverCount {
				network.HandOver(0, chaintest.NewPairs(4+index))
			}
			network.AddRounds(int(60 - network.Tip.Header.Round))
			gateway := network.StartNode(t, apitest.NodeOptions{FirstRound: uint64(test.firstRound), WithoutTranscripts: true})
			gateway.Backfill(t)

			var members []*fixture
			for id := range 4 {
				if test.isEmpty {
					members = append(members, newMemberFixture(t, network.Builder, id))
				} else {
					members = append(members, newStoredMember(t, network.Builder, id, oldRounds))
				}
				// The checkpoint lies between the old disk and the first handover.
				if name == "handovers" {
					members[id].setCheckpoint(&network.Rounds[4].Header)
				}
				members[id].home.Config.Peer.Gateways = []string{gateway.URL}
			}
			runMembers(t, members, members...)
			members[0].waitForNewRound(4)
			for _, number := range []uint64{max(uint64(test.firstRound), 1), 55, 60} {
				members[0].requireRounds([]*chain.Round{network.Rounds[number]})
			}
		})
	}
}

// No peer has round 1, and the quorum needs the empty member.
func TestEmptyMemberStartsAtTheOldestRoundOfItsPeers(t *testing.T) {
	t.Parallel()
	builder := chaintest.NewBuilder(4, 3, time.Now().UnixMilli()-100_000)
	rounds := builder.ExtendWithoutTranscripts(40)
	empty := newMemberFixture(t, builder, 2)
	members := []*fixture{newStoredMember(t, builder, 0, rounds[10:]), newStoredMember(t, builder, 1, rounds[10:]), empty}
	runMembers(t, members, members...)
	empty.waitForNewRound(3)
	for _, round := range rounds[10:] {
		empty.requireRounds([]*chain.Round{round})
	}
}

// The peers have started after the restart, so they lack its base and its first round. The quorum needs the member on the dropped branch.
func TestNeededMemberLeavesABranchWhoseRestartNoPeerHas(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ droppedCount, firstRound int }{
		"a shorter branch": {2, 1}, "a longer branch": {20, 1}, "a longer branch after a pruned base": {20, 11},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			builder, kept, dropped := buildRestartedChain(test.droppedCount, 10)
			absent, recent := newStoredMember(t, builder, 2, dropped[test.firstRound-1:]), kept[len(kept)-3:]
			members := []*fixture{
				newStoredMember(t, builder, 0, recent), newStoredMember(t, builder, 1, recent), absent,
				newStoredMember(t, builder, 3, kept),
			}
			runMembers(t, members, members[:3]...)
			absent.waitForNewRound(3)
			require.False(t, absent.hasRound(dropped[6]))

			runMembers(t, members, members[3])
			absent.requireVotesAndOrphans(dropped[max(test.firstRound-1, 5):])
		})
	}
}

// The member has pruned the base, and its peers the first round. It must not continue from the genesis committee.
func TestMemberThatHasPrunedTheBaseJumpsToIt(t *testing.T) {
	t.Parallel()
	builder, kept, dropped := buildRestartedChain(20, 10)
	absent := newStoredMember(t, builder, 2, dropped[10:])
	members := []*fixture{newStoredMember(t, builder, 0, kept[2:]), newStoredMember(t, builder, 1, kept[2:]), absent}
	runMembers(t, members, members...)
	absent.waitForNewRound(3)
	absent.requireRounds(kept[4:])
	absent.waitForResponse(absent.home.Config.API.Listen, fmt.Sprint("/v1/rounds/", 4), http.StatusGone, schema.CodePruned)
	require.False(t, slices.ContainsFunc(dropped[5:], absent.hasRound))
}
