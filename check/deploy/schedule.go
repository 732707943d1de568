package deploy

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
)

// The random mix, in seconds from the genesis time.
const mixBegin, mixEnd = 750, 900

type scheduler struct {
	hosts  []Host
	random *rand.Rand
	faults []Fault
}

// buildSchedule returns the faults of a check. Most span a multiple of 30 s, so that they hit a round of that period.
func buildSchedule(hosts []Host, seed uint64) []Fault {
	s := &scheduler{hosts: hosts, random: rand.New(rand.NewPCG(seed, 0))}
	s.addSingleFaults()
	s.addByzantineInterval()
	s.addRecoveryFaults()
	s.addRandomMix()
	s.addFinalFaults()
	slices.SortStableFunc(s.faults, func(a, b Fault) int { return cmp.Compare(a.BeginMs, b.BeginMs) })
	return s.faults
}

func (s *scheduler) addSingleFaults() {
	s.add(Outsider, 25, 50, s.selectRole(Standby)[:1])
	s.add(Pause, 58, 70, s.limitWeight(s.selectRole(Validator), 0.3))
	s.add(PowerLoss, 80, 100, s.selectRegions(3, 4))
	ahead := s.limitWeight(s.selectRole(Validator), 0.25)
	s.add(ClockAhead, 113, 155, ahead)
	s.add(ClockBehind, 113, 155, s.limitWeight(exclude(s.selectRole(Validator), ahead), 0.25))
	s.add(SlowDisk, 162, 184, s.selectRegions(2))
	s.add(FullDisk, 196, 215, s.limitWeight(s.selectRole(Validator), 0.25))
	s.add(PacketLoss, 222, 246, s.selectAll())
	s.add(OneWayPartition, 252, 274, s.selectRegions(1))
	s.add(Partition, 284, 304, s.selectRegions(0))
	// No side has a quorum, for long enough that a value of the 30 s period becomes stale.
	s.add(Partition, 316, 380, s.selectRegions(0, 1))
}

// addByzantineInterval overlaps Byzantine members with lost disks, frozen vendors and the handover at either period.
// The faulty weight stays below a third, so every round is due.
func (s *scheduler) addByzantineInterval() {
	// The heaviest members of a region aggregate its votes, and win most lotteries.
	heavy := []int{1, 3, 4}
	byzantine := s.limitWeight(slices.Concat(heavy, exclude(s.selectPermanentMembers(), heavy)), 0.25)
	s.add(Byzantine, 395, 545, byzantine)
	s.add(VendorFreeze, 385, 545, nil)
	s.add(PriceJump, 415, 415, nil)
	s.add(Rotation, 400, 470, s.selectRole(Validator))
	honest := slices.Sorted(slices.Values(exclude(s.selectPermanentMembers(), byzantine)))
	replaced := honest[len(honest)-2:]
	s.add(Replacement, 398, 438, replaced[:1])
	s.add(Replacement, 475, 515, replaced[1:])
	for _, begin := range []int{403, 500} {
		wiped := s.limitWeight(exclude(s.selectPermanentMembers(), slices.Concat(byzantine, replaced)), 0.06)
		s.add(Wipe, begin, begin+5, append(wiped, s.selectRole(Gateway)[0]))
	}
}

func (s *scheduler) addRecoveryFaults() {
	s.add(VendorOutage, 556, 574, nil)
	s.add(Damage, 580, 582, append(s.limitWeight(s.selectPermanentMembers(), 0.1), s.selectRole(Gateway)[0]))
	s.add(Pause, 598, 610, s.limitWeight(s.selectNewCommittee(), 0.5))
	// The count is coprime with RegionCount, so each batch of the rolling restart spans the regions.
	const batchCount = 11
	for batch := range batchCount {
		s.add(Restart, 620+6*batch, 621+6*batch, s.selectHosts(func(index int) bool { return index%batchCount == batch }))
	}
	s.add(Probe, 690, 704, s.limitWeight(s.selectPermanentMembers(), 0.2))
	s.add(PowerLoss, 705, 725, s.selectAll())
}

