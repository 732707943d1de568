package rewards

import (
	"errors"
	"math/big"
	"regexp"
	"slices"
)

var budgetPattern = regexp.MustCompile(`^([0-9]{1,40})(?:\.([0-9]{1,36}))?$`)

// Budget is an amount in any currency. Rewards have as many decimal places as its text. It is a command-line flag.
type Budget struct {
	units        *big.Int
	decimalCount int
}

// Type implements pflag.Value.
func (b *Budget) Type() string { return "amount" }

// Set implements pflag.Value.
func (b *Budget) Set(text string) error {
	match := budgetPattern.FindStringSubmatch(text)
	if match == nil {
		return errors.New("expected up to 40 digits with an optional decimal point and up to 36 more, such as 250000.00")
	}
	b.units, _ = new(big.Int).SetString(match[1]+match[2], 10)
	b.decimalCount = len(match[2])
	return nil
}

// String returns the amount, or "" for the zero value.
func (b *Budget) String() string {
	if b.units == nil {
		return ""
	}
	return b.formatUnits(b.units)
}

func (b *Budget) formatUnits(units *big.Int) string {
	scale := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(b.decimalCount)), nil)
	return new(big.Rat).SetFrac(units, scale).FloatString(b.decimalCount)
}

// divide returns amounts in proportion to scores that sum to the budget, all zero if totalScore is zero, or nil without a budget.
// The units that rounding down leaves go to the largest remainders, and among equal ones to the lowest indexes.
func (b *Budget) divide(scores []*big.Int, totalScore *big.Int) []string {
	switch {
	case b.units == nil:
		return nil
	case totalScore.Sign() == 0:
		return slices.Repeat([]string{b.formatUnits(totalScore)}, len(scores))
	}
	amounts, remainders, order := make([]big.Int, len(scores)), make([]big.Int, len(scores)), make([]int, len(scores))
	unassigned := new(big.Int).Set(b.units)
	for index, score := range scores {
		amounts[index].QuoRem(new(big.Int).Mul(b.units, score), totalScore, &remainders[index])
		unassigned.Sub(unassigned, &amounts[index])
		order[index] = index
	}
	slices.SortStableFunc(order, func(first, second int) int { return remainders[second].Cmp(&remainders[first]) })
	for _, index := range order[:unassigned.Int64()] {
		amounts[index].Add(&amounts[index], big.NewInt(1))
	}
	texts := make([]string, len(scores))
	for index := range amounts {
		texts[index] = b.formatUnits(&amounts[index])
	}
	return texts
}
