package signing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const windowHorizon = 1000

// windowChain is a chain with overlapping rounds. tips[i] is the tip on which rounds[i] is built, and the last one is open.
type windowChain struct {
	tips   []chain.Tip
	rounds []*chain.Round
	// transcripts[i] belongs to rounds[i].
	transcripts []*chain.Transcript
	// successor has the same members as the genesis committee.
	successor *chain.Committee
}

func newWindowChain(period time.Duration, epochRounds uint64) windowChain {
	builder := chaintest.NewBuilder(memberCount, 1, 1000)
	genesis := *builder.Tip.Genesis
	genesis.PeriodMs, genesis.EpochRounds = period.Milliseconds(), epochRounds
	return windowChain{tips: []chain.Tip{genesis.Tip()}, successor: builder.NewCommittee(0, memberCount, chaintest.NewPairs(1))}
}

func (c windowChain) getTip() chain.Tip { return c.tips[len(c.tips)-1] }

// buildTranscript returns the entries of all members for round, in the slot after tip.
func buildTranscript(tip chain.Tip, round uint64, approvals ...chain.Hash) *chain.Transcript {
	transcript, commits := new(chain.Transcript), []chain.Commit{}
	for member := range memberCount {
		reveal := &chain.Reveal{Member: member, Approvals: approvals, Report: chain.NewReport(1)}
		transcript.Reveals = append(transcript.Reveals, reveal)
		commits = append(commits, *tip.SignCommit(freeKeys{}, round, reveal))
	}
	transcript.Seal, _ = tip.BuildSeal(commits)
	return transcript
}

// extend returns c with a round after a gap of skippedCount rounds, which approves the successor if isApproving.
func (c windowChain) extend(skippedCount uint64, isApproving bool) windowChain {
	tip, approvals := c.getTip(), []chain.Hash{}
	if isApproving && tip.Committee != c.successor {
		approvals = append(approvals, c.successor.Hash())
	}
	transcript := buildTranscript(tip, tip.MinRound()+skippedCount, approvals...)
	round, next := tip.BuildRound(transcript.Seal, transcript.Reveals), tip.Committee
	round.Certificate.Kind = chain.Finalize
	if round.Header.IsHandover() {
		next = c.successor
	}
	c.rounds, c.transcripts = append(slices.Clip(c.rounds), round), append(slices.Clip(c.transcripts), transcript)
	c.tips = append(slices.Clip(c.tips), tip.Extend(round, next))
	return c
}

// restart returns c after a restart on its tip.
func (c windowChain) restart() windowChain {
	c.tips = slices.Clone(c.tips)
	tip := &c.tips[len(c.tips)-1]
	tip.Incarnation = tip.MinRound() + 1
	return c
}

// windowMember is one process of a member, and its Effects.
type windowMember struct {
	*State
	disk []*wire.Record
}

// startMember returns a process with disk at the tip with tipIndex, which is fenced up to the round fence.
func (c windowChain) startMember(tipIndex int, fence uint64, disk []*wire.Record) *windowMember {
	keys, tip := freeKeys{getKey(0)}, c.tips[tipIndex]
	config := Config{Signer: keys, Verifier: keys, Records: disk, Fence: restart.NewFence(keys.key), ReadRandom: func([]byte) {}}
	config.GetRound = func(height uint64) *chain.Round {
		if height == 0 {
			return &chain.Round{Header: *tip.Genesis.Header()}
		}
		return c.rounds[height/2-1]
	}
	config.Fence.Observe(fence, 0)
	config.Fence.Start(nonce, restart.TickBound{Round: fence})
	config.Fence.Observe(windowHorizon, 0)
	m := &windowMember{State: NewState(config, tip), disk: disk}
	enterSealHeight(m.State, tip, nil, m)
	return m
}

func (m *windowMember) openSlot() *Height { return m.OpenSlot(chain.NewBitmap(memberCount), m) }

func (m *windowMember) syncLog() Writes {
	writes := m.TakeWrites()
	if writes.IsReplacement {
		m.disk = nil
	}
	m.disk = append(m.disk, writes.Records...)
	return writes
}

