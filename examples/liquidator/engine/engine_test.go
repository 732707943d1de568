package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func newRound(number uint64, values ...float64) Round {
	round := Round{Number: number, Prices: make([]chain.Decimal, len(values))}
	for index, value := range values {
		round.Pairs = append(round.Pairs, fmt.Sprintf("T%d-USD", index))
		round.Prices[index] = chain.MustParseDecimal(fmt.Sprint(value))
	}
	return round
}

// newSmallBook returns a long on T0 (insolvent below 80), a short on T1 (insolvent above 12.5)
// and a loan of T1 against T0 (insolvent when T0 is below 5 T1).
func newSmallBook() *Book {
	return &Book{pairs: []string{"T0-USD", "T1-USD"}, accounts: []account{
		{collateralPair: 0, collateralQuantity: 1, debtPair: 2, debtQuantity: 80},
		{collateralPair: 2, collateralQuantity: 125, debtPair: 1, debtQuantity: 10},
		{collateralPair: 0, collateralQuantity: 1, debtPair: 1, debtQuantity: 5},
	}}
}

func TestRemarginClosesExactlyTheInsolventAccounts(t *testing.T) {
	for name, test := range map[string]struct {
		prices   []float64
		expected Result
	}{
		"solvent":           {[]float64{100, 10}, Result{OpenCount: 3}},
		"at the threshold":  {[]float64{80, 12.5}, Result{OpenCount: 3}},
		"collateral falls":  {[]float64{79.99, 10}, Result{Liquidated: []int{0}, OpenCount: 2}},
		"debt rises":        {[]float64{100, 21}, Result{Liquidated: []int{1, 2}, OpenCount: 1}},
		"no_price":          {[]float64{0, 21}, Result{Liquidated: []int{1}, OpenCount: 2, UnpricedCount: 2}},
		"pair is delisted":  {[]float64{1}, Result{Liquidated: []int{0}, OpenCount: 2, UnpricedCount: 2}},
		"nothing is priced": {[]float64{0, 0}, Result{OpenCount: 3, UnpricedCount: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := newSmallBook().Remargin(newRound(1, test.prices...))
			require.NoError(t, err)
			assert.Equal(t, test.expected, result)
		})
	}
}

func TestRemarginMatchesPairsByName(t *testing.T) {
	round := newRound(1, 100, 10)
	slices.Reverse(round.Pairs)
	slices.Reverse(round.Prices)
	result, err := newSmallBook().Remargin(round)
	require.NoError(t, err)
	assert.Equal(t, Result{OpenCount: 3}, result)
}

func TestRemarginRejectsStaleAndRepeatedRounds(t *testing.T) {
	book := newSmallBook()
	stale := newRound(5, 1, 10)
	stale.IsStale = true
	_, err := book.Remargin(stale)
	require.ErrorIs(t, err, ErrStaleRound)

	result, err := book.Remargin(newRound(6, 70, 10))
	require.NoError(t, err)
	assert.Equal(t, []int{0}, result.Liquidated)
	_, err = book.Remargin(newRound(6, 1, 10))
	require.ErrorIs(t, err, ErrStaleRound)

	result, err = book.Remargin(newRound(7, 70, 10))
	require.NoError(t, err)
	assert.Equal(t, Result{OpenCount: 2}, result)
}

func TestAuditCountsErrorsBeyondTheTolerance(t *testing.T) {
	for name, test := range map[string]struct {
		published        float64
		truths           []float64
		wrongful, missed int
	}{
		"wrongful":                  {79, []float64{80.5}, 1, 0},
		"wrongful within tolerance": {79, []float64{80.3}, 0, 0},
		"missed":                    {81, []float64{79.5}, 0, 1},
		"missed within tolerance":   {81, []float64{79.7}, 0, 0},
		"unpriced is not missed":    {0, []float64{1}, 0, 0},
		"jump while sampling":       {100, []float64{100, 1}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			book, round := newSmallBook(), newRound(1, test.published, 10)
			result, err := book.Remargin(round)
			require.NoError(t, err)
			var truePrices [][]chain.Decimal
			for _, truth := range test.truths {
				truePrices = append(truePrices, newRound(1, truth, 10).Prices)
			}
			wrongful, missed := book.Audit(round, result, 50, truePrices...)
			assert.Equal(t, []int{test.wrongful, test.missed}, []int{wrongful, missed})
		})
	}
}

func generateTestBook(t testing.TB, accountCount int, opening Round) *Book {
	book, err := GenerateBook(
		BookConfig{Seed: 1, AccountCount: accountCount, PairZipf: 1.1, Pairs: opening.Pairs, OpeningPrices: opening.Prices},
	)
	require.NoError(t, err)
	return book
}

func TestGeneratedBookIsSolventUnevenAndReproducible(t *testing.T) {
	opening := newRound(1, append(slices.Repeat([]float64{1e-9, 3, 1e9}, 133), 0)...)
	book := generateTestBook(t, 100_000, opening)
	assert.Equal(t, generateTestBook(t, 100_000, opening), book)
	positionCounts := make([]int, 401)
	for _, generated := range book.accounts {
		positionCounts[generated.collateralPair]++
		positionCounts[generated.debtPair]++
	}
	assert.InEpsilon(t, 12.6, float64(positionCounts[0])/float64(positionCounts[9]), 0.15)
	assert.Zero(t, positionCounts[399])
	result, err := book.Remargin(opening)
	require.NoError(t, err)
	assert.Equal(t, Result{OpenCount: 100_000}, result)
}

func BenchmarkRemargin(b *testing.B) {
	for name, price := range map[string]float64{"quiet": 99.9, "crash": 1} {
		b.Run(name, func(b *testing.B) {
			opening := generateTestBook(b, 2_000_000, newRound(1, slices.Repeat([]float64{100}, 400)...))
			round := newRound(2, slices.Repeat([]float64{price}, 400)...)
			for b.Loop() {
				b.StopTimer()
				book := &Book{pairs: opening.pairs, accounts: slices.Clone(opening.accounts)}
				b.StartTimer()
				result, err := book.Remargin(round)
				require.NoError(b, err)
				b.ReportMetric(float64(len(result.Liquidated)), "liquidations")
			}
		})
	}
}
