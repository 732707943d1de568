package trust_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// testChain is a trust.Source with one chain of 1 s rounds.
type testChain struct {
	*chaintest.Builder
	headers []*chain.CertifiedHeader
	// crossCheck is nil if the reader has no other source.
	crossCheck func(*trust.Advance) error
}

func newChain(roundCount int) *testChain {
	return (&testChain{Builder: chaintest.NewBuilder(4, 2, 1_800_000_000_000)}).addRounds(roundCount, chaintest.Options{})
}

// newBranch shares the first sharedCount rounds with newChain, and has other prices up to lastRound.
func newBranch(sharedCount, lastRound int) *testChain {
	return newChain(sharedCount).addRounds(lastRound-sharedCount,
		chaintest.Options{Price: func(int, int) chain.Price { return chain.MinPrice }})
}

func (c *testChain) addRounds(count int, options chaintest.Options) *testChain {
	for range count {
		round, _ := c.Extend(options)
		c.headers = append(c.headers, new(chain.NewCertifiedHeader(round)))
	}
	return c
}

func (c *testChain) handOver(firstID int) *testChain {
	for next := c.NewCommittee(firstID, 4, chaintest.NewPairs(2)); c.Tip.Committee != next; {
		c.addRounds(1, chaintest.Options{Approve: next})
	}
	return c
}

func (c *testChain) getLatest() *chain.CertifiedHeader { return c.headers[len(c.headers)-1] }

func (c *testChain) GetCommittee(_ context.Context, hash chain.Hash) (*chain.Committee, error) {
	if committee := c.Committees[hash]; committee != nil {
		return committee, nil
	}
	return nil, trust.ErrUnavailable
}

func (c *testChain) GetHandovers(_ context.Context, hash chain.Hash) (page []chain.CertifiedHeader, _ error) {
	for _, header := range c.headers {
		if header.IsHandover() && header.CommitteeHash == hash {
			page = append(page, *header)
		}
	}
	return page, nil
}

func (c *testChain) GetFirstHeader(_ context.Context, round uint64) (*chain.CertifiedHeader, error) {
	for _, header := range c.headers {
		if header.Round >= round {
			return header, nil
		}
	}
	return nil, trust.ErrNotPublished
}

func (c *testChain) FindHistoryProof(_ context.Context, later *chain.Header, index uint64) (*chain.HistoryProof, error) {
	var whole chain.HistoryWindow
	for _, child := range c.headers[1:min(int(later.HistorySize())+1, len(c.headers))] {
		whole.Leaves = append(whole.Leaves, child.ParentLeaf())
	}
	proof, err := whole.Prove(later.HistorySize(), index)
	return &proof, err
}

func (c *testChain) CrossCheck(_ context.Context, advance *trust.Advance) error {
	if c.crossCheck == nil {
		return nil
	}
	return c.crossCheck(advance)
}

func (c *testChain) verifyHeaders(verifier *trust.Verifier, headers ...*chain.CertifiedHeader) error {
	_, err := verifier.VerifyHeaders(context.Background(), c, headers, trust.Attachments{})
	return err
}

// newVerifier returns a verifier whose checkpoint is the latest round of c, and whose clock is at the sample time of nowRound.
func newVerifier(t *testing.T, c *testChain, nowRound uint64) *trust.Verifier {
	genesis := c.Tip.Genesis
	verifier := trust.NewVerifier(trust.Options{
		Genesis: genesis, Root: trust.NewGenesisCheckpoint(genesis), MaxAge: time.Hour,
		Now: func() time.Time { return time.UnixMilli(genesis.SampleTimeMs(nowRound)) },
	})
	require.NoError(t, c.verifyHeaders(verifier, c.getLatest()))
	return verifier
}

func TestEveryHeaderOfTheChainVerifiesAgainstEveryCheckpoint(t *testing.T) {
	whole := newChain(2).handOver(4).handOver(8).addRounds(3, chaintest.Options{})
	for count := 1; count <= len(whole.headers); count++ {
		for _, header := range whole.headers {
			verifier := newVerifier(t, &testChain{Builder: whole.Builder, headers: whole.headers[:count]}, 1)
			require.NoError(t, whole.verifyHeaders(verifier, header))
			require.Equal(t, max(header.Round, uint64(count)), verifier.GetCheckpoint().Header.Round)
			require.True(t, verifier.IsVerified(header.HeaderHash))
		}
	}
}

