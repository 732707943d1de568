// Package porttest reserves consecutive ports for a test.
package porttest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// The blocks lie below the default ports of the programs, those of devnet.ReservePorts, and the ephemeral ones.
const (
	firstPort     = 2048
	blockCount    = 40
	portsPerBlock = 128
)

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
		listener, err := listen(port)
		if err != nil || listener.Close() != nil {
			return false
		}
	}
	return true
}

func listen(port int) (net.Listener, error) { return net.Listen("tcp", fmt.Sprintf(":%d", port)) }
