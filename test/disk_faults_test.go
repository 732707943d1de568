package test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/testsupport/disktest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of each random fault test")
	seedCount = flag.Uint64("seeds", 2, "the number of seeds of each random fault test")

	checksDeadlines = flag.Bool("deadlines", false, "run the tests that allow no skipped round, which need an idle machine")
)

func skipUnlessDeadlinesAreChecked(t *testing.T) {
	if !*checksDeadlines {
		t.Skip("needs an idle machine: run `make deadlines`")
	}
}

const faultsPerSeed = 6

// diskFault is a pair of shell scripts that run in a home: one while the node is running or paused, and one after it is killed.
type diskFault struct {
	name, saveScript, damageScript string
	// isAtomic pauses the node during saveScript.
	isAtomic bool
	// canLoseLog is false if the node finds a valid log after damageScript.
	canLoseLog bool
}

const copyDataScript = "rm -rf saved; cp -pR data saved"

var diskFaults = []diskFault{
	{name: "snapshot", saveScript: copyDataScript, isAtomic: true, damageScript: "rm -r data; mv saved data"},
	{name: "old log", saveScript: copyDataScript, isAtomic: true, damageScript: "cp saved/wal/* data/wal"},
	// A file that the node replaces can vanish during the copy.
	{name: "live copy", saveScript: copyDataScript + " || true", damageScript: "rm -r data; mv saved data", canLoseLog: true},
	{name: "lost log", damageScript: "rm -r data/wal", canLoseLog: true},
	{name: "empty disk", damageScript: "rm -r data", canLoseLog: true},
}

// runSeeds runs test for each seed, on a running cluster of 4 or 7 members, whose IDs are all.
func runSeeds(t *testing.T, test func(c *cluster, all []int, random *rand.Rand), options ...clusterOption) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			all := []int{0, 1, 2, 3, 4, 5, 6}[:7-3*(seed%2)]
			c := newCluster(t, len(all), 0, options...)
			c.start(all...)
			c.requireProgress(all...)
			test(c, all, rand.New(rand.NewPCG(seed, 0)))
			c.requireNoEvidence(all...)
			c.requireNoForkAlarm(all...)
		})
	}
}

func drawSubset(random *rand.Rand, memberCount, maxSize int) []int {
	return random.Perm(memberCount)[:1+random.IntN(maxSize)]
}

func (c *cluster) runInHomes(script string, ids ...int) {
	for _, id := range ids {
		command := exec.CommandContext(c.t.Context(), "sh", "-ec", script)
		command.Dir = c.Manifest.Nodes[id].HomeDirectory
		output, err := command.CombinedOutput()
		require.NoError(c.t, err, "%s", output)
	}
}

func (c *cluster) saveDisks(fault diskFault, ids ...int) {
	if fault.isAtomic {
		c.signal(syscall.SIGSTOP, ids...)
		defer c.signal(syscall.SIGCONT, ids...)
		// A system call in progress still completes.
		time.Sleep(pollInterval)
	}
	c.runInHomes(fault.saveScript, ids...)
}

// waitForRandomStep returns after 1 to 6 writes of the log of node id, counted from just before round is due.
// A round has about five: the commit, the votes of its two heights, and the reset.
func (c *cluster) waitForRandomStep(random *rand.Rand, id int, round uint64) {
	time.Sleep(time.Until(time.UnixMilli(c.Genesis.SampleTimeMs(round))) - c.Genesis.Period()/2)
	disktest.WaitForLogWrites(c.t, c.Manifest.Nodes[id].DataDirectory, 1+random.IntN(6))
}

// getAdminStatus asks node 0.
func (c *cluster) getAdminStatus() *admin.Status {
	status, err := admin.NewClient(c.Manifest.Nodes[0].HomeDirectory).GetStatus(c.t.Context())
	require.NoError(c.t, err)
	return status
}

// scheduleHandover has all approve a committee of the same members, and returns the round of its handover.
func (c *cluster) scheduleHandover(all []int) (round uint64) {
	next := c.approveMembers(c.getAdminStatus().Committee, all, all)
	require.Eventually(c.t, func() bool {
		status := c.getAdminStatus()
		round = max(status.ActivationRound, status.LatestRound+1) - 1
		return status.PendingHash == next.Hash() || status.CommitteeHash == next.Hash()
	}, testTimeout, recordInterval)
	return round
}