func (*windowMember) SendVote(*wire.Vote)                  {}
func (*windowMember) ForwardCertificate(*wire.Certificate) {}
func (*windowMember) ReportEvidence(*chain.Evidence)       {}
func (*windowMember) ReportConflict(*chain.Evidence)       {}
func (*windowMember) ReportDrop(string)                    {}

// addOtherCommits adds the commits of transcript, except that of the member of h.
func addOtherCommits(h *Height, transcript *chain.Transcript) {
	for _, commit := range transcript.Seal.Commits {
		if commit.Member != h.self {
			_, _, _ = h.Pool.Add(commit.Encode()) // The callers check the slot's round.
		}
	}
}

func finalizeSeal(h *Height) {
	h.Agreement.ReceiveCertificate(1, newFreeCertificate(chain.Finalize, 0, h.Pool.BuildAll().Hash))
}

func commitTo(h *Height, round uint64) bool {
	return h.Commit(round, chain.Reveal{Report: chain.NewReport(1)})
}

// windowSearch counts what the search has covered.
type windowSearch struct {
	t *testing.T
	// laggingCount cases have a tip whose next round exceeds the fence, so that only the stamp refuses.
	checkedCount, laggingCount, handoverCount int
}

// checkNewestSlot lets a process at each earlier tip open the slot after the tip of c, and commit for the lowest round that it may.
// That round has a tick quorum, so it bounds the fence of any later process, which must refuse from every tip up to that slot.
func (s *windowSearch) checkNewestSlot(c windowChain) {
	newest := len(c.tips) - 1
	for first := range c.tips {
		if c.tips[first].Incarnation != c.getTip().Incarnation {
			continue
		}
		earlier := c.startMember(first, 0, nil)
		h := earlier.slots[0]
		for index := first; index < newest && h != nil; index++ {
			addOtherCommits(h, c.transcripts[index])
			if h = nil; earlier.CanOpenSlot() {
				require.False(s.t, c.rounds[index].Header.IsHandover(), "a slot opens above the handover in slot %d", index)
				h = earlier.openSlot()
			} else if c.rounds[index].Header.IsHandover() {
				s.handoverCount++
			}
		}
		if h == nil {
			continue
		}

		fence := uint64(1)
		for !commitTo(h, fence) {
			fence++
		}
		for later := first; later <= newest; later++ {
			require.Equal(s.t, RefusalFence, c.startMember(later, fence, nil).GetRefusal(), "tips %d and %d of %d", first, later, newest)
			s.checkedCount++
			if c.tips[later].MinRound() > fence {
				s.laggingCount++
			}
		}
	}
}

func (s *windowSearch) explore(c windowChain, depth int) {
	s.checkNewestSlot(c)
	s.checkNewestSlot(c.restart())
	if depth == 0 {
		return
	}
	for _, skippedCount := range []uint64{0, 2} {
		s.explore(c.extend(skippedCount, false), depth-1)
		s.explore(c.extend(skippedCount, true), depth-1)
	}
	s.explore(c.restart().extend(0, true), depth-1)
}

// The search covers every chain of 4 or 5 rounds with gaps, approvals, a handover and restarts.
func TestFenceCoversEverySlotThatAnEarlierProcessCouldOpen(t *testing.T) {
	for _, period := range []time.Duration{2500 * time.Millisecond, 2 * time.Second, 1250 * time.Millisecond} {
		t.Run(fmt.Sprint("period ", period), func(t *testing.T) {
			t.Parallel()
			search := &windowSearch{t: t}
			search.explore(newWindowChain(period, 1), 4)
			search.explore(newWindowChain(period, 4), 5)
			require.Positive(t, search.laggingCount)
			require.Positive(t, search.handoverCount)
			t.Logf("%+v", *search)
		})
	}
}

