package operations_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home"
)

func TestOneSeedReconnectsMembersThatAllChangedTheirAddress(t *testing.T) {
	t.Parallel()
	n, members := launchNetwork(t)
	stopNodes(members...)
	for index, member := range members {
		config, err := home.ReadConfig(member.homeDirectory)
		require.NoError(t, err)
		config.Peer.Listen = n.takeAddress()
		config.Peer.AdvertisedAddress = config.Peer.Listen
		if index > 0 {
			config.Peer.Seeds = []string{filepath.Join(members[0].homeDirectory, "member.json")}
		}
		require.NoError(t, home.WriteConfig(member.homeDirectory, config))
		member.runBlock("Move hosts", 0)
	}
	startNodes(members...)
	members[0].waitForFullRound(n.genesis.Committee.Hash())
}

func TestAQuorumMovesAfterACrashWhileTheOtherMemberIsDown(t *testing.T) {
	t.Parallel()
	n, members := launchNetwork(t)
	for _, member := range members {
		killProcess(t, member.process)
	}
	for _, member := range members[:3] {
		member.runScript(`cp -pR "$ORACLE_HOME" copy && rm -r "$ORACLE_HOME" && mv copy "$ORACLE_HOME"`)
		member.startNode()
	}
	firstRound := n.getNextRound()
	members[0].waitForStatus(func(status *client.Status) bool { return status.LatestRound >= firstRound })
	members[0].waitForFailure(`oracle ok-to-stop --home "$ORACLE_HOME"`, "a quorum would need weight 7 more; absent, .*: dave\n")
}
