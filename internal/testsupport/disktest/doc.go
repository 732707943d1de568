// Package disktest simulates crashes, and observes the page cache on Linux, in tests.
package disktest
