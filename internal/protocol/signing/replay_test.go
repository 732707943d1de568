package signing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// logTwoPublicationsUntilPowerLoss returns the log after a step that publishes both rounds of c, with votes for the second one.
// The power fails after Writes.Preceding, so neither round is stored.
func logTwoPublicationsUntilPowerLoss(t *testing.T, c windowChain, isFrozenAsDraft bool) []*wire.Record {
	m, first, second := openTwoSlots(t, c)
	finalizeSeal(first)
	finalizeSeal(second)
	firstPrice, price := m.EnterPriceHeight(first, m), m.EnterPriceHeight(second, m)
	require.True(t, firstPrice.Freeze(firstPrice.Pool.Members))
	if isFrozenAsDraft {
		require.True(t, price.Freeze(price.Pool.Members))
	}
	m.syncLog()

	m.SetTip(c.tips[1], nil)
	require.Equal(t, !isFrozenAsDraft, price.Freeze(price.Pool.Members))
	hash := price.Pool.Complete(price.Agreement.Frozen()).Hash
	require.True(t, price.Agreement.Notarize(hash))
	price.Agreement.ReceiveCertificate(1, newFreeCertificate(chain.Notarize, 0, hash))
	price.Agreement.Advance()
	require.True(t, price.Agreement.HasVoted(0, chain.Finalize))
	m.SetTip(c.tips[2], nil)
	return slices.Concat(m.disk, m.TakeWrites().Preceding)
}

func TestVotesOnAParentThatWasNotStoredKeepTheirBallot(t *testing.T) {
	for _, isFrozenAsDraft := range []bool{false, true} {
		t.Run(fmt.Sprint("draft=", isFrozenAsDraft), func(t *testing.T) {
			c := newWindowChain(time.Second, 4).extend(0, false).extend(0, false)
			m := c.startMember(0, 2, logTwoPublicationsUntilPowerLoss(t, c, isFrozenAsDraft))
			first, second := m.slots[0], m.openSlot()
			m.EnterPriceHeight(first, m)
			price := m.EnterPriceHeight(second, m)
			require.False(t, m.NeedsDataLossAcceptance(), "the log is intact")

			m.SetTip(c.tips[1], nil)
			require.True(t, price.Agreement.HasVoted(0, chain.Finalize))
			require.Len(t, price.listBallots(), 1, "the finalize vote is resent, so a restart needs its ballot")
		})
	}
}

func TestPriceHeightSignsNothingUntilItsLogIsReplayed(t *testing.T) {
	c := newWindowChain(time.Second, 4).extend(0, false).extend(0, false)
	m := c.startMember(0, 0, logTwoPublicationsUntilPowerLoss(t, c, true))
	m.log.inheritedReservation = 0
	first, second := m.slots[0], m.openSlot()
	require.True(t, m.EnterPriceHeight(first, m).Agreement.Nullify())
	require.False(t, m.EnterPriceHeight(second, m).Agreement.Nullify(), "the log has a finalize vote in that view")
}

type dropCounter struct {
	Effects
	dropCount int
}

func (c *dropCounter) ReportDrop(string) { c.dropCount++ }

func TestParentDoesNotReplayTheVotesOfThisProcess(t *testing.T) {
	c := newWindowChain(time.Second, 4).extend(0, false).extend(0, false)
	m, first, second := openTwoSlots(t, c)
	finalizeSeal(first)
	finalizeSeal(second)
	effects := &dropCounter{Effects: m}
	m.EnterPriceHeight(first, m)
	price := m.EnterPriceHeight(second, effects)
	require.True(t, price.Agreement.Nullify())

	m.SetTip(c.tips[1], nil)
	require.True(t, price.Agreement.HasVoted(0, chain.Nullify))
	require.Zero(t, effects.dropCount, "the own vote was counted as a duplicate")
}
