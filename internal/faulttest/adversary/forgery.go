package adversary

import (
	"math"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// forgery is a valid commit of a faulty member that its replica did not make.
type forgery struct {
	node     int
	name     string
	commit   *chain.Commit
	reveal   *chain.Reveal
	isOpened bool
	// isSealed means that the commit is known to be in the seal, so the replica's own reveal would be invalid.
	isSealed bool
}

// reportForgeries edit a report that has the present prices and time, and the round of the first honest commit.
var reportForgeries = map[string]func(b *builder, reveal *chain.Reveal, round *uint64){
	"second":           func(*builder, *chain.Reveal, *uint64) {},
	"per_recipient":    func(b *builder, reveal *chain.Reveal, _ *uint64) { reveal.Salt[2] = byte(b.recipient) },
	"lowest_price":     func(_ *builder, reveal *chain.Reveal, _ *uint64) { priceForgeries["lowest"](reveal.Prices) },
	"abstention":       func(_ *builder, reveal *chain.Reveal, _ *uint64) { clear(reveal.Prices) },
	"invalid_price":    func(_ *builder, reveal *chain.Reveal, _ *uint64) { reveal.Prices[0] = math.MaxUint32 },
	"missing_pair":     func(_ *builder, reveal *chain.Reveal, _ *uint64) { reveal.Prices = reveal.Prices[1:] },
	"future_time":      func(_ *builder, reveal *chain.Reveal, _ *uint64) { reveal.SampledAtMs = math.MaxInt64 },
	"past_time":        func(_ *builder, reveal *chain.Reveal, _ *uint64) { reveal.SampledAtMs = math.MinInt64 },
	"unknown_approval": func(_ *builder, reveal *chain.Reveal, _ *uint64) { reveal.Approvals = []chain.Hash{{1}} },
	"repeated_approvals": func(_ *builder, reveal *chain.Reveal, _ *uint64) {
		reveal.Approvals = slices.Repeat([]chain.Hash{{1}}, 8)
	},
	"next_round":      func(_ *builder, _ *chain.Reveal, round *uint64) { *round++ },
	"present_round":   func(b *builder, _ *chain.Reveal, round *uint64) { *round = b.getPresentRound() },
	"oldest_round":    func(b *builder, _ *chain.Reveal, round *uint64) { *round = b.tip.Header.Round + 1 },
	"published_round": func(b *builder, _ *chain.Reveal, round *uint64) { *round = b.tip.Header.Round },
	"last_round":      func(_ *builder, _ *chain.Reveal, round *uint64) { *round = chain.MaxRound },
}

// forgeEntry returns node's commit or reveal for the forgery with the given name, or nil if node cannot sign one.
func (b *builder) forgeEntry(node int, name string) []byte {
	sealHeight, member := b.tip.SealHeight(), b.findMember(node)
	if member < 0 || !b.isFaulty[node] {
		return nil
	}
	h, key := b.getHeight(sealHeight), name
	if name == "per_recipient" {
		key += string(rune(b.recipient))
	}
	index := slices.IndexFunc(h.forgeries, func(known *forgery) bool { return known.node == node && known.name == key })
	if index < 0 {
		reveal := &chain.Reveal{Member: member, Salt: chain.Salt{1, byte(len(h.forgeries))},
			SampledAtMs: b.getWallTimeMs(), Report: chain.NewExactReport(b.GetTruePrices(b.tip.Committee.Pairs))}
		round := max(h.firstRound, b.tip.Header.Round+1)
		reportForgeries[name](b, reveal, &round)
		index = len(h.forgeries)
		h.forgeries = append(h.forgeries, &forgery{node: node, name: key, commit: b.tip.SignCommit(b.GetSigner(node), round, reveal),
			reveal: reveal})
		h.addEntry(h.forgeries[index].commit.Encode())
	}
	if wire.IsSealHeight(b.height) {
		return h.forgeries[index].commit.Encode()
	}
	return h.forgeries[index].reveal.Encode()
}

// openForgedCommits acts on the first honest reveal as the faulty members' replicas would if the
// forged commits were theirs. The rules then apply to those reveals like to any other.
func (e *engine) openForgedCommits(message *wire.Message) {
	if message.GetEntry() == nil || wire.IsSealHeight(message.Height) {
		return
	}
	h := e.getHeight(message.Height - 1)
	for _, forged := range h.forgeries {
		if forged.isOpened {
			continue
		}
		forged.isOpened = true
		if seal := e.findSeal(message.Height - 1); seal != nil && seal.Hash() == h.finalHash {
			forged.isSealed = slices.Contains(seal.Commits, *forged.commit)
			if !forged.isSealed {
				continue
			}
		}
		t := e.newTrigger(&wire.Message{Height: message.Height, Body: &wire.Message_Entry{Entry: forged.reveal.Encode()}})
		e.Schedule(e.Now(), func() {
			e.learnMessage(forged.node, t)
			for _, to := range e.filterOwnMessage(forged.node, slices.Concat(e.honestNodes, e.attack.Faulty), t) {
				e.Send(forged.node, to, t.message)
			}
		})
	}
}

// isReplacedReveal reports whether message is the reveal of node's replica, and a forged commit of node was sealed instead.
func (e *engine) isReplacedReveal(node int, message *wire.Message) bool {
	return message.GetEntry() != nil && !wire.IsSealHeight(message.Height) &&
		slices.ContainsFunc(e.getHeight(message.Height-1).forgeries, func(forged *forgery) bool {
			return forged.node == node && forged.isSealed && getEntryMember(message.GetEntry()) == forged.reveal.Member
		})
}
