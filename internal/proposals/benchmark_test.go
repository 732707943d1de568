package proposals

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/membership"
)

// BenchmarkStep times the steps of 100 ms at 120 members and 4,000 pairs, with three open listings and a round every second.
// In the flood, 39 members replace an announcement of the largest size before each step. Their first bursts are not timed.
func BenchmarkStep(b *testing.B) {
	genesis := newGenesis(120)
	document := genesis.Committee.CommitteeDocument
	document.Pairs, document.PairIDs, document.TolerancesBps = listPairs("P", 4000), nil, nil
	genesis.Committee, _ = chain.NewCommittee(document)
	members := genesis.Committee.Members
	for _, floodingCount := range []int{0, 39} {
		b.Run(fmt.Sprint("flooding=", floodingCount), func(b *testing.B) {
			store, now := &testNetwork{header: *genesis.Header()}, time.Now()
			s, err := Open(Options{Genesis: genesis, Store: store, Self: members[0].PublicKey, Logger: slog.New(slog.DiscardHandler),
				DecisionFile: filepath.Join(b.TempDir(), "proposals.json"), AnnouncementDirectory: b.TempDir(),
				SetDocuments: func([]*chain.Committee) {}})
			require.NoError(b, err)
			for _, pair := range listPairs("N", 3) {
				proposal := newProposal(b, genesis, genesis.Committee, membership.Change{AddedPairs: []string{pair}})
				require.NoError(b, s.Submit(Submission{Proposal: proposal, IsApproved: true}))
			}
			for _, member := range members[1:] {
				s.Receive(member.PublicKey, s.exchange.payload)
			}
			var floods [][]byte
			for index := range 2 * floodingCount {
				floods = append(floods, encodeFlood(genesis, fmt.Sprintf("F%02d", index)))
			}
			stepCount := 0
			runStep := func() {
				for index := range floodingCount {
					s.Receive(members[len(members)-1-index].PublicKey, floods[2*index+stepCount%2])
				}
				stepCount++
				store.header.Round, now = uint64(stepCount/10%100), now.Add(stepInterval)
				s.step(now)
			}
			for range 100 {
				runStep()
			}
			for b.Loop() {
				runStep()
			}
			require.Len(b, s.List().Proposals, 3+floodingCount*MaxOpenProposals)
		})
	}
}

func listPairs(prefix string, count int) (pairs []string) {
	for index := range count {
		pairs = append(pairs, fmt.Sprintf("%s%04d-USD", prefix, index))
	}
	return pairs
}

func encodeFlood(genesis *chain.Genesis, prefix string) []byte {
	var announcement Announcement
	for index := range MaxOpenProposals {
		announcement.Entries = append(announcement.Entries, &Entry{Proposal: Proposal{Change: Change{NetworkID: genesis.NetworkID(),
			BaseHash: genesis.Committee.Hash(), ExpiryRound: testExpiryRound + uint64(index), AddedPairs: listPairs(prefix, 440)}}})
	}
	return encodeJSON(announcement)
}
