package sim

import (
	"maps"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// maxFailedHonestViews is the number of views of one height that may fail although a timely honest member leads them.
const maxFailedHonestViews = 2

// viewLeader is the first node that an honest member has nominated for a view, or that has proposed in it.
type viewLeader struct {
	node        int
	hasProposed bool
	// isDisputed means that honest members have named different nodes.
	isDisputed bool
}

func (h *heightState) noteLeader(view uint32, node int, hasProposed bool) {
	if h.leaders[view] == nil {
		h.leaders[view] = &viewLeader{node: node}
	}
	leader := h.leaders[view]
	leader.hasProposed = leader.hasProposed || hasProposed
	leader.isDisputed = leader.isDisputed || leader.node != node
}

// checkHonestLeaders bounds the views of both heights of a round in which one of nodes proposed undisputed, and that decided nothing.
func (s *simulation) checkHonestLeaders(header *chain.Header, nodes []*node) {
	for height := header.Height - 1; height <= header.Height; height++ {
		state := s.heights[heightKey{header.Incarnation, height}]
		failedViews := slices.DeleteFunc(slices.Sorted(maps.Keys(state.leaders)), func(view uint32) bool {
			leader := state.leaders[view]
			return view >= state.finalView || !leader.hasProposed || leader.isDisputed || !slices.Contains(nodes, s.nodes[leader.node])
		})

		s.notePeak(PeakFailedHonestViews, len(failedViews))
		if len(failedViews) > maxFailedHonestViews {
			s.failf(InvariantProgress, "%d views of height %d fail under timely honest leaders, from view %d to %d; the limit is %d",
				len(failedViews), height, failedViews[0], failedViews[len(failedViews)-1], maxFailedHonestViews)
		}
	}
}
