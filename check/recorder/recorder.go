// Package recorder puts a network under client load and records every request and response.
// It judges nothing: package verify does that afterwards.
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
	// Liar, if not nil, answers the requests that consumers send to LiarListener.
	Liar         http.Handler
	LiarListener net.Listener
}

type recorder struct {
	Options
	writer             *record.Writer
	client             *http.Client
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
	r := &recorder{Options: options, writer: writer, client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}}
	r.nextAuditRound = int64(r.Index + 1)
	defer r.client.CloseIdleConnections()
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
	if r.Liar != nil {
		r.tasks.Go(func() { r.serveLies(ctx) })
	}
	for kind, command := range r.Consumers {
		r.tasks.Go(func() { r.runConsumer(ctx, kind, command) })
	}
	r.tasks.Go(func() { r.generateReads(ctx) })
}

// fetch requests event.Path from node and fills in the event, except for its body.
func (r *recorder) fetch(ctx context.Context, timeout time.Duration, node record.Node, event *record.Event) []byte {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var body []byte
	response, err := r.send(ctx, node, event, nil)
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	event.ReceivedMs = time.Now().UnixMilli()
	if err != nil {
		event.StatusCode = 0
		event.Error = err.Error()
		return nil
	}
	return body
}

func (r *recorder) send(ctx context.Context, node record.Node, event *record.Event, header http.Header) (*http.Response, error) {
	event.Node = node.Name
	event.SentMs = time.Now().UnixMilli()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+event.Path, nil)
	if err != nil {
		return nil, err
	}
	request.Header = header
	response, err := r.client.Do(request)
	if err == nil {
		event.StatusCode = response.StatusCode
	}
	return response, err
}

// get performs and records one request.
func (r *recorder) get(ctx context.Context, timeout time.Duration, node record.Node, event record.Event) *record.Event {
	event.SetBody(r.fetch(ctx, timeout, node, &event))
	if ctx.Err() == nil {
		r.writer.Append(&event)
	}
	return &event
}

// sleep returns false if ctx is canceled first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
