package latevotes_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/latevotes"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const memberCount, quorumCount = 10, 7

func newRequest(builder *chaintest.Builder) latevotes.Request {
	round, _ := builder.Extend(chaintest.Options{})
	return latevotes.Request{Header: &round.Header, Committee: builder.Tip.Committee, Certificate: round.Certificate}
}

// source answers after delay. It fails if certificate is nil.
type source struct {
	delay       time.Duration
	certificate *chain.Certificate
}

func askSource(ctx context.Context, s source) (*chain.Certificate, error) {
	if !ctxtime.Sleep(ctx, s.delay) || s.certificate == nil {
		return nil, errors.New("no answer")
	}
	return s.certificate, nil
}

func TestFetchReturnsTheValidCertificateWithTheMostSigners(t *testing.T) {
	builder := chaintest.NewBuilder(memberCount, 1, 0)
	request, other := newRequest(builder), newRequest(builder)
	certify := func(signerCount int) *chain.Certificate {
		return new(builder.Certify(request.Header, chain.Finalize, signerCount))
	}
	forged, oversized := certify(8), certify(memberCount)
	forged.Signers, oversized.Signers = certify(memberCount).Signers, chain.Bitmap{0xff, 0xff, 0xff}
	invalidSources := []source{
		{0, nil}, {0, forged}, {0, oversized}, {0, new(builder.Certify(other.Header, chain.Finalize, memberCount))},
		{0, new(builder.Certify(request.Header, chain.Nullify, memberCount))},
	}
	hung, late := source{time.Hour, nil}, 600*time.Millisecond
	for name, c := range map[string]struct {
		sources             []source
		expectedSignerCount int
		expectedDuration    time.Duration
	}{
		"no source":                            {nil, quorumCount, 0},
		"invalid answers":                      {invalidSources, quorumCount, 0},
		"invalid answers end no wait":          {append(invalidSources, source{late, certify(9)}), 9, late},
		"a bare quorum ends no wait":           {[]source{{0, certify(quorumCount)}, {late, certify(9)}}, 9, late},
		"a smaller answer replaces nothing":    {[]source{{0, certify(9)}, {time.Millisecond, certify(8)}}, 9, time.Millisecond},
		"all signers end the wait":             {[]source{hung, {0, certify(memberCount)}}, memberCount, 0},
		"an added signer leaves a grace":       {[]source{hung, {0, certify(8)}, {late / 4, certify(9)}}, 9, 200 * time.Millisecond},
		"a hung source costs only the timeout": {[]source{hung}, quorumCount, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startedAt := time.Now()
				require.Equal(t, *certify(c.expectedSignerCount), latevotes.Fetch(t.Context(), request, time.Second, c.sources, askSource))
				require.Equal(t, c.expectedDuration, time.Since(startedAt))
			})
		})
	}
}

func TestCacheSearchesOncePerRecentRound(t *testing.T) {
	builder := chaintest.NewBuilder(memberCount, 1, 0)
	request := newRequest(builder)
	complete := builder.Certify(request.Header, chain.Finalize, memberCount)
	var searchCount atomic.Int32
	cache := latevotes.NewCache(func(latevotes.Request) chain.Certificate { searchCount.Add(1); return complete })

	require.Equal(t, request.Certificate, cache.GetCertificate(request, request.Header.Height+2*latevotes.RoundCount))
	base := request
	base.Certificate = builder.Restart(5)
	require.Equal(t, base.Certificate, cache.GetCertificate(base, request.Header.Height))
	require.Zero(t, searchCount.Load())

	var requests sync.WaitGroup
	for age := range uint64(latevotes.RoundCount) {
		requests.Go(func() { assert.Equal(t, complete, cache.GetCertificate(request, request.Header.Height+2*age)) })
	}
	requests.Wait()
	require.EqualValues(t, 1, searchCount.Load())
}
