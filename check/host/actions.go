package host

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/check/deploy"
	"github.com/pico-markets/oracle/check/proof"
)

// allBehaviors lists every behavior that `oracle-lab byzantine` accepts.
const allBehaviors = "skew,extreme,abstain,copy_commit,late_commit,copy_previous,bad_reveal,withhold_reveal,selective_send," +
	"equivocate,silent_leader,slow_leader,censor,bad_signature,lie_clock,lie_sync,flood,non_member,lie_api"

type nodeAction func(*node) error

// getActions returns what begins and ends a fault, or nil if this host does not inject it.
func (r *runner) getActions(ctx context.Context, fault deploy.Fault) (begin, end func() error) {
	if offsetMs := fault.Kind.GetClockOffsetMs(); offsetMs != 0 && r.IsDedicated {
		return func() error { return stepClock(offsetMs) }, func() error { return stepClock(-offsetMs) }
	}
	if fault.Kind == deploy.FullDisk && r.IsDedicated {
		return r.fillDisk, r.freeDisk
	}
	runOnce := func(action func(context.Context, *node) error) [2]nodeAction {
		return [2]nodeAction{func(current *node) error { return action(ctx, current) }, func(*node) error { return nil }}
	}
	crash, terminate := stopWith(syscall.SIGKILL), stopWith(syscall.SIGTERM)
	startByzantine := func(current *node) error { return r.startByzantine(current, fault.Hosts) }
	byzantineActions := [2]nodeAction{chainActions(terminate, startByzantine), chainActions(terminate, r.startNode)}
	actions, isInjected := map[deploy.Kind][2]nodeAction{
		deploy.Pause:          {signalWith(syscall.SIGSTOP), signalWith(syscall.SIGCONT)},
		deploy.Crash:          {crash, r.startNode},
		deploy.Restart:        {terminate, r.startNode},
		deploy.Wipe:           {chainActions(crash, wipeData), r.startNode},
		deploy.Damage:         {chainActions(crash, damageData), r.startNode},
		deploy.Byzantine:      byzantineActions,
		deploy.Outsider:       byzantineActions,
		deploy.Rotation:       runOnce(r.approveRotation),
		deploy.Probe:          runOnce(r.runProbes),
		deploy.SlowSubscriber: runOnce(r.runSubscriberProbe),
		deploy.Overload:       runOnce(r.runOverloadProbes),
		deploy.TrustProbe:     runOnce(r.runTrustProbes),
	}[fault.Kind]
	if !isInjected {
		return nil, nil
	}
	return func() error { return r.applyToNodes(actions[0]) }, func() error { return r.applyToNodes(actions[1]) }
}

func (r *runner) applyToNodes(action nodeAction) error {
	var group errgroup.Group
	for _, current := range r.nodes {
		group.Go(func() error { return action(current) })
	}
	return group.Wait()
}

func chainActions(first, second nodeAction) nodeAction {
	return func(current *node) error { return errors.Join(first(current), second(current)) }
}

func stopWith(signal syscall.Signal) nodeAction {
	return func(current *node) error { current.stop(signal); return nil }
}

func signalWith(signal syscall.Signal) nodeAction {
	return func(current *node) error { return current.sendSignal(signal) }
}

func (r *runner) startNode(current *node) error {
	subcommand := "node"
	if r.host.Role == deploy.Gateway {
		subcommand = "gateway"
	}
	current.start(r.getProgram("oracle"), subcommand, "--home", current.home)
	return nil
}

func (r *runner) startByzantine(current *node, colluderIndexes []int) error {
	command := []string{r.getProgram("oracle-lab"), "byzantine", "--home", current.home, "--behaviors", allBehaviors, "--market-config", r.getMarketFile()}
	for _, index := range colluderIndexes {
		var member proof.Member
		if err := readJSON(r.getMemberFile(current, r.deployment.Hosts[index]), &member); err != nil {
			return err
		}
		if index != r.Index {
			command = append(command, "--colluders", member.PublicKey.String())
		}
	}
	current.start(command...)
	return nil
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
		if err := attempt(); err == nil || !sleep(ctx, retryDelay) {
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
