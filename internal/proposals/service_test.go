package proposals

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/membership"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

func TestRemovalTakesTheSameHandoverAsEarlierListings(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	first, second, removal := n.newListing("SOL-USD"), n.newListing("ADA-USD"), n.newRemoval(6)
	require.NoError(t, n.nodes[1].Submit(Submission{Proposal: first}))
	require.NoError(t, n.nodes[2].Submit(Submission{Proposal: second}))
	n.runUntilRound(100)
	require.Len(t, n.nodes[0].List().Proposals[0].Approvers, 7)
	require.Equal(t, StateOpen, n.getState(first))

	n.approve(removal, n.nodes[:5])
	n.runUntilRound(120)
	require.Len(t, n.getCommittee().Members, 6)
	require.Subset(t, n.getCommittee().Pairs, []string{"SOL-USD", "ADA-USD"})
	require.Equal(t, StateApplied, n.getState(removal))
	require.Empty(t, n.nodes[0].documents)
}

func TestKnownRemovalBesideAPendingListingTakesAnotherEpoch(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	listing, removal := n.newListing("SOL-USD"), n.newRemoval(6)
	n.approve(listing, n.nodes[:1])
	n.runUntilRound(115)
	require.Equal(t, StatePending, n.getState(listing))
	n.approve(removal, n.nodes[:5])
	n.runUntilRound(121)
	var violation error
	if len(n.getCommittee().Members) > 6 {
		violation = errors.New("the member remains after the epoch in which a quorum has approved its removal")
	}
	knownbug.ExpectFailure(t, "OP423", violation)
	require.Equal(t, StatePending, n.getState(removal))
	n.runUntilRound(240)
	require.Len(t, n.getCommittee().Members, 6)
	require.Contains(t, n.getCommittee().Pairs, "SOL-USD")
}

func TestChangesOfDifferentQuorumsTakeOneHandoverEach(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	delisting := n.newProposal(membership.Change{RemovedPairs: n.getCommittee().Pairs[:1]})
	tolerance := n.newProposal(membership.Change{TolerancesBps: map[string]uint64{n.getCommittee().Pairs[1]: 80}})
	minority := n.newRemoval(6)
	n.approve(delisting, n.nodes[:5])
	n.approve(tolerance, n.nodes[2:])
	n.approve(minority, n.nodes[:4])
	n.runUntilRound(120)
	require.NotEqual(t, delisting.Change.isContainedIn(n.getCommittee()), tolerance.Change.isContainedIn(n.getCommittee()))
	n.runUntilRound(360)
	require.Equal(t, []uint16{80}, n.getCommittee().TolerancesBps)
	require.Equal(t, StateOpen, n.getState(minority))
}

func TestConflictingAndExpiredChangesClose(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	name := n.getCommittee().Members[6].Name
	heavier := n.newProposal(membership.Change{Weights: map[string]uint64{name: 20}})
	lighter := n.newProposal(membership.Change{Weights: map[string]uint64{name: 5}})
	brief := n.newProposal(membership.Change{AddedPairs: []string{"SOL-USD"}, ExpiryRound: 121})
	n.approve(heavier, n.nodes)
	n.approve(lighter, n.nodes)
	n.approve(brief, n.nodes[:1])
	n.runUntilRound(120)
	require.ElementsMatch(t, []State{StateApplied, StateStale}, []State{n.getState(heavier), n.getState(lighter)})
	require.Equal(t, StateExpired, n.getState(brief))

	// The weight returns to that of their base. The last node keeps its approvals of both.
	n.approve(n.newProposal(membership.Change{Weights: map[string]uint64{name: 10}}), n.nodes[:6])
	n.runUntilRound(240)
	require.EqualValues(t, 10, n.getCommittee().Members[6].Weight)
	require.Empty(t, n.nodes[6].documents)
	require.ErrorContains(t, n.nodes[0].Submit(Submission{Proposal: heavier, IsApproved: true}), "is stale")
}

