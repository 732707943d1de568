package devnet

import (
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestProbedPortIsFreeWhileOtherGoroutinesStartProcesses(t *testing.T) {
	reservation, err := ReservePorts(1)
	require.NoError(t, err)
	defer reservation.Release()
	var starters sync.WaitGroup
	defer starters.Wait()
	for range 4 {
		starters.Go(func() {
			for range 50 {
				assert.NoError(t, exec.Command("true").Run())
			}
		})
	}
	for range 2000 {
		require.NoError(t, ProbePort(reservation.Ports[0]))
	}
}
