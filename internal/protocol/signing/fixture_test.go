package signing

import (
	"crypto/rand"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const (
	memberCount = 4
	// observerID is the key of no member.
	observerID = memberCount
	nonce      = 7
	horizon    = 5
)

// fixture runs one node at the first round, plays the other members with real keys, and acts as its disk and its Effects.
type fixture struct {
	*Height
	id      int
	state   *State
	fence   *restart.Fence
	builder *chaintest.Builder
	// others holds the commits and reveals of all members, from another execution.
	others *chain.Transcript
	round  *chain.Round

	stored map[uint64]*chain.Round
	disk   []*wire.Record
	// bindingWriteCount counts the writes of syncLog that a message would have waited for.
	bindingWriteCount int
	// sentVotes were on disk when they were sent. unsyncedVoteCount counts the others.
	sentVotes         []*wire.Vote
	unsyncedVoteCount int
	evidence          []*chain.Evidence
}

// startNode returns node id before any fence answer.
func startNode(id int, disk []*wire.Record, isLogLost bool) *fixture {
	return startConfiguredNode(id, Config{Records: disk, IsLogLost: isLogLost})
}

func startConfiguredNode(id int, config Config) *fixture {
	f := &fixture{id: id, builder: chaintest.NewBuilder(memberCount, 1, 1000), disk: config.Records}
	tip := f.builder.Tip
	f.round, f.others = f.builder.Extend(chaintest.Options{})

	f.fence = restart.NewFence(getKey(id))
	f.fence.Observe(horizon, 0)
	f.fence.Start(nonce, restart.TickBound{Round: 0})
	config.Signer, config.Verifier, config.Fence = chaintest.NewKey(id), chain.StandardVerifier{}, f.fence
	config.ReadRandom = func(destination []byte) { rand.Read(destination) }
	f.stored = map[uint64]*chain.Round{0: {Header: *tip.Header}}
	config.GetRound = func(height uint64) *chain.Round { return f.stored[height] }
	f.state = NewState(config, tip)
	f.Height = enterSealHeight(f.state, tip, nil, f)
	return f
}

// enterSealHeight returns the first slot after tip.
func enterSealHeight(state *State, tip chain.Tip, decision *restart.Ballot, effects Effects) *Height {
	if state.SetTip(tip, decision) > 0 {
		return state.slots[0]
	}
	return state.OpenSlot(chain.NewBitmap(memberCount), effects)
}

// newFixture returns member 0 with an empty log, ready to sign.
func newFixture() *fixture { return startNode(0, nil, false).finishHandshake() }

// restart returns the node with the records that f has had synced.
func (f *fixture) restart() *fixture {
	f.syncLog()
	return startNode(f.id, slices.Clone(f.disk), false).finishHandshake()
}

func (f *fixture) finishHandshake() *fixture {
	for member := 1; member < memberCount; member++ {
		f.fence.ReceiveAnswer(getKey(member), &wire.FenceAnswer{Nonce: nonce, StartHorizon: 1})
	}
	return f
}

func getKey(id int) chain.MemberKey { return chaintest.NewKey(id).PublicKey() }

func (f *fixture) syncLog() {
	writes := f.state.TakeWrites()
	if writes.IsBinding {
		f.bindingWriteCount++
	}
	if writes.IsReplacement {
		f.disk = nil
	}
	f.disk = append(f.disk, writes.Records...)
}

func (f *fixture) commitReport(round uint64) bool {
	return f.Commit(round, chain.Reveal{SampledAtMs: 1 << 40, Report: chain.NewExactReport([]chain.Price{chain.MinPrice})})
}

// addCommits adds the commits of members in f.others.
func (f *fixture) addCommits(members ...int) {
	for _, member := range members {
		_, _, _ = f.Pool.Add(f.others.Seal.Commits[member].Encode()) // The callers check the pool's blocks.
	}
}

func (f *fixture) signVote(member int, height uint64, vote chain.Vote) *wire.Vote {
	return wire.NewVote(vote, chaintest.NewKey(member).SignShare(vote.Message(f.tip.Scope(), height)))
}

// certify delivers the votes of members 1 to 3 in view 0.
func (f *fixture) certify(kind chain.VoteKind, blockHash chain.Hash) {
	for member := 1; member < memberCount; member++ {
		f.Agreement.ReceiveVote(member, f.signVote(member, f.number, chain.Vote{Kind: kind, BlockHash: blockHash}))
	}
	f.Agreement.RenewPairingBudget()
	f.Agreement.Advance()
}

// decideSeal commits, and finalizes a seal with every member's commit, in which this member has cast no vote.
func (f *fixture) decideSeal() {
	f.commitReport(1)
	f.addCommits(1, 2, 3)
	f.certify(chain.Finalize, f.Pool.BuildAll().Hash)
}

func (f *fixture) enterPriceHeight() { f.Height = f.state.EnterPriceHeight(f.Height, f) }

func (f *fixture) SendVote(vote *wire.Vote) {
	f.syncLog()
	if slices.ContainsFunc(f.disk, func(record *wire.Record) bool { return record.GetVote() == vote }) {
		f.sentVotes = append(f.sentVotes, vote)
	} else {
		f.unsyncedVoteCount++
	}
}

func (f *fixture) ReportEvidence(evidence *chain.Evidence) { f.evidence = append(f.evidence, evidence) }
func (f *fixture) ForwardCertificate(*wire.Certificate)    {}
func (f *fixture) ReportConflict(*chain.Evidence)          {}
func (f *fixture) ReportDrop(string)                       {}
