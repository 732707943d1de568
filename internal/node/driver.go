package node

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
)

// driver is the protocol loop: the only goroutine that touches the machine and the log.
type driver struct {
	options     Options
	genesis     *chain.Genesis
	logger      *slog.Logger
	origin      time.Time
	machine     replica.Machine
	store       *store.Store
	log         voteLog
	feed        *feed.Feed
	network     *p2p.Network
	inbox       *inbox
	syncJobs    *syncQueue
	metrics     *metrics
	status      *statusTracker
	root        *historysync.Root
	syncer      *historysync.Syncer
	sources     peerSources
	transcripts transcriptWriter
	// feedCommittees are the next and pending committees whose pairs the feed has.
	feedCommittees [2]chain.Hash
	term
	logState
	// logWriteStartedAt is nil unless a write of the log is in progress.
	logWriteStartedAt atomic.Pointer[time.Time]
}

func (d *driver) readClocks() replica.Instant {
	return replica.Instant{Monotonic: time.Since(d.origin), Wall: d.options.Now()}
}

// run steps the machine until ctx ends or a write fails.
func (d *driver) run(ctx context.Context) error {
	var inputs []input
	var timerAt, followUpAt time.Duration
	timer := time.NewTimer(0)
	defer timer.Stop()
	d.transcripts.store = d.store
	defer d.transcripts.waitForWrite()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
			timerAt = 0
		case <-d.inbox.ready:
		}
		d.feed.WaitUntilRefreshed()
		// On one core, the other readers that the same poll made runnable join this batch.
		runtime.Gosched()
		stepStartedAt := time.Now()
		d.stepStartedAt.Store(stepStartedAt.Sub(d.origin).Nanoseconds())
		inputs = d.inbox.drain(inputs)
		d.applyInputs(inputs)
		now := d.readClocks()
		output := d.machine.Advance(now)
		// After a failure of the signer, the machine holds a zero signature.
		if err := d.checkSession(); err != nil {
			return err
		}
		if err := d.performOutput(output); err != nil {
			return err
		}
		d.stepStartedAt.Store(0)
		if len(output.Rounds) > 0 {
			// A sample of this step belongs to the next round.
			d.feed.RecordPublication(stepStartedAt)
		}
		if len(inputs) > 0 {
			followUpAt = now.Monotonic + statusFollowUpDelay
		}
		wakeAt := output.WakeAt
		if now.Monotonic < followUpAt {
			wakeAt = min(wakeAt, followUpAt)
		}
		// An early step is harmless, so a later wakeAt leaves the timer alone.
		if timerAt == 0 || wakeAt < timerAt {
			timerAt = wakeAt
			timer.Reset(timerAt - time.Since(d.origin))
		}
	}
}

func (d *driver) applyInputs(inputs []input) {
	now := d.readClocks()
	for index := range inputs {
		switch in := &inputs[index]; in.kind {
		case inputConnect:
			d.machine.Connect(now, in.peer)
			d.status.invalidate()
		case inputDisconnect:
			d.machine.Disconnect(in.peer)
			d.status.invalidate()
		case inputRoundTrip:
			d.machine.SetRoundTrip(in.peer, in.roundTrip)
		case inputMessage:
			d.preloadReveal(in.peer, in.message)
			d.machine.Receive(now, in.peer, in.message)
		case inputApprovals:
			d.machine.SetApprovals(in.approvals)
		case inputDataLossAcceptance:
			d.logger.Warn("the operator accepts the loss of later rounds", "latest_round", d.store.LatestHeader().Round,
				"committee", in.committeeHash)
			d.machine.AcceptDataLoss(in.committeeHash)
		case inputGatewayAnswer:
			d.machine.ReceiveGatewayAnswer(now, in.gatewayAnswer)
		case inputStatusRequest:
			d.status.addRequest(in.statusResponse)
		}
	}
}

