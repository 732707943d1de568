package relayer

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pico-markets/oracle/relay/internal/ethnode"
)

const (
	// maxAttempts bounds the remembered transactions of one nonce, which serve only the metrics.
	maxAttempts = 16
	// optionalBackoff separates an optional action that has failed or waited from its next attempt.
	optionalBackoff = 5 * time.Minute
)

// errUnaffordable means that the balance does not pay for an action, although it may pay for a smaller one.
var errUnaffordable = errors.New("insufficient funds")

// unknownAction stands for a transaction that this process has not sent, and that may store any outdated result.
var unknownAction = new(action)

// sender uses only the account's next nonce, so no transaction ever waits behind another.
type sender struct {
	*environment
	nonceState
	optionalRetryAt time.Time
}

// nonceState is what the sender knows about the transactions with one nonce.
type nonceState struct {
	nonce uint64
	// firstNode has first shown that nonce, at the block firstBlock.
	firstNode  *ethnode.Node
	firstBlock uint64
	// attempts are the transactions that a node may have received, and waitingAction is that of the last one, or nil.
	attempts      []attempt
	waitingAction *action
	// heldFees, sentAt and sentBlock are those of the last transaction that a node has accepted. They are zero if there is none.
	heldFees  *ethnode.Fees
	sentAt    time.Time
	sentBlock uint64
	// heldTransaction is that transaction, and holder is the last node to which it was sent.
	heldTransaction *types.Transaction
	holder          *ethnode.Node
	// unknownSeenAt is the time at which a node had a transaction of an earlier process or a reorganized block, or zero.
	unknownSeenAt time.Time
	// refusedFees are the last that each node has refused as too low. They raise the offers to that node only.
	refusedFees map[*ethnode.Node]refusedOffer
}

type refusedOffer struct {
	fees       ethnode.Fees
	tipPercent int64
	// raiseAt is the time from which the node gets a higher offer. Until then it gets the market's.
	raiseAt time.Time
}

type attempt struct {
	hash       common.Hash
	actionName string
}

// updateNonce reads the nonce at head, which a reorganization can lower. It fails at a node that lacks the account's last transaction
// because it is behind another: that node can only take a used nonce, and the sender would forget the waiting transaction's fees.
func (s *sender) updateNonce(ctx context.Context, node *ethnode.Node, head *types.Header) error {
	nonce, err := ethnode.RetryRead(ctx, func() (uint64, error) { return node.NonceAt(ctx, s.Account.Address, head.Number) })
	if err != nil || nonce == s.nonce && s.refusedFees != nil {
		return err
	}
	if nonce < s.nonce && node != s.firstNode && head.Number.Uint64() < s.firstBlock {
		return fmt.Errorf("its latest block %s has nonce %d, and block %d of %s has nonce %d",
			head.Number, nonce, s.firstBlock, s.firstNode.Name, s.nonce)
	}
	if nonce > s.nonce && len(s.attempts) > 0 {
		s.recordResult(ctx, node)
	}
	mayHaveUnknown := s.refusedFees == nil || nonce < s.nonce
	s.nonceState = nonceState{nonce: nonce, firstNode: node, firstBlock: head.Number.Uint64(),
		refusedFees: map[*ethnode.Node]refusedOffer{}}
	if mayHaveUnknown {
		// A node without a pending state only leaves that transaction to the next one that is due.
		if pendingNonce, err := node.PendingNonceAt(ctx, s.Account.Address); err == nil && pendingNonce > nonce {
			s.unknownSeenAt = s.Oracle.Now()
		}
	}
	return nil
}

// getWaitingAction returns the action of the transaction that waits for a block, or nil.
func (s *sender) getWaitingAction() *action {
	if s.waitingAction == nil && !s.unknownSeenAt.IsZero() && s.Oracle.Now().Sub(s.unknownSeenAt) >= s.ReplaceAfter {
		return unknownAction
	}
	return s.waitingAction
}

