package ingest

import (
	"context"
	"fmt"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/checkpoint"
)

// FetchEarlierHandovers stores the handovers before the first round of destination, newest first, so
// that a node with only some of them is still useful. trusted may be nil.
func FetchEarlierHandovers(
	ctx context.Context, source Source, committees *client.Client, destination *store.Store, trusted *client.Checkpoint,
) error {
	next, err := destination.FindCommitteeWithoutHandover()
	if next == nil {
		return err
	}
	for !next.PreviousHash.IsZero() {
		handover, err := source.fetchHandover(ctx, next.PreviousHash)
		if err != nil {
			return err
		}
		if err := checkpoint.CheckRounds(trusted, &chain.Round{Header: handover.Header}); err != nil {
			return err
		}
		previous, err := committees.GetCommittee(ctx, next.PreviousHash)
		if err != nil {
			return err
		}
		if err := destination.PutHandover(handover, previous, next); err != nil {
			return err
		}
		next = previous
	}
	return nil
}

func (s Source) fetchHandover(ctx context.Context, committeeHash chain.Hash) (*chain.CertifiedHeader, error) {
	var list schema.HandoverList
	if err := s.FetchJSON(ctx, "/v1/handovers?committee="+committeeHash.String(), &list, schema.MaxHandoverElements); err != nil {
		return nil, err
	}
	if len(list.Handovers) == 0 {
		return nil, fmt.Errorf("the handover of committee %s is %w", committeeHash, client.ErrNotPublished)
	}
	return new(list.Handovers[0]), nil
}
