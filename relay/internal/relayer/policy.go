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

// assess compares a stored result with that of a round of the given time, which is the zero Result for a delisted pair.
// A pair that is not due but nearly so joins another pair's update, which costs a thirtieth of its own.
func (p *Policy) assess(stored contract.StoredPrice, result chain.Result, roundTime time.Time) (isDue, isNearlyDue bool) {
	age := roundTime.Sub(time.Unix(stored.Time.Int64(), 0))
	if age < time.Second {
		return false, false
	}
	estimate := contract.ScalePrice(result.Estimate)
	wasUsable := stored.Estimate.Sign() != 0 && stored.DistanceBps.Cmp(big.NewInt(int64(p.ToleranceBps))) <= 0 &&
		stored.EvidenceAge.Cmp(big.NewInt(int64(p.MaxEvidenceAge/time.Second))) <= 0
	isUsable := result.PriceWithin(p.ToleranceBps, p.MaxEvidenceAge) != chain.NoPrice
	if stored.Time.Sign() == 0 || wasUsable != isUsable || estimate.Sign() != stored.Estimate.Sign() {
		return true, true
	}

	move := new(big.Int).Sub(estimate, stored.Estimate)
	move.Abs(move).Mul(move, big.NewInt(basisPointsPerUnit))
	threshold := new(big.Int).Mul(stored.Estimate, big.NewInt(int64(p.DeviationBps)))
	hasMoved := func() bool { return move.Sign() != 0 && move.Cmp(threshold) >= 0 }
	isDue = age >= p.Heartbeat || hasMoved()
	move.Lsh(move, 1)
	return isDue, 2*age >= p.Heartbeat || hasMoved()
}
