// Package chaintest builds validly signed chains without running the protocol, for tests and benchmarks.
package chaintest

import (
	"crypto/sha256"
	"fmt"

	"github.com/pico-markets/oracle/chain"
)

// Builder extends one chain round by round. It panics on invalid arguments.
type Builder struct {
	// Tip is the state after the newest built round.
	Tip chain.Tip
	// Committees holds every committee by hash.
	Committees map[chain.Hash]*chain.Committee
	// IsFormat1 makes new rounds and committees have format 1. Clearing it switches the chain to format 2.
	IsFormat1 bool
	keys      map[chain.MemberKey]*chain.PrivateKey
}

// Options describe one round. The zero value gives the next round, with every member counted.
type Options struct {
	// Round, if not 0, skips to that round.
	Round uint64
	// Price, if not nil, replaces the default quotes. chain.NoPrice abstains.
	Price func(member, pair int) chain.Price
	// Bounds, if not nil, replaces the default bounds, which are exact and have age zero.
	Bounds func(member, pair int) chain.Bounds
	// IsHandoverRefused withholds the approval of the pending committee.
	IsHandoverRefused bool
	// Approve is approved by every member.
	Approve *chain.Committee
	// Absent members do not commit. Withheld members commit and do not reveal.
	Absent, Withheld chain.Bitmap
}

// NewKey returns the deterministic private key of test member id.
func NewKey(id int) *chain.PrivateKey {
	return chain.NewPrivateKey(sha256.Sum256(fmt.Appendf(nil, "chaintest key %d", id)))
}

// NewPairs returns BTC-USD followed by count-1 generated pairs.
func NewPairs(count int) []string {
	pairs := []string{"BTC-USD"}
	for index := 1; index < count; index++ {
		pairs = append(pairs, fmt.Sprintf("T%d-USD", index))
	}
	return pairs
}

// NewBuilder starts a chain of members 0 to memberCount-1 with weight 1, 1 s rounds and 4-round
// epochs. Tests may change the parameters of Tip.Genesis and then reset Tip.Header to its header.
func NewBuilder(memberCount, pairCount int, genesisTimeMs int64) *Builder {
	return newBuilder(memberCount, pairCount, genesisTimeMs, false)
}

// NewFormat1Builder is NewBuilder for a network that was launched with format 1.
func NewFormat1Builder(memberCount, pairCount int, genesisTimeMs int64) *Builder {
	return newBuilder(memberCount, pairCount, genesisTimeMs, true)
}

func newBuilder(memberCount, pairCount int, genesisTimeMs int64, isFormat1 bool) *Builder {
	b := &Builder{IsFormat1: isFormat1, Committees: map[chain.Hash]*chain.Committee{}, keys: map[chain.MemberKey]*chain.PrivateKey{}}
	committee := b.NewCommittee(0, memberCount, NewPairs(pairCount))
	genesis := &chain.Genesis{FormatVersion: chain.GenesisFormatVersion, NetworkName: "test", GenesisTimeMs: genesisTimeMs,
		PeriodMs: 1000, EpochRounds: 4, MaxClockSkewMs: chain.DefaultMaxClockSkewMs, Committee: committee}
	b.Tip = genesis.Tip()
	return b
}

// NewCommittee returns a successor of the tip's committee, of memberCount members from firstID on.
func (b *Builder) NewCommittee(firstID, memberCount int, pairs []string) *chain.Committee {
	document := chain.CommitteeDocument{ProtocolVersion: chain.ProtocolVersion, Pairs: pairs}
	if b.Tip.Committee != nil {
		document = b.Tip.Committee.NewSuccessor(nil, pairs, chain.MaxRound)
	}
	if b.IsFormat1 {
		document = chain.CommitteeDocument{ProtocolVersion: chain.Format1, PreviousHash: document.PreviousHash,
			ExpiryRound: document.ExpiryRound, Pairs: pairs}
	}
	for id := firstID; id < firstID+memberCount; id++ {
		key := NewKey(id)
		b.keys[key.PublicKey()] = key
		document.Members = append(document.Members, key.NewMember(fmt.Sprintf("member-%d", id), 1))
	}
	committee := must(chain.NewCommittee(document))
	b.Committees[committee.Hash()] = committee
	return committee
}

