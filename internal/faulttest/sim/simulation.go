package sim

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/signing"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// eventLimitPerLink bounds the events per pair of nodes in one workWindow, so that a livelock ends as a violation.
const eventLimitPerLink = 50_000

var genesisTime = time.UnixMilli(1_800_000_000_000)

type simulation struct {
	config     Config
	genesis    *chain.Genesis
	committees []*chain.Committee
	// nodes holds the nodes by id, followed by the second replica of each twin.
	nodes   []*node
	idCount int

	now     time.Duration
	queue   eventQueue
	entropy *rand.ChaCha8
	random  *rand.Rand
	filters []*packetFilter
	isOver  bool
	// checkedEventCount is the event count at the start of the workWindow.
	checkedEventCount int

	// activeFaultCount counts the temporary faults that have not ended.
	activeFaultCount int
	// lastDisturbance is the latest time at which a fault had an effect.
	lastDisturbance time.Duration
	// fastestClock is the highest reading of wrong clocks that could start a round.
	fastestClock time.Duration
	// maxClockLead is the most by which a stepped clock has been ahead.
	maxClockLead time.Duration
	// beyondBudgetRound is the latest round that had no undisturbed quorum, or 0.
	beyondBudgetRound uint64
	// wasDueRoundFenced means that an honest member has ticked a round while it was fenced.
	wasDueRoundFenced bool
	// crowdedOutRounds are the recent rounds whose no_price a slow honest member has made exempt.
	crowdedOutRounds []uint64
	partitions       []*activePartition
	readLimits       p2p.ReadLimits

	// hasCalledOperators and isDataLossAccepted follow Config.CallsOperators. No restart is due before resumeRound.
	hasCalledOperators, isDataLossAccepted bool
	resumeRound                            uint64
	// droppableRound is the highest stamp that a third of the weight may have forgotten.
	droppableRound uint64

	heights map[heightKey]*heightState
	// priceHeights are in the order of their opening. head is that of the highest decision.
	priceHeights    []*heightState
	head            *heightState
	restarts        map[restartKey]*heightState
	decidedRestarts []decidedRestart
	// published holds the genesis header and the rounds of all branches, by hash.
	published map[chain.Hash]*publishedRound
	// roundValues holds the hash of each certified round, and zero for a skipped one.
	roundValues map[uint64]chain.Hash
	// reports holds the reports that honest members have committed to.
	reports map[chain.Salt]report
	result  *Result
}

// Run executes config until its liveness condition is decided or an invariant is violated. It
// returns an error only for an invalid configuration.
func Run(config Config) (*Result, error) {
	s, err := newSimulation(config)
	if err != nil {
		return nil, err
	}
	s.runEvents()
	s.result.EndedAt = s.now
	s.summarizeNodes()
	return s.result, nil
}

// BuildGenesis returns the genesis of the run of config.
func BuildGenesis(config *Config) (*chain.Genesis, error) {
	committees, err := buildCommittees(config.Committees[:1])
	if err != nil {
		return nil, err
	}
	return newGenesis(config, committees[0]), nil
}

// newGenesis puts the seed in the name, which varies the network ID, and with it every draw of leaders.
func newGenesis(config *Config, committee *chain.Committee) *chain.Genesis {
	return &chain.Genesis{FormatVersion: chain.GenesisFormatVersion, NetworkName: fmt.Sprintf("sim-%d", config.Seed),
		GenesisTimeMs: genesisTime.UnixMilli(), PeriodMs: config.Period.Milliseconds(), EpochRounds: config.EpochRounds,
		MaxClockSkewMs: chain.DefaultMaxClockSkewMs, Committee: committee}
}

func newSimulation(config Config) (*simulation, error) {
	committees, err := buildCommittees(config.Committees)
	if err != nil {
		return nil, err
	}
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], config.Seed)
	s := &simulation{config: config, committees: committees, idCount: len(config.Committees[0].Weights),
		entropy: rand.NewChaCha8(seed), random: rand.New(rand.NewPCG(config.Seed, 1)),
		reports: map[chain.Salt]report{}, result: newResult(),
		heights: map[heightKey]*heightState{}, restarts: map[restartKey]*heightState{}, roundValues: map[uint64]chain.Hash{}}
	s.genesis = newGenesis(&config, committees[0])
	s.published = map[chain.Hash]*publishedRound{s.genesis.Header().Hash(): {tip: s.genesis.Tip()}}
	s.result.Genesis = s.genesis
	s.result.Committees = committees
	s.config.Plan.Colluders = nil
	for _, id := range config.Byzantine {
		s.config.Plan.Colluders = append(s.config.Plan.Colluders, NewMemberKey(id))
	}
	s.readLimits = p2p.GetReadLimits(config.Period, s.idCount, true)
	s.createNodes()
	return s, nil
}

