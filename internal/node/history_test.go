package node

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/home/restore"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// longChainLength exceeds ten pages of a backfill.
const longChainLength = 3000

// buildLongChain returns rounds that end shortly before the present, with a change of pairs after each third.
func buildLongChain(newBuilder func(int, int, int64) *chaintest.Builder) (*chaintest.Builder, []*chain.Round) {
	builder := newBuilder(4, 3, time.Now().UnixMilli()-(longChainLength+100)*1000)
	var rounds []*chain.Round
	for pairCount := 4; pairCount <= 6; pairCount++ {
		rounds = append(rounds, builder.ExtendWithoutTranscripts(longChainLength/3)...)
		for next := builder.NewCommittee(0, 4, chaintest.NewPairs(pairCount)); builder.Tip.Committee != next; {
			round, _ := builder.Extend(chaintest.Options{Approve: next})
			rounds = append(rounds, round)
		}
	}
	return builder, append(rounds, builder.ExtendWithoutTranscripts(5)...)
}

// newStoredMember returns a stopped member that has stored rounds, and starts at a checkpoint unless they include the first.
// They may have one gap.
func newStoredMember(t *testing.T, builder *chaintest.Builder, id int, rounds []*chain.Round) *fixture {
	f := newMemberFixture(t, builder, id)
	history, err := store.Open(f.home.DataDirectory, store.Options{Genesis: f.home.Genesis})
	require.NoError(t, err)
	for _, round := range rounds {
		for _, hash := range store.ListCommitteeHashes(&round.Header) {
			require.NoError(t, history.PutCommittee(builder.Committees[hash]))
		}
	}
	require.NoError(t, history.StartAt(rounds[0]))
	for position, round := range rounds[1:] {
		if round.Header.PreviousHash != rounds[position].Header.Hash() {
			require.NoError(t, history.Append(rounds[1:position+1]...))
			require.NoError(t, history.JumpWithoutProof(round))
		}
	}
	require.NoError(t, history.Append(slices.DeleteFunc(slices.Clone(rounds), func(round *chain.Round) bool {
		return round.Header.Height <= history.LatestHeight()
	})...))
	require.NoError(t, history.Close())
	return f
}

// runMembers runs each of members with the production replica and with all of seeds, until the test ends.
func runMembers(t *testing.T, seeds []*fixture, members ...*fixture) {
	for _, member := range members {
		for _, seed := range seeds {
			member.home.Seeds = append(member.home.Seeds, seed.signOwnAddress())
		}
		logger := slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", member.home.Config.API.Listen)
		t.Cleanup(member.runInBackground(Options{Logger: logger}))
	}
}

// waitForJSON returns the first successful answer for path that satisfies isExpected.
func waitForJSON[T any](f *fixture, path string, isExpected func(*T) bool) (answer *T) {
	f.t.Helper()
	f.waitUntil(path, func() bool {
		code, body := f.get(f.home.Config.API.Listen, path)
		answer = new(T)
		return code == http.StatusOK && json.Unmarshal([]byte(body), answer) == nil && isExpected(answer)
	})
	return answer
}

// waitForNewRound returns a header after the built chain that counts countedCount members.
func (f *fixture) waitForNewRound(countedCount int) *chain.Header {
	f.t.Helper()
	return &waitForJSON(f, "/v1/rounds/latest", func(round *schema.Round) bool {
		return round.Header.Round > f.builder.Tip.Header.Round && round.Header.Counted.Count() == countedCount
	}).Header
}

// requireProofs waits until the node proves a sample of rounds in the history of newest.
func (f *fixture) requireProofs(newest *chain.Header, rounds []*chain.Round) {
	f.t.Helper()
	for sample := range slices.Chunk(rounds, 100) {
		header := &sample[0].Header
		proof := waitForJSON(f, fmt.Sprintf("/v1/history/%d/%d", newest.HistorySize(), header.HistorySize()),
			func(*chain.HistoryProof) bool { return true })
		_, err := newest.VerifyAncestor(header, *proof)
		require.NoError(f.t, err)
	}
}

// requireRounds waits until the node serves a sample of rounds.
func (f *fixture) requireRounds(rounds []*chain.Round) {
	f.t.Helper()
	for sample := range slices.Chunk(rounds, 100) {
		f.waitUntil(fmt.Sprint("round ", sample[0].Header.Round), func() bool { return f.hasRound(sample[0]) })
	}
}

func (f *fixture) hasRound(round *chain.Round) bool {
	code, body := f.get(f.home.Config.API.Listen, fmt.Sprint("/v1/rounds/", round.Header.Round, "?format=binary"))
	return code == http.StatusOK && strings.Contains(body, string(round.Header.ResultsRoot[:]))
}

