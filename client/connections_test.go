package client_test

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/support/httpclient"
)

// droppingConn discards what the server writes, as a firewall without its state does, once its generation has passed.
type droppingConn struct {
	net.Conn
	generation        int32
	currentGeneration *atomic.Int32
}

func (c droppingConn) Write(data []byte) (int, error) {
	if c.generation != c.currentGeneration.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (h memoryHost) serveConnection(connection net.Conn) {
	defer connection.Close()
	for reader := bufio.NewReader(connection); ; {
		request, err := http.ReadRequest(reader)
		if err != nil {
			return
		}
		time.Sleep(roundTrip)
		response, _ := h(request)
		response.TransferEncoding = []string{"chunked"}
		if errors.Join(response.Write(connection), response.Body.Close()) != nil {
			return
		}
	}
}

func TestDeadIdleConnectionsFailOnlyOneRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(3)
		var generation atomic.Int32
		transport := httpclient.NewTransport(httpclient.Options{
			Timeout: time.Second, MaxIdleConnections: 32,
			Dial: func(context.Context, string, string) (net.Conn, error) {
				clientSide, serverSide := net.Pipe()
				go newMemoryHost(network).serveConnection(droppingConn{serverSide, generation.Load(), &generation})
				return clientSide, nil
			},
		})
		defer transport.CloseIdleConnections()
		oracle := newClient(t, network, client.Options{HTTPClient: httpclient.NewClient(transport)}, "http://127.0.0.1")
		var reads sync.WaitGroup
		for range 8 {
			reads.Go(func() {
				_, err := oracle.GetRounds(t.Context(), 1, 3)
				assert.NoError(t, err)
			})
		}
		reads.Wait()

		generation.Add(1)
		_, err := oracle.GetLatestRound(t.Context())
		require.ErrorIs(t, err, client.ErrUnavailable)
		requireLatestRound(t, oracle, 3)
	})
}
