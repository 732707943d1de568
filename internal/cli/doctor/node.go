package doctor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/p2p"
)

func (e *examination) hasLaunched() bool {
	return time.Now().UnixMilli() >= e.home.Genesis.GenesisTimeMs
}

func (e *examination) isFirstRoundDue() bool {
	return e.home.Genesis.RoundAt(time.Now().UnixMilli()) > 1
}

// checkNode reports the most specific reason why the node is not doing its job.
func (e *examination) checkNode(context.Context) Finding {
	if e.isAdminUnresponsive {
		return newFinding(SeverityFailure,
			"running, but its admin socket has not answered within %s: the process is paused or overloaded, or its disk hangs", e.timeout)
	}
	status := e.status
	if status == nil {
		return e.checkStoppedNode()
	}
	summary := fmt.Sprintf("running, state %s, round %d", status.State, status.LatestRound)
	switch {
	case status.ForkRound != 0:
		return newFinding(SeverityFailure,
			"%s; it holds proof of a FORK at round %d: see /v1/forks and \"Fork alarm\" in docs/guides/recovery.md",
			summary, status.ForkRound)
	case !e.hasLaunched():
	case status.Stale && status.UnwrittenRound != 0:
		return newFinding(SeverityFailure, "%s, which is stale; round %d is not written yet: if that persists, check the disk",
			summary, status.UnwrittenRound)
	case status.HasUnreadableRounds:
		return newFinding(SeverityFailure, "%s; it could not read its later rounds: repair the disk, and restart it", summary)
	case status.MemberName != "" && status.WaitReason != "":
		return newFinding(SeverityFailure, "%s; it does not vote: %s", summary, status.WaitReason)
	case !e.isFirstRoundDue() && status.LatestRound == 0:
	case status.Stale && status.WaitReason != "":
		return newFinding(SeverityFailure, "%s, which is stale: %s%s", summary, status.WaitReason, describeMissingMembers(status))
	case status.Stale && status.NeededWeight > 0:
		return newFinding(SeverityFailure, "%s, which is stale%s", summary, describeMissingMembers(status))
	case status.Stale:
		return newFinding(SeverityFailure, "%s, which is stale", summary)
	case status.Signer != nil && status.Signer.Role == schema.SignerRoleStandby:
	case status.Counted != nil && !*status.Counted:
		return newFinding(SeverityFailure, "%s, in which its report was not counted: this is expected in the round of a restart; "+
			"if it persists, see the checks clock and peers", summary)
	}
	if status.HasDamagedRounds {
		return newFinding(SeverityWarning, "%s; it has damaged rounds that no other node has supplied yet: "+
			"if that persists, see \"Damaged rounds\" in docs/guides/recovery.md", summary)
	}
	return newFinding(SeverityOK, "%s", summary)
}

func (e *examination) checkStoppedNode() Finding {
	for _, configured := range e.home.Config.ListListeners() {
		err := checkListenAddress(configured.Address)
		if err != nil && configured.Key == "peer.listen" {
			if height := e.findAwaitedHeight(); height > 0 {
				return newFinding(SeverityFailure, "peer.listen is in use and the API is closed, as while a node fetches its first round: "+
					"the checkpoint has height %d, and no peer has supplied that round yet", height)
			}
		}
		if err != nil {
			return newFinding(SeverityFailure, "not running or not answering, and %s is unavailable: %v", configured.Key, err)
		}
	}
	if err := e.checkRoot(); errors.Is(err, syscall.EIO) {
		return newFinding(SeverityFailure, "not running, and its disk fails: %v", err)
	} else if err != nil {
		return newFinding(SeverityFailure, "not running, and it would not start: %v", err)
	}
	if e.hasLaunched() {
		return newFinding(SeverityFailure, "not running, although the network has launched; its listen addresses are free")
	}
	return newFinding(SeverityOK, "not running; its listen addresses are free")
}

// describeMissingMembers returns a suffix that names all of them.
func describeMissingMembers(status *schema.Status) (suffix string) {
	if status.NeededWeight > 0 {
		suffix = fmt.Sprintf("; a quorum needs weight %d more", status.NeededWeight)
	}
	if len(status.MissingMembers) > 0 {
		suffix += "; missing: " + strings.Join(status.MissingMembers, ", ")
	}
	return suffix
}

// checkReleases shows the progress of an upgrade.
func (e *examination) checkReleases(context.Context) Finding {
	if len(e.status.Members) == 0 {
		return newFinding(SeverityWarning, "the running node lists no releases: restart it with this release, which uses protocol %d",
			p2p.ProtocolVersion)
	}

	weights := map[string]uint64{}
	names := map[string][]string{}
	var refusedWeight uint64
	for _, member := range e.status.Members {
		release := member.Release
		if member.RefusedVersion != 0 {
			release = fmt.Sprintf("protocol %d (refused)", member.RefusedVersion)
			refusedWeight += member.Weight
		} else if member.Connection == schema.ConnectionDisconnected {
			continue
		}
		weights[release] += member.Weight
		names[release] = append(names[release], member.Name)
	}
	var parts []string
	for _, release := range slices.Sorted(maps.Keys(weights)) {
		part := fmt.Sprintf("%s has weight %d", release, weights[release])
		// The members of the majority's release are all the others.
		if 2*weights[release] <= e.status.TotalWeight {
			part += " (" + strings.Join(names[release], ", ") + ")"
		}
		parts = append(parts, part)
	}
	if refusedWeight == 0 {
		return newFinding(SeverityOK, "%s", strings.Join(parts, "; "))
	}
	return newFinding(SeverityWarning, "%s; protocol %d runs on weight %d, and needs %d",
		strings.Join(parts, "; "), p2p.ProtocolVersion, e.status.ConnectedWeight, e.status.QuorumWeight)
}