func TestChangesThatAreInvalidTogetherAreNotCombined(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	for _, pair := range n.getCommittee().Pairs {
		n.approve(n.newProposal(membership.Change{RemovedPairs: []string{pair}}), n.nodes)
	}
	n.runUntilRound(240)
	require.Len(t, n.getCommittee().Pairs, 1)
	require.Contains(t, n.nodes[0].List().Proposals[0].Note, "would make the current committee invalid")
}

func TestReplayedListingDoesNothing(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	listing := n.newListing("SOL-USD")
	n.announceAsFaulty(listing)
	n.runUntilRound(120)
	require.Contains(t, n.getCommittee().Pairs, "SOL-USD")
	n.approve(n.newProposal(membership.Change{RemovedPairs: []string{"SOL-USD"}}), n.nodes)
	n.runUntilRound(240)

	// The nodes have no record of the listing, and in the second case lack the committee on which it was proposed.
	for _, isBaseStored := range []bool{true, false} {
		if !isBaseStored {
			delete(n.committees, listing.Change.BaseHash)
		}
		for _, node := range n.nodes {
			require.NoError(t, os.RemoveAll(node.options.DecisionFile))
			n.startNode(node, node.options)
		}
		n.announceAsFaulty(listing)
		n.runUntilRound(n.header.Round + 120)
		require.NotContains(t, n.getCommittee().Pairs, "SOL-USD")
		require.Empty(t, n.nodes[0].decisions)
	}
}

func TestRevocationOfAListingOutlastsTheDecisionFile(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	listing, node := n.newListing("SOL-USD"), n.nodes[0]
	id := listing.Change.ComputeID()
	restoreBackup := func() {
		require.NoError(t, os.Remove(node.options.DecisionFile))
		n.startNode(node, node.options)
	}
	n.announceAsFaulty(listing)
	_, _, err := node.Revoke(id)
	require.NoError(t, err)
	restoreBackup()
	n.exchangeAnnouncements()
	require.False(t, node.findDecision(id).Entry.IsApproved)

	// A standby has only the file that the signer has kept.
	_, _, err = node.Revoke(id)
	require.NoError(t, err)
	require.NoError(t, os.Remove(node.options.getRevocationFile()))
	n.startNode(node, node.options)
	restoreBackup()
	require.True(t, node.findDecision(id).IsRevoked)

	// An approval ends the revocation, and is not restored.
	n.approve(listing, n.nodes[:1])
	restoreBackup()
	require.Empty(t, node.decisions)
}

func TestOnlyPricedListingsOfAConfiguredKeyAreApprovedAutomatically(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	signAnything := func(proposal Proposal, key *chain.PrivateKey) Proposal {
		proposal.ListingKey, proposal.Signature = key.PublicKey(), key.Sign(proposal.buildMessage())
		return proposal
	}
	otherNetwork, movedToThisNetwork, altered := n.newListing("SOL-USD"), n.newListing("SOL-USD"), n.newListing("SOL-USD")
	otherNetwork.Change.NetworkID[0]++
	otherNetwork = signAnything(otherNetwork, listingKey)
	movedToThisNetwork.Signature = otherNetwork.Signature
	altered.Change.AddedPairs = []string{"ADA-USD"}
	for name, proposal := range map[string]Proposal{
		"unsigned": n.newProposal(membership.Change{AddedPairs: []string{"SOL-USD"}}), "unpriced": n.newListing("XRP-UDS"),
		"other key":     signAnything(n.newListing("SOL-USD"), chaintest.NewKey(98)),
		"other network": otherNetwork, "other network's signature": movedToThisNetwork, "altered": altered,
		"removal":   signAnything(n.newRemoval(0), listingKey),
		"delisting": signAnything(n.newProposal(membership.Change{RemovedPairs: n.getCommittee().Pairs[:1]}), listingKey),
		"tolerance": signAnything(
			n.newProposal(membership.Change{AddedPairs: []string{"SOL-USD"}, TolerancesBps: map[string]uint64{"SOL-USD": 900}}),
			listingKey),
	} {
		n.announceAsFaulty(proposal)
		require.Empty(t, n.nodes[0].decisions, name)
	}
	n.announceAsFaulty(n.newListing("SOL-USD"))
	require.Len(t, n.nodes[0].decisions, 1)
}

