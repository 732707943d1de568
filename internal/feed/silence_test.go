package feed

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

const silenceStep = 100 * time.Millisecond

// silenceTest delivers three streams in order. Each changes all pairs every silenceStep, and answers a ping every second.
type silenceTest struct {
	feed  *Feed
	pairs []string
	// sentAt dates the last delivered step. frozenAt, if not zero, dates the last change.
	sentAt, frozenAt time.Duration
	// clockLead is the local clock minus the vendors'.
	clockLead time.Duration
}

func startSilenceTest(t *testing.T) *silenceTest { return startSkewedSilenceTest(t, 0) }

func startSkewedSilenceTest(t *testing.T, clockLead time.Duration) *silenceTest {
	s := &silenceTest{
		feed:      startGapTest(t, nil).feed,
		pairs:     []string{"A-USD", "B-USD", "C-USD", "D-USD", "E-USD", "F-USD", "G-USD", "H-USD"},
		clockLead: clockLead,
	}
	s.feed.SetPairs(s.pairs)
	for range time.Minute / silenceStep {
		s.deliverAfter(silenceStep)
	}
	require.Equal(t, len(s.pairs), s.countPrices())
	return s
}

// deliverAfter delivers the backlog of stallDuration at once.
func (s *silenceTest) deliverAfter(stallDuration time.Duration) {
	time.Sleep(stallDuration)
	for s.sentAt < time.Since(virtualStart) {
		s.sentAt += silenceStep
		for _, current := range s.feed.sources {
			if s.frozenAt == 0 || s.sentAt <= s.frozenAt {
				s.deliverChanges(&current.table)
			}
			if s.sentAt%time.Second == 0 {
				current.table.HandleHeartbeat(virtualStart.Add(s.sentAt))
			}
		}
	}
}

func (s *silenceTest) deliverChanges(table *quoteTable) {
	for _, pair := range s.pairs {
		quote := newStreamQuote(100, s.sentAt)
		quote.Symbol = pair
		quote.Timestamp = virtualStart.Add(s.sentAt - s.clockLead)
		quote.ReceivedAt = time.Now()
		table.HandleQuote(quote)
	}
}

func (s *silenceTest) countPrices() int {
	return len(slices.DeleteFunc(SampleFirmPrices(s.feed, s.pairs), func(price chain.Price) bool { return price == chain.NoPrice }))
}

// A lost packet delays the quotes and the pongs of a connection together. Here 2% of the steps stall for up to 1.6 s.
func TestRetransmissionsFreezeNoStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSilenceTest(t)
		random := rand.New(rand.NewPCG(1, 1))
		for range 2000 {
			if random.IntN(50) == 0 {
				time.Sleep(200 * time.Millisecond << random.IntN(4))
				if priceCount, stallDuration := s.countPrices(), time.Since(virtualStart)-s.sentAt; stallDuration < time.Second {
					require.Equal(t, len(s.pairs), priceCount, "during a stall at %s", s.sentAt)
				} else {
					RequireLateBounds(t, s.feed, 100, stallDuration)
					require.Empty(t, s.feed.Inspect().ListUnpricedPairs())
				}
			}
			s.deliverAfter(silenceStep)
			require.Equal(t, len(s.pairs), s.countPrices(), "at %s", s.sentAt)
		}
	})
}

func TestPauseFreezesNoStream(t *testing.T) {
	for _, pauseDuration := range []time.Duration{2 * time.Second, 5 * time.Second, 20 * time.Second, 45 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := startSilenceTest(t)
			s.deliverAfter(pauseDuration)
			require.Equal(t, len(s.pairs), s.countPrices(), "after a pause of %s", pauseDuration)
		})
	}
}

// The last changes are read at the end of the pause, 19 s after their timestamps.
func TestStreamsThatFreezeDuringAPausePriceNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSilenceTest(t)
		s.frozenAt = s.sentAt + time.Second
		s.deliverAfter(20 * time.Second)
		require.Zero(t, s.countPrices())
	})
}
