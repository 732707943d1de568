package exchange

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/latevotes"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// fixture has exchanges that share one store, whose certificates have the first members as a bare quorum.
type fixture struct {
	t         testing.TB
	builder   *chaintest.Builder
	store     *store.Store
	exchanges map[chain.MemberKey]*Exchange
	sentCount atomic.Int32
	// timeMs is the store's clock. Its advance ends the wait for votes.
	timeMs atomic.Int64
}

func newFixture(t testing.TB, memberCount int) *fixture {
	f := &fixture{t: t, builder: chaintest.NewBuilder(memberCount, 1, 0), exchanges: map[chain.MemberKey]*Exchange{}}
	var err error
	f.store, err = store.Open(t.TempDir(), store.Options{
		Genesis: f.builder.Tip.Genesis, Now: func() time.Time { return time.UnixMilli(f.timeMs.Load()) },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.store.Close()) })
	return f
}

func (f *fixture) getKey(member int) chain.MemberKey { return chaintest.NewKey(member).PublicKey() }

func (f *fixture) addExchange(member int) *Exchange {
	self := f.getKey(member)
	e := New(Options{
		Store: f.store, Self: self, GetCommittee: func() *chain.Committee { return f.builder.Tip.Committee },
		Send: func(peers []chain.MemberKey, message *wire.Message) {
			for _, peer := range peers {
				if f.sentCount.Add(1); f.exchanges[peer] != nil {
					f.exchanges[peer].Receive(self, message)
				}
			}
		},
	})
	f.t.Cleanup(e.Close)
	f.exchanges[self] = e
	return e
}

// publishRound returns a round that has only just been stored.
func (f *fixture) publishRound(options chaintest.Options) latevotes.Request {
	committee := f.builder.Tip.Committee
	round, _ := f.builder.Extend(options)
	require.NoError(f.t, f.store.Append(round))
	return latevotes.Request{Header: &round.Header, Committee: committee, Certificate: round.Certificate}
}

func (f *fixture) publishSettledRound() latevotes.Request {
	defer f.timeMs.Add(latevotes.VoteTimeout.Milliseconds())
	return f.publishRound(chaintest.Options{})
}

func signVote(member int, header *chain.Header, vote chain.Vote) *wire.Message {
	share := chaintest.NewKey(member).SignShare(vote.Message(header.Scope(), header.Height))
	return wire.NewVoteMessage(header.Height, wire.NewVote(vote, share))
}

func signFinalize(member int, header *chain.Header) *wire.Message {
	return signVote(member, header, chain.Vote{Kind: chain.Finalize, BlockHash: header.Hash()})
}

// sendVotes sends the votes of the members below memberCount. Those of liars have another member's share.
func (f *fixture) sendVotes(e *Exchange, header *chain.Header, memberCount int, liars ...int) {
	for member := range memberCount {
		signer := member
		if slices.Contains(liars, member) {
			signer = 0
		}
		require.False(f.t, e.Receive(f.getKey(member), signFinalize(signer, header)), "the protocol needs every vote")
	}
}

// listNonSigners also verifies the certificate.
func (f *fixture) listNonSigners(request latevotes.Request, certificate chain.Certificate) (nonSigners []int) {
	require.NoError(f.t, request.Header.Verify(request.Header.NetworkID, request.Committee, &certificate))
	for member := range request.Committee.Members {
		if !certificate.Signers.Has(member) {
			nonSigners = append(nonSigners, member)
		}
	}
	return nonSigners
}

func TestOnlyValidVotesForTheCertifiedStatementAreAdded(t *testing.T) {
	f := newFixture(t, 22)
	e, request := f.addExchange(0), f.publishSettledRound()
	header, malformed := request.Header, signFinalize(17, request.Header)
	f.sendVotes(e, header, 22, 16)
	malformed.GetVote().Share[0] = 0xff
	e.Receive(f.getKey(17), malformed)
	e.Receive(f.getKey(18), signVote(18, header, chain.Vote{Kind: chain.Finalize, View: 1, BlockHash: header.Hash()}))
	e.Receive(f.getKey(19), signVote(19, header, chain.Vote{Kind: chain.Finalize, BlockHash: chain.Hash{1}}))
	// Other kinds displace no finalize vote.
	e.Receive(f.getKey(20), signVote(20, header, chain.Vote{Kind: chain.Notarize, BlockHash: header.Hash()}))
	e.Receive(f.getKey(21), signVote(21, header, chain.Vote{Kind: chain.Nullify, View: 1}))

	require.Equal(t, []int{16, 17, 18, 19}, f.listNonSigners(request, e.FetchCertificate(request)))
	require.ElementsMatch(t, []chain.MemberKey{f.getKey(16), f.getKey(17)}, listIgnoredMembers(e))
	require.Len(t, f.listNonSigners(request, request.Certificate), 7, "the stored certificate is unchanged")
}

func listIgnoredMembers(e *Exchange) (members []chain.MemberKey) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for key := range e.ignoredBelow {
		members = append(members, key)
	}
	return members
}

func TestManyInvalidVotesCostBoundedWorkPerRoundUntilAllAreKnown(t *testing.T) {
	const memberCount = 60
	f := newFixture(t, memberCount)
	e, liars := f.addExchange(0), []int{41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 51, 52, 53, 54, 55, 56}
	for roundCount := 1; len(listIgnoredMembers(e)) < len(liars); roundCount++ {
		request, knownCount := f.publishSettledRound(), len(listIgnoredMembers(e))
		f.sendVotes(e, request.Header, memberCount, liars...)
		require.Subset(t, f.listNonSigners(request, e.addLateVotes(request)), liars)
		require.Greater(t, len(listIgnoredMembers(e)), knownCount)
		require.LessOrEqual(t, len(listIgnoredMembers(e)), roundCount*maxPairingCount/2, "each invalid vote costs two pairings")
	}
	request := f.publishSettledRound()
	f.sendVotes(e, request.Header, memberCount, liars...)
	require.Equal(t, liars, f.listNonSigners(request, e.addLateVotes(request)))
}

