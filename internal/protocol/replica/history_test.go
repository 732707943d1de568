package replica_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// tipHistory returns only the newest round, as if the others were older than those that New loads.
type tipHistory struct {
	*chaintest.Builder
	tipRound       *chain.Round
	unreadableHash chain.Hash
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
	if hash == h.unreadableHash {
		return nil, errNotStored
	}
	return h.Committees[hash], nil
}

// The second of three committees has 400 pairs, and the others have one.
func TestRestartedMemberChargesOldRoundsForTheLargestCommittee(t *testing.T) {
	history := tipHistory{Builder: chaintest.NewBuilder(4, 1, 1000)}
	largeRound := history.addTerm(400)
	history.addTerm(1)
	require.Less(t, measureUndercharge(t, history, largeRound), 1.0)
}

func TestKnownUnreadableCommitteeUnderchargesEarlierRounds(t *testing.T) {
	history := tipHistory{Builder: chaintest.NewBuilder(4, 1, 1000)}
	largeRound := history.addTerm(400)
	unreadableRound := history.addTerm(2)
	history.addTerm(1)
	require.Less(t, measureUndercharge(t, history, largeRound), 1.0)
	history.unreadableHash = unreadableRound.Header.CommitteeHash
	factor := measureUndercharge(t, history, largeRound)
	knownbug.ExpectAtMost(t, "KP21", "the size of the rounds divided by their charge", factor, 15)
	var violation error
	if factor >= 1 {
		violation = fmt.Errorf("the rounds have %.1f times the size of their charge, expected less than 1", factor)
	}
	knownbug.ExpectFailure(t, "KP21", violation)
}

// addTerm hands over to a committee with pairCount pairs, and returns its first round.
func (h *tipHistory) addTerm(pairCount int) *chain.Round {
	next := h.NewCommittee(0, 4, chaintest.NewPairs(pairCount))
	for h.Tip.Committee != next {
		h.Extend(chaintest.Options{Approve: next})
	}
	h.tipRound, _ = h.Extend(chaintest.Options{})
	return h.tipRound
}

// measureUndercharge requests the rounds from largeRound on, and returns their size at that of largeRound, divided by the
// TargetSize of the job, which follows the charge for them.
func measureUndercharge(t *testing.T, history tipHistory, largeRound *chain.Round) float64 {
	t.Helper()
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
	return float64(earlierRoundCount*len(largeRound.Encode())) / float64(jobs[0].TargetSize)
}
