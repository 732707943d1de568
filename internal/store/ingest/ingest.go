// Package ingest moves what other nodes send into a store, for a gateway and for `oracle restore`.
package ingest

import (
	"context"
	"fmt"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/store"
)

// ExtractRounds returns the rounds of snapshots as a store takes them.
func ExtractRounds(snapshots []*client.Snapshot) []*chain.Round {
	rounds := make([]*chain.Round, len(snapshots))
	for index, snapshot := range snapshots {
		rounds[index] = snapshot.WireRound()
	}
	return rounds
}

// TakeFirstTerm returns the leading rounds that one committee claims to have signed, up to its handover.
func TakeFirstTerm(rounds []*chain.Round) []*chain.Round {
	for index, round := range rounds[1:] {
		previous := &rounds[index].Header
		if previous.IsHandover() || round.Header.CommitteeHash != previous.CommitteeHash {
			return rounds[:index+1]
		}
	}
	return rounds
}

// FetchMissingCommittees returns the documents that rounds name and destination lacks. Unverified
// rounds can name any number of large documents, so pass those through TakeFirstTerm.
func FetchMissingCommittees(
	ctx context.Context, source *client.Client, destination *store.Store, rounds []*chain.Round,
) ([]*chain.Committee, error) {
	var committees []*chain.Committee
	isChecked := map[chain.Hash]bool{}
	// An append after a handover also reads the committee of the newest round, which may be lost.
	if latest := destination.Latest(); latest != nil {
		rounds = append([]*chain.Round{latest}, rounds...)
	}
	for _, round := range rounds {
		for _, hash := range store.ListCommitteeHashes(&round.Header) {
			if isChecked[hash] {
				continue
			}
			isChecked[hash] = true
			if _, err := destination.Committee(hash); err == nil {
				continue
			}

			committee, err := source.GetCommittee(ctx, hash)
			if err != nil {
				return nil, fmt.Errorf("committee %s of round %d: %w", hash, round.Header.Round, err)
			}
			committees = append(committees, committee)
		}
	}
	return committees, nil
}

// StoreCommittees must precede the append of the rounds that name committees.
func StoreCommittees(destination *store.Store, committees []*chain.Committee) error {
	for _, committee := range committees {
		if err := destination.PutCommittee(committee); err != nil {
			return err
		}
	}
	return nil
}
