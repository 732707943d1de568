package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func newExactQuote(price float64) Quote { return Quote{price, price, price} }

func newRoundOfQuotes(number uint64, quotes ...Quote) Round {
	round := Round{Number: number, Quotes: quotes}
	for index := range quotes {
		round.Pairs = append(round.Pairs, fmt.Sprintf("T%d-USD", index))
	}
	return round
}

func newRound(number uint64, prices ...float64) Round {
	var quotes []Quote
	for _, price := range prices {
		quotes = append(quotes, newExactQuote(price))
	}
	return newRoundOfQuotes(number, quotes...)
}

const cash = 2

// newTestBook returns a book in which T0 opened at 100 and T1 at 10.
func newTestBook(accounts ...account) *Book {
	return newBook([]string{"T0-USD", "T1-USD"}, []float64{100, 10}, accounts)
}

// newSmallBook returns a long on T0 (insolvent below 80), a short on T1 (insolvent above 12.5)
// and a loan of T1 against T0 (insolvent when T0 is below 5 T1).
func newSmallBook() *Book {
	return newTestBook(
		account{collateralPairs: [2]uint16{0, cash}, collateralQuantities: [2]float64{1}, debtPair: cash, debtQuantity: 80},
		account{collateralPairs: [2]uint16{cash, cash}, collateralQuantities: [2]float64{125}, debtPair: 1, debtQuantity: 10},
		account{collateralPairs: [2]uint16{0, cash}, collateralQuantities: [2]float64{1}, debtPair: 1, debtQuantity: 5},
	)
}

func TestRemarginClosesExactlyTheInsolventAccounts(t *testing.T) {
	for name, test := range map[string]struct {
		round    Round
		expected Result
	}{
		"solvent":           {newRound(1, 100, 10), Result{OpenCount: 3}},
		"at the threshold":  {newRound(1, 80, 12.5), Result{OpenCount: 3}},
		"collateral falls":  {newRound(1, 79.99, 10), Result{Liquidated: []int{0}, OpenCount: 2}},
		"debt rises":        {newRound(1, 100, 21), Result{Liquidated: []int{1, 2}, OpenCount: 1}},
		"no_price":          {newRound(1, 0, 21), Result{Liquidated: []int{1}, OpenCount: 2, UnboundedCount: 2}},
		"pair is delisted":  {newRound(1, 1), Result{Liquidated: []int{0}, OpenCount: 2, UnboundedCount: 2}},
		"nothing is priced": {newRound(1, 0, 0), Result{OpenCount: 3, UnboundedCount: 3}},

		"solvent at one bound":     {newRoundOfQuotes(1, Quote{60, 50, 80}, Quote{15, 12.5, 20}), Result{OpenCount: 3}},
		"insolvent at both bounds": {newRoundOfQuotes(1, Quote{55, 50, 60}, Quote{15, 13, 20}), Result{Liquidated: []int{0, 1, 2}}},
		"only the needed bounds":   {newRoundOfQuotes(1, Quote{55, 0, 60}, Quote{15, 13, 0}), Result{Liquidated: []int{0, 1, 2}}},
		"only the other bounds":    {newRoundOfQuotes(1, Quote{5, 4, 0}, Quote{15, 0, 20}), Result{OpenCount: 3, UnboundedCount: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := newSmallBook().Remargin(test.round)
			require.NoError(t, err)
			assert.Equal(t, test.expected, result)
		})
	}
}

// The account holds one T0 against a debt of 90, which is a leverage of 10, and some T1, which loses its bounds.
func TestPositionWithoutBoundsShieldsOnlyItsOwnValue(t *testing.T) {
	for name, test := range map[string]struct {
		quantity, lastPrice, estimate, fallenPrice float64
		isLiquidated                               bool
	}{
		"one dollar":                         {0.1, 10, 0, 87.9, true},
		"one dollar that may have doubled":   {0.1, 10, 0, 88, false},
		"most of the collateral":             {4, 10, 0, 10, false},
		"last bound above the opening price": {0.1, 50, 0, 80, false},
		"last bound below the opening price": {0.1, 5, 0, 88.9, true},
		"estimate above the last bound":      {0.1, 10, 50, 80, false},
		"estimate below the last bound":      {0.1, 10, 1, 88, false},
	} {
		t.Run(name, func(t *testing.T) {
			book := newTestBook(account{collateralPairs: [2]uint16{0, 1}, collateralQuantities: [2]float64{1, test.quantity},
				debtPair: cash, debtQuantity: 90})
			// The assumed price must not compound over the rounds without bounds.
			for index, price := range []float64{test.lastPrice, 0, 0} {
				_, err := book.Remargin(newRound(uint64(index+1), 100, price))
				require.NoError(t, err)
			}
			result, err := book.Remargin(newRoundOfQuotes(4, newExactQuote(test.fallenPrice), Quote{Estimate: test.estimate}))
			require.NoError(t, err)
			assert.Equal(t, test.isLiquidated, len(result.Liquidated) == 1)
		})
	}
}

