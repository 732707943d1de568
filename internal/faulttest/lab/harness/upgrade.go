package harness

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/home"
)

// CheckOldProgram requires OldProgram exactly if the plan has an upgrade, and makes its path absolute.
func (o *Options) CheckOldProgram() (err error) {
	switch hasUpgrade := len(o.Plan.FilterOccurrences(scenario.Upgrade)) > 0; {
	case hasUpgrade && o.OldProgram == "":
		return errors.New("the scenario has an upgrade, which needs the command run with --old-oracle")
	case o.OldProgram == "":
		return nil
	case !hasUpgrade:
		return errors.New("--old-oracle is set, but the scenario has no fault of kind upgrade")
	}
	if o.OldProgram, err = exec.LookPath(o.OldProgram); err != nil {
		return fmt.Errorf("--old-oracle: %w", err)
	}
	o.OldProgram, err = filepath.Abs(o.OldProgram)
	return err
}

// newOldCommand returns the command that runs n on the old release, without the lab's hooks.
func (h *harness) newOldCommand(n devnet.Node) []string {
	if n.Role == home.RoleGateway {
		return []string{h.OldProgram, "gateway", "--home", n.HomeDirectory}
	}
	return []string{h.OldProgram, "node", "--home", n.HomeDirectory}
}

func (h *harness) newChildCommand(n devnet.Node) []string {
	command := []string{h.Executable, "child", "--home", n.HomeDirectory, "--id", strconv.Itoa(n.ID)}
	if slices.Contains(h.ProfiledNodes, n.ID) {
		command = append(command, "--cpu-profile", filepath.Join(h.OutputDirectory, n.Name+".pprof"))
	}
	return command
}

// stopForUpgrade stops the old release, and makes the next start run this one on the same home.
func (n *node) stopForUpgrade() error {
	return n.stop(syscall.SIGTERM, history.Process{State: history.Killed, Detail: scenario.Upgrade}, func() error {
		n.harness.manifestMutex.Lock()
		defer n.harness.manifestMutex.Unlock()
		entry := n.getManifestEntry()
		entry.Command = n.harness.newChildCommand(*entry)
		return nil
	})
}
