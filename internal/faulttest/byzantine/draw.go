package byzantine

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const noTimer = time.Duration(math.MaxInt64)

// Within each group the behaviors conflict, so one is drawn per round.
var (
	entryBehaviors  = []Behavior{Skew, Extreme, Abstain, CopyPrevious, CopyCommit, LateCommit, BadReveal, WithholdReveal}
	voteBehaviors   = []Behavior{Equivocate, BadSignature}
	leaderBehaviors = []Behavior{SilentLeader, SlowLeader, Censor, Equivocate, WithholdCertificates}
)

func (m *machine) hasBehavior(behavior Behavior) bool {
	return slices.Contains(m.plan.Behaviors, behavior)
}

func (m *machine) isColluder(key chain.MemberKey) bool {
	return key == m.key || slices.Contains(m.plan.Colluders, key)
}

// drawShared returns a pseudorandom function of values that is equal on all colluders and across restarts.
func (m *machine) drawShared(values ...uint64) uint64 {
	state := m.config.Seed
	for _, value := range values {
		state = rand.NewPCG(state, value).Uint64()
	}
	return state
}

func getKeyPrefix(key chain.MemberKey) uint64 { return binary.BigEndian.Uint64(key[:]) }

// getFaction returns 0 at every second round, where all colluders act alike, and otherwise a value
// of the member's own. The second kind covers many behaviors within few rounds.
func (m *machine) getFaction(height uint64) uint64 {
	if (height+1)/2%2 == m.config.Seed%2 {
		return 0
	}
	return getKeyPrefix(m.key)
}

// drawBehavior returns the planned behavior of group for round r, or "" if none is planned.
func (m *machine) drawBehavior(r *round, group []Behavior) Behavior {
	var planned []Behavior
	for _, behavior := range group {
		if m.hasBehavior(behavior) {
			planned = append(planned, behavior)
		}
	}
	if len(planned) == 0 {
		return ""
	}
	// A rotation gives every behavior its turn. Each cycle of each group starts at a random offset,
	// or a behavior would always meet the same ones of the other groups.
	height, count := r.tip.SealHeight(), uint64(len(planned))
	turn := height / 4
	return planned[(m.drawShared(m.getFaction(height), uint64(len(group)), turn/count)%count+turn)%count]
}

// splitPeers divides the honest peers into two halves that last for one height. Colluders are in the first.
func (m *machine) splitPeers(peers []chain.MemberKey, height uint64) (first, second []chain.MemberKey) {
	for _, peer := range peers {
		if m.isColluder(peer) || m.drawShared(m.getFaction(height), height, getKeyPrefix(peer))%2 == 0 {
			first = append(first, peer)
		} else {
			second = append(second, peer)
		}
	}
	return first, second
}

// selectPeers returns a new slice, because envelopes share their recipients.
func selectPeers(peers []chain.MemberKey, isSelected func(chain.MemberKey) bool) []chain.MemberKey {
	return slices.DeleteFunc(slices.Clone(peers), func(peer chain.MemberKey) bool { return !isSelected(peer) })
}
