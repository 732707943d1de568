package doctor

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// generateStoppedNetwork returns four members, a standby and a gateway, whose vendors all fail.
func generateStoppedNetwork(t *testing.T) []devnet.Node {
	vendor := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(vendor.Close)
	spec := &devnet.Spec{
		GenesisTimeMs: 1, Period: time.Second, EpochRounds: 4, Pairs: []string{"BTC-USD"}, NewCommand: func(devnet.Node) []string {
			return nil
		},
	}
	spec.Configure = func(id int, config *home.Config) {
		if id == 0 {
			config.Feed = market.DefaultConfig().FeedConfig(vendor.URL, id)
		}
	}
	for _, weight := range []uint64{1, 1, 1, 1, 0} {
		spec.Nodes = append(spec.Nodes, devnet.NodeSpec{Role: home.RoleValidator, Weight: weight})
	}
	spec.Nodes = append(spec.Nodes, devnet.NodeSpec{Role: home.RoleGateway})
	reservation, err := devnet.ReservePorts(devnet.PortsPerNode * len(spec.Nodes))
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	devnet.AssignPorts(spec.Nodes, reservation.Ports)
	network, err := devnet.Generate(t.TempDir(), spec)
	require.NoError(t, err)
	return network.Manifest.Nodes
}

func examineHome(t *testing.T, directory string) map[string]string {
	lines := map[string]string{}
	for _, finding := range RunChecks(t.Context(), directory, time.Second) {
		lines[finding.Check] = string(finding.Severity) + " " + finding.Detail
	}
	return lines
}

func TestChecksReportEachFault(t *testing.T) {
	nodes := generateStoppedNetwork(t)
	config, err := home.ReadConfig(nodes[0].HomeDirectory)
	require.NoError(t, err)
	otherListener, err := net.Listen("tcp", config.Peer.Listen)
	require.NoError(t, err)
	defer otherListener.Close()
	member := examineHome(t, nodes[0].HomeDirectory)
	require.Regexp(t, `^FAIL (source \S+ is failed \(HTTP status 404\); ){3}1 of 1 pairs have no price: BTC-USD`, member["sources"])
	require.Regexp(t, "^FAIL not running or not answering, and peer.listen is unavailable", member["node"])
	require.Regexp(t, "^warn 1 of 4 members .* validator-1: .*refused", member["peers"])
	require.Regexp(t, "^ok member validator-0", member["key"])
	require.Contains(t, member["disk"], "a synced write takes")

	require.NoError(t, os.RemoveAll(nodes[4].DataDirectory))
	standby := examineHome(t, nodes[4].HomeDirectory)
	require.Regexp(t, "^warn .* is not in the genesis committee", standby["key"])
	require.Regexp(t, "^warn .* is missing", standby["disk"])
	require.Regexp(t, "^FAIL .* has no", standby["sources"])
	require.Regexp(t, "^FAIL not running, and it would not start: checkpoint has expired", standby["node"])
	require.NoDirExists(t, nodes[4].DataDirectory)

	require.Regexp(t, "^FAIL 0 of 5 upstreams", examineHome(t, nodes[5].HomeDirectory)["upstreams"])
	require.Regexp(t, "^FAIL .*from its backup.*oracle init", examineHome(t, t.TempDir())["home"])
}

func TestHungValidatorIsNotCalledStopped(t *testing.T) {
	directory := generateStoppedNetwork(t)[1].HomeDirectory
	require.NoError(t, os.MkdirAll(admin.GetDirectory(directory), 0o700))
	// The absolute path can exceed the limit of a socket address.
	t.Chdir(admin.GetDirectory(directory))
	listener, err := net.Listen("unix", "admin.sock")
	require.NoError(t, err)
	defer listener.Close()
	require.Regexp(t, "^FAIL running, but its admin socket has not answered", examineHome(t, directory)["node"])
}

func TestValidatorThatWaitsForItsCheckpointIsNotCalledStopped(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	config := home.NewConfig(home.RoleValidator)
	config.API.Listen, config.Metrics.Listen, config.Peer.Listen = "127.0.0.1:0", "127.0.0.1:0", listener.Addr().String()
	builder := chaintest.NewBuilder(4, 1, 1000)
	genesis, checkpointFile := builder.Tip.Genesis, filepath.Join(t.TempDir(), "checkpoint.json")
	round, _ := builder.Extend(chaintest.Options{})
	terms := []client.Term{{FirstRound: 1, CommitteeHash: genesis.Committee.Hash()}}
	encoded, err := json.Marshal(client.Checkpoint{FormatVersion: 1, Header: round.Header, Terms: terms})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(checkpointFile, encoded, 0o600))

	e := &examination{home: &home.Home{Config: config, Genesis: genesis, DataDirectory: t.TempDir(), CheckpointFile: checkpointFile}}
	finding := e.checkNode(t.Context())
	require.Equal(t, SeverityFailure, finding.Severity)
	require.Contains(t, finding.Detail, "the checkpoint has height 2, and no peer has supplied that round")
}

func TestRunningNodeFailsWheneverItIsNotCounted(t *testing.T) {
	e := &examination{home: &home.Home{Genesis: chaintest.NewBuilder(4, 1, 1).Tip.Genesis}}
	for expected, status := range map[string]schema.Status{
		"^ok running":                      {MemberName: "alice", Counted: new(true)},
		"^FAIL .*FORK at round 7":          {MemberName: "alice", Counted: new(true), ForkRound: 7},
		"^FAIL .*does not vote: lost":      {MemberName: "alice", Counted: new(true), WaitReason: "lost"},
		"^FAIL .*not counted: .*restart":   {MemberName: "alice", Counted: new(false)},
		"^FAIL .*stale: expired$":          {Stale: true, WaitReason: "expired"},
		"^FAIL .*round 8 is not written":   {Stale: true, UnwrittenRound: 8},
		"^FAIL .*stale$":                   {Stale: true},
		"^FAIL .*7 more; missing: a, b, c": {Stale: true, NeededWeight: 7, MissingMembers: []string{"a", "b", "c"}},
	} {
		e.status = &status
		finding := e.checkNode(t.Context())
		require.Regexp(t, expected, string(finding.Severity)+" "+finding.Detail)
	}
}

