package pacemaker

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/broadcast"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/timer"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var getTestCommittee = sync.OnceValue(func() *chain.Committee { return chaintest.NewBuilder(7, 1, 1000).Tip.Committee })

// newTestPacemaker returns a pacemaker that has just entered one view for each of leaders, from FirstLedView on.
func newTestPacemaker(history History, leaders ...int) *Pacemaker {
	committee := getTestCommittee()
	clock := &timer.Clock{Now: time.Second}
	members := peers.NewTable(clock, nil).NewMembers(committee, committee.Members[0].PublicKey, 30*time.Second)
	entries := &pool.Pool{Members: members.NewBitmap()}
	exchange := broadcast.NewExchange(members, entries, 0, nil)
	p := New(Config{Members: members, History: history, Pool: entries, Exchange: exchange, ExcludedMembers: members.NewBitmap()})
	for offset, leader := range leaders {
		p.views[uint32(FirstLedView+offset)] = &viewState{election: election{winner: leader}, startAt: clock.Now}
		p.proposals[leader].view = uint32(FirstLedView + offset)
	}
	if len(leaders) > 0 {
		p.firstLeader = leaders[0]
		p.firstLedAt = clock.Now
	}
	return p
}

func newFullHistory() History {
	return History{previousLeaders: previousLeaders{members: []int{1, 2, 3, 4}}}
}

func TestPreviousLeadersAfterADecision(t *testing.T) {
	for name, test := range map[string]struct {
		leaders     []int
		decidedView uint32
		expected    []int
	}{
		"no view had a leader":                     {nil, unionView, []int{1, 2, 3, 4}},
		"the first previous leader succeeds":       {[]int{1}, 2, []int{1, 2, 3, 4}},
		"absent previous leaders keep their order": {[]int{3}, 2, []int{3, 1, 2, 4}},
		"a drawn leader displaces the last":        {[]int{5}, 2, []int{5, 1, 2, 3}},
		"a failed leader is replaced":              {[]int{1, 5}, 3, []int{5, 2, 3, 4}},
		"the union view ends in the first view":    {[]int{1}, unionView, []int{1, 2, 3, 4}},
	} {
		p := newTestPacemaker(newFullHistory(), test.leaders...)
		require.Equal(t, test.expected, p.GetNextHistory(test.decidedView).previousLeaders.members, name)
		require.Equal(t, newFullHistory(), p.History, name)
	}
}

func TestNewPreviousLeaderLosesTheRoleAfterTwoLateViews(t *testing.T) {
	history := newFullHistory()
	for _, expected := range [][]int{{5, 1, 2, 3}, {1, 2, 3}} {
		p := newTestPacemaker(history, 5)
		p.Members.Clock.Now += p.Members.Timing.ForView(FirstLedView).Length
		history = p.GetNextHistory(FirstLedView)
		require.Equal(t, expected, history.previousLeaders.members)
	}
}

func TestLeaderWithoutAProposalDoesNotBecomeAPreviousLeader(t *testing.T) {
	p := newTestPacemaker(newFullHistory(), 5)
	p.proposals[5] = proposal{}
	require.Equal(t, newFullHistory().previousLeaders, p.GetNextHistory(FirstLedView).previousLeaders)
}

func TestPreviousLeaderLosesTheRoleOnlyIfLateViewsRecur(t *testing.T) {
	// Each character is one height: the first previous leader's view is late (L) or timely (.).
	for views, expected := range map[string][]int{
		"L":                       {1, 2, 3, 4},
		"LL":                      {1, 2, 3, 4},
		"L....L....L....L....":    {1, 2, 3, 4},
		"LLL":                     {2, 3, 4},
		"L.L.L":                   {2, 3, 4},
		"....................LLL": {2, 3, 4},
		"L...L...L...L...L...L":   {2, 3, 4},
		"LLLLL":                   {2, 3, 4},
		"LLLLLL":                  {3, 4},
	} {
		history := newFullHistory()
		for _, view := range views {
			p := newTestPacemaker(history, history.previousLeaders.members[0])
			if view == 'L' {
				p.Members.Clock.Now += p.Members.Timing.ForView(FirstLedView).Length
			}
			history = p.GetNextHistory(FirstLedView)
		}
		require.Equal(t, expected, history.previousLeaders.members, views)
	}
}

// Members 1 and 2 are absent in turn, so each late view has a new first previous leader.
func TestLatePreviousLeadersCannotKeepTheRoleByAlternating(t *testing.T) {
	history := newFullHistory()
	for _, leader := range []int{1, 2, 1} {
		p := newTestPacemaker(history, leader)
		p.Members.Clock.Now += p.Members.Timing.ForView(FirstLedView).Length
		history = p.GetNextHistory(FirstLedView)
	}
	require.Equal(t, []int{2, 3, 4}, history.previousLeaders.members)
}
