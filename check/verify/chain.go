package verify

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

// checkAgreement requires one hash per round and per height, and builds v.chain. Each answer's values are
// bound to that hash by its Merkle proof.
func (v *verifier) checkAgreement(promise *Promise) {
	heights := map[int64]*roundBody{}
	for _, answer := range v.answers {
		body := answer.body
		round := v.rounds[body.Round]
		if round == nil {
			round = &publishedRound{roundBody: body, committee: v.committees[body.CommitteeHash], firstReceivedMs: answer.ReceivedMs}
			v.rounds[body.Round] = round
			v.chain = append(v.chain, round)
		}
		heights[body.Height] = cmp.Or(heights[body.Height], body)
		isSame := round.Hash == body.Hash && heights[body.Height].Hash == body.Hash
		if promise.expect(isSame, "%s: a second certified value %s for round %d or height %d",
			describe{answer.Event}, body.Hash, body.Round, body.Height) {
			round.firstReceivedMs = min(round.firstReceivedMs, answer.ReceivedMs)
			if body.Prices != nil {
				round.roundBody = body
			}
		}
	}
	slices.SortFunc(v.chain, func(a, b *publishedRound) int { return cmp.Compare(a.Round, b.Round) })
	v.quorumStep = v.findQuorumStep()
	for _, event := range v.events[record.Numbered] {
		if event.StatusCode == http.StatusGone && !v.isFromByzantine(event) {
			promise.expect(v.isGapJustified(event), "%s: %s contradicts the chain", describe{event}, event.Body)
		}
	}
}

// checkOrder requires one hash chain from genesis, and that each answer is the requested one.
func (v *verifier) checkOrder(promise *Promise) {
	tip := proof.Tip{Header: v.genesisHeader}
	for _, round := range v.chain {
		for _, header := range v.listHeadersAfter(tip.Round, &round.Header) {
			promise.expect(header.Extends(tip.Header) && header.TimestampMs > tip.TimestampMs,
				"round %d does not extend round %d", header.Round, tip.Round)
			round.parent = tip
			tip = v.extendTip(tip, header, round)
		}
	}
	for _, answer := range v.answers {
		if v.isFromByzantine(answer.Event) {
			continue
		}
		body := answer.body
		isRequested := body.Pair == answer.Pair
		switch answer.Kind {
		case record.Numbered:
			isRequested = isRequested && body.Round == answer.Round
		case record.Stream, record.History:
			isRequested = isRequested && v.listHeadersAfter(answer.Round, &body.Header)[0].PreviousRound <= answer.Round &&
				answer.Round < body.Round
		}
		promise.expect(isRequested, "%s: got round %d and pair %q for round %d", describe{answer.Event},
			body.Round, body.Pair, answer.Round)
	}
}

// checkDurability requires every node to hold, after all faults, each round that any client received.
// A departed member needs only the rounds that it signed.
func (v *verifier) checkDurability(promise *Promise) {
	type key struct {
		node  string
		round int64
	}
	isHeld := map[key]bool{}
	for _, answer := range v.answers {
		if answer.Kind == record.History {
			isHeld[key{answer.Node, answer.body.Round}] = true
		}
	}
	for _, node := range v.nodes {
		hasDeparted := slices.Contains(v.timeline.Departing, node.Name)
		missingIndex := slices.IndexFunc(v.chain, func(round *publishedRound) bool {
			isExempt := round.firstReceivedMs > v.endMs-v.timeline.SettleMs ||
				hasDeparted && round.CommitteeHash != v.genesisHeader.NextCommitteeHash
			return !isExempt && !isHeld[key{node.Name, round.Round}]
		})
		promise.expect(missingIndex < 0, "the final history of %s lacks height %d", node.Name, 2*(missingIndex+1))
	}
}

// checkNoRegression requires that a node never denies a round that it has served. A wiped node may
// answer with an older round only if it marks it as stale.
func (v *verifier) checkNoRegression(promise *Promise) {
	type key struct {
		node          string
		recorderIndex int
	}
	served := map[key][]answer{}
	for _, answer := range v.answers {
		if !v.isFromByzantine(answer.Event) {
			served[key{answer.Node, answer.recorderIndex}] = append(served[key{answer.Node, answer.recorderIndex}], answer)
		}
	}
	for key, answers := range served {
		slices.SortFunc(answers, func(a, b answer) int { return cmp.Compare(a.ReceivedMs, b.ReceivedMs) })
		// newest[i] is the newest round among the first i answers.
		newest := make([]int64, len(answers)+1)
		for index, answer := range answers {
			newest[index+1] = max(newest[index], answer.body.Round)
		}
		findNewestBefore := func(timeMs int64) int64 {
			index, _ := slices.BinarySearchFunc(answers, timeMs, func(item answer, timeMs int64) int {
				return cmp.Compare(item.ReceivedMs, timeMs)
			})
			return newest[index]
		}
		for _, answer := range answers {
			if answer.Kind == record.Latest && (!answer.IsStale || !v.isAffected(key.node, getInterval(answer.Event), Wiped)) {
				earlier := findNewestBefore(answer.SentMs)
				promise.expect(answer.body.Round >= earlier,
					"%s: round %d after round %d", describe{answer.Event}, answer.body.Round, earlier)
			}
		}
		for _, event := range v.records[key.recorderIndex].Events {
			isDenial := event.Kind == record.Numbered && event.StatusCode == http.StatusNotFound && event.Node == key.node
			if isDenial && !v.isAffected(key.node, getInterval(event), Wiped, Byzantine) {
				promise.expect(event.Round > findNewestBefore(event.SentMs),
					"%s: 404 for a round that the node had passed", describe{event})
			}
		}
	}
}
