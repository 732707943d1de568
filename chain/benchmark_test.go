package chain_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func BenchmarkComputeResults(b *testing.B) {
	for _, size := range [][2]int{{20, 4000}, {120, 400}, {120, 4000}, {1000, 400}, {1000, 4000}} {
		memberCount, pairCount := size[0], size[1]
		b.Run(fmt.Sprintf("%dx%d", memberCount, pairCount), func(b *testing.B) {
			// Quotes lie in a band of about 10 bps, with 2% abstentions and 1% outliers.
			random, weights, reveals := newRandom(6), make([]uint64, memberCount), make([]*chain.Reveal, memberCount)
			for member := range reveals {
				weights[member] = 1 + random.Uint64N(1000)
				reveals[member] = &chain.Reveal{Member: member, Report: chain.NewReport(pairCount)}
				for pair := range pairCount {
					switch percentile := random.IntN(100); {
					case percentile == 0:
						reveals[member].Prices[pair] = chain.MinPrice + chain.Price(random.Uint32N(uint32(chain.MaxPrice)))
					case percentile > 2:
						reveals[member].Prices[pair] = chain.Price(1e9 + pair*100_003 + random.IntN(50_000))
					}
					reveals[member].Bounds[pair] = chain.Bounds{Lower: chain.Distance(1 + random.IntN(8)),
						Upper: chain.Distance(1 + random.IntN(8)), Age: chain.Age(1 + random.IntN(2))}
				}
			}
			committee := newKeylessCommittee(weights, pairCount)
			for b.Loop() {
				chain.ComputeResults(committee, reveals)
			}
		})
	}
}

// BenchmarkReceiveReveal decodes, validates and hashes one reveal of 4,000 pairs.
func BenchmarkReceiveReveal(b *testing.B) {
	committee := newKeylessCommittee([]uint64{1, 1, 1, 1}, 4000)
	encoded := (&chain.Reveal{Report: chain.NewReport(4000)}).Encode()
	for b.Loop() {
		reveal := must(chain.DecodeReveal(encoded))
		require.NoError(b, reveal.Validate(committee))
		reveal.Digest(chain.Scope{FormatVersion: chain.FormatVersion}, committee, 1, 1)
	}
}

func BenchmarkPriceFromFloat(b *testing.B) {
	for value := 104321.57; b.Loop(); value += 0.37 {
		_, _ = chain.PriceFromFloat(value)
	}
}

// runOperation benchmarks an operation that reports success.
func runOperation(b *testing.B, name string, operation func() bool) {
	b.Run(name, func(b *testing.B) {
		require.True(b, operation())
		for b.Loop() {
			operation()
		}
	})
}

func BenchmarkSignatures(b *testing.B) {
	key, message := chaintest.NewKey(0), chain.Vote{Kind: chain.Finalize}.Message(chain.Scope{}, 2)
	signature := key.Sign(message)
	runOperation(b, "Ed25519Sign", func() bool { return key.Sign(message) == signature })
	runOperation(b, "Ed25519Verify", func() bool { return verifier.Verify(key.PublicKey(), message, signature) })
	runOperation(b, "BLSSign", func() bool { return key.SignShare(message) != chain.Share{} })
	committee := chaintest.NewBuilder(1000, 1, genesisTimeMs).Tip.Committee
	for _, signerCount := range []int{1, 81, 667} {
		claim, shares := chain.Claim{Committee: committee, Signers: chain.NewBitmap(1000), Message: message},
			make([]chain.Share, signerCount)
		for member := range shares {
			shares[member] = chaintest.NewKey(member).SignShare(message)
			claim.Signers.Set(member)
		}
		claim.Signature, _ = verifier.Aggregate(shares...)
		runOperation(b, fmt.Sprintf("BLSAggregate%d", signerCount), func() bool {
			_, ok := verifier.Aggregate(shares...)
			return ok
		})
		runOperation(b, fmt.Sprintf("BLSVerify%d", signerCount), func() bool { return verifier.VerifyClaims(claim) })
	}
}

func BenchmarkRound120x400(b *testing.B) {
	builder := chaintest.NewBuilder(120, 400, genesisTimeMs)
	tip := builder.Tip
	round, transcript := builder.Extend(chaintest.Options{})
	runOperation(b, "VerifyCommits", func() bool {
		for index := range transcript.Seal.Commits {
			if tip.VerifyCommit(verifier, &transcript.Seal.Commits[index]) != nil {
				return false
			}
		}
		return true
	})
	runOperation(b, "VerifyReveals", func() bool { return transcript.Verify(&round.Header, tip.Committee) == nil })
	runOperation(b, "BuildRound", func() bool {
		return tip.BuildRound(transcript.Seal, transcript.Reveals).Header.ResultsRoot == round.Header.ResultsRoot
	})
	runOperation(b, "VerifyRound", func() bool { return round.Verify(tip.Header.NetworkID, tip.Committee) == nil })
	runOperation(b, "Audit", func() bool { return tip.Audit(round, transcript) == nil })
	runOperation(b, "VerifyKeys", func() bool { return tip.Committee.VerifyKeys() == nil })
}

// BenchmarkVerifyChain verifies the rounds of one sync response.
func BenchmarkVerifyChain(b *testing.B) {
	builder := chaintest.NewBuilder(120, 400, genesisTimeMs)
	parent, getCommittee := builder.Tip.Header, newCommitteeLookup(builder.Committees)
	rounds := builder.ExtendWithoutTranscripts(128)
	for b.Loop() {
		require.NoError(b, chain.VerifyChain(verifier, parent, rounds, getCommittee))
	}
	b.ReportMetric(float64(b.N*len(rounds))/b.Elapsed().Seconds(), "rounds/s")
}

func BenchmarkDecodeRound(b *testing.B) {
	round, _ := chaintest.NewBuilder(4, 4000, 1000).Extend(chaintest.Options{})
	data := round.Encode()
	for b.Loop() {
		if _, err := chain.DecodeRound(data); err != nil {
			b.Fatal(err)
		}
	}
}
