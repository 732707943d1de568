package verify

import (
	"cmp"
	"maps"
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
			round = &publishedRound{roundBody: body, committee: v.committees[body.CommitteeHash]}
			v.rounds[body.Round] = round
			v.chain = append(v.chain, round)
		}
		heights[body.Height] = cmp.Or(heights[body.Height], body)
		isSame := round.Hash == body.Hash && heights[body.Height].Hash == body.Hash
		if promise.expectInRound(body.Round, isSame, "%s: a second certified value %s for round %d or height %d",
			describe{answer.Event}, body.Hash, body.Round, body.Height) {
			v.markReceived(body.Round, answer.ReceivedMs)
			if body.Prices != nil {
				round.roundBody, round.text = body, answer.Body
			}
		}
	}
	v.compareReceipts(promise)
	v.indexChain()
	for _, event := range v.events[record.Numbered] {
		if event.StatusCode == http.StatusGone && !v.isFromByzantine(event) && !v.precedesUnfetchedRound(event.Round) {
			promise.expectInRound(event.Round, v.isGapJustified(event), "%s: %s contradicts the chain", describe{event}, event.Body)
		}
	}
}

func (v *verifier) markReceived(number, receivedMs int64) {
	v.firstReceivedMs[number] = min(v.getFirstReceivedMs(number), receivedMs)
}

// compareReceipts requires one hash per round among the receipts, the bases with results and v.rounds.
func (v *verifier) compareReceipts(promise *Promise) {
	hashes := map[int64]proof.Hash{}
	for number, round := range v.rounds {
		hashes[number] = round.Hash
	}
	compareHash := func(source any, body *roundBody) {
		hashes[body.Round] = cmp.Or(hashes[body.Round], body.Hash)
		promise.expectInRound(body.Round, hashes[body.Round] == body.Hash, "%s: round %d has the hash %s, and in another answer %s",
			source, body.Round, body.Hash, hashes[body.Round])
	}
	for _, base := range v.listBasesWithResults() {
		compareHash("the base of a restart", base)
	}
	for _, receipt := range v.receipts {
		compareHash(describe{receipt.Event}, receipt.body)
		v.markReceived(receipt.body.Round, receipt.ReceivedMs)
	}
}

// listBasesWithResults returns the bodies of the Base events, ordered by round.
func (v *verifier) listBasesWithResults() []*roundBody {
	bases := slices.SortedFunc(maps.Values(v.bases), func(a, b *roundBody) int { return cmp.Compare(a.Round, b.Round) })
	return slices.DeleteFunc(bases, (*roundBody).isUncertified)
}

// indexChain orders v.chain, and derives what the later checks need from the certified answers.
func (v *verifier) indexChain() {
	v.indexSDKReads()
	v.indexServedRounds()
	slices.SortFunc(v.chain, func(a, b *publishedRound) int { return cmp.Compare(a.Round, b.Round) })
	// A round that appears after the end may be fetched although its parent is not. Nothing can be derived for it.
	if index := slices.IndexFunc(v.chain, func(round *publishedRound) bool { return v.isUnfetched(round.PreviousRound) }); index >= 0 {
		for _, round := range v.chain[index:] {
			delete(v.rounds, round.Round)
		}
		v.chain = v.chain[:index]
	}
	for _, round := range v.chain {
		round.firstReceivedMs = v.firstReceivedMs[round.Round]
		if from, to := v.getCommitteeAt(never), v.committees[round.NextCommitteeHash]; to != nil && to != from {
			v.handovers = append(v.handovers, handover{round.Round, round.firstReceivedMs, from, to})
		}
	}
	v.quorumStep = v.findQuorumStep()
}

// isUnfetched reports whether only receipts show the round, and it appeared too late for its recorder to fetch it.
func (v *verifier) isUnfetched(number int64) bool {
	return v.rounds[number] == nil && v.firstReceivedMs[number] >= v.endMs
}

// precedesUnfetchedRound reports whether the record cannot show the header that follows the round.
func (v *verifier) precedesUnfetchedRound(number int64) bool {
	return v.findNextRound(number+1) == nil && v.firstReceivedMs[number] == 0 &&
		slices.ContainsFunc(slices.Collect(maps.Keys(v.firstReceivedMs)), func(later int64) bool { return later > number })
}

// checkOrder requires one hash chain from genesis, and that each answer is the requested one.
func (v *verifier) checkOrder(promise *Promise) {
	tip := proof.Tip{Header: v.genesisHeader}
	extendChain := func(body *roundBody) (parent proof.Tip) {
		for _, header := range v.listHeadersAfter(tip.Round, &body.Header) {
			promise.expectInRound(header.Round, header.Extends(tip.Header) && header.TimestampMs > tip.TimestampMs,
				"round %d does not extend round %d", header.Round, tip.Round)
			parent, tip = tip, v.extendTip(tip, header, body)
		}
		return parent
	}
	for _, round := range v.chain {
		round.parent = extendChain(round.roundBody)
	}
	for _, base := range v.listBasesWithResults() {
		if base.Round > tip.Round && !v.isUnfetched(base.PreviousRound) {
			extendChain(base)
		}
	}
	v.checkReceiptOrder(promise)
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
			isRequested = isRequested && v.followsRound(&body.Header, answer.Round)
		}
		promise.expectInRound(body.Round, isRequested, "%s: got round %d and pair %q for round %d", describe{answer.Event},
			body.Round, body.Pair, answer.Round)
	}
}

// followsRound reports whether a stream may deliver header next after round. It may omit a base that lacks its own certificate.
func (v *verifier) followsRound(header *proof.Header, round int64) bool {
	return v.listHeadersAfter(round, header)[0].PreviousRound <= round && round < header.Round
}

// checkReceiptOrder requires that the receipts of each client have every published round once and in order.
func (v *verifier) checkReceiptOrder(promise *Promise) {
	lastRounds := map[observer]int64{}
	for _, receipt := range v.receipts {
		header, key := &receipt.body.Header, getObserver(receipt.Event, receipt.recorderIndex)
		if round := v.rounds[header.Round]; round != nil && round.Hash == receipt.body.Hash {
			header = &round.Header
		}
		promise.expectInRound(header.Round, v.followsRound(header, lastRounds[key]),
			"%s: round %d after round %d, and its parent is round %d",
			describe{receipt.Event}, header.Round, lastRounds[key], header.PreviousRound)
		lastRounds[key] = header.Round
	}
}

// checkRoundsKept requires that some node serves, after all faults, each round that any client received.
func (v *verifier) checkRoundsKept(promise *Promise) {
	isKept := map[int64]bool{}
	for _, answer := range v.answers {
		isKept[answer.body.Round] = isKept[answer.body.Round] || answer.ReceivedMs >= v.endMs
	}
	for _, number := range slices.Sorted(maps.Keys(v.firstReceivedMs)) {
		if receivedMs := v.firstReceivedMs[number]; receivedMs < v.endMs-v.timeline.SettleMs && len(v.timeline.Unrecorded) == 0 {
			promise.expectInRound(number, isKept[number], "round %d was received at %d, and no node serves it after the run", number,
				receivedMs)
		}
	}
}

// checkFinalHistories requires every node to hold, after all faults, each round that any client received.
// A departed member needs only the rounds that it signed.
func (v *verifier) checkFinalHistories(promise *Promise) {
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
