package signing

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/consensus"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// blockCount blocks compete in the interrupted agreement. The last one counts every sealed member.
const blockCount, completeBlock = 3, 2

// freeKeys signs with zeros and accepts every signature. The explorer shows only certificates that the votes allow.
type freeKeys struct{ key chain.MemberKey }

func (k freeKeys) PublicKey() chain.MemberKey                         { return k.key }
func (freeKeys) Sign([]byte) chain.Signature                          { return chain.Signature{} }
func (freeKeys) SignShare([]byte) chain.Share                         { return chain.Share{} }
func (freeKeys) Verify(chain.MemberKey, []byte, chain.Signature) bool { return true }
func (freeKeys) Aggregate(...chain.Share) (chain.BLSSignature, bool) {
	return chain.BLSSignature{}, true
}
func (freeKeys) VerifyClaims(...chain.Claim) bool { return true }

// statements is a set of votes, or of the certificates of such votes.
type statements uint32

// Each view has the notarize votes for each block, then the finalize votes, and then nullify.
const statementsPerView = 2*blockCount + 1

func newStatement(kind chain.VoteKind, view, block int) statements {
	index := map[chain.VoteKind]int{chain.Notarize: block, chain.Finalize: blockCount + block, chain.Nullify: 2 * blockCount}[kind]
	return 1 << (view*statementsPerView + index)
}

// interruption is an agreement on round 1, or on restart 2, that the next restart interrupts.
type interruption struct {
	isRestart  bool
	keys       freeKeys
	tip        chain.Tip
	transcript *chain.Transcript
	// rounds are the headers that the blocks stand for. In a restart the first is the genesis header.
	rounds [blockCount]*chain.Round
	// hashes are what the members sign for each block.
	hashes [blockCount]chain.Hash
	// baseProofs prove a ballot of each block that needs no vote in this agreement.
	baseProofs []*wire.BallotProof
}

func newInterruption(isRestart bool) *interruption {
	builder := chaintest.NewBuilder(memberCount, 1, 1000)
	i := &interruption{isRestart: isRestart, keys: freeKeys{getKey(0)}, tip: builder.Tip}
	_, i.transcript = builder.Extend(chaintest.Options{})
	for block, omitted := range [blockCount]int{3, 2, -1} {
		reveals := slices.DeleteFunc(slices.Clone(i.transcript.Reveals), func(reveal *chain.Reveal) bool {
			return reveal.Member == omitted
		})
		i.rounds[block] = i.tip.BuildRound(i.transcript.Seal, reveals)
		i.hashes[block] = i.rounds[block].Header.Hash()
	}

	sealFinalization := newFreeCertificate(chain.Finalize, 0, i.transcript.Seal.Hash())
	i.baseProofs = append(i.baseProofs, restart.NewCompleteBallot(i.rounds[completeBlock], i.transcript, sealFinalization).Prove())
	if isRestart {
		notarization, _, _ := newFreeCertificate(chain.Notarize, 0, i.hashes[1]).Parse()
		i.baseProofs = append(i.baseProofs, restart.NewRoundBallot(i.rounds[1], notarization).Prove())
		i.rounds[0] = i.getRound(0)
		for block, round := range i.rounds {
			i.hashes[block] = chain.HashRestart(round.Header.Hash())
		}
	}
	return i
}

func newFreeCertificate(kind chain.VoteKind, view int, hash chain.Hash) *wire.Certificate {
	return wire.NewCertificate(&chain.Certificate{Kind: kind, View: uint32(view), Signers: chain.Bitmap{0b1110}}, hash)
}

func (i *interruption) getRound(height uint64) *chain.Round {
	if height != 0 {
		return nil
	}
	return &chain.Round{Header: *i.tip.Header, Certificate: chain.Certificate{Kind: chain.Finalize}}
}

// proveNotarization returns the proof that a faulty member can make of a notarization in the interrupted agreement.
func (i *interruption) proveNotarization(view, block int) *wire.BallotProof {
	proof := &wire.BallotProof{Base: i.rounds[block].Encode(), Certificate: newFreeCertificate(chain.Notarize, view, i.hashes[block])}
	if proof.Ballot = (&wire.Ballot{Height: 2}); i.isRestart {
		proof.Ballot = &wire.Ballot{Incarnation: 2, Height: chain.RestartHeight}
	}
	return proof
}

