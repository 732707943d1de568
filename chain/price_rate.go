package chain

import (
	"math/big"
	"strings"
)

// preferredIntermediate is the asset through which a cross rate goes if several connect its two assets.
const preferredIntermediate = "USD"

// RateLeg is one listed pair behind a rate.
type RateLeg struct {
	Pair string `json:"pair"`
	// IsInverse means that the rate is divided by Price instead of multiplied.
	IsInverse bool `json:"inverse"`
	// Price is zero until ComputeRate.
	Price Decimal `json:"price"`
}

// Rate is the price of one asset in another, from one or two results of one round.
type Rate struct {
	Pair string `json:"pair"`
	// Value is Rat rounded half up to DecimalDigits digits. Low and High combine the legs' bounds likewise.
	Value Decimal   `json:"rate"`
	Low   Decimal   `json:"low"`
	High  Decimal   `json:"high"`
	Legs  []RateLeg `json:"legs"`
}

// Rat returns the unrounded rate.
func (r *Rate) Rat() *big.Rat {
	product := big.NewRat(1, 1)
	for _, leg := range r.Legs {
		leg.applyTo(product, leg.Price, leg.Price)
	}
	return product
}

func (l *RateLeg) applyTo(product *big.Rat, factor, divisor Decimal) {
	if l.IsInverse {
		product.Quo(product, divisor.Rat())
	} else {
		product.Mul(product, factor.Rat())
	}
}

// FindRoute returns the legs of the normalized pair, or nil if there are none: the pair itself, its
// inverse, or two pairs through USD, or else through the first such asset in byte order. The route
// depends only on the listing, so an unpriced leg never switches a rate to another market.
func (c *Committee) FindRoute(pair string) []RateLeg {
	base, quote, _ := strings.Cut(pair, "-")
	if base == quote {
		return nil
	}
	if leg, ok := c.findLeg(base, quote); ok {
		return []RateLeg{leg}
	}
	route, chosen := c.findRouteThrough(base, preferredIntermediate, quote), ""
	if route != nil {
		return route
	}
	for _, listed := range c.Pairs {
		left, intermediate, _ := strings.Cut(listed, "-")
		if intermediate == base {
			left, intermediate = intermediate, left
		}
		if left == base && (route == nil || intermediate < chosen) {
			if candidate := c.findRouteThrough(base, intermediate, quote); candidate != nil {
				route, chosen = candidate, intermediate
			}
		}
	}
	return route
}

func (c *Committee) findRouteThrough(base, intermediate, quote string) []RateLeg {
	first, hasFirst := c.findLeg(base, intermediate)
	second, hasSecond := c.findLeg(intermediate, quote)
	if !hasFirst || !hasSecond {
		return nil
	}
	return []RateLeg{first, second}
}

func (c *Committee) findLeg(base, quote string) (RateLeg, bool) {
	if pair := base + "-" + quote; c.FindPair(pair) >= 0 {
		return RateLeg{Pair: pair}, true
	}
	inverse := quote + "-" + base
	return RateLeg{Pair: inverse, IsInverse: true}, c.FindPair(inverse) >= 0
}

// ComputeRate returns the rate of the normalized pair from the results of one round under c. If
// there is none, unpricedPair is the leg with no_price, or "" if FindRoute finds no route.
func (c *Committee) ComputeRate(results []Result, pair string) (rate *Rate, unpricedPair string) {
	rate = &Rate{Pair: pair, Legs: c.FindRoute(pair)}
	if rate.Legs == nil {
		return nil, ""
	}
	low, high := big.NewRat(1, 1), big.NewRat(1, 1)
	for index := range rate.Legs {
		leg := &rate.Legs[index]
		result := results[c.FindPair(leg.Pair)]
		if !result.IsPriced() || result.Low == NoPrice || result.High == NoPrice {
			return nil, leg.Pair
		}
		leg.Price = result.Price.Value()
		leg.applyTo(low, result.Low.Value(), result.High.Value())
		leg.applyTo(high, result.High.Value(), result.Low.Value())
	}
	rate.Value, rate.Low, rate.High = roundDecimal(rate.Rat()), roundDecimal(low), roundDecimal(high)
	return rate, ""
}
