package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/topology"
	"github.com/pico-markets/oracle/internal/protocol/signing"
)

// Forever is the end of a fault without a duration. It leaves room for adding margins.
const Forever = time.Duration(math.MaxInt64 / 2)

// Plan is a scenario with every repeat expanded and every selector resolved. It is a pure function
// of Text, so each process and each host derives the same one. Its times count from the genesis time.
type Plan struct {
	*Scenario
	Text string
	// Committees are the genesis committee and the result of each rotation, in order.
	Committees []*Committee
	// Occurrences are ordered by start.
	Occurrences []*Occurrence

	listedWeights []uint64
	nextStandby   int
}

// Committee is a planned committee.
type Committee struct {
	// Members are node IDs by member index.
	Members []int
	// Weights are by node ID, and 0 for other nodes.
	Weights     []uint64
	TotalWeight uint64
	// FirstRound assumes that the first round after the approvals publishes.
	FirstRound int
}

// Occurrence is one repetition of a fault.
type Occurrence struct {
	*Fault
	// Index is the position in Plan.Occurrences, and FaultIndex that in the file.
	Index, FaultIndex int
	// StartRound is Fault.Round plus the repeats so far.
	StartRound int
	// Start and End are nominal for a fault with After.
	Start, End time.Duration
	// Nodes are the selected node IDs in increasing order; for a partition, those of its sides and bridge.
	Nodes []int
	// SideOf holds each node's side of a partition, or -1 for a bridge.
	SideOf []int
	// Offsets holds the clock step of each selected node.
	Offsets map[int]time.Duration
	// CommitteeIndex is the position of a rotation's result in Plan.Committees.
	CommitteeIndex int
}

// IsActive reports whether the occurrence is scheduled to be in force at time at.
func (o *Occurrence) IsActive(at time.Duration) bool { return o.Start <= at && at < o.End }

// Selects reports whether node is one of o.Nodes.
func (o *Occurrence) Selects(node int) bool {
	_, found := slices.BinarySearch(o.Nodes, node)
	return found
}

// Blocks reports whether a partition stops the traffic from one node to another.
func (o *Occurrence) Blocks(from, to int) bool {
	if o.Kind != Partition {
		return false
	}
	fromSide, toSide := o.SideOf[from], o.SideOf[to]
	return min(fromSide, toSide) >= 0 && (fromSide < toSide || fromSide > toSide && !o.OneWay)
}

// GetSampleTime returns the scheduled sample time of round.
func (s *Scenario) GetSampleTime(round int) time.Duration {
	return time.Duration(round) * s.Network.Period.Duration
}

// FilterOccurrences returns the occurrences of the given kinds.
func (p *Plan) FilterOccurrences(kinds ...string) []*Occurrence {
	return slices.DeleteFunc(slices.Clone(p.Occurrences), func(o *Occurrence) bool { return !slices.Contains(kinds, o.Kind) })
}

// SumClockOffsets returns how far the given clock_skew occurrences put node's wall clock ahead at time at.
func SumClockOffsets(occurrences []*Occurrence, node int, at time.Duration) (offset time.Duration) {
	for _, o := range occurrences {
		if o.IsActive(at) {
			offset += o.Offsets[node]
		}
	}
	return offset
}

// GetEnd returns the deadline of the last round, on the slowest clock if that is at most a minute behind.
func (p *Plan) GetEnd() time.Duration {
	deadline, skews := p.GetSampleTime(p.Rounds)+p.Network.GetDeadline(), p.FilterOccurrences(ClockSkew)
	var lag time.Duration
	for node := range p.ValidatorCount() {
		lag = max(lag, -SumClockOffsets(skews, node, deadline))
	}
	if len(skews) > 0 {
		deadline = max(deadline, p.GetSampleTime(p.Rounds)+chain.MinDeadline)
	}
	return deadline + min(lag, time.Minute)
}

