// Package scenario parses scenario files and expands them into a deterministic plan.
package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/topology"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

const (
	maxRounds     = 1_000_000
	maxGateways   = 1024
	zipfTopWeight = 1_000_000
)

// Scenario is the content of a scenario file.
type Scenario struct {
	Seed    int64   `toml:"seed"`
	Rounds  int     `toml:"rounds"`
	Network Network `toml:"network"`
	Market  Market  `toml:"market"`
	Load    Load    `toml:"load"`
	Faults  []Fault `toml:"fault"`
	// Expect and ExpectMin bound report fields from above and from below. Parse flattens nested
	// tables, so each key is a dotted path and each value a float64.
	Expect    map[string]any `toml:"expect"`
	ExpectMin map[string]any `toml:"expect_min"`

	topology *topology.Topology
}

// Network describes the cluster.
type Network struct {
	Validators        int               `toml:"validators"`
	StandbyValidators int               `toml:"standby_validators"`
	Gateways          int               `toml:"gateways"`
	Pairs             int               `toml:"pairs"`
	Period            tomlfile.Duration `toml:"period"`
	// Deadline is the time from a sample time until every healthy node must serve the round. It defaults to Period.
	Deadline    tomlfile.Duration `toml:"deadline"`
	EpochRounds int               `toml:"epoch_rounds"`
	// Weights is "equal", "zipf:S", or one integer per validator.
	Weights       any     `toml:"weights"`
	Topology      string  `toml:"topology"`
	BandwidthMbit float64 `toml:"bandwidth_mbit"`
	LossPercent   float64 `toml:"loss_percent"`
}

// GetDeadline returns Deadline, or its default.
func (n *Network) GetDeadline() time.Duration { return cmp.Or(n.Deadline.Duration, n.Period.Duration) }

// Load describes the clients.
type Load struct {
	Subscribers     int     `toml:"subscribers"`
	SlowSubscribers int     `toml:"slow_subscribers"`
	ReadsPerSecond  float64 `toml:"reads_per_second"`
	PairZipf        float64 `toml:"pair_zipf"`
	Accounts        int     `toml:"accounts"`
}

// Dialect adapts scenario files to another injector than the lab.
type Dialect struct {
	// Keys holds the kinds of fault that the injector knows, besides the market's.
	Keys map[string]KeySet
	// Adjust, if not nil, changes the decoded file before it is validated.
	Adjust func(*Scenario)
}

// Parse decodes and validates a scenario file of the lab, and expands it into its plan.
func Parse(text []byte) (*Plan, error) {
	plan, err := Dialect{Keys: keysByKind}.Parse(text)
	if err != nil {
		return nil, err
	}
	return plan, plan.validateUpgrade()
}

// Parse decodes and validates a scenario file, and expands it into its plan.
func (d Dialect) Parse(text []byte) (*Plan, error) {
	s := Scenario{
		Network: Network{Validators: 120, Gateways: 1, Pairs: 400, Period: tomlfile.Duration{Duration: 30 * time.Second},
			EpochRounds: 120, Weights: "equal", Topology: topology.LAN.Name},
		Market: newDefaultMarket(),
		Load:   Load{Subscribers: 1, PairZipf: 1.1},
	}
	// A second, untyped decoding tells an absent fault key from one that is set to zero.
	var untyped map[string]any
	if err := tomlfile.Decode(text, &s); err != nil {
		return nil, err
	}
	if err := tomlfile.Decode(text, &untyped); err != nil {
		return nil, err
	}
	if d.Adjust != nil {
		d.Adjust(&s)
	}
	if err := s.validate(); err != nil {
		return nil, err
	}
	faultTables, isList := untyped["fault"].([]any)
	if !isList && untyped["fault"] != nil {
		return nil, errors.New("fault is a table, expected a list of [[fault]] tables")
	}
	for index, table := range faultTables {
		keys, _ := table.(map[string]any)
		if err := s.Faults[index].applyDefaultsAndValidate(&s, keys, d.Keys); err != nil {
			return nil, fmt.Errorf("fault[%d]: %w", index, err)
		}
	}
	return newPlan(&s, string(text))
}

