// Package clients runs the clients of a scenario, which write what they send and receive to a record of package record.
// Their HTTP requests go through package recorder. This package adds the clients whose speed the lab measures: binary streams and the SDK.
package clients

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/check/recorder"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

const (
	retryDelay    = 100 * time.Millisecond
	maxErrorBytes = 300
)

// Config describes the network to record.
type Config struct {
	Plan    *scenario.Plan
	Genesis *chain.Genesis
	// Committees follow the order of Plan.Committees.
	Committees []*chain.Committee
	// Nodes are indexed by node ID.
	Nodes []record.Node
}

// Recorder runs the clients of one host. It is safe for concurrent use.
type Recorder struct {
	Config
	recorder.Client
	genesisTime time.Time
	networkID   chain.Hash
	// verifierSlots keeps the observers' verifications from competing with each other and with the nodes.
	verifierSlots chan struct{}
	// firstRound is closed once any client has verified a round.
	firstRound chan struct{}

	mutex sync.Mutex
	// served holds each round that a client has verified.
	served map[uint64]bool
}

// NewRecorder starts a record on output, and contacts no node. The caller must close the result's Writer.
func NewRecorder(config Config, output io.Writer) (*Recorder, error) {
	setup := record.Setup{Nodes: config.Nodes}
	if err := json.Unmarshal(encodeJSON(config.Genesis), &setup.Genesis); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	writer, err := record.NewWriter(output, setup)
	if err != nil {
		return nil, err
	}
	for _, committee := range config.Committees[1:] {
		writer.Append(&record.Event{Kind: record.Committee, StatusCode: http.StatusOK, Body: string(encodeJSON(committee))})
	}
	writer.Append(&record.Event{Kind: record.End, ReceivedMs: config.Genesis.GenesisTimeMs + config.Plan.GetEnd().Milliseconds()})
	return &Recorder{Config: config, genesisTime: time.UnixMilli(config.Genesis.GenesisTimeMs), networkID: config.Genesis.NetworkID(),
		Client:        recorder.Client{HTTPClient: &http.Client{Transport: &http.Transport{DisableCompression: true}}, Writer: writer},
		verifierSlots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/8)), firstRound: make(chan struct{}),
		served: map[uint64]bool{}}, nil
}

// encodeJSON takes a value whose encoding cannot fail.
func encodeJSON(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return text
}

// ListServedRounds returns, in order, the rounds that any client has verified.
func (r *Recorder) ListServedRounds() []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.served))
}

func (r *Recorder) markServed(round uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.served) == 0 {
		close(r.firstRound)
	}
	r.served[round] = true
}

// findCommittee returns the index of a planned committee.
func (r *Recorder) findCommittee(hash chain.Hash) (int, error) {
	index := slices.IndexFunc(r.Committees, func(committee *chain.Committee) bool { return committee.Hash() == hash })
	if index < 0 {
		return 0, fmt.Errorf("committee %s is not one of the scenario", hash)
	}
	return index, nil
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return fmt.Sprintf("%.*s", maxErrorBytes, err)
}
