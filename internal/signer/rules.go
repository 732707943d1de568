package signer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

const (
	// maxInstanceCount is three times the heights of the largest window, with room for restarts.
	maxInstanceCount = 64
	maxFloorCount    = 8
	// keptViewCount views below the highest stay open. A member finalizes at most 2 views back.
	keptViewCount = 4
	maxVoteCount  = 32
)

// position identifies one agreement. A restart has chain.RestartHeight.
type position struct {
	Incarnation uint64 `json:"incarnation"`
	Height      uint64 `json:"height"`
}

// getMinRound returns a lower bound of the round at p. Each round has two heights.
func (p position) getMinRound() uint64 { return max(p.Incarnation, p.Height/2+p.Height%2) }

func (p position) covers(other position) bool {
	return other.Incarnation <= p.Incarnation && other.Height <= p.Height
}

// floors is a set of positions, given by its highest ones in the order of their incarnations.
// A restart can truncate the chain, so a higher incarnation may have lower heights.
type floors []position

func (f floors) covers(at position) bool {
	return slices.ContainsFunc(f, func(floor position) bool { return floor.covers(at) })
}

// add returns at most maxFloorCount floors that cover f and at. It does not modify f.
func (f floors) add(at position) floors {
	if f.covers(at) {
		return f
	}
	f = append(slices.DeleteFunc(slices.Clone(f), at.covers), at)
	slices.SortFunc(f, func(first, second position) int { return cmp.Compare(first.Incarnation, second.Incarnation) })
	if len(f) > maxFloorCount {
		f[1].Height = f[0].Height
		return f[1:]
	}
	return f
}

// instance holds what the key has signed at one position.
type instance struct {
	position
	committeeHash chain.Hash
	commit        *chain.Commit
	// votes are those from minView on. The lower views are closed.
	votes   []chain.Vote
	minView uint32
}

// history decides whether a statement may be signed. It has a bounded size, and refuses whatever it has forgotten.
type history struct {
	// instances are in the order of their first signatures.
	instances []*instance
	// floors cover the instances that were dropped, and those of earlier processes.
	floors floors
}

// admit records s. It returns an error, and changes nothing, if s may conflict with an earlier statement.
func (h *history) admit(s *statement) (err error) {
	at := s.getPosition()
	index := slices.IndexFunc(h.instances, func(known *instance) bool {
		// Two committees can each have a restart in one round.
		return known.position == at && (at.Height != chain.RestartHeight || known.committeeHash == s.scope.CommitteeHash)
	})
	target := &instance{position: at, committeeHash: s.scope.CommitteeHash}
	if index >= 0 {
		target = h.instances[index]
	}

	switch {
	case index < 0 && h.floors.covers(at):
		err = fmt.Errorf("the key may have signed there before the signer's start, or before its last %d heights", maxInstanceCount)
	case target.committeeHash != s.scope.CommitteeHash:
		err = fmt.Errorf("the key has signed there for committee %s", target.committeeHash)
	case s.commit != nil:
		err = target.admitCommit(s.commit)
	default:
		err = target.admitVote(*s.vote)
	}
	if err != nil {
		return fmt.Errorf("height %d of incarnation %d: %w", at.Height, at.Incarnation, err)
	}
	if index < 0 {
		h.instances = append(h.instances, target)
	}
	if len(h.instances) > maxInstanceCount {
		h.floors = h.floors.add(h.instances[0].position)
		h.instances = slices.Delete(h.instances, 0, 1)
	}
	return nil
}

func (i *instance) admitCommit(commit *chain.Commit) error {
	if i.commit != nil && *i.commit != *commit {
		return fmt.Errorf("the key has signed another commit, for round %d", i.commit.Round)
	}
	i.commit = commit
	return nil
}

func (i *instance) admitVote(vote chain.Vote) error {
	switch {
	case slices.Contains(i.votes, vote):
		return nil
	case vote.View < i.minView:
		return fmt.Errorf("view %d is closed, the lowest open one is %d", vote.View, i.minView)
	case len(i.votes) == maxVoteCount:
		return fmt.Errorf("the open views have %d votes", maxVoteCount)
	}
	namesBlock := vote.Kind == chain.Notarize || vote.Kind == chain.Finalize
	for _, signed := range i.votes {
		isRepeated := signed.Kind == vote.Kind && signed.View == vote.View
		isSuperseded := signed.Kind == chain.Notarize && signed.View > vote.View && namesBlock
		if isRepeated || isSuperseded || signed.ConflictsWith(vote) {
			return fmt.Errorf("%s in view %d conflicts with the signed %s in view %d", vote.Kind, vote.View, signed.Kind, signed.View)
		}
	}

	i.minView = max(i.minView, vote.View-min(vote.View, keptViewCount))
	i.votes = append(slices.DeleteFunc(i.votes, func(signed chain.Vote) bool { return signed.View < i.minView }), vote)
	return nil
}
