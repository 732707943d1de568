package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

// Invariant names a checked property.
type Invariant string

// The invariants. docs/internals/simulation.md states how each is checked.
const (
	InvariantAgreement    Invariant = "agreement"
	InvariantValidity     Invariant = "validity"
	InvariantEligibility  Invariant = "eligibility"
	InvariantSecrecy      Invariant = "secrecy"
	InvariantInclusion    Invariant = "inclusion"
	InvariantDurability   Invariant = "durability"
	InvariantOrder        Invariant = "order"
	InvariantDeadline     Invariant = "deadline"
	InvariantProgress     Invariant = "progress"
	InvariantPartition    Invariant = "partition"
	InvariantFreshness    Invariant = "freshness"
	InvariantRecovery     Invariant = "recovery"
	InvariantBoundedWork  Invariant = "bounded_work"
	InvariantEquivocation Invariant = "equivocation"
	InvariantRobustness   Invariant = "robustness"
)

// Violation is the first broken invariant of a run.
type Violation struct {
	Invariant Invariant
	At        time.Duration
	Detail    string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s violated at %v: %s", v.Invariant, v.At, v.Detail)
}

// Result describes a finished run.
type Result struct {
	// Violation is nil if every invariant held.
	Violation  *Violation
	Genesis    *chain.Genesis
	Committees []*chain.Committee
	// Rounds is the chain of the highest decision, with the bases of its restarts. Orphans are the certified rounds that it has dropped.
	Rounds, Orphans []RoundResult
	Restarts        []RestartResult
	// Nodes is indexed by node id.
	Nodes []NodeResult
	// StableAt is the time at which the last temporary fault ended.
	StableAt time.Duration
	EndedAt  time.Duration
	// Events counts the honest nodes' events by kind, or by "kind detail" if they have a detail.
	Events  map[string]int
	Firings map[byzantine.Behavior]int

	EventCount, CrashCount, DiskFaultCount, EvidenceCount, TruncationCount, JumpCount, UnprovenJumpCount int
	// CheckedRoundCount counts the checks of a round's deadline.
	CheckedRoundCount int
	// Peaks shows how close the honest nodes came to a limit.
	Peaks map[string]int
	// Digest covers the time, sender and size of every message.
	Digest uint64
}

// RoundResult is a round as its first publisher stored it.
type RoundResult struct {
	Round      *chain.Round
	Transcript *chain.Transcript
	// SampledAt is the median time at which the counted honest members sampled.
	SampledAt time.Duration
	// StoredAt is the time at which each honest node first served it.
	StoredAt map[int]time.Duration
	// SealView is the view that finalized the seal.
	SealView uint32

	encodedTranscript []byte
}

// RestartResult is a decided restart.
type RestartResult struct {
	Incarnation, BaseRound uint64
	DecidedAt              time.Duration
}

// NodeResult is a node's state at the end, and its totals.
type NodeResult struct {
	// Status is zero if the node is down.
	Status                     replica.Status
	SentBytes, SentPacketCount int
	// CPUTime is the sum of Config.Costs, without Sync.
	CPUTime time.Duration
}

func newResult() *Result {
	return &Result{Peaks: map[string]int{}, Events: map[string]int{}, Firings: map[byzantine.Behavior]int{}}
}

// FindRound returns the certified round with the given number, or nil.
func (r *Result) FindRound(round uint64) *RoundResult {
	index := slices.IndexFunc(r.Rounds, func(published RoundResult) bool { return published.Round.Header.Round == round })
	if index < 0 || !r.Rounds[index].Round.IsCertified() {
		return nil
	}
	return &r.Rounds[index]
}

// CountSkippedRounds returns the number of rounds that a header of the chain proves to have no value.
func (r *Result) CountSkippedRounds() (count int) {
	for _, published := range r.Rounds {
		header := &published.Round.Header
		count += int(header.Round - max(header.PreviousRound+1, header.Incarnation))
	}
	return count
}

// CountUnknownRounds returns the number of rounds up to the newest one that are neither certified nor skipped.
func (r *Result) CountUnknownRounds() (count int) {
	for _, published := range r.Rounds {
		header := &published.Round.Header
		count += int(max(header.PreviousRound+1, header.Incarnation) - header.PreviousRound - 1)
		if !published.Round.IsCertified() {
			count++
		}
	}
	return count
}

func (s *simulation) recordEvents(n *node, output *replica.Output) {
	for _, event := range output.Events {
		if s.config.Trace != nil {
			s.tracef(n, "%s %s, height %d, round %d", event.Kind, event.Detail, event.Height, event.Round)
		}
		if name := string(event.Kind); !n.isByzantine {
			if event.Detail != "" {
				name += " " + event.Detail
			}
			s.result.Events[name]++
		}
	}
}

func (s *simulation) summarizeNodes() {
	for _, n := range s.nodes[:s.idCount] {
		summary := NodeResult{SentBytes: n.sentBytes, SentPacketCount: n.sentPacketCount, CPUTime: n.cpuTime}
		if n.machine != nil && s.result.Violation == nil {
			summary.Status = n.machine.Status()
		}
		s.result.Nodes = append(s.result.Nodes, summary)
	}
}

// HasNoPrice reports whether a pair of the round has no price.
func (r *RoundResult) HasNoPrice() bool {
	return slices.ContainsFunc(r.Round.Results, func(result chain.Result) bool { return !result.IsPriced() })
}

// listCounts returns what the run exercised, by name.
func (r *Result) listCounts() map[string]int {
	counts := map[string]int{"simulator events": r.EventCount, "crashes": r.CrashCount,
		"crashes with a disk fault": r.DiskFaultCount, "evidence": r.EvidenceCount, "rounds": len(r.Rounds),
		"checks of a deadline": r.CheckedRoundCount, "rounds unknown": r.CountUnknownRounds(), "rounds skipped": r.CountSkippedRounds(),
		"restarts": len(r.Restarts), "orphans": len(r.Orphans), "truncations": r.TruncationCount, "jumps": r.JumpCount}
	for _, published := range r.Rounds {
		header := &published.Round.Header
		if !published.Round.IsCertified() {
			counts["bases without a certificate"]++
		}
		counts["rounds decided after view 0"] += int(min(1, published.SealView+published.Round.Certificate.View))
		if header.IsHandover() {
			counts["rounds with a handover"]++
		}
		if published.HasNoPrice() {
			counts["rounds with a no_price"]++
		}
	}
	for behavior, count := range r.Firings {
		counts["behavior "+string(behavior)] = count
	}
	for name, count := range r.Events {
		counts["event "+name] = count
	}
	return counts
}