// performOutput follows the order that replica.Output prescribes. Work that nobody waits for comes last.
func (d *driver) performOutput(output *replica.Output) error {
	if len(output.Events) > 0 {
		d.metrics.observeEvents(output.Events, d.options.Now())
		d.reserveAtSigner(output.Events)
	}
	if count := len(output.Rounds); count > 0 {
		d.store.SetIncomingRound(output.Rounds[count-1].Round.Header.Round)
	}
	steps := []func(*replica.Output) error{d.writeOutput, d.sendOutput}
	if output.SendsFirst {
		slices.Reverse(steps)
	}
	for _, performStep := range steps {
		if err := performStep(output); err != nil {
			return err
		}
	}
	d.recordOwnVotes(output.Messages)
	if output.SampleAt != 0 {
		d.feed.ExpectSample(d.origin.Add(output.SampleAt))
	}
	if len(output.Rounds) > 0 || len(output.Committees) > 0 || output.Truncation != nil {
		d.status.invalidate()
		d.updateFeedPairs()
	}
	d.status.refresh(d.machine)
	d.evidence.addOutput(output)
	d.storeForks(output.Forks)
	d.performDiscovery(output)
	for _, job := range output.SyncJobs {
		if !d.syncJobs.putJob(job) {
			d.metrics.countDrop(wire.DropRateLimited)
		}
	}
	return nil
}

// writeOutput performs steps 1 to 3 of output.
func (d *driver) writeOutput(output *replica.Output) error {
	if err := d.writeLog(d.packRecords(output.PrecedingRecords), false, false); err != nil {
		return fmt.Errorf("write the write-ahead log: %w", err)
	}
	if err := d.storeChain(output); err != nil {
		return err
	}
	if err := d.checkLoggedRound(); err != nil {
		return err
	}
	records := d.packRecords(output.Records)
	if output.ResetLog {
		records = d.appendRoundRecord(records, output.Rounds)
	}
	if output.ExpectedTranscript != nil {
		d.transcripts.startWrite(output.ExpectedTranscript, d.frozenReveals)
	}
	if err := d.writeLog(records, output.ResetLog, output.SendsFirst); err != nil {
		return fmt.Errorf("write the write-ahead log: %w", err)
	}
	return nil
}

// sendOutput performs step 4 of output.
func (d *driver) sendOutput(output *replica.Output) error {
	if output.Mesh != nil {
		d.network.SetMesh(output.Mesh)
	}
	if d.status.isDuplicate() {
		output.Messages = slices.DeleteFunc(output.Messages, func(envelope replica.Envelope) bool {
			return !envelope.Message.ExpectsLargeReply()
		})
	}
	d.exemptReplies(output)
	messages, err := encodeEnvelopes(output.Messages)
	if len(messages) > 0 {
		d.machine.RefundUplink(d.network.Send(messages...))
	}
	return err
}

// exemptReplies keeps the read rates from delaying solicited replies. Any peer can cause a sync
// request with a false height, so that one is exempt only after verified progress.
func (d *driver) exemptReplies(output *replica.Output) {
	for _, envelope := range output.Messages {
		if envelope.Message.ExpectsLargeReply() && (envelope.Message.GetSyncRequest() == nil || len(output.Rounds) > 0) {
			for _, peer := range envelope.To {
				d.network.ExemptReply(peer)
			}
		}
	}
}

// storeChain durably applies the committees, the truncation, the rounds and the certificates of output, in that order.
func (d *driver) storeChain(output *replica.Output) error {
	for _, committee := range output.Committees {
		if err := d.store.PutCommittee(committee); err != nil {
			return fmt.Errorf("store committee %s: %w", committee.Hash(), err)
		}
	}
	if truncation := output.Truncation; truncation != nil {
		d.logger.Warn("a restart drops stored rounds from the chain", "latest_round", d.store.LatestHeader().Round,
			"base_height", truncation.Height)
		if err := d.store.Truncate(truncation.Height); err != nil {
			return fmt.Errorf("truncate the chain to height %d: %w", truncation.Height, err)
		}
	}
	if err := d.storeRounds(output); err != nil {
		return err
	}
	for _, certified := range output.Certificates {
		// The base may be damaged or pruned. No vote depends on its certificate, and the backfill searches for that again.
		if err := d.store.PutCertificate(&certified.Header, &certified.Certificate); err != nil {
			d.logger.Warn("cannot store the certificate of a restart's base", "round", certified.Round, "error", err)
		}
	}
	return nil
}