func newPlan(s *Scenario, text string) (*Plan, error) {
	weights, err := s.Network.resolveWeights()
	if err != nil {
		return nil, err
	}
	p := &Plan{Scenario: s, Text: text, listedWeights: weights, nextStandby: s.Network.Validators}
	genesis := &Committee{Weights: make([]uint64, s.NodeCount()), FirstRound: 1}
	for id := range s.Network.Validators {
		genesis.Members, genesis.Weights[id] = append(genesis.Members, id), weights[id]
	}
	if err := p.addCommittee(genesis); err != nil {
		return nil, fmt.Errorf("network.weights: %w", err)
	}
	if err := p.expandRepeats(); err != nil {
		return nil, err
	}
	for index, o := range p.Occurrences {
		o.Index = index
		if err := p.resolveSelectors(o); err != nil {
			return nil, fmt.Errorf("fault[%d] in round %d: %w", o.FaultIndex, o.StartRound, err)
		}
	}
	if err := p.validateMarket(); err != nil {
		return nil, err
	}
	return p, nil
}

func (p *Plan) addCommittee(committee *Committee) error {
	for _, weight := range committee.Weights {
		if committee.TotalWeight += weight; committee.TotalWeight > chain.MaxTotalWeight {
			return fmt.Errorf("total weight exceeds %d", chain.MaxTotalWeight)
		}
	}
	if heaviest := slices.Max(committee.Weights); 3*heaviest >= committee.TotalWeight {
		return fmt.Errorf("validator %d has weight %d of %d, expected less than a third", slices.Index(committee.Weights, heaviest),
			heaviest, committee.TotalWeight)
	}
	p.Committees = append(p.Committees, committee)
	return nil
}

