package adversary

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawAttack(seed uint64, memberCount int) *Attack {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	g.drawNetwork(memberCount)
	g.drawRules()
	return &g.Attack
}

func BenchmarkAttacks(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		_, err := drawAttack(seed, 0).Run()
		require.NoError(b, err)
	}
}
