// Package record holds the clients of a run, which write what they send and receive to its history.
package record

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

const (
	retryDelay      = 100 * time.Millisecond
	maxErrorBytes   = 300
	maxRefusalBytes = 4096
)

// Config describes the network to record.
type Config struct {
	Plan    *scenario.Plan
	Genesis *chain.Genesis
	// Committees follow the order of Plan.Committees.
	Committees []*chain.Committee
	// APIURLs are indexed by node ID.
	APIURLs []string
	Writer  *history.Writer
}

// Recorder runs the clients of one host. It is safe for concurrent use.
type Recorder struct {
	Config
	genesisTime time.Time
	networkID   chain.Hash
	httpClient  *http.Client
	// verifierSlots keeps the observers' verifications from competing with each other and with the nodes.
	verifierSlots chan struct{}
	// firstRound is closed once any client has verified a round.
	firstRound chan struct{}

	mutex sync.Mutex
	// served holds the hash of each round that a client has verified.
	served map[uint64]chain.Hash
}

// NewRecorder returns a recorder that has not contacted any node.
func NewRecorder(config Config) *Recorder {
	return &Recorder{Config: config, genesisTime: time.UnixMilli(config.Genesis.GenesisTimeMs), networkID: config.Genesis.NetworkID(),
		httpClient:    &http.Client{Transport: &http.Transport{DisableCompression: true}},
		verifierSlots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/8)), firstRound: make(chan struct{}),
		served: map[uint64]chain.Hash{}}
}

// ListServedRounds returns, in order, the rounds that any client has verified.
func (r *Recorder) ListServedRounds() []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.served))
}

// markServed takes a zero hash from a client that does not know it.
func (r *Recorder) markServed(round uint64, hash chain.Hash) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.served) == 0 {
		close(r.firstRound)
	}
	if r.served[round].IsZero() {
		r.served[round] = hash
	}
}

func (r *Recorder) isServed(header *chain.Header) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.served[header.Round] == header.Hash()
}

// findCommittee returns the index of a planned committee.
func (r *Recorder) findCommittee(hash chain.Hash) (int, error) {
	index := slices.IndexFunc(r.Committees, func(committee *chain.Committee) bool { return committee.Hash() == hash })
	if index < 0 {
		return 0, fmt.Errorf("committee %s is not one of the scenario", hash)
	}
	return index, nil
}

// openResponse returns the body of a 200 response.
func (r *Recorder) openResponse(ctx context.Context, node int, path string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.APIURLs[node]+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := r.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalBytes)) // The status alone is enough.
		var refusal struct{ Error *schema.Error }
		if json.Unmarshal(body, &refusal) == nil && refusal.Error != nil {
			return nil, fmt.Errorf("GET %s: status %d: %w", path, response.StatusCode, refusal.Error)
		}
		return nil, fmt.Errorf("GET %s: status %d: %s", path, response.StatusCode, body)
	}
	return response.Body, nil
}

// GetJSON decodes a node's answer into value.
func (r *Recorder) GetJSON(ctx context.Context, node int, path string, timeout time.Duration, value any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, err := r.openResponse(ctx, node, path)
	if err != nil {
		return err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return fmt.Sprintf("%.*s", maxErrorBytes, err)
}