func TestEveryHeaderOfAnotherBranchRaisesTheAlarm(t *testing.T) {
	const sharedCount, lastRound = 2, 10
	branch := newBranch(sharedCount, lastRound)
	for count := sharedCount + 1; count <= lastRound; count++ {
		trusted := newChain(count)
		for _, header := range branch.headers[sharedCount:] {
			verifier, source := newVerifier(t, trusted, 1), trusted
			if header.Round > uint64(count) {
				source = branch
			}
			require.ErrorIs(t, source.verifyHeaders(verifier, header), trust.ErrFork, "checkpoint %d, round %d", count, header.Round)
			require.EqualValues(t, count, verifier.GetCheckpoint().Header.Round)
			require.ErrorIs(t, trusted.verifyHeaders(verifier, trusted.headers[0]), trust.ErrFork)
		}
	}
}

func TestAlarmNeedsAValidCertificate(t *testing.T) {
	trusted, branch := newChain(5), newBranch(2, 9)
	for _, header := range branch.headers[2:] {
		header.Certificate = branch.headers[0].Certificate
		verifier := newVerifier(t, trusted, 1)
		require.ErrorIs(t, errors.Join(trusted.verifyHeaders(verifier, header), branch.verifyHeaders(verifier, header)),
			chain.ErrInvalidSignature)
		require.NoError(t, verifier.GetFork())
	}
}

func TestRetiredKeysAreRefusedWithoutAnAlarm(t *testing.T) {
	trusted, forged := newChain(2).handOver(4).addRounds(2, chaintest.Options{}), newBranch(2, 14)
	verifier := newVerifier(t, trusted, 1)
	for _, header := range forged.headers[2:] {
		require.ErrorIs(t, trusted.verifyHeaders(verifier, header), trust.ErrRetired, "round %d", header.Round)
	}
	require.NoError(t, verifier.GetFork())
}

func TestStaleCheckpointAdvancesOnlyAfterItsCrossCheck(t *testing.T) {
	honest := newChain(2).handOver(4).handOver(8).addRounds(2, chaintest.Options{})
	for name, test := range map[string]struct {
		answering   *testChain
		expectedErr error
	}{
		"the same chain":             {newChain(2).handOver(4).handOver(8).addRounds(1, chaintest.Options{}), nil},
		"no handover":                {newBranch(2, 12), trust.ErrRetired},
		"a round before it":          {newBranch(2, 4), trust.ErrRetired},
		"no second handover":         {newChain(2).handOver(4).addRounds(9, chaintest.Options{}), trust.ErrRetired},
		"a rival of the handover":    {newBranch(2, 3).handOver(4), trust.ErrRetired},
		"a handover to other keys":   {newChain(2).handOver(20).addRounds(1, chaintest.Options{}), trust.ErrFork},
		"a second one to other keys": {newChain(2).handOver(4).handOver(20).addRounds(1, chaintest.Options{}), trust.ErrFork},
	} {
		verifier := newVerifier(t, newChain(2), 100)
		test.answering.crossCheck = func(advance *trust.Advance) error { return verifier.CompareHandovers(t.Context(), honest, advance) }
		require.ErrorIs(t, test.answering.verifyHeaders(verifier, test.answering.getLatest()), test.expectedErr, name)
		require.Equal(t, test.expectedErr == nil, verifier.GetCheckpoint().Header.Round > 2, name)
	}
}

func TestFreshCheckpointNeedsNoCrossCheck(t *testing.T) {
	later := newChain(9)
	later.crossCheck = func(*trust.Advance) error { return trust.ErrRetired }
	require.NoError(t, later.verifyHeaders(newVerifier(t, newChain(2), 9), later.getLatest()))
}

// The honest source has no proof in the forged tree, so the handover itself must suffice.
func TestHandoverBeforeAForgedCheckpointRaisesTheAlarm(t *testing.T) {
	for _, roundCount := range []int{1, 10} {
		honest := newChain(2).handOver(4).addRounds(roundCount, chaintest.Options{})
		var fork *trust.ForkError
		require.ErrorAs(t, honest.verifyHeaders(newVerifier(t, newBranch(2, 12), 100), honest.getLatest()), &fork)
		require.Equal(t, *honest.headers[7], fork.Conflicting)
	}
}

