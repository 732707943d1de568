package operations_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/p2p"
)

func (n *network) getNextRound() uint64 { return n.genesis.RoundAt(time.Now().UnixMilli()) + 1 }

func (n *network) launchMembers(members ...*operator) {
	t := n.t
	genesisTime, startScript := time.Now(), getBlock(t, "Launch", "sh", 3)
	stoppedReason := "although"
	if n.isOld {
		stoppedReason = "and it would not start: checkpoint has expired"
		// The flag stands in for the rounds that such a network has stored by now.
		genesisTime, startScript = genesisTime.Add(-oldNetworkAge), startScript+" --trust-expired-checkpoint"
	}
	networkFile := strings.NewReplacer("2030-01-31T12:00:00Z", genesisTime.Format(time.RFC3339),
		`"30s"`, strconv.Quote(n.period.String()), "= 120", fmt.Sprint("= ", n.epochRounds),
		"15s", n.maxClockSkew.String()).Replace(getBlock(t, "Launch", "toml", 0))
	if n.pairs != nil {
		networkFile = strings.Replace(networkFile, `BTC-USD", "ETH-USD`, strings.Join(n.pairs, `", "`), 1)
	}
	for _, member := range members {
		member.runScript(strings.Replace(getBlock(t, "Launch", "sh", 0), "oracle", n.initBinary, 1))
		writeFile(t, filepath.Join(member.directory, "network.toml"), networkFile)
		for _, recipient := range members {
			member.sendFile(member.name+".json", recipient, "members")
		}
	}
	for _, member := range members {
		output := member.runBlock("Launch", 1)
		if n.genesis == nil {
			var err error
			n.genesis, err = client.LoadGenesis(filepath.Join(member.homeDirectory, home.GenesisFileName))
			require.NoError(t, err)
		}
		require.Contains(t, output, n.genesis.NetworkID().String())
		member.editConfig()
	}
	members[0].waitForDoctorFailure(`(?s)FAIL +node +not running, ` + stoppedReason + `.*ok +sources.*warn +peers +1 of 4`)
	for _, member := range members {
		member.process, member.logFile = member.startScript(startScript)
	}
}

func TestOperatorsFollowTheManual(t *testing.T) {
	t.Parallel()
	followManual(t, newNetwork(t))
}

func TestOperatorsFollowTheManualOnAnOldNetwork(t *testing.T) {
	if *isOldByDefault {
		t.Skip("-old-network makes TestOperatorsFollowTheManual the same test")
	}
	t.Parallel()
	n := newNetwork(t)
	n.isOld = true
	followManual(t, n)
}

