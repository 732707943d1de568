package signing

import "github.com/pico-markets/oracle/chain"

// Checkpoint describes a round that is known to be decided. The zero value is no checkpoint.
type Checkpoint struct {
	Height uint64
	// IsSupersededBy, if not nil, reports whether a restart of the committee with committeeHash can have dropped that round.
	IsSupersededBy func(incarnation uint64, committeeHash chain.Hash) bool
}

// GetHeight returns the height up to which the chain of tip is known to be decided. A later restart decides the heights anew.
func (c Checkpoint) GetHeight(tip *chain.Tip) uint64 {
	if c.IsSupersededBy != nil && c.IsSupersededBy(tip.Incarnation, tip.Committee.Hash()) {
		return 0
	}
	return c.Height
}
