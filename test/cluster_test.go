// Package test runs the oracle binary as separate processes, and observes them only as clients and operators do.
package test

import (
	"context"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	_ "github.com/pico-markets/oracle/internal/cli" // A change of the binary must invalidate cached test results.
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/testsupport/testbuild"
)

const (
	testTimeout  = 90 * time.Second
	pollInterval = 50 * time.Millisecond
	// shortClockSkew shortens the wait after a lost log, which lasts up to twice max_clock_skew.
	shortClockSkew = time.Second
)

var (
	pairCount     = flag.Int("pairs", 20, "the number of pairs of each cluster")
	period        = flag.Duration("period", 500*time.Millisecond, "the period of each cluster whose test sets none")
	isSkewDefault = flag.Bool("default-skew", false, "keep the default max_clock_skew in the slow tests of lost logs too")
)

var executable string

func TestMain(m *testing.M) {
	if err := buildAndRun(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildAndRun(m *testing.M) error {
	directory, err := os.MkdirTemp("", "oracle-test-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "oracle")
	if err := testbuild.BuildPrograms(directory, "cmd/oracle"); err != nil {
		return err
	}
	m.Run()
	return nil
}

// trackSources runs in a test, because Go's test cache ignores the files that TestMain accesses.
var trackSources = sync.OnceValue(func() error { return testbuild.TrackSources("cmd/oracle") })

// cluster is a generated network of validators with weight 1, followed by standbys.
type cluster struct {
	*devnet.Network
	t          *testing.T
	supervisor *devnet.Supervisor
	processes  []*devnet.Process
	// sparePort is reserved and unused.
	sparePort int
	recorder  *recorder
}

// clusterOption changes a cluster before it is generated.
type clusterOption func(*devnet.Spec)

func withShortClockSkew(spec *devnet.Spec) {
	if !*isSkewDefault {
		spec.MaxClockSkew = shortClockSkew
	}
}

// withGateway adds a gateway as the last node.
func withGateway(spec *devnet.Spec) {
	spec.Nodes = append(spec.Nodes, devnet.NodeSpec{Role: home.RoleGateway})
}

// newCluster starts no node.
func newCluster(t *testing.T, memberCount, standbyCount int, options ...clusterOption) *cluster {
	require.NoError(t, trackSources())
	marketConfig := market.DefaultConfig()
	marketConfig.Pairs = *pairCount
	simulator, err := market.New(marketConfig)
	require.NoError(t, err)
	marketServer := httptest.NewServer(simulator.NewHandler())
	t.Cleanup(marketServer.Close)

	nodes := make([]devnet.NodeSpec, memberCount+standbyCount)
	for id := range nodes {
		if nodes[id].Role = home.RoleValidator; id < memberCount {
			nodes[id].Weight = 1
		}
	}
	spec := &devnet.Spec{
		GenesisTimeMs: time.Now().UnixMilli(), Period: *period, EpochRounds: 4, Pairs: market.Pairs(*pairCount),
		Nodes: nodes, AddressSequence: 1,
		NewCommand: func(node devnet.Node) []string {
			command := map[home.Role]string{home.RoleValidator: "node", home.RoleGateway: "gateway"}[node.Role]
			return []string{executable, command, "--home", node.HomeDirectory}
		},
		Configure: func(id int, config *home.Config) {
			if config.Role == home.RoleValidator {
				config.Feed = marketConfig.FeedConfig(marketServer.URL, id)
			}
		},
	}
	for _, applyOption := range options {
		applyOption(spec)
	}

	reservation, err := devnet.ReservePorts(1 + devnet.PortsPerNode*len(spec.Nodes))
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	devnet.AssignPorts(spec.Nodes, reservation.Ports[1:])
	c := &cluster{t: t, processes: make([]*devnet.Process, len(spec.Nodes)), sparePort: reservation.Ports[0]}
	c.Network, err = devnet.Generate(t.TempDir(), spec)
	require.NoError(t, err)
	c.supervisor, err = devnet.NewSupervisor()
	require.NoError(t, err)
	t.Cleanup(func() {
		c.supervisor.Stop()
		for _, node := range c.Manifest.Nodes {
			if log, err := os.ReadFile(node.LogFile); err == nil && t.Failed() {
				t.Logf("log of %s:\n%s", node.Name, log)
			}
		}
	})
	c.startRecorder()
	return c
}

func (c *cluster) start(ids ...int) {
	for _, id := range ids {
		var err error
		c.processes[id], err = c.Manifest.StartNode(c.supervisor, id)
		require.NoError(c.t, err)
	}
}

func (c *cluster) signal(signal syscall.Signal, ids ...int) {
	for _, id := range ids {
		require.NoError(c.t, c.processes[id].Signal(signal))
	}
}

func (c *cluster) kill(ids ...int) { c.terminateWith(syscall.SIGKILL, ids) }

func (c *cluster) stop(ids ...int) { c.terminateWith(syscall.SIGTERM, ids) }

func (c *cluster) terminateWith(signal syscall.Signal, ids []int) {
	c.signal(signal, ids...)
	for _, id := range ids {
		<-c.processes[id].Done()
	}
}

// runCommand runs the oracle binary on the home of node id.
func (c *cluster) runCommand(id int, arguments ...string) (string, error) {
	arguments = append(arguments, "--home", c.Manifest.Nodes[id].HomeDirectory)
	output, err := exec.CommandContext(c.t.Context(), executable, arguments...).CombinedOutput()
	return string(output), err
}

func (c *cluster) getNextRound() uint64 { return c.Genesis.RoundAt(time.Now().UnixMilli()) + 1 }

func (c *cluster) removeDataDirectory(id int) {
	require.NoError(c.t, os.RemoveAll(c.Manifest.Nodes[id].DataDirectory))
}

// newClient trusts only the genesis, and reads only the nodes ids.
func (c *cluster) newClient(ids ...int) *client.Client {
	options := client.Options{Genesis: c.Genesis}
	for _, id := range ids {
		options.Endpoints = append(options.Endpoints, c.Manifest.Nodes[id].APIURL)
	}
	reader, err := client.New(options)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { assert.NoError(c.t, reader.Close()) })
	return reader
}

// readUntil follows node id from the first round until isLast accepts one, and checks each round
// against its predecessor and against what the other nodes have served.
func (c *cluster) readUntil(id int, description string, isLast func(*client.Snapshot) bool) *client.Snapshot {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	subscription := c.newClient(id).Subscribe(ctx, 1)
	defer subscription.Close()
	for parent := c.Genesis.Header(); ; {
		snapshots, err := subscription.NextBatch(ctx)
		require.NoError(c.t, err, "node %d is at round %d and lacks %s", id, parent.Round, description)
		for _, snapshot := range snapshots {
			header := &snapshot.Header
			require.Greater(c.t, header.Round, parent.Round)
			// A subscription omits the base of a restart if that has no certificate. A base that hands over starts no incarnation.
			if header.PreviousRound == parent.Round || !header.FollowsRestart() && header.CommitteeHash == parent.NextCommitteeHash {
				require.NoError(c.t, header.CheckParent(parent))
			}
			c.recorder.checkHeader(c.Manifest.Nodes[id].APIURL, header)
			if parent = header; isLast(snapshot) {
				return snapshot
			}
		}
	}
}

// checkEachNode runs check for all ids at once. The chain grows meanwhile, so in turn each pass over it would prolong the next.
func (c *cluster) checkEachNode(ids []int, check func(c *cluster, index int)) {
	c.t.Helper()
	var checks sync.WaitGroup
	for index, id := range ids {
		checks.Go(func() {
			c.t.Run(fmt.Sprint("node=", id), func(t *testing.T) {
				scoped := *c
				scoped.t = t
				check(&scoped, index)
			})
		})
	}
	checks.Wait()
	if c.t.Failed() {
		c.t.FailNow()
	}
}

// requireProgress waits until each of ids serves a priced round that is sampled from now on and counts all of them.
func (c *cluster) requireProgress(ids ...int) *client.Snapshot {
	c.t.Helper()
	firstRound, snapshots := c.getNextRound(), make([]*client.Snapshot, len(ids))
	description := fmt.Sprint("a new priced round that counts ", ids)
	c.checkEachNode(ids, func(c *cluster, index int) {
		snapshots[index] = c.readUntil(ids[index], description, func(snapshot *client.Snapshot) bool {
			for _, counted := range ids {
				if index := snapshot.Committee.FindMember(c.Members[counted].PublicKey); index < 0 || !snapshot.Header.Counted.Has(index) {
					return false
				}
			}
			return snapshot.Header.Round >= firstRound && snapshot.WireRound().Results[0].IsPriced()
		})
	})
	return snapshots[len(ids)-1]
}

// waitForState also waits until an active member votes, which it does not just after a loss of its log.
func (c *cluster) waitForState(id int, state string) {
	c.t.Helper()
	c.waitForStatus(id, "the state "+state, func(status *client.Status) bool {
		return status.State == state && (state != "active" || status.WaitReason == "")
	})
}

func (c *cluster) waitForStatus(id int, description string, isExpected func(*client.Status) bool) {
	c.t.Helper()
	reader := c.newClient(id)
	require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
		status, err := reader.GetStatus(c.t.Context())
		require.NoError(collect, err)
		require.True(collect, isExpected(status), "%+v", status)
	}, testTimeout, pollInterval, "node %d does not report %s", id, description)
}

func (c *cluster) requireNoForkAlarm(ids ...int) {
	for _, id := range ids {
		status, err := c.newClient(id).GetStatus(c.t.Context())
		require.NoError(c.t, err)
		require.Zero(c.t, status.ForkRound, "node %d", id)
	}
}

func (c *cluster) requireNoEvidence(ids ...int) {
	for _, id := range ids {
		evidence, err := c.newClient(id).GetEvidence(c.t.Context())
		require.NoError(c.t, err)
		require.Empty(c.t, evidence, "node %d", id)
	}
}
