package operations_test

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/market"
)

const (
	// oldNetworkAge is beyond the expiry of the genesis file.
	oldNetworkAge    = chain.MaxRetirementAge + 6*24*time.Hour
	defaultClockSkew = 15 * time.Second
	// shortClockSkew shortens the wait after a lost log, which lasts up to twice max_clock_skew.
	shortClockSkew = 2 * time.Second
)

var (
	isOldByDefault = flag.Bool("old-network", false, "launch every network with an expired genesis file")
	isSkewDefault  = flag.Bool("default-skew", false, "keep the default max_clock_skew in the slow tests of lost logs too")
)

// network is all that the operators have in common: the market and, later, the genesis.
type network struct {
	t            *testing.T
	marketConfig market.Config
	marketURL    string
	freePorts    []int
	genesis      *chain.Genesis
	// isOld networks need checkpoints. On the others, every node and client starts from genesis.
	isOld bool
	// initBinary creates the homes of the genesis members.
	initBinary   string
	maxClockSkew time.Duration
	period       time.Duration
	epochRounds  int
	// listingKeys go into the configuration of each validator.
	listingKeys []chain.MemberKey
	// pairs, if not nil, replace those of the manual.
	pairs []string
}

func newNetwork(t *testing.T) *network { return newNetworkWithMarket(t, 10) }

func newNetworkWithMarket(t *testing.T, pairCount int) *network {
	n := &network{t: t, marketConfig: market.DefaultConfig(), isOld: *isOldByDefault, initBinary: "oracle", maxClockSkew: defaultClockSkew}
	n.marketConfig.Pairs, n.period, n.epochRounds = pairCount, 400*time.Millisecond, 3
	simulator, err := market.New(n.marketConfig)
	require.NoError(t, err)
	server := httptest.NewServer(simulator.NewHandler())
	t.Cleanup(server.Close)
	reservation, err := devnet.ReservePorts(30)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	n.marketURL, n.freePorts = server.URL, reservation.Ports
	return n
}

func (n *network) takeAddress() string {
	port := n.freePorts[0]
	n.freePorts = n.freePorts[1:]
	return fmt.Sprintf("%s:%d", devnet.LoopbackHost, port)
}

// operator has one host, on which it runs one node.
type operator struct {
	shell
	network                                 *network
	name, homeDirectory                     string
	peerAddress, apiAddress, metricsAddress string
	// peerListenAddress, if not empty, is behind a proxy at peerAddress.
	peerListenAddress string
	logFile           string
	process           *devnet.Process
}

func (n *network) newOperator(name string) *operator {
	o := &operator{shell: shell{t: n.t, directory: n.t.TempDir()}, network: n, name: name,
		peerAddress: n.takeAddress(), apiAddress: n.takeAddress(), metricsAddress: n.takeAddress()}
	o.homeDirectory = filepath.Join(o.directory, "home")
	o.environment = []string{
		"ORACLE_HOME=" + o.homeDirectory, "NAME=" + name, "ADDRESS=" + o.peerAddress, "NODE_URL=http://" + o.apiAddress,
	}
	return o
}

// sendFile copies a file from o's working directory to the recipient's.
func (o *operator) sendFile(name string, recipient *operator, subdirectory string) {
	writeFile(o.t, filepath.Join(recipient.directory, subdirectory, name), readFile(o.t, o.directory, name))
}

// editConfig adds the sources, and moves the listeners to this host's loopback ports.
func (o *operator) editConfig() {
	config, err := home.ReadConfig(o.homeDirectory)
	require.NoError(o.t, err)
	config.API.Listen, config.Metrics.Listen = o.apiAddress, o.metricsAddress
	if config.Role == home.RoleValidator {
		config.Peer.Listen, config.Peer.AdvertisedAddress = cmp.Or(o.peerListenAddress, o.peerAddress), o.peerAddress
		config.Proposals.ListingKeys = o.network.listingKeys
		config.Feed = o.network.marketConfig.FeedConfig(o.network.marketURL, len(o.name))
	}
	require.NoError(o.t, home.WriteConfig(o.homeDirectory, config))
}

func (o *operator) startNode() {
	o.process, o.logFile = o.startScript(getBlock(o.t, "Launch", "sh", 3))
}

// runInitBlock runs a block that creates a home. On an old network it gets a checkpoint from trusted, and on another it omits that flag.
func (o *operator) runInitBlock(script string, trusted *operator) {
	writeFile(o.t, filepath.Join(o.directory, home.GenesisFileName), readFile(o.t, trusted.homeDirectory, home.GenesisFileName))
	if o.network.isOld {
		o.createCheckpoint("Get a checkpoint", trusted)
	} else {
		script = strings.Replace(script, " --checkpoint checkpoint.json", "", 1)
	}
	o.runScript(script)
	o.editConfig()
}

// createCheckpoint ignores the exit status, which is 1 during a long halt.
func (o *operator) createCheckpoint(heading string, trusted *operator) {
	script := fmt.Sprintf("TRUSTED_URL=http://%s\n%s || true", trusted.apiAddress, getBlock(o.t, heading, "sh", 0))
	o.waitForScriptOutput(script, `Committee: +\w+`)
}

