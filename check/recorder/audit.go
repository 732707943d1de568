package recorder

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

const (
	historyPageRounds = 50
	historyAttempts   = 5
	// quoteAgeMs bounds how long before its report a healthy member fetched a quote.
	quoteAgeMs = 1000
	// gatewayLag bounds how long after a validator a healthy gateway has a round.
	gatewayLag = 2 * time.Second
)

func (r *recorder) startNextAudit(ctx context.Context) {
	round := r.nextAuditRound
	r.nextAuditRound += int64(r.Count)
	r.tasks.Go(func() { r.auditRound(ctx, round) })
}

// auditEarlyRounds covers the rounds that a quorum with stepped clocks has published before their sample times.
func (r *recorder) auditEarlyRounds(ctx context.Context) {
	sleep(ctx, gatewayLag)
	var latest proof.Header
	answer := r.getFromGateways(ctx, record.Event{Kind: record.Latest, Path: "/v1/rounds/latest"})
	_ = json.Unmarshal([]byte(answer.Body), &latest) // Package verify reports each round that lacks an audit.
	for r.nextAuditRound <= latest.Round {
		r.startNextAudit(ctx)
	}
}

// auditRound records the round's transcript from a gateway and from one more node, its committee, and the true prices.
func (r *recorder) auditRound(ctx context.Context, round int64) {
	answer := r.getFromGateways(ctx, newRoundRequest(round))
	var header proof.Header
	if answer.StatusCode != http.StatusOK || json.Unmarshal([]byte(answer.Body), &header) != nil {
		return
	}
	// After a quorum's clocks have stepped forward, the timestamp is in the vendors' future.
	sampledMs := header.TimestampMs
	if receivedMs, isReceived := r.firstReceivedMs.Load(round); isReceived {
		sampledMs = min(sampledMs, receivedMs.(int64))
	}
	for _, timeMs := range []int64{sampledMs - quoteAgeMs, sampledMs} {
		truth := record.Event{Kind: record.Truth, Path: fmt.Sprintf("/truth?time_ms=%d", timeMs), Round: round}
		r.Get(ctx, bulkTimeout, record.Node{Name: "market", URL: r.MarketURL}, truth)
	}
	r.getFromGateways(ctx, record.Event{Kind: record.Committee, Path: "/v1/committees/" + header.NextCommitteeHash.String()})
	r.getFromGateways(ctx, newTranscriptRequest(round))
	r.GetTranscript(ctx, readTimeout, r.ownNodes[int(round)/r.Count%len(r.ownNodes)], round)
}

// getFromGateways tries the gateways in turn until one answers 200 or 410, or ctx is canceled.
func (r *recorder) getFromGateways(ctx context.Context, event record.Event) *record.Event {
	for attempt := 0; ; attempt++ {
		answer := r.Get(ctx, 2*readTimeout, r.gateways[(attempt+int(event.Round))%len(r.gateways)], event)
		if answer.StatusCode == http.StatusOK || answer.StatusCode == http.StatusGone ||
			!sleep(ctx, time.Duration(min(attempt+1, 8))*retryDelay) {
			return answer
		}
	}
}

// readFinalState records the node's status, evidence and every round that it holds. proof=true includes uncertified bases.
func (r *recorder) readFinalState(ctx context.Context, node record.Node) {
	r.GetStatus(ctx, readTimeout, node)
	r.GetEvidence(ctx, bulkTimeout, node)
	for lastRound, failureCount := int64(0), 0; failureCount < historyAttempts; {
		event := record.Event{Kind: record.History, Round: lastRound,
			Path: fmt.Sprintf("/v1/rounds?from=%d&limit=%d&proof=true", lastRound+1, historyPageRounds)}
		body := r.fetch(ctx, bulkTimeout, node, &event)
		var page struct{ Rounds []json.RawMessage }
		if event.StatusCode != http.StatusOK || json.Unmarshal(body, &page) != nil {
			event.SetBody(body)
			r.Writer.Append(&event)
			failureCount++
			sleep(ctx, retryDelay)
			continue
		}
		for _, round := range page.Rounds {
			event.SetBody(round)
			r.Writer.Append(&event)
			var header struct{ Round int64 }
			if json.Unmarshal(round, &header) != nil || header.Round <= event.Round {
				return
			}
			event.Round = header.Round
		}
		if len(page.Rounds) == 0 {
			return
		}
		lastRound = event.Round
	}
}
