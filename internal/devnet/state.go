package devnet

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

const (
	stateFileName      = "devnet.json"
	stateFormatVersion = 1
	maxNodeCount       = 1000

	// Round 1 is sampled once the nodes have started, connected and seen their quotes change.
	// Each validator verifies every key and completes a handshake with every other.
	minStartDelay   = 2500 * time.Millisecond
	startCPUPerPeer = 5 * time.Millisecond
)

// Settings are the flags that a devnet keeps for its whole life.
type Settings struct {
	Validators  int               `json:"validators"`
	Standbys    int               `json:"standbys"`
	Gateways    int               `json:"gateways"`
	Pairs       int               `json:"pairs"`
	Period      tomlfile.Duration `json:"period"`
	EpochRounds uint64            `json:"epoch_rounds"`
}

// state is the content of devnet.json, from which every other file can be generated again.
type state struct {
	FormatVersion   int        `json:"format_version"`
	Settings        Settings   `json:"settings"`
	KeySeed         chain.Salt `json:"key_seed"`
	GenesisTimeMs   int64      `json:"genesis_time_ms"`
	AddressSequence uint64     `json:"address_sequence"`
	// Ports are the market's, followed by the nodes'.
	Ports []int `json:"ports"`
}

// Validate returns an error that names the first invalid flag.
func (s Settings) Validate() error {
	switch period := s.Period.Duration; {
	case s.Validators < chain.MinMembers:
		return fmt.Errorf("--validators is %d, expected at least %d: "+
			"with fewer, one validator holds a third of the weight, so the network tolerates no fault",
			s.Validators, chain.MinMembers)
	case s.Standbys < 0:
		return fmt.Errorf("--standbys is %d, expected 0 or more", s.Standbys)
	case s.Gateways < 0:
		return fmt.Errorf("--gateways is %d, expected 0 or more", s.Gateways)
	case max(s.Validators, s.Standbys, s.Gateways, s.countNodes()) > maxNodeCount:
		return fmt.Errorf("--validators, --standbys and --gateways are %d, %d and %d, expected at most %d in all",
			s.Validators, s.Standbys, s.Gateways, maxNodeCount)
	case s.Pairs < 1 || s.Pairs > chain.MaxPairs:
		return fmt.Errorf("--pairs is %d, expected 1 to %d", s.Pairs, chain.MaxPairs)
	case period.Milliseconds() < chain.MinPeriodMs || period.Milliseconds() > chain.MaxPeriodMs || period%time.Millisecond != 0:
		return fmt.Errorf("--period is %s, expected whole milliseconds from %s to %s",
			period, chain.MinPeriodMs*time.Millisecond, chain.MaxPeriodMs*time.Millisecond)
	case s.EpochRounds < 1 || s.EpochRounds > 1<<32:
		return fmt.Errorf("--epoch-rounds is %d, expected 1 to %d", s.EpochRounds, uint64(1<<32))
	}
	return nil
}

func (s Settings) countNodes() int { return s.Validators + s.Standbys + s.Gateways }

func (s Settings) countPorts() int { return 1 + PortsPerNode*s.countNodes() }

// checkResume fails if a flag that the user gave contradicts the stored settings.
func (s Settings) checkResume(stored Settings, isFlagSet func(name string) bool) error {
	for _, flag := range []struct {
		name          string
		given, stored any
	}{
		{"validators", s.Validators, stored.Validators}, {"standbys", s.Standbys, stored.Standbys},
		{"gateways", s.Gateways, stored.Gateways},
		{"pairs", s.Pairs, stored.Pairs}, {"period", s.Period, stored.Period}, {"epoch-rounds", s.EpochRounds, stored.EpochRounds},
	} {
		if isFlagSet(flag.name) && flag.given != flag.stored {
			return fmt.Errorf("--%s is %v, but the devnet in --dir was created with %v: omit the flag or use another directory",
				flag.name, flag.given, flag.stored)
		}
	}
	return nil
}

// loadState returns the stored state, or a new one without ports.
func loadState(options Options) (*state, error) {
	path, stored := filepath.Join(options.Directory, stateFileName), new(state)
	switch err := jsonfile.Read(path, stored); {
	case errors.Is(err, fs.ErrNotExist):
		return newState(options)
	case err != nil:
		return nil, err
	case stored.FormatVersion != stateFormatVersion:
		return nil, fmt.Errorf("%s: format_version is %d, expected %d", path, stored.FormatVersion, stateFormatVersion)
	case stored.Settings.Validate() != nil || len(stored.Ports) != stored.Settings.countPorts():
		return nil, fmt.Errorf("%s has invalid settings or ports", path)
	}
	return stored, options.Settings.checkResume(stored.Settings, options.IsFlagSet)
}

func newState(options Options) (*state, error) {
	for _, name := range []string{home.GenesisFileName, manifestFileName, marketFileName} {
		if _, err := os.Lstat(filepath.Join(options.Directory, name)); err == nil {
			return nil, fmt.Errorf("--dir %s holds %s but no %s, so it is not a devnet's directory", options.Directory, name, stateFileName)
		}
	}
	settings := options.Settings
	validatorCount := settings.Validators + settings.Standbys
	startDelay := minStartDelay + startCPUPerPeer*time.Duration(validatorCount*validatorCount/runtime.GOMAXPROCS(0))
	created := &state{
		FormatVersion: stateFormatVersion, Settings: settings,
		GenesisTimeMs: time.Now().Add(startDelay - settings.Period.Duration).UnixMilli(),
	}
	_, _ = rand.Read(created.KeySeed[:]) // It never fails.
	return created, nil
}

// reservePorts prefers the stored ports, and otherwise records new ones in s.
func (s *state) reservePorts() (reservation *Reservation, isUnchanged bool, err error) {
	if len(s.Ports) > 0 {
		if reservation, err := reserveSamePorts(s.Ports); err == nil {
			return reservation, true, nil
		}
	}
	if reservation, err = ReservePorts(s.Settings.countPorts()); err != nil {
		return nil, false, err
	}
	// The new records must replace those that the nodes have announced and saved.
	s.Ports, s.AddressSequence = reservation.Ports, uint64(time.Now().UnixMilli())
	return reservation, false, nil
}