func followManual(t *testing.T, n *network) {
	alice, bob, carol, dave := n.newOperator("alice"), n.newOperator("bob"), n.newOperator("carol"), n.newOperator("dave")
	n.launchMembers(alice, bob, carol, dave)
	firstRound := bob.waitForFullRound(n.genesis.Committee.Hash())
	bob.waitForDoctorSuccess(`(?s)ok +node +running, state active.*ok +key +member bob.*ok +peers +4 of 4.*ok +releases +\S+ has weight 40`)
	bob.createCheckpoint("Get a checkpoint", carol)
	// Before firstRound, members abstain until two of their vendors have shown an order. Four later rounds must show no such group.
	for bob.waitForFullRound(n.genesis.Committee.Hash()).Header.Round < firstRound.Header.Round+3 {
		t.Log("Waiting for four rounds after the warm-up.")
	}
	listMembers := fmt.Sprint(strings.TrimSpace(getBlock(t, "Choose vendors", "sh", 0)), " --from ", firstRound.Header.Round)
	require.Regexp(t, `(?s)MEMBER.*Least spare weight.*BTC-USD +-?\d+.*No members abstain`, bob.runScript(listMembers))
	require.Regexp(t, `(?s)MEMBER.*Least spare weight.*BTC-USD +-?\d+`, bob.runBlock("Choose vendors", 0))
	require.Contains(t, bob.runBlock("Upgrade", 0), fmt.Sprint("protocol ", p2p.ProtocolVersion))

	t.Log("Join. Half of the weight approves, restarts, and then a third member completes the quorum.")
	erin := n.newOperator("erin")
	erin.joinNetwork(bob)
	erin.waitForDoctorFailure(`FAIL +key .* is not in the current committee`)
	hash := bob.proposeChange("Join", 1)
	bob.expectFailure(getBlock(t, "Join", "sh", 1), "proposal.json: file already exists: remove it, or pass another --out")
	approveScript := "oracle committee approve proposal.json --home "
	require.Contains(t, bob.runScript(approveScript+"'"+erin.homeDirectory+"'"), "its approval has no weight")
	require.NotContains(t, bob.runScript(approveScript+`"$ORACLE_HOME"`), "warning")
	bob.collectApprovals(hash, alice, bob)
	alice.stopNode()
	alice.startNode()
	bob.waitForFullRound(n.genesis.Committee.Hash())
	alice.waitForScriptOutput(`oracle committee status --home "$ORACLE_HOME"`, hash.String()+" open, approved by weight 20 of 40, needs 27")
	bob.collectApprovals(hash, carol)
	require.Len(t, erin.waitForFullRound(hash).Committee.Members, 5)
	erin.waitForState("active")

	t.Log("Leave.")
	hash = bob.proposeChange("Leave", 0)
	bob.collectApprovals(hash, alice, bob, carol, erin)
	dave.waitForState("retired")
	dave.stopNode()
	require.Equal(t, -1, bob.waitForFullRound(hash).Committee.FindMember(firstRound.Committee.Members[3].PublicKey))
	bob.runScript("cp proposal.json leave.json")

	t.Log("Replace a leaked key.")
	newAlice := n.newOperator("alice")
	newAlice.joinNetwork(bob)
	hash = bob.proposeChange("Replace a leaked key", 0)
	bob.collectApprovals(hash, bob, carol, erin)
	alice.waitForState("retired")
	alice.stopNode()
	replaced := newAlice.waitForFullRound(hash).Committee.Members[0]
	require.Equal(t, []any{"alice", uint64(10)}, []any{replaced.Name, replaced.Weight})
	require.NotEqual(t, firstRound.Committee.Members[0].PublicKey, replaced.PublicKey)
	newAlice.waitForState("active")
	bob.expectFailure(`oracle committee approve leave.json --home "$ORACLE_HOME"`, "document is stale")

	t.Log("Add and remove pairs.")
	hash = bob.proposeChange("Add and remove pairs", 0)
	bob.collectApprovals(hash, newAlice, bob, erin)
	require.Equal(t, []string{"BTC-USD", "SOL-USD"}, bob.waitForFullRound(hash).Committee.Pairs)

	t.Log("Move hosts.")
	movedCarol := n.newOperator("carol")
	require.Contains(t, carol.runBlock("Restart a validator", 0), "OK to stop")
	carol.stopNode()
	movedCarol.runScript(`cp -pR '` + carol.homeDirectory + `' "$ORACLE_HOME"`)
	movedCarol.editConfig()
	movedCarol.startNode()
	require.Contains(t, movedCarol.runBlock("Move hosts", 0), movedCarol.peerAddress)
	movedCarol.waitForFullRound(hash)

	t.Log("Restore the whole home. Only bob is left at its genesis address.")
	erin.stopNode()
	erin.removeData(bob)
	require.NoError(t, os.RemoveAll(filepath.Join(erin.homeDirectory, "admin")))
	erin.expectFailure(getBlock(t, "Launch", "sh", 0), "initialized only once")
	erin.startNode()
	erin.waitForFullRound(hash)
	erin.waitForDoctorSuccess(`ok +peers +4 of 4 members of the current committee`)

	t.Log("Run a gateway, which follows or backfills all four handovers.")
	upstreams := []*operator{bob}
	if n.isOld {
		upstreams = append(upstreams, movedCarol, newAlice)
	}
	gateway := n.createGateway(upstreams...)
	gateway.waitForFullRound(hash)
	gateway.waitForDoctorSuccess(fmt.Sprintf(`ok +upstreams +%d of %[1]d`, len(upstreams)))
	_, err := gateway.newClient().GetPrice(t.Context(), "ETH-USD")
	require.ErrorIs(t, err, client.ErrDelisted)
	delisted, err := gateway.newClient().GetPriceAt(t.Context(), "ETH-USD", firstRound.Header.Round)
	if n.isOld {
		require.ErrorIs(t, err, client.ErrPruned)
	} else {
		require.NoError(t, err)
		require.Equal(t, firstRound.WireRound().Results[1].Price.Value(), delisted.Value)
	}
	gateway.exportBundle(hash, "4 handovers")
	newAlice.exportBundle(hash, "handovers")
	if _, err := exec.LookPath("python3"); err == nil {
		example := findBlock(t, readFile(t, repositoryRoot, "docs/reference/api.md"), "python", 0)
		writeFile(t, filepath.Join(gateway.directory, "price.py"), example)
		gateway.waitForScriptOutput("python3 price.py", `^\d+ [\d.]+\n$`)
	}

	bob.waitForScriptOutput(`oracle committee status --home "$ORACLE_HOME"`, `(?s) activated\n.* active\n`)

	t.Log("A pair that no source lists needs --force, and the gateway exports that it has no price.")
	bob.runProposal(`oracle committee propose --home "$ORACLE_HOME" --add-pair UNLISTED-USD --force`)
	bob.expectFailure(`oracle committee approve proposal.json --home "$ORACLE_HOME"`, "no price for UNLISTED-USD")
	for _, member := range []*operator{bob, newAlice, erin} {
		bob.sendFile("proposal.json", member, "")
		member.runScript(`oracle committee approve proposal.json --home "$ORACLE_HOME" --force`)
	}
	gateway.waitForMetric(`oracle_pair_no_price\{pair="UNLISTED-USD",reason="no_sources"\} 1`)

	erin.stopNode()
	bob.waitForMetric(`oracle_missing_member_weight\{member="erin"\} 10`)
	validatorMetrics := bob.fetchMetrics(t)
	bob.stopNode()
	gateway.waitForMetric("oracle_gateway_upstream_errors_total.*")
	checkAlertMetrics(t, validatorMetrics+gateway.fetchMetrics(t), func(name string) bool { return !isSignerMetric(name) })
}

