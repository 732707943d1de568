// Package replica is the pure top of the protocol: it sequences heights, routes messages, recovers
// after a restart and catches up. It has no goroutine, socket, file or clock; see Machine.
package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/round"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/timer"
)

const (
	// maxIdle is the longest time between steps while a round or a recovery is in progress.
	maxIdle = time.Second
	// idleStepsPerPeriod bounds how long a step of all wall clocks goes unnoticed between rounds. After a
	// step of fewer clocks, the ticks of the others start the round.
	idleStepsPerPeriod = 4
	// stallThreshold is the lateness of a step from which the process counts as having been paused.
	stallThreshold = 250 * time.Millisecond
)

// Replica implements Machine.
type Replica struct {
	config Config
	key    chain.MemberKey
	clock  timer.Clock
	// clockOrigin is the driver's monotonic time minus clock.Now.
	clockOrigin time.Duration
	wall        time.Time
	output      *Output

	tip    chain.Tip
	roster *roster
	// current is the height in progress. decided holds the two before it, for peers that lag.
	current *height
	decided [2]*height

	peers     peerTable
	pacer     *round.Pacer
	documents documents
	log       voteLog
	recovery  recovery
	catchUp   catchUp
	syncQueue syncQueue
	// storedHeight is the newest round that the driver has stored.
	storedHeight uint64

	// suspects come from the chain. The other lists are local observations.
	suspects, missedCommitCutoff, missedRevealCutoff, equivocators round.Watchlist
	// announced is the last status that was broadcast.
	announced *wire.Status
	clocks    clockState
	// isAggregator is the announced role. Below aggregateBelowHeight this member takes it regardless of its neighbors.
	isAggregator         bool
	aggregateBelowHeight uint64
	// neighborhood is the announced one. Below directBelowHeight this member takes no part in relaying.
	neighborhood      uint32
	directBelowHeight uint64
	// estimatedSampleAt is the last Output.SampleAt, on the replica's clock.
	estimatedSampleAt time.Duration
}

var _ Machine = (*Replica)(nil)

// New restores a replica from its history and log. It votes only after peers have answered.
func New(config Config, now Instant) (*Replica, error) {
	r := &Replica{
		config: config, key: config.Signer.PublicKey(), output: new(Output), wall: now.Wall,
		clock: timer.Clock{Now: time.Second, WakeAt: time.Second}, clockOrigin: now.Monotonic - time.Second,
		peers:    peerTable{byKey: map[chain.MemberKey]*peer{}},
		suspects: round.Watchlist{}, missedCommitCutoff: round.Watchlist{}, missedRevealCutoff: round.Watchlist{}, equivocators: round.Watchlist{},
		documents: documents{byHash: map[chain.Hash]*chain.Committee{config.Genesis.Committee.Hash(): config.Genesis.Committee}},
	}
	r.pacer = round.NewPacer(config.Genesis, &r.clock)
	if err := r.loadHistory(); err != nil {
		return nil, err
	}
	r.loadLog()
	r.startRecovery()
	r.enterSealHeight()
	r.advanceHeights()
	r.config.Log, r.config.History = nil, nil
	return r, nil
}

// loadHistory sets the tip and the suspects. If the newest round or its committee is unreadable,
// it starts from genesis, and catch-up refetches what the tip depends on.
func (r *Replica) loadHistory() error {
	genesis, history := r.config.Genesis, r.config.History
	r.tip = chain.Tip{Genesis: genesis, Header: genesis.Header(), Committee: genesis.Committee}
	r.storedHeight = history.LatestHeight()
	networkID := r.tip.Header.NetworkID
	for height := max(r.storedHeight, 2*round.WatchRounds) - 2*round.WatchRounds + 2; height <= r.storedHeight; height += 2 {
		stored, err := history.RoundAtHeight(height)
		if err != nil {
			continue
		}
		header := &stored.Header
		if header.NetworkID != networkID {
			return fmt.Errorf("the data directory holds rounds of network %s, the genesis file is of network %s", header.NetworkID, networkID)
		}
		committee, committeeErr := r.loadDocument(header.CommitteeHash)
		next, nextErr := r.loadDocument(header.NextCommitteeHash)
		if errors.Join(committeeErr, nextErr) != nil {
			continue
		}
		r.suspects.Add(committee, header.Suspected, height)
		r.tip.Header, r.tip.Committee = header, next
	}
	r.loadCommitteeHistory()
	return nil
}

// Advance implements Machine.
func (r *Replica) Advance(now Instant) *Output {
	r.setTime(now)
	r.clock.WakeAt = r.clock.Now + max(maxIdle, r.config.Genesis.Period()/idleStepsPerPeriod)
	r.refreshMeasurements()
	r.advanceHeights()
	r.advanceCatchUp()
	r.releaseSyncJobs()
	r.fetchPendingDocument()
	r.announceStatus()
	r.renewClockReadings()
	r.retransmit()
	r.repeatRecoveryRequests()
	r.estimateSampleTime()
	if !r.isBetweenRounds() {
		r.clock.HasReached(r.clock.Now + maxIdle)
	}
	output := r.output
	output.WakeAt, r.output = r.clock.WakeAt+r.clockOrigin, new(Output)
	return output
}

