// Package wakeup provides a channel that wakes one goroutine without blocking the sender.
package wakeup

// Signal wakes one receiver. Notifications that it has not yet received merge into one.
type Signal chan struct{}

// New returns a Signal without a pending notification.
func New() Signal { return make(Signal, 1) }

// Notify makes the next receive from s succeed. It never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
