// Package ctxtime provides a sleep that a context can cancel.
package ctxtime

import (
	"context"
	"time"
)

// Sleep waits until duration has passed or ctx ends, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	// Concurrent receives from expired timers in a synctest bubble can crash the race detector of Go 1.26.
	if duration <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
