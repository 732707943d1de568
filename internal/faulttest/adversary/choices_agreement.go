package adversary

import (
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func newMemberChoice(name string, isSelected func(b *builder, member, node int) bool) choice {
	return choice{name, func(b *builder) any {
		return []byte(selectMembers(b.tip.Committee, func(member, node int) bool { return isSelected(b, member, node) }))
	}}
}

var bitmapRole = role{choices: []choice{
	{"recipient", func(b *builder) any { return []byte(b.findHeldMembers(b.height, b.recipient, b.tip.Committee)) }},
	{"other", func(b *builder) any { return []byte(b.findHeldMembers(b.height, b.drawHonestNode(), b.tip.Committee)) }},
	{"bare_quorum", (*builder).selectBareQuorum},
	{"most_voted_and_sender", func(b *builder) any {
		members := b.known.members[b.findMostVotedHash(b.known, chain.Notarize, 0)]
		return []byte(selectMembers(b.tip.Committee, func(member, node int) bool { return members.Has(member) || node == b.sender }))
	}},
	{"few_honest", func(b *builder) any { return b.drawFewMembers(b.honestNodes) }},
	{"few_faulty", func(b *builder) any { return b.drawFewMembers(b.attack.Faulty) }},
	newMemberChoice("all", func(*builder, int, int) bool { return true }),
	newMemberChoice("none", func(*builder, int, int) bool { return false }),
	newMemberChoice("existing", func(b *builder, member, _ int) bool { return b.known.entries[member] != nil }),
	newMemberChoice("honest", func(b *builder, member, node int) bool { return b.known.entries[member] != nil && !b.isFaulty[node] }),
	newMemberChoice("faulty", func(b *builder, _, node int) bool { return b.isFaulty[node] }),
	newMemberChoice("without_first_honest", func(b *builder, member, node int) bool {
		return b.known.entries[member] != nil && node != b.honestNodes[0]
	}),
	newMemberChoice("random", func(b *builder, _, _ int) bool { return b.rule.random.IntN(4) > 0 }),
}}

// drawFewMembers selects as many of nodes as one relay request may name.
func (b *builder) drawFewMembers(nodes []int) []byte {
	const maxCount = 8
	indexes := b.rule.random.Perm(len(nodes))[:min(maxCount, len(nodes))]
	return selectMembers(b.tip.Committee, func(_, node int) bool { return slices.Contains(indexes, slices.Index(nodes, node)) })
}

// selectBareQuorum removes honest members from those with an entry while a quorum remains.
func (b *builder) selectBareQuorum() any {
	committee := b.tip.Committee
	members := selectMembers(committee, func(member, _ int) bool { return b.known.entries[member] != nil })
	for _, node := range b.honestNodes {
		if member := b.findMember(node); members.Has(member) &&
			committee.IsQuorum(committee.SumWeights(members)-committee.Members[member].Weight) {
			members.Clear(member)
		}
	}
	return []byte(members)
}

var entryRole = role{choices: append([]choice{
	{"own", func(b *builder) any { return b.findEntry(b.known, b.sender) }},
	{"honest", func(b *builder) any { return b.findEntry(b.known, b.drawHonestNode()) }},
	{"recipient", func(b *builder) any { return b.findEntry(b.known, b.recipient) }},
	{"earlier_round", func(b *builder) any { return b.findEntry(b.getHeight(b.height-2), b.sender) }},
	{"other_phase", func(b *builder) any { return b.findEntry(b.getHeight(b.height-1), b.sender) }},
	{"colluder", func(b *builder) any { return b.forgeEntry(b.getColluder(), "second") }},
	{"second_signature", func(b *builder) any {
		entry := slices.Clone(b.findEntry(b.known, b.sender))
		if len(entry) > 0 && b.isFaulty[b.sender] {
			entry[len(entry)-1]++
			b.known.addEntry(entry)
		}
		return entry
	}},
	{"copy", (*builder).copyHonestEntry},
}, listReportChoices()...)}

func listReportChoices() (choices []choice) {
	for _, name := range slices.Sorted(maps.Keys(reportForgeries)) {
		choices = append(choices, choice{name, func(b *builder) any { return b.forgeEntry(b.sender, name) }})
	}
	return choices
}

// findEntry returns the first entry of node, or else that of the next member that has one.
func (b *builder) findEntry(h *heightObservations, node int) []byte {
	for offset := range b.tip.Committee.Members {
		member := (max(0, b.findMember(node)) + offset) % len(b.tip.Committee.Members)
		if entries := h.entries[member]; entries != nil {
			return entries[0]
		}
		if b.isFaulty[node] {
			break
		}
	}
	return []byte{}
}

// copyHonestEntry presents an honest member's digest or report as the sender's.
func (b *builder) copyHonestEntry() any {
	entry, member := b.findEntry(b.known, b.honestNodes[0]), max(0, b.findMember(b.sender))
	if commit, err := chain.DecodeCommit(entry); err == nil && b.isFaulty[b.sender] {
		commit.Member = member
		commit.Signature = b.GetSigner(b.sender).Sign(commit.Message(b.tip.Scope(), b.height))
		return commit.Encode()
	}
	if reveal, err := chain.DecodeReveal(entry); err == nil {
		reveal.Member = member
		return reveal.Encode()
	}
	return entry
}

// getBlock returns the block that is being filled, or nil.
func (b *builder) getBlock() *wire.Block {
	block, _ := b.parent.Interface().(*wire.Block)
	return block
}

func (b *builder) listBlockEntries(isConflicting bool) [][]byte {
	return b.known.listEntries(b.recipient, b.getBlock().GetMembers(), isConflicting)
}

var entriesRole = role{phase: phaseEntries, choices: []choice{
	newConstant("none", [][]byte{}),
	{"all", func(b *builder) any { return b.listBlockEntries(false) }},
	{"conflicting", func(b *builder) any {
		b.forgeEntry(b.sender, "second")
		return b.listBlockEntries(true)
	}},
	// In a proposal, these commits are made after the reveals that a closure has released.
	{"late", func(b *builder) any {
		entries := b.listBlockEntries(false)
		for index, entry := range entries {
			if member := getEntryMember(entry); member < len(b.tip.Committee.Members) {
				if forged := b.forgeEntry(sim.GetKeyNode(b.tip.Committee.Members[member].PublicKey), "lowest_price"); forged != nil {
					entries[index] = forged
				}
			}
		}
		return entries
	}},
	{"repeated", func(b *builder) any {
		return slices.Repeat([][]byte{b.findEntry(b.known, b.sender)}, len(b.tip.Committee.Members))
	}},
	newConstant("many_empty", make([][]byte, chain.MaxMembers)),
}}

var conflictsRole = role{phase: phaseEntries, choices: []choice{
	newConstant("none", [][]byte{}),
	{"faulty", func(b *builder) any {
		var conflicts [][]byte
		for _, node := range b.attack.Faulty {
			conflicts = append(conflicts, b.findEntry(b.known, node), b.forgeEntry(node, "second"))
		}
		return conflicts
	}},
	{"forged_honest", func(b *builder) any {
		entry := slices.Clone(b.findEntry(b.known, b.drawHonestNode()))
		if len(entry) > 0 {
			entry[len(entry)/3]++
		}
		return [][]byte{entry}
	}},
	newConstant("many_empty", make([][]byte, 2*chain.MaxMembers)),
}}

// fingerprintsRole follows docs/reference/formats.md: a salt of 8 bytes, and 2 bytes of a salted hash of each commit.
var fingerprintsRole = role{phase: phaseSignature, choices: []choice{
	{"matching", func(b *builder) any { return b.computeFingerprints(func(entry []byte) []byte { return entry }) }},
	{"mismatching", func(b *builder) any { return b.computeFingerprints(func([]byte) []byte { return nil }) }},
}}

func (b *builder) computeFingerprints(getHashed func(entry []byte) []byte) []byte {
	const saltSize, fingerprintSize = 8, 2
	if !wire.IsSealHeight(b.height) {
		return []byte{}
	}
	fingerprints := make([]byte, saltSize)
	for member := range chain.Bitmap(b.getBlock().GetMembers()[:min(len(b.getBlock().GetMembers()), len(b.tip.Committee.Members))]).All() {
		digest := sha256.Sum256(slices.Concat(fingerprints[:saltSize], getHashed(b.known.findVariant(b.recipient, member, false))))
		fingerprints = append(fingerprints, digest[:fingerprintSize]...)
	}
	return fingerprints
}

var subscriptionsRole = role{choices: slices.Concat([]choice{ownChoice}, bitmapRole.choices)}

var hashRole = role{phase: phaseHash, choices: []choice{
	{"matching", (*builder).findMatchingHash},
	{"recipient", func(b *builder) any { return encodeHash(b.known.hashes[b.recipient]) }},
	{"conflicting", func(b *builder) any {
		index := slices.IndexFunc(b.honestNodes, func(node int) bool {
			return !b.known.hashes[node].IsZero() && b.known.hashes[node] != b.known.hashes[b.recipient]
		})
		return encodeHash(b.known.hashes[b.honestNodes[max(0, index)]])
	}},
	{"most_voted", func(b *builder) any {
		statement := b.getStatement()
		if statement.Kind == chain.Nullify {
			return []byte{}
		}
		return encodeHash(b.findMostVotedHash(b.known, statement.Kind, statement.View))
	}},
	{"last_built", func(b *builder) any { return encodeHash(b.known.builtHash) }},
	{"built_conflicting", func(b *builder) any { return b.buildBlockHash(b.listBlockEntries(true)) }},
	{"built_from_bare_quorum", func(b *builder) any {
		return b.buildBlockHash(b.known.listEntries(b.recipient, b.selectBareQuorum().([]byte), false))
	}},
	{"unknown", func(b *builder) any { return encodeHash(chain.Hash{1, byte(b.repetition), byte(b.repetition >> 8)}) }},
}}

func encodeHash(hash chain.Hash) []byte { return hash[:] }

// findMatchingHash returns the hash of the block that is being filled, or the one that the trigger or the recipient supports.
func (b *builder) findMatchingHash() any {
	switch block, message := b.getBlock(), b.trigger.message; {
	case len(block.GetEntries()) > 0:
		return b.buildBlockHash(block.Entries)
	case block != nil:
		return b.buildBlockHash(b.listBlockEntries(false))
	case b.getStatement().Kind == chain.Nullify:
		return []byte{}
	default:
		hash := slices.Concat(message.GetVote().GetBlockHash(), message.GetCertificate().GetBlockHash(),
			message.GetProposal().GetBlock().GetHash(), encodeHash(b.known.hashes[b.recipient]))
		return hash[:len(chain.Hash{})]
	}
}

// buildBlockHash returns the hash of the block of entries, or an arbitrary one if they make no block.
func (b *builder) buildBlockHash(entries [][]byte) []byte {
	if wire.IsSealHeight(b.height) {
		if seal := buildSeal(b.tip, entries); seal != nil {
			b.known.builtHash = seal.Hash()
		}
	} else if seal := b.findSeal(b.height - 1); seal != nil {
		var reveals []*chain.Reveal
		for _, entry := range entries {
			if reveal, err := chain.DecodeReveal(entry); err == nil && reveal.Validate(b.tip.Committee) == nil &&
				(reveals == nil || reveal.Member > reveals[len(reveals)-1].Member) {
				reveals = append(reveals, reveal)
			}
		}
		if b.tip.HasHistory() {
			b.known.builtHash = b.tip.BuildRound(seal, reveals).Header.Hash()
		}
	}
	return encodeHash(b.known.builtHash)
}

func encodeShare(share chain.Share) []byte { return share[:] }

var shareRole = role{phase: phaseSignature, choices: []choice{
	{"valid", func(b *builder) any { return encodeShare(b.signVote(b.sender, b.getStatement())) }},
	{"invalid", func(b *builder) any {
		return encodeShare(b.signVote(b.sender, chain.Vote{View: b.getStatement().View}))
	}},
	{"recipient", func(b *builder) any { return encodeShare(b.known.shares[b.getStatement()][b.recipient]) }},
}}

// signersRole starts with the members whose shares the adversary has. They may be no quorum.
var signersRole = role{phase: phaseSigners,
	choices: slices.Concat([]choice{newMemberChoice("available", func(b *builder, _, node int) bool {
		return b.hasShare(b.known, b.getStatement(), node)
	})}, bitmapRole.choices)}

var signatureRole = role{phase: phaseSignature, choices: []choice{{"aggregate", func(b *builder) any {
	vote, signers := b.getStatement(), chain.Bitmap(b.parent.Interface().(*wire.Certificate).Signers)
	var shares []chain.Share
	for member := range b.tip.Committee.Members {
		node := sim.GetKeyNode(b.tip.Committee.Members[member].PublicKey)
		if share, hasVoted := b.known.shares[vote][node]; signers.Has(member) && hasVoted {
			shares = append(shares, share)
		} else if signers.Has(member) {
			shares = append(shares, b.signVote(node, vote))
		}
	}
	signature := sim.AggregateShares(shares...)
	return signature[:]
}}}}