func TestNewQuoteConvertsBothFormats(t *testing.T) {
	price, err := chain.ParsePrice("201")
	require.NoError(t, err)
	newResult := func(lower, upper chain.Distance, age time.Duration) chain.Result {
		bounds := chain.Bounds{Lower: lower, Upper: upper, Age: chain.NewBounds(price, price, price, age).Age}
		return chain.Result{Estimate: price, Bounds: bounds, Reason: chain.TooUncertain}
	}
	for name, test := range map[string]struct {
		result   chain.Result
		expected []float64
	}{
		"format 1 price":    {chain.Result{Price: price, Low: price, High: price}, []float64{201, 201 / 1.02, 205.02}},
		"format 1 no_price": {chain.Result{}, []float64{0, 0, 0}},
		"closed market":     {chain.Result{Reason: chain.MarketClosed}, []float64{0, 0, 0}},
		"wide bounds":       {newResult(50, 100, 4*time.Minute), []float64{201, 200, 203.01}},
		"one bound":         {newResult(chain.Unbounded, 100, 0), []float64{201, 0, 203.01}},
		"old evidence":      {newResult(1, 1, 4*time.Minute+time.Second), []float64{201, 0, 0}},
		"unknown age":       {newResult(1, 1, 48*time.Hour), []float64{201, 0, 0}},
	} {
		quote := NewQuote(test.result)
		assert.InDeltaSlice(t, test.expected, []float64{quote.Estimate, quote.Lower, quote.Upper}, 1e-9, name)
	}
}

func TestRemarginMatchesPairsByName(t *testing.T) {
	round := newRound(1, 100, 10)
	slices.Reverse(round.Pairs)
	slices.Reverse(round.Quotes)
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
		"missed without a price":    {0, []float64{1}, 0, 2},
		"jump while sampling":       {100, []float64{100, 1}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			book, round := newSmallBook(), newRound(1, test.published, 10)
			result, err := book.Remargin(round)
			require.NoError(t, err)
			var truePrices [][]float64
			for _, truth := range test.truths {
				truePrices = append(truePrices, []float64{truth, 10})
			}
			wrongful, missed := book.Audit(result.Liquidated, 50, truePrices...)
			assert.Equal(t, []int{test.wrongful, test.missed}, []int{wrongful, missed})
		})
	}
}

func generateTestBook(t testing.TB, accountCount int, opening Round) *Book {
	var prices []float64
	for _, quote := range opening.Quotes {
		prices = append(prices, quote.Estimate)
	}
	book, err := GenerateBook(
		BookConfig{Seed: 1, AccountCount: accountCount, PairZipf: 1.1, Pairs: opening.Pairs, OpeningPrices: prices},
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
		positionCounts[generated.collateralPairs[0]]++
		positionCounts[generated.debtPair]++
	}
	assert.InEpsilon(t, 12.6, float64(positionCounts[0])/float64(positionCounts[9]), 0.15)
	assert.Zero(t, positionCounts[399])
	result, err := book.Remargin(opening)
	require.NoError(t, err)
	assert.Equal(t, Result{OpenCount: 100_000}, result)
}

func TestBoundsThatEncloseTheMarketLiquidateNoSolventAccount(t *testing.T) {
	random, prices := rand.New(rand.NewPCG(1, 2)), slices.Repeat([]float64{100}, 40)
	book, liquidatedCount := generateTestBook(t, 20_000, newRound(1, prices...)), 0
	for number := uint64(1); number <= 100; number++ {
		quotes := make([]Quote, len(prices))
		for index := range prices {
			prices[index] *= 1 + 0.03*random.NormFloat64()
			// Each bound is missing in half of the rounds.
			quotes[index].Lower = prices[index] / (1 + 0.02*random.Float64()) * float64(random.IntN(2))
			quotes[index].Upper = prices[index] * (1 + 0.02*random.Float64()) * float64(random.IntN(2))
		}
		result, err := book.Remargin(newRoundOfQuotes(number, quotes...))
		require.NoError(t, err)
		wrongfulCount, _ := book.Audit(result.Liquidated, 0, prices)
		require.Zero(t, wrongfulCount, "round %d", number)
		liquidatedCount += len(result.Liquidated)
	}
	assert.Greater(t, liquidatedCount, 5000)
}

func BenchmarkRemargin(b *testing.B) {
	for name, price := range map[string]float64{"quiet": 99.9, "crash": 1} {
		b.Run(name, func(b *testing.B) {
			opening := generateTestBook(b, 2_000_000, newRound(1, slices.Repeat([]float64{100}, 400)...))
			round := newRound(2, slices.Repeat([]float64{price}, 400)...)
			for b.Loop() {
				b.StopTimer()
				book := newBook(round.Pairs, opening.lastUpperBounds, slices.Clone(opening.accounts))
				b.StartTimer()
				result, err := book.Remargin(round)
				require.NoError(b, err)
				b.ReportMetric(float64(len(result.Liquidated)), "liquidations")
			}
		})
	}
}
