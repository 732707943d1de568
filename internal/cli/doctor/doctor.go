// Package doctor checks a home directory and its surroundings, whether or not its node is running.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/store"
)

// Severity grades a finding.
type Severity string

// The severities. SeverityFailure means that the node cannot do its job.
const (
	SeverityOK      Severity = "ok"
	SeverityWarning Severity = "warn"
	SeverityFailure Severity = "FAIL"
)

// Finding is the result of one check.
type Finding struct {
	Check    string   `json:"check"`
	Severity Severity `json:"severity"`
	Detail   string   `json:"detail"`
}

func newFinding(severity Severity, format string, args ...any) Finding {
	return Finding{Severity: severity, Detail: fmt.Sprintf(format, args...)}
}

// examination is the state that the checks share.
type examination struct {
	home    *home.Home
	timeout time.Duration
	// status is nil unless the node is running.
	status *client.Status
	// committee is the running validator's current one, or the genesis committee.
	committee *chain.Committee
	// duplicateAddress is that of a second process with the running validator's key.
	duplicateAddress string
	// isAdminUnresponsive is true if a process listens on the admin socket, and has not answered within timeout.
	isAdminUnresponsive bool
}

type check struct {
	name string
	run  func(ctx context.Context) Finding
}

// RunChecks examines the home at directory. timeout bounds each request.
func RunChecks(ctx context.Context, directory string, timeout time.Duration) []Finding {
	loaded, err := home.Load(directory)
	if err != nil {
		return []Finding{{"home", SeverityFailure, err.Error()}}
	}
	e := &examination{home: loaded, timeout: timeout, committee: loaded.Genesis.Committee}
	e.status, _ = e.fetchStatus(ctx, "http://"+formatLocalAddress(loaded.Config.API.Listen))
	checks := []check{{"home", e.checkHome}, {"node", e.checkNode}, {"disk", e.checkDisk}, {"clock", e.checkClock}}
	if loaded.Config.Role == home.RoleGateway {
		if e.status != nil && store.CheckUnlocked(loaded.DataDirectory) == nil {
			e.status = nil // Another node answers on api.listen.
		}
		checks = append(checks, check{"upstreams", e.checkUpstreams})
	} else {
		adminCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if status, err := admin.NewClient(loaded.Directory).GetStatus(adminCtx); err == nil {
			e.committee = status.Committee
			e.duplicateAddress = status.DuplicateAddress
		} else {
			e.isAdminUnresponsive = errors.Is(err, context.DeadlineExceeded)
			e.status = nil // Whatever answers on api.listen may not be this home's node.
		}
		checks = append(checks, check{"key", e.checkKey}, check{"sources", e.checkSources}, check{"peers", e.checkPeers})
		if loaded.HasSeparateSigner() {
			checks = append(checks, check{"signer", e.checkSigner})
		}
		if e.status != nil {
			checks = append(checks, check{"releases", e.checkReleases})
		}
	}
	if e.status != nil {
		checks = append(checks, check{"restarts", e.checkRestarts})
	}
	// A check may read the store, and then make two requests in series for each batch of runProbes.
	batchCount := max(len(e.committee.Members), len(loaded.Config.Gateway.Upstreams))/maxConcurrentProbes + 1
	return collectFindings(ctx, checks, diskProbeTimeout+2*time.Duration(batchCount)*timeout)
}

// collectFindings runs checks concurrently, and fails each one that exceeds timeout.
func collectFindings(ctx context.Context, checks []check, timeout time.Duration) []Finding {
	findings := make([]Finding, len(checks))
	var running sync.WaitGroup
	for index, check := range checks {
		running.Go(func() {
			var finding Finding
			if runWithTimeout(timeout, func() { finding = check.run(ctx) }) {
				findings[index] = finding
			} else {
				findings[index] = newFinding(SeverityFailure, "no result within %s: see the check disk", timeout)
			}
			findings[index].Check = check.name
		})
	}
	running.Wait()
	return findings
}

// runWithTimeout abandons task after timeout, because a system call on a hung disk cannot be canceled.
func runWithTimeout(timeout time.Duration, task func()) (isComplete bool) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		task()
	}()
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}

// formatLocalAddress returns the address at which this machine reaches a valid listen address.
func formatLocalAddress(listenAddress string) string {
	host, port, _ := net.SplitHostPort(listenAddress)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, port)
}

func (e *examination) fetchStatus(ctx context.Context, url string) (*client.Status, error) {
	oracle, err := client.New(client.Options{Genesis: e.home.Genesis, Endpoints: []string{url}, RequestTimeout: e.timeout})
	if err != nil {
		return nil, err
	}
	defer oracle.Close()
	return oracle.GetStatus(ctx)
}

func (e *examination) nameCommittee() string {
	if e.status == nil {
		return "the genesis committee"
	}
	return "the current committee"
}

func (e *examination) checkKey(context.Context) Finding {
	publicKey := e.home.GetMemberKey()
	index := e.committee.FindMember(publicKey)
	switch {
	case e.duplicateAddress != "":
		return newFinding(SeverityFailure, "the peers have seen a second process with %s, at %s, in the last 10 minutes",
			publicKey, e.duplicateAddress)
	case index < 0 && e.status != nil:
		return newFinding(SeverityFailure, "%s is not in the current committee, so this node is not counted", publicKey)
	case index < 0:
		return newFinding(SeverityWarning, "%s is not in %s", publicKey, e.nameCommittee())
	}
	member := e.committee.Members[index]
	if member.BLSPublicKey != e.home.GetBLSPublicKey() {
		return newFinding(SeverityFailure, "%s lists %s with another bls_public_key", e.nameCommittee(), publicKey)
	}
	return newFinding(SeverityOK, "member %s of %s, weight %d of %d",
		member.Name, e.nameCommittee(), member.Weight, e.committee.TotalWeight())
}
