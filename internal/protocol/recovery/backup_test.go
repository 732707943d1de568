package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newCopiedRecovery has the answers of members 1 and 2, whose logs are copies too.
func newCopiedRecovery(isPossibleBackup bool) *Recovery {
	r := New(Config{
		IsLogCopied: true, IsLogPossibleBackup: isPossibleBackup, Nonce: nonce,
		PublicKey: committee.Members[0].PublicKey, Tip: &chain.Header{Height: height - 1},
	})
	unconfirmed := newAnswer(height, nonce, false)
	unconfirmed.GetRecoveryResponse().IsUnconfirmed = true
	deliverAnswers(r, unconfirmed, 1, 2)
	return r
}

func getAwaitedNames(r *Recovery) string {
	_, names, _ := strings.Cut(r.ExplainWait(height), "it still needs that of ")
	return names
}

func TestOnlyAPossibleBackupWaitsForAMemberWithLostVotes(t *testing.T) {
	for isPossibleBackup, reason := range map[bool]string{false: "a limited time", true: "may be an old backup"} {
		r := newCopiedRecovery(isPossibleBackup)
		require.Contains(t, r.ExplainWait(height), reason)
		require.Equal(t, committee.Members[3].Name, getAwaitedNames(r))

		deliverAnswers(r, newAnswer(height, nonce, true), 3)
		require.Equal(t, !isPossibleBackup, r.IsDone())
		deliverAnswers(r, newAnswer(height, nonce, false), 3)
		require.True(t, r.IsDone())
	}
}

func TestOnlyAPossibleBackupWaitsForPendingMembers(t *testing.T) {
	pending := chaintest.NewBuilder(5, 1, 1000).Tip.Committee
	for _, isPossibleBackup := range []bool{false, true} {
		r := newCopiedRecovery(isPossibleBackup)
		require.Equal(t, isPossibleBackup, r.NeedsPendingAnswers(height))
		r.AwaitPendingMembers(pending)
		deliverAnswers(r, newAnswer(height, nonce, false), 3)
		require.Equal(t, !isPossibleBackup, r.IsDone())
		if isPossibleBackup {
			require.Equal(t, pending.Members[4].Name, getAwaitedNames(r))
		}

		r.ReceiveAnswer(pending.Members[4].PublicKey, newAnswer(height, nonce, false))
		r.Advance(committee, 0, height, false)
		require.True(t, r.IsDone())
	}
}

func TestOverrideNeedsPendingAnswersOnlyInAHandshakeAtASealHeight(t *testing.T) {
	r := newRecovery(nil, true, true, height)
	require.True(t, r.NeedsPendingAnswers(height))
	require.False(t, r.NeedsPendingAnswers(height+1))
	deliverAnswers(r, newAnswer(height, nonce, false), 1, 2, 3)
	require.False(t, r.NeedsPendingAnswers(height))
}

func TestPossibleBackupWaitsForAPendingMemberWithLostVotes(t *testing.T) {
	pending := chaintest.NewBuilder(5, 1, 1000).Tip.Committee
	joiner := pending.Members[4]
	r := newCopiedRecovery(true)
	r.AwaitPendingMembers(pending)
	deliverAnswers(r, newAnswer(height, nonce, false), 3)

	r.ReceiveAnswer(joiner.PublicKey, newAnswer(height, nonce, true))
	require.False(t, r.Advance(committee, 0, height, true))
	require.Equal(t, joiner.Name, getAwaitedNames(r))
	r.ReceiveAnswer(joiner.PublicKey, newAnswer(height, nonce, false))
	require.True(t, r.Advance(committee, 0, height, false))
}
