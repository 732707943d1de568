package operations_test

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/store"
)

// haltRoundCount rounds without a new one, after the end of every fence, show that a network waits.
const haltRoundCount = 8

func stopNodes(operators ...*operator) {
	for _, o := range operators {
		o.stopNode()
	}
}

func startNodes(operators ...*operator) {
	for _, o := range operators {
		o.startNode()
	}
}

func (o *operator) waitForStatus(condition func(*client.Status) bool) (status *client.Status) {
	o.t.Helper()
	oracle := o.newClient()
	waitUntil(o.t, func(collect *assert.CollectT) {
		var err error
		status, err = oracle.GetStatus(o.t.Context())
		require.NoError(collect, err)
		require.True(collect, condition(status), "%+v", status)
	})
	return status
}

// requireHalt returns the newest round of connected members, after checking that it does not change.
func (n *network) requireHalt(members ...*operator) (latestRound uint64) {
	n.t.Helper()
	readLatestRound := func() (latestRound uint64) {
		for _, member := range members {
			latestRound = max(latestRound, member.waitForStatus(func(status *client.Status) bool {
				return status.NeededWeight == 0
			}).LatestRound)
		}
		return latestRound
	}
	latestRound = readLatestRound()
	time.Sleep(2*n.maxClockSkew + haltRoundCount*n.genesis.Period())
	require.Equal(n.t, latestRound, readLatestRound())
	return latestRound
}

// launchWithGateway also sets the members' GATEWAY_URL.
func launchWithGateway(t *testing.T) (n *network, members []*operator, gateway *operator) {
	n = newNetwork(t)
	if !*isSkewDefault {
		n.maxClockSkew = shortClockSkew
	}
	members = n.launchFourMembers()
	gateway = n.createGateway(members[0])
	gateway.waitForFullRound(n.genesis.Committee.Hash())
	for _, member := range members {
		member.environment = append(member.environment, "GATEWAY_URL=http://"+gateway.apiAddress)
	}
	return n, members, gateway
}

// stopNetwork stops the members, and returns their last round once each of them and the gateway holds it.
func stopNetwork(members []*operator, gateway *operator) (latestRound uint64) {
	stopNodes(members...)
	holder := slices.MaxFunc(members, func(a, b *operator) int { return cmp.Compare(a.readStoredRound(), b.readStoredRound()) })
	latestRound = holder.readStoredRound()
	hasLatestRound := func(status *client.Status) bool { return status.LatestRound == latestRound }

	// Two members are no quorum, so they store no further round. The first member is the gateway's upstream.
	holder.startNode()
	holder.waitForStatus(hasLatestRound)
	for index, member := range members {
		if member != holder && (index == 0 || member.readStoredRound() < latestRound) {
			member.startNode()
			member.waitForStatus(hasLatestRound)
			gateway.waitForStatus(hasLatestRound)
			member.stopNode()
		}
	}
	gateway.waitForStatus(hasLatestRound)
	holder.stopNode()
	return latestRound
}

func (o *operator) readStoredRound() uint64 { return o.readStoredHeader().Round }

func (o *operator) readStoredHeader() *chain.Header {
	header, err := store.ReadLatestHeader(filepath.Join(o.homeDirectory, "data"))
	require.NoError(o.t, err)
	require.NotNil(o.t, header)
	return header
}

func (o *operator) removeData(trusted *operator) {
	require.NoError(o.t, os.RemoveAll(filepath.Join(o.homeDirectory, "data")))
	o.renewCheckpoint(trusted)
}

// renewCheckpoint follows "One node" if the network is old.
func (o *operator) renewCheckpoint(trusted *operator) {
	if !o.network.isOld {
		return
	}
	o.createCheckpoint("One node", trusted)
	config, err := home.ReadConfig(o.homeDirectory)
	require.NoError(o.t, err)
	config.Checkpoint = "checkpoint.json"
	require.NoError(o.t, home.WriteConfig(o.homeDirectory, config))
}

const lostDisksHeading = "A third or all of the disks"