// recordResult counts how the nonce was used. It counts nothing if a receipt cannot be read, which must not stop the relayer.
func (s *sender) recordResult(ctx context.Context, node *ethnode.Node) {
	for _, sent := range slices.Backward(s.attempts) {
		receipt, err := ethnode.RetryRead(ctx, func() (*types.Receipt, error) { return node.TransactionReceipt(ctx, sent.hash) })
		if errors.Is(err, ethereum.NotFound) {
			continue
		} else if err != nil {
			s.Logger.Warn("a receipt is unavailable", "hash", sent.hash, "error", err)
			return
		}
		result := "reverted"
		if receipt.Status == types.ReceiptStatusSuccessful {
			result = "succeeded"
		} else if s.waitingAction.isOptional {
			s.optionalRetryAt = s.Oracle.Now().Add(optionalBackoff)
		}
		s.metrics.transactions.WithLabelValues(sent.actionName, result).Inc()
		s.metrics.gasUsed.WithLabelValues(sent.actionName).Add(float64(receipt.GasUsed))
		s.Logger.Info("transaction "+result, "action", sent.actionName, "hash", sent.hash, "gas", receipt.GasUsed)
		return
	}
	s.metrics.transactions.WithLabelValues(s.waitingAction.name, "displaced").Inc()
	s.Logger.Warn("a transaction of another process has used the nonce", "nonce", s.nonce)
}

// sendFirst sends the first of actions that the node accepts, unless an earlier transaction can still be included.
// It reports whether the node has refused the fees, or has had the earlier transaction for too long.
func (s *sender) sendFirst(ctx context.Context, at *block, actions []*action) (isSuspect bool, err error) {
	now, isReplacement := s.Oracle.Now(), s.heldFees != nil
	if waitTime := now.Sub(s.sentAt); isReplacement && waitTime >= 0 && waitTime < s.ReplaceAfter {
		return false, s.resendHeldTransaction(ctx, at.node)
	}
	hasHeldTooLong := isReplacement && s.holder == at.node
	if isReplacement && s.waitingAction.isOptional && s.optionalRetryAt.Before(s.sentAt) {
		s.optionalRetryAt = now.Add(optionalBackoff)
	}
	var failures []error
	for _, due := range actions {
		if due.isOptional && now.Before(s.optionalRetryAt) {
			continue
		}
		isAccepted, err := s.sendAction(ctx, at, due)
		_, isOracleError := errors.AsType[oracleError](err)
		switch {
		case err == nil:
			if len(failures) > 0 {
				s.warn("a more urgent transaction has failed", "error", errors.Join(failures...))
			}
			return !isAccepted || hasHeldTooLong || len(failures) > 0, nil
		case due.isOptional:
			s.optionalRetryAt = now.Add(optionalBackoff)
			s.warn("an optional transaction has failed, and is postponed", "error", err)
		case isOracleError || ethnode.IsAnswer(err) || errors.Is(err, errUnaffordable):
			failures = append(failures, err)
		default:
			return false, err
		}
	}
	return false, errors.Join(failures...)
}

// resendHeldTransaction sends the waiting transaction once after each change of the node, because the earlier one may have discarded it.
// It ignores a refusal, which the next replacement handles.
func (s *sender) resendHeldTransaction(ctx context.Context, node *ethnode.Node) error {
	if node == s.holder {
		return nil
	}
	if err := node.SendTransaction(ctx, s.heldTransaction); err != nil && !ethnode.IsAnswer(err) {
		return fmt.Errorf("resend the transaction with nonce %d: %w", s.nonce, err)
	}
	s.holder = node
	return nil
}

// sendAction returns false without an error if the node has refused the nonce or the fees, which no other action would change.
func (s *sender) sendAction(ctx context.Context, at *block, due *action) (isAccepted bool, err error) {
	suggested, err := at.node.SuggestFees(ctx, at.head)
	if err != nil {
		return false, err
	}
	if at.head.BaseFee.Cmp(s.MaxFee) > 0 {
		return false, fmt.Errorf("the base fee is %s wei, which exceeds the fee limit of %s", at.head.BaseFee, s.MaxFee)
	}
	calldata, err := due.encode(ctx)
	if err != nil {
		return false, markOracleError(fmt.Errorf("encode %s: %w", due.name, err))
	}
	call, err := at.node.SimulateCall(ctx, s.Account, &s.Verifier, calldata)
	if err != nil {
		return false, fmt.Errorf("simulate %s: %w", due.name, err)
	}
	budget := at.balance
	if due.isOptional {
		// The rest pays for updates, and for the replacement of this transaction.
		budget = new(big.Int).Rsh(budget, 1)
	}
	affordable := new(big.Int).Div(budget, new(big.Int).SetUint64(max(1, call.GasLimit)))
	if affordable.Cmp(pickMin(s.MaxFee, new(big.Int).Add(at.head.BaseFee, suggested.Tip))) < 0 {
		return false, fmt.Errorf("%w: %s needs %d gas, and the balance is %s wei", errUnaffordable, due.name, call.GasLimit, at.balance)
	}
	m := market{at.head.BaseFee, suggested.Tip, pickMin(s.MaxFee, affordable)}
	transaction, err := call.Sign(s.nonce, s.chooseFees(at, due, m))
	if err != nil {
		return false, err
	}
	return s.submitTransaction(ctx, at, due, m, transaction)
}