// Extend builds and certifies one round, and moves the tip to it.
func (b *Builder) Extend(options Options) (*chain.Round, *chain.Transcript) {
	tip, number := &b.Tip, max(options.Round, b.Tip.MinRound())
	if b.IsFormat1 {
		tip = tip.ContinueFormat1()
	}
	var commits []chain.Commit
	var reveals []*chain.Reveal
	for index, member := range tip.Committee.Members {
		if options.Absent.Has(index) {
			continue
		}
		reveal := b.newReveal(index, number, options)
		commits = append(commits, *tip.SignCommit(b.keys[member.PublicKey], number, reveal))
		if !options.Withheld.Has(index) {
			reveals = append(reveals, reveal)
		}
	}
	seal := must(tip.BuildSeal(commits))
	round := tip.BuildRound(seal, reveals)
	round.Certificate = b.Certify(&round.Header, chain.Finalize, 2*len(tip.Committee.Members)/3+1)
	b.Tip = b.Tip.Extend(round, b.Committees[round.Header.NextCommitteeHash])
	return round, &chain.Transcript{Seal: seal, Reveals: reveals}
}

// Certify signs header in view 0 with the first signerCount members of its committee.
func (b *Builder) Certify(header *chain.Header, kind chain.VoteKind, signerCount int) chain.Certificate {
	return b.signVote(header.Scope(), header.Height, chain.Vote{Kind: kind, BlockHash: header.Hash()}, signerCount)
}

// Restart continues the chain from the tip in the given incarnation. It returns the certificate that the tip's round
// has if it lacks its own. To truncate the chain, assign an earlier Tip first.
func (b *Builder) Restart(incarnation uint64) chain.Certificate {
	b.Tip.Incarnation = incarnation
	scope := b.Tip.Scope()
	if b.Tip.Header.Height > 0 {
		scope.CommitteeHash = b.Tip.Header.CommitteeHash
	}
	vote := chain.Vote{Kind: chain.Finalize, BlockHash: chain.HashRestart(b.Tip.Header.Hash())}
	certificate := b.signVote(scope, chain.RestartHeight, vote, 2*len(b.Committees[scope.CommitteeHash].Members)/3+1)
	certificate.Kind, certificate.Incarnation = chain.Restart, incarnation
	return certificate
}

func (b *Builder) signVote(scope chain.Scope, height uint64, vote chain.Vote, signerCount int) chain.Certificate {
	committee, message := b.Committees[scope.CommitteeHash], vote.Message(scope, height)
	certificate := chain.Certificate{Kind: vote.Kind, Signers: chain.NewBitmap(len(committee.Members))}
	shares := make([]chain.Share, signerCount)
	for index := range shares {
		certificate.Signers.Set(index)
		shares[index] = b.keys[committee.Members[index].PublicKey].SignShare(message)
	}
	certificate.Signature, _ = chain.StandardVerifier{}.Aggregate(shares...)
	return certificate
}

func (b *Builder) newReveal(member int, round uint64, options Options) *chain.Reveal {
	reveal := &chain.Reveal{Member: member, Salt: sha256.Sum256(fmt.Appendf(nil, "salt %d %d", member, round)),
		SampledAtMs: b.Tip.Genesis.SampleTimeMs(round), Approvals: []chain.Hash{}, Report: chain.NewReport(len(b.Tip.Committee.Pairs))}
	if pending := b.Tip.PendingCommitteeHash(); !pending.IsZero() && !options.IsHandoverRefused {
		reveal.Approvals = []chain.Hash{pending}
	} else if options.Approve != nil {
		reveal.Approvals = []chain.Hash{options.Approve.Hash()}
	}
	basePrice := must(chain.ParsePrice("104321.57"))
	for pair := range reveal.Prices {
		if options.Bounds != nil {
			reveal.Bounds[pair] = options.Bounds(member, pair)
		}
		if options.Price != nil {
			reveal.Prices[pair] = options.Price(member, pair)
		} else {
			reveal.Prices[pair] = basePrice - chain.Price(pair*100_003) + chain.Price(round%1000) + chain.Price((member*37+pair)%101)
		}
	}
	if b.IsFormat1 {
		reveal.Report = chain.Report{Prices: reveal.Prices}
	}
	return reveal
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
