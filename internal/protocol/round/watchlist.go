package round

import (
	"maps"

	"github.com/pico-markets/oracle/chain"
)

// WatchRounds is how long a member stays on a watchlist, in published rounds.
const WatchRounds = 120

// Watchlist remembers members by key, so it survives a handover. It affects waiting only.
// It maps each key to the height at which it was last added.
type Watchlist map[chain.MemberKey]uint64

// Add lists members of committee at height.
func (w Watchlist) Add(committee *chain.Committee, members chain.Bitmap, height uint64) {
	for member := range members.All() {
		w[committee.Members[member].PublicKey] = height
	}
}

// Remove unlists members of committee.
func (w Watchlist) Remove(committee *chain.Committee, members chain.Bitmap) {
	maps.DeleteFunc(w, func(key chain.MemberKey, _ uint64) bool { return members.Has(committee.FindMember(key)) })
}

// Find returns the members of committee that are still listed at height, and forgets expired keys.
func (w Watchlist) Find(committee *chain.Committee, height uint64) chain.Bitmap {
	maps.DeleteFunc(w, func(_ chain.MemberKey, addedAt uint64) bool { return addedAt+2*WatchRounds < height })
	members := chain.NewBitmap(len(committee.Members))
	for key := range w {
		if member := committee.FindMember(key); member >= 0 {
			members.Set(member)
		}
	}
	return members
}
