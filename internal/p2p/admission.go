package p2p

import (
	"net"
	"net/netip"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
)

// Handshake rates. A source pays for handshakes that prove no key of the mesh, and a key for those
// that prove it, so no host can spend the tokens of a member at another address.
const (
	SourceHandshakeRate  = 30
	sourceHandshakeBurst = 512
	keyHandshakeRate     = 2
	keyHandshakeBurst    = 10
	maxLimiterCount      = 2 * chain.MaxMembers
	warningInterval      = 10 * time.Second
)

// Rates of address answers, per key of the mesh and per source of outsiders. They bypass the scheduler of the uplink.
const (
	addressAnswerRate  = 0.5
	addressAnswerBurst = 16
)

// admission bounds the resources of inbound handshakes and of peers outside the mesh. Outbound
// handshakes bypass it, so even a node whose listener is overrun reaches every member.
type admission struct {
	handshakes, outsiders          slotPool
	memberReplies, outsiderReplies slotPool
	sources                        limiterTable[netip.Addr]
	keys                           limiterTable[chain.MemberKey]
	memberAddressAnswers           limiterTable[chain.MemberKey]
	outsiderAddressAnswers         limiterTable[netip.Addr]
	outsiderReads                  *rate.Limiter
	warnings                       [failureCount]*rate.Limiter
}

func newAdmission(limits limits) *admission {
	a := &admission{
		outsiderReads: rate.NewLimiter(rate.Limit(limits.allOutsidersReadRate), limits.allOutsidersReadRate),
		// A stalled handshake or reply is the oldest one, whereas an established outsider is worth keeping.
		handshakes:             slotPool{evictsOldest: true},
		memberReplies:          slotPool{evictsOldest: true},
		outsiderReplies:        slotPool{evictsOldest: true},
		sources:                limiterTable[netip.Addr]{rate: SourceHandshakeRate, burst: sourceHandshakeBurst},
		keys:                   limiterTable[chain.MemberKey]{rate: keyHandshakeRate, burst: keyHandshakeBurst},
		memberAddressAnswers:   limiterTable[chain.MemberKey]{rate: addressAnswerRate, burst: addressAnswerBurst},
		outsiderAddressAnswers: limiterTable[netip.Addr]{rate: addressAnswerRate, burst: addressAnswerBurst},
	}
	for reason := range a.warnings {
		a.warnings[reason] = rate.NewLimiter(rate.Every(warningInterval), 3)
	}
	return a
}

func (a *admission) admitAddressAnswer(c *connection) bool {
	if c.isMember.Load() {
		return a.memberAddressAnswers.getLimiter(c.peer).Allow()
	}
	return a.outsiderAddressAnswers.getLimiter(c.slot.source).Allow()
}

// getSource returns the remote IPv4 address or IPv6 /64 prefix of conn.
func getSource(conn net.Conn) netip.Addr {
	address, _ := conn.RemoteAddr().(*net.TCPAddr)
	source := address.AddrPort().Addr().Unmap()
	if source.Is6() {
		return netip.PrefixFrom(source, 64).Masked().Addr()
	}
	return source
}

// slot is one connection's share of a slotPool.
type slot struct {
	source netip.Addr
	// requestedAt orders the slots of a source. Equal ones are in order of acquisition.
	requestedAt time.Duration
	// evict frees the slot's resources without blocking.
	evict func()
}

// slotPool shares a limited number of slots fairly among sources.
type slotPool struct {
	evictsOldest bool

	mutex    sync.Mutex
	bySource map[netip.Addr][]*slot
	count    int
}

// acquire adds s, possibly again. Above limit it evicts a slot of the source that holds the most, which can be s.
func (p *slotPool) acquire(s *slot, limit int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bySource == nil {
		p.bySource = map[netip.Addr][]*slot{}
	}
	held := p.bySource[s.source]
	p.bySource[s.source] = slices.Insert(held, sort.Search(len(held), func(index int) bool {
		return held[index].requestedAt > s.requestedAt
	}), s)
	if p.count++; p.count <= limit {
		return
	}
	largest := p.bySource[s.source]
	for _, slots := range p.bySource {
		if len(slots) > len(largest) || p.evictsOldest && len(slots) == len(largest) && slots[0].source != s.source {
			largest = slots
		}
	}
	victim := largest[len(largest)-1]
	if p.evictsOldest {
		victim = largest[0]
	}
	p.remove(victim)
	victim.evict()
}

// release frees s if it is still held.
func (p *slotPool) release(s *slot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remove(s)
}

func (p *slotPool) remove(s *slot) {
	slots := p.bySource[s.source]
	remaining := slices.DeleteFunc(slots, func(held *slot) bool { return held == s })
	if p.count -= len(slots) - len(remaining); len(remaining) > 0 {
		p.bySource[s.source] = remaining
	} else {
		delete(p.bySource, s.source)
	}
}

// limiterTable holds one token bucket per key, and starts over when it has too many.
type limiterTable[K comparable] struct {
	rate  rate.Limit
	burst int

	mutex    sync.Mutex
	limiters map[K]*rate.Limiter
}

func (t *limiterTable[K]) hasToken(key K) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	limiter := t.limiters[key]
	return limiter == nil || limiter.Tokens() >= 1
}

// takeToken can leave a debt, because concurrent handshakes all pass hasToken on the same token.
func (t *limiterTable[K]) takeToken(key K) { t.getLimiter(key).Reserve() }

func (t *limiterTable[K]) getLimiter(key K) *rate.Limiter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.limiters[key] == nil {
		if t.limiters == nil || len(t.limiters) >= maxLimiterCount {
			t.limiters = map[K]*rate.Limiter{}
		}
		t.limiters[key] = rate.NewLimiter(t.rate, t.burst)
	}
	return t.limiters[key]
}