// acceptDataLoss follows the last two steps of lostDisksHeading on each of members, and returns the first one's output.
func acceptDataLoss(members ...*operator) (output string) {
	for _, o := range members {
		o.waitForStatus(func(status *client.Status) bool { return status.NeededWeight == 0 })
		committee := regexp.MustCompile(`Committee: +(\w+)`).FindStringSubmatch(o.runBlock(lostDisksHeading, 0))[1]
		output = cmp.Or(output, o.runScript("COMMITTEE="+committee+"\n"+getBlock(o.t, lostDisksHeading, "sh", 1)))
	}
	return output
}

// requireOneChain checks that the gateway, which has kept all rounds, accepts new ones.
func (n *network) requireOneChain(gateway *operator) {
	n.t.Helper()
	gateway.waitForFullRound(n.genesis.Committee.Hash())
	gateway.waitForMetric("oracle_forks 0")
	gateway.waitForMetric("oracle_last_orphan_round 0")
}

func TestAllDisksLost(t *testing.T) {
	t.Parallel()
	n, members, gateway := launchWithGateway(t)
	alice := members[0]
	latestRound := stopNetwork(members, gateway)
	for _, member := range members {
		member.removeData(gateway)
	}
	startNodes(members...)
	if n.isOld {
		waitForOutput(t, alice.logFile, "fetching the checkpoint's round")
	} else {
		require.Zero(t, n.requireHalt(members...), "wiped validators have started a second chain")
		alice.waitForDoctorFailure(`FAIL +node .*does not vote: .*accept-data-loss`)
		alice.waitForMetric("oracle_not_voting 1")
		alice.waitForMetric("oracle_needs_data_loss_acceptance 1")
		waitForOutput(t, alice.logFile, "ERROR.*this member is not voting")
	}
	alice.expectFailure(getBlock(t, "Restore from a gateway", "sh", 0), "stop the node first")

	stopNodes(members...)
	for _, member := range members[:3] {
		require.Contains(t, member.runBlock("Restore from a gateway", 0), fmt.Sprintf("Newest round: %d ", latestRound))
	}
	startNodes(members...)
	alice.waitForFailure("COMMITTEE="+strings.Repeat("1", 64)+"\n"+getBlock(t, lostDisksHeading, "sh", 1),
		"is "+n.genesis.Committee.Hash().String()+" and not 1111")
	require.Contains(t, acceptDataLoss(members[:2]...), fmt.Sprint("Accepted: rounds after ", latestRound))
	require.Equal(t, latestRound, n.requireHalt(members...), "two acceptances are no quorum")

	t.Log("An acceptance ends with its process.")
	stopNodes(members[:2]...)
	startNodes(members[:2]...)
	acceptDataLoss(members[2])
	require.Equal(t, latestRound, n.requireHalt(members...))
	acceptDataLoss(members[:2]...)
	n.requireOneChain(gateway)
	require.Contains(t, acceptDataLoss(members...), "Nothing to accept")

	t.Log("A second loss needs new acceptances.")
	latestRound = stopNetwork(members, gateway)
	for _, member := range members {
		member.runBlock("Old snapshot or backup", 0)
	}
	startNodes(members...)
	require.Equal(t, latestRound, n.requireHalt(members...))
	acceptDataLoss(members...)
	n.requireOneChain(gateway)
}

func TestAThirdOfTheDisksLost(t *testing.T) {
	t.Parallel()
	n, members, gateway := launchWithGateway(t)
	carol, dave := members[2], members[3]
	stopNetwork(members, gateway)
	carol.removeData(gateway)
	dave.removeData(gateway)
	startNodes(members...)
	carol.waitForDoctorFailure(`FAIL +node .*does not vote: .*accept-data-loss`)
	n.requireHalt(members...)

	carol.stopNode()
	carol.runBlock("Restore from a gateway", 0)
	carol.startNode()
	acceptDataLoss(carol)
	n.requireOneChain(gateway)
}

