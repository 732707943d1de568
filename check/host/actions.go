package host

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/check/deploy"
	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/faulttest/inject"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// A starved node answers after up to starvationPause.
const starvationPause, starvationRun = 500 * time.Millisecond, 50 * time.Millisecond

// acceptanceTimeout bounds the wait for a restarted node to take accept-data-loss.
const acceptanceTimeout = 30 * time.Second

type nodeAction func(*node) error

// getActions returns what applies and undoes a fault, or nil if this host does not inject it.
func (r *runner) getActions(fault deploy.Fault) (apply func(context.Context) error, undo func() error) {
	if offsetMs := fault.ClockOffsetMs; offsetMs != 0 && r.IsDedicated {
		return func(context.Context) error { return stepClock(offsetMs) }, func() error { return stepClock(-offsetMs) }
	}
	if fault.Kind == deploy.FullDisk && r.IsDedicated {
		return r.fillDisk, r.freeDisk
	}
	if task := map[deploy.Kind]func(context.Context, *node) error{
		deploy.Rotation:       r.approveRotation,
		deploy.Starvation:     starveNode,
		deploy.DuplicateKey:   r.runDuplicate,
		deploy.Probe:          r.runProbes,
		deploy.SlowSubscriber: r.runSubscriberProbe,
		deploy.Overload:       r.runOverloadProbes,
		deploy.TrustProbe:     r.runTrustProbes,
	}[fault.Kind]; task != nil {
		return func(ctx context.Context) error {
			return r.applyToNodes(&fault, func(current *node) error { return task(ctx, current) })
		}, func() error { return nil }
	}
	byzantineActions := [2]nodeAction{r.restartWith(func(current *node) error { return r.setByzantineCommand(current, fault) }),
		func(current *node) error { return r.endByzantineFault(current, fault) }}
	actions, isInjected := map[deploy.Kind][2]nodeAction{
		deploy.Pause:     {(*node).Pause, (*node).Resume},
		deploy.Crash:     {crashWith(nil), (*node).Start},
		deploy.Restart:   {r.terminateWith(nil), (*node).Start},
		deploy.Upgrade:   {r.terminateWith(upgradeNode), (*node).Start},
		deploy.Wipe:      {crashWith(os.RemoveAll), (*node).Start},
		deploy.Damage:    {crashWith(r.corruptDisk), (*node).Start},
		deploy.Byzantine: byzantineActions,
		deploy.NonMember: byzantineActions,
	}[fault.Kind]
	if !isInjected {
		return nil, nil
	}
	return func(context.Context) error { return r.applyToNodes(&fault, actions[0]) }, func() error {
		return r.applyToNodes(&fault, actions[1])
	}
}

// applyToNodes applies action to the nodes that fault hits, or to all if it is nil.
func (r *runner) applyToNodes(fault *deploy.Fault, action nodeAction) error {
	var group errgroup.Group
	for _, current := range r.nodes {
		if fault == nil || fault.AppliesTo(current.network) {
			group.Go(func() error { return action(current) })
		}
	}
	return group.Wait()
}

func starveNode(ctx context.Context, current *node) (err error) {
	for isActive := true; isActive && err == nil; isActive = ctxtime.Sleep(ctx, starvationRun) {
		err = current.Pause()
		ctxtime.Sleep(ctx, starvationPause)
		err = errors.Join(err, current.Resume())
	}
	return err
}

// upgradeNode switches a stopped node to the new release. Its home stays as the old one has left it.
func upgradeNode(current *node) error {
	current.runsOldRelease = false
	return nil
}

// crashWith kills a node, and then applies damage, if not nil, to its data directory.
func crashWith(damage func(directory string) error) nodeAction {
	return func(current *node) error {
		shutdown := kill
		if damage != nil {
			shutdown.AfterExit = func() error { return damage(filepath.Join(current.home, "data")) }
		}
		return current.Stop(shutdown)
	}
}

func (r *runner) corruptDisk(directory string) error {
	return inject.CorruptDisk(directory, rand.New(rand.NewPCG(0, uint64(r.Index))))
}

// terminateWith logs whether a node exits cleanly on SIGTERM, and then applies change, if not nil.
func (r *runner) terminateWith(change nodeAction) nodeAction {
	return func(current *node) (err error) {
		shutdown := inject.Shutdown{Signal: syscall.SIGTERM}
		if change != nil {
			shutdown.AfterExit = func() error { err = change(current); return nil }
		}
		r.logProbe(current, verify.ExitProbe, current.Stop(shutdown))
		return err
	}
}

