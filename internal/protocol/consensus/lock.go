package consensus

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// lock is the block for which this member has cast finalize, while one of those votes may have decided the height.
type lock struct {
	blockHash chain.Hash
	// views has the view of each such vote, and is never empty.
	views []uint32
}

// addLock accepts finalize votes in any order, as a log of protocol 1 can hold them.
func (i *Instance) addLock(vote chain.Vote) {
	switch {
	case i.lock != nil && i.lock.blockHash == vote.BlockHash:
		i.lock.views = append(i.lock.views, vote.View)
	case i.lock == nil || vote.View > slices.Max(i.lock.views):
		i.lock = &lock{blockHash: vote.BlockHash, views: []uint32{vote.View}}
	}
	i.releaseLock()
}

// releaseLock drops each finalize vote that is proven not to have decided the height, and the lock with the last one.
func (i *Instance) releaseLock() {
	if i.lock == nil {
		return
	}

	// A view with a finalization has no nullification, and no other block is notarized after it.
	otherBlockView := i.findLastNotarizedView(i.lock.blockHash)
	i.lock.views = slices.DeleteFunc(i.lock.views, func(view uint32) bool { return i.IsNullified(view) || view < otherBlockView })
	if len(i.lock.views) == 0 {
		i.lock = nil
	}
}

// findLastNotarizedView returns the highest view with a notarization of another block than excludedHash, or 0.
func (i *Instance) findLastNotarizedView(excludedHash chain.Hash) (lastView uint32) {
	for blockHash, view := range i.notarizedViews {
		if blockHash != excludedHash {
			lastView = max(lastView, view)
		}
	}
	return lastView
}