func TestAThirdOfTheDisksLostWhileAnIntactMemberLags(t *testing.T) {
	t.Parallel()
	n, members, gateway := launchWithGateway(t)
	others, lagging := members[:3], members[3]
	lagging.waitForFullRound(n.genesis.Committee.Hash())
	lagging.stopNode()
	laggingRound := lagging.readStoredRound()
	gateway.waitForStatus(func(status *client.Status) bool { return status.LatestRound > laggingRound+3 })
	latestRound := stopNetwork(others, gateway)

	restored := others[:2]
	for _, member := range restored {
		member.removeData(gateway)
		member.runBlock("Restore from a gateway", 0)
	}
	require.Contains(t, lagging.runBlock("Restore from a gateway", 0), fmt.Sprintf("Newest round: %d ", latestRound))
	startNodes(members...)
	acceptDataLoss(restored[0])
	n.requireOneChain(gateway)
}

// damageRound flips a bit in the record of header, which must be in o's only file of rounds.
func (o *operator) damageRound(header *chain.Header) {
	paths, err := filepath.Glob(filepath.Join(o.homeDirectory, "data", "rounds", "*.rounds"))
	require.NoError(o.t, err)
	require.Len(o.t, paths, 1)
	content := []byte(readFile(o.t, paths[0]))
	content[bytes.Index(content, header.SealHash[:])] ^= 1
	writeFile(o.t, paths[0], string(content))
}

func damageNewestRound(members []*operator) {
	for _, member := range members {
		member.damageRound(member.readStoredHeader())
	}
}

// The operators overlook the gateway that has the round.
func TestAcceptedLossOfTheNewestRoundMakesItAnOrphan(t *testing.T) {
	t.Parallel()
	n, members, gateway := launchWithGateway(t)
	lostRound := stopNetwork(members, gateway)
	damageNewestRound(members)
	startNodes(members...)
	acceptDataLoss(members...)

	gateway.waitForFullRound(n.genesis.Committee.Hash())
	gateway.waitForMetric(regexp.QuoteMeta(fmt.Sprint("oracle_last_orphan_round ", float64(lostRound))))
	gateway.waitForMetric("oracle_forks 0")
	gateway.waitForDoctorSuccess(fmt.Sprintf(`warn +restarts .*a restart has dropped .*round %d`, lostRound))
	require.Contains(t, gateway.runBlock("Truncated history", 0), fmt.Sprintf(`"round":%d,`, lostRound))
}

func TestSnapshotsOfAllHomesLoseNoRoundOfTheGateway(t *testing.T) {
	t.Parallel()
	_, members, gateway := launchWithGateway(t)
	hash, latestRound := rollBackAcrossAHandover(members, members, gateway)
	for _, member := range members {
		member.runBlock("Old snapshot or backup", 0)
		require.Contains(t, member.runBlock("Restore from a gateway", 0), fmt.Sprintf("Newest round: %d ", latestRound))
	}
	startNodes(members...)
	acceptDataLoss(members...)
	gateway.waitForFullRound(hash)
	gateway.waitForMetric("oracle_last_orphan_round 0")
}

// rollBackAcrossAHandover stops the network after a handover, and gives each of restored its home from before that.
// It returns the new committee and its last round.
func rollBackAcrossAHandover(members, restored []*operator, gateway *operator) (hash chain.Hash, latestRound uint64) {
	stopNetwork(members, gateway)
	for _, member := range restored {
		member.runScript(`cp -pR "$ORACLE_HOME" snapshot`)
	}
	startNodes(members...)
	gateway.waitForFullRound(gateway.network.genesis.Committee.Hash())
	hash = members[0].proposeChange("Add and remove pairs", 0)
	members[0].collectApprovals(hash, members[:3]...)
	gateway.waitForFullRound(hash)
	latestRound = stopNetwork(members, gateway)
	for _, member := range restored {
		member.runScript(`rm -r "$ORACLE_HOME" && mv snapshot "$ORACLE_HOME"`)
	}
	return hash, latestRound
}

func TestNewestRoundDamagedEverywhere(t *testing.T) {
	t.Parallel()
	n, members, gateway := launchWithGateway(t)
	alice := members[0]
	latestRound := stopNetwork(members, gateway)
	damageNewestRound(members)
	startNodes(members...)
	require.Less(t, n.requireHalt(members...), latestRound)
	alice.waitForDoctorFailure(`FAIL +node .*state syncing.*does not vote: .*no peer has supplied`)
	waitForOutput(t, alice.logFile, `ERROR.*this member is not voting.*no peer has supplied`)

	alice.stopNode()
	alice.expectFailure(`oracle restore --home "$ORACLE_HOME" --url "$NODE_URL"`, "connection refused")
	require.Contains(t, alice.runBlock("Restore from a gateway", 0), fmt.Sprintf("Newest round: %d ", latestRound))
	alice.startNode()
	n.requireOneChain(gateway)
}

