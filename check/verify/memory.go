package verify

import "cmp"

// The memory that docs/guides/operations.md requires for 120 members and 400 pairs.
const maxValidatorBytes, maxGatewayBytes = 1_000_000_000, 2_000_000_000

// Memory is a peak of the resident memory of a node's honest process.
type Memory struct {
	Node      string `json:"node"`
	PeakBytes int64  `json:"peak_bytes"`
}

// checkMemory requires that no peer, client or fault takes a node beyond the memory of its documented machine.
func (v *verifier) checkMemory(promise *Promise) {
	peaks := map[string]int64{}
	for _, memory := range v.timeline.Memory {
		peaks[memory.Node] = max(peaks[memory.Node], memory.PeakBytes)
	}

	var peaksMB []float64
	for _, node := range v.nodes {
		peakBytes, isMeasured := peaks[node.Name]
		if !isMeasured {
			continue
		}
		limitBytes := cmp.Or(v.timeline.MaxValidatorBytes, maxValidatorBytes)
		if node.IsGateway {
			limitBytes = maxGatewayBytes
		}
		promise.expect(peakBytes <= limitBytes, "%s had %d resident bytes, expected at most %d", node.Name, peakBytes, limitBytes)
		peaksMB = append(peaksMB, float64(peakBytes)/1e6)
	}
	v.addFigure("peak resident MB of a node", formatDistribution(peaksMB))
}