func (r *runner) restartWith(change nodeAction) nodeAction {
	return func(current *node) error { return errors.Join(r.terminateWith(change)(current), current.Start()) }
}

func (r *runner) getCommand(current *node) []string {
	if current.byzantineCommand != nil {
		return current.byzantineCommand
	}
	subcommand := "node"
	if r.host.Role == deploy.Gateway {
		subcommand = "gateway"
	}
	program := r.getProgram("oracle")
	if current.runsOldRelease {
		program = r.OldProgram
	}
	return []string{program, subcommand, "--home", current.home}
}

func (r *runner) setByzantineCommand(current *node, fault deploy.Fault) error {
	command := []string{r.getProgram("oracle-lab"), "byzantine", "--home", current.home, "--behaviors",
		strings.Join(fault.Behaviors, ","), "--market-config", r.getMarketFile()}
	for _, index := range fault.Hosts {
		var member proof.Member
		if err := readJSON(r.getMemberFile(current, r.deployment.Hosts[index]), &member); err != nil {
			return err
		}
		if index != r.Index {
			command = append(command, "--colluders", member.PublicKey.String())
		}
	}
	current.byzantineCommand = command
	return nil
}

// endByzantineFault restarts the node with the honest program. Such a member signs votes that its log lacks, and counts as having
// lost them. Beside lost disks that can exceed a third and halt the chain, so only then does its operator accept the loss.
func (r *runner) endByzantineFault(current *node, fault deploy.Fault) error {
	err := r.restartWith(func(current *node) error { current.byzantineCommand = nil; return nil })(current)
	if err != nil || !r.deployment.OverlapsWipe(fault) {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), acceptanceTimeout)
	defer cancel()
	return retry(ctx, func() error {
		var status nodeStatus
		if err := deploy.FetchJSON(ctx, current.url+"/v1/status", &status); err != nil {
			return err
		}
		return r.runOracle(ctx, "accept-data-loss", "--home", current.home, "--committee", status.CommitteeHash)
	})
}

// approveRotation needs no file from another host: the same change and expiry give the same proposal everywhere.
func (r *runner) approveRotation(ctx context.Context, current *node) error {
	proposalFile := filepath.Join(current.home, "proposal.json")
	propose := []string{"committee", "propose", "--home", current.home, "--expiry-round", "100001", "--out", proposalFile}
	for _, host := range r.deployment.Hosts {
		if host.IsDeparting {
			propose = append(propose, "--remove", host.Name)
		} else if host.Role == deploy.Standby {
			propose = append(propose, "--add", r.getMemberFile(current, host), "--weight", fmt.Sprintf("%s=%d", host.Name, host.Weight))
		}
	}
	return retry(ctx, func() error {
		if header, err := fetchLatestHeader(ctx, current); err != nil || isRotationScheduled(current, header) {
			return err
		}
		if err := errors.Join(os.RemoveAll(proposalFile), r.runOracle(ctx, propose...)); err != nil {
			return err
		}
		return r.runOracle(ctx, "committee", "approve", proposalFile, "--home", current.home)
	})
}

// isRotationScheduled reports whether the other members' approvals have sufficed, as a replaced host may find.
func isRotationScheduled(current *node, header *proof.Header) bool {
	return header.PendingCommitteeHash != proof.Hash{} || header.NextCommitteeHash != current.genesis.Committee.ComputeHash()
}

func fetchLatestHeader(ctx context.Context, current *node) (*proof.Header, error) {
	var header proof.Header
	if err := deploy.FetchJSON(ctx, current.url+"/v1/rounds/latest", &header); err != nil || header.Round == 0 {
		return nil, errors.Join(fmt.Errorf("%s serves no latest round", current.url), err)
	}
	return &header, nil
}

// retry returns the last error of attempt if ctx is canceled before it succeeds.
func retry(ctx context.Context, attempt func() error) error {
	for {
		if err := attempt(); err == nil || !ctxtime.Sleep(ctx, retryDelay) {
			return err
		}
	}
}

func (r *runner) runOracle(ctx context.Context, arguments ...string) error {
	return deploy.RunCommand(ctx, r.getProgram("oracle"), arguments...)
}

func (r *runner) getMemberFile(current *node, host deploy.Host) string {
	return filepath.Join(r.DeploymentDirectory, current.network, host.Name, "member.json")
}
