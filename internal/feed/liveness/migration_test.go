package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPathOfVersion1HidesNoMoveOfAWideBook(t *testing.T) {
	codec := Codec{SavedAt: Instant(time.Minute), Version: 1}
	codeSlice(&codec, &[]move{{at: Instant(time.Second), midpoint: 100}, {at: Instant(time.Minute)}}, 1, maxPathLength, func(saved *move) {
		codec.codeInstants(&saved.at)
		codec.codeFloats(&saved.midpoint)
	})
	codec.IsDecoder = true
	restored := Quote{moves: &moveHistory{}}
	restored.restoreSides(codec.decodePath(0.0095))

	for _, midpoint := range []float64{99.1, 100, 100.9} {
		term := Term{Reading: &Reading{Midpoint: midpoint, halfSpread: 0.0095, moves: restored.moves, sides: restored.sides}}
		moves := term.measureMoves(Instant(30*time.Second), false)
		require.Equal(t, midpoint < 100, moves[0] > moveRatio)
		require.Equal(t, midpoint > 100, moves[1] > moveRatio)
	}
}
