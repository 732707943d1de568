package store

import (
	"encoding/json"
	"path/filepath"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const earlyArrivalName = "early-arrival"

// arrival bounds the true sample time of a round, and of all earlier ones, whatever their timestamps.
type arrival struct {
	RoundHash chain.Hash `json:"round_hash"`
	// At has a monotonic reading, which ignores steps of the wall clock, unless it is from the file.
	At time.Time `json:"at"`
}

// GetTimeSinceArrival returns a lower bound of the age of every stored round.
func (s *Store) GetTimeSinceArrival() time.Duration { return s.options.Now().Sub(s.arrival.Load().At) }

// recordArrival precedes the append of header's round. Only a round that is dated in the future needs a file:
// any other's timestamp shows its age after a restart.
func (s *Store) recordArrival(header *chain.Header) (*arrival, error) {
	genesis := s.options.Genesis
	recorded := &arrival{header.Hash(), s.options.Now()}
	if header.Round == 0 || genesis.SampleTimeMs(header.Round)-recorded.At.UnixMilli() <= genesis.MaxHonestLeadMs() {
		return recorded, nil
	}
	payload, err := json.Marshal(recorded)
	if err != nil {
		return nil, err
	}
	return recorded, s.files.writeSyncedFile(filepath.Join(s.directory, earlyArrivalName), payload)
}

func (s *Store) loadArrival() error {
	latest := s.LatestHeader()
	loaded, err := readFile(s, filepath.Join(s.directory, earlyArrivalName), decodeJSON[arrival])
	if isLost(err) || err == nil && loaded.RoundHash != latest.Hash() {
		loaded, err = s.recordArrival(latest)
	}
	s.arrival.Store(loaded)
	return err
}