// requireProgressAfterAcceptance is requireProgress, while each operator whose node asks for it accepts the loss of data.
// They confirm the committee after the newest round of any node, as the manual prescribes.
func (c *cluster) requireProgressAfterAcceptance(all ...int) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var operators sync.WaitGroup
	defer operators.Wait()
	defer cancel()
	readers := make([]*client.Client, len(all))
	for index, id := range all {
		readers[index] = c.newClient(id)
	}
	operators.Go(func() {
		for ctxtime.Sleep(ctx, 4*c.Genesis.Period()) {
			var newest client.Status
			var waitingIDs []int
			for index, reader := range readers {
				status, err := reader.GetStatus(ctx)
				if err != nil {
					waitingIDs = nil
					break
				}
				if status.LatestRound >= newest.LatestRound {
					newest = *status
				}
				if status.NeedsDataLossAcceptance {
					waitingIDs = append(waitingIDs, all[index])
				}
			}
			for _, id := range waitingIDs {
				output, err := c.runCommand(id, "accept-data-loss", "--committee", newest.CommitteeHash.String())
				c.t.Logf("accept-data-loss on node %d: %q, error %v", id, output, err)
			}
		}
	})
	c.requireProgress(all...)
}

// injectDiskFault applies a random fault to the disks of affected, at a random step of getRound(), and waits for the recovery.
// The other nodes crash too in half of the calls, and some crash again during the recovery in a third.
func (c *cluster) injectDiskFault(random *rand.Rand, all, affected []int, getRound func() uint64) {
	fault, killed := diskFaults[random.IntN(len(diskFaults))], affected
	if random.IntN(2) == 0 {
		killed = all
	}
	c.waitForRandomStep(random, affected[0], c.getNextRound())
	c.saveDisks(fault, affected...)
	c.requireProgress(all...)
	earlierTruncated := c.listTruncatedRounds(all...)

	round := getRound()
	c.waitForRandomStep(random, affected[0], round)
	c.kill(killed...)
	c.t.Logf("round %d: %s on %v, of the killed nodes %v", round, fault.name, affected, killed)
	c.runInHomes(fault.damageScript, affected...)
	// An intact node must be reachable, or a lost handover is outside the assumptions.
	var suppliedRound uint64
	for _, id := range all {
		if slices.Contains(affected, id) {
			continue
		}
		if slices.Contains(killed, id) {
			c.start(id)
		}
		c.waitForStatus(id, "any status", func(status *client.Status) bool {
			suppliedRound = max(suppliedRound, status.LatestRound)
			return true
		})
	}
	c.start(affected...)
	if random.IntN(3) == 0 {
		time.Sleep(time.Duration(random.Int64N(int64(2 * c.Genesis.Period()))))
		crashed := affected[:1+random.IntN(len(affected))]
		c.kill(crashed...)
		c.t.Logf("killed %v again before round %d", crashed, c.getNextRound())
		c.start(crashed...)
	}

	isWithinBudget := 3*len(affected) < len(all)
	if fault.canLoseLog && !isWithinBudget {
		c.requireProgressAfterAcceptance(all...)
	} else {
		c.requireProgress(all...)
	}
	truncated := c.listTruncatedRounds(all...)
	c.t.Logf("truncated rounds: %v", truncated)
	for _, number := range truncated {
		if !slices.Contains(earlierTruncated, number) {
			require.False(c.t, isWithinBudget, "round %d is truncated within the fault budget", number)
			require.Greater(c.t, number, suppliedRound, "an intact member has held the truncated round")
		}
	}
}

func TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(c *cluster, all []int, random *rand.Rand) {
		gatewayID := len(all)
		c.start(gatewayID)
		reader, gatewayReader := c.newClient(all...), c.newClient(gatewayID)
		for range faultsPerSeed {
			c.injectDiskFault(random, all, drawSubset(random, len(all), len(all)), func() uint64 {
				c.requireLatestRead(reader)
				c.requireLatestRead(gatewayReader)
				return c.getNextRound()
			})
		}
		c.requireLatestRead(reader)
		c.requireLatestRead(gatewayReader)
		c.listTruncatedRounds(gatewayID)
		c.requireNoForkAlarm(gatewayID)
	}, withShortClockSkew, withGateway)
}