// chooseFees returns the market's fees, raised above those of the waiting transaction and those that the node has refused.
// If the limit allows no raise, it starts again from the market's, which a node accepts once it has dropped that transaction.
func (s *sender) chooseFees(at *block, due *action, m market) ethnode.Fees {
	fees, isRaised := m.chooseFirstFees(), true
	refused, isRefused := s.refusedFees[at.node]
	switch held := s.heldFees; {
	case isRefused && !s.Oracle.Now().Before(refused.raiseAt):
		fees, isRaised = m.raiseFees(refused.fees, refused.tipPercent)
	case held == nil:
	case at.head.Number.Uint64() != s.sentBlock:
		fees, isRaised = m.raiseFees(*held, tipRaisePercent)
	case (due.correctsWaiting || due.name != s.waitingAction.name) && m.isTipModerate(held.Tip):
		fees, isRaised = m.raiseFees(*held, minRaisePercent)
	default:
		// Without a new block, higher fees would not help. This offer succeeds if the node has lost the transaction.
		fees, isRaised = *held, held.Cap.Cmp(m.limit) <= 0
	}
	if !isRaised {
		return m.chooseFirstFees()
	}
	return fees
}

func (s *sender) submitTransaction(ctx context.Context, at *block, due *action, m market, transaction *types.Transaction) (bool, error) {
	fees := ethnode.Fees{Tip: transaction.GasTipCap(), Cap: transaction.GasFeeCap()}
	err := at.node.SendTransaction(ctx, transaction)
	switch refusal := ethnode.ClassifyRefusal(err); refusal {
	case ethnode.NonceUsed:
		return false, nil
	case ethnode.ReplacementUnderpriced, ethnode.FeeTooLow:
		s.recordRefusal(at.node, m, fees, refusal, err)
		return false, nil
	case ethnode.OtherRefusal:
		delete(s.refusedFees, at.node)
		return false, fmt.Errorf("send %s: %w", due.name, err)
	case ethnode.AlreadyKnown:
		err = nil
	}
	// After a timeout the node may have the transaction.
	s.attempts = append(s.attempts[max(0, len(s.attempts)+1-maxAttempts):], attempt{transaction.Hash(), due.name})
	s.waitingAction = due
	if err != nil {
		return false, fmt.Errorf("send %s: %w", due.name, err)
	}
	clear(s.refusedFees)
	s.heldFees, s.sentAt, s.sentBlock = &fees, s.Oracle.Now(), at.head.Number.Uint64()
	s.heldTransaction, s.holder = transaction, at.node
	s.metrics.transactions.WithLabelValues(due.name, "sent").Inc()
	s.Logger.Info("transaction sent", "action", due.name, "round", due.round, "nonce", s.nonce, "hash", transaction.Hash())
	return true, nil
}

// recordRefusal decides the next offer to a node that has refused fees.
func (s *sender) recordRefusal(node *ethnode.Node, m market, fees ethnode.Fees, refusal ethnode.Refusal, err error) {
	now := s.Oracle.Now()
	if held := s.heldFees; refusal == ethnode.ReplacementUnderpriced && held != nil && fees.Tip.Cmp(held.Tip) <= 0 {
		// The node still holds the waiting transaction, whose fees had no reason or no room to rise.
		s.sentAt = now
		delete(s.refusedFees, node)
		if _, isRaised := m.raiseFees(*held, minRaisePercent); !isRaised {
			s.warn("the fee limit or the balance allows no replacement of the waiting transaction", "nonce", s.nonce, "fee_cap", held.Cap)
		}
		return
	}
	s.warn("a node has refused a transaction's fees", "node", node.Name, "error", err)
	if now.Before(s.refusedFees[node].raiseAt) {
		return
	}
	// An earlier process, a reorganization or a lost reply can have left a transaction with any fees. A node that merely
	// demands far more than it suggests is probably faulty.
	offer := refusedOffer{fees: fees, tipPercent: tipRaisePercent}
	if refusal == ethnode.FeeTooLow && m.isTipModerate(fees.Tip) {
		offer.tipPercent = lowFeeRaisePercent
	} else if refusal == ethnode.FeeTooLow {
		offer.raiseAt = now.Add(s.ReplaceAfter)
	}
	s.refusedFees[node] = offer
}
