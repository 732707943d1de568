package deploy

import (
	"slices"

	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

// Kind says what a fault does.
type Kind string

// Kinds that each host injects into itself.
const (
	Pause        Kind = scenario.Pause     // SIGSTOP, then SIGCONT.
	Starvation   Kind = "starvation"       // The node runs only briefly, between short pauses.
	Crash        Kind = scenario.Crash     // SIGKILL, then a start.
	Restart      Kind = "restart"          // SIGTERM, then a start.
	Upgrade      Kind = "upgrade"          // A restart from the old release into the new one.
	Wipe         Kind = "wipe"             // A crash that deletes the data directory.
	Damage       Kind = "damage"           // A crash that corrupts every file of the data directory.
	Byzantine    Kind = scenario.Byzantine // A member runs Byzantine behaviors.
	NonMember    Kind = "outsider"         // A standby does.
	DuplicateKey Kind = "duplicate_key"    // A second process runs a copy of the home.
	ClockStep    Kind = scenario.ClockSkew // The machine's clock is wrong.
	FullDisk     Kind = "full_disk"        // A file takes all free space.
	Rotation     Kind = scenario.Rotate    // Members approve that the standbys replace the departing ones.
	Probe        Kind = "probe"            // The host tests promises that need access to the machine.

	SlowSubscriber Kind = "slow_subscriber" // A subscriber stops reading.
	Overload       Kind = "overload"        // A client exceeds the connection and rate limits.
	TrustProbe     Kind = "trust_probe"     // A node of another network dials, and a client is offered a round of retired keys.
)

// Kinds of the market's faults that leave no validator two live vendors. Its other faults are tolerated.
const (
	TotalOutage Kind = "total_outage" // At most one vendor answers.
	TotalFreeze Kind = "total_freeze" // Every vendor freezes every pair.
)

type traits struct {
	// keys are those of the kind in a schedule. Without any, a schedule cannot name it, unless it is the market's.
	keys   scenario.KeySet
	effect verify.Effect
	// affectsClients marks a fault that can delay or drop a recorder's requests to healthy nodes.
	affectsClients bool
}

var (
	selectorKeys = scenario.KeySet{Required: "select", Optional: "network"}
	regionKeys   = scenario.KeySet{Required: "regions"}
)

var kinds = map[Kind]traits{
	Pause:          {keys: selectorKeys, effect: verify.Down},
	Starvation:     {keys: selectorKeys, effect: verify.Degraded},
	Crash:          {keys: scenario.KeySet{Required: "select", Optional: "network disk"}, effect: verify.Down},
	Restart:        {keys: regionKeys, effect: verify.Down},
	Upgrade:        {keys: regionKeys, effect: verify.Down},
	Wipe:           {effect: verify.Wiped},
	Damage:         {effect: verify.Wiped},
	Byzantine:      {keys: scenario.KeySet{Required: "select behaviors", Optional: "network"}, effect: verify.Byzantine},
	NonMember:      {keys: scenario.KeySet{Required: "behaviors"}, effect: verify.Byzantine},
	DuplicateKey:   {keys: selectorKeys, effect: verify.Byzantine},
	ClockStep:      {keys: scenario.KeySet{Required: "select min max"}, effect: verify.Clock},
	FullDisk:       {keys: scenario.KeySet{Required: "select"}, effect: verify.Degraded},
	Rotation:       {keys: scenario.KeySet{Required: "select"}},
	Probe:          {keys: selectorKeys},
	SlowSubscriber: {keys: selectorKeys},
	Overload:       {keys: selectorKeys, affectsClients: true},
	TrustProbe:     {keys: selectorKeys},

	TotalOutage: {effect: verify.NoSources},
	TotalFreeze: {effect: verify.NoSources},

	// Whoever controls the machines must inject and log these.
	"power_loss":        {keys: regionKeys, effect: verify.Down},
	"replacement":       {keys: scenario.KeySet{Required: "select"}, effect: verify.Wiped},
	"slow_disk":         {keys: regionKeys, effect: verify.Degraded},
	"slow_link":         {keys: regionKeys, effect: verify.Degraded, affectsClients: true},
	"packet_loss":       {keys: regionKeys, affectsClients: true},
	"reordering":        {keys: regionKeys},
	"duplication":       {keys: regionKeys},
	"partition":         {keys: regionKeys, effect: verify.Partition, affectsClients: true},
	"one_way_partition": {keys: regionKeys, effect: verify.Degraded, affectsClients: true},
}

// Fault is one scheduled fault. Its times count from the genesis time.
type Fault struct {
	Name    string `json:"name"`
	Kind    Kind   `json:"kind"`
	BeginMs int64  `json:"begin_ms"`
	EndMs   int64  `json:"end_ms"`
	// Hosts holds indexes of Deployment.Hosts.
	Hosts []int `json:"hosts"`
	// Network, if set, restricts the fault to the nodes of that network.
	Network       string   `json:"network,omitzero"`
	Behaviors     []string `json:"behaviors,omitzero"`
	ClockOffsetMs int64    `json:"clock_offset_ms,omitzero"`
	// IsUnlogged marks a fault that no injector logs, because it takes effect exactly on schedule.
	IsUnlogged bool `json:"is_unlogged,omitzero"`
}

// AppliesTo reports whether the fault hits the nodes of network.
func (f *Fault) AppliesTo(network string) bool { return f.Network == "" || f.Network == network }

// OverlapsWipe reports whether some host loses its data directory during fault.
func (d *Deployment) OverlapsWipe(fault Fault) bool {
	return slices.ContainsFunc(d.Faults, func(other Fault) bool {
		return other.Kind == Wipe && other.BeginMs <= fault.EndMs && fault.BeginMs <= other.EndMs
	})
}
