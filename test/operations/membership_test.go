package operations_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home"
)

// announceChange runs a script that proposes, and returns the proposal's ID.
func (o *operator) announceChange(script string) string {
	o.t.Helper()
	output := o.runScript(script)
	match := regexp.MustCompile(`ID: +(\w+)`).FindStringSubmatch(output)
	require.NotNil(o.t, match, output)
	return match[1]
}

func (o *operator) waitForProposal(pattern string) {
	o.t.Helper()
	o.waitForScriptOutput(getBlock(o.t, "Review proposals", "sh", 0), pattern)
}

func (o *operator) runApprovalStep(index int, id string) string {
	o.t.Helper()
	return o.runScript("ID=" + id + "\n" + getBlock(o.t, "Approve a change", "sh", index))
}

func TestDelegatedListingFailoverAndKeyRemovalLoseNoRound(t *testing.T) {
	t.Parallel()
	n, stalls := newNetwork(t), startStallMonitor(t)
	// At 400 ms, a listing becomes pending at once, up to 10 s before its handover.
	n.epochRounds = 20
	alice, bob, carol, dave := n.newOperator("alice"), n.newOperator("bob"), n.newOperator("carol"), n.newOperator("dave")
	publicKey := strings.TrimSpace(bob.runBlock("Delegate listings", 0))
	var config home.Config
	configText := strings.Replace(getBlock(t, "Delegate listings", "toml", 0), "PUBLIC_KEY", publicKey, 1)
	require.NoError(t, toml.Unmarshal([]byte(configText), &config))
	n.listingKeys = config.Proposals.ListingKeys
	n.launchMembers(alice, bob, carol, dave)
	bob.waitForFullRound(n.genesis.Committee.Hash())
	standby := n.newOperator("dave")
	dave.createStandbyHome(standby, dave.moveKeyToSigner(n.takeAddress()))
	standby.renewCheckpoint(bob)
	dave.startNode()
	dave.waitForMetric("oracle_signer_active 1")
	standby.startNode()
	dave.waitForMetric("oracle_signer_has_standby 1")
	firstRound := bob.waitForFullRound(n.genesis.Committee.Hash()).Header.Round
	gateway := n.createGateway(bob, carol, dave)
	gateway.waitForFullRound(n.genesis.Committee.Hash())
	load := startClientLoad(t, gateway, carol, standby)
	newAlice := n.newOperator("alice")
	newAlice.joinNetwork(bob)

	t.Log("An open proposal shows at every member. The listing key cannot sign it.")
	proposeTolerance := getBlock(t, "Add and remove pairs", "sh", 1)
	bob.expectFailure(proposeTolerance+" --sign listing-key.json", "a listing key signs only added pairs")
	toleranceID := carol.announceChange(proposeTolerance)
	dave.waitForProposal(toleranceID + ` open, approved by weight 0 of 40, needs 27\n` +
		` +set tolerance of BTC-USD: 100 bps\n +Proposed by: +carol`)
	require.Contains(t, dave.runApprovalStep(0, toleranceID), "~ pair BTC-USD: tolerance 50 -> 100 bps")
	dave.runApprovalStep(1, toleranceID)
	standby.waitForProposal(toleranceID)
	standby.expectFailure("ID="+toleranceID+"\n"+getBlock(t, "Approve a change", "sh", 1), "run the command on the active node")
	bob.waitForProposal(`Approved by: +dave\n +Missing: +alice, bob, carol`)

	t.Log("One command lists a pair. While it is pending, a standby takes over and a leaked key is replaced.")
	listingID := bob.announceChange(getBlock(t, "Delegate listings", "sh", 1))
	require.NoFileExists(t, filepath.Join(bob.directory, "proposal.json"))
	bob.waitForProposal(listingID + " pending")
	killProcess(t, dave.process)
	removalID := bob.announceChange(getBlock(t, "Replace a leaked key", "sh", 0))
	for _, member := range []*operator{bob, carol, standby} {
		if member == standby {
			standby.waitForMetric("oracle_signer_active 1")
		}
		member.waitForProposal(removalID)
		require.Contains(t, member.runApprovalStep(1, removalID), "Approved "+removalID)
	}

	t.Log("The tolerance stays open across the handover, and keeps its approval.")
	bob.runApprovalStep(1, toleranceID)
	require.Contains(t, bob.runApprovalStep(2, toleranceID), "Revoked "+toleranceID)
	carol.waitForProposal(toleranceID + " open, approved by weight 10 of 40")
	bob.waitForScriptOutput(`oracle committee status --json --home "$ORACLE_HOME"`, `"SOL-USD"`)
	bob.runApprovalStep(1, toleranceID)
	carol.runApprovalStep(1, toleranceID)
	alice.waitForState("retired")
	alice.stopNode()
	carol.waitForProposal(toleranceID + " applied")

	oracle := bob.newClient()
	var last *client.Snapshot
	waitUntil(t, func(collect *assert.CollectT) {
		var err error
		last, err = oracle.GetLatestRound(t.Context())
		require.NoError(collect, err)
		require.EqualValues(collect, 100, last.Committee.ToleranceBps(last.Committee.FindPair("BTC-USD")))
	})
	newAlice.waitForFullRound(last.Header.CommitteeHash)
	require.Contains(t, last.Committee.Pairs, "SOL-USD")
	require.Equal(t, -1, last.Committee.FindMember(n.genesis.Committee.Members[0].PublicKey))
	var excusedCount uint64
	for round := firstRound; round <= last.Header.Round; round++ {
		_, err := oracle.GetPriceAt(t.Context(), "BTC-USD", round)
		if errors.Is(err, client.ErrNoPrice) && stalls.affectsSample(time.UnixMilli(n.genesis.SampleTimeMs(round))) {
			excusedCount++
			continue
		}
		require.NoError(t, err, "round %d", round)
	}
	require.LessOrEqual(t, excusedCount, (last.Header.Round-firstRound)/4, "rounds without a price during stalls of the vendors")
	load.checkAnswers(oracle, last.Header.Round)
	for _, member := range []*operator{newAlice, bob, carol, standby} {
		require.JSONEq(t, `{"evidence": []}`, fetchPath(t, member.apiAddress, "/v1/evidence"))
	}
	rewards := fmt.Sprintf(`oracle rewards --from %d --to %d --budget 100.00 --url "$NODE_URL" --genesis "$ORACLE_HOME/genesis.json" --csv`,
		firstRound, last.Header.Round)
	if n.isOld {
		rewards += " --trust-expired-checkpoint"
	}
	bob.waitForScriptOutput(rewards, "alice") // The last round needs a successor.
	require.Equal(t, 2, strings.Count(bob.runScript(rewards), "\nalice,"), "one row for each of the member's keys")

	var list schema.ProposalList
	require.NoError(t, json.Unmarshal([]byte(fetchPath(t, carol.apiAddress, "/v1/proposals")), &list))
	require.NotEmpty(t, list.Proposals)
	require.Equal(t, len(list.Proposals), list.ProposalCount)
}

func TestPairWithoutAPriceIsNotListed(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	alice, bob, carol, dave := n.newOperator("alice"), n.newOperator("bob"), n.newOperator("carol"), n.newOperator("dave")
	n.listingKeys = make([]chain.MemberKey, 1)
	require.NoError(t, n.listingKeys[0].UnmarshalText([]byte(strings.TrimSpace(bob.runBlock("Delegate listings", 0)))))
	n.launchMembers(alice, bob, carol, dave)
	bob.waitForFullRound(n.genesis.Committee.Hash())

	script := strings.Replace(getBlock(t, "Delegate listings", "sh", 1), "SOL-USD", "XRP-UDS", 1)
	id := bob.announceChange(script + " --force")
	bob.expectFailure(script, "no price for XRP-UDS")
	carol.waitForProposal(id + ` open, approved by weight 0 of 40, needs 27\n +Note: +not approved automatically: .*no price for XRP-UDS`)

	t.Log("The proposal survives a restart while its proposer is down.")
	bob.stopNode()
	carol.stopNode()
	carol.startNode()
	carol.waitForProposal(`add pair XRP-UDS\n +Proposed by: +bob`)
}
