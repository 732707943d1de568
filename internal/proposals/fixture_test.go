package proposals

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/membership"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const testExpiryRound = 10_000

var listingKey = chaintest.NewKey(99)

// testNetwork has one service for each of seven members of equal weight, and applies the header's rules to their documents.
type testNetwork struct {
	t          *testing.T
	genesis    *chain.Genesis
	header     chain.Header
	committees map[chain.Hash]*chain.Committee
	nodes      []*testNode
	now        time.Time
}

type testNode struct {
	*Service
	documents []*chain.Committee
}

func newGenesis(memberCount int) *chain.Genesis {
	genesis := *chaintest.NewBuilder(memberCount, 2, 1).Tip.Genesis
	document := genesis.Committee.CommitteeDocument
	document.Members = slices.Clone(document.Members)
	for index := range document.Members {
		document.Members[index].Weight = 10
	}
	genesis.Committee, _ = chain.NewCommittee(document)
	genesis.PeriodMs, genesis.EpochRounds = 30_000, 120
	return &genesis
}

func newTestNetwork(t *testing.T) *testNetwork {
	genesis := newGenesis(7)
	n := &testNetwork{t: t, genesis: genesis, header: *genesis.Header(), now: time.Now(),
		committees: map[chain.Hash]*chain.Committee{genesis.Committee.Hash(): genesis.Committee}}
	for _, member := range genesis.Committee.Members {
		node, directory := new(testNode), t.TempDir()
		n.nodes = append(n.nodes, node)
		n.startNode(node, Options{
			Genesis: genesis, Store: n, Self: member.PublicKey, Logger: slog.New(slog.DiscardHandler),
			DecisionFile: filepath.Join(directory, "proposals.json"), AnnouncementDirectory: filepath.Join(directory, "proposals"),
			ListingKeys: []chain.MemberKey{listingKey.PublicKey()},
			CheckPairs: func(_ context.Context, pairs []string) error {
				if slices.Contains(pairs, "XRP-UDS") {
					return errors.New("no price")
				}
				return nil
			},
			SetDocuments: func(documents []*chain.Committee) { node.documents = documents },
			Send: func(peer chain.MemberKey, payload []byte) {
				n.nodes[genesis.Committee.FindMember(peer)].Receive(member.PublicKey, payload)
			},
		})
	}
	return n
}

func (n *testNetwork) startNode(node *testNode, options Options) {
	var err error
	node.documents = nil
	node.Service, err = Open(options)
	require.NoError(n.t, err)
	for _, member := range n.genesis.Committee.Members {
		if member.PublicKey != options.Self {
			node.Connect(member.PublicKey)
		}
	}
}

func (n *testNetwork) LatestHeader() *chain.Header { return &n.header }

func (n *testNetwork) Committee(hash chain.Hash) (*chain.Committee, error) {
	if n.committees[hash] == nil {
		return nil, fmt.Errorf("committee %s is not stored", hash)
	}
	return n.committees[hash], nil
}

func (n *testNetwork) getCommittee() *chain.Committee {
	return n.committees[n.header.NextCommitteeHash]
}

func (n *testNetwork) exchangeAnnouncements() {
	for range 4 {
		n.now = n.now.Add(time.Second)
		for _, node := range n.nodes {
			node.step(n.now)
			node.approveNextListing(n.t.Context(), n.now)
		}
	}
}

// sumApprovals returns the weight of each listed document. Only a file may be listed although it cannot be approved.
func (n *testNetwork) sumApprovals() map[chain.Hash]uint64 {
	header, current := &n.header, n.getCommittee()
	weights := map[chain.Hash]uint64{}
	for _, node := range n.nodes {
		for _, document := range node.documents {
			err := n.genesis.CheckApproval(document, current, header.Round)
			if err != nil && slices.Contains(node.fileDocuments, document) {
				continue
			}
			require.NoError(n.t, err)
			if index := current.FindMember(node.options.Self); index >= 0 {
				n.committees[document.Hash()] = document
				weights[document.Hash()] += current.Members[index].Weight
			}
		}
	}
	return weights
}

func (n *testNetwork) runUntilRound(round uint64) {
	for n.header.Round < round {
		n.exchangeAnnouncements()
		header, current := &n.header, n.getCommittee()
		header.Round, header.FormatVersion = header.Round+1, chain.FormatVersion
		if !header.PendingCommitteeHash.IsZero() {
			if header.Round+1 >= header.ActivationRound {
				header.NextCommitteeHash, header.PendingCommitteeHash = header.PendingCommitteeHash, chain.Hash{}
			}
			continue
		}
		for hash, weight := range n.sumApprovals() {
			isLowest := header.PendingCommitteeHash.IsZero() || chain.CompareHashes(hash, header.PendingCommitteeHash) < 0
			if isLowest && current.IsQuorum(weight) {
				header.PendingCommitteeHash, header.ActivationRound = hash, n.genesis.ActivationRound(header.Round)
			}
		}
	}
	n.exchangeAnnouncements()
}

func newProposal(t testing.TB, genesis *chain.Genesis, base *chain.Committee, edits membership.Change) Proposal {
	if edits.ExpiryRound == 0 {
		edits.ExpiryRound = testExpiryRound
	}
	document, err := membership.Propose(base, edits)
	require.NoError(t, err)
	change, err := NewChange(genesis.NetworkID(), base, document)
	require.NoError(t, err)
	return Proposal{Change: *change}
}

func (n *testNetwork) newProposal(edits membership.Change) Proposal {
	return newProposal(n.t, n.genesis, n.getCommittee(), edits)
}

func (n *testNetwork) newListing(pair string) Proposal {
	proposal := n.newProposal(membership.Change{AddedPairs: []string{pair}})
	require.NoError(n.t, proposal.Sign(listingKey))
	return proposal
}

func (n *testNetwork) newRemoval(index int) Proposal {
	return n.newProposal(membership.Change{RemovedNames: []string{n.genesis.Committee.Members[index].Name}})
}

func (n *testNetwork) approve(proposal Proposal, nodes []*testNode) {
	for _, node := range nodes {
		require.NoError(n.t, node.Submit(Submission{Proposal: proposal, IsApproved: true}))
	}
}

// announceAsFaulty replaces the announcement of the last member at the others, whatever the proposals' validity.
func (n *testNetwork) announceAsFaulty(proposals ...Proposal) {
	var announcement Announcement
	for _, proposal := range proposals {
		announcement.Entries = append(announcement.Entries, &Entry{Proposal: proposal, IsApproved: true})
	}
	n.exchangeAnnouncements()
	for _, node := range n.nodes[:6] {
		node.Receive(n.nodes[6].options.Self, encodeJSON(announcement))
	}
	n.exchangeAnnouncements()
}

// getState returns "" if the first node does not list the proposal.
func (n *testNetwork) getState(proposal Proposal) State {
	for _, listed := range n.nodes[0].List().Proposals {
		if listed.ID == proposal.Change.ComputeID() {
			return State(listed.State)
		}
	}
	return ""
}