// createGateway follows "Run a gateway" with up to three upstreams. It trusts the first.
func (n *network) createGateway(upstreams ...*operator) *operator {
	gateway := n.newOperator("gateway")
	gateway.environment = append(gateway.environment, "GATEWAY_URL=http://"+gateway.apiAddress)
	script := getBlock(n.t, "Run a gateway", "sh", 0)
	for index, variable := range []string{"AMERICA_URL", "EUROPE_URL", "ASIA_URL"} {
		if index < len(upstreams) {
			gateway.environment = append(gateway.environment, variable+"=http://"+upstreams[index].apiAddress)
		} else {
			script = strings.Replace(script, ` --upstream "$`+variable+`"`, "", 1)
		}
	}
	gateway.runInitBlock(script, upstreams[0])
	gateway.startGateway()
	return gateway
}

func (o *operator) startGateway() {
	o.process, o.logFile = o.startScript(getBlock(o.t, "Run a gateway", "sh", 1))
}

func (o *operator) waitForDoctorSuccess(pattern string) {
	o.t.Helper()
	o.waitForScriptOutput(getBlock(o.t, "Launch", "sh", 2), pattern)
}

func (o *operator) waitForDoctorFailure(pattern string) {
	o.t.Helper()
	o.waitForFailure(getBlock(o.t, "Launch", "sh", 2), pattern)
}

func (o *operator) waitForMetric(pattern string) {
	o.t.Helper()
	waitUntil(o.t, func(collect *assert.CollectT) { require.Regexp(collect, "(?m)^"+pattern+"$", o.fetchMetrics(collect)) })
}

func (o *operator) stopNode() {
	require.NoError(o.t, o.process.Signal(syscall.SIGTERM))
	_, err := o.process.Wait()
	require.NoError(o.t, err)
}

// newClient starts from the node's own root of trust, and so verifies every later handover again.
func (o *operator) newClient() *client.Client {
	options := client.Options{Genesis: o.network.genesis, Endpoints: []string{"http://" + o.apiAddress}}
	if checkpoint, err := os.ReadFile(filepath.Join(o.homeDirectory, "checkpoint.json")); err == nil {
		options.CheckpointFile = filepath.Join(o.t.TempDir(), "checkpoint.json")
		writeFile(o.t, options.CheckpointFile, string(checkpoint))
	} else {
		options.TrustExpiredCheckpoint = o.network.isOld
	}
	oracle, err := client.New(options)
	require.NoError(o.t, err)
	o.t.Cleanup(func() { assert.NoError(o.t, oracle.Close()) })
	return oracle
}

func (o *operator) waitForState(state string) {
	o.t.Helper()
	oracle := o.newClient()
	waitUntil(o.t, func(collect *assert.CollectT) {
		status, err := oracle.GetStatus(o.t.Context())
		require.NoError(collect, err)
		require.Equal(collect, state, status.State)
	})
}

// waitForFullRound returns a new round of committeeHash in which every member counts and every pair has a price.
func (o *operator) waitForFullRound(committeeHash chain.Hash) (snapshot *client.Snapshot) {
	o.t.Helper()
	oracle, firstRound := o.newClient(), o.network.getNextRound()
	waitUntil(o.t, func(collect *assert.CollectT) {
		var err error
		snapshot, err = oracle.GetLatestRound(o.t.Context())
		require.NoError(collect, err)
		require.GreaterOrEqual(collect, snapshot.Header.Round, firstRound)
		require.Equal(collect, committeeHash, snapshot.Header.CommitteeHash)
		require.Equal(collect, len(snapshot.Committee.Members), snapshot.Header.Counted.Count())
		require.NotContains(collect, snapshot.WireRound().Results, chain.Result{})
	})
	return snapshot
}

// joinNetwork follows "Join" up to the proposal, with the genesis file of member.
func (o *operator) joinNetwork(member *operator) {
	o.runInitBlock(getBlock(o.t, "Join", "sh", 0), member)
	o.startNode()
	o.waitForState("observer")
	o.sendFile(o.name+".json", member, "")
}

// proposeChange runs a block that writes a proposal, and returns the proposal's hash.
func (o *operator) proposeChange(heading string, index int) chain.Hash {
	return o.runProposal(getBlock(o.t, heading, "sh", index))
}

func (o *operator) runProposal(script string) (hash chain.Hash) {
	o.runScript("rm -f proposal.json")
	match := regexp.MustCompile(`Hash: +(\w+)`).FindStringSubmatch(o.runScript(script))
	require.NoError(o.t, hash.UnmarshalText([]byte(match[1])))
	return hash
}

func (o *operator) collectApprovals(hash chain.Hash, members ...*operator) {
	for _, member := range members {
		o.sendFile("proposal.json", member, "")
		require.Contains(o.t, member.runBlock("Approve a file", 0), "Approved "+hash.String())
	}
}

func (o *operator) fetchMetrics(t require.TestingT) string {
	return fetchPath(t, o.metricsAddress, "/metrics")
}

func fetchPath(t require.TestingT, address, path string) string {
	response, err := http.Get("http://" + address + path)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}
