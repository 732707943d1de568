package market

import (
	"math"
	"math/rand/v2"
)

// A stream separates the random values of one purpose from all others.
const (
	streamWalk uint64 = iota + 1
	streamNoise
	streamFault
	streamFrozenPairs
	streamJumpPairs
	streamVendors
	streamBasePrice
	streamLag
	streamMoves
	streamBooks
	streamSizes
)

// key is a position in a counter-based random sequence: any value is available in O(1).
type key uint64

// derive returns an independent key for each value, with the SplitMix64 finalizer.
func (k key) derive(value uint64) key {
	mixed := uint64(k) + (value+1)*0x9e3779b97f4a7c15
	mixed = (mixed ^ mixed>>30) * 0xbf58476d1ce4e5b9
	mixed = (mixed ^ mixed>>27) * 0x94d049bb133111eb
	return key(mixed ^ mixed>>31)
}

// toUniform returns a value in [0, 1).
func (k key) toUniform() float64 { return float64(k>>11) / (1 << 53) }

// toNormal approximates a standard normal value by the sum of four uniform ones.
func (k key) toNormal() float64 {
	sum := int64(k&0xffff + k>>16&0xffff + k>>32&0xffff + k>>48)
	return float64(sum-2*0xffff) * (math.Sqrt(3) / 0x10000)
}

func (k key) toPermutation(count int) []int {
	return rand.New(rand.NewPCG(uint64(k), 0)).Perm(count)
}
