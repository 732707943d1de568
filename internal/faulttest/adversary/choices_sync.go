package adversary

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

func (b *builder) drawCommittee() *chain.Committee {
	committees := b.Result().Committees
	return committees[b.rule.random.IntN(len(committees))]
}

var committeeHashRole = role{choices: []choice{{"existing", func(b *builder) any { return encodeHash(b.drawCommittee().Hash()) }}}}

var committeeRole = role{choices: []choice{
	{"existing", func(b *builder) any { return b.drawCommittee().Encode() }},
	{"forged", func(b *builder) any {
		document := b.tip.Committee.CommitteeDocument
		document.PreviousHash = b.tip.Committee.Hash()
		document.ExpiryRound = 1000 + uint64(b.repetition)
		forged, _ := chain.NewCommittee(document) // Only valid fields have changed.
		return forged.Encode()
	}},
}}

// newPublishedChoice encodes the published round that an element of a sync response should hold, or else the newest.
func newPublishedChoice(name string, encode func(b *builder, published sim.RoundResult) []byte) choice {
	return choice{name, func(b *builder) any {
		rounds := b.Result().Rounds
		if len(rounds) == 0 {
			return []byte{}
		}
		return encode(b, rounds[min(int(b.height-1)/2+b.elementIndex, len(rounds)-1)])
	}}
}

// forgeRound returns a well-formed round without the first counted reveal, under the original's certificate.
func (b *builder) forgeRound(published sim.RoundResult) *chain.Round {
	reveals := published.Transcript.Reveals
	forged := b.FindTip(published.Round.Header.Height).BuildRound(published.Transcript.Seal, reveals[min(1, len(reveals)):])
	forged.Certificate = published.Round.Certificate
	return forged
}

var publishedRoundRole = role{choices: []choice{
	newPublishedChoice("published", func(_ *builder, published sim.RoundResult) []byte { return published.Round.Encode() }),
	newPublishedChoice("first", func(b *builder, _ sim.RoundResult) []byte { return b.Result().Rounds[0].Round.Encode() }),
	newPublishedChoice("forged_header", func(b *builder, published sim.RoundResult) []byte { return b.forgeRound(published).Encode() }),
	newPublishedChoice("forged_results", func(_ *builder, published sim.RoundResult) []byte {
		forged := *published.Round
		forged.Results = slices.Clone(forged.Results)
		forged.Results[0] = chain.Result{Price: chain.MinPrice, Low: chain.MinPrice, High: chain.MinPrice,
			CountedWeight: max(1, forged.Results[0].CountedWeight)}
		return forged.Encode()
	}),
	newPublishedChoice("signed_by_faulty", func(b *builder, published sim.RoundResult) []byte {
		forged, committee := b.forgeRound(published), b.FindTip(published.Round.Header.Height).Committee
		vote := chain.Vote{Kind: chain.Finalize, BlockHash: forged.Header.Hash()}
		var shares []chain.Share
		signers := selectMembers(committee, func(_, node int) bool {
			if b.isFaulty[node] {
				shares = append(shares, b.GetSigner(node).SignShare(vote.Message(forged.Header.Scope(), forged.Header.Height)))
			}
			return b.isFaulty[node]
		})
		forged.Certificate = chain.Certificate{Kind: vote.Kind, Signers: signers, Signature: sim.AggregateShares(shares...)}
		return forged.Encode()
	}),
}}

var transcriptRole = role{choices: []choice{
	newPublishedChoice("published", func(_ *builder, published sim.RoundResult) []byte { return published.Transcript.Encode() }),
	newPublishedChoice("forged", func(_ *builder, published sim.RoundResult) []byte {
		forged := chain.Transcript{Seal: published.Transcript.Seal}
		for _, original := range published.Transcript.Reveals {
			reveal := *original
			reveal.SampledAtMs++
			forged.Reveals = append(forged.Reveals, &reveal)
		}
		return forged.Encode()
	}),
}}

var historyWindowRole = role{choices: []choice{
	newPublishedChoice("published", func(_ *builder, published sim.RoundResult) []byte {
		return (&chain.HistoryWindow{Frontier: published.Round.Frontier}).Encode()
	}),
}}
