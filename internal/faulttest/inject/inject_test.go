package inject

import (
	"context"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/devnet"
)

func newService(t *testing.T, command ...string) (service *Service, launches chan struct{}, exits chan error) {
	supervisor, err := devnet.NewSupervisor()
	require.NoError(t, err)
	launches, exits = make(chan struct{}, 1000), make(chan error, 1000)
	logPath := filepath.Join(t.TempDir(), "log")
	service = &Service{OnExit: func(err error) { exits <- err }, Launch: func() (*devnet.Process, error) {
		launches <- struct{}{}
		return supervisor.Start(command, logPath)
	}}
	t.Cleanup(func() { service.Detach(); supervisor.Stop() })
	return service, launches, exits
}

func TestOverlappingFaultsEndTogether(t *testing.T) {
	service, launches, exits := newService(t, "sleep", "600")
	kill := func() error { return service.Stop(Shutdown{Signal: syscall.SIGKILL}) }
	for index, step := range []struct {
		action    func() error
		isRunning bool
	}{
		{service.Start, true}, {service.Pause, false}, {service.Pause, false}, {service.Resume, false}, {kill, false}, {kill, false},
		{service.Start, false}, {service.Start, false}, {service.Resume, true}, {kill, false}, {service.Pause, false},
		{service.Reset, true},
	} {
		require.NoError(t, step.action())
		require.Equal(t, step.isRunning, service.IsRunning(), "step %d", index)
	}
	require.ErrorContains(t, service.Stop(Shutdown{Signal: syscall.SIGTERM}), "exit on signal")
	require.Len(t, launches, 3)
	require.Empty(t, exits)
}

func TestUnrequestedExitIsReportedAndRestarted(t *testing.T) {
	service, _, exits := newService(t, "true")
	service.RestartDelay = 10 * time.Millisecond
	require.NoError(t, service.Start())
	for range 2 {
		require.ErrorContains(t, <-exits, "exited by itself")
	}
}

func TestCancellationUndoesOnlyMarkedFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		scheduler := NewScheduler(ctx, time.Now())
		faults := []Fault{{Start: 1e9, End: 3e9}, {Start: 2e9, End: time.Hour}, {Start: 4e9, End: time.Hour, IsUndoneOnCancel: true},
			{Start: time.Minute, End: time.Hour}}
		actual := make([][2]time.Duration, len(faults))
		for index, fault := range faults {
			fault.Apply = func(context.Context) error { actual[index][0] = scheduler.GetElapsed(); return nil }
			fault.Undo = func() error { actual[index][1] = scheduler.GetElapsed(); return nil }
			scheduler.AddFault(fault)
		}
		require.NoError(t, scheduler.Wait())
		require.Equal(t, [][2]time.Duration{{1e9, 3e9}, {2e9, 0}, {4e9, 10e9}, {}}, actual)
	})
}
