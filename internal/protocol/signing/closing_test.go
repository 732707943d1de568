package signing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func (f *fixture) listLastMember(senders ...int) {
	for _, sender := range senders {
		f.Pool.Absences.Add(sender, chain.Bitmap{0b1000})
	}
}

func TestReportLeavesWithAClosureUnlessItsSealLacksTheOwnCommit(t *testing.T) {
	for members, isRevealed := range map[byte]bool{0b1111: true, 0b1110: false} {
		f := newFixture()
		f.commitReport(1)
		f.addCommits(1, 2, 3)
		hash := f.Pool.Build(chain.Bitmap{members}).Hash
		f.certify(chain.Notarize, hash)
		require.Nil(t, f.GetReveal())

		f.certify(chain.Close, hash)
		require.Equal(t, isRevealed, f.GetReveal() != nil)
		require.Nil(t, f.Agreement.Decision())
	}
}

func TestMemberDoesNotCloseOnTheCommitOfAListedMember(t *testing.T) {
	f := newFixture()
	f.commitReport(1)
	f.addCommits(1, 2, 3)
	require.True(t, f.Freeze(f.Pool.Members))
	require.True(t, f.CanClose())
	f.listLastMember(1)
	require.False(t, f.Close())
}

func TestMemberClosesOnceAndOnlyIfEveryMissingMemberIsAbsent(t *testing.T) {
	f := newFixture()
	f.commitReport(1)
	f.addCommits(1, 2)
	f.listLastMember(0, 1)
	require.False(t, f.Close(), "nothing is frozen")
	require.True(t, f.Freeze(f.Pool.Members))
	require.False(t, f.Close(), "member 3 is only waived")

	f.listLastMember(2)
	require.True(t, f.Close())
	require.False(t, f.Close())
	require.Len(t, f.sentVotes, 1)
	require.EqualValues(t, 2, f.state.GetMinRestart(), "a restart must not repeat the round")
}

func TestMemberDoesNotCloseWithoutAQuorumForOneRound(t *testing.T) {
	f := newFixture()
	f.commitReport(2)
	f.addCommits(1, 2)
	f.listLastMember(0, 1, 2)
	require.True(t, f.Freeze(f.Pool.Members))
	require.False(t, f.Close())
}

func TestMemberDoesNotCloseAtAPriceHeight(t *testing.T) {
	f := newFixture()
	f.decideSeal()
	f.enterPriceHeight()
	for _, reveal := range f.others.Reveals[1:] {
		_, _, err := f.Pool.Add(reveal.Encode())
		require.NoError(t, err)
	}
	require.True(t, f.Freeze(f.Pool.Members))
	require.False(t, f.Close())
}

func TestSealIsBlockedOnlyAfterFailedViewsWithAThirdOmitted(t *testing.T) {
	for listed, expected := range map[byte]Refusal{0b1000: NoRefusal, 0b1100: RefusalStaleSeal} {
		m := newClosingMember(0, commitSet{0b111, 1})
		for sender := range closingHonestCount {
			m.Pool.Absences.Add(sender, chain.Bitmap{listed})
		}
		for range maxBlockedView + 1 {
			require.Equal(t, NoRefusal, m.state.GetRefusal())
			m.enterNextView()
		}
		require.Equal(t, expected, m.state.GetRefusal())

		m.Agreement.ReceiveCertificate(faultyAuthor, newFreeCertificate(chain.Finalize, 0, m.Agreement.Frozen().Hash))
		require.Equal(t, NoRefusal, m.state.GetRefusal())
	}
}

func TestMemberThatHasEnteredARestartDoesNotClose(t *testing.T) {
	m := newClosingMember(0, commitSet{0b111, 1})
	m.state.log.enteredRestart = 2
	require.True(t, m.CanClose())
	require.False(t, m.Close())
}
