package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
)

// restartAllowance is how long after reconnecting a restarted node may still refuse to serve its
// newest round, because it waits for answers from a quorum.
const restartAllowance = 10 * time.Second

// client is a node's observer and prober, or one client of the load.
type client struct{ node, number int }

// checkStreams requires each stream to deliver every published round once and in order.
func (c *checker) checkStreams() {
	lastRounds := map[client]uint64{}
	for _, receipt := range c.Receipts {
		if receipt.Error != "" {
			continue
		}
		key := client{receipt.Node, receipt.Subscriber}
		last, previous := lastRounds[key], receipt.Round-receipt.SkippedCount-1
		// A stream omits the base of a restart if it lacks its own certificate.
		for limit := receipt.Round; last < previous && previous < limit && c.isRestartBase(c.rounds[previous]); {
			limit, previous = previous, c.rounds[previous].link.Header.PreviousRound
		}
		c.expect(previous == last, order, receipt.Round,
			"the stream of node %d, subscriber %d, delivered the round after round %d, and its header names round %d",
			receipt.Node, receipt.Subscriber, last, receipt.Round-receipt.SkippedCount-1)
		lastRounds[key] = receipt.Round
	}
}

// answer is a round that a node had served by a given time.
type answer struct {
	at    time.Duration
	round uint64
}

// checkReads requires the newest round never to regress, and to stay readable without a quorum.
func (c *checker) checkReads() {
	answers, reads := map[client][]answer{}, map[client][]*history.Read{}
	for _, receipt := range c.Receipts {
		if key := (client{node: receipt.Node}); receipt.Subscriber == 0 && receipt.Error == "" {
			answers[key] = append(answers[key], answer{receipt.At, receipt.Round})
		}
	}
	var latencies []float64
	for _, read := range c.Reads {
		if read.IsFromGenesis {
			if read.Error != "" {
				c.addViolation(order, 0, "a client that starts from the genesis file cannot verify the newest round: %s", read.Error)
			}
			continue
		}
		key := client{read.Node, read.Reader}
		reads[key] = append(reads[key], read)
		if read.Error == "" {
			answers[key] = append(answers[key], answer{read.At + read.Latency, read.Round})
		}
		if read.Reader > 0 {
			c.report.Reads++
			if read.Error == "" {
				latencies = append(latencies, toMs(read.Latency))
			}
		}
	}
	c.report.ReadErrors, c.report.ReadLatencyMs = c.report.Reads-len(latencies), summarize(latencies)
	var unexpected []*history.Read
	for key := range reads {
		unexpected = append(unexpected, c.checkNodeReads(key.node, reads[key], answers[key])...)
	}
	if len(unexpected) > 0 {
		first := slices.MinFunc(unexpected, func(a, b *history.Read) int { return cmp.Compare(a.At, b.At) })
		c.addFailure("%d reads failed although no fault explains it, the first at %s from node %d: %s", len(unexpected), first.At,
			first.Node, first.Error)
	}
}

// isReadExcused reports whether each node that read could have used was faulty, or had just restarted.
func (c *checker) isReadExcused(read *history.Read) bool {
	nodes := []int{read.Node}
	if read.Node == history.UnknownNode {
		nodes = c.plan.ListEndpoints(max(0, read.Reader-1))
	}
	span := interval{read.At, read.At + read.Latency + 1}
	return !slices.ContainsFunc(nodes, func(node int) bool {
		return !c.timeline.hasCondition(node, down|lostDisk|byzantine, span) &&
			!c.timeline.hasRestarted(node, interval{span.start - restartAllowance, span.end})
	})
}

// checkNodeReads returns the failed reads that break no invariant and have no excuse.
func (c *checker) checkNodeReads(node int, reads []*history.Read, answers []answer) (unexpected []*history.Read) {
	slices.SortFunc(reads, func(a, b *history.Read) int { return cmp.Compare(a.At, b.At) })
	slices.SortFunc(answers, func(a, b answer) int { return cmp.Compare(a.at, b.at) })
	own := &timeline{faults: slices.DeleteFunc(slices.Clone(c.timeline.faults), func(fault nodeFault) bool { return fault.node != node })}
	var newest answer
	for _, read := range reads {
		for ; len(answers) > 0 && answers[0].at < read.At; answers = answers[1:] {
			if answers[0].round >= newest.round {
				newest = answers[0]
			}
		}
		span := interval{newest.at, read.At + read.Latency}
		switch {
		case newest.round == 0 || own.hasCondition(node, lostDisk|byzantine, span):
		case read.Error == "" && read.Round < newest.round && own.hasCondition(node, down, span):
			c.addViolation(durability, newest.round, "node %d served the round, and after a restart returned round %d as its newest",
				node, read.Round)
		case read.Error == "" && read.Round < newest.round:
			c.addViolation(order, newest.round, "node %d served the round, and at %s returned round %d as its newest", node,
				read.At, read.Round)
		case read.Error != "" && c.isReadExcused(read):
		case read.Error == "" && node == history.UnknownNode:
		case c.timeline.restrict(interval{read.At, read.At + 1}).findQuorum(c.getCommitteeAt(read.At), down, read.At) == nil:
			// The SDK may refuse a node's last round, if another node has served it a newer one.
			c.expect(read.Error == "" || node == history.UnknownNode, partition, newest.round,
				"without a quorum, node %d did not serve its last round at %s: %s", node, read.At, read.Error)
		case read.Error != "":
			unexpected = append(unexpected, read)
		}
	}
	return unexpected
}