func TestDiskFaultsAroundHandoversContradictNoAnswer(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(c *cluster, all []int, random *rand.Rand) {
		for range faultsPerSeed {
			previous := c.getAdminStatus().CommitteeHash
			c.injectDiskFault(random, all, drawSubset(random, len(all), len(all)-1), func() uint64 {
				return c.scheduleHandover(all) - 1 + random.Uint64N(3)
			})
			c.waitForHandover(previous, all)
		}
	}, withShortClockSkew)
}

func TestCrashesAroundHandoversKeepEveryServedRound(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(c *cluster, all []int, random *rand.Rand) {
		for index := range faultsPerSeed {
			previous, killed := c.getAdminStatus().CommitteeHash, all
			if index%2 == 1 {
				killed = drawSubset(random, len(all), len(all)-1)
			}
			c.waitForRandomStep(random, killed[0], c.scheduleHandover(all)-1+random.Uint64N(3))
			c.kill(killed...)
			c.t.Logf("killed %v before round %d", killed, c.getNextRound())
			c.start(killed...)
			c.waitForHandover(previous, all)
			require.Empty(c.t, c.listTruncatedRounds(all...))
		}
	})
}

func (c *cluster) waitForHandover(previous chain.Hash, all []int) {
	c.waitForStatus(0, "a new committee", func(status *client.Status) bool { return status.CommitteeHash != previous })
	c.requireProgress(all...)
}

// requireLatestRead waits until reader, whose checkpoint may be a truncated round, returns a new round. It must report no fork.
func (c *cluster) requireLatestRead(reader *client.Client) {
	c.t.Helper()
	firstRound := c.getNextRound()
	require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
		latest, err := reader.GetLatestRound(c.t.Context())
		assert.NotErrorIs(c.t, err, client.ErrFork)
		require.NoError(collect, err)
		require.GreaterOrEqual(collect, latest.Header.Round, firstRound)
	}, testTimeout, pollInterval)
}

func TestSnapshotsOfAllHomesMakeTheLaterRoundsUnknown(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*cluster, ...int){"after a crash": (*cluster).kill, "after a clean stop": (*cluster).stop} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, all := newCluster(t, 4, 0), []int{0, 1, 2, 3}
			c.start(all...)
			c.requireProgress(all...)
			stop(c, all...)
			restore := c.backUpHomes(all...)
			c.start(all...)
			lostRound, reader := c.requireProgress(all...).Header.Round, c.newClient(all...)
			c.requireLatestRead(reader)
			c.kill(all...)

			restore()
			c.start(all...)
			c.requireProgress(all...)
			require.Contains(t, c.listTruncatedRounds(all...), lostRound)
			c.requireLatestRead(reader)
		})
	}
}

func TestIntactMembersKeepTheRoundsThatAQuorumOfSnapshotsHasTruncated(t *testing.T) {
	t.Parallel()
	// After 1 round the restored branch is the shorter one. After 6 the intact validators look as if they only lagged.
	for _, roundCount := range []int{1, 6} {
		t.Run(fmt.Sprint("roundCount=", roundCount), func(t *testing.T) {
			t.Parallel()
			c, all := newCluster(t, 7, 0), []int{0, 1, 2, 3, 4, 5, 6}
			restored, intact := all[:5], all[5:]
			c.start(all...)
			c.requireProgress(all...)
			c.stop(all...)
			restore := c.backUpHomes(restored...)
			c.start(all...)
			orphan := c.requireProgress(all...).Header
			c.requireProgress(all...)
			c.kill(all...)
			restore()
			c.start(restored...)
			for range roundCount {
				c.requireProgress(restored...)
			}

			c.start(intact...)
			for _, id := range intact {
				c.waitForStatus(id, "an orphan", func(status *client.Status) bool { return status.LastOrphanRound > orphan.Round })
				response, err := c.recorder.httpClient.Get(c.Manifest.Nodes[id].APIURL + "/v1/orphans/" + orphan.Hash().String())
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, http.StatusOK, response.StatusCode)
			}
			c.requireProgress(all...)
			require.Contains(t, c.listTruncatedRounds(intact...), orphan.Round)
			c.requireNoForkAlarm(all...)
			c.requireNoEvidence(all...)
		})
	}
}

// backUpHomes copies the home of each stopped node, and returns a function that puts the copies back.
func (c *cluster) backUpHomes(ids ...int) (restore func()) {
	c.runInHomes(`cp -pR "$PWD" "$PWD.old"`, ids...)
	return func() { c.runInHomes(`rm -r "$PWD"; mv "$PWD.old" "$PWD"`, ids...) }
}
