package adversary

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
)

// A tactic draws rules that have an effect only together, so that independent draws would never combine them.
// The search varies the result like any other attack.
type tactic struct {
	drawRules func(g *generator) []Rule
	// adaptNetwork, if not nil, draws the conditions that the rules need.
	adaptNetwork func(g *generator)
	// needsFaultyLeader concerns the first of the heights that the first rule selects.
	needsFaultyLeader bool
}

var tactics = []tactic{
	{drawRules: (*generator).drawWithheldCertificates, needsFaultyLeader: true},
	{drawRules: (*generator).drawBulkRequests, adaptNetwork: (*generator).drawAdjacentRounds},
	{drawRules: (*generator).drawInvalidShares},
	{drawRules: (*generator).drawEntriesForLeaders, needsFaultyLeader: true},
	{drawRules: (*generator).drawSplitAnnouncements, needsFaultyLeader: true},
	{drawRules: (*generator).drawRelayLoad, needsFaultyLeader: true},
	{drawRules: (*generator).drawSingleHolders},
	{drawRules: (*generator).drawCommitsAfterClosure, needsFaultyLeader: true},
	{drawRules: (*generator).drawSelectiveNotices},
}

// drawTacticAttack draws a network and the rules of a tactic. Most such networks have no fault, so that every round is within budget.
func (g *generator) drawTacticAttack(size NetworkSize, selected tactic) {
	g.drawNetwork(size)
	if g.drawChance(0.7) {
		g.drawPlainNetwork()
	}

	if selected.adaptNetwork != nil {
		selected.adaptNetwork(g)
	}
	g.drawTacticRules(selected)
	if selected.needsFaultyLeader && len(g.Faulty) > 0 {
		g.drawSeedWithFaultyLeader(g.Rules[0].Heights)
	}
}

// drawSeedWithFaultyLeader stands for waiting until the public draws give the faulty members the first led view of a
// height, and honest members the next three views.
func (g *generator) drawSeedWithFaultyLeader(heights string) {
	const attemptCount = 100
	height := uint64(1)
	if heights == "price" {
		height = 2
	}

	const view = pacemaker.FirstLedView
	for range attemptCount {
		g.Seed = uint64(g.Uint32())
		genesis, err := sim.BuildGenesis(&sim.Config{Seed: g.Seed, Committees: g.Committees, Period: g.Period, EpochRounds: g.EpochRounds})
		isFaulty := func(view uint32) bool { return slices.Contains(g.Faulty, drawFirstCandidate(genesis, height, view)) }
		if err != nil || isFaulty(view) && !slices.ContainsFunc([]uint32{view + 1, view + 2, view + 3}, isFaulty) {
			return
		}
	}
}

// drawFirstCandidate returns the node of the first leader draw in docs/reference/formats.md.
func drawFirstCandidate(genesis *chain.Genesis, height uint64, view uint32) int {
	networkID := genesis.NetworkID()
	seed := append([]byte("oracle/leader/v2"), networkID[:]...)
	seed = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(seed, height), view)
	digest := sha256.Sum256(append(seed, 0))

	members := genesis.Committee.Members
	offset := binary.BigEndian.Uint64(digest[:]) % genesis.Committee.TotalWeight()
	for offset >= members[0].Weight {
		offset -= members[0].Weight
		members = members[1:]
	}
	return sim.GetKeyNode(members[0].PublicKey)
}

func (g *generator) drawTacticRules(selected tactic) {
	g.RoundTrip = ""
	g.Prices = ""
	if g.drawChance(0.3) {
		g.drawForgeries()
	}

	g.Rules = selected.drawRules(g)
	for range drawOne(g, 0, 0, 0, 1, 2) {
		g.Rules = append(g.Rules, g.drawRule())
	}
}

