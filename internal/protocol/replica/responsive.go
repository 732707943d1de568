package replica

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
)

// responsiveSet caches the result of peers.Members.FindResponsive, which few steps change. Callers do not modify members.
type responsiveSet struct {
	members chain.Bitmap
	weight  uint64
	key     responsiveKey
}

type responsiveKey struct {
	members        *peers.Members
	version, round uint64
}

// find updates s for round, and returns it.
func (s *responsiveSet) find(m *peers.Members, round uint64) *responsiveSet {
	if key := (responsiveKey{m, m.Version, round}); key != s.key {
		s.key, s.members = key, m.FindResponsive(round)
		s.weight = m.Committee.SumWeights(s.members)
	}
	return s
}
