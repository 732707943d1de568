package record

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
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
	stamp   history.Stamp
	payload []byte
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
	body, err := r.openResponse(ctx, node, fmt.Sprintf("/v1/stream?format=binary&from=%d", last+1))
	if err != nil {
		return last, false
	}
	frames := make(chan frame, maxQueuedFrames)
	go func() {
		defer close(frames)
		defer body.Close()
		for payload := new(bytes.Buffer); schema.ReadFrame(body, payload, schema.FrameRound, schema.MaxRoundBytes) == nil; {
			frames <- frame{history.NewStamp(node, r.genesisTime), bytes.Clone(payload.Bytes())}
		}
	}()
	for f := range frames {
		if isForged {
			continue
		}
		ctxtime.Sleep(ctx, f.stamp.At+verificationDelay-time.Since(r.genesisTime))
		if number, err := r.recordFrame(f); err != nil {
			r.Writer.Write(history.Event{Receipt: &history.Receipt{Stamp: f.stamp, Round: last + 1, Error: formatError(err)}})
			isForged = true
			cancel()
		} else {
			last = number
		}
	}
	return last, isForged
}

// recordFrame records the round in f if it verifies, and returns its number. An uncertified base gets no receipt.
func (r *Recorder) recordFrame(f frame) (uint64, error) {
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
	if round.IsCertified() {
		receipt := r.newReceipt(f.stamp, &round.Header)
		receipt.Verification = time.Since(start).Truncate(10 * time.Microsecond)
		r.Writer.Write(history.Event{Receipt: receipt})
	} else {
		r.Writer.Write(history.Event{Audit: history.NewAudit(f.stamp.Node, round)})
	}
	return round.Header.Round, nil
}

func (r *Recorder) newReceipt(stamp history.Stamp, header *chain.Header) *history.Receipt {
	r.markServed(header.Round, header.Hash())
	return describeReceipt(stamp, header)
}

func describeReceipt(stamp history.Stamp, header *chain.Header) *history.Receipt {
	skippedCount := header.Round - header.PreviousRound - 1
	return &history.Receipt{Stamp: stamp, Round: header.Round, SkippedCount: skippedCount, Hash: history.NewDigest(header.Hash())}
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
			r.probeNode(ctx, node, round%r.Plan.Network.Pairs)
		}
	}
}

func (r *Recorder) probeNode(ctx context.Context, node, pair int) {
	read, name := &history.Read{Stamp: history.NewStamp(node, r.genesisTime), Pair: pair}, r.Genesis.Committee.Pairs[pair]
	var answer schema.Price
	err := r.GetJSON(ctx, node, "/v1/prices/"+name, probeTimeout, &answer)
	if ctx.Err() != nil {
		return
	}
	read.Latency = history.NewStamp(node, r.genesisTime).At - read.At
	if err == nil {
		err = r.verifyPrice(&answer, name)
	}
	if read.Error = formatError(err); err == nil {
		r.markServed(answer.Round, answer.Hash())
		read.Round, read.Hash, read.Price = answer.Round, history.NewDigest(answer.Hash()), answer.Price
	}
	r.Writer.Write(history.Event{Read: read})
}

func (r *Recorder) verifyPrice(answer *schema.Price, pair string) error {
	index, err := r.findCommittee(answer.CommitteeHash)
	if err != nil {
		return err
	}
	result, err := answer.ToResult()
	if err == nil {
		err = answer.VerifyResult(r.Committees[index], pair, result, answer.MerklePath)
	}
	if err != nil || r.isServed(&answer.Header) {
		return err
	}
	return answer.Verify(r.networkID, r.Committees[index], &answer.Certificate)
}
