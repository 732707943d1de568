// Package absence tallies the notices in which members list whose commits they do not await at one seal height.
// It sees no clock. Its two thresholds let a member close its set without those commits, and still vote for a later seal.
package absence

import "github.com/pico-markets/oracle/chain"

// Tally holds the union of each sender's notices. Callers modify none of its bitmaps.
type Tally struct {
	// Listed members are in any notice.
	Listed chain.Bitmap
	// Waived members are listed by W/3 or more, so by a timely honest member. A seal need not have their commits.
	// An honest member repeats them in its own notice.
	Waived chain.Bitmap
	// Absent members are listed by a quorum. Every honest member then waives them within one delay, and finds them absent within two.
	Absent chain.Bitmap

	committee *chain.Committee
	// notices is indexed by sender, and weights by listed member.
	notices []chain.Bitmap
	weights []uint64
}

// NewTally returns a tally without notices.
func NewTally(committee *chain.Committee) *Tally {
	count := len(committee.Members)
	return &Tally{
		Listed: chain.NewBitmap(count), Waived: chain.NewBitmap(count), Absent: chain.NewBitmap(count),
		committee: committee, notices: make([]chain.Bitmap, count), weights: make([]uint64, count),
	}
}

// Add counts sender's weight once for each of members, and reports whether that bitmap is well formed.
func (t *Tally) Add(sender int, members chain.Bitmap) (isWellFormed bool) {
	if !members.Fits(len(t.weights)) {
		return false
	}
	previous := t.GetNotice(sender)
	t.notices[sender] = previous.Union(members)

	for member := range members.Subtract(previous).All() {
		t.Listed.Set(member)
		t.weights[member] += t.committee.Members[sender].Weight
		if t.committee.ReachesThird(t.weights[member]) {
			t.Waived.Set(member)
		}
		if t.committee.IsQuorum(t.weights[member]) {
			t.Absent.Set(member)
		}
	}
	return true
}

// GetNotice returns the members that sender has listed.
func (t *Tally) GetNotice(sender int) chain.Bitmap {
	if t.notices[sender] == nil {
		return chain.NewBitmap(len(t.weights))
	}
	return t.notices[sender]
}