func (p *Plan) expandRepeats() error {
	end := p.GetSampleTime(p.Rounds + 1)
	for index := range p.Faults {
		fault := &p.Faults[index]
		if start := p.GetSampleTime(fault.Round) + fault.Offset.Duration; start >= end {
			return fmt.Errorf("fault[%d]: offset %s starts the fault after the end of the run", index, fault.Offset)
		}
		random := rand.New(rand.NewPCG(uint64(p.Seed), uint64(index)<<32))
		for round := fault.Round; round <= min(fault.LastRound, p.Rounds); round += cmp.Or(fault.RepeatRounds, maxRounds) {
			o := &Occurrence{Fault: fault.drawTimes(random), FaultIndex: index, StartRound: round, End: Forever}
			o.Start = p.GetSampleTime(round) + o.Offset.Duration
			if o.Duration.Duration > 0 {
				o.End = o.Start + min(o.Duration.Duration, Forever/2)
			}
			if o.Start < end {
				p.Occurrences = append(p.Occurrences, o)
			}
		}
	}
	// Among faults with one start, those with exclude_faulty select last.
	getRank := func(o *Occurrence) int {
		if o.Select != nil && o.Select.ExcludeFaulty || slices.ContainsFunc(o.Sides, func(s Selector) bool { return s.ExcludeFaulty }) {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(p.Occurrences, func(a, b *Occurrence) int { return cmp.Or(cmp.Compare(a.Start, b.Start), getRank(a)-getRank(b)) })
	return nil
}

func (p *Plan) resolveSelectors(o *Occurrence) (err error) {
	c := selection{plan: p, faulty: map[int]bool{},
		random: rand.New(rand.NewPCG(uint64(p.Seed), uint64(o.FaultIndex)<<32|uint64(o.StartRound)))}
	for _, committee := range p.Committees {
		if committee.FirstRound <= o.StartRound || o.Kind == Rotate {
			c.committee = committee
		}
	}
	for _, earlier := range p.Occurrences[:o.Index] {
		if earlier.IsActive(o.Start) && earlier.Kind != ClockSkew {
			for _, node := range earlier.Nodes {
				c.faulty[node] = true
			}
		}
	}
	if o.Select != nil {
		if o.Nodes, err = c.selectNodes("select", o.Select); err != nil {
			return err
		}
	}
	switch o.Kind {
	case Partition:
		if o.Sides != nil {
			return resolveSides(o, c)
		}
	case Rotate:
		return p.planRotation(o, c.committee)
	case ClockSkew:
		o.Offsets = map[int]time.Duration{}
		for _, node := range o.Nodes {
			o.Offsets[node] = o.Min.Duration + time.Duration(c.random.Int64N(int64(o.Max.Duration-o.Min.Duration)+1))
		}
	case Crash, Pause:
		if o.After != "" && p.IsGateway(slices.Max(o.Nodes)) {
			return fmt.Errorf("select: a gateway sends no %s, so after never triggers", o.After)
		}
	case Byzantine:
		if p.IsGateway(slices.Max(o.Nodes)) && !slices.Contains(o.Behaviors, ForgeAPI) {
			return fmt.Errorf("select: the only behavior of a gateway is %s", ForgeAPI)
		}
	}
	return nil
}

func resolveSides(o *Occurrence, c selection) (err error) {
	var bridge []int
	if o.Bridge != nil {
		if bridge, err = c.selectNodes("bridge", o.Bridge); err != nil {
			return err
		}
	}
	c.taken, o.SideOf = map[int]bool{}, slices.Repeat([]int{len(o.Sides)}, c.plan.NodeCount())
	for side := range o.Sides {
		nodes, err := c.selectNodes(fmt.Sprintf("sides[%d]", side), &o.Sides[side])
		if err != nil {
			return err
		}
		for _, node := range nodes {
			c.taken[node], o.SideOf[node] = true, side
		}
	}
	for _, node := range bridge {
		o.SideOf[node] = -1
	}
	usedSides := map[int]bool{}
	for node, side := range o.SideOf {
		if side < len(o.Sides) {
			o.Nodes = append(o.Nodes, node)
		}
		if side >= 0 {
			usedSides[side] = true
		}
	}
	if len(usedSides) < 2 {
		return fmt.Errorf("sides: the nodes outside the bridge are on %d side, expected at least 2", len(usedSides))
	}
	return nil
}

func (p *Plan) planRotation(o *Occurrence, current *Committee) error {
	if o.Select.IDs == nil && o.Select.Gateways == nil {
		o.Nodes = slices.DeleteFunc(o.Nodes, func(node int) bool { return current.Weights[node] == 0 })
	}
	if len(o.Nodes) == 0 || len(o.Nodes) > p.ValidatorCount()-p.nextStandby {
		return fmt.Errorf("select: replaces %d members, and %d of network.standby_validators are unused", len(o.Nodes),
			p.ValidatorCount()-p.nextStandby)
	}
	schedule := chain.Genesis{PeriodMs: p.Network.Period.Milliseconds(), EpochRounds: uint64(p.Network.EpochRounds)}
	approvalRound := max(current.FirstRound, int(o.Start/p.Network.Period.Duration)+1)
	for !signing.IsSchedulingRound(&schedule, uint64(approvalRound)) {
		approvalRound++
	}
	next := &Committee{Members: slices.Clone(current.Members), Weights: slices.Clone(current.Weights),
		FirstRound: int(schedule.ActivationRound(uint64(approvalRound)))}
	for _, node := range o.Nodes {
		index := slices.Index(current.Members, node)
		if index < 0 {
			return fmt.Errorf("select: node %d is not a member", node)
		}
		next.Members[index] = p.nextStandby
		next.Weights[node], next.Weights[p.nextStandby] = 0, cmp.Or(p.listedWeights[p.nextStandby], current.Weights[node])
		p.nextStandby++
	}
	o.CommitteeIndex = len(p.Committees)
	return p.addCommittee(next)
}

// validateUpgrade refuses what needs the lab's hooks while the nodes run an old release, which has none.
func (p *Plan) validateUpgrade() error {
	upgrades := p.FilterOccurrences(Upgrade)
	switch {
	case len(upgrades) == 0:
		return nil
	case len(upgrades) > 1:
		return fmt.Errorf("the scenario has %d upgrades, expected at most 1", len(upgrades))
	case p.Network.Topology != topology.LAN.Name || p.Network.LossPercent+p.Network.BandwidthMbit > 0:
		return errors.New("an upgrade needs network.topology lan, without loss_percent or bandwidth_mbit")
	}
	for _, o := range p.FilterOccurrences(Crash, Pause, Partition, Link, ClockSkew, Byzantine, Rotate) {
		if o.Start < upgrades[0].End {
			return fmt.Errorf("fault[%d] (%s) starts before the upgrade ends, which only a fault of the market may", o.FaultIndex, o.Kind)
		}
	}
	return nil
}
