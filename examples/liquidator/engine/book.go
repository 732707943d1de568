// Package engine re-margins a book of loans and margin accounts against the prices of one round.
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
)

// account is insolvent when its health, the value of its collateral over that of its debt, is
// below 1. A position is worth its quantity times its pair's price, in the venue's settlement
// currency. collateralQuantity is net of the venue's haircut.
type account struct {
	collateralQuantity, debtQuantity float64
	// The index len(Book.pairs) is cash.
	collateralPair, debtPair uint16
	isClosed                 bool
}

// Book holds the accounts. It is not safe for concurrent use.
type Book struct {
	pairs     []string
	accounts  []account
	lastRound uint64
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
	OpeningPrices []chain.Decimal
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
		if !price.IsZero() {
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
	book := &Book{pairs: slices.Clone(config.Pairs), accounts: make([]account, config.AccountCount)}
	values, cash := book.convertPrices(config.Pairs, config.OpeningPrices), uint16(len(config.Pairs))
	for index := range book.accounts {
		collateralPair, debtPair := drawPair(), drawPair()
		switch {
		case index%3 == 0:
			collateralPair = cash
		case index%3 == 1 || collateralPair == debtPair:
			debtPair = cash
		}
		debtValue := 5000 * math.Exp(1.5*random.NormFloat64())
		book.accounts[index] = account{
			collateralQuantity: debtValue * (1 + meanMargin*random.ExpFloat64()) / values[collateralPair],
			debtQuantity:       debtValue / values[debtPair],
			collateralPair:     collateralPair,
			debtPair:           debtPair,
		}
	}
	return book, nil
}

// convertPrices returns the prices in the book's pair order, followed by cash. Matching by name
// survives a committee change that reorders the pairs. An absent or unpriced pair is NaN.
func (b *Book) convertPrices(pairs []string, prices []chain.Decimal) []float64 {
	pricesByPair := make(map[string]chain.Decimal, len(pairs))
	for index, pair := range pairs {
		pricesByPair[pair] = prices[index]
	}
	values := make([]float64, 0, len(b.pairs)+1)
	for _, pair := range b.pairs {
		value := math.NaN()
		if price := pricesByPair[pair]; !price.IsZero() {
			value = price.Float64()
		}
		values = append(values, value)
	}
	return append(values, 1)
}

// computeHealth returns NaN if either position has no price.
func (a *account) computeHealth(values []float64) float64 {
	return a.collateralQuantity * values[a.collateralPair] / (a.debtQuantity * values[a.debtPair])
}
