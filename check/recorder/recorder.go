// Package recorder puts a network under client load and records every request and response.
// It verifies nothing: package verify does that afterwards.
package recorder

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/pico-markets/oracle/check/record"
)

const (
	readTimeout = 3 * time.Second
	bulkTimeout = 20 * time.Second
	retryDelay  = 250 * time.Millisecond
)

// Options configures one of the Count recorders of a network.
type Options struct {
	record.Setup
	Index, Count   int
	MarketURL      string
	ReadsPerSecond int
	// SubscriberCount is the number of streams that move to another gateway on each reconnection.
	SubscriberCount int
	// Consumers holds the shell command of each consumer whose output is recorded.
	Consumers map[record.Kind]string
	// FaultProxy, if not nil, answers the requests that consumers send to FaultProxyListener.
	FaultProxy         http.Handler
	FaultProxyListener net.Listener
}

type recorder struct {
	Options
	Client
	ownNodes, gateways []record.Node
	nextAuditRound     int64
	tasks              sync.WaitGroup
	// firstReceivedMs maps a round to the time of its first event on a gateway's stream.
	firstReceivedMs sync.Map
}

// Run records the load until ctx is canceled, and then the whole history of each of its nodes.
func Run(ctx context.Context, options Options, output io.Writer) error {
	writer, err := record.NewWriter(output, options.Setup)
	if err != nil {
		return err
	}
	r := &recorder{Options: options, Client: Client{&http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}, writer}}
	r.nextAuditRound = int64(r.Index + 1)
	defer r.HTTPClient.CloseIdleConnections()
	for _, node := range options.Nodes {
		if node.Recorder == options.Index {
			r.ownNodes = append(r.ownNodes, node)
		}
		if node.IsGateway {
			r.gateways = append(r.gateways, node)
		}
	}
	// Audits outlive the load, so that its last rounds get their transcripts.
	auditContext, stopAudits := context.WithCancel(context.WithoutCancel(ctx))
	defer stopAudits()
	r.startLoad(ctx)
	for sleep(ctx, time.Until(time.UnixMilli(r.Genesis.SampleTimeMs(r.nextAuditRound)))) {
		r.startNextAudit(auditContext)
	}
	writer.Append(&record.Event{Kind: record.End, ReceivedMs: time.Now().UnixMilli()})
	defer time.AfterFunc(bulkTimeout, stopAudits).Stop()
	r.auditEarlyRounds(auditContext)
	for _, node := range r.ownNodes {
		r.tasks.Go(func() { r.readFinalState(context.WithoutCancel(ctx), node) })
	}
	r.tasks.Wait()
	return writer.Close()
}

func (r *recorder) startLoad(ctx context.Context) {
	for _, node := range r.ownNodes {
		r.tasks.Go(func() { r.subscribe(ctx, []record.Node{node}, 0) })
		r.tasks.Go(func() { r.probeNode(ctx, node) })
	}
	for index := range r.SubscriberCount {
		r.tasks.Go(func() { r.subscribe(ctx, r.gateways, index) })
	}
	if r.FaultProxy != nil {
		r.tasks.Go(func() { r.serveFaultProxy(ctx) })
	}
	for kind, command := range r.Consumers {
		r.tasks.Go(func() { r.runConsumer(ctx, kind, command) })
	}
	r.tasks.Go(func() { r.generateReads(ctx) })
}

// sleep returns false if ctx is canceled first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
