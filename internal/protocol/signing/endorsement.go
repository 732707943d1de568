package signing

import (
	"bytes"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// MaxBaseCount is the number of uncertified bases whose summaries the log keeps.
	MaxBaseCount = 128
	// maxPassedCount bounds the ranges of passed heights. A jump adds one, and each base in its gap another.
	maxPassedCount = 16
)

// keepPassedHeights precedes the move of the log to the instance after tip. A lost or closed log may have held any vote, and adds no range.
func (s *State) keepPassedHeights(tip *chain.Tip) {
	l := &s.log
	l.passed = slices.DeleteFunc(l.passed, func(passed *wire.PassedHeights) bool { return !passed.GetHasGap() })
	if l.lostThrough != 0 || l.isClosed {
		return
	}

	passed := &wire.PassedHeights{
		FirstIncarnation: l.incarnation, FirstHeight: l.height + 1, EndIncarnation: tip.Incarnation, EndHeight: tip.SealHeight() + 1,
	}
	for _, record := range l.records {
		if vote := record.GetVote(); vote != nil && record.GetHeight() == passed.GetFirstHeight() {
			passed.Votes = append(passed.Votes, vote)
		}
	}
	if tip.Header.Height > passed.GetFirstHeight() {
		passed.HasGap = s.config.GetRound(passed.GetFirstHeight()) == nil || s.config.GetRound(tip.Header.Height-2) == nil
	}
	l.addPassedHeights(passed)
}

func getBounds(passed *wire.PassedHeights) (first, end restart.Rank) {
	return restart.Rank{Incarnation: passed.GetFirstIncarnation(), Height: passed.GetFirstHeight()},
		restart.Rank{Incarnation: passed.GetEndIncarnation(), Height: passed.GetEndHeight()}
}

// addPassedHeights ignores an empty range.
func (l *log) addPassedHeights(passed *wire.PassedHeights) {
	if first, end := getBounds(passed); end.Exceeds(first) {
		l.passed = append(l.passed[max(len(l.passed)+1-maxPassedCount, 0):], passed)
	}
}

// KeepBaseVotes logs the summary of the own votes for base, an uncertified round of the chain, if the log knows all of them.
// It must precede the next SetTip, unless base lay in a gap. That height then leaves its range, so a log endorses one block there.
func (s *State) KeepBaseVotes(base *chain.Header) {
	l, at := &s.log, restart.Rank{Incarnation: base.Incarnation, Height: base.Height}
	index := slices.IndexFunc(l.passed, func(passed *wire.PassedHeights) bool {
		first, end := getBounds(passed)
		return !first.Exceeds(at) && end.Exceeds(at)
	})
	if index < 0 || base.FormatVersion == chain.Format1 {
		return
	}

	passed := l.passed[index]
	l.passed = slices.Delete(l.passed, index, index+1)
	l.addPassedHeights(&wire.PassedHeights{
		FirstIncarnation: passed.GetFirstIncarnation(), FirstHeight: passed.GetFirstHeight(), Votes: passed.GetVotes(),
		EndIncarnation: at.Incarnation, EndHeight: at.Height, HasGap: passed.GetHasGap(),
	})
	l.addPassedHeights(&wire.PassedHeights{
		FirstIncarnation: at.Incarnation, FirstHeight: at.Height + 2,
		EndIncarnation: passed.GetEndIncarnation(), EndHeight: passed.GetEndHeight(), HasGap: passed.GetHasGap(),
	})

	var ownVotes []*wire.Vote
	if first, _ := getBounds(passed); first == at {
		ownVotes = passed.GetVotes()
	}
	l.baseVotes = append(l.baseVotes[max(len(l.baseVotes)+1-MaxBaseCount, 0):], restart.SummarizeVotes(base, ownVotes))
	l.isReplaced, l.isBinding = true, true
}

// GetBaseVotes returns the logged summary for the base with headerHash, or nil if this member does not endorse that base.
func (s *State) GetBaseVotes(headerHash chain.Hash) *wire.BaseVotes {
	for _, summary := range s.log.baseVotes {
		if bytes.Equal(summary.GetHeaderHash(), headerHash[:]) {
			return summary
		}
	}
	return nil
}

// DropBaseVotes removes the summary of a base that has its own certificate, with the next replacement of the log.
func (s *State) DropBaseVotes(headerHash chain.Hash) {
	dropped := s.GetBaseVotes(headerHash)
	s.log.baseVotes = slices.DeleteFunc(s.log.baseVotes, func(summary *wire.BaseVotes) bool { return summary == dropped })
}

// EndorseBase signs the endorsement of base if levels, which is indexed by the members of committee, supports it.
// The fence does not apply, because the log holds every own vote of that height.
func (s *State) EndorseBase(base *chain.Header, committee *chain.Committee, levels [][]uint32) (share chain.Share, isEndorsed bool) {
	hash := base.Hash()
	summary := s.GetBaseVotes(hash)
	if summary == nil || !restart.IsSupported(committee, levels, summary.GetMinLevel()) {
		return share, false
	}
	return s.config.Signer.SignShare(restart.NewEndorsement(hash).Message(base.Scope(), base.Height)), true
}

// listEndorsementRecords returns the records that outlast the log's instance.
func (l *log) listEndorsementRecords() (records []*wire.Record) {
	for _, summary := range l.baseVotes {
		records = append(records, &wire.Record{Height: l.height, Body: &wire.Record_BaseVotes{BaseVotes: summary}})
	}
	for _, passed := range l.passed {
		if passed.GetHasGap() {
			records = append(records, &wire.Record{Height: l.height, Body: &wire.Record_PassedHeights{PassedHeights: passed}})
		}
	}
	return records
}
