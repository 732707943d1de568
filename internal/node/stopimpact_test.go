package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func newMemberSet(memberCount int, members ...int) chain.Bitmap {
	set := chain.NewBitmap(memberCount)
	for _, member := range members {
		set.Set(member)
	}
	return set
}

func TestOnlyCountedVotingMembersThatStayedConnectedAreReady(t *testing.T) {
	const readyMember, uncounted, fenced, paused, restarted, stopped = 0, 1, 2, 3, 4, 5
	committee, sampledAt := chaintest.NewBuilder(6, 1, 1).Tip.Committee, time.Now()
	before, after := sampledAt.Add(-time.Second), sampledAt.Add(time.Second)
	peers := map[chain.MemberKey]p2p.PeerStatus{
		committee.Members[paused].PublicKey:    {ConnectedAt: before},
		committee.Members[restarted].PublicKey: {IsAnswering: true, ConnectedAt: after},
	}
	for _, index := range []int{readyMember, uncounted, fenced} {
		peers[committee.Members[index].PublicKey] = p2p.PeerStatus{IsAnswering: true, ConnectedAt: before}
	}
	status := &replica.Status{Committee: committee, NonVoting: newMemberSet(6, fenced)}
	ready := findReadyMembers(status, newMemberSet(6, readyMember, fenced, paused, restarted, stopped), peers, sampledAt)
	require.Equal(t, []int{readyMember}, slices.Collect(ready.All()))
}

func TestStopLosesThePairsOnWhichAReadyMemberAbstains(t *testing.T) {
	builder := chaintest.NewBuilder(4, 3, 1)
	price, err := chain.ParsePrice("100")
	require.NoError(t, err)
	round, transcript := builder.Extend(chaintest.Options{Price: func(member, pair int) chain.Price {
		if member == 3 && pair == 1 || pair == 2 {
			return chain.NoPrice
		}
		return price
	}})
	committee, all := builder.Tip.Committee, newMemberSet(4, 0, 1, 2, 3)

	require.Equal(t, &admin.StopImpact{Round: 1}, computeStopImpact(committee, round, transcript.Reveals, all, newMemberSet(4, 3)))
	require.Equal(t, &admin.StopImpact{Round: 1, LostPairs: committee.Pairs[1:2]},
		computeStopImpact(committee, round, transcript.Reveals, all, newMemberSet(4, 0)))
	require.Equal(t, &admin.StopImpact{Round: 1, SpareWeight: -1, UnreadyMembers: []string{"member-2"}, LostPairs: committee.Pairs[:2]},
		computeStopImpact(committee, round, transcript.Reveals, newMemberSet(4, 0, 1), newMemberSet(4, 3)))
}

func TestStopMakesThePairsUncertainOnWhichAReadyMemberHasWideBounds(t *testing.T) {
	builder := chaintest.NewBuilder(4, 2, 1)
	round, transcript := builder.Extend(chaintest.Options{Bounds: func(member, pair int) chain.Bounds {
		if member == 3 && pair == 1 {
			return chain.Bounds{Lower: 70, Upper: 70}
		}
		return chain.Bounds{}
	}})
	committee, all := builder.Tip.Committee, newMemberSet(4, 0, 1, 2, 3)

	require.Equal(t, &admin.StopImpact{Round: 1}, computeStopImpact(committee, round, transcript.Reveals, all, newMemberSet(4, 3)))
	require.Equal(t, &admin.StopImpact{Round: 1, UncertainPairs: committee.Pairs[1:]},
		computeStopImpact(committee, round, transcript.Reveals, all, newMemberSet(4, 0)))
}

func TestStopImpactNeedsACurrentRoundOfASettledCommittee(t *testing.T) {
	f := newMemberFixture(t, chaintest.NewBuilder(4, 3, time.Now().Add(-time.Hour).UnixMilli()), 0)
	f.start()
	predictAfter := func(options chaintest.Options, otherNames ...string) (*admin.StopImpact, error) {
		round, transcript := f.builder.Extend(options)
		f.performOutput(&replica.Output{Rounds: []replica.Published{{Round: round, Transcript: transcript}}})
		return admin.NewClient(f.home.Directory).PredictStopImpact(t.Context(), otherNames)
	}

	_, err := predictAfter(chaintest.Options{})
	require.ErrorContains(t, err, "newest round, 1, is stale")
	impact, err := predictAfter(chaintest.Options{Round: f.home.Genesis.RoundAt(time.Now().UnixMilli()) + 1})
	require.NoError(t, err)
	require.Equal(t, []string{"member-2", "member-3"}, impact.UnreadyMembers)
	_, err = predictAfter(chaintest.Options{}, "nobody")
	require.ErrorContains(t, err, `no member "nobody"`)
	_, err = predictAfter(chaintest.Options{Approve: f.builder.NewCommittee(0, 5, chaintest.NewPairs(3))})
	require.ErrorContains(t, err, "a committee change is in progress")
}
