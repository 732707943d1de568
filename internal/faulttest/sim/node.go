package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// basePrice is 100.
	basePrice = chain.MinPrice + 20*90_000_000
	// priceNoise is the width of the honest quotes around the true price, in price codes.
	priceNoise = 1000
	// restartDelay is the time after which a supervisor restarts a node that stopped on a failed write.
	restartDelay = 2 * time.Second
	noWake       = time.Duration(1<<63 - 1)
)

// node is one process with its host. Twins have one id and two indexes.
type node struct {
	id, index int
	name      string
	twin      *node
	// isByzantine is also true for twins.
	isByzantine bool
	keys        fakeKeys
	disk        disk
	approvals   []*chain.Committee
	lastAnswer  syncAnswer

	// machine is nil while the process is down.
	machine           replica.Machine
	inbox             []input
	stepCount         int
	wakeAt, busyUntil time.Duration
	monotonicOrigin   time.Duration
	wallOffset        time.Duration
	driftPPM          int64

	// links is indexed by the peer's index. routes and mesh are indexed by its id.
	links  []link
	routes []*node
	mesh   []bool
	// retainedCount is that of a Retention, or 0.
	retainedCount   int
	extraDelay      time.Duration
	bandwidth       bandwidth
	egress, ingress shaper

	downCount, pauseCount, diskFullCount int
	// abstentionCounts is indexed by pair.
	abstentionCounts map[int]int
	// samples are the results of the Config.Sample calls at sampledAt.
	samples   [][]chain.Price
	sampledAt time.Duration
	// sampledWall is sampledAt on the node's wall clock.
	sampledWall time.Time
	trigger     *trigger
	// startCount counts starts and clock steps. highestHorizon is the highest round that the node could sign at one of them.
	startCount     int
	highestHorizon uint64
	// hasHadDiskFault lasts for the whole run.
	hasHadDiskFault bool
	// lostRound is the highest stamp at which the node may know that it has lost votes or rounds.
	lostRound uint64
	// forgottenRound is the highest stamp at which it may have forgotten votes, and faultyRound that at which it may sign again.
	forgottenRound, faultyRound uint64
	// satOutAt is the latest deadline at which the chain had not passed lostRound.
	satOutAt time.Duration
	// Until clockSuspectUntil, peers may act on fastestClock, the highest reading of the stepped clock.
	clockSuspectUntil, fastestClock time.Duration
	nonMemberCount                  int
	// highestWall is the latest time since genesis that its clock has shown before a step.
	highestWall time.Duration
	// isRetired means that Config.StopsRetired has stopped it.
	isRetired bool

	sentBytes, sentPacketCount int
	// sendTime is the part of cpuTime that the current step has spent on sending.
	cpuTime, sendTime, checkedCPUTime time.Duration
}

func (n *node) readElapsed(now time.Duration) time.Duration {
	return now + now/1e6*time.Duration(n.driftPPM)
}

func (n *node) readClocks(now time.Duration) replica.Instant {
	elapsed := n.readElapsed(now)
	return replica.Instant{Monotonic: n.monotonicOrigin + elapsed, Wall: genesisTime.Add(elapsed + n.wallOffset)}
}

// findTime returns a simulation time at which readElapsed has just reached elapsed.
func (n *node) findTime(elapsed time.Duration) time.Duration {
	now := elapsed - elapsed/time.Duration(1e6+n.driftPPM)*time.Duration(n.driftPPM)
	for n.readElapsed(now) < elapsed {
		now += time.Microsecond
	}
	return now
}

func (s *simulation) getTruePrices(pairs []string) []chain.Price {
	prices := make([]chain.Price, len(pairs))
	for pair := range prices {
		// The modulus keeps the prices of chain.MaxPairs pairs below chain.MaxPrice.
		prices[pair] = basePrice + chain.Price(pair%10_000*100_003) + chain.Price(s.now/s.config.Period%1000*10*priceNoise)
	}
	return prices
}

func (s *simulation) samplePrices(n *node, pairs []string) []chain.Price {
	prices := s.getTruePrices(pairs)
	for pair := range prices {
		prices[pair] += chain.Price(s.random.IntN(priceNoise))
		if n.abstentionCounts[pair] > 0 {
			prices[pair] = chain.NoPrice
		}
	}
	if s.config.EditSample != nil {
		s.config.EditSample(n.id, prices)
	}
	if n.sampledAt != s.now {
		n.samples = nil
	}
	n.samples = append(n.samples, slices.Clone(prices))
	n.sampledAt = s.now
	n.sampledWall = n.readClocks(s.now).Wall
	return prices
}

