package relayer

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pico-markets/oracle/relay/internal/ethnode"
)

// maxAttempts bounds the remembered transactions of one nonce, which serve only the metrics.
const maxAttempts = 16

// sender uses only the account's next nonce, so no transaction ever waits behind another.
type sender struct {
	options *Options
	metrics *metrics

	nonce uint64
	// attempts are the transactions with that nonce that a node may have received.
	attempts []attempt
	// heldFees are the highest with which a node is known or suspected to hold a transaction of that nonce, or nil.
	heldFees *ethnode.Fees
	// sentAt and sentBlock date the last transaction that a node has accepted. They are zero if the next need not wait.
	sentAt    time.Time
	sentBlock uint64
}

type attempt struct {
	hash       common.Hash
	actionName string
}

// updateNonce reads the nonce at head, which a reorganization can lower. It reports whether a transaction of s has just succeeded.
func (s *sender) updateNonce(ctx context.Context, node *ethnode.Node, head *types.Header) (hasSucceeded bool, err error) {
	nonce, err := node.NonceAt(ctx, s.options.Account.Address, head.Number)
	if err != nil || nonce == s.nonce {
		return false, err
	}
	if nonce > s.nonce && len(s.attempts) > 0 {
		hasSucceeded = s.recordResult(ctx, node)
	}
	*s = sender{options: s.options, metrics: s.metrics, nonce: nonce}
	return hasSucceeded, nil
}

// recordResult counts how the nonce was used. It counts nothing if a receipt cannot be read, which must not stop the relayer.
func (s *sender) recordResult(ctx context.Context, node *ethnode.Node) (hasSucceeded bool) {
	for _, sent := range s.attempts {
		receipt, err := node.TransactionReceipt(ctx, sent.hash)
		if errors.Is(err, ethereum.NotFound) {
			continue
		} else if err != nil {
			s.options.Logger.Warn("a receipt is unavailable", "hash", sent.hash, "error", err)
			return false
		}
		result := "reverted"
		if hasSucceeded = receipt.Status == types.ReceiptStatusSuccessful; hasSucceeded {
			result = "succeeded"
		}
		s.metrics.transactions.WithLabelValues(sent.actionName, result).Inc()
		s.metrics.gasUsed.WithLabelValues(sent.actionName).Add(float64(receipt.GasUsed))
		s.options.Logger.Info("transaction "+result, "action", sent.actionName, "hash", sent.hash, "gas", receipt.GasUsed)
		return hasSucceeded
	}
	s.metrics.transactions.WithLabelValues(s.attempts[len(s.attempts)-1].actionName, "displaced").Inc()
	s.options.Logger.Warn("a transaction of another process has used the nonce", "nonce", s.nonce)
	return false
}

// send sends due, unless an earlier transaction can still be included. Without a new block, higher fees would not help that one.
func (s *sender) send(ctx context.Context, node *ethnode.Node, head *types.Header, due *action) error {
	now := s.options.Oracle.Now()
	waitTime, hasNewBlock := now.Sub(s.sentAt), head.Number.Uint64() != s.sentBlock
	if !s.sentAt.IsZero() && waitTime >= 0 && waitTime < s.options.ReplaceAfter {
		return nil
	}
	fees, err := s.chooseFees(ctx, node, head, hasNewBlock)
	if err != nil {
		return err
	}
	transaction, err := node.SignCall(ctx, s.options.Account, s.nonce, fees, &s.options.Verifier, due.calldata)
	if err != nil {
		return fmt.Errorf("simulate %s: %w", due.name, err)
	}

	// After a timeout the node may have the transaction.
	err = node.SendTransaction(ctx, transaction)
	if !ethnode.IsUnderpriced(err) {
		s.attempts = append(s.attempts[max(0, len(s.attempts)+1-maxAttempts):], attempt{transaction.Hash(), due.name})
	}
	switch {
	case err == nil:
		s.heldFees, s.sentAt, s.sentBlock = &fees, now, head.Number.Uint64()
		s.metrics.transactions.WithLabelValues(due.name, "sent").Inc()
		s.options.Logger.Info("transaction sent", "action", due.name, "round", due.round, "nonce", s.nonce, "hash", transaction.Hash())
		return nil
	case !ethnode.IsUnderpriced(err):
		return fmt.Errorf("send %s: %w", due.name, err)
	case fees.Cap.Cmp(s.options.MaxFee) == 0:
		return fmt.Errorf("send %s: the fee limit of %s wei cannot replace the transaction with nonce %d: %w", due.name, fees.Cap,
			s.nonce, err)
	case s.sentAt.IsZero() || hasNewBlock:
		// An earlier process, a reorganization or a lost reply has left a transaction with unknown fees. The next step offers more.
		s.heldFees = &fees
	default:
		s.sentAt = now
	}
	return nil
}

// chooseFees returns the node's suggestion, raised above the held fees if those may have been too low, and limited to MaxFee.
func (s *sender) chooseFees(ctx context.Context, node *ethnode.Node, head *types.Header, hasNewBlock bool) (ethnode.Fees, error) {
	fees, err := node.SuggestFees(ctx, head)
	if err != nil {
		return fees, err
	}
	if head.BaseFee.Cmp(s.options.MaxFee) > 0 {
		return fees, fmt.Errorf("the base fee is %s wei, which exceeds the fee limit of %s", head.BaseFee, s.options.MaxFee)
	}
	if held := s.heldFees; held != nil && (hasNewBlock || s.sentAt.IsZero()) {
		fees = ethnode.Fees{Tip: pickMax(fees.Tip, raiseFee(held.Tip)), Cap: pickMax(fees.Cap, raiseFee(held.Cap))}
	} else if held != nil {
		fees = *held
	}
	fees.Cap = pickMin(fees.Cap, s.options.MaxFee)
	fees.Tip = pickMin(fees.Tip, fees.Cap)
	return fees, nil
}

// raiseFee adds a quarter. Nodes require at least a tenth for a replacement.
func raiseFee(fee *big.Int) *big.Int {
	raised := new(big.Int).Rsh(fee, 2)
	return raised.Add(raised, fee).Add(raised, common.Big1)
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
