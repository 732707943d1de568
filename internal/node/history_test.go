package node

import (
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
	"github.com/pico-markets/oracle/internal/home/restore"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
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
	require.NoError(t, history.Append(rounds[1:]...))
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

// startRestartedChain runs three members whose restart has dropped rounds 6 to 15. It returns the fourth, which is stopped and has
// the dropped branch from firstRound on, with its orphans and the URL of a running member.
func startRestartedChain(t *testing.T, firstRound int) (absent *fixture, orphans []*chain.Round, url string) {
	builder := chaintest.NewBuilder(4, 3, time.Now().UnixMilli()-100_000)
	kept := builder.ExtendWithoutTranscripts(5)
	base := builder.Tip
	dropped := slices.Concat(kept, builder.ExtendWithoutTranscripts(10))
	builder.Tip = base
	builder.Restart(30)
	kept = append(kept, builder.ExtendWithoutTranscripts(20)...)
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

func TestKnownValidatorWhoseCheckpointARestartHasDroppedNeedsARestore(t *testing.T) {
	t.Parallel()
	absent, orphans, url := startRestartedChain(t, 11)
	absent.setCheckpoint(&orphans[0].Header)
	logger := slog.New(slog.DiscardHandler)
	stop := absent.runInBackground(Options{Logger: logger})
	var violation error
	absent.waitUntil("an orphan, or the advice to restore", func() bool {
		_, status := absent.get(absent.home.Config.API.Listen, "/v1/status")
		return strings.Contains(status, "oracle restore") || strings.Contains(status, `"last_orphan_round":15`)
	})
	time.Sleep(3 * absent.home.Genesis.Period())
	if code, body := absent.get(absent.home.Config.API.Listen, "/v1/rounds/30"); code != http.StatusOK {
		violation = fmt.Errorf("the first round after the restart has status %d: %s", code, body)
	}
	stop()

	_, err := restore.FetchRounds(t.Context(), absent.home, []string{url}, false, logger)
	require.NoError(t, err)
	runMembers(t, nil, absent)
	absent.requireVotesAndOrphans(orphans)
	knownbug.ExpectFailure(t, "HI8", violation)
}
