package operations_test

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/market"
)

var (
	failoverPeriod = flag.Duration("failover-period", 400*time.Millisecond, "the period of TestStandbyTakesOver")
	failoverDelay  = flag.Duration("failover-delay", 0, "the one-way delay between the members of TestStandbyTakesOver")
	failoverCount  = flag.Int("failover-count", 1, "how often TestStandbyTakesOver repeats each fault")
	isFailoverHeld = flag.Bool("failover-limit", false, "fail if a takeover costs the member over 3 s and over one round")
	agePairCount   = flag.Int("signer-age-pairs", 0, "run TestMeasurePriceAgeWithSigners with this many pairs")
	signerDelay    = flag.Duration("signer-delay", 0, "the one-way delay between a node and its signer")
)

// signerHost runs the signer of one member.
type signerHost struct {
	shell
	homeDirectory, address string
	process                *devnet.Process
}

// moveKeyToSigner follows "Move the key to a signer" up to the start of the node.
func (o *operator) moveKeyToSigner(address string) *signerHost {
	const heading = "Move the key to a signer"
	host := &signerHost{shell: shell{t: o.t, directory: o.t.TempDir()}, address: address}
	host.homeDirectory = filepath.Join(host.directory, "signer")
	host.environment = []string{"SIGNER_HOME=" + host.homeDirectory, "SIGNER_ADDRESS=" + address}
	o.environment = append(o.environment, "SIGNER_HOME="+filepath.Join(o.directory, "signer"), "SIGNER_ADDRESS="+address)

	o.expectFailure(getBlock(o.t, heading, "sh", 0), "is in use: stop its node")
	o.stopNode()
	o.runBlock(heading, 0)
	o.runBlock(heading, 1)
	require.NoFileExists(o.t, filepath.Join(o.homeDirectory, home.KeyFileName))
	require.NoDirExists(o.t, filepath.Join(o.homeDirectory, "data", "wal"))
	require.NoError(o.t, os.Rename(filepath.Join(o.directory, "signer"), host.homeDirectory))
	host.start()
	return host
}

func (h *signerHost) start() {
	h.process, _ = h.startScript(getBlock(h.t, "Move the key to a signer", "sh", 2))
}

// createStandbyHome follows "Add a standby" up to the start of the node.
func (o *operator) createStandbyHome(standby *operator, host *signerHost) {
	host.runBlock("Add a standby", 0)
	require.NoError(o.t, os.Rename(filepath.Join(host.directory, "standby-credentials.json"),
		filepath.Join(o.directory, "standby-credentials.json")))
	o.runScript("STANDBY_HOME=" + standby.homeDirectory + "\n" + getBlock(o.t, "Add a standby", "sh", 1))
	standby.editConfig()
}

func (o *operator) waitForSignerStatus(expected schema.SignerStatus) {
	o.t.Helper()
	oracle := o.newClient()
	waitUntil(o.t, func(collect *assert.CollectT) {
		status, err := oracle.GetStatus(o.t.Context())
		require.NoError(collect, err)
		require.Equal(collect, &expected, status.Signer)
	})
}

// redundantNode is one of a member's two nodes, with a proxy before its peer port and before the signer.
type redundantNode struct {
	*operator
	peerProxy, signerProxy *proxy
}

// newProxiedOperator returns an operator that needs startPeerProxy.
func (n *network) newProxiedOperator(name string) *operator {
	o := n.newOperator(name)
	o.peerListenAddress = n.takeAddress()
	return o
}

func (o *operator) startPeerProxy() *proxy {
	return startProxy(o.t, o.peerAddress, o.peerListenAddress, *failoverDelay)
}

func (r *redundantNode) startBehindProxy(host *signerHost) {
	config, err := home.ReadConfig(r.homeDirectory)
	require.NoError(r.t, err)
	config.Signer.Address = r.network.takeAddress()
	require.NoError(r.t, home.WriteConfig(r.homeDirectory, config))
	r.signerProxy = startProxy(r.t, config.Signer.Address, host.address, *signerDelay)
	r.startNode()
}

// countMissedRounds returns how many rounds from firstRound to lastRound lack a report, and fails if one is not published.
func countMissedRounds(t *testing.T, oracle *client.Client, firstRound, lastRound uint64) (count int) {
	for round := firstRound; round <= lastRound; round++ {
		snapshot, err := oracle.GetRound(t.Context(), round)
		require.NoError(t, err, "round %d", round)
		if snapshot.Header.Counted.Count() < len(snapshot.Committee.Members) {
			count++
		}
	}
	return count
}

