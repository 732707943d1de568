// Package engine re-margins a book of loans and margin accounts against the certified bounds of one round.
package engine

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

const (
	maxAccountCount = 100_000_000
	// meanMargin is the mean of a generated account's health above 1.
	meanMargin = 0.25
	// One account in secondCollateralInterval holds up to maxSecondCollateralShare of its collateral in a further pair.
	secondCollateralInterval, maxSecondCollateralShare = 4, 0.02
)

// account is insolvent when its health, the value of its collateral over that of its debt, is
// below 1. A position is worth its quantity times its pair's price, in the venue's settlement
// currency. collateralQuantities are net of the venue's haircut. No pair is both collateral and debt.
type account struct {
	collateralQuantities [2]float64
	debtQuantity         float64
	// The index after the book's last pair is cash.
	collateralPairs [2]uint16
	debtPair        uint16
	isClosed        bool
}

// Book holds the accounts. It is not safe for concurrent use.
type Book struct {
	pairIndexes map[string]int
	// lastUpperBounds holds each pair's newest upper bound, or its opening price.
	lastUpperBounds []float64
	accounts        []account
	lastRound       uint64
}

func newBook(pairs []string, openingPrices []float64, accounts []account) *Book {
	book := &Book{pairIndexes: map[string]int{}, lastUpperBounds: slices.Clone(openingPrices), accounts: accounts}
	for index, pair := range pairs {
		book.pairIndexes[pair] = index
	}
	return book
}

// BookConfig describes a generated book.
type BookConfig struct {
	Seed         uint64
	AccountCount int
	// PairZipf is the exponent of the pairs' popularity. 0 is uniform.
	PairZipf float64
	Pairs    []string
	// OpeningPrices has one element per pair. Every account is solvent at these prices, and a pair
	// with price 0 gets no accounts.
	OpeningPrices []float64
}

// GenerateBook returns equal numbers of long positions, short positions and loans of one asset against another.
func GenerateBook(config BookConfig) (*Book, error) {
	switch {
	case config.AccountCount < 0 || config.AccountCount > maxAccountCount:
		return nil, fmt.Errorf("account count is %d, expected 0 to %d", config.AccountCount, maxAccountCount)
	case !(config.PairZipf >= 0 && config.PairZipf <= 10):
		return nil, fmt.Errorf("pair Zipf exponent is %v, expected 0 to 10", config.PairZipf)
	case len(config.Pairs) != len(config.OpeningPrices) || len(config.Pairs) > chain.MaxPairs:
		return nil, fmt.Errorf(
			"%d pairs have %d opening prices, expected equal counts up to %d",
			len(config.Pairs),
			len(config.OpeningPrices),
			chain.MaxPairs,
		)
	}
	var pricedPairs []uint16
	var cumulativeWeights []float64
	totalWeight := 0.0
	for index, price := range config.OpeningPrices {
		if price > 0 {
			totalWeight += math.Pow(float64(index+1), -config.PairZipf)
			pricedPairs, cumulativeWeights = append(pricedPairs, uint16(index)), append(cumulativeWeights, totalWeight)
		}
	}
	if len(pricedPairs) == 0 {
		return nil, errors.New("no pair has an opening price")
	}
	random := rand.New(rand.NewPCG(config.Seed, 0))
	drawPair := func() uint16 {
		index, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*totalWeight)
		return pricedPairs[index]
	}
	accounts, prices := make([]account, config.AccountCount), append(slices.Clone(config.OpeningPrices), 1)
	for index := range accounts {
		accounts[index] = generateAccount(index, random, drawPair, prices)
	}
	return newBook(config.Pairs, config.OpeningPrices, accounts), nil
}

// generateAccount returns an account that is solvent at prices, whose last element is cash.
func generateAccount(index int, random *rand.Rand, drawPair func() uint16, prices []float64) account {
	collateralPair, debtPair, cash := drawPair(), drawPair(), uint16(len(prices)-1)
	switch {
	case index%3 == 0:
		collateralPair = cash
	case index%3 == 1 || collateralPair == debtPair:
		debtPair = cash
	}
	secondPair, secondShare := cash, 0.0
	if index%secondCollateralInterval == 0 {
		if pair := drawPair(); pair != debtPair {
			secondPair, secondShare = pair, maxSecondCollateralShare*random.Float64()
		}
	}
	debt := 5000 * math.Exp(1.5*random.NormFloat64())
	collateral := debt * (1 + meanMargin*random.ExpFloat64())
	return account{
		collateralQuantities: [2]float64{
			collateral * (1 - secondShare) / prices[collateralPair], collateral * secondShare / prices[secondPair],
		},
		debtQuantity:    debt / prices[debtPair],
		collateralPairs: [2]uint16{collateralPair, secondPair},
		debtPair:        debtPair,
	}
}
