package relayer

import (
	"context"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/ethnode"
)

const (
	// headerRetention is how long a header that is no longer the tip waits for the endpoints that have not compared it.
	headerRetention = 10 * time.Minute
	// maxHeadersPerComparison bounds the requests to one endpoint in one step.
	maxHeadersPerComparison = 16
	// The search for HeaderAccepted starts lookbackBlocks before the first head. It repeats the last overlapBlocks, which a fork
	// can have replaced, or a lagging backend omitted. Its pages shrink after an error, because providers limit the range.
	lookbackBlocks, overlapBlocks = 1024, 8
	minPageBlocks, maxPageBlocks  = 10, 256
	// minScanTimeout, or a longer AuditWait, bounds the delay of a step by that search.
	minScanTimeout = 2 * time.Second
)

// headerID identifies a header as the verifier's tip does.
type headerID struct {
	round      uint64
	hashPrefix [15]byte
}

// acceptedHeader is a header that the verifier has accepted.
type acceptedHeader struct {
	headerID
	// logged is nil unless an event has the header's certificate.
	logged *contract.LoggedHeader
	seenAt time.Time
	// isCompared is set once any endpoint has answered.
	isCompared bool
}

// witness is one endpoint, with what it has said about the verifier's headers.
type witness struct {
	endpoint *apiclient.Client
	// agreed has the headers that need no further comparison with this endpoint, and askedAt the last request for each other one.
	agreed  map[headerID]bool
	askedAt map[headerID]time.Time
	// last is the newest finished comparison. running is nil or the next one, which is complete once done is closed.
	last, running *comparison
	done          <-chan struct{}
	// isSlow is set if the previous comparison has exceeded AuditWait, so that no step waits for the next.
	isSlow bool
}

// auditor compares every header that the verifier has accepted with the chain of every endpoint. It does not use the SDK's
// checkpoint, which can be on the verifier's own branch. The verifier checks whatever evidence an endpoint supplies.
type auditor struct {
	*environment
	tasks     *failover.Tasks
	witnesses []*witness
	headers   map[headerID]*acceptedHeader
	// nextBlock is the first block whose events were not searched, or 0. scannedAt is the last time at which there was none.
	nextBlock, pageBlocks uint64
	scannedAt             time.Time
	// handoversComparedAt is the last time at which an endpoint had confirmed the handovers to the verifier's committee.
	handoversComparedAt time.Time
}

func newAuditor(shared *environment) *auditor {
	a := &auditor{environment: shared, tasks: failover.NewTasks(), headers: map[headerID]*acceptedHeader{}, pageBlocks: maxPageBlocks,
		scannedAt: shared.Oracle.Now(), handoversComparedAt: shared.Oracle.Now()}
	for _, endpoint := range shared.source.endpoints {
		a.witnesses = append(a.witnesses,
			&witness{endpoint: endpoint, agreed: map[headerID]bool{}, askedAt: map[headerID]time.Time{}, last: new(comparison)})
	}
	return a
}

// audit returns the transactions that would stop the verifier, and whether that is on another branch than an endpoint.
// terms are the SDK's. If isOracleFailing, an endpoint may have changed its branch, so the tip is compared again.
func (a *auditor) audit(ctx context.Context, at *block, terms []client.Term, isOracleFailing bool) (evidence []*action, isDiverged bool) {
	tip := a.addHeader(headerID{at.state.Round, at.state.HashPrefix})
	if err := a.scanEvents(ctx, at); err != nil {
		a.warn("the verifier's events could not be read, so only its newest round is compared with the oracle's", "error", err)
	}
	for _, w := range a.witnesses {
		a.collectComparison(w)
		if isOracleFailing {
			delete(w.agreed, tip.headerID)
		}
		a.startComparison(w, at, terms)
	}
	waitCtx, cancel := context.WithTimeout(ctx, a.AuditWait)
	defer cancel()
	for _, w := range a.witnesses {
		if w.running != nil && !w.isSlow {
			failover.WaitForTask(waitCtx, w.done, a.AuditWait)
		}
		a.collectComparison(w)
		if w.last.auditedTerm.verifierCommittee == at.state.CommitteeHash {
			a.handoversComparedAt = a.Oracle.Now()
		}
		evidence, isDiverged = append(evidence, w.last.evidence...), isDiverged || len(w.last.conflicts) > 0
	}
	a.reportUncompared(tip)
	return evidence, isDiverged
}

func (a *auditor) addHeader(id headerID) *acceptedHeader {
	if a.headers[id] == nil {
		a.headers[id] = &acceptedHeader{headerID: id, seenAt: a.Oracle.Now()}
	}
	return a.headers[id]
}

