package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// newLastPriceHost names round 1 as the last priced round of every pair.
func newLastPriceHost(network *apitest.Network) memoryHost {
	host := newMemoryHost(network)
	return func(request *http.Request) (*http.Response, error) {
		if !request.URL.Query().Has("last_priced") {
			return host(request)
		}
		round := listPairRounds([]*chain.Round{network.Rounds[1]}, network.Committees, path.Base(request.URL.Path)).Rounds[0]
		return newJSONResponse(http.StatusOK, schema.Price{CertifiedHeader: round.CertifiedHeader, PairResult: round.Prices[0]})
	}
}

// The delay of each first page stands for a saturated link.
func TestKnownFirstPagesOfAllPairsAndEndpointsRunConcurrently(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const pageDuration = 4 * time.Second
		network, pairs := newUnpricedNetwork(), chaintest.NewPairs(3)
		honestHost := newLastPriceHost(network)
		var pageCount atomic.Int32
		host := func(request *http.Request) (*http.Response, error) {
			if request.URL.Query().Get("from") == "2" {
				pageCount.Add(1)
				defer pageCount.Add(-1)
				if !ctxtime.Sleep(request.Context(), pageDuration) {
					return nil, request.Context().Err()
				}
			}
			return honestHost(request)
		}
		oracle := newMemoryClient(t, network, client.Options{HedgeDelay: client.DefaultHedgeDelay}, host, host, host)
		var reads sync.WaitGroup
		for _, pair := range pairs {
			reads.Go(func() {
				_, err := oracle.GetLastPrice(t.Context(), pair)
				assert.ErrorIs(t, err, client.ErrStale)
			})
		}
		time.Sleep(pageDuration / 2)
		var violation error
		if count := int(pageCount.Load()); count == 3*len(pairs) {
			violation = fmt.Errorf("%d pages of %d pairs compete for the client's link", count, len(pairs))
		}
		reads.Wait()
		knownbug.ExpectFailure(t, "CL260", violation)
	})
}

// The probe takes longer than the other endpoint's latest round, and ends before that endpoint's first page.
func TestKnownProbeRestoresAHungEndpointDuringTheFirstPage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newUnpricedNetwork()
		honestHost := newLastPriceHost(network)
		hungHost := func(request *http.Request) (*http.Response, error) {
			if from, err := strconv.Atoi(request.URL.Query().Get("from")); err == nil && from < 150 {
				return hangRequest(request)
			}
			ctxtime.Sleep(request.Context(), 90*time.Millisecond)
			return honestHost(request)
		}
		healthyHost := func(request *http.Request) (*http.Response, error) {
			ctxtime.Sleep(request.Context(), 50*time.Millisecond)
			return honestHost(request)
		}
		options := client.Options{HedgeDelay: client.DefaultHedgeDelay, RequestTimeout: client.DefaultRequestTimeout}
		oracle := newMemoryClient(t, network, options, hungHost, healthyHost)
		requireStaleLastPrice(t, oracle, "BTC-USD", 1)
		time.Sleep(time.Second)

		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := oracle.GetLastPrice(ctx, "T1-USD")
		if errors.Is(err, client.ErrStale) {
			err = nil
		} else {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		knownbug.ExpectFailure(t, "CL262", err)
	})
}
