// Package byzantine turns the real replica into a faulty member by rewriting its inputs and
// outputs. Like the replica it is pure: it has no goroutine, socket, file or clock. The simulator
// and oracle-lab link it; cmd/oracle does not.
package byzantine

import (
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

// Behavior is one deviation from the protocol, under its name in scenario files.
type Behavior string

// The behaviors. SilentLeader, SlowLeader and Censor also send the member's entry late and to only
// some peers, because no view has a leader until view 0 fails.
// Equivocate, Censor, ForgeSync, SilentLeader and BadSignature also apply to the messages of a restart.
const (
	// Skew reports the true price shifted by Plan.SkewBps.
	Skew Behavior = "skew"
	// Extreme reports the largest or the smallest encodable price.
	Extreme Behavior = "extreme"
	// Abstain reports no price for any pair.
	Abstain Behavior = "abstain"
	// CopyPrevious reports the last published prices.
	CopyPrevious Behavior = "copy_previous"
	// CopyCommit signs an honest member's digest, and then replays that member's reveal.
	CopyCommit Behavior = "copy_commit"
	// LateCommit waits for an honest reveal, and then commits to a copy of it.
	LateCommit Behavior = "late_commit"
	// BadReveal reveals a report other than the committed one.
	BadReveal Behavior = "bad_reveal"
	// WithholdReveal commits and does not reveal.
	WithholdReveal Behavior = "withhold_reveal"
	// SelectiveSend sends messages to a subset of the peers. It also claims to be an aggregator,
	// and forwards no certificate of view 0.
	SelectiveSend Behavior = "selective_send"
	// Equivocate sends conflicting commits, proposals and votes.
	Equivocate Behavior = "equivocate"
	// SilentLeader never proposes.
	SilentLeader Behavior = "silent_leader"
	// SlowLeader proposes as late as lets it keep the role.
	SlowLeader Behavior = "slow_leader"
	// Censor proposes blocks that omit honest entries, and votes for those of its colluders.
	// It serves no entries of other members.
	Censor Behavior = "censor"
	// WithholdCertificates completes notarizations of seals among the colluders, and shows the newest to some members only.
	WithholdCertificates Behavior = "withhold_certificates"
	// BadSignature sends commits, votes and certificates that do not verify.
	BadSignature Behavior = "bad_signature"
	// ForgeClock sends false ticks, wall times, commit rounds and sampling times, and requests needless restarts.
	ForgeClock Behavior = "lie_clock"
	// ForgeSync claims false heights, fences and ballots, and serves forged rounds.
	ForgeSync Behavior = "lie_sync"
	// Flood sends valid, replayed and malformed messages at Plan.FloodRate.
	Flood Behavior = "flood"
	// NonMember sends commits, reveals and votes while the node is outside the committee.
	NonMember Behavior = "non_member"
)

// Behaviors lists every behavior.
var Behaviors = []Behavior{Skew, Extreme, Abstain, CopyPrevious, CopyCommit, LateCommit, BadReveal, WithholdReveal,
	SelectiveSend, Equivocate, SilentLeader, SlowLeader, Censor, BadSignature, ForgeClock, ForgeSync, Flood, NonMember,
	WithholdCertificates}

// ParseBehavior returns the behavior with the given name.
func ParseBehavior(name string) (Behavior, error) {
	if !slices.Contains(Behaviors, Behavior(name)) {
		return "", fmt.Errorf("behavior is %.40q, expected one of %v", name, Behaviors)
	}
	return Behavior(name), nil
}

// DefaultFloodRate is the flood rate of a plan that sets none.
const DefaultFloodRate = 1000

// Plan is what the faulty members do at one time. The zero value is honest.
type Plan struct {
	// Behaviors all apply. Of those that conflict, one is drawn per round.
	Behaviors []Behavior
	// SkewBps is the shift of Skew in basis points, above -10000.
	SkewBps float64
	// FloodRate is the number of messages per second that one member floods, over all peers.
	FloodRate int
	// Colluders are the keys of all faulty members. They support each other's proposals.
	Colluders []chain.MemberKey
}

// Config configures one faulty member.
type Config struct {
	// Seed must be equal on all colluders: they coordinate by making the same draws.
	Seed uint64
	// GetPlan returns the plan in force. It is called once per Advance.
	GetPlan func(now replica.Instant) Plan
	// GetTruePrices returns the prices that Skew shifts. If nil, the member's own sample is shifted.
	GetTruePrices func(pairs []string) []chain.Price
	// CountFiring is called each time that a behavior changes what the member sends.
	CountFiring func(behavior Behavior)
}
