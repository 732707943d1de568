package pacemaker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/timer"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestIncumbentsAfterADecision(t *testing.T) {
	for name, test := range map[string]struct {
		// leaders are those of FirstLedView and the views after it.
		leaders     []int
		decidedView uint32
		isLate      bool
		expected    Incumbents
	}{
		"no view had a leader":                  {nil, unionView, false, Incumbents{1, 2, 3, 4}},
		"the first incumbent succeeds":          {[]int{1}, 2, false, Incumbents{1, 2, 3, 4}},
		"absent incumbents keep their order":    {[]int{3}, 2, false, Incumbents{3, 1, 2, 4}},
		"a drawn leader displaces the last":     {[]int{5}, 2, false, Incumbents{5, 1, 2, 3}},
		"a late leader is removed":              {[]int{1}, 2, true, Incumbents{2, 3, 4}},
		"a failed leader is replaced":           {[]int{1, 5}, 3, false, Incumbents{5, 2, 3, 4}},
		"a late drawn leader is not kept":       {[]int{1, 5}, 3, true, Incumbents{2, 3, 4}},
		"the union view ends in the first view": {[]int{1}, unionView, false, Incumbents{1, 2, 3, 4}},
	} {
		tip := chaintest.NewBuilder(7, 1, 1000).Tip
		clock := &timer.Clock{Now: time.Second}
		members := peers.NewTable(clock, nil).NewMembers(tip.Committee, tip.Committee.Members[0].PublicKey, 30*time.Second)
		p := New(Config{Members: members, Incumbents: Incumbents{1, 2, 3, 4}})
		for offset, leader := range test.leaders {
			p.views[uint32(FirstLedView+offset)] = &viewState{election: election{winner: leader}, startAt: clock.Now}
		}
		if len(test.leaders) > 0 {
			p.firstLeader = test.leaders[0]
			p.firstLedAt = clock.Now
		}
		if test.isLate {
			clock.Now += members.Timing.ForView(test.decidedView).Length
		}

		require.Equal(t, test.expected, p.ChooseIncumbents(test.decidedView), name)
		require.Equal(t, Incumbents{1, 2, 3, 4}, p.Incumbents, name)
	}
}
