package ethnode_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/relay/internal/anvil"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/ethnode"
	"github.com/pico-markets/oracle/relay/internal/evmtest"
)

// startNode returns a node whose URL has secrets, and the number of its requests.
func startNode(t *testing.T, handle http.HandlerFunc) (*ethnode.Node, *atomic.Int64) {
	requestCount := new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		handle(writer, request)
	}))
	t.Cleanup(server.Close)
	node, err := ethnode.New(strings.Replace(server.URL, "//", "//user:secret1@", 1)+"/v3/secret2?key=secret%2B3", time.Minute)
	require.NoError(t, err)
	return node, requestCount
}

func writeReply(writer http.ResponseWriter, format string, arguments ...any) {
	_, _ = fmt.Fprintf(writer, `{"jsonrpc": "2.0", "id": 1, `+format+"}", arguments...)
}

func TestNoErrorRepeatsASecretOfTheURL(t *testing.T) {
	for name, handle := range map[string]http.HandlerFunc{
		"redirect": func(writer http.ResponseWriter, request *http.Request) {
			http.Redirect(writer, request, request.RequestURI, http.StatusPermanentRedirect)
		},
		"error page": func(writer http.ResponseWriter, request *http.Request) {
			http.Error(writer, "Cannot POST "+request.RequestURI, http.StatusNotFound)
		},
		"JSON-RPC error": func(writer http.ResponseWriter, request *http.Request) {
			writeReply(writer, `"error": {"code": 1, "message": "%s: SECRET2, secret+3 and secret1 are invalid"}`, request.RequestURI)
		},
		"malformed response": func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			connection, _, _ := http.NewResponseController(writer).Hijack()
			_, _ = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\n\r\n", request.RequestURI)
			_ = connection.Close()
		},
	} {
		node, requestCount := startNode(t, handle)
		_, err := node.ChainID(t.Context())
		require.Error(t, err, name)
		require.NotContains(t, strings.ToLower(err.Error()), "secret", name)
		require.EqualValues(t, 1, requestCount.Load(), name)
	}
}

func TestRetryAfterSilencesANode(t *testing.T) {
	node, requestCount := startNode(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Retry-After", "60")
		writer.WriteHeader(http.StatusTooManyRequests)
	})
	for _, expectedError := range []string{"429", "Retry-After"} {
		_, err := node.ChainID(t.Context())
		require.ErrorContains(t, err, expectedError)
	}
	require.EqualValues(t, 1, requestCount.Load())
}

func TestRevertIsDecodedWithAnyCode(t *testing.T) {
	selector := contract.Verifier.ABI.Errors["NoPrice"].ID.Hex()[:10]
	for code, prefix := range map[int]string{3: "", -32000: "", -32015: "Reverted "} {
		node, _ := startNode(t, func(writer http.ResponseWriter, _ *http.Request) {
			writeReply(writer, `"error": {"code": %d, "message": "VM execution error", "data": %q}`, code, prefix+selector)
		})
		_, err := node.NewReader(nil)(t.Context(), common.Address{}, nil)
		revert, isRevert := errors.AsType[*contract.RevertError](err)
		require.True(t, isRevert, "%d: %v", code, err)
		require.Equal(t, "NoPrice", revert.Name)
	}
}

func TestGasMarginStaysWithinTheCap(t *testing.T) {
	node, _ := startNode(t, func(writer http.ResponseWriter, _ *http.Request) { writeReply(writer, `"result": "%#x"`, 16_000_000) })
	gas, err := node.FindGasLimit(t.Context(), ethereum.CallMsg{})
	require.NoError(t, err)
	require.Equal(t, params.MaxTxGas, gas)
}

func TestTransactionThatTheNodeAlreadyKnowsSucceeds(t *testing.T) {
	rpcURL := evmtest.StartAnvil(t)
	node, _ := startNode(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		response, err := http.Post(rpcURL, "application/json", strings.NewReader(string(body)))
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer response.Body.Close()
		if strings.Contains(string(body), "eth_sendRawTransaction") {
			writeReply(writer, `"error": {"code": -32000, "message": "already known"}`)
		} else {
			_, _ = io.Copy(writer, response.Body)
		}
	})
	_, err := node.Transact(t.Context(), anvil.GetAccount(0), &common.Address{0xee}, nil)
	require.NoError(t, err)
}