func TestStampIsTheNextRoundUnlessTheWindowHasAGap(t *testing.T) {
	c := newWindowChain(2*time.Second, 1).extend(0, false).extend(10, false).extend(0, false).extend(0, false)
	for tipIndex, expected := range []uint64{1, 2, 3, 4, 15} {
		require.Equal(t, expected, c.startMember(tipIndex, 0, nil).GetStamp())
	}
	require.Equal(t, NoRefusal, c.startMember(4, 14, nil).GetRefusal())

	restarted := newWindowChain(2*time.Second, 1).extend(10, false).restart().extend(0, false)
	require.EqualValues(t, 13, restarted.startMember(1, 0, nil).GetStamp())
	require.EqualValues(t, 14, restarted.startMember(2, 0, nil).GetStamp())

	handedOver := newWindowChain(2*time.Second, 1).extend(0, true).extend(10, true)
	require.EqualValues(t, 13, handedOver.startMember(2, 0, nil).GetStamp())

	// Without the rounds before its tip, a member knows only that each slot had a round.
	c.rounds[2] = nil
	require.EqualValues(t, 5, c.startMember(4, 0, nil).GetStamp())
}

// openTwoSlots returns a member that has committed in two slots, which hold all commits of the first two rounds of the chain.
func openTwoSlots(t *testing.T, c windowChain) (m *windowMember, first, second *Height) {
	m = c.startMember(0, 0, nil)
	first = m.slots[0]
	require.False(t, m.CanOpenSlot(), "the first slot has no quorum of commits")
	require.True(t, commitTo(first, c.transcripts[0].Seal.Round))
	addOtherCommits(first, c.transcripts[0])
	require.True(t, m.CanOpenSlot())
	second = m.openSlot()
	addOtherCommits(second, c.transcripts[1])
	require.True(t, commitTo(second, c.transcripts[1].Seal.Round))
	return m, first, second
}

func TestRevealWaitsForTheEarlierSeals(t *testing.T) {
	m, first, second := openTwoSlots(t, newWindowChain(2500*time.Millisecond, 4).extend(0, false).extend(0, false))
	require.False(t, m.CanOpenSlot(), "the window is full")
	require.False(t, m.CanEnterPriceHeight(first))
	finalizeSeal(second)
	require.Nil(t, second.GetReveal())
	require.False(t, m.CanEnterPriceHeight(second))

	finalizeSeal(first)
	require.NotNil(t, second.GetReveal())
	require.False(t, m.CanEnterPriceHeight(second))
	m.EnterPriceHeight(first, m)
	require.True(t, m.CanEnterPriceHeight(second))
	require.False(t, first.Agreement.Nullify())
}

func TestLaterSlotKeepsItsLogAndVotesOnlyOnAPublishedParent(t *testing.T) {
	c := newWindowChain(time.Second, 4).extend(0, false).extend(0, false)
	m, first, second := openTwoSlots(t, c)
	finalizeSeal(first)
	finalizeSeal(second)
	m.EnterPriceHeight(first, m)
	price := m.EnterPriceHeight(second, m)
	require.True(t, price.Freeze(price.Pool.Members))
	draft := price.Agreement.Frozen()
	require.Nil(t, price.Pool.Complete(draft))
	require.False(t, price.Agreement.Notarize(draft.Hash))
	require.EqualValues(t, 3, m.GetMinRestart(), "round 2 is revealed, so no restart may repeat it")
	m.syncLog()
	beforePublication := m.disk

	require.Equal(t, 1, m.SetTip(c.tips[1], nil))
	require.EqualValues(t, 3, m.GetMinRestart())
	require.False(t, price.Freeze(price.Pool.Members))
	require.False(t, price.Agreement.Notarize(draft.Hash))
	_, _, err := price.Pool.Add(c.transcripts[1].Reveals[1].Encode())
	require.NoError(t, err)
	require.False(t, price.Agreement.Notarize(price.Pool.BuildAll().Hash), "view 0 allows only the block of the frozen draft")
	require.True(t, price.Agreement.Notarize(price.Pool.Complete(draft).Hash))
	m.syncLog()
	for _, disk := range [][]*wire.Record{beforePublication, m.disk} {
		require.Equal(t, second.GetOwnEntry(), c.startMember(1, 2, disk).slots[0].GetOwnEntry())
		require.False(t, c.restart().startMember(2, 2, disk).slots[0].HasCommitted())
	}

	restarted := c.tips[1]
	restarted.Incarnation = 3
	require.Zero(t, m.SetTip(restarted, nil))
	require.False(t, m.openSlot().HasCommitted())
}

