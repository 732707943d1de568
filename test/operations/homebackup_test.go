package operations_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/home"
)

func TestHomeBackupStartsAValidatorWithAPolicySeedsAndALinkedKey(t *testing.T) {
	t.Parallel()
	n, members := launchNetwork(t)
	member := members[0]
	member.stopNode()
	config, err := home.ReadConfig(member.homeDirectory)
	require.NoError(t, err)
	config.Feed.PolicyFile = "policy.toml"
	config.Peer.Seeds = []string{"seed.json"}
	require.NoError(t, home.WriteConfig(member.homeDirectory, config))
	writeFile(t, filepath.Join(member.homeDirectory, "policy.toml"), "version = 1\n")
	writeFile(t, filepath.Join(member.homeDirectory, "seed.json"), readFile(t, members[1].homeDirectory, "member.json"))
	approvalsPath := filepath.Join(member.homeDirectory, "admin", "approvals.json")
	writeFile(t, approvalsPath, `{"format_version": 1, "documents": []}`)
	proposalsPath := filepath.Join(member.homeDirectory, "admin", "proposals.json")
	writeFile(t, proposalsPath, `{"format_version": 1, "decisions": []}`)
	logDirectories := []string{"wal", "ssd/data/wal", "ssd/data/wal.lost", "ssd/data/wal.new"}
	for _, directory := range logDirectories {
		require.NoError(t, os.MkdirAll(filepath.Join(member.homeDirectory, directory), 0o700))
	}
	member.runScript(`mv "$ORACLE_HOME/key.json" secret.json && ln -s "$PWD/secret.json" "$ORACLE_HOME/key.json"`)

	member.runBlock("Back up", 0)
	member.runScript("rm secret.json && mv home.tar complete.tar")
	member.expectFailure(getBlock(t, "Back up", "sh", 0), "key.json")
	require.NoError(t, os.RemoveAll(member.homeDirectory))
	member.runScript(`mkdir "$ORACLE_HOME" && tar -xf complete.tar -C "$ORACLE_HOME"`)
	require.NoDirExists(t, filepath.Join(member.homeDirectory, "data"))
	for _, directory := range logDirectories {
		require.NoDirExists(t, filepath.Join(member.homeDirectory, directory))
	}
	require.NoFileExists(t, approvalsPath)
	require.NoFileExists(t, proposalsPath)
	member.renewCheckpoint(members[1])
	member.startNode()
	member.waitForFullRound(n.genesis.Committee.Hash())
}
