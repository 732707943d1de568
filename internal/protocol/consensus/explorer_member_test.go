package consensus_test

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/consensus"
	released "github.com/pico-markets/oracle/internal/protocol/consensus/testdata/released"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// This file runs one honest member for the explorer. It contains no voting rule.

// version selects the code of a member.
type version int

const (
	currentVersion version = iota
	// releasedVersion is that of 0fe89c5.
	releasedVersion
)

// instance is the Instance of either version.
type instance interface {
	Freeze(block *pool.Block)
	ReceiveCertificate(member int, message *wire.Certificate)
	Advance()
	Notarize(blockHash chain.Hash) bool
	Nullify() bool
	RestoreVote(message *wire.Vote)
	RestoreCertificate(message *wire.Certificate)
	View() uint32
	AppendStateKey(key []byte) []byte
	// getCertificates returns the highest notarization and the decision. Either may be nil.
	getCertificates() (notarization, decision *consensus.Certificate)
}

type currentInstance struct{ *consensus.Instance }

// ReceiveCertificate gives each certificate a step of its own. One that waits for a pairing is only a late one.
func (i currentInstance) ReceiveCertificate(member int, message *wire.Certificate) {
	i.RenewPairingBudget()
	i.Instance.ReceiveCertificate(member, message)
}

func (i currentInstance) getCertificates() (notarization, decision *consensus.Certificate) {
	return i.Notarization(), i.Decision()
}

type releasedInstance struct{ *released.Instance }

func (i releasedInstance) getCertificates() (notarization, decision *consensus.Certificate) {
	return (*consensus.Certificate)(i.Notarization()), (*consensus.Certificate)(i.Decision())
}

// acceptingKeys accepts every signature. The explorer delivers only certificates that have a quorum of signers.
type acceptingKeys struct{ chain.Signer }

func (acceptingKeys) SignShare([]byte) chain.Share                         { return chain.Share{} }
func (acceptingKeys) Verify(chain.MemberKey, []byte, chain.Signature) bool { return true }
func (acceptingKeys) VerifyClaims(...chain.Claim) bool                     { return true }
func (acceptingKeys) Aggregate(...chain.Share) (chain.BLSSignature, bool) {
	return chain.BLSSignature{}, true
}

// memberConfig fixes an honest member.
type memberConfig struct {
	committee *chain.Committee
	blocks    []*pool.Block
	frozen    *pool.Block
	// versions are those that the member can restart on, beginning with the first.
	versions []version
}

// member is an instance with its log. It implements the Effects of both versions.
type member struct {
	instance
	config *memberConfig
	// versionIndex is that of the running version in config.versions.
	versionIndex int
	records      []*wire.Record
	votes        []chain.Vote
}

func newMember(config *memberConfig) *member {
	m := &member{config: config}
	m.instance = m.replayLog(config.versions[0])
	return m
}

// restartOnNextVersion is an upgrade or a rollback in mid-height.
func (m *member) restartOnNextVersion() {
	m.versionIndex = (m.versionIndex + 1) % len(m.config.versions)
	m.instance = m.replayLog(m.config.versions[m.versionIndex])
}

// replayLog returns the instance that a restart on v would run.
func (m *member) replayLog(v version) instance {
	restarted := m.newInstance(v)
	restarted.Freeze(m.config.frozen)
	for _, record := range m.records {
		if vote := record.GetVote(); vote != nil {
			restarted.RestoreVote(vote)
		} else {
			restarted.RestoreCertificate(record.GetCertificate())
		}
	}
	return restarted
}

func (m *member) newInstance(v version) instance {
	committee := m.config.committee
	excludedMembers := chain.NewBitmap(len(committee.Members))
	canVote := func() bool { return true }
	if v == releasedVersion {
		return releasedInstance{released.New(released.Config{
			Committee: committee, Signer: acceptingKeys{}, Verifier: acceptingKeys{},
			GetBlock: m.getBlock, CanVote: canVote, Effects: m, Offenders: excludedMembers,
		})}
	}
	return currentInstance{consensus.New(consensus.Config{
		Committee: committee, Signer: acceptingKeys{}, Verifier: acceptingKeys{},
		GetBlock: m.getBlock, CanVote: canVote, Effects: m, ExcludedMembers: excludedMembers,
	})}
}

func (m *member) getBlock(hash chain.Hash) *pool.Block {
	if hash.IsZero() {
		return nil
	}
	return m.config.blocks[getBlockIndex(hash)]
}

func (m *member) RecordVote(message *wire.Vote, _ *pool.Block) {
	vote, _ := message.Parse()
	m.votes = append(m.votes, vote)
	m.records = append(m.records, &wire.Record{Body: &wire.Record_Vote{Vote: message}})
}

func (m *member) RecordCertificate(message *wire.Certificate) {
	m.records = append(m.records, &wire.Record{Body: &wire.Record_Certificate{Certificate: message}})
}

func (m *member) ReportConflict(*chain.Evidence) {}
func (m *member) ReportEvidence(*chain.Evidence) {}
func (m *member) ReportDrop(string)              {}
