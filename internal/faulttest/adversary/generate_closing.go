package adversary

import "github.com/pico-markets/oracle/chain"

// drawCommitsAfterClosure may split the closed sets by second commits, completes a closure for some members, and
// keeps the seal undecided. Faulty members then spread and propose commits that may follow the honest reveals.
func (g *generator) drawCommitsAfterClosure() []Rule {
	rules := []Rule{
		{On: SourceOwn, Types: []string{"proposal"}, Heights: "seal", Action: ActionReplace, Fields: map[string]string{
			"proposal.block.members": drawOne(g, "existing", "existing", "honest"),
			"proposal.block.entries": drawOne(g, "late", "late", "conflicting"),
			"proposal.block.hash":    "matching", "proposal.conflicts": drawOne(g, "none", "faulty", "forged_honest")}},
		{On: SourceQuorum, Kind: uint32(chain.Close), Heights: "seal", Action: ActionSend, Recipients: g.drawTargets(),
			Delay: g.drawShortDelay(), Message: "certificate",
			Fields: map[string]string{"certificate.kind": "close", "certificate.block_hash": "most_voted"}},
		{On: SourceHonest, Types: []string{drawOne(g, "frozen", "nomination")}, Heights: "seal", Action: ActionSend,
			Target: drawOne(g, "", TargetLeader, TargetFollowers), Message: "entry", Fields: map[string]string{"entry": "second"}},
		newSilenceRule("seal", "entry", "proposal"),
	}
	if g.drawChance(0.8) {
		rules = append(rules, Rule{On: SourceOwn, Types: []string{"entry"}, Heights: "seal", Action: ActionReplace,
			Recipients: g.drawTargets(), Fields: map[string]string{"entry": drawOne(g, "second", "second", "per_recipient")}})
	}
	return rules
}

// drawSelectiveNotices makes faulty members unawaited by some members, shows their commits to others,
// and sends notices that list honest or faulty members to a third group.
func (g *generator) drawSelectiveNotices() []Rule {
	half := func() []int { return g.drawSubset(g.getNodeCount(), g.getNodeCount()/2) }
	commits := g.drawSingleEntryRule("seal", drawOne(g, g.drawTargets(), half()))
	commits.Senders = drawOne(g, commits.Senders, nil)
	return []Rule{
		commits,
		{On: SourceOwn, Types: []string{"status"}, Action: ActionReplace, Recipients: drawOne(g, nil, half(), half()),
			Fields: map[string]string{"status.is_passive": "one", "status.unawaited": drawOne(g, "all", "faulty", "honest")}},
		{On: SourceHonest, Types: []string{drawOne(g, "entry", "absent", "vote", "nomination")}, Heights: "seal", Action: ActionSend,
			Recipients: drawOne(g, nil, half(), g.drawTargets()), Delay: g.drawShortDelay(),
			Message: "absent", Fields: map[string]string{"absent": drawOne(g, "all", "faulty", "few_honest", "random")}},
		{On: SourceOwn, Types: []string{"absent"}, Action: ActionDrop},
		newSilenceRule("seal", drawOne(g, "", "", "vote")),
	}
}