func TestUpgradeContinuesALongFormat1Chain(t *testing.T) {
	t.Parallel()
	builder, rounds := buildLongChain(chaintest.NewFormat1Builder)
	recent := rounds[len(rounds)-3:]
	members := []*fixture{
		newStoredMember(t, builder, 0, rounds), newStoredMember(t, builder, 1, rounds),
		newStoredMember(t, builder, 2, recent), newStoredMember(t, builder, 3, recent),
	}
	// The quorum needs member 2, which must fetch every earlier round first.
	runMembers(t, members, members[:3]...)
	newest := members[2].waitForNewRound(3)
	members[2].requireProofs(newest, rounds)
	members[2].requireRounds(rounds)

	// Member 3 gets its history from the first header of format 2.
	runMembers(t, members, members[3])
	members[3].requireProofs(members[3].waitForNewRound(4), rounds)
	waitForJSON(members[3], "/v1/handovers?committee="+builder.Tip.Genesis.Committee.Hash().String(),
		func(list *schema.HandoverList) bool { return len(list.Handovers) == 3 })
}

func TestNeededMemberThatIsFarBehindVotesAndBackfills(t *testing.T) {
	t.Parallel()
	builder, rounds := buildLongChain(chaintest.NewBuilder)
	// No running member has the rounds in between, so only a jump reaches the tip.
	complete := newStoredMember(t, builder, 3, rounds)
	members := []*fixture{
		newStoredMember(t, builder, 0, rounds[len(rounds)-3:]), newStoredMember(t, builder, 1, rounds[len(rounds)-3:]),
		newStoredMember(t, builder, 2, rounds[:5]), complete,
	}
	stopComplete := complete.runInBackground(Options{Logger: slog.New(slog.DiscardHandler)})
	runMembers(t, members, members[:2]...)
	for _, member := range members[:2] {
		member.requireProofs(member.waitForNewRound(3), rounds)
		waitForJSON(member, "/v1/handovers?committee="+builder.Tip.Genesis.Committee.Hash().String(),
			func(list *schema.HandoverList) bool { return len(list.Handovers) == 3 })
	}
	stopComplete()

	lagging, stoppedRound := members[2], builder.Tip.Genesis.RoundAt(time.Now().UnixMilli())+1
	runMembers(t, members, lagging)
	waitForJSON(lagging, "/v1/rounds/latest", func(round *schema.Round) bool { return round.Round > stoppedRound })
	lagging.waitForResponse(lagging.home.Config.API.Listen, "/v1/rounds/100", http.StatusServiceUnavailable, `"syncing"`)
	runMembers(t, members, complete)
	lagging.requireRounds(rounds)
}

// buildRestartedChain returns two branches from genesis. They share 5 rounds, after which restart 30 has dropped droppedCount rounds.
func buildRestartedChain(droppedCount, laterCount int) (builder *chaintest.Builder, kept, dropped []*chain.Round) {
	builder = chaintest.NewBuilder(4, 3, time.Now().UnixMilli()-100_000)
	kept = builder.ExtendWithoutTranscripts(5)
	base := builder.Tip
	dropped = slices.Concat(kept, builder.ExtendWithoutTranscripts(droppedCount))
	builder.Tip = base
	builder.Restart(30)
	return builder, append(kept, builder.ExtendWithoutTranscripts(laterCount)...), dropped
}

// startRestartedChain runs three members whose restart has dropped rounds 6 to 15. It returns the fourth, which is stopped and has
// the dropped branch from firstRound on, with its orphans and the URL of a running member.
func startRestartedChain(t *testing.T, firstRound int) (absent *fixture, orphans []*chain.Round, url string) {
	builder, kept, dropped := buildRestartedChain(10, 20)
	absent = newStoredMember(t, builder, 3, dropped[firstRound-1:])
	members := []*fixture{newStoredMember(t, builder, 0, kept), newStoredMember(t, builder, 1, kept), newStoredMember(t, builder, 2, kept)}
	runMembers(t, append(members, absent), members...)
	members[0].waitForNewRound(3)
	return absent, dropped[max(firstRound-1, 5):], "http://" + members[0].home.Config.API.Listen
}

func (f *fixture) requireVotesAndOrphans(orphans []*chain.Round) {
	f.t.Helper()
	f.waitForNewRound(4)
	for _, orphan := range orphans {
		f.waitForResponse(f.home.Config.API.Listen, "/v1/orphans/"+orphan.Header.Hash().String(), http.StatusOK, "")
	}
	f.waitForMetric("oracle_forks 0")
}

