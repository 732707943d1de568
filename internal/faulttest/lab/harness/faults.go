package harness

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/internal/admin"
	"github.com/pico-markets/oracle/internal/api/schema"
	"github.com/pico-markets/oracle/internal/ctxtime"
	"github.com/pico-markets/oracle/internal/faulttest/lab/child"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

const (
	triggerPollInterval = 5 * time.Millisecond
	statusPollInterval  = 200 * time.Millisecond
	statusTimeout       = 5 * time.Second
	// manifestInterval is how often the manifest gets the PIDs of restarted nodes.
	manifestInterval = time.Second
)

// scheduleFaults applies the faults that act on processes. The children and the market apply the others.
func (h *harness) scheduleFaults(ctx context.Context, group *errgroup.Group) {
	occurrences := h.Plan.FilterOccurrences(scenario.Crash, scenario.Pause, scenario.Rotate)
	if slices.ContainsFunc(occurrences, func(o *scenario.Occurrence) bool { return o.After != "" }) {
		group.Go(func() error { return h.followTriggers(ctx, group) })
	}
	group.Go(func() error {
		for _, o := range occurrences {
			if o.After != "" || !h.sleepUntil(ctx, o.Start) {
				continue
			}
			ids, apply := o.Nodes, h.applyProcessFault
			if o.Kind == scenario.Rotate {
				ids, apply = h.Plan.Committees[o.CommitteeIndex-1].Members, h.rotateMember
			}
			for _, id := range ids {
				if n := h.nodes[id]; n != nil {
					group.Go(func() error { return apply(ctx, o, n) })
				}
			}
		}
		return nil
	})
	group.Go(func() error { return h.refreshManifest(ctx) })
}

func (h *harness) refreshManifest(ctx context.Context) error {
	var written []int
	for ctxtime.Sleep(ctx, manifestInterval) {
		var pids []int
		h.manifestMutex.Lock()
		for _, id := range h.localIDs {
			pids = append(pids, h.nodes[id].getManifestEntry().PID)
		}
		h.manifestMutex.Unlock()
		if slices.Equal(pids, written) {
			continue
		}
		if err := h.writeManifest(); err != nil {
			return err
		}
		written = pids
	}
	return nil
}

// followTriggers applies each `after` fault once its node has stopped itself.
func (h *harness) followTriggers(ctx context.Context, group *errgroup.Group) error {
	file, err := os.Open(filepath.Join(h.DataDirectory, child.TriggerFileName))
	if err != nil {
		return err
	}
	defer file.Close()
	for reader, line := bufio.NewReader(file), ""; ; {
		part, err := reader.ReadString('\n')
		if line += part; err != nil {
			if !ctxtime.Sleep(ctx, triggerPollInterval) {
				return nil
			}
			continue
		}
		var index, id int
		if _, err := fmt.Sscanf(line, child.TriggerFormat, &index, &id); err != nil {
			return fmt.Errorf("%s has the line %q: %w", file.Name(), line, err)
		}
		line = ""
		group.Go(func() error { return h.applyProcessFault(ctx, h.Plan.Occurrences[index], h.nodes[id]) })
	}
}

// applyProcessFault pauses or kills n now, and undoes that after the fault's duration.
func (h *harness) applyProcessFault(ctx context.Context, o *scenario.Occurrence, n *node) (err error) {
	end := o.End
	if o.After != "" || o.Kind == scenario.Rotate {
		end += time.Since(h.GenesisTime) - o.Start
	}
	crashDelta, pauseDelta := -1, 0
	if o.Kind == scenario.Pause {
		crashDelta, pauseDelta, err = 0, -1, n.adjustFaultCounts(0, 1)
	} else {
		err = n.stop(syscall.SIGKILL, history.Process{State: history.Killed, LosesDisk: o.LosesDisk()}, func() error { return h.damageDisk(o, n) })
	}
	if err != nil {
		return fmt.Errorf("fault[%d] on node %d: %w", o.FaultIndex, n.id, err)
	}
	h.countEffect(o, 1)
	if !h.sleepUntil(ctx, end) {
		return nil
	}
	return n.adjustFaultCounts(crashDelta, pauseDelta)
}

// rotateMember approves the change at n, and stops n if it departs. It retries while n is down, or
// while an earlier change is still pending.
func (h *harness) rotateMember(ctx context.Context, o *scenario.Occurrence, n *node) error {
	for client := admin.NewClient(n.getManifestEntry().HomeDirectory); ; {
		if _, err := client.Approve(ctx, h.committees[o.CommitteeIndex]); err == nil {
			h.countEffect(o, 1)
			break
		}
		if status, err := client.GetStatus(ctx); err == nil && h.findCommitteeIndex(status) >= o.CommitteeIndex {
			break
		}
		if !ctxtime.Sleep(ctx, statusPollInterval) {
			return nil
		}
	}
	switch {
	case !o.Selects(n.id) || o.Stop == scenario.StopNever:
		return nil
	case o.Stop == scenario.StopImmediately:
		return h.applyProcessFault(ctx, o, n)
	}
	for ctxtime.Sleep(ctx, statusPollInterval) {
		var status schema.Status
		if h.recorder.GetJSON(ctx, n.id, "/v1/status", statusTimeout, &status) == nil && status.State == string(replica.StateRetired) {
			return n.stop(syscall.SIGTERM, history.Process{State: history.Retired}, nil)
		}
	}
	return nil
}

func (h *harness) findCommitteeIndex(status *admin.Status) int {
	for index, committee := range h.committees {
		if committee.Hash() == status.CommitteeHash {
			return index
		}
	}
	return -1
}
