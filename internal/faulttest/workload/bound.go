package workload

import (
	"time"

	"github.com/pico-markets/oracle/chain"
)

// computePropagationBounds returns, for each of nodes, the price age if they are the only members,
// and only link delays take time. Commits and reveals come from all of them; the close votes
// and those on the price block come from a quorum. The result is nil if they are no quorum.
func computePropagationBounds(nodes []int, weights []uint64, totalWeight uint64,
	getDelay func(from, to int) time.Duration) []time.Duration {
	var presentWeight uint64
	for _, node := range nodes {
		presentWeight += weights[node]
	}
	quorumWeight := 2*totalWeight/3 + 1
	if presentWeight < quorumWeight {
		return nil
	}
	times, arrivals := make([]time.Duration, len(nodes)), make([]chain.Weighted[time.Duration], len(nodes))
	for _, requiredWeight := range []uint64{presentWeight, quorumWeight, presentWeight, quorumWeight} {
		nextTimes := make([]time.Duration, len(nodes))
		for receiverIndex, receiver := range nodes {
			for index, sender := range nodes {
				arrivals[index] = chain.Weighted[time.Duration]{Value: times[index], Weight: weights[sender]}
				if sender != receiver {
					arrivals[index].Value += getDelay(sender, receiver)
				}
			}
			nextTimes[receiverIndex], _ = chain.FindWeightedQuantile(arrivals, func(weight uint64) bool { return weight >= requiredWeight })
		}
		times = nextTimes
	}
	return times
}