func (s *simulation) startNode(n *node) {
	if n.downCount > 0 || n.machine != nil {
		return
	}
	s.tracef(n, "starts at height %d with %d log records, log lost: %t", n.disk.LatestHeight()+1, len(n.disk.log), n.disk.isLogLost)
	s.noteStart(n)
	// The monotonic clock restarts with the host.
	n.monotonicOrigin = time.Second + s.drawDuration(time.Hour) - n.readElapsed(s.now)
	var randomSeed [32]byte
	_, _ = s.entropy.Read(randomSeed[:]) // ChaCha8.Read never fails.
	config := replica.Config{Genesis: s.genesis, Signer: &n.keys, Verifier: &n.keys, Random: rand.NewChaCha8(randomSeed),
		Sample:  func(pairs []string) chain.Report { return chain.NewExactReport(s.samplePrices(n, pairs)) },
		History: &n.disk, Log: slices.Clone(n.disk.log), IsLogLost: n.disk.isLogLost, MinJumpRounds: s.config.MinJumpRounds}
	if s.config.WrapSigner != nil {
		config.Signer = s.config.WrapSigner(n.id, config.Signer)
	}
	var err error
	if slices.Contains(s.config.Byzantine, n.id) && s.config.Adversary == nil {
		n.machine, err = byzantine.New(byzantine.Config{Seed: s.config.Seed, GetTruePrices: s.getTruePrices,
			GetPlan:     func(replica.Instant) byzantine.Plan { return s.config.Plan },
			CountFiring: func(behavior byzantine.Behavior) { s.result.Firings[behavior]++ }}, config, n.readClocks(s.now))
	} else {
		n.machine, err = replica.New(config, n.readClocks(s.now))
	}
	if err != nil {
		s.failf(InvariantDurability, "node %s cannot start: %v", n.name, err)
	}
	n.machine.SetApprovals(n.approvals)
	n.wakeAt = noWake
	n.busyUntil = 0
	// An old copy of the disk can have a gap again.
	if slices.ContainsFunc(n.disk.rounds, isInGap) {
		s.scheduleBackfill(n)
	}
	s.wakeNode(n, s.now)
}

// stopNode cuts the power. Peers notice after idleTimeout if isSilent, and otherwise at once.
func (s *simulation) stopNode(n *node, isSilent bool) {
	if n.machine == nil {
		return
	}
	s.tracef(n, "stops")
	n.machine = nil
	n.disk.dropUnsyncedRecords()
	n.inbox = nil
	n.trigger = nil
	clear(n.mesh)
	for _, peer := range s.nodes {
		n.links[peer.index].isUp = false
		delay := max(n.busyUntil-s.now, 0) + s.getDelay(n, peer) + s.config.Jitter
		if isSilent {
			delay += idleTimeout
		}
		s.closeLinkLater(peer, n, delay, func() bool { return false })
	}
}

// wakeNode sets the node's timer unless an earlier one is pending. That one causes a spurious Advance.
func (s *simulation) wakeNode(n *node, at time.Duration) {
	at = max(at, n.busyUntil, s.now)
	if at < n.wakeAt {
		n.wakeAt = at
		s.queue.insertEvent(event{at: at, to: int16(n.index)})
	}
}

// runNode passes the pending inputs to the machine as one batch, and performs the output.
func (s *simulation) runNode(n *node) {
	if n.machine == nil || n.pauseCount > 0 {
		return
	}
	if s.now < n.busyUntil {
		s.wakeNode(n, n.busyUntil)
		return
	}
	now := n.readClocks(s.now)
	n.keys.busyTime = 0
	n.sendTime = 0
	s.applyBatch(n, now)
	n.stepCount++
	output := n.machine.Advance(now)
	if len(n.inbox) > 0 {
		s.wakeNode(n, s.now)
	}
	n.cpuTime += n.keys.busyTime
	n.busyUntil = s.now + n.keys.busyTime
	if s.config.Observe != nil {
		s.config.Observe(s.now, n.id, output)
	}
	s.recordEvents(n, output)
	s.checkFrameCount(n, output)
	if len(output.Forks) > 0 && !n.isByzantine {
		s.failf(InvariantAgreement, "node %s reports a fork at round %d", n.name, output.Forks[0].Own.Header.Round)
	}

	switch {
	case n.diskFullCount > 0 && (len(output.Committees)+len(output.Rounds)+len(output.Records) > 0 || output.ResetLog):
		s.stopNode(n, false)
		s.schedule(s.now+restartDelay, func() { s.startNode(n) })
		s.lastDisturbance = max(s.lastDisturbance, s.now+restartDelay)
	case n.trigger != nil && n.trigger.matchesOutput(output):
		fired := n.trigger
		n.trigger = nil
		s.performOutput(n, output, fired.step)
		fired.fire()
	default:
		s.performOutput(n, output, StepNone)
	}
}