// exportBundle exports and audits a new round of committeeHash from o's own node.
func (o *operator) exportBundle(committeeHash chain.Hash, expectedOutput string) {
	o.waitForFullRound(committeeHash)
	variables := fmt.Sprintf("rm -f bundle.json; GATEWAY_URL=$NODE_URL ROUND=%d\n", o.waitForFullRound(committeeHash).Header.Round)
	o.waitForScriptOutput(variables+getBlock(o.t, "Run a gateway", "sh", 2), "(?s)"+expectedOutput+".*is verified")
}

// isSignerMetric reports whether only a validator with a separate signer exports the metric name.
func isSignerMetric(name string) bool { return strings.HasPrefix(name, "oracle_signer_") }

// checkAlertMetrics checks that the nodes export each selected metric that the alert rules, the dashboard and the manual name,
// with its result label.
func checkAlertMetrics(t *testing.T, exported string, isSelected func(name string) bool) {
	text := readFile(t, repositoryRoot, "deploy/alerts.yml") + readFile(t, repositoryRoot, "deploy/grafana.json") +
		readFile(t, repositoryRoot, "docs/guides/operations.md")
	selectors := regexp.MustCompile(`((?:oracle|process)_\w+)(?:\{(result)!?=("\w+")\})?`).FindAllStringSubmatch(text, -1)
	selectors = slices.DeleteFunc(selectors, func(selector []string) bool { return !isSelected(selector[1]) })
	require.NotEmpty(t, selectors)
	for _, selector := range selectors {
		assert.True(t, strings.Contains(exported, "# TYPE "+strings.TrimSuffix(selector[1], "_bucket")+" "), selector[1])
		if selector[2] != "" {
			require.Regexp(t, selector[1]+`\{[^}]*`+selector[2]+"="+selector[3], exported)
		}
	}
}

func TestLaunchCommandsReportMistakes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	operators := []*operator{
		n.newOperator("alice"), n.newOperator("bob"), n.newOperator("carol"), n.newOperator("dave"), n.newOperator("erin"),
	}
	alice, erin := operators[0], operators[4]
	for _, member := range operators[:4] {
		member.runBlock("Launch", 0)
		member.sendFile(member.name+".json", alice, "members")
	}
	alice.expectFailure(getBlock(t, "Launch", "sh", 2), "copy the network's genesis file")
	writeFile(t, filepath.Join(alice.directory, "network.toml"), getBlock(t, "Launch", "toml", 0))
	require.Contains(t, alice.runScript("oracle genesis assemble --help"), getBlock(t, "Launch", "toml", 0))
	alice.runBlock("Launch", 1)
	alice.editConfig()
	require.Regexp(t, `ok +node +not running; its listen addresses are free`, alice.runBlock("Launch", 2))
	alice.expectFailure(getBlock(t, "Launch", "sh", 1), "genesis.json: file already exists")
	alice.expectFailure("oracle genesis verify genesis.json --network-id "+strings.Repeat("0", 64), "expected 0000")
	alice.expectFailure("oracle genesis verfy genesis.json", `unknown command "verfy"`)
	alice.expectFailure(`oracle committee status --home "$ORACLE_HOME"`, "is it running")
	erin.runBlock("Launch", 0)
	alice.sendFile(home.GenesisFileName, erin, "")
	erin.expectFailure("oracle genesis verify genesis.json --member erin.json", `does not list member "erin"`)
	require.Contains(t, erin.runScript("oracle __complete committee ap"), "approve")
	alice.runScript(`chmod 644 "$ORACLE_HOME/key.json"`)
	alice.expectFailure(getBlock(t, "Launch", "sh", 3), "chmod 600")
}
