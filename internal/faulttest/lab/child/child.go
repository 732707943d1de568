// Package child runs one production node with the lab's hooks. A child derives its own share of the
// fault schedule from the scenario and the clock, so the schedule also applies after a restart.
package child

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/link"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/gateway"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/node"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

// Names inside the directory that holds the homes.
const (
	ConfigFileName = "lab.json"
	// TraceDirectoryName holds one history per process.
	TraceDirectoryName = "traces"
	// TriggerFileName has a line for each `after` fault that a node has reached.
	TriggerFileName = "triggers.log"
)

// Config is what every child of a run needs besides its home.
type Config struct {
	Scenario       string `json:"scenario"`
	HasRealNetwork bool   `json:"has_real_network"`
	// Keys and APIURLs are indexed by node ID.
	Keys    []chain.MemberKey `json:"keys"`
	APIURLs []string          `json:"api_urls"`
}

type child struct {
	Config
	id          int
	directory   string
	plan        *scenario.Plan
	home        *home.Home
	genesisTime time.Time
	nodeIDs     map[chain.MemberKey]int
	trace       *history.Writer
	emulator    *link.Emulator
	counters    counters
	// skews and attacks are the clock_skew and byzantine occurrences that select this node.
	skews, attacks []*scenario.Occurrence
}

// Run runs node id of the run that homeDirectory belongs to, until ctx ends.
func Run(ctx context.Context, homeDirectory string, id int) (err error) {
	c := &child{id: id, nodeIDs: map[chain.MemberKey]int{}}
	if c.home, err = home.Load(homeDirectory); err != nil {
		return err
	}
	c.directory, c.genesisTime = filepath.Dir(c.home.Directory), time.UnixMilli(c.home.Genesis.GenesisTimeMs)
	if err := jsonfile.Read(filepath.Join(c.directory, ConfigFileName), &c.Config); err != nil {
		return err
	}
	if c.plan, err = scenario.Parse([]byte(c.Scenario)); err != nil {
		return err
	}
	if id < 0 || id >= c.plan.NodeCount() {
		return fmt.Errorf("node ID is %d, expected 0 to %d", id, c.plan.NodeCount()-1)
	}
	c.counters.roundTripsMs = make([]float64, len(c.plan.ListRegions()))
	for peer, key := range c.Keys {
		c.nodeIDs[key] = peer
	}
	c.skews, c.attacks = c.listOwnOccurrences(scenario.ClockSkew), c.listOwnOccurrences(scenario.Byzantine)
	c.emulator = link.NewEmulator(link.Config{Plan: c.plan, Node: id, GenesisTime: c.genesisTime, HasRealNetwork: c.HasRealNetwork,
		CountEffect: func(o *scenario.Occurrence) { c.countEffect(o, "") }})
	traceName := fmt.Sprintf("%05d-%d.jsonl", id, time.Now().UnixNano())
	if c.trace, err = history.OpenWriter(filepath.Join(c.directory, TraceDirectoryName, traceName)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.trace.Close()) }()
	defer c.flushEffects()
	go c.recordUsage(ctx)
	if c.plan.IsGateway(id) {
		return c.runGateway(ctx)
	}
	return c.runValidator(ctx)
}

func (c *child) listOwnOccurrences(kinds ...string) []*scenario.Occurrence {
	return slices.DeleteFunc(c.plan.FilterOccurrences(kinds...), func(o *scenario.Occurrence) bool { return !o.Selects(c.id) })
}

func (c *child) getElapsed() time.Duration { return time.Since(c.genesisTime) }

// readWallClock returns the node's skewed clock.
func (c *child) readWallClock() time.Time {
	now := time.Now()
	at := now.Sub(c.genesisTime)
	for _, o := range c.skews {
		if o.IsActive(at) {
			c.countEffect(o, "")
		}
	}
	return now.Round(0).Add(scenario.SumClockOffsets(c.skews, c.id, at))
}

func (c *child) runValidator(ctx context.Context) error {
	options := node.Options{Now: c.readWallClock, NewMachine: c.newMachine, WrapHandler: c.wrapHandler}
	isEmulated := c.emulator.IsNeeded()
	options.WrapConn = func(conn net.Conn, key chain.MemberKey) net.Conn {
		if peer, isKnown := c.nodeIDs[key]; isKnown && isEmulated {
			conn = c.emulator.Wrap(conn, peer)
		}
		return &countingConn{conn, &c.counters.sentBytes}
	}
	if isEmulated {
		options.Dial = func(ctx context.Context, key chain.MemberKey, address string) (net.Conn, error) {
			return c.emulator.Dial(ctx, c.nodeIDs[key], address)
		}
	}
	return node.Run(ctx, c.home, options)
}

func (c *child) runGateway(ctx context.Context) error {
	options := gateway.Options{Now: c.readWallClock, WrapHandler: c.wrapHandler}
	if c.emulator.IsNeeded() {
		options.Dial = func(ctx context.Context, _, address string) (net.Conn, error) {
			peer := slices.Index(c.APIURLs, (&url.URL{Scheme: "http", Host: address}).String())
			if peer < 0 {
				return nil, fmt.Errorf("upstream %s is not a node of the scenario", address)
			}
			conn, err := c.emulator.Dial(ctx, peer, address)
			if err != nil {
				return nil, err
			}
			return c.emulator.Relay(conn, peer)
		}
	}
	return gateway.Run(ctx, c.home, options)
}
