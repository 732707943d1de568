package proposals

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/membership"
)

// Three honest members are exactly a quorum of four. In each round the faulty one shows each of them any set of approvals.
// A member's documents depend on its own view alone, so the search runs per member, and asserts what it lists in every case:
// from the end of the delay on, each change that all three approve, and at no time one that it has not approved.
func TestFaultyAnnouncementsDelayAChangeOnlyByTheHold(t *testing.T) {
	t.Parallel()
	genesis := newGenesis(4)
	current := genesis.Committee
	var entries []*Entry
	for _, edits := range []membership.Change{
		{Weights: map[string]uint64{current.Members[3].Name: 5}}, {Weights: map[string]uint64{current.Members[2].Name: 11}},
		{AddedPairs: []string{"SOL-USD"}},
	} {
		entry := &Entry{Proposal: newProposal(t, genesis, current, edits)}
		require.NoError(t, entry.prepare(genesis.NetworkID()))
		entries = append(entries, entry)
	}
	const firstRound, setCount = 108, 1 << 3
	require.True(t, isPairChangeDue(genesis, firstRound))
	p, stateCount := newPlanner(current), 0

	// Each set is a bitmap of entries. The state between rounds is the start of each entry's delay.
	for approvalSets := range setCount * setCount * setCount {
		honestSets := []int{approvalSets % setCount, approvalSets / setCount % setCount, approvalSets / setCount / setCount}
		// The first member is searched. Its own set changes least often, which keeps the planner's cache valid.
		slices.Reverse(honestSets)
		states := map[[3]uint64]bool{{}: true}
		for round := uint64(firstRound); round <= firstRound+2*getHoldRounds(genesis)+1; round++ {
			nextStates := map[[3]uint64]bool{}
			for state := range states {
				for faultySet := range setCount {
					stateCount++
					sets := append(slices.Clone(honestSets), faultySet)
					documents, nextState := deriveFromState(p, &position{genesis: genesis, nextRound: round}, entries, sets, state)
					nextStates[nextState] = true
					checkDocuments(t, p, documents, entries, honestSets, (round-firstRound)/getHoldRounds(genesis))
				}
			}
			states = nextStates
		}
	}
	t.Logf("%d transitions", stateCount)
}

func deriveFromState(p *planner, at *position, entries []*Entry, sets []int, state [3]uint64) ([]*chain.Committee, [3]uint64) {
	clear(p.holdStartRounds)
	var candidates []candidate
	for index, entry := range entries {
		if state[index] != 0 {
			p.holdStartRounds[entry.id] = state[index]
		}
		c := candidate{Entry: entry}
		for _, set := range sets {
			c.approvers = append(c.approvers, set>>index&1 == 1)
		}
		if c.approvers[0] {
			candidates = append(candidates, c)
		}
	}
	documents := p.deriveDocuments(at, candidates)
	for index, entry := range entries {
		state[index] = p.holdStartRounds[entry.id]
	}
	return documents, state
}

func checkDocuments(t *testing.T, p *planner, documents []*chain.Committee, entries []*Entry, honestSets []int, elapsedHoldCount uint64) {
	for index, entry := range entries {
		isUnanimous := (honestSets[0]&honestSets[1]&honestSets[2])>>index&1 == 1
		if isUnanimous && elapsedHoldCount >= getRank(candidate{Entry: entry}) && !slices.Contains(documents, p.singles[entry.id]) {
			t.Fatalf("change %d is withheld after %d delays, with approvals %03b", index, elapsedHoldCount, honestSets)
		}
		if honestSets[0]>>index&1 == 0 && slices.ContainsFunc(documents, entry.Proposal.Change.isContainedIn) {
			t.Fatalf("change %d is listed without an approval, with approvals %03b", index, honestSets)
		}
	}
}

// Three of seven members approve a listing. Two faulty ones could complete its quorum in their reports, without an announcement.
// In a short epoch listings are always due, so one with a low hash could take each handover from the removal.
func TestUnannouncedApprovalOfAListingCannotDisplaceARemoval(t *testing.T) {
	t.Parallel()
	genesis := newGenesis(7)
	genesis.EpochRounds = 4 * getHoldRounds(genesis)
	current, holdRounds := genesis.Committee, getHoldRounds(genesis)
	newCandidate := func(edits membership.Change, approverCount int) candidate {
		c := candidate{Entry: &Entry{Proposal: newProposal(t, genesis, current, edits)}, approvers: make([]bool, len(current.Members))}
		require.NoError(t, c.prepare(genesis.NetworkID()))
		copy(c.approvers, slices.Repeat([]bool{true}, approverCount))
		return c
	}
	removal := newCandidate(membership.Change{RemovedNames: []string{current.Members[6].Name}}, 5)
	listing := newCandidate(membership.Change{AddedPairs: []string{"SOL-USD"}}, 3)

	p, firstRound := newPlanner(current), genesis.EpochRounds
	for round := firstRound; round <= firstRound+2*holdRounds; round++ {
		require.True(t, isPairChangeDue(genesis, round))
		documents := p.deriveDocuments(&position{genesis: genesis, nextRound: round}, []candidate{removal, listing})
		require.Contains(t, documents, p.singles[removal.id])
		require.Equal(t, round == firstRound+2*holdRounds, slices.Contains(documents, p.singles[listing.id]), "round %d", round)
	}
}

func TestJoinWhoseNodesAreAbsentStaysOutOfTheCombination(t *testing.T) {
	t.Parallel()
	genesis, larger := newGenesis(4), newGenesis(6).Committee
	current := genesis.Committee
	join := membership.Change{Weights: map[string]uint64{}}
	for _, member := range larger.Members {
		if current.FindMember(member.PublicKey) < 0 {
			name := "new-" + member.Name
			record := &membership.Record{
				Name: name, PublicKey: member.PublicKey, BLSPublicKey: member.BLSPublicKey, ProofOfPossession: member.ProofOfPossession,
			}
			join.AddedRecords, join.Weights[name] = append(join.AddedRecords, record), current.Members[0].Weight
		}
	}
	var candidates []candidate
	for _, edits := range []membership.Change{join, {AddedPairs: []string{"SOL-USD"}}, {AddedPairs: []string{"XRP-USD"}}} {
		c := candidate{&Entry{Proposal: newProposal(t, genesis, current, edits)}, slices.Repeat([]bool{true}, len(current.Members))}
		require.NoError(t, c.prepare(genesis.NetworkID()))
		candidates = append(candidates, c)
	}

	for isConnected, expectedMemberCount := range map[bool]int{false: 4, true: 6} {
		p := newPlanner(current)
		p.isConnected = func(chain.MemberKey) bool { return isConnected }
		documents := p.deriveDocuments(&position{genesis: genesis, nextRound: 108}, candidates)
		require.Len(t, documents, 1)
		require.Len(t, documents[0].Members, expectedMemberCount)
		require.Len(t, documents[0].Pairs, len(current.Pairs)+2)
	}
}
