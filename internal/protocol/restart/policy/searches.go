package policy

import (
	"time"

	"github.com/pico-markets/oracle/internal/protocol/peers"
)

// searchInterval spaces the searches of the stored rounds for a restart, each of which reads about 20 rounds.
const searchInterval = time.Second

// SearchLimiter shares those searches among the peers. Each peer of the mesh has one share, and all others have one together.
type SearchLimiter struct {
	allowedAt, nonMeshAllowedAt time.Duration
}

// Admit reports whether a search for p may start now, and charges it.
func (l *SearchLimiter) Admit(m *peers.Members, p *peers.Peer) bool {
	shareAllowedAt := &l.nonMeshAllowedAt
	if p.IsInMesh {
		shareAllowedAt = &p.SearchAllowedAt
	}
	if !m.Clock.HasReached(max(l.allowedAt, *shareAllowedAt)) {
		return false
	}
	shareCount := 1
	for _, other := range m.List {
		if other.IsInMesh {
			shareCount++
		}
	}
	l.allowedAt = m.Clock.Now + searchInterval
	*shareAllowedAt = m.Clock.Now + time.Duration(shareCount)*searchInterval
	return true
}
