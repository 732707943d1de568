package proposals

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/membership"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func (n *testNetwork) newFile(proposal Proposal) *chain.Committee {
	document, err := proposal.Change.apply(n.getCommittee())
	require.NoError(n.t, err)
	return document
}

func TestChangeOfWeightDoesNotMakeARemovalOrAReplacementStale(t *testing.T) {
	t.Parallel()
	for _, isReplaced := range []bool{false, true} {
		n := newTestNetwork(t)
		leaked, edits := n.getCommittee().Members[6], membership.Change{RemovedNames: []string{n.getCommittee().Members[6].Name}}
		if successor := chaintest.NewKey(50).NewMember(leaked.Name, leaked.Weight); isReplaced {
			edits.AddedRecords = []*membership.Record{{Name: successor.Name, PublicKey: successor.PublicKey,
				BLSPublicKey: successor.BLSPublicKey, ProofOfPossession: successor.ProofOfPossession}}
		}
		removal := n.newProposal(edits)
		n.approve(n.newProposal(membership.Change{Weights: map[string]uint64{leaked.Name: 11}}), n.nodes)
		n.runUntilRound(10)
		n.approve(removal, n.nodes[:5])
		n.runUntilRound(120)
		require.EqualValues(t, 11, n.getCommittee().Members[6].Weight)
		require.Equal(t, StateOpen, n.getState(removal))
		n.runUntilRound(240)
		require.Negative(t, n.getCommittee().FindMember(leaked.PublicKey))
		require.Equal(t, StateApplied, n.getState(removal))
	}
}

func TestListingThatIsApprovedAsAFileLeavesTheHandoverToARemoval(t *testing.T) {
	t.Parallel()
	for _, isAnnounced := range []bool{false, true} {
		n := newTestNetwork(t)
		listing, removal := n.newProposal(membership.Change{AddedPairs: []string{"SOL-USD"}}), n.newRemoval(6)
		for _, node := range n.nodes {
			node.SetFileDocuments([]*chain.Committee{n.newFile(listing)})
		}
		if isAnnounced {
			n.approve(listing, n.nodes)
		}
		n.runUntilRound(100)
		n.approve(removal, n.nodes[:5])
		n.runUntilRound(120)
		require.Len(t, n.getCommittee().Members, 6)
		require.Equal(t, isAnnounced, slices.Contains(n.getCommittee().Pairs, "SOL-USD"))
	}
}

func TestUnannouncedFileActivatesAtTheNextEpoch(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	file := n.newFile(n.newProposal(membership.Change{AddedPairs: []string{"SOL-USD"}}))
	for _, node := range n.nodes {
		node.SetFileDocuments([]*chain.Committee{file})
	}
	n.runUntilRound(120)
	require.Equal(t, file.Hash(), n.getCommittee().Hash())
}

func TestFullReportKeepsARemovalAndNamesTheOmittedDocuments(t *testing.T) {
	t.Parallel()
	n, log := newTestNetwork(t), new(bytes.Buffer)
	node := n.nodes[0]
	node.options.Logger = slog.New(slog.NewTextHandler(log, nil))
	n.runUntilRound(110)
	var files []*chain.Committee
	for index := range MaxOpenProposals {
		n.approve(n.newProposal(membership.Change{AddedPairs: []string{fmt.Sprintf("A%d-USD", index)}}), n.nodes[:1])
	}
	for index := range 2 {
		files = append(files, n.newFile(n.newProposal(membership.Change{AddedPairs: []string{fmt.Sprintf("B%d-USD", index)}})))
	}
	removal := n.newFile(n.newRemoval(6))
	node.SetFileDocuments(append(files, removal))
	n.runUntilRound(112)

	require.Len(t, node.documents, chain.MaxApprovals)
	require.Contains(t, node.documents, removal)
	for _, file := range files {
		require.Equal(t, 1, strings.Count(log.String(), file.Hash().String()))
	}
	node.SetFileDocuments(nil)
	require.Len(t, node.documents, MaxOpenProposals, "a revocation takes effect at once")
}
