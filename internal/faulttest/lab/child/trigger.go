package child

import (
	"cmp"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// TriggerFormat is a line of the trigger file: the occurrence's index and the node's ID.
const TriggerFormat = "occurrence %d node %d\n"

// flushDelay lets the writer goroutines hand queued messages to the kernel.
const flushDelay = 5 * time.Millisecond

// trigger blocks the machine directly after the message that an `after` fault names. The harness
// then kills the process, or pauses and resumes it.
type trigger struct {
	*tracer
	file  *os.File
	armed []*scenario.Occurrence
	// rounds holds the round of the newest seal height and price height, by height % 2.
	rounds [2]uint64
	// reached are the occurrences whose message the previous output sent. That output's later messages are withheld.
	reached  []*scenario.Occurrence
	withheld []replica.Envelope
}

func (c *child) addTriggers(machine *tracer) (replica.Machine, error) {
	path := filepath.Join(c.directory, TriggerFileName)
	lines, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t := &trigger{tracer: machine,
		armed: slices.DeleteFunc(c.listOwnOccurrences(scenario.Crash, scenario.Pause), func(o *scenario.Occurrence) bool {
			return o.After == "" || strings.Contains(string(lines), fmt.Sprintf(TriggerFormat, o.Index, c.id))
		})}
	if len(t.armed) == 0 {
		return machine, nil
	}
	t.file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	return t, err
}

func (t *trigger) Advance(now replica.Instant) *replica.Output {
	if len(t.reached) > 0 {
		t.waitForFault()
	}
	output := &replica.Output{Messages: t.withheld, WakeAt: now.Monotonic}
	memberIndex := t.status.MemberIndex
	if len(t.withheld) == 0 {
		output = t.tracer.Advance(now)
	}
	t.withheld = nil
	for _, event := range output.Events {
		if event.Kind != replica.EventTickQuorum && event.Kind != replica.EventDrop {
			// An event has no round if the member made its commit before a restart.
			t.rounds[event.Height%2] = cmp.Or(event.Round, t.lastCommitRound)
		}
	}
	for index, envelope := range output.Messages {
		step := getStep(envelope.Message, memberIndex)
		if t.takeReached(step, envelope.Message.Height) {
			output.Messages, t.withheld = output.Messages[:index+1], slices.Clone(output.Messages[index+1:])
			break
		}
	}
	// Under fast finality no finalize vote is sent, and the decision takes its place.
	for _, event := range output.Events {
		if event.Kind == replica.EventDecision {
			t.takeReached(scenario.AfterFinalize, event.Height)
		}
	}
	if len(t.reached) > 0 {
		output.WakeAt = now.Monotonic
	}
	return output
}

// getStep returns the value of `after` that names message, or "".
func getStep(message *wire.Message, memberIndex int) string {
	isOwnEntry := memberIndex >= 0 && getEntryMember(message) == memberIndex
	switch kind := chain.VoteKind(message.GetVote().GetKind()); {
	case isOwnEntry && wire.IsSealHeight(message.Height):
		return scenario.AfterCommit
	case isOwnEntry:
		return scenario.AfterReveal
	case kind == chain.Notarize:
		return scenario.AfterNotarize
	case kind == chain.Finalize:
		return scenario.AfterFinalize
	}
	return ""
}

// takeReached moves the occurrences that wait for step at height from armed to reached.
func (t *trigger) takeReached(step string, height uint64) bool {
	isVote := step == scenario.AfterNotarize || step == scenario.AfterFinalize
	t.armed = slices.DeleteFunc(t.armed, func(o *scenario.Occurrence) bool {
		isReached := o.After == step && uint64(o.StartRound) == t.rounds[height%2] &&
			(!isVote || (o.Block == scenario.BlockSeal) == wire.IsSealHeight(height))
		if isReached {
			t.reached = append(t.reached, o)
		}
		return isReached
	})
	return len(t.reached) > 0
}

// waitForFault sends no SIGSTOP itself: one that followed the harness's pause would never be undone.
func (t *trigger) waitForFault() {
	resumed := make(chan os.Signal, 1)
	signal.Notify(resumed, syscall.SIGCONT)
	defer signal.Stop(resumed)
	time.Sleep(flushDelay)
	for _, o := range t.reached {
		// A lost line shows as a fault without effect.
		_, _ = fmt.Fprintf(t.file, TriggerFormat, o.Index, t.child.id)
	}
	t.reached = nil
	<-resumed
}
