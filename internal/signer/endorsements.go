package signer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/restart"
)

// maxEndorsementCount bounds endorsements.Newest, which each write of the ledger repeats.
const maxEndorsementCount = 32

var errEndorsed = errors.New("the key may have endorsed another block there")

// endorsements decides which bases of restarts may be endorsed. An endorsement can follow the other votes of its height
// by any time, and by a restart of the signer. It has a view of its own, so only another endorsement conflicts with it.
type endorsements struct {
	// Newest are in the order of their signatures. Floors cover the earlier ones.
	Newest []endorsement `json:"newest"`
	Floors floors        `json:"floors,omitempty"`
}

type endorsement struct {
	position
	CommitteeHash chain.Hash `json:"committee_hash"`
	HeaderHash    chain.Hash `json:"header_hash"`
}

func (s *statement) isInEndorsementView() bool {
	return s.vote != nil && s.vote.View == restart.EndorsementView
}

// admit returns e with s, a vote in restart.EndorsementView. It returns e and an error if s may conflict with an earlier one.
func (e endorsements) admit(s *statement) (endorsements, error) {
	added := endorsement{s.getPosition(), s.scope.CommitteeHash, s.vote.BlockHash}
	isSamePosition := func(known endorsement) bool { return known.position == added.position }
	switch {
	case s.vote.Kind != chain.Finalize:
		return e, fmt.Errorf("view %d has only endorsements, and no %s", s.vote.View, s.vote.Kind)
	case slices.Contains(e.Newest, added):
		return e, nil
	case slices.ContainsFunc(e.Newest, isSamePosition) || e.Floors.covers(added.position):
		return e, fmt.Errorf("height %d of incarnation %d: %w", added.Height, added.Incarnation, errEndorsed)
	}

	e.Newest = append(slices.Clip(e.Newest), added)
	if len(e.Newest) > maxEndorsementCount {
		e.Floors, e.Newest = e.Floors.add(e.Newest[0].position), e.Newest[1:]
	}
	return e, nil
}
