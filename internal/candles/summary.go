package candles

import "github.com/pico-markets/oracle/chain"

// RoundPrice is a firm price, and the number of the round that certifies it.
type RoundPrice struct {
	Price chain.Price
	Round uint64
}

// Summary describes the firm prices of one pair in consecutive rounds. It is zero if there is none.
// Of equal extremes, it names the first.
type Summary struct {
	Open, High, Low, Close RoundPrice
	PricedCount            uint64
}

// NewSummary returns the summary of one round.
func NewSummary(price chain.Price, round uint64) Summary {
	if price == chain.NoPrice {
		return Summary{}
	}
	only := RoundPrice{price, round}
	return Summary{only, only, only, only, 1}
}

// Extend adds the summary of later rounds to s.
func (s *Summary) Extend(later Summary) {
	if later.PricedCount == 0 {
		return
	}
	if s.PricedCount == 0 {
		*s = later
		return
	}
	if later.High.Price > s.High.Price {
		s.High = later.High
	}
	if later.Low.Price < s.Low.Price {
		s.Low = later.Low
	}
	s.Close, s.PricedCount = later.Close, s.PricedCount+later.PricedCount
}
