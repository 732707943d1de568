package deploy

import "github.com/pico-markets/oracle/check/verify"

// Kind says what a fault does.
type Kind string

// Kinds that each host injects into itself.
const (
	Pause       Kind = "pause"        // SIGSTOP, then SIGCONT.
	Crash       Kind = "crash"        // SIGKILL, then a start.
	Restart     Kind = "restart"      // SIGTERM, then a start.
	Wipe        Kind = "wipe"         // A crash that deletes the data directory.
	Damage      Kind = "damage"       // A crash that corrupts every file of the data directory.
	Byzantine   Kind = "byzantine"    // A member runs every Byzantine behavior.
	Outsider    Kind = "outsider"     // A standby does.
	ClockAhead  Kind = "clock_ahead"  // The machine's clock is ClockStepMs ahead.
	ClockBehind Kind = "clock_behind" // It is ClockStepMs behind.
	FullDisk    Kind = "full_disk"    // A file takes all free space.
	Rotation    Kind = "rotation"     // Members approve that the standbys replace the departing ones.
	Probe       Kind = "probe"        // The host tests promises that need access to the machine.

	SlowSubscriber Kind = "slow_subscriber" // A subscriber stops reading.
	Overload       Kind = "overload"        // A client exceeds the connection and rate limits.
	TrustProbe     Kind = "trust_probe"     // A node of another network dials, and a client is offered a round of retired keys.
)

// Kinds that the market file injects.
const (
	VendorFreeze Kind = "vendor_freeze"
	VendorOutage Kind = "vendor_outage"
	PriceJump    Kind = "price_jump"
)

// Kinds that whoever controls the machines must inject and log.
const (
	PowerLoss       Kind = "power_loss"
	Replacement     Kind = "replacement"
	SlowDisk        Kind = "slow_disk"
	SlowLink        Kind = "slow_link"
	PacketLoss      Kind = "packet_loss"
	Reordering      Kind = "reordering"
	Duplication     Kind = "duplication"
	Partition       Kind = "partition"
	OneWayPartition Kind = "one_way_partition"
)

// ClockStepMs is the size of a clock step.
const ClockStepMs = 15_000

// effects lacks the kinds that excuse nothing.
var effects = map[Kind]verify.Effect{
	Pause: verify.Down, Crash: verify.Down, Restart: verify.Down, PowerLoss: verify.Down,
	Wipe: verify.Wiped, Damage: verify.Wiped, Replacement: verify.Wiped,
	Byzantine: verify.Byzantine, Outsider: verify.Byzantine,
	ClockAhead: verify.Clock, ClockBehind: verify.Clock,
	FullDisk: verify.Degraded, SlowDisk: verify.Degraded, SlowLink: verify.Degraded, OneWayPartition: verify.Degraded,
	Partition: verify.Partition, VendorOutage: verify.NoSources,
}

// Fault is one scheduled fault. Its times count from the genesis time.
type Fault struct {
	Name    string `json:"name"`
	Kind    Kind   `json:"kind"`
	BeginMs int64  `json:"begin_ms"`
	EndMs   int64  `json:"end_ms"`
	// Hosts holds indexes of Deployment.Hosts.
	Hosts []int `json:"hosts"`
}

// GetClockOffsetMs returns what a fault of this kind adds to its hosts' clocks.
func (k Kind) GetClockOffsetMs() int64 {
	return map[Kind]int64{ClockAhead: ClockStepMs, ClockBehind: -ClockStepMs}[k]
}
