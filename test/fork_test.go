package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (c *cluster) stop(ids ...int) {
	c.signal(syscall.SIGTERM, ids...)
	for _, id := range ids {
		<-c.processes[id].Done()
	}
}

// backUpDirectories copies the directory called name in each home, and returns a function that puts the copies back.
func (c *cluster) backUpDirectories(name string, ids ...int) (restore func()) {
	getPath := func(id int) string { return filepath.Join(c.Manifest.Nodes[id].HomeDirectory, name) }
	for _, id := range ids {
		output, err := exec.CommandContext(c.t.Context(), "cp", "-pR", getPath(id), getPath(id)+".old").CombinedOutput()
		require.NoError(c.t, err, "%s", output)
	}
	return func() {
		for _, id := range ids {
			require.NoError(c.t, os.RemoveAll(getPath(id)))
			require.NoError(c.t, os.Rename(getPath(id)+".old", getPath(id)))
		}
	}
}

// No peer has a later round, so each validator has only its own files to go by.
func TestOldLogsOnEveryValidatorDoNotVote(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		directoryName  string
		stop           func(*cluster, ...int)
		expectedReason string
	}{
		"home with an open log":            {".", (*cluster).kill, "copied while its node was running"},
		"data directory with a closed log": {"data", (*cluster).stop, "the log is an old copy"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, all := newCluster(t, 4, 0), []int{0, 1, 2, 3}
			c.start(all...)
			c.requireProgress(all...)
			test.stop(c, all...)
			restore := c.backUpDirectories(test.directoryName, all...)
			c.start(all...)
			c.requireProgress(all...)
			c.kill(all...)
			restore()
			c.start(all...)
			for _, id := range all {
				reader := c.newClient(id)
				require.EventuallyWithT(t, func(collect *assert.CollectT) {
					status, err := reader.GetStatus(t.Context())
					require.NoError(collect, err)
					require.Regexp(collect, "has lost its votes.*"+test.expectedReason, status.WaitReason)
				}, testTimeout, pollInterval)
			}
		})
	}
}

// The copy of a stopped validator's whole home votes if its operator declares it a host move.
func TestOldDisksOnAQuorumRaiseTheAlarmOnEveryValidator(t *testing.T) {
	t.Parallel()
	// After 1 round the restored branch is the shorter one. After 6 the intact validators look as if they only lagged.
	for _, roundCount := range []int{1, 6} {
		t.Run(fmt.Sprint("roundCount ", roundCount), func(t *testing.T) {
			t.Parallel()
			requireAlarmAfterRestoredRounds(t, roundCount)
		})
	}
}

// requireAlarmAfterRestoredRounds starts the intact validators once the restored ones have published at least roundCount rounds.
func requireAlarmAfterRestoredRounds(t *testing.T, roundCount int) {
	c, all := newCluster(t, 7, 0), []int{0, 1, 2, 3, 4, 5, 6}
	restored, intact := all[:5], all[5:]
	c.start(all...)
	c.requireProgress(all...)
	c.stop(all...)
	restore := c.backUpDirectories(".", restored...)
	c.start(all...)
	c.requireProgress(all...)
	c.requireProgress(all...)
	c.kill(all...)
	restore()
	for _, id := range restored {
		declaration := fmt.Appendln(nil, time.Now().Unix())
		require.NoError(t, os.WriteFile(filepath.Join(c.Manifest.Nodes[id].HomeDirectory, "data", "wal", "moved"), declaration, 0o600))
	}
	c.start(restored...)
	clear(c.hashes)
	for range roundCount {
		c.requireProgress(restored...)
	}

	c.start(intact...)
	for _, id := range all {
		reader := c.newClient(id)
		require.Eventually(t, func() bool {
			status, err := reader.GetStatus(t.Context())
			return err == nil && status.ForkRound != 0
		}, testTimeout, pollInterval, "node %d raises no fork alarm", id)
		log, err := os.ReadFile(c.Manifest.Nodes[id].LogFile)
		require.NoError(t, err)
		require.Regexp(t, "ERROR.*fork", string(log))
	}
}
