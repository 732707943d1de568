package devnet

import (
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/internal/testsupport/porttest"
)

func TestConcurrentReservationsAreDisjoint(t *testing.T) {
	reservations := make([]*Reservation, 4)
	var group errgroup.Group
	for index := range reservations {
		group.Go(func() (err error) {
			reservations[index], err = ReservePorts(1000)
			return err
		})
	}
	require.NoError(t, group.Wait())
	var ports []int
	for _, reservation := range reservations {
		defer reservation.Release()
		ports = append(ports, reservation.Ports...)
	}
	slices.Sort(ports)
	require.Len(t, slices.Compact(ports), 4000)
	require.Less(t, slices.Max(ports), 32768)
}

func TestResumeKeepsPortsOnlyIfAllAreFree(t *testing.T) {
	current := &state{Settings: Settings{Validators: 4}}
	first, isUnchanged, err := current.reservePorts()
	require.NoError(t, err)
	require.False(t, isUnchanged)
	require.Equal(t, first.Ports, current.Ports)
	_, err = reserveSamePorts(first.Ports)
	require.Error(t, err, "the ports are unbound, but reserved")
	first.Release()

	// Another process can reserve the released ports, so the network resumes in a block that ReservePorts never uses.
	lockPort := (porttest.ReserveRange(t)/portsPerBlock + 1) * portsPerBlock
	for index := range current.Ports {
		current.Ports[index] = lockPort + 1 + index
	}
	storedPorts := slices.Clone(current.Ports)
	resumed, err := reserveSamePorts(storedPorts)
	require.NoError(t, err)
	resumed.Release()

	second, isUnchanged, err := current.reservePorts()
	require.NoError(t, err)
	require.True(t, isUnchanged)
	require.Equal(t, storedPorts, second.Ports)
	listener, err := net.Listen("tcp", JoinAddress(LoopbackHost, storedPorts[5]))
	require.NoError(t, err)
	defer listener.Close()
	second.Release()

	third, isUnchanged, err := current.reservePorts()
	require.NoError(t, err)
	defer third.Release()
	require.False(t, isUnchanged)
	require.Equal(t, third.Ports, current.Ports)
	require.NotContains(t, third.Ports, storedPorts[5])
}
