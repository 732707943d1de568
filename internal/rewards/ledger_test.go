package rewards_test

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/rewards"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func newPrice(t testing.TB, value float64) chain.Price {
	price, err := chain.PriceFromFloat(value)
	require.NoError(t, err)
	return price
}

func newBudget(t testing.TB, text string) (budget rewards.Budget) {
	require.NoError(t, budget.Set(text))
	return budget
}

func mapAccounts(ledger *rewards.Ledger, budget rewards.Budget) map[string]rewards.Account {
	accounts := map[string]rewards.Account{}
	for _, account := range ledger.ListAccounts(budget) {
		accounts[account.Name] = account
	}
	return accounts
}

// alterFunc changes an honest report of pair, given the previous certified estimate.
type alterFunc func(pair int, price *chain.Price, bounds *chain.Bounds, previous chain.Price)

// simulateRounds gives members a noise of 2 bps around a random walk whose steps are mostly smaller, so that the previous
// median is usually nearer to the next one than an honest report is. Members 0 and 1 sample the same, and alter changes member 1.
func simulateRounds(t testing.TB, memberCount, pairCount, roundCount int, alter alterFunc) (rounds []*rewards.Round) {
	committee, random := chaintest.NewBuilder(memberCount, pairCount, 1).Tip.Committee, rand.New(rand.NewPCG(1, 2))
	market, parent := make([]float64, pairCount), make([]chain.Result, pairCount)
	for number := range roundCount {
		reveals := make([]*chain.Reveal, memberCount)
		for member := range reveals {
			reveals[member] = &chain.Reveal{Member: member, Report: chain.NewReport(pairCount)}
		}
		for pair := range market {
			// The walk starts at a power of ten, where prices change their exponent.
			if market[pair] += 0.5e-4 * random.NormFloat64(); random.IntN(20) == 0 {
				market[pair] += 20e-4 * random.NormFloat64()
			}
			for _, reveal := range reveals {
				reveal.Prices[pair] = newPrice(t, 100*(1+market[pair]+2e-4*random.NormFloat64()))
				reveal.Bounds[pair] = chain.Bounds{Lower: 5, Upper: 5}
			}
			reveals[1].Prices[pair] = reveals[0].Prices[pair]
			alter(pair, &reveals[1].Prices[pair], &reveals[1].Bounds[pair], parent[pair].Median())
		}
		round := &rewards.Round{Number: uint64(number + 1), Committee: committee, Results: chain.ComputeResults(committee, reveals),
			Reveals: reveals, ParentCommittee: committee, ParentResults: parent}
		rounds, parent = append(rounds, round), round.Results
	}
	return rounds
}

func sumRounds(rounds []*rewards.Round) *rewards.Ledger {
	ledger := rewards.NewLedger()
	for _, round := range rounds {
		ledger.AddRound(round)
	}
	return ledger
}

func keepReport(int, *chain.Price, *chain.Bounds, chain.Price) {}

func TestAlteredReportsEarnNoMoreThanHonestOnes(t *testing.T) {
	setBounds := func(lower, upper chain.Distance) alterFunc {
		return func(_ int, _ *chain.Price, bounds *chain.Bounds, _ chain.Price) {
			*bounds = chain.Bounds{Lower: lower, Upper: upper}
		}
	}
	for name, test := range map[string]struct {
		alter              alterFunc
		minRatio, maxRatio float64
	}{
		"unchanged":       {keepReport, 1, 1},
		"exact bounds":    {setBounds(0, 0), 1, 1},
		"bounds of 50bps": {setBounds(50, 50), 1, 1},
		"one of 200bps":   {setBounds(5, 150), 0.48, 0.5},
		"a missing bound": {setBounds(chain.Unbounded, 5), 0, 0},
		"abstains on half": {func(pair int, price *chain.Price, _ *chain.Bounds, _ chain.Price) {
			if pair%2 == 0 {
				*price = chain.NoPrice
			}
		}, 0.49, 0.51},
		"repeats": {func(_ int, price *chain.Price, _ *chain.Bounds, previous chain.Price) { *price = previous }, 0, 0},
		"repeats half": {func(pair int, price *chain.Price, _ *chain.Bounds, previous chain.Price) {
			if pair%2 == 0 {
				*price = previous
			}
		}, 0.49, 0.51},
		"far too high": {func(_ int, price *chain.Price, _ *chain.Bounds, _ chain.Price) { *price = chain.MaxPrice }, 0, 0},
		"far too low":  {func(_ int, price *chain.Price, _ *chain.Bounds, _ chain.Price) { *price = chain.MinPrice }, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			accounts := mapAccounts(sumRounds(simulateRounds(t, 10, 20, 300, test.alter)), rewards.Budget{})
			require.Greater(t, *accounts["member-0"].Tracking, 0.95)
			ratio := *accounts["member-1"].Share / *accounts["member-0"].Share
			assert.GreaterOrEqual(t, ratio, test.minRatio)
			assert.LessOrEqual(t, ratio, test.maxRatio)
		})
	}
}

