package clients

import (
	"context"
	"errors"
	"time"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/examples/liquidator/engine"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
)

// RunEngine re-margins book on each newest verified round, as the example liquidator does, until ctx ends.
// It writes each outcome to log.
func (r *Recorder) RunEngine(ctx context.Context, book *engine.Book, log *history.Writer) error {
	remargin := func(round engine.Round) error {
		start := time.Now()
		result, err := book.Remargin(round)
		if errors.Is(err, engine.ErrStaleRound) {
			return nil
		} else if err != nil {
			return err
		}
		log.Write(history.Event{Remargin: &history.Remargin{
			Round: round.Number, Duration: time.Since(start), Liquidated: history.DigestAccounts(result.Liquidated),
		}})
		return nil
	}
	return runWithClients(r.Genesis, r.listEndpointOrders()[:1], func(clients []*client.Client) {
		// A halt shows as missed liquidations.
		if err := engine.FollowRounds(ctx, clients[0], remargin, func(error) {}); err != nil {
			log.Write(history.Event{Remargin: &history.Remargin{Error: formatError(err)}})
		}
	})
}