func TestValidatorOnADroppedBranchFollowsTheRestart(t *testing.T) {
	t.Parallel()
	// From round 11 on, the validator lacks the base, and fetches the chain from genesis.
	for _, firstRound := range []int{1, 11} {
		absent, orphans, _ := startRestartedChain(t, firstRound)
		runMembers(t, nil, absent)
		absent.requireVotesAndOrphans(orphans)
	}
}

// The members have a gap from the fourth round after the restart to the newest three.
func TestRestartBeforeAGapIsProvenToAValidatorOnTheDroppedBranch(t *testing.T) {
	t.Parallel()
	builder, kept, dropped := buildRestartedChain(10, 20)
	stored := slices.Concat(kept[:8], kept[len(kept)-3:])
	members := []*fixture{
		newStoredMember(t, builder, 0, stored), newStoredMember(t, builder, 1, stored), newStoredMember(t, builder, 2, dropped),
	}
	runMembers(t, members, members...)
	members[2].waitForResponse(members[2].home.Config.API.Listen, "/v1/orphans/"+dropped[14].Header.Hash().String(), http.StatusOK, "")
}

func TestValidatorWhoseCheckpointARestartHasDroppedFollowsIt(t *testing.T) {
	t.Parallel()
	absent, orphans, _ := startRestartedChain(t, 11)
	absent.setCheckpoint(&orphans[0].Header)
	stop := absent.runInBackground(Options{Logger: slog.New(slog.DiscardHandler)})
	absent.requireVotesAndOrphans(orphans)
	absent.waitForResponse(absent.home.Config.API.Listen, "/v1/rounds/30", http.StatusOK, "")
	stop()

	// The checkpoint file still names an orphan.
	stoppedRound := absent.home.Genesis.RoundAt(time.Now().UnixMilli()) + 1
	runMembers(t, nil, absent)
	waitForJSON(absent, "/v1/rounds/latest", func(round *schema.Round) bool {
		return round.Round > stoppedRound && round.Counted.Count() == 4
	})
}

func TestRestoreFollowsARestartThatHasDroppedTheCheckpoint(t *testing.T) {
	t.Parallel()
	absent, orphans, url := startRestartedChain(t, 11)
	absent.setCheckpoint(&orphans[0].Header)
	_, err := restore.FetchRounds(t.Context(), absent.home, []string{url}, false, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	runMembers(t, nil, absent)
	absent.requireVotesAndOrphans(orphans)
}

// The quorum needs member 2 below the height of its checkpoint. It has rounds 21 to 25, and perhaps older ones.
func TestNeededValidatorVotesBelowItsDroppedCheckpoint(t *testing.T) {
	t.Parallel()
	for name, oldCount := range map[string]int{"no older round": 0, "a gap at the base": 2, "every round": 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			builder, kept, dropped := buildRestartedChain(20, 1)
			absent := newStoredMember(t, builder, 2, slices.Concat(dropped[:oldCount], dropped[20:]))
			absent.setCheckpoint(&dropped[20].Header)
			members := []*fixture{newStoredMember(t, builder, 0, kept), newStoredMember(t, builder, 1, kept), absent}
			runMembers(t, members, members...)
			require.Less(t, absent.waitForNewRound(3).Height, dropped[20].Header.Height)
			absent.waitForResponse(absent.home.Config.API.Listen, "/v1/orphans/"+dropped[24].Header.Hash().String(), http.StatusOK, "")
			absent.requireRounds(slices.Concat(kept[:min(oldCount, 4)], kept[4:]))
			absent.waitForMetric("oracle_forks 0")
		})
	}
}