// scanEvents adds the headers of one page of blocks, because a forger can replace its own tip before a step has seen it.
func (a *auditor) scanEvents(ctx context.Context, at *block) error {
	head := at.head.Number.Uint64()
	if a.nextBlock == 0 {
		a.nextBlock = head - min(head, lookbackBlocks)
	}
	if a.settings.Version > 1 && a.nextBlock != head+1 {
		first := min(a.nextBlock, head-min(head, overlapBlocks))
		last := min(head, first+a.pageBlocks-1)
		query := ethereum.FilterQuery{FromBlock: new(big.Int).SetUint64(first), ToBlock: new(big.Int).SetUint64(last),
			Addresses: []common.Address{a.Verifier}, Topics: [][]common.Hash{{contract.HeaderAcceptedTopic}}}
		ctx, cancel := context.WithTimeout(ctx, max(a.AuditWait, minScanTimeout))
		defer cancel()
		events, err := ethnode.RetryRead(ctx, func() ([]types.Log, error) { return at.node.Events.FilterLogs(ctx, query) })
		if err != nil {
			a.pageBlocks = max(minPageBlocks, a.pageBlocks/2)
			return err
		}
		for _, event := range events {
			logged, err := contract.DecodeLoggedHeader(event.Data)
			if err != nil {
				return err
			}
			a.addHeader(newHeaderID(logged.Round, logged.Hash)).logged = logged
		}
		if a.nextBlock = last + 1; last == head {
			a.pageBlocks = maxPageBlocks
		}
	}
	if a.settings.Version == 1 || a.nextBlock > head {
		a.scannedAt = a.Oracle.Now()
	}
	return nil
}

// startComparison passes the tip, the conflicts and then the headers that have waited longest to an idle witness.
func (a *auditor) startComparison(w *witness, at *block, terms []client.Term) {
	if w.running != nil {
		return
	}
	var headers []acceptedHeader
	for id, header := range a.headers {
		if !w.agreed[id] {
			headers = append(headers, *header)
		}
	}
	if len(headers) == 0 && w.last.auditedTerm.verifierCommittee == at.state.CommitteeHash {
		return
	}
	getAskTime := func(header acceptedHeader) time.Time {
		if header.headerID == (headerID{at.state.Round, at.state.HashPrefix}) || slices.Contains(w.last.conflicts, header.headerID) {
			return time.Time{}
		}
		return w.askedAt[header.headerID].Add(1)
	}
	slices.SortFunc(headers, func(x, y acceptedHeader) int { return getAskTime(x).Compare(getAskTime(y)) })
	headers = headers[:min(len(headers), maxHeadersPerComparison)]
	for _, header := range headers {
		w.askedAt[header.headerID] = a.Oracle.Now()
	}
	c := &comparison{environment: a.environment, endpoint: w.endpoint, reader: at.node.NewReader(nil), state: at.state, terms: terms,
		headers: headers, auditedTerm: w.last.auditedTerm}
	w.running, w.done = c, a.tasks.Start(c.compareAll)
}

// collectComparison takes over the result of a comparison that has finished.
func (a *auditor) collectComparison(w *witness) {
	select {
	case <-w.done:
	default:
		return
	}
	c := w.running
	w.running, w.done, w.isSlow = nil, nil, c.duration > a.AuditWait
	for _, id := range slices.Concat(c.agreed, c.conflicts) {
		if header := a.headers[id]; header != nil {
			header.isCompared, w.agreed[id] = true, !slices.Contains(c.conflicts, id)
		}
	}
	if c.err != nil {
		a.warn("the verifier's headers could not be compared with an endpoint's", "endpoint", w.endpoint.Name(), "error", c.err)
		if len(c.conflicts) == 0 && len(c.evidence) == 0 {
			c.conflicts, c.evidence = w.last.conflicts, w.last.evidence
		}
	}
	if len(c.conflicts) > 0 {
		a.warn("the verifier has accepted a round that is not in the oracle's chain", "round", c.conflicts[0].round,
			"endpoint", w.endpoint.Name())
	}
	w.last = c
}

// reportUncompared sets the metric, and forgets the old headers that no endpoint contradicts.
func (a *auditor) reportUncompared(tip *acceptedHeader) {
	now := a.Oracle.Now()
	maxAge := max(now.Sub(a.scannedAt), now.Sub(a.handoversComparedAt))
	for id, header := range a.headers {
		age := now.Sub(header.seenAt)
		if !header.isCompared {
			maxAge = max(maxAge, age)
		}
		isConflict := slices.ContainsFunc(a.witnesses, func(w *witness) bool { return slices.Contains(w.last.conflicts, id) })
		if header != tip && !isConflict && age > headerRetention {
			delete(a.headers, id)
			for _, w := range a.witnesses {
				delete(w.agreed, id)
				delete(w.askedAt, id)
			}
		}
	}
	a.metrics.uncompared.Set(maxAge.Seconds())
}
