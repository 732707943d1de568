package client

import (
	"strings"
	"sync"
	"sync/atomic"

	"github.com/pico-markets/oracle/chain"
)

// maxCachedSpellingBytes is the length of the longest pair.
const maxCachedSpellingBytes = 41

// spellingCache maps pairs as callers spell them to values, and stops growing at chain.MaxPairs
// entries. Unlike an LRU cache, it takes no lock for a read.
type spellingCache[V any] struct {
	values sync.Map
	count  atomic.Int64
}

func (c *spellingCache[V]) get(spelling string) (V, bool) {
	stored, _ := c.values.Load(spelling)
	value, ok := stored.(V)
	return value, ok
}

func (c *spellingCache[V]) add(spelling string, value V) {
	if len(spelling) <= maxCachedSpellingBytes && c.count.Add(1) <= chain.MaxPairs {
		c.values.Store(strings.Clone(spelling), value)
	}
}
