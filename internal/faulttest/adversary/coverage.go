package adversary

import (
	"math/bits"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// feature is something that the honest replicas did, as seen from outside. An attack that shows a new one is worth varying.
type feature struct {
	// cause is a field's path or a message type, and detail qualifies it.
	cause, detail string
	effect        string
	level         int
}

// coverage collects the features of one run.
type coverage struct {
	features map[feature]bool
	// pending holds, by node, the rule and the type of the latest forged message, until the node's next event.
	pending []pendingAction
}

type pendingAction struct {
	rule        *Rule
	messageType string
}

func newCoverage(nodeCount int) coverage {
	return coverage{features: map[feature]bool{}, pending: make([]pendingAction, nodeCount)}
}

// getLevel is a logarithmic scale.
func getLevel(value int) int { return bits.Len(uint(value)) }

func (c *coverage) coverMessage(from int, t *trigger) {
	step := int(t.height%2)<<16 | int(t.kind)<<8 | getLevel(int(t.view))
	c.features[feature{effect: t.messageType, level: step}] = true
	if action := c.pending[from]; action.rule != nil {
		c.features[feature{cause: action.messageType, effect: t.messageType}] = true
	}
}

func (c *coverage) coverAction(to int, rule *Rule, message *wire.Message) {
	c.pending[to] = pendingAction{rule, sim.GetType(message)}
}

// observeOutput pairs each choice with the first event that follows it, such as the reason for a drop.
func (e *engine) observeOutput(_ time.Duration, node int, output *replica.Output) {
	action := e.pending[node]
	if action.rule == nil || len(output.Events) == 0 {
		return
	}
	e.pending[node] = pendingAction{}
	effect := "accepted"
	if event := output.Events[0]; event.Kind == replica.EventDrop {
		effect = event.Detail
	}
	e.features[feature{cause: action.messageType, detail: string(action.rule.Action), effect: effect}] = true
	for path, name := range action.rule.Fields {
		e.features[feature{cause: path, detail: name, effect: effect}] = true
	}
}

func (c *coverage) coverResult(result *sim.Result) {
	for name, count := range result.Events {
		c.features[feature{effect: name, level: getLevel(count/len(result.Nodes)) / 2}] = true
	}
	for name, value := range result.Peaks {
		c.features[feature{effect: name, level: getLevel(value * value)}] = true
	}
	c.features[feature{effect: "evidence", level: min(1, result.EvidenceCount)}] = true
}
