package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkSmallSeeds(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		_, err := Run(Generate(seed, 4+int(seed%3)))
		require.NoError(b, err)
	}
}
