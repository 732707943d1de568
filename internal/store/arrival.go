package store

import (
	"time"

	"github.com/pico-markets/oracle/chain"
)

// arrival bounds the true sample time of a round, and of all earlier ones, whatever their timestamps.
type arrival struct {
	RoundHash chain.Hash `json:"round_hash"`
	// At has a monotonic reading, which ignores steps of the wall clock, unless it is from the manifest.
	At time.Time `json:"at"`
}

// GetTimeSinceArrival returns a lower bound of the age of every stored round.
func (s *Store) GetTimeSinceArrival() time.Duration { return s.options.Now().Sub(s.arrival.Load().At) }

// recordArrival returns the arrival of header's round, and must precede its append. Only the arrival of a round that is dated in the
// future enters the manifest: the timestamp of any other round shows its age after a restart.
func (s *Store) recordArrival(header *chain.Header) (*arrival, error) {
	genesis := s.options.Genesis
	recorded := &arrival{header.Hash(), s.options.Now()}
	if header.Round == 0 || genesis.SampleTimeMs(header.Round)-recorded.At.UnixMilli() <= genesis.MaxHonestLeadMs() {
		return recorded, nil
	}
	return recorded, s.updateManifest(func(m *manifest) { m.EarlyArrival = recorded })
}

func (s *Store) loadArrival() (err error) {
	latest, loaded := s.LatestHeader(), s.getManifest().EarlyArrival
	if loaded == nil || loaded.RoundHash != latest.Hash() {
		loaded, err = s.recordArrival(latest)
	}
	s.arrival.Store(loaded)
	return err
}