func (r *Replica) isBetweenRounds() bool {
	return r.recovery.isDone && r.current.isSeal() && r.pacer.OwnTick() <= r.tip.Header.Round
}

// setTime leaves a pause of this process out of the replica's clock. Otherwise every timeout would
// fire on resuming, before the messages that arrived in the meantime are read.
func (r *Replica) setTime(now Instant) {
	if now.Monotonic-r.clockOrigin > max(r.clock.WakeAt, r.clock.Now)+stallThreshold {
		// A long wait between rounds is not part of the pause.
		r.clockOrigin = now.Monotonic - max(r.clock.Now, r.clock.WakeAt-maxIdle)
	}
	r.clock.Now, r.wall = max(r.clock.Now, now.Monotonic-r.clockOrigin), now.Wall
}

func (r *Replica) advanceHeights() {
	for {
		previousPulse := r.pacer.Pulse()
		r.countImpliedTicks()
		r.pacer.Advance(r.wall)
		if pulse := r.pacer.Pulse(); pulse > previousPulse {
			r.cancelRenewal()
			r.output.Events = append(r.output.Events, Event{Kind: EventPulse, Height: r.current.number, Round: pulse})
		}
		r.advanceRecovery()
		block, certificate := r.current.advance()
		if block == nil || block.Round != nil && r.requireDocument(block.Round.Header.NextCommitteeHash) == nil {
			return
		}
		r.current.reportEvent(EventDecision, "")
		r.decided = [2]*height{r.current, r.decided[0]}
		if block.Round == nil {
			r.current.logBlock(block)
			r.enterHeight(newPriceHeight(r, r.current, block))
			continue
		}
		published := *block.Round
		published.Certificate = *certificate
		r.publish(Published{&published, block.Transcript()})
		r.enterSealHeight()
	}
}

// publish moves the tip to a verified successor whose next committee is known.
func (r *Replica) publish(published Published) {
	header := &published.Round.Header
	if header.Height > r.storedHeight {
		r.output.Rounds, r.storedHeight = append(r.output.Rounds, published), header.Height
	}
	r.suspects.Add(r.tip.Committee, header.Suspected, header.Height)
	r.documents.wasMember = r.documents.wasMember || r.tip.Committee.FindMember(r.key) >= 0
	r.tip.Header, r.tip.Committee = header, r.documents.byHash[header.NextCommitteeHash]
}

// enterSealHeight starts the round that follows the tip.
func (r *Replica) enterSealHeight() {
	r.pacer.ForgetPulses(r.tip.Header.Round)
	if r.roster == nil || r.roster.committee.Hash() != r.tip.Committee.Hash() {
		r.roster = r.newRoster(r.tip.Committee)
	}
	r.updateMesh()
	r.resetLog()
	r.enterHeight(newSealHeight(r))
	if r.roster.self >= 0 || r.decided[0] != nil && r.decided[0].roster.self >= 0 {
		r.notifyObservers()
	}
}

func (r *Replica) enterHeight(h *height) {
	r.current = h
	r.roster.measuredAt = 0
	r.refreshMeasurements()
	r.replayLog()
	for _, p := range r.peers.list {
		r.adoptOwnMessages(p)
		r.replayBuffered(p)
	}
}

// estimateSampleTime tells the driver when to have fresh quotes.
func (r *Replica) estimateSampleTime() {
	sampleAt := r.pacer.FindSampleTime(r.pacer.Pulse(), r.wall)
	if sampleAt == 0 {
		return
	}
	if sampleAt < r.clock.Now {
		sampleAt += r.config.Genesis.Period()
	}
	if sampleAt >= r.clock.Now && (sampleAt-r.estimatedSampleAt).Abs() > 10*time.Millisecond {
		r.estimatedSampleAt, r.output.SampleAt = sampleAt, sampleAt+r.clockOrigin
	}
}

// Status implements Machine.
func (r *Replica) Status() Status {
	return Status{
		State: r.findState(), IsRecovered: r.recovery.isDone, IsFetching: r.isFetching(),
		Height: r.current.number, View: r.current.agreement.View(), Committee: r.roster.committee, MemberIndex: r.roster.self,
		ClockOffset: r.roster.clockOffset, RoundTrip: r.roster.roundTrip,
		ConnectedWeight: r.roster.committee.SumWeights(r.findLiveMembers()),
	}
}

func (r *Replica) findState() State {
	isMemberOf := func(hash chain.Hash) bool {
		committee := r.documents.byHash[hash]
		return committee != nil && committee.FindMember(r.key) >= 0
	}
	switch header := r.tip.Header; {
	case !r.recovery.isDone || r.isBehind():
		return StateSyncing
	// A departing member may be the only holder of the handover certificate until the new committee has certified a round.
	case slices.ContainsFunc([]chain.Hash{header.NextCommitteeHash, header.CommitteeHash}, isMemberOf):
		return StateActive
	case r.documents.wasMember && !isMemberOf(header.PendingCommitteeHash):
		return StateRetired
	default:
		return StateObserver
	}
}

func (r *Replica) send(p *peer, messages ...*wire.Message) {
	for _, message := range messages {
		r.output.Messages = append(r.output.Messages, Envelope{p.address, message})
	}
}

func (r *Replica) reportDrop(reason string) {
	r.output.Events = append(r.output.Events, Event{Kind: EventDrop, Height: r.current.number, Detail: reason})
}
