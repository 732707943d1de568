package verify

import (
	"encoding/json"
	"slices"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

// findRestartBase returns the parent of header if that is the base of a restart and a client has received it, or else nil.
// A restart from a handover leaves the next committee's incarnation unchanged.
func (v *verifier) findRestartBase(header *proof.Header) *proof.Header {
	if base := v.bases[header.PreviousHash]; base != nil && base.NextCommitteeHash != base.CommitteeHash {
		return &base.Header
	}
	if !header.FollowsRestart() {
		return nil
	}
	if round := v.rounds[header.PreviousRound]; round != nil && round.Hash == header.PreviousHash {
		return &round.Header
	}
	if base := v.bases[header.PreviousHash]; base != nil {
		return &base.Header
	}
	return nil
}

// listHeadersAfter returns last, preceded by the consecutive bases of restarts above round. A node may lack their certificates.
func (v *verifier) listHeadersAfter(round int64, last *proof.Header) []*proof.Header {
	headers := []*proof.Header{last}
	for base := v.findRestartBase(last); base != nil && base.Round > round; base = v.findRestartBase(base) {
		headers = slices.Insert(headers, 0, base)
	}
	return headers
}

// isGapJustified reports whether the chain supports an answer that a round is skipped or unknown.
// A round is skipped only if it was never certified. It is unknown if it is the base of a restart, or lies between that and the restart.
func (v *verifier) isGapJustified(event *record.Event) bool {
	var body struct {
		Error struct {
			Code      string
			NextRound int64 `json:"next_round"`
		}
	}
	if json.Unmarshal([]byte(event.Body), &body) != nil {
		return false
	}
	published := v.findNextRound(event.Round + 1)
	if published == nil {
		return false
	}
	next := v.listHeadersAfter(event.Round, &published.Header)[0]
	isUnknown := body.Error.Code == "unknown" && body.Error.NextRound <= published.Round
	if next.FollowsRestart() && next.PreviousRound <= event.Round && event.Round < next.Incarnation {
		return isUnknown
	}
	// An uncertified header proves neither its own round, nor that the rounds before it were skipped.
	isUnproven := next.PreviousRound == event.Round && v.bases[next.PreviousHash] != nil ||
		next.PreviousRound < event.Round && v.bases[next.ComputeHash()] != nil
	if isUnproven && isUnknown {
		return true
	}
	return body.Error.Code == "skipped" && v.rounds[event.Round] == nil && next.PreviousRound < event.Round &&
		next.Round <= body.Error.NextRound && body.Error.NextRound <= published.Round
}

// extendTip adds header, which is that of round or of an uncertified base before it, to v.links. A base that no node
// served with its results counts as priced where round says so.
func (v *verifier) extendTip(tip proof.Tip, header *proof.Header, round *roundBody) proof.Tip {
	source := round
	if base := v.bases[header.ComputeHash()]; header.Round < round.Round && base != nil && len(base.Prices) > 0 {
		source = base
	}
	current, isPriced := link{Header: header, parent: tip}, map[string]bool{}
	for _, result := range source.Prices {
		if source.Round == header.Round {
			current.results, isPriced[result.Pair] = source.Prices, result.Price != 0
		} else {
			isPriced[result.Pair] = result.Price != 0 || result.LastPricedRound == header.Round
		}
	}
	v.links = append(v.links, current)
	pairs := v.committees[header.CommitteeHash].Pairs
	return tip.Extend(header, pairs, func(pairIndex int) bool { return isPriced[pairs[pairIndex]] })
}

// checkHistoryRoots checks what each header of format 2 says about the earlier ones. Unlike checkMedians, it needs no transcript.
func (v *verifier) checkHistoryRoots(promise *Promise) {
	for _, link := range v.links {
		if link.FormatVersion == proof.Format1 {
			continue
		}
		root := proof.ComputeHistoryRoot(link.parent.ComputeFrontier(link.Header))
		promise.expectInRound(link.Round, link.HistoryRoot == root && link.PreviousTimestampMs == link.parent.TimestampMs,
			"round %d has history_root %s and previous_timestamp_ms %d, expected %s and %d",
			link.Round, link.HistoryRoot, link.PreviousTimestampMs, root, link.parent.TimestampMs)
	}
}

// checkLastPricedRounds requires that each unpriced result of format 2 names the newest earlier round with a firm price.
func (v *verifier) checkLastPricedRounds(promise *Promise) {
	for _, link := range v.links {
		for _, result := range link.results {
			if expected := link.parent.LastPricedRounds[result.Pair]; result.Price == 0 && link.FormatVersion != proof.Format1 {
				promise.expectInRound(link.Round, result.LastPricedRound == expected, "round %d %s: last_priced_round is %d, expected %d",
					link.Round, result.Pair, result.LastPricedRound, expected)
			}
		}
	}
}
