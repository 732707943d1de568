package risk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const absent = chain.MaxPrice

// analyzeRounds takes 10 rounds of 10 equal members and 5 pairs. editPrice changes a moving, noisy price.
func analyzeRounds(editPrice func(round, member, pair int, price chain.Price) chain.Price) (*chain.Committee, *Report) {
	committee := chaintest.NewBuilder(10, 5, 1).Tip.Genesis.Committee
	var rounds []Round
	for index := range 10 {
		round := Round{Number: uint64(index + 1)}
		for member := range committee.Members {
			reveal := &chain.Reveal{Member: member}
			for pair := range committee.Pairs {
				reveal.Prices = append(reveal.Prices, editPrice(index+1, member, pair, chain.Price(1_000_000+100*index+member)))
			}
			reveal.Report = chain.NewExactReport(reveal.Prices)
			if reveal.Prices[0] != absent {
				round.Reveals = append(round.Reveals, reveal)
			}
		}
		round.Results = chain.ComputeResults(committee, round.Reveals)
		rounds = append(rounds, round)
	}
	return committee, Analyze(committee, rounds)
}

func listNames(committee *chain.Committee, members ...int) (names []string) {
	for _, member := range members {
		names = append(names, committee.Members[member].Name)
	}
	return names
}

func TestMembersThatAbstainOrFreezeTogetherFormGroups(t *testing.T) {
	committee, report := analyzeRounds(func(round, member, pair int, price chain.Price) chain.Price {
		switch {
		case member <= 1 && pair == 1 && round >= 4 && round <= 7:
			return chain.NoPrice
		case member >= 7 && pair >= 2 && pair <= 3 && round >= 3:
			return chain.Price(999_000 + member)
		case member == 4 && pair == 0:
			return chain.NoPrice
		}
		return price
	})
	require.Equal(t, []Group{
		{Members: listNames(committee, 7, 8, 9), Weight: 3, Pairs: committee.Pairs[2:4], RoundCount: 5},
		{Members: listNames(committee, 0, 1), Weight: 2, Pairs: committee.Pairs[1:2], RoundCount: 4},
	}, report.Groups)
	require.Equal(t, []Pair{
		{Name: committee.Pairs[1], Round: 7, SpareWeight: 1, AbstainingMembers: listNames(committee, 0, 1)},
		{Name: committee.Pairs[0], Round: 10, SpareWeight: 2, AbstainingMembers: listNames(committee, 4)},
	}, report.Pairs[:2])
}

func TestClosedMarketsPeggedPairsRestartsAndAbsentMembersFormNoGroup(t *testing.T) {
	committee, report := analyzeRounds(func(round, member, pair int, price chain.Price) chain.Price {
		switch {
		case member >= 6 && round >= 5:
			return absent
		case pair == 1, member <= 1 && round == 2:
			return chain.NoPrice
		case pair == 2:
			return 1_000_000
		}
		return price
	})
	require.Empty(t, report.Groups)
	require.Equal(t, committee.Pairs[1:2], report.UnreportedPairs)
	require.EqualValues(t, -1, report.Pairs[0].SpareWeight)
}

func TestPairOnWhichEveryMemberHasJustAbstainedComesFirst(t *testing.T) {
	committee, report := analyzeRounds(func(round, _, pair int, price chain.Price) chain.Price {
		if round == 10 && pair == 3 {
			return chain.NoPrice
		}
		return price
	})
	everyMember := listNames(committee, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	require.Equal(t, Pair{Name: committee.Pairs[3], Round: 10, SpareWeight: -7, AbstainingMembers: everyMember}, report.Pairs[0])
}

func TestPairWhoseReportsDisagreeIsUncertain(t *testing.T) {
	committee, report := analyzeRounds(func(_, member, pair int, price chain.Price) chain.Price {
		if pair == 2 {
			return price + chain.Price(member)*1_000_000
		}
		return price
	})
	require.Equal(t, committee.Pairs[2:3], report.UncertainPairs)
}
