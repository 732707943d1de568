package doctor

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/testsupport/porttest"
)

func TestCheckOfAListenAddressFailsNoStartingNode(t *testing.T) {
	address := fmt.Sprint("127.0.0.1:", porttest.ReserveRange(t))
	var checks sync.WaitGroup
	defer checks.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	checks.Go(func() {
		for ctx.Err() == nil {
			_ = checkListenAddress(address)
		}
	})
	for range 5000 {
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}
}

func TestListenAddressOfAnotherListenerIsUnavailable(t *testing.T) {
	port := porttest.ReserveRange(t)
	addresses := []string{fmt.Sprint(":", port), fmt.Sprint("127.0.0.1:", port), fmt.Sprint("localhost:", port)}
	for _, usedAddress := range addresses {
		require.NoError(t, checkListenAddress(usedAddress))
		listener, err := net.Listen("tcp", usedAddress)
		require.NoError(t, err)
		for _, address := range addresses {
			require.ErrorIs(t, checkListenAddress(address), syscall.EADDRINUSE, "%s beside %s", address, usedAddress)
		}
		require.NoError(t, listener.Close())
	}
}
