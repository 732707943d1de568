// Package ethnode reads from and sends to one EVM node, and keeps the credentials of its URL out of every error.
package ethnode

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"net/url"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/relay/internal/contract"
)

const (
	// gasMarginPercent covers a state that differs from that of the estimate.
	gasMarginPercent = 25
	// A load balancer can pass a read to a backend that lacks the block, and the next attempt to another.
	maxReadAttempts = 5
	readRetryDelay  = 20 * time.Millisecond
)

// Node is a client of one JSON-RPC endpoint.
type Node struct {
	*ethclient.Client
	// Events reads logs. Providers limit those queries separately, so their Retry-After must not silence the other requests.
	Events ethereum.LogFilterer
	// Name is the URL without its credentials, path and query.
	Name string
}

// New returns a node for an HTTP or HTTPS URL, without contacting it. timeout bounds each request.
func New(rawURL string, timeout time.Duration) (*Node, error) {
	name := apiclient.RedactURL(rawURL)
	target, err := url.Parse(rawURL)
	if err != nil || target.Scheme != "http" && target.Scheme != "https" || target.Host == "" {
		return nil, fmt.Errorf("RPC URL %s is not an http or https URL", name)
	}
	var clients [2]*ethclient.Client
	for index := range clients {
		httpClient := &http.Client{Timeout: timeout, Transport: newTargetTransport(target, timeout)}
		client, err := rpc.DialOptions(context.Background(), target.Scheme+"://"+target.Host, rpc.WithHTTPClient(httpClient))
		if err != nil {
			return nil, err
		}
		clients[index] = ethclient.NewClient(client)
	}
	return &Node{clients[0], clients[1], name}, nil
}

// RetryRead repeats read a few times while the node lacks the requested block or receipt.
func RetryRead[T any](ctx context.Context, read func() (T, error)) (T, error) {
	for attempt := 1; ; attempt++ {
		value, err := read()
		isMissing := errors.Is(err, ethereum.NotFound) || containsText(err, unknownBlockTexts...)
		if !isMissing || attempt == maxReadAttempts || !ctxtime.Sleep(ctx, readRetryDelay) {
			return value, err
		}
	}
}

// NewReader returns a reader of the state after the given block, or after the latest one if number is nil.
func (n *Node) NewReader(number *big.Int) contract.Reader {
	return func(ctx context.Context, address common.Address, calldata []byte) ([]byte, error) {
		output, err := RetryRead(ctx, func() ([]byte, error) {
			return n.CallContract(ctx, ethereum.CallMsg{To: &address, Data: calldata}, number)
		})
		return output, decodeError(err)
	}
}

// FindGasLimit returns the gas limit for call, or the *contract.RevertError of its simulation.
func (n *Node) FindGasLimit(ctx context.Context, call ethereum.CallMsg) (uint64, error) {
	// The pending block may hold the transaction that this one replaces, after which it would need less gas.
	gas, err := n.EstimateGasAtBlock(ctx, call, big.NewInt(int64(rpc.LatestBlockNumber)))
	revert, isRevert := errors.AsType[*contract.RevertError](decodeError(err))
	if isRevert && (revert.Name == "FutureRound" || revert.Name == "") {
		// An idle chain's latest block is old, and not every node returns a revert's data.
		gas, err = n.EstimateGasAtBlock(ctx, call, big.NewInt(int64(rpc.PendingBlockNumber)))
	}
	limit := gas + gas*gasMarginPercent/100
	if gas <= params.MaxTxGas {
		limit = min(limit, params.MaxTxGas)
	}
	return limit, decodeError(err)
}