func TestStandbyTakesOver(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.period = *failoverPeriod
	var members []*operator
	var peerProxies []*proxy
	for _, name := range []string{"alice", "bob", "carol", "dave"} {
		members = append(members, n.newProxiedOperator(name))
	}
	n.launchMembers(members...)
	for _, member := range members {
		peerProxies = append(peerProxies, member.startPeerProxy())
	}
	alice, bob, committee := members[0], members[1], n.genesis.Committee
	bob.waitForFullRound(committee.Hash())

	host := alice.moveKeyToSigner(n.takeAddress())
	active, standby := &redundantNode{operator: alice, peerProxy: peerProxies[0]}, &redundantNode{operator: n.newProxiedOperator("alice")}
	standby.peerProxy = standby.startPeerProxy()
	alice.createStandbyHome(standby.operator, host)
	standby.renewCheckpoint(bob)
	active.startBehindProxy(host)
	active.waitForScriptOutput(getBlock(t, "Move the key to a signer", "sh", 3), `ok +signer .*role is active.*no standby is ready`)
	standby.startBehindProxy(host)
	standby.waitForDoctorSuccess(`ok +signer .*role is standby; the active node is "` + active.peerAddress + `", and the standby`)
	standby.waitForMetric("oracle_signer_active 0")
	active.waitForMetric("oracle_signer_has_standby 1")
	checkAlertMetrics(t, active.fetchMetrics(t), isSignerMetric)
	standby.waitForScriptOutput(`oracle ok-to-stop --home "$ORACLE_HOME"`, "this node is a standby")
	active.waitForScriptOutput(`oracle ok-to-stop --home "$ORACLE_HOME"`, "a standby is ready to take over")

	loaded, err := home.Load(alice.homeDirectory)
	require.NoError(t, err)
	aliceKey, oracle := loaded.GetMemberKey(), bob.newClient()
	isReady := schema.SignerStatus{Role: schema.SignerRoleActive, IsReachable: true, IsActiveHealthy: true, HasStandby: true}
	// An overloaded machine can cause a takeover too.
	waitForRoles := func() {
		clients := map[*redundantNode]*client.Client{active: active.newClient(), standby: standby.newClient()}
		waitUntil(t, func(collect *assert.CollectT) {
			active, standby = standby, active
			status, err := clients[active].GetStatus(t.Context())
			require.NoError(collect, err)
			require.Equal(collect, &isReady, status.Signer)
		})
	}
	for _, fault := range []struct {
		name           string
		inject, repair func(*redundantNode)
	}{
		{"stop", func(r *redundantNode) { r.stopNode() }, func(r *redundantNode) { r.startNode() }},
		{"kill", func(r *redundantNode) { killProcess(t, r.process) }, func(r *redundantNode) { r.startNode() }},
		{"pause", func(r *redundantNode) { require.NoError(t, r.process.Signal(syscall.SIGSTOP)) },
			func(r *redundantNode) { require.NoError(t, r.process.Signal(syscall.SIGCONT)) }},
		{"cut from the signer", func(r *redundantNode) { r.signerProxy.isDown.Store(true) },
			func(r *redundantNode) { r.signerProxy.isDown.Store(false) }},
		{"cut from the peers", func(r *redundantNode) {
			r.peerProxy.isDown.Store(true)
			// A dialer sends its key in the clear.
			for _, peerProxy := range peerProxies[1:] {
				peerProxy.cutLinks(aliceKey[:])
			}
		}, func(r *redundantNode) { r.peerProxy.isDown.Store(false) }},
	} {
		var missedCounts []int
		for range *failoverCount {
			waitForRoles()
			firstRound := bob.waitForFullRound(committee.Hash()).Header.Round
			if *failoverCount > 1 {
				// The signer leaves a new session 3 s to connect.
				time.Sleep(2*time.Second + rand.N(n.period))
			}
			fault.inject(active)
			standby.waitForMetric("oracle_signer_active 1")
			missedCount := countMissedRounds(t, oracle, firstRound, bob.waitForFullRound(committee.Hash()).Header.Round)
			if missedCounts = append(missedCounts, missedCount); *isFailoverHeld {
				assert.LessOrEqual(t, missedCount, max(1, int(3*time.Second/n.period)), fault.name)
			}
			fault.repair(active)
		}
		t.Logf("%s: the member missed %v rounds of %s", fault.name, missedCounts, n.period)
	}

	t.Log("An outage of the other members changes no role.")
	waitForRoles()
	takeoverCount := strings.Count(readFile(t, standby.logFile), "this node is active")
	signalNodes(syscall.SIGSTOP, members[2:]...)
	active.waitForSignerStatus(schema.SignerStatus{Role: schema.SignerRoleActive, IsReachable: true, HasStandby: true})
	require.Never(t, func() bool {
		return strings.Count(readFile(t, standby.logFile), "this node is active") > takeoverCount
	}, time.Second, 50*time.Millisecond)
	signalNodes(syscall.SIGCONT, members[2:]...)
	bob.waitForFullRound(committee.Hash())

	for _, member := range members[1:] {
		require.NotContains(t, readFile(t, member.logFile), "conflicting messages")
		require.NotContains(t, readFile(t, member.logFile), "refusing the one at")
	}
}

