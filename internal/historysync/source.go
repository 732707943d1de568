// Package historysync moves history from other nodes into a store, for validators, gateways and `oracle restore`.
// It trusts no source: the stored chain or the checkpoint authenticates everything that it stores.
package historysync

import (
	"context"

	"github.com/pico-markets/oracle/chain"
)

// PageSize is the largest number of rounds in one request.
const PageSize = 256

// Position addresses one round in both ways: peers select by height, and the HTTP API by round number.
type Position struct {
	Height uint64
	// Round is the round's number, or that of an unpublished round directly before it.
	Round uint64
}

func getPosition(header *chain.Header) Position { return Position{header.Height, header.Round} }

func getNextPosition(header *chain.Header) Position {
	return Position{header.Height + 2, header.Round + 1}
}

// Source is another node. Its answers are unverified, and its errors match those of package trust. It is safe for concurrent use.
type Source interface {
	// Name identifies the node in errors and logs. It contains no credential.
	Name() string
	// FetchRounds returns 1 to limit rounds from first on.
	FetchRounds(ctx context.Context, first Position, limit int) ([]*chain.Round, error)
	// FetchRoundsUpTo returns, in ascending order, 1 to limit rounds that end with last, whose Round is exact.
	FetchRoundsUpTo(ctx context.Context, last Position, limit int) ([]*chain.Round, error)
	// FetchOldestRound returns the first round that the node has not pruned.
	FetchOldestRound(ctx context.Context) (*chain.Round, error)
	// FetchCommittee returns the document with hash, which it has compared.
	FetchCommittee(ctx context.Context, hash chain.Hash) (*chain.Committee, error)
	// FetchHandovers returns up to limit consecutive handovers, from the one that ends the given committee's term.
	FetchHandovers(ctx context.Context, committeeHash chain.Hash, limit int) ([]chain.CertifiedHeader, error)
	// FetchRestarts returns, in order, the first header of some or all incarnations above afterRound.
	FetchRestarts(ctx context.Context, afterRound uint64) ([]chain.CertifiedHeader, error)
	// FetchLeaves returns up to limit history leaves before index end.
	FetchLeaves(ctx context.Context, end uint64, limit int) (*chain.HistoryWindow, error)
}

func fetchRound(ctx context.Context, source Source, position Position) (*chain.Round, error) {
	rounds, err := source.FetchRounds(ctx, position, 1)
	if err != nil {
		return nil, err
	}
	return rounds[0], nil
}
