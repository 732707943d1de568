package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPathOfVersion1HidesNoMoveOfAWideBook(t *testing.T) {
	saved := Quote{moves: newMoveHistory(newMove(Instant(time.Second), &Book{Bid: 99.05, Ask: 100.95}))}
	codec := Codec{SavedAt: Instant(time.Minute), IsVersion1: true}
	codec.codeMoves(&saved)
	codec.IsDecoder = true
	restored := Quote{moves: &moveHistory{}}
	codec.codeMoves(&restored)

	for _, midpoint := range []float64{99.1, 100, 100.9} {
		reading := Reading{Midpoint: midpoint, halfSpread: 0.0095, ObservedAt: Instant(2 * time.Minute), moves: restored.moves}
		hasRisen, hasFallen := reading.findMoveSince(codec.SavedAt)
		require.Equal(t, midpoint > 100, hasRisen)
		require.Equal(t, midpoint < 100, hasFallen)
	}
}