func (d *driver) storeRounds(output *replica.Output) error {
	if len(output.Rounds) == 0 {
		return nil
	}
	rounds := make([]*chain.Round, len(output.Rounds))
	for index, published := range output.Rounds {
		rounds[index] = published.Round
	}
	if err := d.root.CheckAge(); err != nil {
		return fmt.Errorf("round %d is not stored, because retired keys could have certified it: %w", rounds[0].Header.Round, err)
	}
	if err := d.root.CheckRounds(rounds...); err != nil {
		return fmt.Errorf("a certified round contradicts checkpoint file %s; remove the data directory to start at the checkpoint: %w",
			d.options.CheckpointFile, err)
	}
	// A served round must have a durable transcript, because the log's reset drops the reveals.
	for _, published := range output.Rounds {
		if err := d.transcripts.finishWrite(published); err != nil {
			return err
		}
	}
	if err := d.appendRounds(output.Rounds); err != nil {
		return err
	}
	publishedAt := d.options.Now()
	d.root.ObserveTip()
	// On one core, subscribers get the round before the log's reset occupies it.
	runtime.Gosched()
	d.metrics.observeRounds(rounds, publishedAt)
	return nil
}

// appendRounds stores each run of consecutive rounds with one write.
func (d *driver) appendRounds(rounds []replica.Published) error {
	var run []*chain.Round
	for _, published := range rounds {
		if published.Jump == nil {
			run = append(run, published.Round)
			continue
		}
		if err := d.store.Append(run...); err != nil {
			return err
		}
		if err := d.syncer.StoreJump(published.Jump); err != nil {
			return err
		}
		run = nil
	}
	return d.store.Append(run...)
}

func sendEnvelopes(network *p2p.Network, envelopes ...replica.Envelope) error {
	messages, err := encodeEnvelopes(envelopes)
	network.Send(messages...)
	return err
}

// encodeEnvelopes marshals each message once, whatever the number of its recipients.
func encodeEnvelopes(envelopes []replica.Envelope) ([]p2p.Message, error) {
	messages := make([]p2p.Message, len(envelopes))
	for index, envelope := range envelopes {
		payload, err := proto.Marshal(envelope.Message)
		if err != nil {
			return nil, fmt.Errorf("encode a peer message: %w", err)
		}
		messages[index] = p2p.Message{To: envelope.To, Payload: payload, IsBulk: envelope.Message.IsBulk(),
			ExpectsLargeReply: envelope.Message.ExpectsLargeReply(), ReportPairCount: countReportPairs(envelope.Message),
			// Only its author broadcasts a reveal. A relayed one would be a poor reference for the sender's next one.
			IsReportCopy: len(envelope.To) < 2}
	}
	return messages, nil
}

// countReportPairs returns 0 unless message is a reveal. proto.Marshal puts the entry last.
func countReportPairs(message *wire.Message) int {
	entry := message.GetEntry()
	if entry == nil || wire.IsSealHeight(message.GetHeight()) {
		return 0
	}
	reveal, err := chain.DecodeRevealInPlace(entry)
	if err != nil {
		return 0
	}
	return len(reveal.Prices)
}

// updateFeedPairs prepares the feed for the next committee's pairs and those of a pending one.
func (d *driver) updateFeedPairs() {
	header := d.store.LatestHeader()
	hashes := [2]chain.Hash{header.NextCommitteeHash, header.PendingCommitteeHash}
	if hashes == d.feedCommittees {
		return
	}
	var pairs []string
	var previous *chain.Committee
	for index, hash := range hashes {
		committee, err := d.store.Committee(hash)
		if err != nil {
			// There is no pending committee, or it has not been fetched yet.
			hashes[index] = chain.Hash{}
			continue
		}
		for _, pair := range committee.Pairs {
			if previous == nil || previous.FindPair(pair) < 0 {
				pairs = append(pairs, pair)
			}
		}
		previous = committee
	}
	d.feedCommittees = hashes
	d.feed.SetPairs(pairs)
}
