package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/timer"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func TestClaimBoundsEncloseEveryPeerUntilTheyAreTightened(t *testing.T) {
	origin := time.UnixMilli(1_800_000_000_000)
	table := NewTable(&timer.Clock{WallOrigin: origin}, nil)
	first, second := table.Connect(chain.MemberKey{1}), table.Connect(chain.MemberKey{2})
	table.TightenClaimBounds()

	first.Incarnation, first.Height, first.WallOrigin, first.ProvenLag = 3, 40, origin.Add(-time.Minute), time.Second
	first.Status = &wire.Status{Tick: 20, PacingDelayMs: 500, Signing: &wire.SigningStatus{Fence: 9, IsFenced: true, EnteredRestart: 7}}
	second.Height, second.WallOrigin = 42, origin
	second.Status = &wire.Status{Tick: 19, Signing: &wire.SigningStatus{Fence: 2, RequestedRestart: 6}}
	for _, p := range table.List {
		table.Claims.ObservePosition(p)
		table.Claims.ObserveStatus(p)
	}
	require.Equal(t, ClaimBounds{MaxIncarnation: 3, MaxHeight: 42, MaxTick: 20, MaxFence: 9, MaxRestart: 7, IsAnyFenced: true,
		MinPacingOrigin: origin.Add(-60500 * time.Millisecond), MaxProvenOrigin: origin}, table.Claims)

	table.Disconnect(first)
	table.TightenClaimBounds()
	require.Equal(t, ClaimBounds{MaxHeight: 42, MaxTick: 19, MaxFence: 2, MaxRestart: 6, MinPacingOrigin: origin, MaxProvenOrigin: origin},
		table.Claims)
}

func TestEachStepBackOfTheOwnClockLimitsTheProvenLags(t *testing.T) {
	clock := &timer.Clock{WallOrigin: time.UnixMilli(1_800_000_000_000)}
	table := NewTable(clock, nil)
	p := table.Connect(chain.MemberKey{1})
	p.WallOrigin, p.ProvenLag = clock.WallOrigin.Add(-time.Minute), 50*time.Second
	table.TightenClaimBounds()

	var lags []time.Duration
	for _, step := range []time.Duration{-5 * time.Second, -15 * time.Second, time.Hour, -time.Hour - time.Second} {
		clock.WallOrigin = clock.WallOrigin.Add(step)
		table.LimitProvenLags()
		lags = append(lags, p.ProvenLag)
	}
	require.Equal(t, []time.Duration{50 * time.Second, 40 * time.Second, 40 * time.Second, 39 * time.Second}, lags)
}
