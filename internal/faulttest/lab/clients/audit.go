package clients

import (
	"context"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	auditTimeout    = time.Minute
	gapWitnessCount = 10
)

// FetchRounds records each round with its transcript from one of nodes, a different one each time.
// It returns the rounds that no node served completely.
func (r *Recorder) FetchRounds(ctx context.Context, rounds []uint64, nodes []int) (incomplete []uint64) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for _, number := range rounds {
		group.Go(func() error {
			if !r.fetchRound(ctx, int64(number), nodes) {
				mutex.Lock()
				defer mutex.Unlock()
				incomplete = append(incomplete, number)
			}
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
	return incomplete
}

// FetchGaps asks some of nodes for each round that no client has verified, up to the last one served, and records their answers.
func (r *Recorder) FetchGaps(ctx context.Context, nodes []int) {
	number := uint64(1)
	for _, served := range r.ListServedRounds() {
		for ; number < served; number++ {
			first := int(number) * gapWitnessCount % len(nodes)
			r.fetchRound(ctx, int64(number), nodes[first:min(first+gapWitnessCount, len(nodes))])
		}
		number++
	}
}

// fetchRound tries each of nodes until one serves both the round and its transcript, and reports whether one did.
func (r *Recorder) fetchRound(ctx context.Context, number int64, nodes []int) bool {
	for offset := range nodes {
		node := r.Nodes[nodes[(int(number)+offset)%len(nodes)]]
		if r.GetRound(ctx, auditTimeout, node, number).StatusCode == http.StatusOK &&
			r.GetTranscript(ctx, auditTimeout, node, number).StatusCode == http.StatusOK {
			return true
		}
	}
	return false
}

// FetchEvidence records the proofs of equivocation at each of nodes.
func (r *Recorder) FetchEvidence(ctx context.Context, nodes []int) {
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() { r.GetEvidence(ctx, probeTimeout, r.Nodes[node]) })
	}
	group.Wait()
}
