package p2p

import (
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/slotpool"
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

// Rates of address answers, per key of the mesh and per source of non-members. They bypass the scheduler of the uplink.
const (
	addressAnswerRate  = 0.5
	addressAnswerBurst = 16
)

// admission bounds the resources of inbound handshakes and of peers outside the mesh. Outbound
// handshakes bypass it, so even a node whose listener is overrun reaches every member.
type admission struct {
	handshakes, nonMembers          slotpool.Pool
	memberReplies, nonMemberReplies slotpool.Pool
	sources                         limiterTable[netip.Addr]
	keys                            limiterTable[chain.MemberKey]
	memberAddressAnswers            limiterTable[chain.MemberKey]
	nonMemberAddressAnswers         limiterTable[netip.Addr]
	nonMemberReads                  *rate.Limiter
	warnings                        [failureCount]*rate.Limiter
}

func newAdmission(limits limits) *admission {
	a := &admission{
		nonMemberReads: rate.NewLimiter(rate.Limit(limits.allNonMembersReadRate), limits.allNonMembersReadRate),
		// A stalled handshake or reply is the oldest one, whereas an established non-member is worth keeping.
		handshakes:              slotpool.Pool{EvictsOldest: true, SharesAmongPrefixes: true},
		nonMembers:              slotpool.Pool{SharesAmongPrefixes: true},
		memberReplies:           slotpool.Pool{EvictsOldest: true},
		nonMemberReplies:        slotpool.Pool{EvictsOldest: true},
		sources:                 limiterTable[netip.Addr]{rate: SourceHandshakeRate, burst: sourceHandshakeBurst},
		keys:                    limiterTable[chain.MemberKey]{rate: keyHandshakeRate, burst: keyHandshakeBurst},
		memberAddressAnswers:    limiterTable[chain.MemberKey]{rate: addressAnswerRate, burst: addressAnswerBurst},
		nonMemberAddressAnswers: limiterTable[netip.Addr]{rate: addressAnswerRate, burst: addressAnswerBurst},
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
	return a.nonMemberAddressAnswers.getLimiter(c.slot.Source).Allow()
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
