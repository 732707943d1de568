package clients

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// verificationDelay lets the slower nodes finish a round before the harness spends CPU on it.
	verificationDelay = 200 * time.Millisecond
	maxQueuedFrames   = 4096
	probeTimeout      = 5 * time.Second
	// probePhase places the probe of each period after its round.
	probePhase = 0.6
	// probeMargin is how long after a fault the probes go on.
	probeMargin = 15 * time.Second
)

type frame struct {
	arrivedAt time.Time
	payload   []byte
}

// Observe records every round that node streams, until ctx ends. Like the SDK it reads binary
// frames and verifies each whole round. It stamps the arrival first and times the verification
// later, so that neither includes a wait for the observers of other nodes.
func (r *Recorder) Observe(ctx context.Context, node int) {
	for last := uint64(0); ; {
		var isForged bool
		delay := retryDelay
		if last, isForged = r.followStream(ctx, node, last); isForged {
			delay = r.Genesis.Period()
		}
		if !ctxtime.Sleep(ctx, delay) {
			return
		}
	}
}

// followStream records one connection, and returns the last round that verified.
func (r *Recorder) followStream(ctx context.Context, node int, last uint64) (_ uint64, isForged bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := record.Event{Kind: record.Receipt, Path: fmt.Sprintf("/v1/stream?format=binary&from=%d", last+1)}
	response, err := r.Send(ctx, r.Nodes[node], &request, nil)
	if err != nil {
		return last, false
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return last, false
	}
	frames := make(chan frame, maxQueuedFrames)
	go readFrames(response.Body, frames)
	for f := range frames {
		if isForged {
			continue
		}
		ctxtime.Sleep(ctx, verificationDelay-time.Since(f.arrivedAt))
		if number, err := r.recordFrame(request.Node, f); err != nil {
			request.Round, request.ReceivedMs, request.Error = int64(last+1), f.arrivedAt.UnixMilli(), formatError(err)
			r.Writer.Append(&request)
			isForged = true
			cancel()
		} else {
			last = number
		}
	}
	return last, isForged
}

// readFrames stamps each round of body on arrival and sends it to frames, which it closes when body ends.
func readFrames(body io.Reader, frames chan<- frame) {
	defer close(frames)
	for payload := new(bytes.Buffer); schema.ReadFrame(body, payload, schema.FrameRound, schema.MaxRoundBytes) == nil; {
		frames <- frame{time.Now(), bytes.Clone(payload.Bytes())}
	}
}

// recordFrame records the round in f if it verifies, and returns its number. An uncertified base is recorded in full.
func (r *Recorder) recordFrame(node string, f frame) (uint64, error) {
	r.verifierSlots <- struct{}{}
	defer func() { <-r.verifierSlots }()
	start := time.Now()
	round, err := chain.DecodeRound(f.payload)
	var index int
	if err == nil {
		index, err = r.findCommittee(round.Header.CommitteeHash)
	}
	if err != nil {
		return 0, err
	}
	committee := r.Committees[index]
	if err := errors.Join(round.Header.VerifyLink(r.networkID, committee, &round.Certificate), round.CheckResults(committee)); err != nil {
		return 0, err
	}
	verification := time.Since(start).Truncate(record.TimeResolution)
	if round.IsCertified() {
		event := newReceipt(&round.Header, f.arrivedAt).toEvent()
		event.Node, event.Verification = node, verification
		r.recordEvent(event, round.Header.Round)
	} else {
		event := &record.Event{Kind: record.Base, Node: node, StatusCode: http.StatusOK}
		event.SetTimes(f.arrivedAt, f.arrivedAt)
		event.SetBody(encodeJSON(schema.NewRound(round, committee.Pairs)))
		r.Writer.Append(event)
	}
	return round.Header.Round, nil
}

// receipt is a verified round of a stream. Subscriber counts from 1, and is 0 for the observer of a node.
type receipt struct {
	record.ReceiptBody
	Subscriber int
	ArrivedAt  time.Time
}

func newReceipt(header *chain.Header, arrivedAt time.Time) *receipt {
	body := record.ReceiptBody{Round: int64(header.Round), PreviousRound: int64(header.PreviousRound), Hash: proof.Hash(header.Hash())}
	return &receipt{ReceiptBody: body, ArrivedAt: arrivedAt}
}

func (r *receipt) toEvent() *record.Event {
	event := &record.Event{Kind: record.Receipt, Client: r.Subscriber, Body: string(encodeJSON(r.ReceiptBody))}
	event.SetTimes(r.ArrivedAt, r.ArrivedAt)
	return event
}

// Probe reads node's newest price once per period during and after the faults that can remove a
// quorum or restart a node, until ctx ends.
func (r *Recorder) Probe(ctx context.Context, node int) {
	faults := r.Plan.FilterOccurrences(scenario.Crash, scenario.Pause, scenario.Partition, scenario.Rotate, scenario.Upgrade)
	for round := 1; ; round++ {
		at := r.Plan.GetSampleTime(round) + time.Duration(probePhase*float64(r.Genesis.Period()))
		if at < time.Since(r.genesisTime) {
			continue
		}
		if !ctxtime.Sleep(ctx, at-time.Since(r.genesisTime)) {
			return
		}
		if slices.ContainsFunc(faults, func(o *scenario.Occurrence) bool {
			return o.Start <= at && at < o.End+r.Genesis.Period()+probeMargin
		}) {
			r.GetLatestPrice(ctx, probeTimeout, r.Nodes[node], r.Genesis.Committee.Pairs[round%r.Plan.Network.Pairs])
		}
	}
}