// The amounts are those of the example in docs/guides/rewards.md.
func TestRewardsFollowWeightPointsAndTracking(t *testing.T) {
	document := chaintest.NewBuilder(5, 1, 1).Tip.Committee.CommitteeDocument
	for index, weight := range []uint64{30, 20, 20, 20, 10} {
		document.Members[index].Weight = weight
	}
	committee, err := chain.NewCommittee(document)
	require.NoError(t, err)
	var reveals []*chain.Reveal
	for member, value := range []float64{100, 100, 100, 99} {
		reveals = append(reveals, &chain.Reveal{Member: member, Report: chain.NewExactReport([]chain.Price{newPrice(t, value)})})
	}
	reveals[2].Bounds[0] = chain.Bounds{Lower: 150, Upper: 150}
	results := []chain.Result{{Estimate: newPrice(t, 100), Bounds: chain.Bounds{Lower: 50, Upper: 50}}}
	ledger := sumRounds([]*rewards.Round{{Number: 2, Committee: committee, Results: results, Reveals: reveals,
		ParentCommittee: committee, ParentResults: []chain.Result{{Estimate: newPrice(t, 99)}}}})

	var rows []string
	for _, account := range ledger.ListAccounts(newBudget(t, "1000.00")) {
		rows = append(rows, fmt.Sprint(account.Name, " ", *account.Participation, " ", account.Reward))
	}
	assert.Equal(t, []string{"member-0 1 500.00", "member-1 1 333.33", "member-2 1 166.67", "member-3 1 0.00", "member-4 0 0.00"}, rows)
	assert.Nil(t, mapAccounts(ledger, rewards.Budget{})["member-4"].Coverage)
}

func TestRewardsSumToTheBudgetInAnyOrderOfRounds(t *testing.T) {
	rounds := simulateRounds(t, 7, 5, 100, keepReport)
	ledger := sumRounds(rounds)
	rand.Shuffle(len(rounds), func(i, j int) { rounds[i], rounds[j] = rounds[j], rounds[i] })
	for _, text := range []string{"0", "1", "3", "0100.10", "123456789012345678901234567890.000000000000000001"} {
		accounts, sum := ledger.ListAccounts(newBudget(t, text)), new(big.Rat)
		for _, account := range accounts {
			reward, isDecimal := new(big.Rat).SetString(account.Reward)
			require.True(t, isDecimal)
			sum.Add(sum, reward)
		}
		expected, _ := new(big.Rat).SetString(text)
		assert.Equal(t, expected.String(), sum.String())
		assert.Equal(t, accounts, sumRounds(rounds).ListAccounts(newBudget(t, text)))
	}
}

func TestNothingIsPaidWithoutAnEstimate(t *testing.T) {
	rounds := simulateRounds(t, 4, 1, 1, keepReport)
	rounds[0].Results[0] = chain.Result{Reason: chain.NoSources}
	for _, account := range sumRounds(rounds).ListAccounts(newBudget(t, "10.0")) {
		assert.Equal(t, "0.0", account.Reward)
		assert.Nil(t, account.Share)
	}
}

func TestBudgetRefusesAmbiguousAmounts(t *testing.T) {
	for _, text := range []string{"", "-1", "1,000", "1e6", "1.", ".5", "1 000", "0x10", "1/3"} {
		assert.ErrorContains(t, new(rewards.Budget).Set(text), "such as 250000.00", text)
	}
}

func TestSampleHasOneRoundOfEachPart(t *testing.T) {
	sample, selected := rewards.Sample{From: 5, To: 104, Count: 7}, map[uint64]int{}
	for seed := range 256 {
		previous := sample.From - 1
		for index := range sample.Count {
			sample.Seed[0] = byte(seed)
			round := sample.SelectRound(index)
			require.Greater(t, round, previous)
			selected[round]++
			previous = round
		}
		require.LessOrEqual(t, previous, sample.To)
	}
	assert.Len(t, selected, 100)
	whole := rewards.Sample{From: 1, To: chain.MaxRound, Count: rewards.MaxRounds}
	assert.Greater(t, whole.SelectRound(whole.Count-1), uint64(chain.MaxRound-chain.MaxRound/rewards.MaxRounds-2))
}

func BenchmarkAddRound(b *testing.B) {
	for _, pairCount := range []int{400, 4000} {
		b.Run(fmt.Sprint(pairCount, "_pairs"), func(b *testing.B) {
			round, ledger := simulateRounds(b, 120, pairCount, 2, keepReport)[1], rewards.NewLedger()
			for b.Loop() {
				ledger.AddRound(round)
			}
		})
	}
}

// In every second round, the sources of members 0 and 1 are a round late. Member 1 knows that, and hides the moves that it would miss.
func TestHidingAMissedMoveEarnsNothing(t *testing.T) {
	for _, withholdsReport := range []bool{false, true} {
		rounds := simulateRounds(t, 10, 1, 2000, keepReport)
		for index := 1; index < len(rounds); index += 2 {
			round := rounds[index]
			previous := round.ParentResults[0].Median()
			round.Reveals[0].Prices[0], round.Reveals[1].Prices[0] = previous, previous
			switch isMove := math.Abs(round.Results[0].Median().Float64()/previous.Float64()-1) > 9e-4; {
			case isMove && withholdsReport:
				round.Reveals = slices.Delete(round.Reveals, 1, 2)
			case isMove:
				round.Reveals[1].Prices[0] = chain.NoPrice
			}
		}
		accounts := mapAccounts(sumRounds(rounds), rewards.Budget{})
		assert.Less(t, *accounts["member-1"].Share, *accounts["member-0"].Share)
	}
}
