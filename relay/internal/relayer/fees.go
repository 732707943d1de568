package relayer

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pico-markets/oracle/relay/internal/ethnode"
)

const (
	// minRaisePercent is what nodes require of a replacement, on both the tip and the fee cap.
	minRaisePercent = 10
	// tipRaisePercent applies after a block has passed a transaction over, or a node has refused its fees.
	tipRaisePercent = 25
	// lowFeeRaisePercent finds a node's minimum in a few steps, which every new nonce repeats.
	lowFeeRaisePercent = 100
	// maxUnprovenTipFactor bounds the suggested tip's multiple for as long as no block has shown that it is too low.
	maxUnprovenTipFactor = 8
)

// market is what determines the fees of one transaction.
type market struct {
	baseFee, suggestedTip *big.Int
	// limit is the highest fee cap that MaxFee and the balance allow.
	limit *big.Int
}

// chooseFirstFees returns the fees of a transaction that replaces none.
func (m market) chooseFirstFees() ethnode.Fees {
	feeCap := m.chooseFeeCap(m.suggestedTip)
	return ethnode.Fees{Tip: pickMin(m.suggestedTip, feeCap), Cap: feeCap}
}

// chooseFeeCap covers a doubling of the base fee. Near the limit it covers less, because each replacement needs a higher cap.
func (m market) chooseFeeCap(tip *big.Int) *big.Int {
	price := new(big.Int).Add(m.baseFee, tip)
	doubled := new(big.Int).Add(price, m.baseFee)
	nextBlock := new(big.Int).Add(price, new(big.Int).Rsh(m.baseFee, 3))
	replaceable := new(big.Int).Mul(m.limit, big.NewInt(100))
	replaceable.Div(replaceable, big.NewInt(100+minRaisePercent)).Sub(replaceable, common.Big1)
	if price.Cmp(replaceable) > 0 {
		return m.limit
	}
	return pickMin(pickMin(doubled, replaceable), pickMax(nextBlock, new(big.Int).Rsh(m.limit, 1)))
}

// raiseFees returns fees that replace a transaction with held, and false if the limit allows none.
func (m market) raiseFees(held ethnode.Fees, tipPercent int64) (ethnode.Fees, bool) {
	minCap, tip := raiseFee(held.Cap, minRaisePercent), pickMax(m.suggestedTip, raiseFee(held.Tip, tipPercent))
	feeCap := pickMax(minCap, m.chooseFeeCap(tip))
	if tipPercent > minRaisePercent && raiseFee(feeCap, minRaisePercent).Cmp(m.limit) > 0 {
		// No further replacement fits.
		feeCap, tip = m.limit, new(big.Int).Lsh(tip, 1)
	}
	return ethnode.Fees{Tip: pickMin(tip, feeCap), Cap: feeCap}, minCap.Cmp(m.limit) <= 0
}

// isTipModerate reports whether the tip may rise further without a block that has passed it over.
func (m market) isTipModerate(tip *big.Int) bool {
	bound := new(big.Int).Mul(m.suggestedTip, big.NewInt(maxUnprovenTipFactor))
	return tip.Cmp(bound.Add(bound, new(big.Int).Rsh(m.baseFee, 3))) < 0
}

func raiseFee(fee *big.Int, percent int64) *big.Int {
	raised := new(big.Int).Mul(fee, big.NewInt(100+percent))
	return raised.Div(raised, big.NewInt(100)).Add(raised, common.Big1)
}

func pickMin(a, b *big.Int) *big.Int {
	if a.Cmp(b) < 0 {
		return a
	}
	return b
}

func pickMax(a, b *big.Int) *big.Int {
	if a.Cmp(b) > 0 {
		return a
	}
	return b
}
