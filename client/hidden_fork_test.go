package client_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// The served chain restarts from round 4. One reader's chain has that round, and the other's has forked in round 3.
// Both readers have the same endpoint, and only the dropped rounds would open the hashes in which their checkpoints differ.
func TestCheckpointsBeforeATruncationAndAHiddenForkDifferOnlyInHashes(t *testing.T) {
	t.Parallel()
	served, truncated, forked := buildChain("rrRe"), buildChain("rrrrrr"), buildChain("xrrrrr")
	require.Equal(t, "fork", relateChains(listChain(forked), listChain(served)))
	require.Contains(t, relateChains(listChain(truncated), listChain(served)), "has dropped rounds 5 to 8")
	truncatedHeader, forkedHeader := truncated.Tip.Header, *forked.Tip.Header
	for _, round := range listChain(served) {
		require.NotContains(t, []chain.Hash{truncatedHeader.PreviousHash, forkedHeader.PreviousHash}, round.Header.Hash())
	}
	forkedHeader.PreviousHash, forkedHeader.HistoryRoot = truncatedHeader.PreviousHash, truncatedHeader.HistoryRoot
	forkedHeader.SealHash = truncatedHeader.SealHash
	require.Equal(t, *truncatedHeader, forkedHeader)
}

// The served chain's handover replaces a round of the reader. Only the certificate of a restart can make that a truncation.
func TestSDKsAgreeOnARivalHandover(t *testing.T) {
	t.Parallel()
	var cases []agreementCase
	var answers [][]string
	rivalRound := buildChain("p").Tip.Header.Round
	truncation := fmt.Sprintf("100 after restart 20 has dropped rounds %d to %d", rivalRound, rivalRound)
	for _, test := range []struct{ trusted, served, expected string }{
		{"p", "hU", truncation},
		{"p", "HU", truncation},
		{"p", "hUh", truncation},
		{"p", "hUU", truncation},
		{"p", "hR", "fork"},
		{"p", "HR", "fork"},
		// The next committee has continued without a restart, so the handover had a certificate.
		{"p", "hur", "fork"},
		{"p", "hurR", "fork"},
		{"p", "HurR", "fork"},
		// The chains have forked before the handover's parent.
		{"xp", "rhU", "fork"},
		{"xp", "rHU", "fork"},
		{"xpr", "rhU", "fork"},
		// The reader has a round of a later restart.
		{"pR", "hU", "fork"},
	} {
		served := buildChain(test.served + "e")
		name := fmt.Sprintf("checkpoint %q, served %q", test.trusted, test.served)
		shared := newAgreementCase(t, name, buildChain(test.trusted), served, startNode(t, served).URL, question{Kind: "latest"})
		cases, answers = append(cases, shared), append(answers, answerInGo(t, shared))
		assert.Equal(t, test.expected, answers[len(answers)-1][0], name)
	}
	requireAgreement(t, cases, answers)
}

func TestSubscriptionReportsARivalHandoverBeforeItsLastRoundAsATruncation(t *testing.T) {
	t.Parallel()
	followed, served := buildChain("prr"), buildChain("hUr")
	rivalRound := followed.Tip.Header.Round - 2
	synctest.Test(t, func(t *testing.T) {
		var current atomic.Pointer[memoryHost]
		current.Store(new(newMemoryHost(followed)))
		oracle := newMemoryClient(t, followed, client.Options{OnTruncation: func(*client.TruncatedError) {}},
			func(r *http.Request) (*http.Response, error) { return (*current.Load())(r) })
		for round := uint64(1); round <= followed.Tip.Header.Round; round++ {
			requireAuthenticPrice(t, followed, oracle, pastReads["round"], round)
		}
		current.Store(new(newMemoryHost(served)))
		subscription := oracle.SubscribeAfter(t.Context(), followed.Tip.Header)
		defer subscription.Close()
		_, err := subscription.NextBatch(t.Context())
		require.Equal(t, &client.TruncatedError{BaseRound: rivalRound - 1, Restart: 20, LostRound: rivalRound + 2}, err)
		require.NoError(t, oracle.AcknowledgeTruncation(20))
		batch, err := subscription.NextBatch(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 20, batch[0].Header.Round)
	})
}

// Retired keys have signed the rival, whose term would begin before the checkpoint's round.
func TestRivalHandoverHidesNoRetirement(t *testing.T) {
	t.Parallel()
	network, forged := buildChain("prhe"), buildChain("hUe")
	synctest.Test(t, func(t *testing.T) {
		options := newOptionsWithCheckpoint(t, buildChain("p"))
		_, err := newMemoryClient(t, network, options, newMemoryHost(forged), newMemoryHost(network)).GetLatestRound(t.Context())
		require.ErrorIs(t, err, client.ErrFork)
	})
}

// A checkpoint after the rival's round does not show the rival's parent, so the same answer would have to hide a fork.
func TestKnownUncertifiedRivalHandoverRaisesTheForkAlarm(t *testing.T) {
	t.Parallel()
	served := buildChain("rhU")
	readLatestRound := func(trusted string) error {
		options := newOptionsWithCheckpoint(t, buildChain(trusted))
		_, err := newMemoryClient(t, served, options, newMemoryHost(served)).GetLatestRound(t.Context())
		return err
	}
	require.ErrorIs(t, readLatestRound("xprr"), client.ErrFork)
	err := readLatestRound("rprr")
	knownbug.ExpectFailure(t, "KN10", err)
	require.ErrorIs(t, err, client.ErrFork)
}
