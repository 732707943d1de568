package replica_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// tipHistory returns only the newest round, as if the others were older than those that New loads.
type tipHistory struct {
	*chaintest.Builder
	tipRound *chain.Round
}

func (h tipHistory) LatestHeight() uint64 { return h.tipRound.Header.Height }

func (h tipHistory) RoundAtHeight(height uint64) (*chain.Round, error) {
	if height != h.LatestHeight() {
		return nil, errNotStored
	}
	return h.tipRound, nil
}

func (h tipHistory) Transcript(uint64) (*chain.Transcript, error) { return nil, errNotStored }

func (h tipHistory) Committee(hash chain.Hash) (*chain.Committee, error) {
	return h.Committees[hash], nil
}

// The second of three committees has 400 pairs, and the others have one. The size of a job follows the charge for its rounds.
func TestRestartedMemberChargesOldRoundsForTheLargestCommittee(t *testing.T) {
	history := tipHistory{Builder: chaintest.NewBuilder(4, 1, 1000)}
	var largeRound *chain.Round
	for _, pairCount := range []int{400, 1} {
		next := history.NewCommittee(0, 4, chaintest.NewPairs(pairCount))
		largeRound = history.tipRound
		for history.Tip.Committee != next {
			history.Extend(chaintest.Options{Approve: next})
		}
		history.tipRound, _ = history.Extend(chaintest.Options{})
	}

	now := replica.Instant{Monotonic: time.Second, Wall: time.UnixMilli(1000)}
	config := replica.Config{
		Genesis: history.Tip.Genesis, Signer: chaintest.NewKey(0), Verifier: chain.StandardVerifier{}, Random: rand.Reader,
		History: history,
	}
	member, err := replica.New(config, now)
	require.NoError(t, err)
	requester := chaintest.NewKey(1).PublicKey()
	member.Connect(now, requester)
	member.Advance(now)

	request := &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{}}
	member.Receive(now, requester, &wire.Message{Height: largeRound.Header.Height, Body: request})
	jobs := member.Advance(now).SyncJobs
	require.Len(t, jobs, 1)
	earlierRoundCount := int(history.LatestHeight()-largeRound.Header.Height) / 2
	require.Greater(t, jobs[0].TargetSize, earlierRoundCount*len(largeRound.Encode()))
}
