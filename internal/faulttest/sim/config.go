// Package sim runs the production replica in a deterministic, single-threaded simulation of the
// network, clocks and disks, and checks the protocol's invariants. Equal configurations give
// equal executions.
package sim

import (
	"cmp"
	"io"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/topology"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

// Config describes one execution. Times count from the genesis time, so round r is sampled at r * Period.
type Config struct {
	Seed uint64
	// Committees starts with the genesis committee. The others take effect through the Approve fault.
	Committees  []Committee
	Period      time.Duration
	EpochRounds uint64
	// Rounds is the least number of periods to run. The run continues until Liveness is decided.
	Rounds   uint64
	Liveness Liveness
	// Deadline is the time from a sample time until LivenessDeadlines requires the round. It defaults to Period.
	Deadline time.Duration
	// TimelyDelay is the largest one-way delay at which every healthy member's report must count. It defaults to 165 ms.
	TimelyDelay time.Duration

	// GetDelay returns the one-way delay between two nodes. Jitter is the largest random addition.
	GetDelay func(from, to int) time.Duration
	Jitter   time.Duration
	// BandwidthMbit caps each node's traffic in each direction; 0 is unlimited.
	BandwidthMbit float64
	// CodedRevealBits, if not 0, is the size per pair of a broadcast reveal that follows another on its connection.
	// The default is the uncoded size, which bounds that of every market.
	CodedRevealBits int
	// LossProbability is the chance that one transmission of a packet is lost. TCP repeats it after a timeout.
	LossProbability float64
	Costs           Costs
	// MaxClockOffset and MaxDriftPPM bound each node's constant clock error, in both directions.
	MaxClockOffset time.Duration
	MaxDriftPPM    int64
	// ClockOffsets, if not nil, replaces the random offsets. It is indexed by node.
	ClockOffsets []time.Duration

	// Byzantine nodes follow Plan for the whole run. The simulator fills in Plan.Colluders.
	Byzantine []int
	Plan      byzantine.Plan
	// Adversary, if not nil, controls the Byzantine nodes instead of Plan.
	Adversary Adversary
	// ForgeRoundTrip, if not nil, returns the round trip that a node measures to a Byzantine peer.
	ForgeRoundTrip func(node, peer int, actual time.Duration) time.Duration
	// Twins run as two unmodified replicas with one key. Each peer is connected to one of the two.
	Twins []int
	// MinJumpRounds, if not 0, is the lag from which a node takes the newest round first, and backfills the others.
	MinJumpRounds uint64
	// StopsRetired stops each node for good once it reports that it is retired.
	StopsRetired bool
	// CallsOperators restores rounds and accepts the loss of data after the last fault, if the quorum needs that.
	CallsOperators bool
	// AllowsLossAcrossHandovers lets a third forget a handover, which is safe only if a node that knows of it is reachable.
	AllowsLossAcrossHandovers bool
	// AllowsLossWithWrongClocks lets a third roll back beside clock steps, which is safe only if no member signs while its clock is behind.
	AllowsLossWithWrongClocks bool
	Faults                    []Fault

	// Intercept, if not nil, returns an additional delay for a packet, or Drop.
	Intercept func(packet Packet) time.Duration
	// Observe, if not nil, sees each output before the node performs it.
	Observe func(now time.Duration, node int, output *replica.Output)
	// WrapSigner, if not nil, returns the signer of a process that starts.
	WrapSigner func(node int, signer chain.Signer) chain.Signer
	// EditSample, if not nil, may change the prices that a node's sources return.
	EditSample func(node int, prices []chain.Price)
	// Trace, if not nil, receives one line per step of the execution.
	Trace io.Writer
}

// Drop is the result of Config.Intercept that discards a packet without a reconnection.
const Drop time.Duration = -1

// Committee describes a committee document.
type Committee struct {
	// Weights is indexed by node, and 0 for a node outside the committee. All committees have equal lengths.
	Weights   []uint64
	PairCount int
	// Previous is the index in Config.Committees of the committee that this one replaces.
	Previous int
}

// Liveness selects which rounds must publish.
type Liveness int

const (
	// LivenessDeadlines requires each round to publish on time, with prices, if faults have been within budget for a period.
	LivenessDeadlines Liveness = iota
	// LivenessProgress requires one new round after the last temporary fault, for periods that are too short for the link delays.
	LivenessProgress
	// LivenessNone requires nothing, for runs that end without a quorum.
	LivenessNone
)

// Costs are the times for which a node is busy. Inputs that arrive meanwhile form the next batch.
type Costs struct {
	Sync, Message, Sign, Verify, SignShare, VerifyClaim time.Duration
	// Packet is charged at both ends for the messages that one step sends to one peer.
	Packet time.Duration
}

// TypicalCosts approximates one server core with a solid-state disk.
var TypicalCosts = Costs{Sync: time.Millisecond, Message: 10 * time.Microsecond, Sign: 25 * time.Microsecond,
	Verify: 55 * time.Microsecond, SignShare: 200 * time.Microsecond, VerifyClaim: 1200 * time.Microsecond}

// NewUniformDelay returns a Config.GetDelay with one delay for all links.
func NewUniformDelay(delay time.Duration) func(from, to int) time.Duration {
	return func(int, int) time.Duration { return delay }
}

// NewConfig returns a healthy network over five regions, with members of weight 1 and 30 s rounds.
func NewConfig(memberCount int) Config {
	return Config{Committees: []Committee{NewCommittee(memberCount, ListNodes(0, memberCount))}, Period: 30 * time.Second,
		EpochRounds: 4, Rounds: 4, GetDelay: topology.WAN5.GetDelay, Costs: TypicalCosts}
}

// NewCommittee returns a committee of two pairs in which members, out of nodeCount nodes, have weight 1.
func NewCommittee(nodeCount int, members []int) Committee {
	weights := make([]uint64, nodeCount)
	for _, member := range members {
		weights[member] = 1
	}
	return Committee{Weights: weights, PairCount: 2}
}

// ListNodes returns the nodes from first up to, but excluding, end.
func ListNodes(first, end int) []int {
	nodes := make([]int, 0, end-first)
	for node := first; node < end; node++ {
		nodes = append(nodes, node)
	}
	return nodes
}

// GetSampleTime returns the scheduled end of round.
func (c *Config) GetSampleTime(round uint64) time.Duration { return time.Duration(round) * c.Period }

func (c *Config) getDeadline() time.Duration { return cmp.Or(c.Deadline, c.Period) }