func TestNullifyVoteBeforeTheParentIsSyncedAndReplayed(t *testing.T) {
	c := newWindowChain(time.Second, 4).extend(0, false).extend(0, false)
	m, first, second := openTwoSlots(t, c)
	finalizeSeal(first)
	finalizeSeal(second)
	m.EnterPriceHeight(first, m)
	price := m.EnterPriceHeight(second, m)
	require.True(t, price.Freeze(price.Pool.Members))
	m.syncLog()
	require.True(t, price.Agreement.Nullify())
	require.True(t, m.syncLog().IsBinding)
	m.SetTip(c.tips[1], nil)
	m.syncLog()

	later := c.startMember(1, 2, m.disk)
	replayed := later.EnterPriceHeight(later.slots[0], later)
	require.True(t, replayed.Agreement.HasVoted(0, chain.Nullify))
	require.Equal(t, price.Agreement.Frozen().Members, replayed.Agreement.Frozen().Members)
}

func TestVotesOfTwoRoundsThatOneStepPublishesPrecedeThem(t *testing.T) {
	c := newWindowChain(time.Second, 4).extend(0, false).extend(0, false)
	m, first, second := openTwoSlots(t, c)
	m.syncLog()
	require.True(t, first.Agreement.Nullify())
	m.SetTip(c.tips[1], nil)
	require.True(t, second.Agreement.Nullify())
	m.SetTip(c.tips[2], nil)
	require.Len(t, m.syncLog().Preceding, 2)
}

func TestSealOfAPassedRoundFencesTheWindow(t *testing.T) {
	c := newWindowChain(time.Second, 4).extend(10, false)
	m := c.startMember(1, 0, nil)
	h := m.slots[0]
	require.False(t, commitTo(h, 2), "no honest member is known to have committed for round 2")
	addOtherCommits(h, buildTranscript(c.tips[1], 2))
	require.True(t, commitTo(h, 2))
	require.Equal(t, NoRefusal, m.GetRefusal())

	finalizeSeal(h)
	require.False(t, m.CanEnterPriceHeight(h))
	require.Equal(t, RefusalStaleSeal, m.GetRefusal())
	require.True(t, m.GetRefusal().IsFenced())
}

func TestRevealsWithoutApprovalsRuleOutAHandover(t *testing.T) {
	for _, isApproving := range []bool{false, true} {
		c := newWindowChain(time.Second, 1).extend(0, isApproving).extend(0, false)
		m, first, second := openTwoSlots(t, c)
		require.False(t, m.MayHandOver(second, 2))
		require.True(t, m.MayHandOver(second, 3))

		finalizeSeal(first)
		price := m.EnterPriceHeight(first, m)
		for _, reveal := range c.transcripts[0].Reveals {
			_, _, _ = price.Pool.Add(reveal.Encode()) // The own member has another report.
		}
		require.Equal(t, isApproving, m.MayHandOver(second, 3))
	}
}

func TestLaterSlotSignsNothingBeyondTheHorizon(t *testing.T) {
	m, first, second := openTwoSlots(t, newWindowChain(time.Second, 4).extend(0, false).extend(0, false))
	m.config.Fence.Observe(1, 0)
	require.False(t, second.Agreement.Nullify())
	require.True(t, first.Agreement.Nullify())
}

func TestRevealWaitsForNoLaterSealAndEndsWithItsSlot(t *testing.T) {
	c := newWindowChain(time.Second, 4).extend(0, false).extend(0, false)
	m, first, _ := openTwoSlots(t, c)
	finalizeSeal(first)
	require.NotNil(t, first.GetReveal())
	m.SetTip(c.tips[1], nil)
	require.Nil(t, first.GetReveal())
}

