package test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/home/admin"
)

func TestKilledNodesRejoinWithIntactAndWipedDisks(t *testing.T) {
	t.Parallel()
	c, all := newCluster(t, 7, 0), []int{0, 1, 2, 3, 4, 5, 6}
	c.start(all...)
	c.requireProgress(all...)

	c.kill(5, 6)
	c.requireProgress(0, 1, 2, 3, 4)
	c.removeDataDirectory(6)
	c.start(5, 6)
	c.requireProgress(all...)

	// The restarted nodes are now needed for a quorum.
	c.kill(0, 1)
	latest := c.requireProgress(2, 3, 4, 5, 6)
	_, err := c.newClient(6).AuditRound(t.Context(), latest.Header.Round)
	require.NoError(t, err)
}

func TestClusterSurvivesKillsOfAllNodesDuringARound(t *testing.T) {
	t.Parallel()
	c, all := newCluster(t, 4, 0), []int{0, 1, 2, 3}
	random := rand.New(rand.NewPCG(1, 2))
	for range 5 {
		c.start(all...)
		latest := c.requireProgress(all...)
		// A round takes a few milliseconds from its sample time.
		time.Sleep(time.Until(time.UnixMilli(c.Genesis.SampleTimeMs(latest.Header.Round+1))) +
			time.Duration(random.Int64N(int64(15*time.Millisecond))))
		c.kill(all...)
	}
	c.start(all...)
	c.requireProgress(all...)
	c.requireNoEvidence(all...)
	require.Empty(t, c.listTruncatedRounds(all...))
}

// requireResumption kills all nodes at a random step, and starts startedCount of them. Those must publish the first round that
// is due once they have been connected for delay.
func (c *cluster) requireResumption(random *rand.Rand, all []int, startedCount int, delay time.Duration) {
	period := c.Genesis.Period()
	c.waitForRandomStep(random, 0, c.getNextRound())
	c.kill(all...)
	time.Sleep(time.Duration(random.Int64N(int64(2 * period))))
	order := random.Perm(len(all))
	started, late := order[:startedCount], order[startedCount:]
	c.start(started...)
	for _, id := range started {
		c.waitForStatus(id, "connections to all started members", func(status *client.Status) bool {
			return status.ConnectedWeight == uint64(startedCount)
		})
	}
	// Members begin a round before it is due, by less than half a period.
	expectedRound := c.Genesis.RoundAt(time.Now().Add(delay+period/2).UnixMilli()) + 1
	round, code := c.waitForAnswer(started[0], expectedRound)
	require.NotNil(c.t, round, "round %d is %s", expectedRound, code)

	c.start(late...)
	c.requireProgress(all...)
	require.Empty(c.t, c.listTruncatedRounds(all...))
}

// discoveryDelay is how long a quorum looks for later rounds if a member is absent, or a handover may have been due.
const discoveryDelay = 3 * time.Second

func TestPowerLossResumesWithTheFirstRoundThatIsDueAfterTheStart(t *testing.T) {
	skipUnlessDeadlinesAreChecked(t)
	t.Parallel()
	runSeeds(t, func(c *cluster, all []int, random *rand.Rand) {
		for range faultsPerSeed {
			c.requireResumption(random, all, len(all), 0)
		}
	}, func(spec *devnet.Spec) { spec.EpochRounds = 10_000 })
}

func TestPowerLossNearAnEpochBoundaryResumesAfterTheDiscovery(t *testing.T) {
	skipUnlessDeadlinesAreChecked(t)
	t.Parallel()
	runSeeds(t, func(c *cluster, all []int, random *rand.Rand) {
		for range faultsPerSeed {
			c.requireResumption(random, all, len(all), discoveryDelay)
		}
	})
}

// A quorum waits for the absent members, whose rounds a restart must keep.
func TestPowerLossResumesWithABareQuorum(t *testing.T) {
	skipUnlessDeadlinesAreChecked(t)
	t.Parallel()
	for _, period := range []time.Duration{500 * time.Millisecond, time.Second, 3 * time.Second} {
		t.Run(fmt.Sprint("period=", period), func(t *testing.T) {
			t.Parallel()
			runSeeds(t, func(c *cluster, all []int, random *rand.Rand) {
				c.requireResumption(random, all, 2*len(all)/3+1, discoveryDelay)
			}, func(spec *devnet.Spec) { spec.Period = period })
		})
	}
}

func TestNodeWithoutAQuorumServesItsLastRoundAsStale(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 0)
	c.start(0, 1, 2, 3)
	served := c.requireProgress(0, 1, 2, 3).Header.Round
	c.kill(0, 1, 2, 3)
	firstUnsampledRound := c.Genesis.RoundAt(time.Now().UnixMilli()) + 1
	c.start(0, 1)
	reader := c.newClient(0)
	var latest *client.Snapshot
	require.Eventually(t, func() bool {
		var err error
		latest, err = reader.GetLatestRound(t.Context())
		if stale, isStale := errors.AsType[*client.StaleError](err); isStale {
			latest = stale.Snapshot
		}
		return latest != nil
	}, testTimeout, pollInterval)
	assert.GreaterOrEqual(t, latest.Header.Round, served)
	assert.Less(t, latest.Header.Round, firstUnsampledRound)
	status, err := reader.GetStatus(t.Context())
	require.NoError(t, err)
	assert.True(t, status.Stale)

	c.start(2)
	c.requireProgress(0, 1, 2)
}

func TestPausedNodeIsCountedAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 0)
	c.start(0, 1, 2, 3)
	c.requireProgress(0, 1, 2, 3)
	c.signal(syscall.SIGSTOP, 3)
	for range 3 {
		c.requireProgress(0, 1, 2)
	}
	c.signal(syscall.SIGCONT, 3)
	c.requireProgress(0, 1, 2, 3)
}

func TestSecondProcessCannotOpenTheDataDirectory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 0)
	c.start(0, 1, 2)
	c.requireProgress(0, 1, 2)
	command := c.Manifest.Nodes[0].Command
	output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(output), "in use by another process")
	c.requireProgress(0, 1, 2)

	c.signal(syscall.SIGTERM, 0)
	_, err = c.processes[0].Wait()
	require.NoError(t, err, "exit status after SIGTERM")
}

func TestStandbyReplacesAMemberAndAMemberMovesHosts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.start(0, 1, 2, 3, 4)
	c.waitForState(4, "observer")
	c.requireProgress(0, 1, 2, 3)
	document := c.Genesis.Committee.CommitteeDocument
	document.PreviousHash, document.ExpiryRound, document.Members = c.Genesis.Committee.Hash(), 1000, c.Members[1:]
	document.Members[3].Weight = 1
	next, err := chain.NewCommittee(document)
	require.NoError(t, err)
	for id := range 4 {
		_, err := admin.NewClient(c.Manifest.Nodes[id].HomeDirectory).Approve(t.Context(), next)
		require.NoError(t, err)
	}
	c.waitForState(0, "retired")
	c.kill(0)
	c.requireProgress(1, 2, 3, 4)

	// The moved node has no disk either, so it knows the new member neither by key nor by address.
	c.kill(1)
	c.removeDataDirectory(1)
	c.moveToSparePort(1)
	c.start(1)
	c.requireProgress(1, 2, 3, 4)
	c.kill(2)
	c.requireProgress(1, 3, 4)
}
