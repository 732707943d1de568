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
	require.NoError(t, checkSyncCharge(t, history, largeRound))
}

func TestKnownUnreadableCommitteeUnderchargesEarlierRounds(t *testing.T) {
	history := tipHistory{Builder: chaintest.NewBuilder(4, 1, 1000)}
	largeRound := history.addTerm(400)
	unreadableRound := history.addTerm(2)
	history.addTerm(1)
	require.NoError(t, checkSyncCharge(t, history, largeRound))
	history.unreadableHash = unreadableRound.Header.CommitteeHash
	knownbug.ExpectFailure(t, "KP21", checkSyncCharge(t, history, largeRound))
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

// checkSyncCharge requests the rounds from largeRound on. The size of a job follows the charge for its rounds.
func checkSyncCharge(t *testing.T, history tipHistory, largeRound *chain.Round) error {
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
	if minSize := earlierRoundCount * len(largeRound.Encode()); jobs[0].TargetSize <= minSize {
		return fmt.Errorf("TargetSize is %d bytes, expected more than %d", jobs[0].TargetSize, minSize)
	}
	return nil
}
