package signer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	healthy     = Health{IsHealthy: true}
	canTakeOver = Health{IsHealthy: true, CanTakeOver: true}
)

func TestStandbyTakesOverOnlyFromAFailedNode(t *testing.T) {
	for name, test := range map[string]struct {
		// activeHealth is nil if the active node is silent.
		activeHealth  *Health
		standbyHealth Health
		// expectedDelay is 0 if the roles stay.
		expectedDelay time.Duration
	}{
		"both are healthy":        {&healthy, canTakeOver, 0},
		"the active is silent":    {nil, Health{}, leaseTimeout},
		"the active is unhealthy": {&Health{}, canTakeOver, connectTimeout},
		"the network is down":     {&Health{}, healthy, 0},
	} {
		f := newFixture(t)
		active, standby, grantedAt := f.newClient("a:1"), f.newClient("b:1"), f.now
		sessionID := f.sendHeartbeat(active, 0, healthy).SessionID
		require.NotZero(t, sessionID, name)
		var state LeaseState
		for state.SessionID == 0 && f.now.Sub(grantedAt) < time.Minute {
			f.now = f.now.Add(heartbeatInterval)
			if test.activeHealth != nil {
				f.sendHeartbeat(active, sessionID, *test.activeHealth)
			}
			state = f.sendHeartbeat(standby, 0, test.standbyHealth)
		}
		if test.expectedDelay == 0 {
			require.Equal(t, LeaseState{ActiveNode: "a:1", IsActiveHealthy: test.activeHealth.IsHealthy, StandbyNode: "b:1"}, state, name)
			continue
		}
		require.InDelta(t, test.expectedDelay, f.now.Sub(grantedAt), float64(heartbeatInterval), name)
		require.Equal(t, sessionID+1, state.SessionID, name)
		require.Zero(t, f.sendHeartbeat(active, sessionID, healthy).SessionID, name)
	}
}

func TestSessionWithoutARivalOutlastsTheLeaseTimeout(t *testing.T) {
	f := newFixture(t)
	session := f.takeOver()
	f.now = f.now.Add(time.Hour)
	state, err := f.newClient("doctor:1").FetchLeaseState(t.Context())
	require.NoError(t, err)
	require.Zero(t, state)
	require.Equal(t, session.id, f.sendHeartbeat(session.client, session.id, healthy).SessionID)

	session.Close()
	require.NotZero(t, f.sendHeartbeat(f.newClient("b:1"), 0, Health{}).SessionID)
}

func TestRestartedSignerWaitsForTheEndOfOldSessions(t *testing.T) {
	f := newFixture(t)
	session := f.takeOver()
	f.restart(func() {})
	f.now = f.now.Add(-time.Millisecond)
	require.Zero(t, f.sendHeartbeat(session.client, session.id, healthy).SessionID)
	require.Zero(t, f.sendHeartbeat(session.client, 0, healthy).SessionID)
	require.NotEqual(t, session.id>>32, f.takeOver().id>>32)
}