// Member 2 has rounds 1 to 10, and members 0 and 1 only the newest three. Member 3 has all of them, and returns later.
func TestNeededMemberContinuesAfterRoundsThatNoMemberHas(t *testing.T) {
	t.Parallel()
	// A restart on round baseRound is among the missing rounds. That on round 7 has dropped three of member 2.
	for name, baseRound := range map[string]int{"one incarnation": 0, "a restart": 12, "a dropped branch": 7} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			builder := chaintest.NewBuilder(4, 3, time.Now().UnixMilli()-100_000)
			kept := builder.ExtendWithoutTranscripts(cmp.Or(baseRound, 12))
			base := builder.Tip
			own := slices.Concat(kept, builder.ExtendWithoutTranscripts(3))[:10]
			if builder.Tip = base; baseRound != 0 {
				builder.Restart(30)
			}
			kept = append(kept, builder.ExtendWithoutTranscripts(20)...)

			lagging, recent := newStoredMember(t, builder, 2, own), kept[len(kept)-3:]
			members := []*fixture{
				newStoredMember(t, builder, 0, recent), newStoredMember(t, builder, 1, recent), lagging,
				newStoredMember(t, builder, 3, kept),
			}
			runMembers(t, members, members[:3]...)
			newest := lagging.waitForNewRound(3)
			require.Equal(t, baseRound == 0, lagging.hasRound(own[9]))
			require.Equal(t, baseRound == 0, lagging.hasRound(own[8]))

			runMembers(t, members, members[3])
			for _, round := range kept {
				lagging.requireRounds([]*chain.Round{round})
			}
			lagging.requireProofs(newest, kept)
			lagging.requireVotesAndOrphans(own[min(cmp.Or(baseRound, 10), 10):])
		})
	}
}

// Member 2 has rounds 1 to 5 and a checkpoint of round 10. Members 0 and 1 have only the newest three.
func TestNeededMemberPassesACheckpointThatNoMemberHas(t *testing.T) {
	t.Parallel()
	builder := chaintest.NewBuilder(4, 3, time.Now().UnixMilli()-100_000)
	rounds := builder.ExtendWithoutTranscripts(30)
	lagging, recent := newStoredMember(t, builder, 2, rounds[:5]), rounds[len(rounds)-3:]
	lagging.setCheckpoint(&rounds[9].Header)
	members := []*fixture{newStoredMember(t, builder, 0, recent), newStoredMember(t, builder, 1, recent), lagging}
	runMembers(t, members, members...)
	lagging.waitForNewRound(3)
	require.True(t, lagging.hasRound(rounds[4]))
}

// A crash between the truncation and the jump to the base leaves member 2 below its dropped checkpoint, or without a round.
func TestNeededValidatorContinuesAfterACrashBeforeTheJumpToTheBase(t *testing.T) {
	t.Parallel()
	for name, keptCount := range map[string]uint64{"no older round": 0, "a gap at the base": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			builder, kept, dropped := buildRestartedChain(20, 1)
			absent := newStoredMember(t, builder, 2, slices.Concat(dropped[:keptCount], dropped[20:]))
			absent.setCheckpoint(&dropped[20].Header)
			history, err := store.Open(absent.home.DataDirectory, store.Options{Genesis: absent.home.Genesis})
			require.NoError(t, err)
			require.NoError(t, history.Truncate(2*keptCount))
			require.NoError(t, history.Close())

			members := []*fixture{newStoredMember(t, builder, 0, kept), newStoredMember(t, builder, 1, kept), absent}
			runMembers(t, members, members...)
			absent.waitForNewRound(3)
			absent.requireRounds(kept[5:])
			absent.waitForMetric("oracle_forks 0")
		})
	}
}

// The restart is the first instance of a new committee. Member 2 lacks its base, and the quorum needs it.
func TestNeededValidatorJumpsToABaseThatHandsOver(t *testing.T) {
	t.Parallel()
	for name, oldCount := range map[string]int{"no older round": 0, "a gap at the base": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			builder := chaintest.NewBuilder(4, 3, time.Now().UnixMilli()-100_000)
			kept := builder.ExtendWithoutTranscripts(5)
			for next := builder.NewCommittee(0, 4, chaintest.NewPairs(4)); builder.Tip.Committee != next; {
				round, _ := builder.Extend(chaintest.Options{Approve: next})
				kept = append(kept, round)
			}
			base := builder.Tip
			dropped := builder.ExtendWithoutTranscripts(20)
			builder.Tip = base
			builder.Restart(dropped[19].Header.Round + 5)
			kept = append(kept, builder.ExtendWithoutTranscripts(1)...)

			absent := newStoredMember(t, builder, 2, slices.Concat(kept[:oldCount], dropped[15:]))
			absent.setCheckpoint(&dropped[15].Header, trust.Term{FirstRound: base.Header.Round + 1, CommitteeHash: base.Committee.Hash()})
			members := []*fixture{newStoredMember(t, builder, 0, kept), newStoredMember(t, builder, 1, kept), absent}
			runMembers(t, members, members...)
			require.Less(t, absent.waitForNewRound(3).Height, dropped[15].Header.Height)
			absent.waitForResponse(absent.home.Config.API.Listen, "/v1/orphans/"+dropped[19].Header.Hash().String(), http.StatusOK, "")
			absent.requireRounds(kept[len(kept)-2:])
			absent.waitForMetric("oracle_forks 0")
		})
	}
}