func TestOperatorOverridesAutomaticApprovals(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	listing := n.newListing("SOL-USD")
	n.announceAsFaulty(listing)
	_, isKnown, err := n.nodes[0].Revoke(listing.Change.ComputeID())
	require.NoError(t, err)
	require.True(t, isKnown)
	n.startNode(n.nodes[0], n.nodes[0].options)
	options := n.nodes[1].options
	options.ListingKeys = nil
	n.startNode(n.nodes[1], options)
	n.runUntilRound(50)
	require.Len(t, n.nodes[2].List().Proposals[0].Approvers, 5)
}

func TestListingKeyCannotExcludeAnExplicitApproval(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.nodes[6].options.ListingKeys = nil // Its own approvals would replace the announcement below.
	var listings []Proposal
	for index := range MaxOpenProposals {
		listings = append(listings, n.newListing(fmt.Sprintf("A%d-USD", index)))
	}
	n.announceAsFaulty(listings...)
	n.runUntilRound(10)
	require.Len(t, n.nodes[0].decisions, MaxOpenProposals/2)
	n.approve(n.newRemoval(6), n.nodes[:5])
	n.runUntilRound(120)
	require.Len(t, n.getCommittee().Members, 6)
}

// checkNextListing takes as long as a check and the gap after it.
func (n *testNetwork) checkNextListing(nodes ...*testNode) {
	n.now = n.now.Add(minPairCheckGap + time.Second)
	for _, node := range nodes {
		node.step(n.now)
		node.approveNextListing(n.t.Context(), n.now)
	}
}

// announceListings gives the first nodeCount nodes as many listings as the last member may announce.
func (n *testNetwork) announceListings(nodeCount int) {
	var announcement Announcement
	for index := range MaxOpenProposals {
		announcement.Entries = append(announcement.Entries, &Entry{Proposal: n.newListing(fmt.Sprintf("A%d-USD", index))})
	}
	for _, node := range n.nodes[:nodeCount] {
		node.Receive(n.nodes[6].options.Self, encodeJSON(announcement))
	}
}

func TestEveryUnpricedListingIsChecked(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	checkedPairs := map[string]bool{}
	n.nodes[0].options.CheckPairs = func(_ context.Context, pairs []string) error {
		checkedPairs[pairs[0]] = true
		return errors.New("no price")
	}
	n.announceListings(1)
	for range MaxOpenProposals {
		n.checkNextListing(n.nodes[0])
	}
	require.Len(t, checkedPairs, MaxOpenProposals)
}

func TestNodesAtTheirLimitApproveTheSameListings(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	nodes, isPriced := n.nodes[:3], false
	n.announceListings(len(nodes))
	// The nodes are at different positions of their cycles when the vendors begin to quote the pairs.
	for index, node := range nodes {
		node.options.CheckPairs = func(context.Context, []string) error {
			if isPriced {
				return nil
			}
			return errors.New("no price")
		}
		for range 5 * index {
			n.checkNextListing(node)
		}
	}
	isPriced = true
	for range 2 * MaxOpenProposals {
		n.checkNextListing(nodes...)
	}
	for _, node := range nodes {
		require.Len(t, node.decisions, MaxOpenProposals/2)
		for _, approval := range nodes[0].decisions {
			require.NotNil(t, node.findDecision(approval.Entry.id))
		}
	}
}

