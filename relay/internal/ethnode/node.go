// Package ethnode reads from and sends to one EVM node, and keeps the credentials of its URL out of every error.
package ethnode

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/relay/internal/contract"
)

// gasMarginPercent covers a state that differs from that of the estimate.
const gasMarginPercent = 25

// Node is a client of one JSON-RPC endpoint.
type Node struct {
	*ethclient.Client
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
	httpClient := &http.Client{Timeout: timeout, Transport: targetTransport{target}}
	client, err := rpc.DialOptions(context.Background(), target.Scheme+"://"+target.Host, rpc.WithHTTPClient(httpClient))
	if err != nil {
		return nil, err
	}
	return &Node{ethclient.NewClient(client), name}, nil
}

// targetTransport sends each request to its URL. The errors of net/http then name only the request's own, which is just the host.
type targetTransport struct{ url *url.URL }

func (t targetTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL = t.url
	if user := t.url.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	return http.DefaultTransport.RoundTrip(request)
}

// NewReader returns a reader of the state after the given block, or after the latest one if number is nil.
func (n *Node) NewReader(number *big.Int) contract.Reader {
	return func(ctx context.Context, address common.Address, calldata []byte) ([]byte, error) {
		output, err := n.CallContract(ctx, ethereum.CallMsg{To: &address, Data: calldata}, number)
		return output, decodeError(err)
	}
}

// FindGasLimit returns the gas limit for call, or the *contract.RevertError of its simulation.
func (n *Node) FindGasLimit(ctx context.Context, call ethereum.CallMsg) (uint64, error) {
	// The pending block may hold the transaction that this one replaces, after which it would need less gas.
	gas, err := n.EstimateGasAtBlock(ctx, call, big.NewInt(int64(rpc.LatestBlockNumber)))
	if revert, isRevert := errors.AsType[*contract.RevertError](decodeError(err)); isRevert && revert.Name == "FutureRound" {
		// An idle chain's latest block is old.
		gas, err = n.EstimateGasAtBlock(ctx, call, big.NewInt(int64(rpc.PendingBlockNumber)))
	}
	return gas + gas*gasMarginPercent/100, decodeError(err)
}

// IsUnderpriced reports whether a node has refused a transaction because it holds one with the same nonce and too similar fees.
// JSON-RPC has no code for that.
func IsUnderpriced(err error) bool {
	if _, isRefusal := errors.AsType[rpc.Error](err); !isRefusal {
		return false
	}
	message := strings.ToLower(err.Error())
	return strings.Contains(message, "underpriced") || strings.Contains(message, "replace") || strings.Contains(message, "already")
}

func decodeError(err error) error {
	if data, isRevert := ethclient.RevertErrorData(err); isRevert {
		return contract.DecodeRevert(data)
	}
	return err
}
