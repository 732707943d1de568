// Package latevotes finds certificates that include the votes that arrived after the quorum. A contract pays for each non-signer.
// Only aggregators receive those votes, so every other party requests a certificate, and verifies it (journal/late-votes.md).
package latevotes

import (
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pico-markets/oracle/chain"
)

const (
	// RoundCount is the number of newest rounds for which nodes keep late votes.
	RoundCount = 128
	// SourceCount is the number of sources that a validator or a client asks.
	SourceCount = 3

	// VoteTimeout is how long after a publication an aggregator waits for the vote of a member whose reveal has counted.
	VoteTimeout = 500 * time.Millisecond
	// ValidatorTimeout covers VoteTimeout and a round trip to an aggregator.
	ValidatorTimeout = time.Second
	// GatewayTimeout covers ValidatorTimeout and a round trip to an upstream.
	GatewayTimeout = 1500 * time.Millisecond
	// ClientTimeout covers GatewayTimeout and a round trip to an endpoint.
	ClientTimeout = 2 * time.Second

	// graceInterval is how long the other sources are awaited once one has added a signer.
	graceInterval = 200 * time.Millisecond
)

// Request names a verified header, its committee, and the verified certificate that the requester holds.
type Request struct {
	Header      *chain.Header
	Committee   *chain.Committee
	Certificate chain.Certificate
}

// IsComplete reports whether no late vote can improve the certificate for a contract.
func (r Request) IsComplete() bool {
	isUsable := r.Header.FormatVersion != chain.Format1 && r.Certificate.Kind != chain.Restart
	return !isUsable || r.Certificate.Signers.Count() == len(r.Committee.Members)
}

// Improve replaces the certificate if candidate has more signers, and proves the header final. That costs at most one pairing.
func (r *Request) Improve(candidate *chain.Certificate) bool {
	if candidate.Signers.Count() <= r.Certificate.Signers.Count() || r.Header.Verify(r.Header.NetworkID, r.Committee, candidate) != nil {
		return false
	}
	r.Certificate = *candidate
	return true
}

// Fetch asks all untrusted sources at once, and returns the valid certificate with the most signers, which can be that of request.
// No call of fetch outlives it.
func Fetch[S any](
	ctx context.Context, request Request, timeout time.Duration, sources []S, fetch func(context.Context, S) (*chain.Certificate, error),
) chain.Certificate {
	if request.IsComplete() {
		return request.Certificate
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	answers := make(chan *chain.Certificate, len(sources))
	for _, source := range sources {
		calls.Go(func() {
			answer, err := fetch(ctx, source)
			if err != nil {
				answer = nil
			}
			answers <- answer
		})
	}
	var graceEnd <-chan time.Time
	for pendingCount := len(sources); pendingCount > 0 && !request.IsComplete(); pendingCount-- {
		select {
		case answer := <-answers:
			if answer != nil && request.Improve(answer) && graceEnd == nil {
				graceEnd = time.After(graceInterval)
			}
		case <-graceEnd:
			return request.Certificate
		}
	}
	return request.Certificate
}

// IsRecent reports whether the round at height is among the RoundCount that end at latestHeight, or follows them.
func IsRecent(height, latestHeight uint64) bool { return height+2*RoundCount > latestHeight }

// Cache runs a search once per recent round, however many requests there are. It is safe for concurrent use.
type Cache struct {
	search   func(Request) chain.Certificate
	searches *lru.Cache[chain.Hash, func() chain.Certificate]
}

// NewCache takes a search that ends within a timeout of its own.
func NewCache(search func(Request) chain.Certificate) *Cache {
	// Requests cannot evict a recent round: since its first one, they can only name the rounds within RoundCount of it.
	searches, _ := lru.New[chain.Hash, func() chain.Certificate](2 * RoundCount) // Fails only for a size below 1.
	return &Cache{search, searches}
}

// GetCertificate returns the result of the round's search, or the certificate of request if the round is no longer recent.
func (c *Cache) GetCertificate(request Request, latestHeight uint64) chain.Certificate {
	if request.IsComplete() || !IsRecent(request.Header.Height, latestHeight) {
		return request.Certificate
	}
	search := sync.OnceValue(func() chain.Certificate { return c.search(request) })
	if earlier, isCached, _ := c.searches.PeekOrAdd(request.Header.Hash(), search); isCached {
		search = earlier
	}
	return search()
}
