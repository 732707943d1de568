package porttest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnboundRangeIsNotReservedTwice(t *testing.T) {
	reservedPort := ReserveRange(t)
	for range 10 * blockCount {
		t.Run("", func(t *testing.T) { require.NotEqual(t, reservedPort, ReserveRange(t)) })
	}
}