func (s *simulation) createNodes() {
	ids := append(ListNodes(0, s.idCount), s.config.Twins...)
	for index, id := range ids {
		n := &node{id: id, index: index, name: strconv.Itoa(id), keys: fakeKeys{key: NewMemberKey(id), costs: s.config.Costs},
			disk:        disk{log: []*wire.Record{signing.NewInitialRecord(NewMemberKey(id))}},
			isByzantine: slices.Contains(s.config.Byzantine, id) || slices.Contains(s.config.Twins, id),
			wallOffset:  s.drawDuration(2*s.config.MaxClockOffset) - s.config.MaxClockOffset,
			driftPPM:    s.random.Int64N(2*s.config.MaxDriftPPM+1) - s.config.MaxDriftPPM,
			links:       make([]link, len(ids)), mesh: make([]bool, s.idCount),
			bandwidth: bandwidth{mbit: s.config.BandwidthMbit}, abstentionCounts: map[int]int{}}
		if s.config.ClockOffsets != nil {
			n.wallOffset = s.config.ClockOffsets[id]
		}
		if index != id {
			n.name += "'"
			n.twin = s.nodes[id]
			s.nodes[id].twin = n
		}
		s.nodes = append(s.nodes, n)
	}
	for _, n := range s.nodes {
		n.routes = slices.Clone(s.nodes[:s.idCount])
	}
	s.assignTwins()
}

// assignTwins routes each node to one random replica of each twin.
func (s *simulation) assignTwins() {
	for _, n := range s.nodes {
		for _, id := range s.config.Twins {
			if s.random.IntN(2) == 0 {
				n.routes[id] = n.routes[id].twin
			}
		}
	}
}

func (s *simulation) runEvents() {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case *Violation:
			s.result.Violation = value
		default:
			s.result.Violation = &Violation{InvariantRobustness, s.now, fmt.Sprintf("panic: %v\n%s", value, debug.Stack())}
		}
	}()
	s.traceConfig()
	s.openRound(s.genesis.Tip())
	for _, fault := range s.config.Faults {
		s.scheduleFault(fault)
	}
	for _, n := range s.nodes {
		s.schedule(0, func() { s.startNode(n) })
	}
	s.schedule(0, s.waitForStability)
	s.schedule(workWindow, func() { s.checkWork(1) })
	// What Intercept does to the links is unknown, so such a run is checked only after its faults.
	if s.config.Liveness == LivenessDeadlines && s.config.Intercept == nil {
		if first := s.getFirstCommonRound(); first == 1 {
			s.monitorRound(first)
		} else {
			s.schedule(0, func() { s.monitorRound(first) })
		}
	}
	if s.config.Adversary != nil {
		s.config.Adversary.Start(&Control{s: s})
	}
	for limit := eventLimitPerLink * len(s.nodes) * len(s.nodes); !s.isOver; s.result.EventCount++ {
		if s.result.EventCount-s.checkedEventCount > limit {
			s.failf(InvariantBoundedWork, "the run exceeds the limit of %d events in %v", limit, workWindow)
		}
		next := s.queue.removeFirst()
		s.now = next.at
		switch n := s.nodes[next.to]; {
		case next.run != nil:
			next.run()
		case next.message != nil:
			s.receiveMessage(&next)
		case next.at == n.wakeAt:
			n.wakeAt = noWake
			s.runNode(n)
		}
	}
	if s.config.Liveness != LivenessNone && s.config.Intercept == nil {
		s.checkBasesAreCertified()
	}
}

func (s *simulation) schedule(at time.Duration, run func()) {
	s.queue.insertEvent(event{at: max(at, s.now), run: run})
}

// drawDuration returns a uniform duration from 0 to limit.
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	if limit <= 0 {
		return 0
	}
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

// failf ends the run with a violation. runEvents recovers the panic.
func (s *simulation) failf(invariant Invariant, format string, arguments ...any) {
	panic(&Violation{invariant, s.now, fmt.Sprintf(format, arguments...)})
}
