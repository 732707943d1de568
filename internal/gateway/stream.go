package gateway

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/historysync"
)

// maxBufferedBytes bounds the unverified rounds that a stream reads ahead, and that are verified together.
const maxBufferedBytes = 8 << 20

// roundStream reads an upstream's stream while the previous batch is verified and stored.
type roundStream struct {
	rounds        chan receivedRound
	bufferedBytes *semaphore.Weighted
	// err is why the stream has ended. It is set before rounds is closed.
	err error
}

type receivedRound struct {
	round     *chain.Round
	byteCount int64
}

// openStream streams the rounds from round from on, until ctx ends.
func openStream(ctx context.Context, source historysync.HTTPSource, from uint64) *roundStream {
	s := &roundStream{rounds: make(chan receivedRound, historysync.PageSize), bufferedBytes: semaphore.NewWeighted(maxBufferedBytes)}
	go func() {
		defer close(s.rounds)
		s.err = s.readRounds(ctx, source, from)
	}()
	return s
}

func (s *roundStream) readRounds(ctx context.Context, source historysync.HTTPSource, from uint64) error {
	frames, err := source.OpenStream(ctx, from)
	if err != nil {
		return err
	}
	defer frames.Close()
	for {
		round, err := frames.ReadRound()
		if err != nil {
			return err
		}
		received := receivedRound{round, int64(frames.CountPayloadBytes())}
		if err := s.bufferedBytes.Acquire(ctx, received.byteCount); err != nil {
			return err
		}
		select {
		case s.rounds <- received:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// receiveBatch returns the rounds that have arrived, or none after timeout.
func (s *roundStream) receiveBatch(timeout time.Duration) (batch []*chain.Round, _ error) {
	addRound := func(received receivedRound) {
		batch = append(batch, received.round)
		s.bufferedBytes.Release(received.byteCount)
	}
	select {
	case received, isOpen := <-s.rounds:
		if !isOpen {
			return nil, s.err
		}
		addRound(received)
	case <-time.After(timeout):
	}
	for range len(s.rounds) {
		addRound(<-s.rounds)
	}
	return batch, nil
}