// drawPlainNetwork keeps the number of nodes and pairs, and gives the faulty members the whole budget.
func (g *generator) drawPlainNetwork() {
	nodeCount := g.getNodeCount()
	committee := sim.NewCommittee(nodeCount, sim.ListNodes(0, nodeCount))
	committee.PairCount = g.Committees[0].PairCount

	g.Attack = Attack{Seed: g.Seed, Committees: []sim.Committee{committee}, EpochRounds: g.EpochRounds, Rounds: 2,
		Period: 30 * time.Second, Jitter: g.Jitter, Topology: drawOne(g, "wan5", "wan5", "cities30", "lan"), BandwidthMbit: g.BandwidthMbit}
	g.Faulty = g.drawSubset(nodeCount, (nodeCount-1)/3)
}

// drawTargets returns up to a third of the nodes. Half of the draws take those with the lowest indexes of
// one of five regions, which are its aggregators.
func (g *generator) drawTargets() []int {
	const regionCount = 5
	count := 1 + g.IntN(g.getNodeCount()/3)
	if g.drawChance(0.5) {
		return g.drawSubset(g.getNodeCount(), count)
	}

	region := g.IntN(min(regionCount, g.getNodeCount()))
	targets := slices.DeleteFunc(sim.ListNodes(0, g.getNodeCount()), func(node int) bool { return g.getRegion(node)%regionCount != region })
	return targets[:min(len(targets), drawOne(g, 3, 5, count))]
}

// drawShortDelay is at most about one view.
func (g *generator) drawShortDelay() time.Duration {
	return drawOne(g, 0, 0, g.drawDuration(10*time.Millisecond, 400*time.Millisecond))
}

// newSilenceRule drops what the faulty replicas contribute to agreement, except for keptTypes.
func newSilenceRule(heights string, keptTypes ...string) Rule {
	types := []string{"entry", "vote", "certificate", "proposal", "nomination", "block", "relay_request"}
	types = slices.DeleteFunc(types, func(name string) bool { return slices.Contains(keptTypes, name) })
	return Rule{On: SourceOwn, Types: types, Heights: heights, Action: ActionDrop}
}

// drawSingleEntryRule shows the entry of the first faulty member to targets. Before a silence rule, nobody else gets it.
func (g *generator) drawSingleEntryRule(heights string, targets []int) Rule {
	return Rule{On: SourceOwn, Types: []string{"entry"}, Heights: heights, Action: ActionReplace, Senders: []int{0}, Recipients: targets,
		Delay: drawOne(g, 0, g.drawDuration(50*time.Millisecond, 350*time.Millisecond))}
}

// drawWithheldCertificates keeps the faulty votes back, so that only the faulty members can complete a
// notarization, and shows certificates to some members at chosen moments.
func (g *generator) drawWithheldCertificates() []Rule {
	heights := drawOne(g, "seal", "seal", "price", "")
	targets := g.drawTargets()
	proposal := Rule{On: SourceOwn, Types: []string{"proposal"}, Heights: heights, Action: ActionReplace, Fields: map[string]string{
		"proposal.block.members": drawOne(g, "most_voted_and_sender", "most_voted_and_sender", "honest", "recipient"),
		"proposal.block.entries": "all", "proposal.block.hash": "matching"}}

	rules := []Rule{g.drawSingleEntryRule(heights, targets), proposal, newSilenceRule(heights)}
	if g.drawChance(0.7) {
		// Nobody awaits the commit of a passive member, so the targets do not pass it on.
		rules = append(rules, Rule{On: SourceOwn, Types: []string{"status"}, Action: ActionReplace,
			Fields: map[string]string{"status.is_passive": "one"}})
	}

	// The leader and the targets then hold different notarizations.
	public := g.drawCertificateRule(drawOne(g, 1, 1, 1, 0))
	private := g.drawCertificateRule(drawOne(g, 0, 0, 0, 1))
	private.Recipients = drawOne(g, targets, targets, targets[:1])
	return append(rules, public, private)
}

