package engine

import (
	"context"
	"errors"

	"github.com/pico-markets/oracle/client"
)

// FollowRounds passes each newest round that oracle verifies to process, and the cause to onHalt while there is no fresh one.
// It returns nil when ctx ends, and an error if process fails or no later price can be trusted.
func FollowRounds(ctx context.Context, oracle *client.Client, process func(Round) error, onHalt func(error)) (err error) {
	view := oracle.OpenView(ctx)
	defer view.Close()
	bounds := newBoundTracker(oracle)
	for lastRound := uint64(0); err == nil; {
		// After a backlog, only the newest prices say who is insolvent now, so rounds may be skipped.
		snapshot, waitErr := view.WaitForRound(ctx, lastRound)
		switch {
		case ctx.Err() != nil:
			return nil
		case waitErr == nil:
			// All results come from one round, so that no account is valued at a mixture of two.
			round := NewRound(snapshot.Header.Round, snapshot.Committee.Pairs, snapshot.WireRound().Results)
			round.LastUpperBounds = bounds.updateBounds(ctx, round, snapshot.Header.PreviousRound)
			round.IsStale = snapshot.CheckAge() != nil
			lastRound, err = round.Number, process(round)
		case errors.Is(waitErr, client.ErrStale), errors.Is(waitErr, client.ErrUnavailable):
			onHalt(waitErr)
		default:
			err = waitErr
		}
	}
	return err
}