func TestInvalidAnnouncementsAreIgnored(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	node, sender, valid := n.nodes[0], n.nodes[6].options.Self, n.newRemoval(1)
	encode := func(proposals ...Proposal) string {
		var announcement Announcement
		for _, proposal := range proposals {
			announcement.Entries = append(announcement.Entries, &Entry{Proposal: proposal})
		}
		return string(encodeJSON(announcement))
	}
	var tooMany []Proposal
	for index := range MaxOpenProposals + 1 {
		tooMany = append(tooMany, n.newListing(fmt.Sprintf("A%d-USD", index)))
	}
	empty := valid
	empty.Change.RemovedMembers = nil
	n.exchangeAnnouncements()
	for name, payload := range map[string]string{
		"no JSON": "\x00", "null entry": `{"entries":[null]}`, "duplicate": encode(valid, valid), "too many": encode(tooMany...),
		"too long": encode(valid) + strings.Repeat(" ", maxAnnouncementBytes), "no subject": encode(empty),
		"escape in a name": strings.Replace(encode(valid), valid.Change.RemovedMembers[0], `\u001b[2J`, 1),
		"markup in a pair": strings.Replace(encode(n.newProposal(membership.Change{AddedPairs: []string{"SOL-USD"}})), "SOL", "<b>", 1),
	} {
		node.Receive(sender, []byte(payload))
		n.exchangeAnnouncements()
		require.Empty(t, node.List().Proposals, name)
	}
	node.Receive(listingKey.PublicKey(), []byte(encode(valid)))
	n.exchangeAnnouncements()
	require.Empty(t, node.List().Proposals, "a sender outside the committee")
	node.Receive(sender, []byte(encode(valid)))
	n.exchangeAnnouncements()
	require.Equal(t, StateOpen, n.getState(valid))
}

func TestUnsoundChangesCannotBeApproved(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	withoutEffect, withoutProof, tooLarge := n.newRemoval(1), n.newRemoval(1), n.newRemoval(1)
	withoutEffect.Change.Members = n.getCommittee().Members[2:3]
	withoutProof.Change.Members = []chain.Member{chaintest.NewKey(50).NewMember("erin", 10)}
	withoutProof.Change.Members[0].ProofOfPossession = n.getCommittee().Members[0].ProofOfPossession
	tooLarge.Change.AddedPairs = chaintest.NewPairs(4000)
	for expected, proposal := range map[string]Proposal{"no effect": withoutEffect, "possession": withoutProof, "split it": tooLarge} {
		require.ErrorContains(t, n.nodes[0].Submit(Submission{Proposal: proposal, IsApproved: true}), expected)
	}
}

func TestAnnouncedBLSKeyNeedsItsMembersRecord(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	record, err := membership.SignRecord(chaintest.NewKey(50), "erin", "127.0.0.1:7400")
	require.NoError(t, err)
	newJoin := func() Proposal {
		return n.newProposal(membership.Change{AddedRecords: []*membership.Record{record}, Weights: map[string]uint64{"erin": 10}})
	}
	newWeight := func() Proposal {
		return n.newProposal(membership.Change{Weights: map[string]uint64{n.getCommittee().Members[1].Name: 11}})
	}
	resolveProposal := func(proposal Proposal) (*Details, error) {
		return n.nodes[0].Resolve(Query{ID: proposal.Change.ComputeID()})
	}

	// The list shows the expected name and public key, and the proposer would hold the member's votes.
	foreign := chaintest.NewKey(51).NewMember("foreign", 0)
	for _, forged := range []Proposal{newJoin(), newWeight()} {
		member := &forged.Change.Members[0]
		member.BLSPublicKey, member.ProofOfPossession = foreign.BLSPublicKey, foreign.ProofOfPossession
		n.announceAsFaulty(forged)
		_, err = resolveProposal(forged)
		require.ErrorContains(t, err, "no signed record of member "+member.Name)
		forged.RecordSignatures = map[string]chain.Signature{member.Name: record.Signature}
		require.ErrorContains(t, n.nodes[0].Submit(Submission{Proposal: forged}), "invalid signature")
	}

	n.announceAsFaulty(newJoin(), newWeight())
	_, err = resolveProposal(newWeight())
	require.NoError(t, err)
	join := newJoin()
	file, err := join.Change.apply(n.getCommittee())
	require.NoError(t, err)
	details, err := n.nodes[0].Resolve(Query{Document: file})
	require.NoError(t, err)
	require.Equal(t, []string{"erin"}, details.UnsignedMembers)

	// The node's own copy, which comes first, lacks the signature too.
	n.approve(join, n.nodes[:1])
	join.RecordSignatures = map[string]chain.Signature{"erin": record.Signature}
	require.NoError(t, n.nodes[1].Submit(Submission{Proposal: join}))
	n.exchangeAnnouncements()
	details, err = resolveProposal(join)
	require.NoError(t, err)
	require.Equal(t, join.RecordSignatures, details.Proposal.RecordSignatures)
}

