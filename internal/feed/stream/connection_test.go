package stream

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A ticker delivers one tick after a pause of the process, however long that was.
func TestPauseDoesNotCountTowardThePongTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &connection{}
		c.ctx, c.fail = context.WithCancelCause(t.Context())
		ticks := make(chan time.Time)
		go c.watchPing(nil, ticks)

		time.Sleep(2 * pongTimeout)
		for range pongTimeout / pingInterval {
			synctest.Wait()
			require.NoError(t, c.ctx.Err())
			ticks <- time.Now()
		}
		synctest.Wait()
		require.Equal(t, errPongTimeout, context.Cause(c.ctx))
	})
}