// drawCertificateRule assembles a certificate from the observed shares and those of the faulty members. It is
// sent around the end of a view, and is of that view if age is 0, or of the one before if age is 1.
func (g *generator) drawCertificateRule(age int) Rule {
	rule := Rule{On: SourceHonest, Types: []string{drawOne(g, "proposal", "nomination")}}
	view := []string{"previous", "two_behind"}[age]
	if g.drawChance(0.3) {
		rule = Rule{On: SourceQuorum, Kind: uint32(drawOne(g, chain.Nullify, chain.Nullify, chain.Notarize, chain.Finalize))}
		view = []string{"matching", "previous"}[age]
	}

	rule.Action = ActionSend
	rule.Target = drawOne(g, "", "", "", TargetLeader, TargetFollowers)
	rule.Delay = g.drawShortDelay()
	rule.Message = "certificate"
	rule.Fields = map[string]string{"certificate.view": view, "certificate.block_hash": "most_voted",
		"certificate.kind": drawOne(g, "notarize", "notarize", "notarize", "notarize", "matching", "nullify")}
	return rule
}

// drawInvalidShares makes the targets search their aggregates, and withholds the certificates that would save them that.
func (g *generator) drawInvalidShares() []Rule {
	heights := drawOne(g, "seal", "seal", "seal", "price", "")
	targets := g.drawTargets()
	// The senders are excluded members after one round, and later rounds are the most costly part of a run.
	until := drawOne[time.Duration](g, 0, 1, 1) * g.Period * 3 / 2
	rules := []Rule{{On: SourceOwn, Types: []string{"vote", "certificate"}, Heights: heights, Until: until, Action: ActionDrop,
		Recipients: targets}}

	kinds := []string{"notarize", "finalize", "nullify"}
	for _, kind := range drawOne(g, []string{"matching"}, kinds[:2], kinds[:2], kinds) {
		rules = append(rules, Rule{On: SourceHonest, Types: []string{"vote"}, Kind: drawOne(g, 0, uint32(chain.Notarize)),
			Heights: heights, Until: until, Action: ActionSend, Recipients: targets,
			Message: "vote", Fields: map[string]string{"vote.kind": kind, "vote.share": "invalid"}})
	}
	return rules
}

// drawEntriesForLeaders withholds the faulty entries, and gives each nominee some that no other member has.
func (g *generator) drawEntriesForLeaders() []Rule {
	heights := drawOne(g, "price", "price", "")
	silence := newSilenceRule(heights)
	// Later rounds have a previous leader, and are the most costly part of a run.
	silence.Until = drawOne[time.Duration](g, 0, 1, 1) * g.Period * 3 / 2
	return []Rule{
		g.drawSingleEntryRule(heights, g.drawTargets()),
		silence,
		{On: SourceHonest, Types: []string{"nomination"}, Heights: heights, Action: ActionSend, Target: TargetLeader,
			SendersPerView: 1 + g.IntN(max(1, len(g.Faulty)/3)), Delay: g.drawShortDelay(), Message: "entry"},
	}
}

// drawSplitAnnouncements shows entries to few members around their freeze, and announces other sets to some members than to the rest.
func (g *generator) drawSplitAnnouncements() []Rule {
	heights := drawOne(g, "seal", "price", "")
	targets := g.drawTargets()
	announcement := Rule{On: SourceOwn, Types: []string{"frozen"}, Heights: heights, Action: ActionReplace, Delay: g.drawShortDelay(),
		Recipients: drawOne(g, nil, g.drawTargets(), g.drawSubset(g.getNodeCount(), g.getNodeCount()/2)),
		Fields:     map[string]string{"frozen.members": drawOne(g, "most_voted_and_sender", "recipient", "other", "honest", "random")}}
	lateEntry := Rule{On: SourceHonest, Types: []string{drawOne(g, "frozen", "vote", "nomination")}, Heights: heights, Action: ActionSend,
		Recipients: g.drawTargets(), SendersPerView: g.IntN(3), Delay: g.drawShortDelay(), Message: "entry"}

	return []Rule{g.drawSingleEntryRule(heights, drawOne(g, targets, targets[:1])), announcement, lateEntry,
		newSilenceRule(heights, drawOne(g, "", "", "block", "vote"))}
}

