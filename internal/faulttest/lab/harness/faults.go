package harness

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/faulttest/inject"
	"github.com/pico-markets/oracle/internal/faulttest/lab/child"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	triggerPollInterval = 5 * time.Millisecond
	statusPollInterval  = 200 * time.Millisecond
	statusTimeout       = 5 * time.Second
	// manifestInterval is how often the manifest gets the PIDs of restarted nodes.
	manifestInterval = time.Second
)

// scheduleFaults applies the faults that act on processes. The children and the market apply the others.
func (h *harness) scheduleFaults() {
	occurrences := h.Plan.FilterOccurrences(scenario.Crash, scenario.Pause, scenario.Rotate, scenario.Upgrade)
	if slices.ContainsFunc(occurrences, func(o *scenario.Occurrence) bool { return o.After != "" }) {
		h.scheduler.Go(h.followTriggers)
	}
	for _, o := range occurrences {
		for _, id := range h.localIDs {
			if o.Kind == scenario.Rotate && h.Plan.Committees[o.CommitteeIndex-1].Weights[id] > 0 {
				h.scheduler.GoAt(o.Start, func(ctx context.Context) error { return h.rotateMember(ctx, o, h.nodes[id]) })
			} else if o.After == "" && o.Selects(id) || o.Kind == scenario.Upgrade {
				h.addProcessFault(o, h.nodes[id], o.Start)
			}
		}
	}
	h.scheduler.Go(h.refreshManifest)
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

// followTriggers applies each `after` fault once its node has reached it.
func (h *harness) followTriggers(ctx context.Context) error {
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
		h.addProcessFault(h.Plan.Occurrences[index], h.nodes[id], h.scheduler.GetElapsed())
	}
}

// addProcessFault pauses or stops n at start, and undoes that after the fault's duration.
func (h *harness) addProcessFault(o *scenario.Occurrence, n *node, start time.Duration) {
	apply, undo := n.Pause, n.Resume
	if o.Kind == scenario.Upgrade {
		apply, undo = n.stopForUpgrade, n.Start
	} else if o.Kind != scenario.Pause {
		undo, apply = n.Start, func() error {
			return n.stop(syscall.SIGKILL, history.Process{State: history.Killed, LosesDisk: o.LosesDisk()}, func() error {
				return h.damageDisk(o, n)
			})
		}
	}
	h.scheduler.AddFault(inject.Fault{Start: start, End: start + o.End - o.Start, Undo: undo, Apply: func(context.Context) error {
		if err := apply(); err != nil {
			return fmt.Errorf("fault[%d] on node %d: %w", o.FaultIndex, n.id, err)
		}
		h.countEffect(o, 1)
		return nil
	}})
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
		h.addProcessFault(o, n, h.scheduler.GetElapsed())
		return nil
	}
	for ctxtime.Sleep(ctx, statusPollInterval) {
		var status schema.Status
		answer := h.recorder.GetStatus(ctx, statusTimeout, h.recorder.Nodes[n.id])
		if json.Unmarshal([]byte(answer.Body), &status) == nil && status.State == string(replica.StateRetired) {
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
