package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pico-markets/oracle/check/deploy"
)

type nodeStatus struct {
	NetworkID       string `json:"network_id"`
	CommitteeHash   string `json:"committee_hash"`
	LatestRound     int64  `json:"latest_round"`
	ConnectedWeight int64  `json:"connected_weight"`
}

// probeForeignNode starts an observer that dials only this node, and whose genesis file has another network_name.
func (r *runner) probeForeignNode(ctx context.Context, current *node) error {
	home := current.home + "-foreign"
	getAddress := func(listener deploy.Listener) string {
		return r.host.GetLoopbackAddress(current.networkIndex, listener)
	}
	if err := r.runOracle(ctx, "init", "--home", home, "--name", "foreign", "--address", getAddress(deploy.ForeignPeerListener),
		"--api-listen", getAddress(deploy.ForeignAPIListener), "--metrics-listen", getAddress(deploy.ForeignMetricsListener)); err != nil {
		return err
	}
	if err := writeForeignGenesis(r.getGenesisFile(current), filepath.Join(home, "genesis.json"),
		r.host.GetAddress(current.networkIndex, deploy.PeerListener)); err != nil {
		return err
	}
	logPath := r.getOutputPath(current.network + "-foreign.log")
	foreign := r.newService(logPath, r.addError, func() []string { return []string{r.getProgram("oracle"), "node", "--home", home} })
	r.addError(foreign.Start())
	defer func() { r.addError(foreign.Stop(kill)) }()
	return retry(ctx, func() error {
		var status nodeStatus
		if err := deploy.FetchJSON(ctx, "http://"+getAddress(deploy.ForeignAPIListener)+"/v1/status", &status); err != nil {
			return err
		}
		return verifyRefusal(status, current.genesis.BuildHeader().NetworkID.String(), current.logPath, logPath)
	})
}

// verifyRefusal requires that the foreign node has no peer and no round, and that each log names both network IDs.
func verifyRefusal(foreign nodeStatus, networkID string, logPaths ...string) error {
	if foreign.ConnectedWeight != 0 || foreign.LatestRound != 0 {
		return fmt.Errorf("a node of another network has status %+v, expected no peer and no round", foreign)
	}
	for _, path := range logPaths {
		content, err := os.ReadFile(path)
		if !slices.ContainsFunc(strings.Split(string(content), "\n"), func(line string) bool {
			return strings.Contains(line, networkID) && strings.Contains(line, foreign.NetworkID)
		}) {
			return errors.Join(fmt.Errorf("no line of %s names the network IDs %s and %s", path, networkID, foreign.NetworkID), err)
		}
	}
	return nil
}

func writeForeignGenesis(source, destination, peerAddress string) error {
	var genesis map[string]json.RawMessage
	var addresses []json.RawMessage
	if err := readJSON(source, &genesis); err != nil {
		return err
	}
	if err := json.Unmarshal(genesis["addresses"], &addresses); err != nil {
		return err
	}
	index := slices.IndexFunc(addresses, func(address json.RawMessage) bool {
		return strings.Contains(string(address), `"`+peerAddress+`"`)
	})
	if index < 0 {
		return fmt.Errorf("%s lacks the address %s", source, peerAddress)
	}
	genesis["network_name"] = []byte(`"foreign"`)
	genesis["addresses"] = fmt.Appendf(nil, "[%s]", addresses[index])
	content, err := json.Marshal(genesis)
	return errors.Join(err, os.WriteFile(destination, content, 0o600))
}
