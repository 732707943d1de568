package scenarios

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// IsLong is the -long flag of the test binary.
var IsLong = flag.Bool("long", false, "also run the controls and the further cases of the attacks on 120 members")

// SkipUnlessLong skips the test unless the -long flag is set.
func SkipUnlessLong(t *testing.T) {
	t.Helper()
	if !*IsLong {
		t.Skip("needs -long")
	}
}

// RunAttack simulates config, and fails the test if the simulator finds a violated invariant.
func RunAttack(t *testing.T, config *sim.Config) *sim.Result {
	t.Helper()
	result, err := sim.Run(*config)
	require.NoError(t, err)
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return result
}