// The retired keys sign a handover to the real successor in a later round, which would move the start of its term.
func TestHandoverMustBeInTheHistoryOfTheNewHeader(t *testing.T) {
	honest, forged := newChain(2).handOver(4).addRounds(12, chaintest.Options{}), newBranch(2, 9).handOver(4)
	verifier := newVerifier(t, newChain(2), 1)
	_, err := verifier.VerifyHeaders(t.Context(), handoverSource{honest, forged}, honest.headers[len(honest.headers)-1:],
		trust.Attachments{})
	require.ErrorContains(t, err, "round 12 is not in the history of round 20")
	require.Len(t, verifier.GetCheckpoint().Terms, 1)
}

// handoverSource takes its handovers from another chain.
type handoverSource struct {
	*testChain
	other *testChain
}

func (s handoverSource) GetHandovers(ctx context.Context, hash chain.Hash) ([]chain.CertifiedHeader, error) {
	return s.other.GetHandovers(ctx, hash)
}

func TestOnlyARestartBeforeTheCheckpointIsATruncation(t *testing.T) {
	for baseRound := 3; baseRound <= 9; baseRound++ {
		restarted := newBranch(3, baseRound)
		restarted.Restart(12)
		restarted.addRounds(8, chaintest.Options{})
		verifier := newVerifier(t, newChain(7), 1)
		// The checkpoint names its parent, so it also exposes another round 6.
		if err := restarted.verifyHeaders(verifier, restarted.getLatest()); baseRound >= 6 {
			require.ErrorIs(t, err, trust.ErrFork, "base %d", baseRound)
			continue
		}
		require.Equal(t, &trust.TruncatedError{BaseRound: uint64(baseRound), Restart: 12, LostRound: 7},
			verifier.GetCheckpoint().Truncation)
		require.ErrorIs(t, verifier.AcknowledgeTruncation(11), trust.ErrTruncated)
		require.NoError(t, verifier.AcknowledgeTruncation(12))
		require.Nil(t, verifier.GetCheckpoint().Truncation)
	}
}

func TestUncertifiedBaseProvesNoResultAndIsNoCheckpoint(t *testing.T) {
	c := newChain(5)
	c.getLatest().Certificate = c.Restart(9)
	c.addRounds(4, chaintest.Options{})
	verifier := newVerifier(t, newChain(2), 1)
	for _, count := range []int{5, 9} {
		isCertified, err := verifier.VerifyHeaders(t.Context(), c, c.headers[3:count], trust.Attachments{})
		require.NoError(t, err)
		require.Equal(t, []bool{true, false}, isCertified[:2])
		require.NotEqualValues(t, 5, verifier.GetCheckpoint().Header.Round)
		require.False(t, verifier.IsVerified(c.headers[4].HeaderHash))
	}
	c.headers[4].Certificate = c.headers[3].Certificate
	require.ErrorIs(t, c.verifyHeaders(verifier, c.headers[4]), chain.ErrInvalidSignature)
}

func TestExpiredRootVerifiesNothing(t *testing.T) {
	c := newChain(2)
	now := time.UnixMilli(c.Tip.Genesis.GenesisTimeMs).Add(time.Hour + time.Millisecond)
	for isExpiredTrusted, expectedErr := range map[bool]error{false: trust.ErrCheckpointExpired, true: nil} {
		verifier := trust.NewVerifier(trust.Options{
			Genesis: c.Tip.Genesis, Root: trust.NewGenesisCheckpoint(c.Tip.Genesis), MaxAge: time.Hour, IsExpiredTrusted: isExpiredTrusted,
			Now: func() time.Time { return now },
		})
		require.ErrorIs(t, c.verifyHeaders(verifier, c.getLatest()), expectedErr)
	}
}

// The checkpoint alone proves the handover, however many other headers have displaced it from the caches.
func TestRivalOfAnOldHandoverIsRefusedAfterManyRounds(t *testing.T) {
	c, conflicting := newChain(2).handOver(4), newChain(2).handOver(20)
	verifier := newVerifier(t, c, 1)
	for _, round := range c.ExtendWithoutTranscripts(2048) {
		c.headers = append(c.headers, new(chain.NewCertifiedHeader(round)))
	}
	require.NoError(t, c.verifyHeaders(verifier, c.headers[8:]...))
	require.ErrorIs(t, c.verifyHeaders(verifier, conflicting.getLatest()), trust.ErrRetired)
	require.Len(t, verifier.GetCheckpoint().Terms, 2)
}
