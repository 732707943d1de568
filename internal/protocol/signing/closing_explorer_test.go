package signing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// The searches of this file have the honest members 0 to 2, and one faulty author with three commits.
const (
	closingHonestCount = 3
	faultyAuthor       = 3
	// copiedVersion is made after a reveal, so no frozen set has it. noVersion stands for no commit of faultyAuthor.
	noVersion, copiedVersion = 0, 3
	everyMember              = 1<<memberCount - 1
)

// commitSet has a bit for each honest author, and a version of the faulty commit.
type commitSet struct{ honest, version byte }

func (s commitSet) getMembers() byte { return s.honest | min(s.version, 1)<<faultyAuthor }

func (s commitSet) contains(other commitSet) bool {
	return other.honest&^s.honest == 0 && (other.version == noVersion || other.version == s.version)
}

// listSeals returns every set of quorum weight with a version up to maxVersion.
func listSeals(maxVersion byte) (sets []commitSet) {
	for honest := range byte(1 << closingHonestCount) {
		for version := range maxVersion + 1 {
			if set := (commitSet{honest, version}); (chain.Bitmap{set.getMembers()}).Count() >= closingHonestCount {
				sets = append(sets, set)
			}
		}
	}
	return sets
}

// closingMember runs the real rules of one member at the first seal height, with free signatures.
type closingMember struct {
	*Height
	hasClosed bool
}

// SendVote requires that close names the frozen seal, so that all honest signers of a closure have frozen the same commits.
func (m *closingMember) SendVote(message *wire.Vote) {
	if vote, _ := message.Parse(); vote.Kind == chain.Close && vote.BlockHash != m.Agreement.Frozen().Hash {
		panic("a close vote does not name the frozen seal")
	}
}

func (*closingMember) ForwardCertificate(*wire.Certificate) {}
func (*closingMember) ReportEvidence(*chain.Evidence)       {}
func (*closingMember) ReportConflict(*chain.Evidence)       {}
func (*closingMember) ReportDrop(string)                    {}

var closingTip = chaintest.NewBuilder(memberCount, 1, 1000).Tip

func newClosingMember(id int, frozen commitSet) *closingMember {
	keys := freeKeys{closingTip.Committee.Members[id].PublicKey}
	fence := restart.NewFence(keys.key)
	fence.Observe(horizon, 0)
	fence.Start(nonce, restart.TickBound{Round: 0})
	for _, member := range closingTip.Committee.Members {
		fence.ReceiveAnswer(member.PublicKey, &wire.FenceAnswer{Nonce: nonce, StartHorizon: 1})
	}

	m := &closingMember{}
	config := Config{Signer: keys, Verifier: keys, Fence: fence, GetRound: func(uint64) *chain.Round { return nil }}
	m.Height = enterSealHeight(NewState(config, closingTip), closingTip, nil, m)
	m.addCommits(encodeCommits(frozen)...)
	if !m.Freeze(m.Pool.Members) {
		panic(fmt.Sprintf("member %d cannot freeze %v", id, frozen))
	}
	return m
}

func encodeCommits(set commitSet) (commits [][]byte) {
	for member := range (chain.Bitmap{set.getMembers()}).All() {
		commit := chain.Commit{Member: member, Round: 1}
		if member == faultyAuthor {
			commit.Digest[0] = set.version
		}
		commits = append(commits, commit.Encode())
	}
	return commits
}

func (m *closingMember) addCommits(commits ...[]byte) {
	for _, commit := range commits {
		if _, _, err := m.Pool.Add(commit); err != nil {
			panic(err)
		}
	}
}

// resolveSeal returns the block of set, as the description in a proposal gives it.
func (m *closingMember) resolveSeal(set commitSet) *pool.Block {
	builder := pool.NewCommitPool(closingTip, freeKeys{}, nil)
	if err := builder.AddMissing(encodeCommits(set)); err != nil {
		panic(err)
	}
	return m.resolveBlock(builder.BuildAll())
}

