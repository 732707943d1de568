package chain

import (
	"errors"
	"fmt"
	"time"
)

// Limits and defaults of the genesis parameters.
const (
	MinPeriodMs           = 100
	MaxPeriodMs           = 24 * 60 * 60 * 1000
	DefaultMaxClockSkewMs = 15_000
	maxEpochRounds        = 1 << 32
	// As seconds this range is the years 2001 to 2286, and as milliseconds it is in 1970.
	minUnixSeconds, maxUnixSeconds = 1e9, 1e10

	maxGenesisTimeMs = 1 << 48
	// MaxRound keeps the sample time of every round within int64 milliseconds.
	MaxRound = 1 << 36
	// activationDelayRounds is the least distance from an approval to the epoch's last round.
	activationDelayRounds = 2

	// MinDeadline is the least time that a round has from its sample time to its publication.
	MinDeadline = 5 * time.Second
	// maxWindowSize rounds cover MinDeadline at a period of 500 ms.
	maxWindowSize = 10
)

// Genesis is the root of trust of one network. Its hash is the network ID.
type Genesis struct {
	FormatVersion  uint16     `json:"format_version"`
	NetworkName    string     `json:"network_name"`
	GenesisTimeMs  int64      `json:"genesis_time_ms"`
	PeriodMs       int64      `json:"period_ms"`
	EpochRounds    uint64     `json:"epoch_rounds"`
	MaxClockSkewMs int64      `json:"max_clock_skew_ms"`
	Committee      *Committee `json:"committee"`
	// Addresses bootstrap the mesh. They are self-signed and outside the network ID.
	Addresses []AddressRecord `json:"addresses,omitempty"`
}

// ParseGenesis decodes a genesis file and checks its parameters, keys and addresses.
func ParseGenesis(data []byte) (*Genesis, error) {
	genesis := new(Genesis)
	if err := UnmarshalStrict(data, genesis); err != nil {
		return nil, err
	}
	if genesis.GenesisTimeMs >= minUnixSeconds && genesis.GenesisTimeMs < maxUnixSeconds {
		return nil, fmt.Errorf("genesis_time_ms is %d, which looks like Unix seconds, expected milliseconds", genesis.GenesisTimeMs)
	}
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	return genesis, nil
}

// Validate checks the parameters, the proofs of possession and the address signatures.
func (g *Genesis) Validate() error {
	switch {
	case g.FormatVersion != GenesisFormatVersion:
		return fmt.Errorf("format_version is %d, expected %d", g.FormatVersion, GenesisFormatVersion)
	case CheckName(g.NetworkName) != nil:
		return fmt.Errorf("network_%w", CheckName(g.NetworkName))
	case g.GenesisTimeMs <= 0 || g.GenesisTimeMs > maxGenesisTimeMs:
		return fmt.Errorf("genesis_time_ms is %d, expected positive Unix milliseconds", g.GenesisTimeMs)
	case g.PeriodMs < MinPeriodMs || g.PeriodMs > MaxPeriodMs:
		return fmt.Errorf("period_ms is %d, expected %d to %d", g.PeriodMs, MinPeriodMs, MaxPeriodMs)
	case g.EpochRounds == 0 || g.EpochRounds > maxEpochRounds:
		return fmt.Errorf("epoch_rounds is %d, expected 1 to %d", g.EpochRounds, uint64(maxEpochRounds))
	case g.MaxClockSkewMs < 0 || g.MaxClockSkewMs > MaxPeriodMs:
		return fmt.Errorf("max_clock_skew_ms is %d, expected 0 to %d", g.MaxClockSkewMs, MaxPeriodMs)
	case g.Committee == nil:
		return errors.New("committee is missing")
	case !g.Committee.PreviousHash.IsZero():
		return fmt.Errorf("committee.previous_hash is %s, expected zeros at genesis", g.Committee.PreviousHash)
	case len(g.Committee.FormerPairs) != 0:
		return fmt.Errorf("committee.former_pairs has %d entries, expected none at genesis", len(g.Committee.FormerPairs))
	}
	for index := range g.Addresses {
		if err := g.Addresses[index].Verify(); err != nil {
			return fmt.Errorf("addresses[%d]: %w", index, err)
		}
	}
	return g.Committee.VerifyKeys()
}

// NetworkID hashes the parameters and the first committee.
func (g *Genesis) NetworkID() Hash {
	return newMessage(GenesisFormatVersion, "genesis").text(g.NetworkName).int64(g.GenesisTimeMs).int64(g.PeriodMs).
		uint64(g.EpochRounds).int64(g.MaxClockSkewMs).fixed(g.Committee.hash[:]).hash()
}

// Header returns the header of height 0, the parent of the first round.
func (g *Genesis) Header() *Header {
	return &Header{FormatVersion: GenesisFormatVersion, NetworkID: g.NetworkID(), NextCommitteeHash: g.Committee.hash}
}

// Period returns the interval between rounds.
func (g *Genesis) Period() time.Duration { return time.Duration(g.PeriodMs) * time.Millisecond }

// Deadline returns the time that a round has from its sample time to its publication.
func (g *Genesis) Deadline() time.Duration { return max(g.Period(), MinDeadline) }

// WindowSize returns how many rounds can be in progress at once. It is 1 from a period of MinDeadline on.
func (g *Genesis) WindowSize() int {
	return int(min((g.Deadline()+g.Period()-1)/g.Period(), maxWindowSize))
}

// SampleTimeMs returns the scheduled end of round, in Unix milliseconds.
func (g *Genesis) SampleTimeMs(round uint64) int64 { return g.GenesisTimeMs + int64(round)*g.PeriodMs }

// RoundAt returns the newest round whose sample time is at most timeMs, or 0.
func (g *Genesis) RoundAt(timeMs int64) uint64 {
	return uint64(max(0, timeMs-g.GenesisTimeMs) / g.PeriodMs)
}

// IsStale reports whether timestampMs is older at nowMs than two periods plus the tolerated skew.
func (g *Genesis) IsStale(timestampMs, nowMs int64) bool {
	return nowMs-timestampMs > 2*g.PeriodMs+g.MaxClockSkewMs
}

// ActivationRound returns the first round of a committee that a quorum approves in round: the
// round after the first epoch boundary that is at least 2 rounds away.
func (g *Genesis) ActivationRound(round uint64) uint64 {
	epochCount := (round + activationDelayRounds + g.EpochRounds - 1) / g.EpochRounds
	return epochCount*g.EpochRounds + 1
}

// CheckApproval returns why a member of current must not approve document in round, or nil.
func (g *Genesis) CheckApproval(document, current *Committee, round uint64) error {
	if err := current.CheckSuccessor(document); err != nil {
		return err
	}
	return g.CheckExpiry(document, round)
}

// CheckExpiry returns an error if document, approved in round, would activate after its expiry_round.
func (g *Genesis) CheckExpiry(document *Committee, round uint64) error {
	if activationRound := g.ActivationRound(round); activationRound > document.ExpiryRound {
		return fmt.Errorf("document has expired: expiry_round is %d, the earliest activation is in round %d", document.ExpiryRound,
			activationRound)
	}
	return nil
}
