package operations_test

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/home"
)

// launchNetwork returns alice, bob, carol and dave, once they publish rounds.
func launchNetwork(t *testing.T) (*network, []*operator) {
	n := newNetwork(t)
	return n, n.launchFourMembers()
}

// launchFourMembers returns once a round counts all of them.
func (n *network) launchFourMembers() []*operator {
	members := []*operator{n.newOperator("alice"), n.newOperator("bob"), n.newOperator("carol"), n.newOperator("dave")}
	n.launchMembers(members...)
	members[0].waitForFullRound(n.genesis.Committee.Hash())
	return members
}

func signalNodes(signal syscall.Signal, operators ...*operator) {
	for _, o := range operators {
		require.NoError(o.t, o.process.Signal(signal))
	}
}

func TestEveryToolNamesThePausedMembers(t *testing.T) {
	t.Parallel()
	n, members := launchNetwork(t)
	alice := members[0]
	signalNodes(syscall.SIGSTOP, members[2:]...)
	alice.waitForMetric("oracle_needed_weight 7")
	alice.waitForMetric(`oracle_quorum_margin_ratio -0.175`)
	alice.waitForMetric(`oracle_missing_member_weight\{member="dave"\} 10`)
	alice.waitForDoctorFailure(`FAIL +peers .* weight is 20 of 40; a quorum needs weight 7 more; ` +
		`missing: carol, dave; carol: \S+ is open, but`)
	waitForOutput(t, alice.logFile, `lost the connection to a quorum.*needed_weight=7 missing_members="\[carol dave\]"`)
	status, err := alice.newClient().GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"carol", "dave"}, status.MissingMembers)

	signalNodes(syscall.SIGCONT, members[2:]...)
	alice.waitForFullRound(n.genesis.Committee.Hash())
	alice.waitForDoctorSuccess(`ok +peers +4 of 4`)
}

func TestCopyOfARunningValidatorNeverSigns(t *testing.T) {
	t.Parallel()
	n, members := launchNetwork(t)
	alice, bob, duplicate := members[0], members[1], n.newOperator("alice")
	// A file that the running node replaces can vanish during the copy.
	duplicate.waitForScriptOutput(`rm -rf "$ORACLE_HOME"; cp -pR '`+alice.homeDirectory+`' "$ORACLE_HOME"`, "")
	duplicate.editConfig()
	duplicate.startNode()
	waitForOutput(t, duplicate.logFile, "ERROR.*another process runs with this key, at "+alice.peerAddress)
	duplicate.waitForDoctorFailure(`FAIL +node .*does not vote: another process runs with this key`)
	alice.waitForDoctorFailure(`FAIL +key .*second process .* at ` + duplicate.peerAddress)
	alice.waitForMetric("oracle_duplicate_key 1")
	duplicate.waitForMetric("oracle_duplicate_key 1")
	bob.waitForMetric("oracle_duplicate_key 0")
	bob.waitForFullRound(n.genesis.Committee.Hash())

	t.Log("The copy does not take over while the original restarts.")
	alice.stopNode()
	bob.waitForMetric(`oracle_missing_member_weight\{member="alice"\} 10`)
	alice.startNode()
	alice.waitForFullRound(n.genesis.Committee.Hash())
	duplicate.waitForMetric("oracle_p2p_received_messages_total 0")
	for _, member := range members {
		member.waitForMetric("oracle_evidence_proofs 0")
	}

	t.Log("The operator keeps the refused process.")
	stopNodes(alice, duplicate)
	duplicate.startNode()
	duplicate.waitForFullRound(n.genesis.Committee.Hash())
	duplicate.waitForDoctorSuccess("ok +key")
}

func TestHangupReloadsTheConfiguration(t *testing.T) {
	t.Parallel()
	n, members := launchNetwork(t)
	gateway := n.createGateway(members[0])
	gateway.waitForFullRound(n.genesis.Committee.Hash())
	for _, o := range []*operator{members[0], gateway} {
		path := filepath.Join(o.homeDirectory, home.ConfigFileName)
		original := readFile(t, path)
		writeFile(t, path, "colour = 1\n"+original)
		signalNodes(syscall.SIGHUP, o)
		waitForOutput(t, o.logFile, `cannot reload.*line 1: unknown key`)
		writeFile(t, path,
			strings.NewReplacer("'INFO'", "'debug'", "data_directory = 'data'", "data_directory = 'other'").Replace(original))
		signalNodes(syscall.SIGHUP, o)
		waitForOutput(t, o.logFile, `(?s)reloaded the configuration.*log_level=DEBUG.*need a restart.*\[storage\]`)
	}
	members[3].stopNode()
	waitForOutput(t, members[0].logFile, `DEBUG.*peer connection closed`)
	members[3].startNode()
	gateway.waitForFullRound(n.genesis.Committee.Hash())
}