// member is one process of an honest member, and its Effects.
type member struct {
	*interruption
	state     *State
	height    *Height
	agreement *consensus.Instance
	disk      []*wire.Record
	votes     statements
}

// startMember returns a process with disk that is fenced up to the round fence.
func (i *interruption) startMember(disk []*wire.Record, fence uint64) *member {
	config := Config{Signer: i.keys, Verifier: i.keys, GetRound: i.getRound, Records: disk, Fence: restart.NewFence(i.keys.key)}
	config.Fence.Observe(fence, 0)
	config.Fence.Start(nonce, restart.TickBound{Round: fence})
	config.Fence.Observe(horizon, 0)
	m := &member{interruption: i, state: NewState(config, i.tip), disk: disk}
	m.height = enterSealHeight(m.state, i.tip, nil, m)
	if m.height.GetDecidedBlock() != nil {
		m.height = m.state.EnterPriceHeight(m.height, m)
	}
	return m
}

// enterAgreement returns a member that holds every block, and has frozen the one with the index frozen.
func (i *interruption) enterAgreement(frozen int) *member {
	m := i.startMember(nil, 0)
	if i.isRestart {
		m.enterRestart(frozen)
		return m
	}

	for _, commit := range i.transcript.Seal.Commits {
		_, _, _ = m.height.Pool.Add(commit.Encode()) // EnterPriceHeight panics without them.
	}
	m.height.Agreement.ReceiveCertificate(1, newFreeCertificate(chain.Finalize, 0, m.height.Pool.BuildAll().Hash))
	m.height = m.state.EnterPriceHeight(m.height, m)
	for _, reveal := range i.transcript.Reveals {
		_, _, _ = m.height.Pool.Add(reveal.Encode())
	}
	var blocks []*pool.Block
	for _, round := range i.rounds {
		blocks = append(blocks, m.height.Pool.Build(round.Header.Counted))
	}
	m.height.Freeze(blocks[frozen].Members)
	m.agreement = m.height.Agreement
	return m
}

// enterRestart gives every member the lowest entry, so that every block is justified.
func (m *member) enterRestart(frozen int) {
	instance := m.state.EnterRestart(2, m)
	for other := 1; other < memberCount; other++ {
		instance.ReceiveEntry(other, restart.Claim{})
	}
	if frozen > 0 {
		_ = instance.ReceiveProof(m.baseProofs[completeBlock-frozen]) // exploreMember checks the frozen block.
	}
	instance.Freeze()
	for _, proof := range m.baseProofs {
		_ = instance.ReceiveProof(proof)
	}
	m.agreement = instance.Agreement
}

// apply shows the certificate of statement, or asks for that vote. It reports whether that was possible.
func (m *member) apply(a action) (isApplied bool) {
	switch {
	case a.isCertificate:
		m.agreement.RenewPairingBudget()
		m.agreement.ReceiveCertificate(1, newFreeCertificate(a.kind, a.view, m.hashes[a.block]))
		isApplied = true
	case int(m.agreement.View()) != a.view:
	case a.kind == chain.Nullify:
		isApplied = m.agreement.Nullify()
	default:
		isApplied = m.agreement.Notarize(m.hashes[a.block])
	}
	m.agreement.Advance()
	return isApplied
}

// findEntry cuts the power, and returns the entry of the next process in restart 3.
func (m *member) findEntry() *restart.Ballot {
	return m.startMember(m.disk, 2).state.EnterRestart(3, m).GetHighestBallot()
}

func (m *member) SendVote(message *wire.Vote) {
	writes := m.state.TakeWrites()
	if writes.IsReplacement {
		m.disk = nil
	}
	m.disk = append(m.disk, writes.Records...)
	vote, _ := message.Parse()
	m.votes |= newStatement(vote.Kind, int(vote.View), slices.Index(m.hashes[:], vote.BlockHash))
}

func (*member) ForwardCertificate(*wire.Certificate) {}
func (*member) ReportEvidence(*chain.Evidence)       {}
func (*member) ReportConflict(*chain.Evidence)       {}
func (*member) ReportDrop(string)                    {}