func TestOlderRoundDamagedEverywhere(t *testing.T) {
	t.Parallel()
	n, members, gateway := launchWithGateway(t)
	alice, bob, dave := members[0], members[1], members[3]
	hash := alice.proposeChange("Add and remove pairs", 0)
	alice.collectApprovals(hash, members[:3]...)
	damaged := gateway.waitForFullRound(hash).Header
	gateway.waitForFullRound(hash)
	gateway.waitForFullRound(hash)
	stopNetwork(members, gateway)
	for _, member := range members {
		member.damageRound(&damaged)
	}

	t.Log("One member restores the round. Another has lost the active committee too.")
	alice.runBlock("Restore from a gateway", 0)
	require.NoError(t, os.RemoveAll(filepath.Join(bob.homeDirectory, "data", "committees")))
	if !n.isOld {
		dave.removeData(gateway)
	}
	startNodes(members...)
	for _, member := range members {
		member.waitForFullRound(hash)
		oracle := member.newClient()
		waitUntil(t, func(collect *assert.CollectT) {
			_, err := oracle.GetRound(t.Context(), damaged.Round)
			require.NoError(collect, err)
		})
	}
}

func TestForkRaisesTheAlarmAndIsResolved(t *testing.T) {
	t.Parallel()
	n, members, gateway := launchWithGateway(t)
	intact, restored := members[3], members[:3]
	// The operators keep the old logs, and the only member that knows of the handover is down.
	_, latestRound := rollBackAcrossAHandover(members, restored, gateway)
	startNodes(restored...)
	members[0].waitForStatus(func(status *client.Status) bool { return status.LatestRound > latestRound })
	intact.startNode()
	for _, o := range []*operator{intact, gateway} {
		o.waitForMetric("oracle_forks [1-9].*")
		o.waitForDoctorFailure("FAIL +node .*FORK")
		waitForOutput(t, o.logFile, "ERROR.*fork")
	}

	stopNodes(intact, gateway)
	intact.runBlock("Fork alarm", 0)
	gateway.runBlock("Fork alarm", 0)
	for _, member := range restored {
		member.stopNode()
		member.runBlock("Fork alarm", 1)
	}
	if n.isOld {
		// The checkpoint comes from a running member.
		startNodes(restored...)
		intact.renewCheckpoint(members[0])
		intact.startNode()
	} else {
		startNodes(members...)
	}
	gateway.startGateway()
	n.requireOneChain(gateway)
	intact.waitForDoctorSuccess("ok +node")
}

func TestHandoverWaitsForTheNewQuorum(t *testing.T) {
	t.Parallel()
	n, members := launchNetwork(t)
	alice, newMembers := members[0], []*operator{n.newOperator("erin"), n.newOperator("frank")}
	for _, newMember := range newMembers {
		newMember.joinNetwork(alice)
	}
	stopNodes(newMembers...)
	hash := alice.runProposal(`oracle committee propose --home "$ORACLE_HOME" --add erin.json --add frank.json --weight erin=10,frank=10`)
	alice.collectApprovals(hash, members...)
	const statusScript = `oracle committee status --home "$ORACLE_HOME"`
	for range haltRoundCount / 2 {
		alice.waitForFullRound(n.genesis.Committee.Hash())
	}
	alice.waitForScriptOutput(statusScript,
		`(?s)Pending: +none.* open.*not connected: erin, frank.*withholds its approval.*weight is 40, needs 41`)

	t.Log("A new member starts, and fails after the handover. Its committee halts until it returns.")
	newMembers[0].startNode()
	alice.waitForStatus(func(status *client.Status) bool { return status.CommitteeHash == hash })
	signalNodes(syscall.SIGKILL, newMembers[0])
	alice.waitForScriptOutput(getBlock(t, "Halted handover", "sh", 0), "a quorum needs weight 1 more; missing: erin, frank")
	startNodes(newMembers...)
	alice.waitForFullRound(hash)
}