func TestClockOffsetIsGradedInBothDirections(t *testing.T) {
	for offset, expected := range map[time.Duration]Severity{
		time.Second: SeverityOK, 15 * time.Second: SeverityWarning, 16 * time.Second: SeverityFailure,
	} {
		require.Equal(t, expected, gradeClockOffset(offset, 15*time.Second).Severity)
		require.Equal(t, expected, gradeClockOffset(-offset, 15*time.Second).Severity)
	}
}

func TestStoppedNodeNamesItsRootOfTrustOnlyIfItIsRefused(t *testing.T) {
	genesis := chaintest.NewBuilder(4, 1, time.Now().Add(-time.Hour).UnixMilli()).Tip.Genesis
	e := &examination{home: &home.Home{Genesis: genesis, DataDirectory: t.TempDir(), Config: &home.Config{}}}
	e.home.Config.API.Listen = "127.0.0.1:0"
	e.home.Config.Metrics.Listen = "127.0.0.1:0"
	require.Contains(t, e.checkStoppedNode().Detail, "not running, although the network has launched")

	e.home.CheckpointFile = filepath.Join(t.TempDir(), "missing.json")
	require.Contains(t, e.checkStoppedNode().Detail, "it would not start: checkpoint: ")
}

func TestStoredRoundsRenewTheRootOfTrust(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1)
	e := &examination{home: &home.Home{Genesis: builder.Tip.Genesis, DataDirectory: t.TempDir()}}
	rounds, err := store.Open(e.home.DataDirectory, store.Options{Genesis: builder.Tip.Genesis})
	require.NoError(t, err)
	require.NoError(t, rounds.Append(builder.ExtendWithoutTranscripts(3)...))
	require.NoError(t, rounds.Close())
	require.ErrorContains(t, e.checkRoot(), "the root of trust, round 3,")
}

func TestTruncatedApprovalsFailTheHome(t *testing.T) {
	directory := generateStoppedNetwork(t)[1].HomeDirectory
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "admin"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "admin", "approvals.json"), []byte(`{"format_version": 1, "docu`), 0o600))
	require.Regexp(t, "^FAIL .*approvals.json", examineHome(t, directory)["home"])
}

func TestTruncatedDecisionsFailTheHome(t *testing.T) {
	directory := generateStoppedNetwork(t)[1].HomeDirectory
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "admin"), 0o700))
	for _, name := range []string{"revocations.json", "proposals.json"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "admin", name), []byte(`{"format_version": 1, "deci`), 0o600))
		require.Regexp(t, "^FAIL .*"+name, examineHome(t, directory)["home"])
	}

	// The node reads revocations.json only if proposals.json is missing.
	require.NoError(t, os.WriteFile(filepath.Join(directory, "admin", "proposals.json"), []byte(`{"format_version": 1}`), 0o600))
	require.NotRegexp(t, "^FAIL", examineHome(t, directory)["home"])
}

func TestFilesOfAnotherUserAreNamed(t *testing.T) {
	loaded, err := home.Load(generateStoppedNetwork(t)[1].HomeDirectory)
	require.NoError(t, err)
	e := &examination{home: loaded}
	_, isFound := e.findForeignFile(uint32(os.Getuid()))
	require.False(t, isFound)

	finding, isFound := e.findForeignFile(54321)
	require.True(t, isFound)
	require.Contains(t, finding.Detail, "chown -R 54321: "+loaded.Directory)
}

func TestUpstreamThatLacksTheNextRoundFails(t *testing.T) {
	genesis := chaintest.NewBuilder(4, 1, 1).Tip.Genesis
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(schema.Status{NetworkID: genesis.NetworkID()})
	})
	routes.HandleFunc("/v1/rounds/5", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `{"error":{"code":"pruned"}}`, http.StatusGone)
	})
	upstream := httptest.NewServer(routes)
	defer upstream.Close()

	config := &home.Config{Gateway: home.GatewayConfig{Upstreams: []string{upstream.URL}}}
	e := &examination{home: &home.Home{Genesis: genesis, Config: config}, timeout: time.Minute, status: &schema.Status{LatestRound: 4}}
	finding := e.checkUpstreams(t.Context())
	require.Equal(t, SeverityFailure, finding.Severity)
	require.Contains(t, finding.Detail, "lacks round 5")

	e.status.LatestRound = 82
	require.Equal(t, SeverityOK, e.checkUpstreams(t.Context()).Severity)
}

// M3: the status of protocol 1 lists no members.
func TestHaltedNodeOfAnOlderProtocolIsNotOK(t *testing.T) {
	loaded, err := home.Load(generateStoppedNetwork(t)[1].HomeDirectory)
	require.NoError(t, err)
	status := &schema.Status{ConnectedWeight: 2, TotalWeight: 4}
	e := &examination{home: loaded, committee: loaded.Genesis.Committee, timeout: time.Second, status: status}
	require.Equal(t, SeverityFailure, e.checkPeers(t.Context()).Severity)
	require.Equal(t, SeverityWarning, e.checkReleases(t.Context()).Severity)
}
