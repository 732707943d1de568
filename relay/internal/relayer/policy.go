package relayer

import (
	"math/big"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/relay/internal/contract"
)

const basisPointsPerUnit = 10_000

// Policy says which transactions a relayer pays for, beside handovers, restarts and evidence.
type Policy struct {
	// Pairs are normalized.
	Pairs []string
	// A pair is updated if its estimate has moved by DeviationBps, or its stored result is as old as Heartbeat.
	DeviationBps int
	Heartbeat    time.Duration
	// ToleranceBps and MaxEvidenceAge are those of the adapters. A pair is also updated when it enters or leaves them.
	ToleranceBps   int
	MaxEvidenceAge time.Duration
	// StoresKeys makes the relayer store each committee's keys, which makes every later update cheaper.
	StoresKeys bool
}

// quote is what a Policy compares of a stored or certified result. Its estimate is 0 without a price.
type quote struct {
	estimate *big.Int
	isUsable bool
}

// convertResult takes the zero Result for a delisted pair.
func (p *Policy) convertResult(result chain.Result) quote {
	return quote{contract.ScalePrice(result.Estimate), result.PriceWithin(p.ToleranceBps, p.MaxEvidenceAge) != chain.NoPrice}
}

func (p *Policy) convertStoredPrice(stored contract.StoredPrice) quote {
	return quote{stored.Estimate, stored.Estimate.Sign() != 0 && stored.DistanceBps.Cmp(big.NewInt(int64(p.ToleranceBps))) <= 0 &&
		stored.EvidenceAge.Cmp(big.NewInt(int64(p.MaxEvidenceAge/time.Second))) <= 0}
}

// assess compares a quote with that of a round which is age newer.
// A pair that is not due but nearly so joins another pair's update, which costs a thirtieth of its own.
func (p *Policy) assess(old, latest quote, age time.Duration) (isDue, isNearlyDue bool) {
	if old.isUsable != latest.isUsable || old.estimate.Sign() != latest.estimate.Sign() {
		return true, true
	}
	move := new(big.Int).Sub(latest.estimate, old.estimate)
	move.Abs(move).Mul(move, big.NewInt(basisPointsPerUnit))
	threshold := new(big.Int).Mul(old.estimate, big.NewInt(int64(p.DeviationBps)))
	hasMoved := func() bool { return move.Sign() != 0 && move.Cmp(threshold) >= 0 }
	isDue = age >= p.Heartbeat || hasMoved()
	move.Lsh(move, 1)
	return isDue, 2*age >= p.Heartbeat || hasMoved()
}