func (m *closingMember) resolveBlock(block *pool.Block) *pool.Block {
	return m.Pool.Resolve(&pool.Candidate{Description: block.Describe(func(*pool.Entry) bool { return true })})
}

func (m *closingMember) enterNextView() {
	m.Agreement.RenewPairingBudget()
	m.Agreement.ReceiveCertificate(faultyAuthor, newFreeCertificate(chain.Nullify, int(m.Agreement.View()), chain.Hash{}))
}

// Before its first notarization a seal is exempt from no rule, so it needs these votes from a signer of the closure.
// A member tries to close in any of views 0 to 2, before or after its vote there, and to vote for any seals in views 1 and 2.
func TestClosedMemberVotesOnlyForFrozenCommitsAndOmitsOnlyWaivedOnes(t *testing.T) {
	t.Parallel()
	var counts votingCounts
	for _, frozen := range listSeals(copiedVersion - 1) {
		// Two senders waive the listed members, and three make them absent.
		for noticeCount := range 4 {
			for _, listed := range []byte{everyMember &^ frozen.getMembers(), 1 << 1, everyMember} {
				for closeStep := range 6 {
					votingCase{frozen, noticeCount, listed, closeStep}.checkVotes(t, &counts)
				}
			}
		}
	}
	require.Positive(t, counts.afterClosing)
	require.Positive(t, counts.omitting)
}

// votingCase has noticeCount senders list the members of listed.
type votingCase struct {
	frozen      commitSet
	noticeCount int
	listed      byte
	closeStep   int
}

// votingCounts shows that the search reaches the votes that it is about.
type votingCounts struct{ afterClosing, omitting int }

func (c votingCase) checkVotes(t *testing.T, counts *votingCounts) {
	t.Helper()
	seals := listSeals(copiedVersion)
	for index := range len(seals) * len(seals) {
		m := newClosingMember(0, c.frozen)
		for sender := range c.noticeCount {
			m.Pool.Absences.Add(sender+1, chain.Bitmap{c.listed})
		}
		requested := []commitSet{c.frozen, seals[index/len(seals)], seals[index%len(seals)]}
		voted := m.voteInViews(c.closeStep, requested...)

		var waived byte
		if c.noticeCount >= 2 {
			waived = c.listed
		}
		// A description with another version proves an equivocation.
		isConflicting := func(seal commitSet) bool { return seal.version != noVersion && seal.version != c.frozen.version }
		if slices.ContainsFunc(requested, isConflicting) {
			waived |= 1 << faultyAuthor
		}
		for _, seal := range voted {
			omitted := c.frozen.getMembers() &^ seal.getMembers()
			if m.hasClosed && !c.frozen.contains(seal) || omitted&^waived != 0 {
				t.Fatalf("member 0 votes for %v in %+v", voted, c)
			}
			counts.omitting += int(min(omitted, 1))
		}
		if m.hasClosed {
			counts.afterClosing += len(voted) - 1
		}
	}
}

// voteInViews asks for a vote for one of seals in each view, and to close at closeStep, of which a view has two. It returns the votes cast.
func (m *closingMember) voteInViews(closeStep int, seals ...commitSet) (voted []commitSet) {
	for view, seal := range seals {
		m.hasClosed = m.hasClosed || closeStep == 2*view && m.Close()
		if m.Agreement.Notarize(m.resolveSeal(seal).Hash) {
			voted = append(voted, seal)
		}
		m.hasClosed = m.hasClosed || closeStep == 2*view+1 && m.Close()
		m.enterNextView()
	}
	return voted
}

// closingCase is the state in which messages become timely, with member 0 as the leader.
type closingCase struct {
	frozen [closingHonestCount]commitSet
	// notices are the first ones of the honest members. The faulty member lists everybody to the members of faultyRecipients.
	notices          [closingHonestCount]byte
	faultyRecipients byte
	// hasCopy means that the leader gets copiedVersion before the other members' offers.
	hasCopy bool
}

