package test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	recordInterval = 10 * time.Millisecond
	requestTimeout = 2 * time.Second
)

// recorder holds everything that any node has answered about a round. It trusts the nodes, so that it sees contradictions
// which an SDK would refuse.
type recorder struct {
	httpClient *http.Client

	mutex sync.Mutex
	// rounds holds the first answer for each number.
	rounds map[uint64]*schema.Round
	// skippedBy holds a URL that has answered `skipped`, for each such number.
	skippedBy   map[uint64]string
	violations  map[string]bool
	answerCount int
}

func newRecorder() *recorder {
	return &recorder{
		httpClient: &http.Client{Timeout: requestTimeout, Transport: new(http.Transport)},
		rounds:     map[uint64]*schema.Round{}, skippedBy: map[uint64]string{}, violations: map[string]bool{},
	}
}

// pollNode reads the latest round, the next one and a random earlier one from url, until ctx ends.
func (r *recorder) pollNode(ctx context.Context, url string, genesis *chain.Genesis) {
	for ctxtime.Sleep(ctx, recordInterval) {
		dueRound := max(1, genesis.RoundAt(time.Now().UnixMilli()))
		for _, number := range []uint64{0, dueRound, 1 + rand.Uint64N(dueRound)} {
			r.fetchRound(url, number)
		}
	}
}

// fetchRound records the answer of url for round number, or for the latest round if number is 0. It returns either the round or
// the error code, which is empty if the node has not answered.
func (r *recorder) fetchRound(url string, number uint64) (round *schema.Round, code string) {
	selector := "latest"
	if number > 0 {
		selector = fmt.Sprint(number)
	}
	response, err := r.httpClient.Get(url + "/v1/rounds/" + selector)
	if err != nil {
		return nil, ""
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(response.Body)
	var refusal schema.ErrorResponse
	switch {
	case response.StatusCode == http.StatusOK && decoder.Decode(&round) == nil:
		r.recordAnswer(url, round.Round, round)
		return round, ""
	case decoder.Decode(&refusal) != nil || refusal.Error == nil:
		return nil, ""
	case refusal.Error.Code == schema.CodeSkipped:
		r.recordAnswer(url, number, nil)
	}
	return nil, refusal.Error.Code
}

// recordAnswer takes a nil round for `skipped`.
func (r *recorder) recordAnswer(url string, number uint64, round *schema.Round) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.answerCount++
	switch first := r.rounds[number]; {
	case round == nil:
		r.skippedBy[number] = url
	case first == nil:
		r.rounds[number] = round
	case first.Hash() != round.Hash() || !assert.ObjectsAreEqual(first.Prices, round.Prices):
		r.violations[fmt.Sprintf("round %d has a second value at %s", number, url)] = true
	}
	if r.rounds[number] != nil && r.skippedBy[number] != "" {
		r.violations[fmt.Sprintf("round %d was served, and %s has answered that it is skipped", number, r.skippedBy[number])] = true
	}
}

// checkHeader compares a header that an SDK has read from url with the recorded round of its number.
func (r *recorder) checkHeader(url string, header *chain.Header) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if first := r.rounds[header.Round]; first != nil && first.Hash() != header.Hash() {
		r.violations[fmt.Sprintf("round %d has a second header in the stream of %s", header.Round, url)] = true
	}
}

func (r *recorder) listViolations() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.violations))
}

func (r *recorder) listServedRounds() []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.rounds))
}

// startRecorder polls every node until the test ends, and then fails it if two answers contradict each other.
func (c *cluster) startRecorder() {
	c.recorder = newRecorder()
	var pollers sync.WaitGroup
	for _, node := range c.Manifest.Nodes {
		pollers.Go(func() { c.recorder.pollNode(c.t.Context(), node.APIURL, c.Genesis) })
	}
	c.t.Cleanup(func() {
		pollers.Wait()
		c.recorder.httpClient.CloseIdleConnections()
		c.t.Logf("recorded %d answers with %d rounds", c.recorder.answerCount, len(c.recorder.rounds))
		assert.NotEmpty(c.t, c.recorder.rounds)
		assert.Empty(c.t, c.recorder.listViolations())
	})
}

// listTruncatedRounds reads every round up to the newest served one from each of ids, and returns the served ones that are now unknown.
func (c *cluster) listTruncatedRounds(ids ...int) []uint64 {
	c.t.Helper()
	served, truncated := c.recorder.listServedRounds(), make([][]uint64, len(ids))
	c.checkEachNode(ids, func(c *cluster, index int) {
		for number := uint64(1); number <= slices.Max(served); number++ {
			if _, code := c.waitForAnswer(ids[index], number); code == schema.CodeUnknown && slices.Contains(served, number) {
				truncated[index] = append(truncated[index], number)
			}
		}
	})
	require.Empty(c.t, c.recorder.listViolations())
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(truncated...))))
}

// waitForAnswer returns round number of node id, or the code `skipped` or `unknown`.
func (c *cluster) waitForAnswer(id int, number uint64) (*schema.Round, string) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(pollInterval) {
		round, code := c.recorder.fetchRound(c.Manifest.Nodes[id].APIURL, number)
		if round != nil || code == schema.CodeSkipped || code == schema.CodeUnknown {
			return round, code
		}
		require.True(c.t, time.Now().Before(deadline), "node %d answers round %d with the code %q", id, number, code)
	}
}
