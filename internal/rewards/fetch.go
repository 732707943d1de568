package rewards

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/failover"
)

// Sample selects Count of the round numbers from From to To, one from each of Count equal parts.
type Sample struct {
	From  uint64 `json:"from_round"`
	To    uint64 `json:"to_round"`
	Count uint64 `json:"sample_count"`
	// Seed is the hash of the first published header from To on. No member knows it while it reports.
	Seed chain.Hash `json:"seed"`
}

// NewSample returns a sample of up to maxCount rounds. It requires 1 <= from <= to and 1 <= maxCount <= MaxRounds,
// and fails with client.ErrNotPublished before the end of the range.
func NewSample(ctx context.Context, oracle *client.Client, from, to, maxCount uint64) (Sample, error) {
	last, err := oracle.GetRounds(ctx, to, 1)
	if err != nil {
		return Sample{}, err
	}
	header := &last[0].Header
	seed := header.Hash()
	if header.PreviousRound >= to {
		// The parent is a restart's base, which endpoints without its certificate do not deliver.
		seed = header.PreviousHash
	}
	return Sample{From: from, To: to, Count: min(maxCount, to-from+1), Seed: seed}, nil
}

// SelectRound returns the round number of the part at index.
func (s Sample) SelectRound(index uint64) uint64 {
	getStart := func(index uint64) uint64 {
		length := s.To - s.From + 1
		return s.From + index*(length/s.Count) + index*(length%s.Count)/s.Count
	}
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(s.Seed[:], index))
	return getStart(index) + binary.BigEndian.Uint64(digest[:])%(getStart(index+1)-getStart(index))
}

// FetchLedger verifies and sums the published rounds of sample. It fails if no endpoint has the reveals of one,
// since the amounts would otherwise depend on the endpoint. It calls showProgress serially, with the count of finished rounds.
func FetchLedger(ctx context.Context, oracle *client.Client, sample Sample, showProgress func(count uint64)) (*Ledger, error) {
	ledger, finishedCount := NewLedger(), uint64(0)
	var mutex sync.Mutex
	reads, readCtx := errgroup.WithContext(ctx)
	// Half of the readers wait for transcripts, while the others verify rounds.
	reads.SetLimit(2 * failover.MaxBulkReads)
	for index := uint64(0); index < sample.Count && readCtx.Err() == nil; index++ {
		reads.Go(func() error {
			round, err := fetchRound(readCtx, oracle, sample.SelectRound(index))
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if round != nil {
				ledger.AddRound(round)
			}
			finishedCount++
			showProgress(finishedCount)
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return ledger, ctx.Err()
}

// fetchRound returns nil if the round was skipped or is the base of a restart, whose certificate only some nodes may have.
func fetchRound(ctx context.Context, oracle *client.Client, number uint64) (*Round, error) {
	page, err := oracle.GetRounds(ctx, number, 1)
	if err != nil || page[0].Header.Round != number {
		return nil, err
	}
	header := &page[0].Header
	switch next, err := oracle.GetRounds(ctx, number+1, 1); {
	case errors.Is(err, client.ErrNotPublished):
		return nil, fmt.Errorf("the score of round %d is not final until a later round shows that it is no base: %w", number, err)
	case err != nil:
		return nil, fmt.Errorf("successor of round %d: %w", number, err)
	case next[0].Header.PreviousRound == number && next[0].Header.FollowsRestart():
		return nil, nil
	}
	transcript, err := oracle.GetTranscript(ctx, header)
	if err != nil {
		return nil, err
	}
	round := &Round{Number: number, Committee: page[0].Committee, Results: page[0].WireRound().Results, Reveals: transcript.Reveals}
	if header.PreviousRound == 0 || header.FollowsRestart() {
		return round, nil
	}
	parent, err := oracle.GetRound(ctx, header.PreviousRound)
	if err != nil {
		return nil, fmt.Errorf("parent of round %d: %w", number, err)
	}
	round.ParentCommittee, round.ParentResults = parent.Committee, parent.WireRound().Results
	return round, nil
}