// The other members are no quorum here, so each round shows that the signer serves again.
func TestStoppedOrRolledBackSignerCostsOnlyTime(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.maxClockSkew = shortClockSkew
	members := n.launchFourMembers()
	alice, bob, dave := members[0], members[1], members[3]
	// The path of t.TempDir can exceed the size of a socket address.
	socketDirectory, err := os.MkdirTemp("", "signer-")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(socketDirectory) })
	host := alice.moveKeyToSigner("unix:" + filepath.Join(socketDirectory, "socket"))
	alice.startNode()
	bob.waitForFullRound(n.genesis.Committee.Hash())
	host.expectFailure(strings.TrimPrefix(getBlock(t, "Move the key to a signer", "sh", 2), "exec"), "is in use")
	dave.stopNode()

	oracle := bob.newClient()
	waitForNewRound := func() {
		round := n.getNextRound()
		waitUntil(t, func(collect *assert.CollectT) {
			snapshot, err := oracle.GetLatestRound(t.Context())
			require.NoError(collect, err)
			require.GreaterOrEqual(collect, snapshot.Header.Round, round)
		})
	}
	require.NoError(t, host.process.Signal(syscall.SIGSTOP))
	host.runScript(`cp -a "$SIGNER_HOME/data" old-data`)
	alice.waitForSignerStatus(schema.SignerStatus{Role: schema.SignerRoleStandby})
	require.NoError(t, host.process.Signal(syscall.SIGCONT))
	waitForNewRound()

	killProcess(t, host.process)
	alice.waitForDoctorFailure(`(?s)FAIL +node .*the signer does not answer.*FAIL +signer +cannot use the signer`)
	alice.waitForMetric("oracle_signer_reachable 0")
	host.runScript(`rm -r "$SIGNER_HOME/data" && mv old-data "$SIGNER_HOME/data"`)
	host.start()
	waitForNewRound()
	require.NotContains(t, readFile(t, bob.logFile), "conflicting messages")

	t.Log("A compromised node can leave damaged decisions at the signer.")
	alice.stopNode()
	host.runScript(`echo '{' > "$SIGNER_HOME/data/proposals.json"`)
	alice.expectFailure(getBlock(t, "Launch", "sh", 3), "the signer's data directory has a copy")
	killProcess(t, host.process)
	dave.startNode()
	host.runScript("NODE_NAME=primary\n" + getBlock(t, "Remove a compromised node", "sh", 0))
	alice.runBlock("Remove a compromised node", 1)
	host.start()
	alice.startNode()
	bob.waitForFullRound(n.genesis.Committee.Hash())

	host.runScript(`oracle signer record --home "$SIGNER_HOME" --address 127.0.0.1:7400 && grep 127.0.0.1:7400 "$SIGNER_HOME/member.json"`)
	alice.expectFailure(`oracle record --home "$ORACLE_HOME"`, "run `oracle signer record` there")
}

// measurePriceAges returns the sorted times from the due time of roundCount rounds until a client has verified them.
func measurePriceAges(o *operator, roundCount int) (ages []time.Duration) {
	subscription := o.newClient().Subscribe(o.t.Context(), o.network.getNextRound()+1)
	defer subscription.Close()
	for range roundCount {
		snapshot, err := subscription.Next(o.t.Context())
		require.NoError(o.t, err)
		ages = append(ages, time.Since(time.UnixMilli(o.network.genesis.SampleTimeMs(snapshot.Header.Round))))
	}
	slices.Sort(ages)
	return ages
}

// Two networks run side by side, so that both meet the same load. In the second, every member has a signer behind TLS.
func TestMeasurePriceAgeWithSigners(t *testing.T) {
	if *agePairCount == 0 {
		t.Skip("a measurement, which needs -signer-age-pairs")
	}
	for _, name := range []string{"inside", "separate"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetworkWithMarket(t, *agePairCount)
			n.pairs, n.period = market.Pairs(*agePairCount), time.Second
			members := []*operator{n.newOperator("alice"), n.newOperator("bob"), n.newOperator("carol"), n.newOperator("dave")}
			n.launchMembers(members...)
			for _, member := range members {
				if member.waitForState("active"); name == "separate" {
					(&redundantNode{operator: member}).startBehindProxy(member.moveKeyToSigner(n.takeAddress()))
					member.waitForState("active")
				}
			}
			time.Sleep(time.Until(time.UnixMilli(n.genesis.SampleTimeMs(25))))
			if name == "separate" {
				t.Logf("round trip to a signer: %s", n.measureRoundTrip(t, *signerDelay))
			}
			for range 3 {
				ages := measurePriceAges(members[0], 30)
				t.Logf("%s: median %s, p90 %s, maximum %s", name, ages[len(ages)/2], ages[len(ages)*9/10], ages[len(ages)-1])
			}
		})
	}
}
