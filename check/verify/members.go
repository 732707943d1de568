package verify

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

func listNames(committee *proof.Committee) (names []string) {
	for _, member := range committee.Members {
		names = append(names, member.Name)
	}
	return names
}

// checkRotation requires exactly the approved change. checkMedians covers its approvals and its epoch boundary.
func (v *verifier) checkRotation(promise *Promise) {
	expectedNames := slices.DeleteFunc(append(listNames(&v.genesis.Committee), v.timeline.Joining...), func(name string) bool {
		return slices.Contains(v.timeline.Departing, name)
	})
	slices.Sort(expectedNames)
	handoverCount := 0
	for _, round := range v.chain {
		if round.CommitteeHash == round.parent.CommitteeHash || round.parent.Header == v.genesisHeader {
			continue
		}
		handoverCount++
		names := listNames(round.committee)
		isApproved := slices.Equal(slices.Sorted(slices.Values(names)), expectedNames) &&
			round.committee.PreviousHash == round.parent.CommitteeHash
		promise.expect(isApproved && handoverCount == 1, "round %d has the unapproved committee %s", round.Round, round.CommitteeHash)
		v.checkNewMembers(promise, round)
	}
	if len(v.timeline.Joining) > 0 {
		promise.expect(handoverCount > 0, "the approved committee change did not activate")
	}
	states := map[string]string{}
	for _, event := range v.events[record.Status] {
		var status struct{ State string }
		if event.SentMs >= v.endMs && json.Unmarshal([]byte(event.Body), &status) == nil {
			states[event.Node] = status.State
		}
	}
	for _, name := range v.timeline.Departing {
		promise.expect(states[name] == "retired", "the departed member %s ends in state %q", name, states[name])
	}
}

// checkHandovers requires that the committee changes only at an epoch boundary, and only to one of Timeline.ApprovedCommittees.
// Unlike checkMedians, it needs no transcript.
func (v *verifier) checkHandovers(promise *Promise) {
	for _, link := range v.links {
		if link.NextCommitteeHash == link.CommitteeHash {
			continue
		}
		approved := v.timeline.ApprovedCommittees
		promise.expectInRound(link.Round, approved == nil || slices.Contains(approved, link.NextCommitteeHash),
			"round %d hands over to the unapproved committee %s", link.Round, link.NextCommitteeHash)
		promise.expectInRound(link.Round, link.Round/v.genesis.EpochRounds != link.parent.Round/v.genesis.EpochRounds,
			"round %d changes the committee inside an epoch", link.Round)
	}
}

// checkNewMembers requires that the first round of a committee counts each new member that no fault exempts.
func (v *verifier) checkNewMembers(promise *Promise, round *publishedRound) {
	countedCount := 0
	for index, name := range listNames(round.committee) {
		if !slices.Contains(v.timeline.Joining, name) {
			continue
		}
		isCounted, exemption := round.Counted.HasBit(index), ""
		if fault := v.findExemptingFault(name, v.getLifetime(round)); fault != nil {
			exemption = fault.Name
		} else if !v.isDue(round.Round) {
			exemption = "the lack of a healthy quorum"
		}
		promise.expect(isCounted || exemption != "", "round %d does not count the new member %s (sealed: %t), and no fault exempts it",
			round.Round, name, round.Sealed.HasBit(index))
		if isCounted {
			countedCount++
		} else if exemption != "" {
			v.addFigure("uncounted new member "+name, "exempted by "+exemption)
		}
	}
	promise.expect(2*countedCount > len(v.timeline.Joining), "round %d counts only %d new members", round.Round, countedCount)
	v.addFigure(fmt.Sprintf("new members counted in their first round, %d", round.Round), countedCount)
}

// servedProof is a proof of equivocation, with the first event that holds it. An event from an honest node takes precedence.
type servedProof struct {
	text  json.RawMessage
	event *record.Event
	proof.Evidence
}

// evidenceList is the body of an Evidence event.
type evidenceList struct{ Evidence []json.RawMessage }

// checkEvidenceLists requires a well-formed list of proofs from each honest node that answers.
func (v *verifier) checkEvidenceLists(promise *Promise) {
	for _, event := range v.events[record.Evidence] {
		if isSuccess(event) && !v.isFromByzantine(event) {
			promise.expect(json.Unmarshal([]byte(event.Body), new(evidenceList)) == nil, "%s: malformed body", describe{event})
		}
	}
}

// listProofs returns the distinct proofs of all nodes.
func (v *verifier) listProofs() (proofs []*servedProof) {
	known := map[string]*servedProof{}
	for _, event := range v.events[record.Evidence] {
		var body evidenceList
		if !isSuccess(event) || json.Unmarshal([]byte(event.Body), &body) != nil {
			continue
		}
		for _, text := range body.Evidence {
			if first := known[string(text)]; first == nil {
				proofs = append(proofs, &servedProof{text: text, event: event})
				known[string(text)] = proofs[len(proofs)-1]
			} else if v.isFromByzantine(first.event) {
				first.event = event
			}
		}
	}
	return proofs
}

// checkEvidence requires that each proof of an honest node verifies. A valid proof must accuse a member that was Byzantine,
// or lost its disk, by a period after the round of the proof's height.
func (v *verifier) checkEvidence(promise *Promise) {
	proofs, receivedMs := v.listProofs(), map[int64]int64{}
	isValid := make([]bool, len(proofs))
	runParallel(len(proofs), func(index int) {
		served := proofs[index]
		isValid[index] = json.Unmarshal(served.text, &served.Evidence) == nil && v.committees[served.CommitteeHash] != nil &&
			served.Verify(v.genesisHeader.NetworkID, v.committees[served.CommitteeHash]) == nil
	})
	for _, round := range v.chain {
		receivedMs[round.Height-1], receivedMs[round.Height] = round.firstReceivedMs, round.firstReceivedMs
	}
	v.accused = map[string]bool{}
	for index, served := range proofs {
		if !isValid[index] {
			if !v.isFromByzantine(served.event) {
				promise.expect(false, "%s: invalid proof %s", describe{served.event}, served.text)
			}
			continue
		}
		name := v.committees[served.CommitteeHash].Members[served.MemberIndex].Name
		untilMs := min(served.event.ReceivedMs, cmp.Or(receivedMs[served.Height], never)+v.genesis.PeriodMs)
		v.accused[name] = true
		promise.expect(slices.Contains(v.timeline.Unrecorded, name) || v.isAffected(name, Interval{0, untilMs}, Byzantine, Wiped),
			"the honest member %s equivocated: %s", name, served.text)
	}
	v.addFigure("proofs of equivocation, and accused members", []int{len(proofs), len(v.accused)})
}
