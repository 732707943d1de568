package record

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/lab/check"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
)

const (
	auditTimeout    = time.Minute
	gapWitnessCount = 10
)

// AuditRounds fetches each round with its reveals from one of nodes, a different one each time,
// and records its audit. It returns the rounds that no node served completely.
func (r *Recorder) AuditRounds(ctx context.Context, rounds []uint64, nodes []int) (incomplete []uint64) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for _, number := range rounds {
		group.Go(func() error {
			input := r.fetchRound(ctx, number, nodes)
			if input.Round != nil {
				r.Writer.Write(history.Event{Audit: check.AuditRound(r.Plan, input)})
			}
			if input.Transcript == nil {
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

// AuditGaps asks some of nodes for each round that no client has verified, up to the last one served, and records their answers.
func (r *Recorder) AuditGaps(ctx context.Context, nodes []int) {
	number := uint64(1)
	for _, served := range r.ListServedRounds() {
		for ; number < served; number++ {
			first := int(number) * gapWitnessCount % len(nodes)
			r.AuditRounds(ctx, []uint64{number}, nodes[first:min(first+gapWitnessCount, len(nodes))])
		}
		number++
	}
}

// fetchRound tries each node until one serves the reveals too. The checker reports what is missing.
func (r *Recorder) fetchRound(ctx context.Context, number uint64, nodes []int) (input check.AuditInput) {
	for offset := 0; offset < len(nodes) && input.Transcript == nil; offset++ {
		node, path := nodes[(int(number)+offset)%len(nodes)], fmt.Sprintf("/v1/rounds/%d", number)
		var answer schema.Round
		err := r.GetJSON(ctx, node, path, auditTimeout, &answer)
		if refusal, ok := errors.AsType[*schema.Error](err); ok &&
			(refusal.Code == schema.CodeSkipped || refusal.Code == schema.CodeUnknown) {
			r.Writer.Write(history.Event{Absence: &history.Absence{Node: node, Round: number, Code: refusal.Code}})
		}
		if err != nil || answer.Round != number {
			continue
		}
		index, err := r.findCommittee(answer.CommitteeHash)
		if err != nil {
			continue
		}
		round, err := answer.ToRound(r.Committees[index].Pairs)
		if err != nil {
			continue
		}
		input = check.AuditInput{Node: node, Round: round, Committee: r.Committees[index], Members: r.Plan.Committees[index].Members}
		var reveals schema.Transcript
		if r.GetJSON(ctx, node, path+"/reveals", auditTimeout, &reveals) == nil {
			input.Transcript, _ = reveals.ToTranscript() // A malformed answer counts as none.
		}
	}
	return input
}

// CollectEvidence records the first proof against each member at each node, and verifies each distinct one once.
func (r *Recorder) CollectEvidence(ctx context.Context, nodes []int) {
	var verdicts sync.Map
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			var list schema.EvidenceList
			if r.GetJSON(ctx, node, "/v1/evidence", probeTimeout, &list) != nil {
				return
			}
			var recorded []history.Evidence
			for _, proof := range list.Evidence {
				event := history.Evidence{Node: node, CommitteeHash: proof.CommitteeHash, Member: proof.Member}
				if slices.Contains(recorded, event) {
					continue
				}
				recorded = append(recorded, event)
				verify, _ := verdicts.LoadOrStore(fmt.Sprint(*proof), sync.OnceValue(func() error { return r.verifyEvidence(proof) }))
				event.Height, event.Error = proof.Height, formatError(verify.(func() error)())
				r.Writer.Write(history.Event{Evidence: &event})
			}
		})
	}
	group.Wait()
}

func (r *Recorder) verifyEvidence(proof *chain.Evidence) error {
	index, err := r.findCommittee(proof.CommitteeHash)
	if err != nil {
		return err
	}
	return proof.Verify(chain.StandardVerifier{}, r.networkID, r.Committees[index])
}
