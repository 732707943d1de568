package verify

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

// traceToleranceMs covers the time between a node's reading of its clock and the trace of its sample.
const traceToleranceMs = 50

// checkOwnCommits ties each sealed commit of an honest member to a report that the member sampled.
// Only a release without hooks produces rounds of format 1.
func (v *verifier) checkOwnCommits(promise *Promise) {
	type key struct {
		name   string
		height int64
		commit record.Digest
	}
	isTraced := map[key]bool{}
	for _, report := range v.timeline.Reports {
		isTraced[key{v.nodes[report.Node].Name, int64(report.Height), report.Commit}] = true
	}
	for _, round := range v.chain {
		if len(isTraced) == 0 || round.transcript == nil || round.FormatVersion == proof.Format1 {
			continue
		}
		for _, commit := range round.transcript.Seal.Commits {
			if name := round.committee.Members[commit.MemberIndex].Name; v.isTracedAndHonest(name, v.getSchedule(round.Round)) {
				promise.expectInRound(round.Round, isTraced[key{name, round.Height - 1, record.NewDigest(commit.Digest)}],
					"the seal of round %d holds commit %s, which the honest member %s never made", round.Round, commit.Digest, name)
			}
		}
	}
}

func (v *verifier) isTracedAndHonest(name string, s *schedule) bool {
	return !slices.Contains(v.timeline.Unrecorded, name) && !v.isAffected(name, s.exposure, Byzantine)
}

// checkReleases requires a quorum of close votes, or of finalize votes in one view of a seal, before an honest report leaves its node.
// A restart repeats a height with new reports, so the votes of another incarnation do not count.
func (v *verifier) checkReleases(promise *Promise) {
	type instance struct{ height, incarnation uint64 }
	votes, releases := map[instance][]*record.Step{}, map[instance][]*record.Step{}
	for _, step := range v.timeline.Steps {
		switch key := (instance{step.Height, step.Incarnation}); step.Kind {
		case record.StepFinalize:
			votes[key] = append(votes[key], step)
		case record.StepRelease:
			releases[key] = append(releases[key], step)
		}
	}
	numbers, lastNumber := map[uint64]int64{}, v.countScheduledRounds(v.endMs)
	for _, link := range v.links {
		numbers[uint64(link.Height-1)], lastNumber = link.Round, max(lastNumber, link.Round+1)
	}
	for key, steps := range releases {
		// A height without a header was in progress at the end of the run, unless its record is missing.
		if number, isKnown := numbers[key.height]; isKnown || len(v.timeline.Unrecorded) == 0 {
			v.checkFirstRelease(promise, v.getSchedule(cmp.Or(number, lastNumber)), steps, votes[key])
		}
	}
}

func (v *verifier) checkFirstRelease(promise *Promise, s *schedule, releases, votes []*record.Step) {
	releases = slices.DeleteFunc(releases, func(step *record.Step) bool { return !v.isTracedAndHonest(v.nodes[step.Node].Name, s) })
	if len(releases) == 0 {
		return
	}
	first := slices.MinFunc(releases, func(a, b *record.Step) int { return cmp.Compare(a.At, b.At) })
	// Without any vote, the Byzantine and the unrecorded members may still be a quorum.
	votersByView := map[string]map[string]bool{"": {}}
	for _, vote := range votes {
		if votersByView[vote.Detail] == nil {
			votersByView[vote.Detail] = map[string]bool{}
		}
		if vote.At <= first.At+convertToDuration(v.timeline.ClockToleranceMs) {
			votersByView[vote.Detail][v.nodes[vote.Node].Name] = true
		}
	}
	var weight int64
	for _, hasVoted := range votersByView {
		weight = max(weight, s.committee.SumWeight(func(index int) bool {
			name := s.committee.Members[index].Name
			return hasVoted[name] || !v.isTracedAndHonest(name, s)
		}))
	}
	promise.expectInRound(s.number, s.committee.IsQuorum(weight),
		"the report of %s for height %d left it at %s, when at most weight %d of %d had voted to close or finalize the seal",
		v.nodes[first.Node].Name, first.Height, first.At, weight, s.committee.TotalWeight())
}

// checkTracedTimestamps forbids a priced round whose timestamp is later than the instant of every counted honest sample.
func (v *verifier) checkTracedTimestamps(promise *Promise) {
	for _, round := range v.chain {
		// Timestamps must increase, also after the clocks have stepped back.
		isRaised := len(v.skews) > 0 && round.TimestampMs == round.parent.TimestampMs+1
		if !round.hasFirmPrice() || isRaised || len(v.timeline.Unrecorded) > 0 {
			continue
		}
		var newestMs int64
		for index, member := range round.committee.Members {
			if report := v.getSchedule(round.Round).reports[member.Name]; report != nil && round.Counted.HasBit(index) {
				atMs := v.convertToMs(report.At + v.timeline.TraceOffsets[report.Node])
				newestMs = max(newestMs, atMs+max(0, v.sumSkewMs(member.Name, atMs), v.sumSkewMs(member.Name, atMs-traceToleranceMs)))
			}
		}
		if newestMs > 0 {
			promise.expectInRound(round.Round, round.TimestampMs-newestMs <= traceToleranceMs,
				"round %d has a timestamp %d ms after its newest counted honest sample", round.Round, round.TimestampMs-newestMs)
		}
	}
}