// performOutput follows the steps of replica.Output. Of the step interruptedStep it performs a
// random part, and nothing after it.
func (s *simulation) performOutput(n *node, output *replica.Output, interruptedStep Step) {
	s.noteRestartVotes(n, output)
	if output.SendsFirst {
		s.checkRecords(n, output.Records)
		s.sendOutput(n, output, interruptedStep == StepMessages)
		if interruptedStep != StepMessages {
			s.writeOutput(n, output, interruptedStep)
		}
	} else {
		s.writeOutput(n, output, interruptedStep)
		if interruptedStep == StepNone || interruptedStep == StepMessages {
			s.sendOutput(n, output, interruptedStep == StepMessages)
		}
	}
	if interruptedStep != StepNone {
		return
	}
	for _, job := range output.SyncJobs {
		s.sendMessage(n, []chain.MemberKey{job.Peer}, n.answerSyncJob(job))
	}
	for _, evidence := range output.Evidence {
		s.checkEvidence(n, evidence)
	}
	for _, conflict := range output.Conflicts {
		if conflict.Evidence.Verify(&fakeKeys{}, s.genesis.NetworkID(), conflict.Committee) == nil {
			s.checkEvidence(n, conflict.Evidence)
		}
	}
	if output.Mesh != nil {
		clear(n.mesh)
		for _, key := range output.Mesh {
			n.mesh[GetKeyNode(key)] = true
		}
		s.maintainConnections(n)
	}
	// The microsecond turns a machine that always asks for the present into an exceeded event limit.
	s.wakeNode(n, max(n.findTime(min(output.WakeAt, noWake/2)-n.monotonicOrigin), s.now+time.Microsecond))
	if s.config.StopsRetired && len(output.Rounds) > 0 && s.canRetire(n) {
		n.downCount++
		n.isRetired = true
		s.stopNode(n, false)
	}
}

// writeOutput performs steps 1 to 3 of output, as far as interruptedStep allows.
func (s *simulation) writeOutput(n *node, output *replica.Output, interruptedStep Step) {
	countPerformed := func(step Step, count int) int {
		switch {
		case interruptedStep == StepNone || step < interruptedStep:
			return count
		case step == interruptedStep:
			return s.random.IntN(count + 1)
		default:
			return 0
		}
	}
	s.appendRecords(n, output.PrecedingRecords, true)
	if committees := output.Committees[:countPerformed(StepCommittees, len(output.Committees))]; len(committees) > 0 {
		n.busyUntil += s.config.Costs.Sync
		s.checkCommittees(n, committees)
		n.disk.committees = append(n.disk.committees, committees...)
	}
	if output.Truncation != nil && interruptedStep != StepCommittees {
		s.truncateDisk(n, output.Truncation.Height)
	}
	if rounds := output.Rounds[:countPerformed(StepRounds, len(output.Rounds))]; len(rounds) > 0 {
		n.busyUntil += s.config.Costs.Sync
		for _, published := range rounds {
			s.storeRound(n, published)
		}
	}
	for index := 0; index < len(output.Certificates) && (interruptedStep == StepNone || interruptedStep > StepRounds); index++ {
		s.storeCertificate(n, &output.Certificates[index])
	}
	records := output.Records[:countPerformed(StepRecords, len(output.Records))]
	if output.ResetLog {
		records = nil
		if countPerformed(StepRecords, 1) == 1 {
			records = output.Records
			n.disk.log, n.disk.unsyncedCount = nil, 0
			n.disk.isLogLost = false
		}
	}
	s.appendRecords(n, records, output.ResetLog || !output.SendsFirst)
}

// sendOutput performs step 4 of output. If isInterrupted, each message reaches a random part of its recipients.
func (s *simulation) sendOutput(n *node, output *replica.Output, isInterrupted bool) {
	for _, envelope := range output.Messages {
		recipients := envelope.To
		if isInterrupted {
			recipients = recipients[:s.random.IntN(len(recipients)+1)]
		}
		s.sendMessage(n, recipients, envelope.Message)
	}
}

func (s *simulation) appendRecords(n *node, records []*wire.Record, isSynced bool) {
	if len(records) == 0 {
		return
	}
	n.disk.log = append(n.disk.log, records...)
	n.disk.unsyncedCount += len(records)
	if isSynced {
		n.busyUntil += s.config.Costs.Sync
	}
	if isSynced || slices.ContainsFunc(records, (*wire.Record).IsOwnCommit) {
		n.disk.unsyncedCount = 0
	}
	for _, record := range records {
		s.noteLogStart(n, record)
	}
	s.checkRecords(n, records)
}

// canRetire reports whether n is retired, and no later document lists it again.
func (s *simulation) canRetire(n *node) bool {
	status := n.machine.Status()
	current := slices.IndexFunc(s.committees, func(c *chain.Committee) bool { return c.Hash() == status.Committee.Hash() })
	return status.State == replica.StateRetired &&
		!slices.ContainsFunc(s.config.Committees[current:], func(c Committee) bool { return c.Weights[n.id] > 0 })
}
