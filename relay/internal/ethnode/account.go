package ethnode

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"os"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const receiptPollInterval = 200 * time.Millisecond

// Account pays for transactions. It has no rights in any contract.
type Account struct {
	Address common.Address
	key     *ecdsa.PrivateKey
}

// Fees are per gas, in wei, as in EIP-1559.
type Fees struct{ Tip, Cap *big.Int }

// ParseAccount decodes a private key of 64 hex digits.
func ParseAccount(text string) (*Account, error) {
	key, err := crypto.HexToECDSA(strings.TrimPrefix(strings.TrimSpace(text), "0x"))
	if err != nil {
		return nil, errors.New("the content is not a private key of 64 hex digits")
	}
	return &Account{crypto.PubkeyToAddress(key.PublicKey), key}, nil
}

// LoadAccount is ParseAccount for a file.
func LoadAccount(path string) (*Account, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	account, err := ParseAccount(string(data))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return account, nil
}

// SuggestFees returns fees that remain sufficient if the base fee of head doubles.
func (n *Node) SuggestFees(ctx context.Context, head *types.Header) (Fees, error) {
	if head.BaseFee == nil {
		return Fees{}, fmt.Errorf("block %d has no base fee, expected a chain with EIP-1559", head.Number)
	}
	tip, err := n.SuggestGasTipCap(ctx)
	if err != nil {
		return Fees{}, err
	}
	return Fees{tip, new(big.Int).Add(tip, new(big.Int).Lsh(head.BaseFee, 1))}, nil
}

// SimulatedCall is a transaction without its nonce and fees.
type SimulatedCall struct {
	GasLimit uint64
	account  *Account
	chainID  *big.Int
	address  *common.Address
	data     []byte
}

// SimulateCall simulates a call, or a deployment if address is nil.
func (n *Node) SimulateCall(ctx context.Context, account *Account, address *common.Address, data []byte) (*SimulatedCall, error) {
	chainID, err := n.ChainID(ctx)
	if err != nil {
		return nil, err
	}
	gas, err := n.FindGasLimit(ctx, ethereum.CallMsg{From: account.Address, To: address, Data: data})
	if err != nil {
		return nil, err
	}
	return &SimulatedCall{gas, account, chainID, address, data}, nil
}

// Sign returns the transaction.
func (c *SimulatedCall) Sign(nonce uint64, fees Fees) (*types.Transaction, error) {
	return types.SignNewTx(c.account.key, types.LatestSignerForChainID(c.chainID),
		&types.DynamicFeeTx{Nonce: nonce, GasTipCap: fees.Tip, GasFeeCap: fees.Cap, Gas: c.GasLimit, To: c.address, Data: c.data})
}

// SignCall is SimulateCall and Sign.
func (n *Node) SignCall(ctx context.Context, account *Account, nonce uint64, fees Fees, address *common.Address, data []byte) (
	*types.Transaction, error,
) {
	call, err := n.SimulateCall(ctx, account, address, data)
	if err != nil {
		return nil, err
	}
	return call.Sign(nonce, fees)
}

// SendCall sends a call, or a deployment if address is nil, after the account's pending transactions. It never replaces it.
// After an error, a hash that is not zero belongs to a transaction that the node may have received.
func (n *Node) SendCall(ctx context.Context, account *Account, address *common.Address, data []byte) (common.Hash, error) {
	head, err := n.HeaderByNumber(ctx, nil)
	if err != nil {
		return common.Hash{}, err
	}
	fees, feesErr := n.SuggestFees(ctx, head)
	nonce, nonceErr := n.PendingNonceAt(ctx, account.Address)
	if err := errors.Join(feesErr, nonceErr); err != nil {
		return common.Hash{}, err
	}
	transaction, err := n.SignCall(ctx, account, nonce, fees, address, data)
	if err != nil {
		return common.Hash{}, err
	}
	if err = n.SendTransaction(ctx, transaction); ClassifyRefusal(err) == AlreadyKnown {
		err = nil
	}
	return transaction.Hash(), err
}

// WaitForReceipt returns the receipt of a successful transaction. It retries every error until ctx ends.
func (n *Node) WaitForReceipt(ctx context.Context, hash common.Hash) (*types.Receipt, error) {
	for {
		receipt, err := n.TransactionReceipt(ctx, hash)
		switch {
		case err == nil && receipt.Status == types.ReceiptStatusSuccessful:
			return receipt, nil
		case err == nil:
			return nil, fmt.Errorf("transaction %s has reverted", hash)
		case !ctxtime.Sleep(ctx, receiptPollInterval):
			return nil, fmt.Errorf("transaction %s is not in a block yet: %w", hash, errors.Join(err, ctx.Err()))
		}
	}
}

// Transact is SendCall and WaitForReceipt.
func (n *Node) Transact(ctx context.Context, account *Account, address *common.Address, data []byte) (*types.Receipt, error) {
	hash, err := n.SendCall(ctx, account, address, data)
	switch {
	case err == nil:
		return n.WaitForReceipt(ctx, hash)
	case hash == common.Hash{}:
		return nil, err
	}
	// A load balancer may have repeated the request after the transaction's block.
	if receipt, receiptErr := n.TransactionReceipt(ctx, hash); receiptErr == nil && receipt.Status == types.ReceiptStatusSuccessful {
		return receipt, nil
	}
	return nil, fmt.Errorf("send transaction %s, which a block may still include: %w", hash, err)
}
