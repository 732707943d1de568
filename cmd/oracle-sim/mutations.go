package main

import "github.com/pico-markets/oracle/internal/faulttest/sim"

// mutation is a deliberate defect: the one occurrence of original in file becomes replacement.
type mutation struct {
	name                  string
	file                  string
	original, replacement string
	// caughtBy are the invariants whose violation counts as catching the defect.
	caughtBy []sim.Invariant
}

var mutations = []mutation{
	{
		name: "quorum-of-exactly-two-thirds", file: "chain/committee.go",
		original:    "3*weight > 2*c.totalWeight",
		replacement: "3*weight >= 2*c.totalWeight",
		caughtBy:    []sim.Invariant{sim.InvariantDurability, sim.InvariantSecrecy, sim.InvariantAgreement},
	},
	{
		name: "reveal-before-the-seal-is-final", file: "internal/protocol/replica/log.go",
		original: `h.reportEvent(EventNotarization, "")`,
		replacement: `if reveal := h.ownCommit.GetReveal(); reveal != nil {
			h.Broadcast(&wire.Message{Height: h.number + 1, Body: &wire.Message_Entry{Entry: reveal}})
		}`,
		caughtBy: []sim.Invariant{sim.InvariantSecrecy},
	},
	{
		name: "no-sync-before-a-vote", file: "internal/protocol/replica/log.go",
		original:    "h.replica.logNow(&wire.Record{Height: h.number, Body: &wire.Record_Vote{Vote: vote}})",
		replacement: "h.replica.log.deferred = append(h.replica.log.deferred, &wire.Record{Height: h.number, Body: &wire.Record_Vote{Vote: vote}})",
		caughtBy:    []sim.Invariant{sim.InvariantDurability},
	},
	{
		name: "no-inclusion-rule", file: "internal/protocol/replica/blocks.go",
		original:    "return proposed.Contains(frozen.Members)",
		replacement: "return true",
		caughtBy:    []sim.Invariant{sim.InvariantInclusion, sim.InvariantAgreement},
	},
	{
		name: "halved-weight-median", file: "chain/median.go",
		original:    "(total + 1) / 2",
		replacement: "total / 2",
		caughtBy:    []sim.Invariant{sim.InvariantValidity},
	},
	{
		name: "commit-not-bound-to-its-member", file: "chain/reveal.go",
		original:    "fixed(committee.Members[r.Member].PublicKey[:])",
		replacement: "fixed(nil)",
		caughtBy:    []sim.Invariant{sim.InvariantEligibility},
	},
	{
		name: "refreezing-after-a-restart", file: "internal/protocol/replica/log.go",
		original:    "return record.GetFrozen() != nil",
		replacement: "return false",
		caughtBy:    []sim.Invariant{sim.InvariantEquivocation, sim.InvariantAgreement},
	},
	{
		name: "fast-finality-for-seals", file: "internal/protocol/replica/blocks.go",
		original:    "return !h.isSeal() && h.pool.Block(hash)",
		replacement: "return h.isSeal() || h.pool.Block(hash)",
		caughtBy:    []sim.Invariant{sim.InvariantSecrecy, sim.InvariantAgreement},
	},
	// Only a fork shows this one, so it measures how deep the seeds explore.
	{
		name: "new-proposal-after-a-notarization", file: "internal/protocol/consensus/certificate.go",
		original:    "for ; view > 0; view-- {",
		replacement: "for ; false; view-- {",
		caughtBy:    []sim.Invariant{sim.InvariantAgreement},
	},
}