// drawSingleHolders shows each faulty entry to another honest member around its freeze, so that a leader needs all of their offers.
func (g *generator) drawSingleHolders() (rules []Rule) {
	heights := drawOne(g, "seal", "price", "")
	delay := g.drawDuration(200*time.Millisecond, 350*time.Millisecond)
	honestNodes := slices.DeleteFunc(sim.ListNodes(0, g.getNodeCount()), func(node int) bool { return slices.Contains(g.Faulty, node) })
	for sender := range min(len(g.Faulty), len(honestNodes)) {
		rules = append(rules, Rule{On: SourceOwn, Types: []string{"entry"}, Heights: heights, Action: ActionReplace,
			Senders: []int{sender}, Recipients: []int{honestNodes[sender]}, Delay: delay})
	}
	return append(rules, newSilenceRule(heights))
}

// drawRelayLoad shows all faulty reveals to a few members, so that the leaders need relays. The faulty members relay
// nothing, and make honest relays send entries of their choice.
func (g *generator) drawRelayLoad() []Rule {
	lateReveals := g.drawSingleEntryRule("price", g.drawTargets()[:1])
	lateReveals.Senders = nil
	announcement := Rule{On: SourceOwn, Types: []string{"frozen"}, Heights: "price", Action: ActionReplace,
		Fields: map[string]string{"frozen.members": drawOne(g, "none", "none", "honest", "all", "random")}}
	request := Rule{On: SourceHonest, Types: []string{drawOne(g, "nomination", "frozen", "relay_request")}, Heights: "price",
		Action: ActionSend, Delay: g.drawShortDelay(), Message: "relay_request", Fields: map[string]string{
			"relay_request.members": drawOne(g, "few_honest", "few_faulty", "few_faulty", "all"),
			"relay_request.entries": drawOne(g, "all", "all", "none", "repeated", "large")}}

	return []Rule{lateReveals, announcement, request, newSilenceRule("price", drawOne(g, "", "", "proposal", "vote"))}
}

// drawAdjacentRounds spreads the clocks so far that a round can start as its parent is published, and
// runs until the stored rounds fill a large response.
func (g *generator) drawAdjacentRounds() {
	limit := g.Period * 49 / 100
	g.ClockOffsets = slices.Repeat([]time.Duration{-limit}, g.getNodeCount())
	for _, node := range g.drawSubset(g.getNodeCount(), 1+g.getNodeCount()/10) {
		g.ClockOffsets[node] = limit
	}
	g.Rounds = uint64(4 + g.IntN(7))
}

// drawBulkRequests asks for all stored rounds while a round is in progress, makes the targets need sync for
// that round, and ticks the next round early.
func (g *generator) drawBulkRequests() []Rule {
	from := g.Period * time.Duration(max(1, int(g.Rounds)-1-g.IntN(3)))
	onVote := Rule{On: SourceHonest, Types: []string{"vote"}, Kind: uint32(chain.Notarize), Heights: "seal", From: from, Action: ActionSend}

	// A target that asks a faulty member first gets the block from nobody, because the others have moved on.
	g.RoundTrip = drawOne(g, "zero", "zero", g.RoundTrip)

	request := onVote
	request.Message = "sync_request"
	request.Delay = g.drawShortDelay()
	request.Fields = map[string]string{"height": "one", "sync_request.with_transcripts": "one",
		"sync_request.is_repair": "zero", "sync_request.is_probe": drawOne(g, "zero", "zero", "one")}

	tick := onVote
	tick.Message = "status"
	tick.Fields = map[string]string{"status.tick": "next"}

	reveal := Rule{On: SourceOwn, Types: []string{"entry"}, Heights: "price", From: from, Action: ActionDrop, Recipients: g.drawTargets(),
		Authors: []int{0}}
	return []Rule{request, tick, reveal, {On: SourceOwn, Types: []string{"block", "sync_response"}, Action: ActionDrop}}
}
