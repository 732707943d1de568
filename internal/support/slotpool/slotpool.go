// Package slotpool shares a bounded resource, such as connections, among remote addresses.
package slotpool

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"sort"
	"sync"
	"time"
)

// GetSource returns the remote IPv4 address or IPv6 /64 prefix of conn.
func GetSource(conn net.Conn) netip.Addr {
	address, _ := conn.RemoteAddr().(*net.TCPAddr)
	source := address.AddrPort().Addr().Unmap()
	if source.Is6() {
		return netip.PrefixFrom(source, 64).Masked().Addr()
	}
	return source
}

// Slot is one connection's share of a Pool.
type Slot struct {
	Source netip.Addr
	// RequestedAt orders the slots of a source. Equal ones are in order of acquisition.
	RequestedAt time.Duration
	// Evict frees the slot's resources without blocking.
	Evict func()
}

// Pool shares a limited number of slots fairly among sources.
type Pool struct {
	// EvictsOldest selects the oldest slot of a source for eviction, instead of the newest.
	EvictsOldest bool
	// SharesAmongPrefixes admits a new source although every other holds only one slot, if another network prefix has more sources.
	SharesAmongPrefixes bool

	mutex    sync.Mutex
	bySource map[netip.Addr][]*Slot
	count    int
}

// Acquire adds s, possibly again. Above limit it evicts a slot of the source that holds the most, which can be s.
func (p *Pool) Acquire(s *Slot, limit int) {
	if !p.TryAcquire(s, limit) {
		s.Evict()
	}
}

// TryAcquire is Acquire, but returns false instead of calling Evict of s itself.
func (p *Pool) TryAcquire(s *Slot, limit int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bySource == nil {
		p.bySource = map[netip.Addr][]*Slot{}
	}
	held := p.bySource[s.Source]
	p.bySource[s.Source] = slices.Insert(held, sort.Search(len(held), func(index int) bool {
		return held[index].RequestedAt > s.RequestedAt
	}), s)
	if p.count++; p.count <= limit {
		return true
	}
	largest := p.bySource[s.Source]
	for _, slots := range p.bySource {
		if len(slots) > len(largest) || p.EvictsOldest && len(slots) == len(largest) && slots[0].Source != s.Source {
			largest = slots
		}
	}
	if p.SharesAmongPrefixes && len(largest) == 1 {
		largest = p.bySource[p.findSourceInLargestPrefix(s.Source)]
	}
	victim := largest[len(largest)-1]
	if p.EvictsOldest {
		victim = largest[0]
	}
	p.remove(victim)
	if victim != s {
		victim.Evict()
	}
	return victim != s
}

// findSourceInLargestPrefix extends a prefix byte by byte, each time to the one with the most sources.
// In a tie it selects that of newSource, or with EvictsOldest another one.
func (p *Pool) findSourceInLargestPrefix(newSource netip.Addr) netip.Addr {
	sources := slices.Collect(maps.Keys(p.bySource))
	for bitCount := 8; len(sources) > 1 && bitCount <= sources[0].BitLen(); bitCount += 8 {
		byPrefix := map[netip.Prefix][]netip.Addr{}
		for _, source := range sources {
			prefix := netip.PrefixFrom(source, bitCount).Masked()
			byPrefix[prefix] = append(byPrefix[prefix], source)
		}

		newPrefix := netip.PrefixFrom(newSource, bitCount).Masked()
		sources = byPrefix[newPrefix]
		for prefix, others := range byPrefix {
			if len(others) > len(sources) || p.EvictsOldest && len(others) == len(sources) && prefix != newPrefix {
				sources = others
			}
		}
	}
	return sources[0]
}

// Release frees s if it is still held.
func (p *Pool) Release(s *Slot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remove(s)
}

func (p *Pool) remove(s *Slot) {
	slots := p.bySource[s.Source]
	remaining := slices.DeleteFunc(slots, func(held *Slot) bool { return held == s })
	if p.count -= len(slots) - len(remaining); len(remaining) > 0 {
		p.bySource[s.Source] = remaining
	} else {
		delete(p.bySource, s.Source)
	}
}