// addRandomMix runs a sequence each of link, region and process faults at the same time.
func (s *scheduler) addRandomMix() {
	selectRegion := func() []int { return s.selectRegions(s.random.IntN(RegionCount)) }
	s.addRandomSequence([]Kind{PacketLoss, Reordering, Duplication}, 4, s.selectAll)
	s.addRandomSequence([]Kind{PowerLoss, Partition, OneWayPartition, SlowLink}, 12, selectRegion)
	s.addRandomSequence([]Kind{Pause, Crash}, 6, func() []int { return s.limitWeight(s.selectNewCommittee(), 0.1) })
}

// addFinalFaults ends with the step of a quorum's clocks, which outlasts the load: a step back would halt the chain.
func (s *scheduler) addFinalFaults() {
	probed := s.limitWeight(s.selectPermanentMembers(), 0.4)
	s.add(TrustProbe, 907, 925, probed)
	s.add(SlowSubscriber, 926, 956, probed)
	s.add(Overload, 959, 974, probed)
	// The step passes a sample time of the 30 s period, and lies between two rounds of the 3 s period.
	s.add(ClockAhead, 976, 1200, s.limitWeight(s.selectNewCommittee(), 0.7))
}

// addRandomSequence cycles through kinds in a random order, so that each of them occurs.
func (s *scheduler) addRandomSequence(kinds []Kind, minGapSeconds int, selectHosts func() []int) {
	order := s.random.Perm(len(kinds))
	for count, begin := 0, mixBegin+s.random.IntN(minGapSeconds); begin < mixEnd-5; count++ {
		kind, end := kinds[order[count%len(kinds)]], min(mixEnd, begin+10+s.random.IntN(10))
		s.add(kind, begin, end, selectHosts())
		begin = end + minGapSeconds + s.random.IntN(minGapSeconds)
	}
}

func (s *scheduler) add(kind Kind, beginSeconds, endSeconds int, hosts []int) {
	s.faults = append(s.faults, Fault{
		Name: fmt.Sprintf("%s@%d", kind, beginSeconds), Kind: kind,
		BeginMs: 1000 * int64(beginSeconds), EndMs: 1000 * int64(endSeconds), Hosts: slices.Sorted(slices.Values(hosts)),
	})
}

// selectHosts returns the matching host indexes in a random order.
func (s *scheduler) selectHosts(matches func(index int) bool) []int {
	return slices.DeleteFunc(s.random.Perm(len(s.hosts)), func(index int) bool { return !matches(index) })
}

func (s *scheduler) selectAll() []int { return s.random.Perm(len(s.hosts)) }

func (s *scheduler) selectRole(role Role) []int {
	return s.selectHosts(func(index int) bool { return s.hosts[index].Role == role })
}

func (s *scheduler) selectRegions(regions ...int) []int {
	return s.selectHosts(func(index int) bool { return slices.Contains(regions, index%RegionCount) })
}

// selectNewCommittee returns the committee after the handover.
func (s *scheduler) selectNewCommittee() []int {
	return s.selectHosts(func(index int) bool { return s.hosts[index].Role != Gateway && !s.hosts[index].IsDeparting })
}

// selectPermanentMembers returns the members of both committees.
func (s *scheduler) selectPermanentMembers() []int {
	return s.selectHosts(func(index int) bool { return s.hosts[index].Role == Validator && !s.hosts[index].IsDeparting })
}

// limitWeight takes candidates in order, and skips any that would exceed the fraction of a committee's weight.
func (s *scheduler) limitWeight(candidates []int, fraction float64) (selected []int) {
	var remaining float64
	for _, host := range s.hosts {
		if host.Role == Validator {
			remaining += fraction * float64(host.Weight)
		}
	}
	for _, index := range candidates {
		if weight := float64(s.hosts[index].Weight); weight <= remaining {
			selected, remaining = append(selected, index), remaining-weight
		}
	}
	return selected
}

func exclude(indexes, excluded []int) []int {
	return slices.DeleteFunc(indexes, func(index int) bool { return slices.Contains(excluded, index) })
}
