package node

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/wakeup"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestValidConflictsAreStoredWithoutARound(t *testing.T) {
	t.Parallel()
	tip, logger := chaintest.NewBuilder(4, 1, 0).Tip, slog.New(slog.DiscardHandler)
	rounds, err := store.Open(t.TempDir(), store.Options{Genesis: tip.Genesis, Logger: logger})
	require.NoError(t, err)
	defer rounds.Close()
	newConflict := func(accusedID, signerID int) replica.Conflict {
		evidence := &chain.Evidence{
			FormatVersion: chain.FormatVersion, Height: 1, CommitteeHash: tip.Committee.Hash(),
			Member: tip.Committee.FindMember(chaintest.NewKey(accusedID).PublicKey()),
		}
		for block := range byte(2) {
			vote := chain.Vote{Kind: chain.Notarize, View: 1, BlockHash: chain.Hash{block}}
			signature, _ := chain.StandardVerifier{}.Aggregate(chaintest.NewKey(signerID).SignShare(vote.Message(tip.Scope(), 1)))
			evidence.Votes = append(evidence.Votes, chain.SignedVote{Vote: vote, Signature: signature})
		}
		return replica.Conflict{Evidence: evidence, Committee: tip.Committee}
	}
	writer := &evidenceWriter{store: rounds, networkID: tip.Genesis.NetworkID(), logger: logger, added: wakeup.New()}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var task sync.WaitGroup
	task.Go(func() { writer.run(ctx) })

	forged, valid, atStop := newConflict(0, 1), newConflict(1, 1), newConflict(2, 2)
	writer.addOutput(&replica.Output{Conflicts: []replica.Conflict{forged, valid}})
	require.Eventually(t, func() bool { return len(rounds.Evidence()) > 0 }, time.Minute, time.Millisecond)
	cancel()
	task.Wait()
	writer.addOutput(&replica.Output{Conflicts: []replica.Conflict{atStop}})
	writer.storeRemaining()
	require.ElementsMatch(t, []*chain.Evidence{valid.Evidence, atStop.Evidence}, rounds.Evidence())
}