func TestSumWaitsOnlyForMembersWhoseRevealHasCounted(t *testing.T) {
	f := newFixture(t, 7)
	e, absent := f.addExchange(0), chain.Bitmap{1 << 6}
	request := f.publishRound(chaintest.Options{Absent: absent})
	votes, isAwaiting := e.listLateVotes(request)
	require.Empty(t, votes)
	require.True(t, isAwaiting)

	vote, key := signFinalize(5, request.Header), f.getKey(5)
	time.AfterFunc(2*votePollInterval, func() { e.Receive(key, vote) })
	require.Equal(t, []int{6}, f.listNonSigners(request, e.addLateVotes(request)))
	_, isAwaiting = e.listLateVotes(request)
	require.False(t, isAwaiting)
}

func TestSubscriberAsksTheForwardersBesideALiar(t *testing.T) {
	f := newFixture(t, 7)
	subscriber, aggregator, request := f.addExchange(0), f.addExchange(1), f.publishSettledRound()
	f.sendVotes(aggregator, request.Header, 7)
	forged := request.Certificate
	forged.Signers = chain.Bitmap{0x7f}
	forgedMessage := wire.NewCertificate(&forged, request.Header.Hash())
	for _, member := range []int{1, 2} {
		subscriber.Receive(f.getKey(member), wire.NewCertificateMessage(request.Header.Height, forgedMessage))
	}
	// Member 2 answers first, and twice.
	send := subscriber.options.Send
	subscriber.options.Send = func(peers []chain.MemberKey, message *wire.Message) {
		for range 2 {
			subscriber.Receive(f.getKey(2), &wire.Message{
				Height: request.Header.Height, Body: &wire.Message_LateVotesAnswer{LateVotesAnswer: forgedMessage},
			})
		}
		send(peers, message)
	}
	require.Zero(t, f.sentCount.Load(), "nothing is sent without a request")
	require.Empty(t, f.listNonSigners(request, subscriber.FetchCertificate(request)))
}

func TestReadsOfManyRoundsCauseFewRequests(t *testing.T) {
	f := newFixture(t, 4)
	subscriber := f.addExchange(0)
	var requests []latevotes.Request
	for range 100 {
		request := f.publishSettledRound()
		certificate := wire.NewCertificate(&request.Certificate, request.Header.Hash())
		subscriber.Receive(f.getKey(1), wire.NewCertificateMessage(request.Header.Height, certificate))
		requests = append(requests, request)
	}
	requestCount, startedAt := 0, time.Now()
	for _, request := range requests {
		if subscriber.drawSources(request)[0] == f.getKey(1) {
			requestCount++
		}
	}
	require.GreaterOrEqual(t, requestCount, requestBurst)
	require.LessOrEqual(t, float64(requestCount), requestBurst+requestRate*time.Since(startedAt).Seconds())
}

func TestDepartingMembersCompleteTheirHandover(t *testing.T) {
	f := newFixture(t, 4)
	e, next := f.addExchange(0), f.builder.NewCommittee(10, 4, f.builder.Tip.Committee.Pairs)
	require.NoError(t, f.store.PutCommittee(next))
	for {
		request := f.publishRound(chaintest.Options{Approve: next})
		f.sendVotes(e, request.Header, 4)
		if request.Header.IsHandover() {
			require.Empty(t, f.listNonSigners(request, e.FetchCertificate(request)))
			return
		}
	}
}

func TestStateIsBoundedByMembersAndRounds(t *testing.T) {
	f := newFixture(t, 4)
	e, request := f.addExchange(0), f.publishSettledRound()
	vote, member, nonMember := signFinalize(3, request.Header).GetVote(), f.getKey(3), f.getKey(99)
	for height := range uint64(4 * latevotes.RoundCount) {
		for _, height := range []uint64{height, math.MaxUint64 - height} {
			vote.View++
			e.Receive(member, wire.NewVoteMessage(height, vote))
			e.Receive(nonMember, wire.NewVoteMessage(height, vote))
			peerRequest := &wire.Message{Height: height, Body: &wire.Message_LateVotesRequest{LateVotesRequest: true}}
			require.True(t, e.Receive(nonMember, peerRequest))
		}
	}
	e.Close()
	for _, r := range e.rounds {
		if r != nil {
			require.LessOrEqual(t, r.height, request.Header.Height+2*futureRoundCount)
			require.Len(t, r.votes, 1)
		}
	}
	require.Zero(t, f.sentCount.Load(), "only members get an answer")
}

// BenchmarkReceiveVotes is an aggregator's cost per round if nobody requests a certificate.
func BenchmarkReceiveVotes(b *testing.B) {
	f := newFixture(b, 120)
	e, request := f.addExchange(0), f.publishSettledRound()
	vote := signFinalize(0, request.Header)
	b.ReportAllocs()
	for b.Loop() {
		clear(e.rounds[:])
		for index := range request.Committee.Members {
			e.Receive(request.Committee.Members[index].PublicKey, vote)
		}
	}
}

func BenchmarkAddLateVotes(b *testing.B) {
	f := newFixture(b, 120)
	e, request := f.addExchange(0), f.publishSettledRound()
	f.sendVotes(e, request.Header, 120)
	for b.Loop() {
		e.addLateVotes(request)
	}
}
