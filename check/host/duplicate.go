package host

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/pico-markets/oracle/check/deploy"
	"github.com/pico-markets/oracle/internal/faulttest/inject"
)

// runDuplicate runs a copy of the node's home on other ports until ctx ends, as a cloned machine would.
// The copy may exit: a node that detects its duplicate is free to stop.
func (r *runner) runDuplicate(ctx context.Context, current *node) error {
	home := current.home + "-duplicate"
	err := errors.Join(current.Pause(), inject.CopyDisk(filepath.Join(current.home, "data"), filepath.Join(home, "data")), current.Resume())
	for _, name := range []string{"key.json", "member.json", "genesis.json"} {
		err = errors.Join(err, copyFile(filepath.Join(current.home, name), filepath.Join(home, name)))
	}
	listeners := map[string]deploy.Listener{"peer": deploy.ForeignPeerListener, "api": deploy.ForeignAPIListener,
		"metrics": deploy.ForeignMetricsListener}
	err = errors.Join(err, deploy.EditConfig(filepath.Join(current.home, "config.toml"),
		filepath.Join(home, "config.toml"), func(config map[string]any) {
			for name, listener := range listeners {
				if table, isTable := config[name].(map[string]any); isTable {
					table["listen"] = r.host.GetLoopbackAddress(current.networkIndex, listener)
				}
			}
		}))
	if err != nil {
		return err
	}
	logPath := r.getOutputPath(current.network + "-duplicate.log")
	duplicate := r.newService(logPath, func(error) {}, func() []string {
		return []string{r.getProgram("oracle"), "node", "--home", home}
	})
	if err = duplicate.Start(); err == nil {
		// A duplicate that never reached a peer would test nothing.
		err = retry(ctx, func() error { return r.checkDuplicateReachedPeer(ctx, current, logPath) })
		<-ctx.Done()
	}
	return errors.Join(err, duplicate.Stop(kill), os.RemoveAll(home))
}

// checkDuplicateReachedPeer requires that a peer has refused the duplicate, or has accepted it.
func (r *runner) checkDuplicateReachedPeer(ctx context.Context, current *node, logPath string) error {
	if content, err := os.ReadFile(logPath); err != nil || bytes.Contains(content, []byte("duplicate_key")) {
		return err
	}
	var status nodeStatus
	err := deploy.FetchJSON(ctx, "http://"+r.host.GetLoopbackAddress(current.networkIndex, deploy.ForeignAPIListener)+"/v1/status", &status)
	if err == nil && status.ConnectedWeight <= r.host.Weight {
		return errors.New("the duplicate reached no other member")
	}
	return err
}