func TestDecisionsAndAnnouncementsSurviveARestart(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	removal, node := n.newRemoval(6), n.nodes[0]
	n.approve(removal, n.nodes[:3])
	n.exchangeAnnouncements()
	list, documents := node.List(), node.documents
	node.exchange.saveAnnouncements(chain.MaxMembers)
	n.startNode(node, node.options)
	require.Equal(t, list, node.List())
	require.Equal(t, documents[0].Hash(), node.documents[0].Hash())

	require.NoError(t, os.WriteFile(node.options.DecisionFile, []byte("{"), 0o600))
	_, err := Open(node.options)
	require.ErrorContains(t, err, "approve the open proposals again")
}

func TestRevocationCoversTheCombinationInASignedReport(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	listing, removal, node := n.newListing("SOL-USD"), n.newRemoval(6), n.nodes[0]
	n.approve(listing, n.nodes)
	n.approve(removal, n.nodes)
	n.exchangeAnnouncements()
	combination := node.documents[0]
	n.committees[combination.Hash()] = combination
	_, _, err := node.Revoke(combination.Hash())
	require.ErrorContains(t, err, "revoke those by their IDs")

	file, err := listing.Change.apply(n.getCommittee())
	require.NoError(t, err)
	_, _, err = node.Revoke(file.Hash())
	require.NoError(t, err)
	require.Len(t, node.documents, 1)
	require.NotContains(t, node.documents[0].Pairs, "SOL-USD")
	committed, _, err := node.TraceApprovals([]chain.Hash{combination.Hash()})
	require.NoError(t, err)
	require.Subset(t, committed, []chain.Hash{listing.Change.ComputeID(), file.Hash()})
}

func TestFloodOfAnnouncementsIsDecodedAtItsSendersRate(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	e, flooder, honest := n.nodes[0].exchange, n.nodes[6].options.Self, n.nodes[5].options.Self
	const durationSeconds = 600
	decodedBytes := 0
	for step := range 10 * durationSeconds {
		e.receive(flooder, fmt.Appendf(nil, "%*d", maxAnnouncementBytes, step))
		if step%10 == 0 {
			e.receive(honest, fmt.Append(nil, step))
		}
		payloads := e.takeReceived(n.now.Add(time.Duration(step) * stepInterval))
		decodedBytes += len(payloads[flooder])
		require.Equal(t, step%10 == 0, payloads[honest] != nil, "step %d", step)
	}
	require.InDelta(t, decodeBurstBytes+durationSeconds*decodeBytesPerSecond, decodedBytes, maxAnnouncementBytes)
}

// `approve FILE` keeps the file's approval if the node cannot announce one more proposal.
func TestRevocationOfAnAnnouncedProposalNamesItsFile(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	removal := n.newRemoval(3)
	document, err := removal.Change.apply(n.getCommittee())
	require.NoError(t, err)
	n.announceAsFaulty(removal)

	documentHash, isKnown, err := n.nodes[0].Revoke(removal.Change.ComputeID())
	require.NoError(t, err)
	require.True(t, isKnown)
	require.Equal(t, document.Hash(), documentHash)
}