func TestSealHeightTakesNoCommitOnceItsPriceHeightHasStarted(t *testing.T) {
	c := newWindowChain(time.Second, 4).extend(0, false)
	m := c.startMember(0, 0, nil)
	h := m.slots[0]
	addOtherCommits(h, c.transcripts[0])
	finalizeSeal(h)
	m.EnterPriceHeight(h, m)
	require.False(t, commitTo(h, 1))
}

// Members 1 and 2 commit for round 3, and member 3 for round 4. The next slot seals round 3 as well.
func TestFinalSealWithoutAQuorumForOneRoundOpensTheNextSlot(t *testing.T) {
	c := newWindowChain(time.Second, 100)
	m := c.startMember(0, 0, nil)
	first, commits := m.slots[0], buildTranscript(c.tips[0], 3).Seal.Commits
	commits[3] = buildTranscript(c.tips[0], 4).Seal.Commits[3]
	addOtherCommits(first, &chain.Transcript{Seal: &chain.Seal{Commits: commits}})
	require.False(t, m.CanOpenSlot())
	finalizeSeal(first)
	require.True(t, m.CanOpenSlot())

	m.EnterPriceHeight(first, m)
	second := m.openSlot()
	addOtherCommits(second, buildTranscript(c.tips[0].LookAhead(1), 3))
	finalizeSeal(second)
	require.False(t, m.CanEnterPriceHeight(second))
}

func TestPendingChangeHoldsBackNoSlotBeforeItIsDue(t *testing.T) {
	m := newWindowChain(time.Second, 10).extend(0, true).startMember(1, 0, nil)
	require.False(t, m.MayHandOver(m.slots[0], 9))
	require.True(t, m.MayHandOver(m.slots[0], 10))
}

func TestSlotsStayOpenOnlyIfTheTipAdvancesInTheirScope(t *testing.T) {
	c := newWindowChain(time.Second, 4).extend(0, false).extend(0, false)
	restarted := c.tips[1]
	restarted.Incarnation = 3
	for name, tip := range map[string]chain.Tip{"same tip": c.tips[0], "restart": restarted} {
		m, _, _ := openTwoSlots(t, c)
		require.Zero(t, m.SetTip(tip, nil), name)
		require.True(t, m.CanOpenSlot(), name)
	}

	// The slots of a member that is behind its log have not replayed it.
	m, _, _ := openTwoSlots(t, c)
	m.SetTip(c.tips[1], nil)
	m.syncLog()
	behind := c.startMember(0, 0, m.disk)
	addOtherCommits(behind.slots[0], c.transcripts[0])
	require.False(t, behind.openSlot().HasCommitted())
	require.Zero(t, behind.SetTip(c.tips[1], nil))
	require.True(t, behind.openSlot().HasCommitted())
}

func TestRunningMemberReadsNoRoundForItsStamp(t *testing.T) {
	c := newWindowChain(time.Second, 4)
	for index := range uint64(8) {
		c = c.extend(index%3, false)
	}
	m := c.startMember(0, 0, nil)
	m.config.GetRound = func(height uint64) *chain.Round {
		require.Equal(t, m.tip.Header.Height, height)
		return c.rounds[height/2-1]
	}
	for index := 1; index < len(c.tips); index++ {
		m.SetTip(c.tips[index], nil)
		require.Equal(t, c.startMember(index, 0, nil).GetStamp(), m.GetStamp())
	}
}

func TestOnlyDroppedRecordsOfTheWrittenScopePrecedeARound(t *testing.T) {
	c := newWindowChain(time.Second, 1).extend(0, true).extend(0, true).extend(0, true).extend(0, false).extend(0, false)
	m, _, second := openTwoSlots(t, c)
	m.syncLog()
	require.True(t, second.Agreement.Nullify())
	m.SetTip(c.tips[1], nil)
	require.Empty(t, m.syncLog().Preceding, "the slot stays open")

	require.True(t, c.rounds[2].Header.IsHandover())
	require.True(t, commitTo(enterSealHeight(m.State, c.tips[3], nil, m), 4))
	require.True(t, commitTo(enterSealHeight(m.State, c.tips[4], nil, m), 5))
	m.SetTip(c.tips[5], nil)
	require.Empty(t, m.syncLog().Preceding, "the log on disk is of the previous committee")
}
