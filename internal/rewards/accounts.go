package rewards

import (
	"bytes"
	"cmp"
	"math/big"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// Account is one key's result. Its ratios are from 0 to 1, and nil if their denominator is zero.
type Account struct {
	Name      string          `json:"name"`
	PublicKey chain.MemberKey `json:"public_key"`
	// RoundCount counts the scored rounds in which the key was a member, and Participation is the share that counted its report.
	RoundCount    uint64   `json:"round_count"`
	Participation *float64 `json:"participation"`
	// Coverage is the share of those rounds' certified estimates for which it gave an estimate.
	Coverage *float64 `json:"coverage"`
	// Accuracy is the mean of its estimates' points.
	Accuracy *float64 `json:"accuracy"`
	// Tracking is the share of the moves that its estimates followed.
	Tracking *float64 `json:"tracking"`
	// Share is its part of all scores.
	Share *float64 `json:"share"`
	// Reward is a decimal amount, and empty without a budget.
	Reward string `json:"reward,omitempty"`

	score *big.Int
}

// RoundCount returns the number of rounds that were added.
func (l *Ledger) RoundCount() uint64 { return l.roundCount }

// ListAccounts returns every member's account by decreasing score, with its part of budget unless that is the zero value.
func (l *Ledger) ListAccounts(budget Budget) []Account {
	accounts, totalScore := make([]Account, 0, len(l.members)), new(big.Int)
	for key, member := range l.members {
		account := member.newAccount(key)
		accounts = append(accounts, account)
		totalScore.Add(totalScore, account.score)
	}
	slices.SortFunc(accounts, func(a, b Account) int {
		return cmp.Or(b.score.Cmp(a.score), cmp.Compare(a.Name, b.Name), bytes.Compare(a.PublicKey[:], b.PublicKey[:]))
	})
	scores := make([]*big.Int, len(accounts))
	for index := range accounts {
		if scores[index] = accounts[index].score; totalScore.Sign() > 0 {
			share, _ := new(big.Rat).SetFrac(scores[index], totalScore).Float64()
			accounts[index].Share = &share
		}
	}
	for index, reward := range budget.divide(scores, totalScore) {
		accounts[index].Reward = reward
	}
	return accounts
}

func (m *memberTotals) newAccount(key chain.MemberKey) Account {
	var moveCount, trackedCount uint64
	for _, pair := range m.pairs {
		moveCount += uint64(pair.moveCount)
		trackedCount += uint64(pair.trackedCount)
	}
	// Each pair has its own tracking, so that a member's real sources cannot pay for the pairs that it copies.
	score := new(big.Int)
	for _, pair := range m.pairs {
		points := new(big.Int).SetUint64(pair.weightedPoints)
		switch {
		case pair.moveCount > 0:
			scaleByRatio(points, uint64(pair.trackedCount), uint64(pair.moveCount))
		case moveCount > 0:
			scaleByRatio(points, trackedCount, moveCount)
		}
		score.Add(score, points)
	}
	return Account{Name: m.name, PublicKey: key, RoundCount: m.roundCount, score: score,
		Participation: computeRatio(m.countedCount, m.roundCount), Coverage: computeRatio(m.estimateCount, m.resultCount),
		Accuracy: computeRatio(m.points, m.estimateCount*fullPoints), Tracking: computeRatio(trackedCount, moveCount)}
}

func scaleByRatio(value *big.Int, numerator, denominator uint64) {
	value.Quo(value.Mul(value, new(big.Int).SetUint64(numerator)), new(big.Int).SetUint64(denominator))
}

func computeRatio(numerator, denominator uint64) *float64 {
	if denominator == 0 {
		return nil
	}
	return new(float64(numerator) / float64(denominator))
}