// checkEntriesIncluded requires each timely honest commit in the seal, and each timely honest reveal in the round.
func (v *verifier) checkEntriesIncluded(promise *Promise) {
	rounds := map[uint64]*publishedRound{}
	for _, round := range v.chain {
		rounds[uint64(round.Height-1)], rounds[uint64(round.Height)] = round, round
	}
	freezes := map[uint64]map[string]*record.Step{}
	for _, step := range v.timeline.Steps {
		// A restart abandons the earlier attempt at its height.
		if round := rounds[step.Height]; step.Kind != record.StepFreeze || round == nil ||
			round.FollowsRestart() && step.At < v.getSchedule(round.Round).firstSampledAt {
			continue
		}
		if freezes[step.Height] == nil {
			freezes[step.Height] = map[string]*record.Step{}
		}
		name := v.nodes[step.Node].Name
		freezes[step.Height][name] = cmp.Or(freezes[step.Height][name], step)
	}
	for _, height := range slices.Sorted(maps.Keys(freezes)) {
		v.checkEntriesOfHeight(promise, rounds[height], int64(height), freezes[height])
	}
}

// checkEntriesOfHeight takes each node's first freeze. An entry is timely if it reached a third of the weight, all honest, before their
// freezes. A member that adopts the announced sets has not waited itself, so it counts only if no member that waited lacks the entry.
func (v *verifier) checkEntriesOfHeight(promise *Promise, round *publishedRound, height int64, freezes map[string]*record.Step) {
	members, isSeal := round.committee.Members, height < round.Height
	if isSeal && round.transcript == nil {
		return
	}
	isReliable, ownFreezes := make([]bool, len(members)), make([]*record.Step, len(members))
	for index, member := range members {
		if isReliable[index] = !v.isAffected(member.Name, v.getSchedule(round.Round).exposure, Byzantine, Wiped); isReliable[index] {
			ownFreezes[index] = freezes[member.Name]
		}
	}
	for index, member := range members {
		// A member may reveal although its commit came too late for the seal. That reveal cannot count.
		if !isReliable[index] || !isSeal && !round.Sealed.HasBit(index) {
			continue
		}
		if weight := sumWitnessWeight(round.committee, ownFreezes, index); 3*weight >= round.committee.TotalWeight() {
			isOwn := func(commit proof.Commit) bool { return commit.MemberIndex == index }
			isIncluded := round.Counted.HasBit(index) || isSeal && slices.ContainsFunc(round.transcript.Seal.Commits, isOwn)
			promise.expectInRound(round.Round, isIncluded || isSeal && v.mayBeAbsent(member.Name, round),
				"height %d omits the entry of %s, which reached honest weight %d of %d before the freeze",
				height, member.Name, weight, round.committee.TotalWeight())
		}
	}
}

// mayBeAbsent reports whether a fault of its own can have kept the member from ticking the newest round that was published when
// round began. A quorum's notices then list the member, and the seal omits its commit even if it arrives (docs/internals/protocol.md).
func (v *verifier) mayBeAbsent(name string, round *publishedRound) bool {
	s, newest := v.getSchedule(round.Round), int64(0)
	for _, earlier := range v.chain {
		if earlier.Round < round.Round && earlier.firstReceivedMs <= s.startMs {
			newest = earlier.Round
		}
	}
	// A fault that begins after the member's commit has not changed the notices.
	committedMs := s.receivedMs
	if report := s.reports[name]; report != nil {
		committedMs = v.convertToMs(report.At)
	}
	// A slow link delivers a tick within a fraction of the period.
	isSilenced := func(interval Interval) bool {
		return v.isAffected(name, interval, Down, Wiped, Degraded, Byzantine, Partition, UnusableLink) ||
			v.findHealth(round.committee, interval).isCutOff[name]
	}
	// Only a new process forgets a tick, so another fault between the two rounds is irrelevant.
	tickMs := v.getSchedule(newest).startMs
	return isSilenced(Interval{tickMs - clockMarginMs, min(tickMs+clockMarginMs, committedMs)}) ||
		isSilenced(Interval{s.startMs - clockMarginMs, committedMs}) || slices.ContainsFunc(v.faults[name], func(fault *Fault) bool {
		return fault.restartsProcess() && fault.Possible.overlaps(Interval{tickMs, committedMs})
	})
}

// sumWitnessWeight returns the weight for which the entry of the member at index was timely. freezes is indexed by member.
func sumWitnessWeight(committee *proof.Committee, freezes []*record.Step, index int) int64 {
	var waitingWeight, adoptingWeight int64
	var isMissed bool
	for witness, freeze := range freezes {
		switch {
		case freeze == nil:
		case !freeze.Received.HasBit(index):
			isMissed = isMissed || freeze.Detail != record.FreezeAnnounced
		case freeze.Detail == record.FreezeAnnounced:
			adoptingWeight += committee.Members[witness].Weight
		default:
			waitingWeight += committee.Members[witness].Weight
		}
	}
	if isMissed {
		return waitingWeight
	}
	return waitingWeight + adoptingWeight
}
