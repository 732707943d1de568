package byzantine

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// samplePrices is the wrapped replica's Config.Sample, so that it commits to the false report itself.
func (m *machine) samplePrices(pairs []string) chain.Report {
	rounds := m.listOpenRounds()
	r := rounds[max(slices.IndexFunc(rounds, func(r *round) bool { return r.report == nil && r.seal == nil }), 0)]
	behavior := m.drawBehavior(r, entryBehaviors)
	prices := make([]chain.Price, len(pairs))
	switch {
	case behavior == Skew:
		getPrices := m.config.GetTruePrices
		if getPrices == nil {
			getPrices = func(pairs []string) []chain.Price { return m.node.Sample(pairs).Prices }
		}
		for pair, price := range getPrices(pairs) {
			// A price that is missing or out of range becomes an abstention.
			prices[pair], _ = chain.PriceFromFloat(price.Float64() * (1 + m.plan.SkewBps/10_000))
		}
	case behavior == Extreme:
		for pair := range prices {
			prices[pair] = []chain.Price{chain.MinPrice, chain.MaxPrice}[m.drawShared(r.tip.SealHeight(), uint64(pair))%2]
		}
	case behavior == CopyPrevious && m.lastPublished != nil && m.lastPublished.Header.CommitteeHash == m.current.tip.Committee.Hash():
		for pair, result := range m.lastPublished.Results[:min(len(prices), len(m.lastPublished.Results))] {
			prices[pair] = result.Estimate
		}
	case behavior != Abstain:
		return m.node.Sample(pairs)
	}
	m.config.CountFiring(behavior)
	return chain.NewExactReport(prices)
}

func newEntryMessage(height uint64, entry []byte) *wire.Message {
	return &wire.Message{Height: height, Body: &wire.Message_Entry{Entry: entry}}
}

// rewriteEntry rewrites the member's own commit or reveal, whether broadcast, resent or fetched.
func (m *machine) rewriteEntry(r *round, to []chain.MemberKey, message *wire.Message) {
	if decodeEntryMember(message.Height, message.GetEntry()) != r.self {
		if m.hasBehavior(Censor) {
			m.config.CountFiring(Censor)
		} else {
			m.sendMessage(to, message)
		}
		return
	}
	behavior := m.drawBehavior(r, entryBehaviors)
	if behavior == CopyCommit || behavior == LateCommit {
		return
	}
	if m.shouldSplitFrozenSets(r, message.Height) &&
		(wire.IsSealHeight(message.Height) || behavior != WithholdReveal && behavior != BadReveal) {
		m.config.CountFiring(m.drawBehavior(r, leaderBehaviors))
		m.splitFrozenSets(to, message)
		return
	}
	if wire.IsSealHeight(message.Height) {
		m.rewriteCommit(r, to, message)
		return
	}
	switch behavior {
	case WithholdReveal:
		m.config.CountFiring(WithholdReveal)
	case BadReveal:
		reveal, _ := chain.DecodeReveal(message.GetEntry())
		reveal.Prices[0] = reveal.Prices[0]/2 + 1 + chain.Price(m.random.IntN(1000))
		m.sendFaulty(BadReveal, to, newEntryMessage(message.Height, reveal.Encode()))
	default:
		m.sendMessage(to, message)
	}
}

func (m *machine) rewriteCommit(r *round, to []chain.MemberKey, message *wire.Message) {
	commit, _ := chain.DecodeCommit(message.GetEntry())
	first, second := m.splitPeers(to, message.Height)
	switch behavior := m.drawBehavior(r, voteBehaviors); {
	case behavior == Equivocate && r.report != nil:
		m.sendMessage(first, message)
		m.sendFaulty(Equivocate, second, m.forgeCommit(r, commit.Round, 0))
		// One peer gets both commits, in the other order than through a proposal.
		m.sendMessage(second[:min(1, len(second))], message)
	case behavior == BadSignature:
		commit.Signature = m.node.Signer.Sign(commit.Digest[:])
		m.sendFaulty(BadSignature, second, newEntryMessage(message.Height, commit.Encode()))
		m.sendMessage(first, message)
	case m.hasBehavior(ForgeClock) && r.report != nil:
		roundShift := []uint64{0, 0, 1, 1000}[m.drawShared(message.Height)%4]
		m.sendFaulty(ForgeClock, to, m.forgeCommit(r, commit.Round+roundShift, m.drawClockError(message.Height).Milliseconds()))
	default:
		m.sendMessage(to, message)
	}
}

// forgeCommit returns a valid commit to a second report, which it creates once per round.
func (m *machine) forgeCommit(r *round, roundNumber uint64, sampleTimeErrorMs int64) *wire.Message {
	if r.forgedCommit == nil {
		report := *r.report
		report.SampledAtMs += sampleTimeErrorMs
		report.Salt[0]++
		report.Prices = slices.Clone(report.Prices)
		if sampleTimeErrorMs == 0 {
			report.Prices[0] = chain.MaxPrice
		}
		r.forgedReport = &report
		r.forgedCommit = r.tip.SignCommit(m.node.Signer, roundNumber, &report)
	}
	return newEntryMessage(r.tip.SealHeight(), r.forgedCommit.Encode())
}

// revealForgery reveals the second report once the seal holds its commit.
func (m *machine) revealForgery(r *round) {
	if r.seal != nil && r.forgedCommit != nil && !r.hasRevealed && slices.Contains(r.seal.Commits, *r.forgedCommit) {
		r.hasRevealed = true
		m.rewriteEntry(r, m.peers, newEntryMessage(r.seal.Height+1, r.forgedReport.Encode()))
	}
}

// copyEntry applies CopyCommit and LateCommit to a received commit or reveal.
func (m *machine) copyEntry(r *round, message *wire.Message) {
	behavior := m.drawBehavior(r, entryBehaviors)
	if behavior != CopyCommit && behavior != LateCommit || r.hasRevealed {
		return
	}
	member := decodeEntryMember(message.Height, message.GetEntry())
	if member < 0 || member >= len(r.tip.Committee.Members) || m.isColluder(r.tip.Committee.Members[member].PublicKey) {
		return
	}
	if wire.IsSealHeight(message.Height) {
		if behavior == CopyCommit && r.victim < 0 {
			r.victim = member
			commit, _ := chain.DecodeCommit(message.GetEntry())
			commit.Member = r.self
			commit.Signature = m.node.Signer.Sign(commit.Message(r.tip.Scope(), message.Height))
			m.sendMessage(m.peers, message)
			m.sendFaulty(CopyCommit, m.peers, newEntryMessage(message.Height, commit.Encode()))
		}
		return
	}
	if behavior == CopyCommit && member != r.victim {
		return
	}
	r.hasRevealed = true
	reveal, _ := chain.DecodeReveal(message.GetEntry())
	reveal.Member = r.self
	if behavior == LateCommit {
		commit := r.tip.SignCommit(m.node.Signer, m.estimateRound(r), reveal)
		m.sendMessage(m.peers, newEntryMessage(r.tip.SealHeight(), commit.Encode()))
	} else {
		m.sendMessage(m.peers, message)
	}
	m.sendFaulty(behavior, m.peers, newEntryMessage(message.Height, reveal.Encode()))
}

// estimateRound returns the seal's round, or the round that the clock suggests until the seal is final.
func (m *machine) estimateRound(r *round) uint64 {
	if r.seal != nil {
		return r.seal.Round
	}
	return max(r.tip.Header.Round+1, m.node.Genesis.RoundAt(m.now.Wall.UnixMilli()))
}
