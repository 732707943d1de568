package deploy

import (
	"cmp"
	"embed"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

// batchCount is coprime with RegionCount, so each batch of a rolling restart spans the regions.
const batchCount = 11

//go:embed schedules
var schedules embed.FS

// readSchedule returns the built-in schedule of that name, or else the file at that path.
func readSchedule(name string) ([]byte, error) {
	if name != "short" && name != "full" {
		return os.ReadFile(name)
	}
	own, err := schedules.ReadFile("schedules/" + name + ".toml")
	common, commonErr := schedules.ReadFile("schedules/common.toml")
	return append(own, common...), cmp.Or(err, commonErr)
}

// planSchedule expands the schedule, which is a scenario file with other kinds of fault, for the hosts of options.
func planSchedule(options Options) (*scenario.Plan, error) {
	text, err := readSchedule(options.Schedule)
	if err != nil {
		return nil, err
	}
	dialect := scenario.Dialect{Keys: map[string]scenario.KeySet{}, Adjust: func(s *scenario.Scenario) {
		s.Seed = int64(options.Seed)
		s.Network.Pairs = options.PairCount
		s.Network.Validators = options.countValidators()
		s.Network.StandbyValidators = options.StandbyCount
		s.Network.Gateways = options.GatewayCount
		for _, fault := range s.Faults {
			if fault.Kind == scenario.Rotate && fault.Select != nil && fault.Select.Count != nil {
				*fault.Select.Count = options.StandbyCount
			}
		}
	}}
	for kind, traits := range kinds {
		if traits.keys != (scenario.KeySet{}) {
			dialect.Keys[string(kind)] = traits.keys
		}
	}
	plan, err := dialect.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("schedule %s: %w", options.Schedule, err)
	}
	return plan, nil
}

// addOccurrence adds the faults that o stands for.
func (d *Deployment) addOccurrence(plan *scenario.Plan, o *scenario.Occurrence) {
	// A fault without a duration outlasts the load.
	fault := Fault{Kind: Kind(o.Kind), BeginMs: o.Start.Milliseconds(), EndMs: min(o.End, plan.GetEnd()+time.Hour).Milliseconds(),
		Hosts: o.Nodes, Network: o.Network, Behaviors: o.Behaviors, ClockOffsetMs: o.Min.Milliseconds(),
		IsUnlogged: slices.Contains(plan.ListMarketOccurrences(), o)}
	for index := range d.Hosts {
		if slices.Contains(o.Regions, index%RegionCount) {
			fault.Hosts = append(fault.Hosts, index)
		}
	}
	switch fault.Kind {
	case Crash:
		fault.Kind = map[string]Kind{scenario.DiskKeep: Crash, scenario.DiskWipe: Wipe, scenario.DiskCorrupt: Damage}[o.Disk]
	case NonMember:
		fault.Hosts = []int{plan.Network.Validators}
	case Rotation:
		fault.Hosts = slices.Sorted(slices.Values(plan.Committees[0].Members))
	case scenario.VendorOutage:
		if len(o.Vendors) >= plan.Market.Vendors-1 {
			fault.Kind = TotalOutage
		}
	case scenario.VendorFreeze:
		if len(o.Vendors) == plan.Market.Vendors && o.PairFraction == 1 {
			fault.Kind = TotalFreeze
		}
	case scenario.PriceJump:
		fault.EndMs = fault.BeginMs + o.Duration.Milliseconds()
	case Restart:
		d.addBatches(fault)
		return
	case Upgrade:
		if !d.HasOldRelease {
			return
		}
	}
	d.addScheduledFault(fault)
}

// addBatches spreads restarts of 1 s over the duration of whole.
func (d *Deployment) addBatches(whole Fault) {
	for index := range batchCount {
		beginMs := whole.BeginMs + (whole.EndMs-whole.BeginMs)*int64(index)/batchCount
		hosts := slices.DeleteFunc(slices.Clone(whole.Hosts), func(host int) bool { return host%batchCount != index })
		d.addScheduledFault(Fault{Kind: whole.Kind, BeginMs: beginMs, EndMs: beginMs + 1000, Hosts: hosts})
	}
}

// addScheduledFault gives fault a unique name. It leaves out one for a network that is not deployed.
func (d *Deployment) addScheduledFault(fault Fault) {
	fault.Name = fmt.Sprintf("%s@%g", fault.Kind, float64(fault.BeginMs)/1000)
	for slices.ContainsFunc(d.Faults, func(other Fault) bool { return other.Name == fault.Name }) {
		fault.Name += "+"
	}
	if fault.Network == "" || slices.Contains(d.Networks, fault.Network) {
		d.Faults = append(d.Faults, fault)
	}
}
