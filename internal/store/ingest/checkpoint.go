package ingest

import (
	"context"
	"fmt"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

// FetchCheckpointRound returns the verified round of trusted, or its successor if source starts there.
// The error matches client.ErrPruned if source starts even later.
func FetchCheckpointRound(ctx context.Context, source Source, committees *client.Client, trusted *chain.Header) (*chain.Round, error) {
	rounds, err := source.FetchRounds(ctx, trusted.Round, 1)
	if IsPruned(err) {
		rounds, err = source.FetchRounds(ctx, trusted.Round+1, 1)
	}
	if IsPruned(err) {
		err = fmt.Errorf("%w: %w", client.ErrPruned, err)
	}
	if err != nil {
		return nil, fmt.Errorf("round %d of the checkpoint: %w", trusted.Round, err)
	}

	first := rounds[0]
	if first.Header.Hash() != trusted.Hash() && first.Header.CheckParent(trusted) != nil {
		return nil, fmt.Errorf("%w: round %d is neither the checkpoint's round %d nor its successor",
			client.ErrUnverifiable, first.Header.Round, trusted.Round)
	}
	committee, err := committees.GetCommittee(ctx, first.Header.CommitteeHash)
	if err != nil {
		return nil, err
	}
	if err := first.Verify(trusted.NetworkID, committee); err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrUnverifiable, err)
	}
	return first, nil
}

// IsPruned reports whether a Source has refused a round because it starts at a later one.
func IsPruned(err error) bool { return hasRefusalCode(err, schema.CodePruned) }
