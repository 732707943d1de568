package verify

import (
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
		v.checkNewcomers(promise, round)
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

// checkNewcomers requires that the first round of a committee counts each new member that no fault excuses.
func (v *verifier) checkNewcomers(promise *Promise, round *publishedRound) {
	countedCount := 0
	for index, name := range listNames(round.committee) {
		if !slices.Contains(v.timeline.Joining, name) {
			continue
		}
		isCounted, excuse := round.Counted.HasBit(index), ""
		if fault := v.findExcuse(name, v.getLifetime(round)); fault != nil {
			excuse = fault.Name
		} else if !v.isDue(round.Round) {
			excuse = "the lack of a healthy quorum"
		}
		promise.expect(isCounted || excuse != "", "round %d does not count the new member %s (sealed: %t), and no fault excuses it",
			round.Round, name, round.Sealed.HasBit(index))
		if isCounted {
			countedCount++
		} else if excuse != "" {
			v.addFigure("uncounted new member "+name, "excused by "+excuse)
		}
	}
	promise.expect(2*countedCount > len(v.timeline.Joining), "round %d counts only %d new members", round.Round, countedCount)
	v.addFigure(fmt.Sprintf("new members counted in their first round, %d", round.Round), countedCount)
}

// checkEvidence requires that each proof verifies, and accuses a member that was Byzantine or lost its disk.
func (v *verifier) checkEvidence(promise *Promise) {
	isChecked, isAccused := map[string]bool{}, map[string]bool{}
	for _, event := range v.events[record.Evidence] {
		if !isSuccess(event) || v.isFromByzantine(event) {
			continue
		}
		var body struct{ Evidence []json.RawMessage }
		promise.expect(json.Unmarshal([]byte(event.Body), &body) == nil, "%s: malformed body", describe{event})
		for _, text := range body.Evidence {
			if isChecked[string(text)] {
				continue
			}
			isChecked[string(text)] = true
			var evidence proof.Evidence
			err := json.Unmarshal(text, &evidence)
			committee := v.committees[evidence.CommitteeHash]
			if promise.expect(err == nil && committee != nil && evidence.Verify(v.genesisHeader.NetworkID, committee) == nil,
				"%s: invalid proof %s", describe{event}, text) {
				name := committee.Members[evidence.MemberIndex].Name
				isAccused[name] = true
				promise.expect(v.isAffected(name, Interval{0, event.ReceivedMs}, Byzantine, Wiped),
					"the honest member %s equivocated: %s", name, text)
			}
		}
	}
	v.addFigure("proofs of equivocation, and accused members", []int{len(isChecked), len(isAccused)})
}
