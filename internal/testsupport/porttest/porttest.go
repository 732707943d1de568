// Package porttest reserves consecutive ports for a test.
package porttest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
)

// The blocks lie below the default ports of the programs, those of devnet.ReservePorts, and the ephemeral ones.
const (
	firstPort     = 2048
	blockCount    = 40
	portsPerBlock = 128
)

// fetchBlockedPorts are those among the blocks to which browsers and Node.js send no request (the Fetch standard's "bad ports").
var fetchBlockedPorts = []int{2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697}

// ReserveRange returns the first of 127 consecutive free ports, which no other test gets until t ends.
// A listener on the preceding port is the lock.
func ReserveRange(t testing.TB) int {
	t.Helper()
	for _, block := range rand.Perm(blockCount) {
		lockPort := firstPort + block*portsPerBlock
		lock, err := listen(lockPort)
		if err != nil {
			continue
		}
		if isBlockFree(lockPort) {
			t.Cleanup(func() { _ = lock.Close() })
			return lockPort + 1
		}
		_ = lock.Close()
	}
	t.Fatalf("none of the %d port blocks from %d is free", blockCount, firstPort)
	return 0
}

func isBlockFree(lockPort int) bool {
	for port := lockPort + 1; port < lockPort+portsPerBlock; port++ {
		if slices.Contains(fetchBlockedPorts, port) {
			return false
		}
		listener, err := listen(port)
		if err != nil || listener.Close() != nil {
			return false
		}
	}
	return true
}

func listen(port int) (net.Listener, error) { return net.Listen("tcp", fmt.Sprintf(":%d", port)) }