// run returns how many honest members have closed and refuse the proposal, and whether the leader finds W/3 omitted.
func (c closingCase) run() (closedCount, refusalCount int, isBlocked bool) {
	var members [closingHonestCount]*closingMember
	for id := range members {
		members[id] = newClosingMember(id, c.frozen[id])
		// The member closes before any notice lists one of its commits.
		if members[id].Close() {
			closedCount++
		}
		if c.faultyRecipients>>id&1 == 1 {
			members[id].Pool.Absences.Add(faultyAuthor, chain.Bitmap{everyMember &^ c.frozen[id].getMembers()})
		}
	}
	// Each pass delivers the honest notices, and members close as soon as they may. Only the last pass follows every close vote.
	notices := c.notices
	for remaining := closingHonestCount + 1; remaining > 0; remaining-- {
		sent := notices
		for id, m := range members {
			// Any notice of a frozen commit prevents closing, so those arrive second.
			m.addNotices(sent, ^c.frozen[id].getMembers())
			if remaining > 1 && m.Close() {
				closedCount++
			}
			m.addNotices(sent, everyMember)
			if c.faultyRecipients>>id&1 == 1 {
				m.Pool.Absences.Add(faultyAuthor, chain.Bitmap{everyMember})
			}
			notices[id] |= m.Pool.Absences.Waived[0]
		}
	}

	leader := members[0]
	if c.hasCopy {
		leader.addCommits(encodeCommits(commitSet{version: copiedVersion})...)
	}
	for _, frozen := range c.frozen {
		leader.addCommits(encodeCommits(frozen)...)
	}
	proposed := leader.Pool.BuildProposal()
	for _, m := range members {
		m.enterNextView()
		for _, commits := range leader.Pool.ListEquivocations(proposed) {
			m.addCommits(commits[0].Encoded, commits[1].Encoded)
		}
		if !m.Agreement.CanNotarize(m.resolveBlock(proposed).Hash) {
			refusalCount++
		}
	}
	return closedCount, refusalCount, leader.Pool.GetOmitted().Count() > 1
}

func (m *closingMember) addNotices(notices [closingHonestCount]byte, mask byte) {
	for sender, notice := range notices {
		m.Pool.Absences.Add(sender, chain.Bitmap{notice & mask})
	}
}

// The faulty member votes for nothing, so the proposal needs every honest vote.
func TestEveryHonestMemberVotesForAnHonestProposalUnlessAThirdIsOmitted(t *testing.T) {
	t.Parallel()
	sets, notices := listSeals(copiedVersion-1), []byte{0, 1 << 2, 1 << faultyAuthor}
	if *isLong {
		notices = append(notices, 1<<0, 1<<1)
	}
	caseCount := 2 << closingHonestCount
	for range closingHonestCount {
		caseCount *= len(sets) * len(notices)
	}

	var closureCount, blockedCount int
	for index := range caseCount {
		draw := func(count int) (digit int) {
			index, digit = index/count, index%count
			return digit
		}
		c, isPossible := closingCase{faultyRecipients: byte(draw(1 << closingHonestCount)), hasCopy: draw(2) == 1}, true
		for id := range closingHonestCount {
			c.frozen[id], c.notices[id] = sets[draw(len(sets))], notices[draw(len(notices))]
			isPossible = isPossible && c.frozen[id].honest>>id&1 == 1 && c.notices[id]>>id&1 == 0
		}
		if !isPossible {
			continue
		}

		closedCount, refusalCount, isBlocked := c.run()
		isWithinBudget := (c.notices[0]|c.notices[1]|c.notices[2])&^(1<<faultyAuthor) == 0
		if refusalCount > 0 && !isBlocked || isBlocked && isWithinBudget {
			t.Fatalf("%d members refuse the proposal, and isBlocked is %t, in %+v", refusalCount, isBlocked, c)
		}
		closureCount += closedCount / 2
		blockedCount += min(refusalCount, 1)
	}
	require.Positive(t, closureCount)
	require.Positive(t, blockedCount, "no case needs the restart of a blocked seal")
}
