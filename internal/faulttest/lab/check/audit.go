package check

import (
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

// AuditInput is what a client fetched about one round.
type AuditInput struct {
	Node  int
	Round *chain.Round
	// Transcript is nil if no node served it.
	Transcript *chain.Transcript
	// Committee is the harness's own copy of the round's committee, and Members lists its node IDs.
	Committee *chain.Committee
	Members   []int
}

type auditor struct {
	AuditInput
	audit *history.Audit
}

// AuditRound recomputes a round from its reveals, with the arithmetic of package proof, which shares no code with package chain.
func AuditRound(plan *scenario.Plan, input AuditInput) *history.Audit {
	header := &input.Round.Header
	a := &auditor{input, history.NewAudit(input.Node, input.Round)}
	var signerWeight uint64
	for index, member := range input.Committee.Members {
		if input.Round.Certificate.Signers.Has(index) {
			signerWeight += member.Weight
		}
	}
	if !isQuorum(signerWeight, input.Committee.TotalWeight()) {
		a.addViolation(durability, "the certificate has weight %d of %d", signerWeight, input.Committee.TotalWeight())
	} else if err := input.Round.Verify(header.NetworkID, input.Committee); err != nil {
		a.addViolation(durability, "%v", err)
	}
	if input.Transcript == nil || !a.checkEligibility() {
		return a.audit
	}
	isHonest := slices.Repeat([]bool{true}, len(input.Members))
	for _, o := range plan.FilterOccurrences(scenario.Byzantine) {
		for index, node := range input.Members {
			isHonest[index] = isHonest[index] && (!o.IsActive(plan.GetSampleTime(int(header.Round))) || !o.Selects(node))
		}
	}
	for pair := range input.Round.Results {
		if !a.checkValidity(pair, isHonest) {
			break
		}
	}
	return a.audit
}

func isQuorum(weight, total uint64) bool { return 3*weight > 2*total }

func (a *auditor) addViolation(invariant, format string, arguments ...any) bool {
	a.audit.Violations = append(a.audit.Violations,
		history.Violation{Invariant: invariant, Round: a.Round.Header.Round, Detail: fmt.Sprintf(format, arguments...)})
	return false
}

func (a *auditor) checkEligibility() bool {
	header, seal := &a.Round.Header, a.Transcript.Seal
	a.audit.Commits = make([]history.Digest, len(a.Members))
	if seal == nil || seal.Hash() != header.SealHash || seal.Round != header.Round {
		return a.addViolation(eligibility, "the served seal is not the one that the header certifies")
	}
	commits := map[int]chain.Commit{}
	for _, commit := range seal.Commits {
		if err := commit.Verify(chain.StandardVerifier{}, header.Scope(), a.Committee, seal.Height); err != nil {
			return a.addViolation(eligibility, "the seal holds an invalid commit: %v", err)
		}
		commits[commit.Member], a.audit.Commits[commit.Member] = commit, history.NewDigest(commit.Digest)
	}
	// The inclusion check excuses the reveals of members outside header.Sealed.
	for member := range a.Members {
		if commit, isFound := commits[member]; header.Sealed.Has(member) != (isFound && commit.Round == header.Round) {
			return a.addViolation(eligibility, "the header's sealed bit of member %d contradicts the seal's commits", member)
		}
	}
	for _, reveal := range a.Transcript.Reveals {
		commit, isSealed := commits[reveal.Member]
		delete(commits, reveal.Member)
		switch {
		case !isSealed || commit.Round != header.Round || !header.Counted.Has(reveal.Member):
			return a.addViolation(eligibility, "a reveal of member %d counts without a sealed commit of its own for the round",
				reveal.Member)
		case len(reveal.Prices) != len(a.Round.Results) ||
			reveal.Digest(header.Scope(), a.Committee, seal.Height, header.Round) != commit.Digest:
			return a.addViolation(eligibility, "the counted reveal of member %d does not open its commit", reveal.Member)
		}
	}
	if len(a.Transcript.Reveals) != header.Counted.Count() {
		return a.addViolation(eligibility, "the header counts %d members, and %d have a reveal", header.Counted.Count(),
			len(a.Transcript.Reveals))
	}
	return true
}

func (a *auditor) checkValidity(pair int, isHonest []bool) bool {
	var quotes []proof.Quote
	honestLow, honestHigh, formatVersion := chain.MaxPrice, chain.NoPrice, int(a.Round.Header.FormatVersion)
	for _, reveal := range a.Transcript.Reveals {
		price := reveal.Prices[pair]
		quote := proof.Quote{Estimate: proof.Price(price), Weight: int64(a.Committee.Members[reveal.Member].Weight)}
		if formatVersion != proof.Format1 {
			quote.Bounds, quote.IsClosed = convertBounds(reveal.Bounds[pair]), reveal.Closed.Has(pair)
		}
		if quotes = append(quotes, quote); price != chain.NoPrice && isHonest[reveal.Member] {
			honestLow, honestHigh = min(honestLow, price), max(honestHigh, price)
		}
	}
	actual := a.Round.Results[pair]
	if estimate := max(actual.Price, actual.Estimate); estimate != chain.NoPrice && (estimate < honestLow || estimate > honestHigh) {
		return a.addViolation(validity, "pair %d has the estimate %s, outside the honest reveals from %s to %s", pair, estimate,
			honestLow, honestHigh)
	}
	expected := proof.ComputeResult(formatVersion, quotes, int64(a.Committee.TotalWeight()), int64(a.Committee.ToleranceBps(pair)))
	if converted := convertResult(actual); converted != expected {
		return a.addViolation(validity, "pair %d has result %v, the counted reveals give %v", pair, converted, expected)
	}
	return true
}

func convertBounds(bounds chain.Bounds) proof.Bounds {
	return proof.Bounds{Lower: byte(bounds.Lower), Upper: byte(bounds.Upper), Age: byte(bounds.Age)}
}

// convertResult omits the last priced round, which checkAccumulatedState covers.
func convertResult(result chain.Result) proof.Result {
	return proof.Result{
		Price: proof.Price(result.Price), Low: proof.Price(result.Low), High: proof.Price(result.High),
		CountedWeight: int64(result.CountedWeight), Estimate: proof.Price(result.Estimate), Reason: result.Reason.String(),
	}.WithBounds(convertBounds(result.Bounds))
}
