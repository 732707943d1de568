package slotpool

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSlotPoolEvictsFromTheLargestSource(t *testing.T) {
	var pool Pool
	var evicted []string
	for index, source := range []string{"192.0.2.1", "192.0.2.1", "192.0.2.1", "192.0.2.1", "192.0.2.2"} {
		pool.Acquire(&Slot{Source: netip.MustParseAddr(source), Evict: func() {
			evicted = append(evicted, fmt.Sprint(source, "#", index))
		}}, 3)
	}
	assert.Equal(t, []string{"192.0.2.1#3", "192.0.2.1#2"}, evicted)
}
