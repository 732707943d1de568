package chain_test

import (
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const genesisTimeMs = 1_800_000_000_000

var verifier chain.StandardVerifier

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func parsePrice(text string) chain.Price { return must(chain.ParsePrice(text)) }

func newBitmap(memberCount int, members ...int) chain.Bitmap {
	bitmap := chain.NewBitmap(memberCount)
	for _, member := range members {
		bitmap.Set(member)
	}
	return bitmap
}

func newEqualWeights(memberCount int) []uint64 { return slices.Repeat([]uint64{1}, memberCount) }

// newKeylessDocument returns a document with distinct placeholder keys, for tests that check no signature.
func newKeylessDocument(weights []uint64, pairCount int) chain.CommitteeDocument {
	document := chain.CommitteeDocument{ProtocolVersion: chain.ProtocolVersion, Pairs: chaintest.NewPairs(pairCount)}
	for index, weight := range weights {
		member := chain.Member{Name: fmt.Sprintf("member-%d", index), Weight: weight}
		copy(member.PublicKey[:], member.Name)
		copy(member.BLSPublicKey[:], member.Name)
		document.Members = append(document.Members, member)
	}
	return document
}

func newKeylessCommittee(weights []uint64, pairCount int) *chain.Committee {
	return must(chain.NewCommittee(newKeylessDocument(weights, pairCount)))
}

// setWeights registers and returns a copy of committee with other weights.
func setWeights(builder *chaintest.Builder, committee *chain.Committee, weights ...uint64) *chain.Committee {
	document := committee.CommitteeDocument
	document.Members = slices.Clone(document.Members)
	for index, weight := range weights {
		document.Members[index].Weight = weight
	}
	weighted := must(chain.NewCommittee(document))
	builder.Committees[weighted.Hash()] = weighted
	return weighted
}

// newWeightedBuilder starts a chain with 3 pairs and 5 members of total weight 12. The first 3
// members hold exactly two thirds.
func newWeightedBuilder() *chaintest.Builder {
	builder := chaintest.NewBuilder(5, 3, genesisTimeMs)
	committee := setWeights(builder, builder.Tip.Committee, 3, 3, 2, 2, 2)
	builder.Tip.Genesis.Committee, builder.Tip.Committee = committee, committee
	builder.Tip.Header = builder.Tip.Genesis.Header()
	return builder
}

func newCommitteeLookup(committees map[chain.Hash]*chain.Committee) func(chain.Hash) (*chain.Committee, error) {
	return func(hash chain.Hash) (*chain.Committee, error) {
		if committee, ok := committees[hash]; ok {
			return committee, nil
		}
		return nil, fmt.Errorf("committee %s is unknown", hash)
	}
}

// signAggregate returns the aggregate signature of the given test members on message.
func signAggregate(message []byte, members ...int) chain.BLSSignature {
	shares := make([]chain.Share, len(members))
	for index, member := range members {
		shares[index] = chaintest.NewKey(member).SignShare(message)
	}
	signature, _ := verifier.Aggregate(shares...)
	return signature
}

// signCertificate certifies header with members whose test IDs equal their indexes.
func signCertificate(header *chain.Header, kind chain.VoteKind, view uint32, members ...int) chain.Certificate {
	message := chain.Vote{Kind: kind, View: view, BlockHash: header.Hash()}.Message(header.Scope(), header.Height)
	return chain.Certificate{Kind: kind, View: view, Signature: signAggregate(message, members...),
		Signers: newBitmap(8*len(header.Sealed), members...)}
}

// computeResult returns the median, low, high and counted weight of a single pair, for which member i reports prices[i].
func computeResult(weights []uint64, prices []chain.Price) chain.Result {
	reveals := make([]*chain.Reveal, len(prices))
	for member, price := range prices {
		reveals[member] = &chain.Reveal{Member: member, Report: chain.NewExactReport([]chain.Price{price})}
	}
	document := newKeylessDocument(weights, 1)
	document.ProtocolVersion = chain.Format1
	tip := (&chain.Genesis{EpochRounds: 1, Committee: must(chain.NewCommittee(document))}).Tip()
	return tip.ContinueFormat1().BuildRound(&chain.Seal{}, reveals).Results[0]
}
