package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// One honest clock is fast, and the faulty members announce to all but the late freezers. The other members then follow
// that one to the slow path before their own grace interval ends, and a leader among them counts its collection from there.
func TestEarlySlowPathCannotFailAnHonestLeader(t *testing.T) {
	t.Parallel()
	const fastMember = lateFreezerCount
	for seed, offset := range []time.Duration{50 * time.Millisecond, 120 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			t.Parallel()
			config, s := newLateFreezeAttack()
			config.Seed += uint64(seed)
			config.Rounds = 8
			config.MaxClockOffset = offset
			config.ClockOffsets = make([]time.Duration, len(config.Committees[0].Weights))
			config.ClockOffsets[fastMember] = offset

			failLeaderlessViews := s.observeMessage
			var announcedHeight uint64
			s.observeMessage = func(from int, message *wire.Message) {
				failLeaderlessViews(from, message)
				if message.GetFrozen() != nil && message.Height > announcedHeight {
					announcedHeight = message.Height
					s.announceToEarlyFreezers(message.Height)
				}
			}
			require.Zero(t, runAttack(t, config).Peaks[sim.PeakFailedHonestViews])
		})
	}
}

func (s *script) announceToEarlyFreezers(height uint64) {
	honest := s.listHonestNodes()
	announcement := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: chain.NewBitmap(len(honest) + len(s.faulty))}
	if wire.IsSealHeight(height) {
		announcement.Fingerprints = make([]byte, 8)
	}
	for _, node := range s.faulty {
		for _, recipient := range honest[lateFreezerCount:] {
			s.Send(node, recipient, &wire.Message{Height: height, Body: &wire.Message_Frozen{Frozen: announcement}})
		}
	}
}