func (s *Scenario) validate() (err error) {
	n, l := &s.Network, &s.Load
	if s.Expect, err = flattenBounds("expect", "", s.Expect); err != nil {
		return err
	}
	if s.ExpectMin, err = flattenBounds("expect_min", "", s.ExpectMin); err != nil {
		return err
	}
	if s.topology, err = topology.Find(n.Topology); err != nil {
		return fmt.Errorf("network.topology: %w", err)
	}
	if deadline, limit := n.GetDeadline(), max(n.Period.Duration, chain.MinDeadline); deadline < n.Period.Duration || deadline > limit {
		return fmt.Errorf("network.deadline is %s, expected %s to %s", deadline, n.Period.Duration, limit)
	}
	if period := n.Period.Duration; period%time.Millisecond != 0 || period.Milliseconds() < chain.MinPeriodMs || period > time.Hour {
		return fmt.Errorf("network.period is %s, expected whole milliseconds from %dms to 1h", period, chain.MinPeriodMs)
	}
	return errors.Join(
		tomlfile.CheckRange("rounds", s.Rounds, 1, maxRounds),
		tomlfile.CheckRange("network.validators", n.Validators, chain.MinMembers, chain.MaxMembers),
		tomlfile.CheckRange("network.standby_validators", n.StandbyValidators, 0, chain.MaxMembers),
		tomlfile.CheckRange("network.gateways", n.Gateways, 0, maxGateways),
		tomlfile.CheckRange("network.pairs", n.Pairs, 1, chain.MaxPairs),
		tomlfile.CheckRange("network.epoch_rounds", n.EpochRounds, 1, maxRounds),
		tomlfile.CheckRange("network.loss_percent", n.LossPercent, 0, 50),
		tomlfile.CheckRange("network.bandwidth_mbit", n.BandwidthMbit, 0, 1e6),
		tomlfile.CheckRange("load.subscribers", l.Subscribers, 0, 100_000),
		tomlfile.CheckRange("load.slow_subscribers", l.SlowSubscribers, 0, 100_000),
		tomlfile.CheckRange("load.reads_per_second", l.ReadsPerSecond, 0, 1e6),
		tomlfile.CheckRange("load.pair_zipf", l.PairZipf, 0, 100),
		tomlfile.CheckRange("load.accounts", l.Accounts, 0, 100_000_000),
	)
}

func checkChoice(key, value string, choices ...string) error {
	for _, choice := range choices {
		if value == choice {
			return nil
		}
	}
	return fmt.Errorf("%s is %.40q, expected one of %s", key, value, strings.Join(choices, ", "))
}

func flattenBounds(section, prefix string, table map[string]any) (map[string]any, error) {
	bounds := map[string]any{}
	for key, value := range table {
		switch value := value.(type) {
		case int64:
			bounds[prefix+key] = float64(value)
		case float64:
			bounds[prefix+key] = value
		case map[string]any:
			nested, err := flattenBounds(section, prefix+key+".", value)
			if err != nil {
				return nil, err
			}
			for path, bound := range nested {
				bounds[path] = bound
			}
		default:
			return nil, fmt.Errorf("%s.%q is %.40v, expected a number", section, prefix+key, value)
		}
	}
	return bounds, nil
}

// resolveWeights returns one weight per validator. A standby without a listed weight has 0.
func (n *Network) resolveWeights() ([]uint64, error) {
	weights := make([]uint64, n.Validators+n.StandbyValidators)
	if list, ok := n.Weights.([]any); ok {
		if len(list) != len(weights) {
			return nil,
				fmt.Errorf("network.weights has %d entries, expected %d: one per validator, standbys included", len(list), len(weights))
		}
		for id, entry := range list {
			weight, _ := entry.(int64)
			if weight < 1 || weight > chain.MaxTotalWeight {
				return nil, fmt.Errorf("network.weights[%d] is %v, expected an integer from 1 to %d", id, entry, chain.MaxTotalWeight)
			}
			weights[id] = uint64(weight)
		}
		return weights, nil
	}
	name, _ := n.Weights.(string)
	exponentText, isZipf := strings.CutPrefix(name, "zipf:")
	exponent, err := strconv.ParseFloat(exponentText, 64)
	if isValidZipf := isZipf && err == nil && exponent >= 0; name != "equal" && !isValidZipf {
		return nil, fmt.Errorf(`network.weights is %.40v, expected "equal", "zipf:S" with S >= 0, or a list of integers`, n.Weights)
	}
	for id := range n.Validators {
		weights[id] = 1
		if isZipf {
			weights[id] = max(1, uint64(zipfTopWeight/math.Pow(float64(id+1), exponent)))
		}
	}
	return weights, nil
}
