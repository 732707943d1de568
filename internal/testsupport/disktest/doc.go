// Package disktest observes the page cache in tests, on Linux.
package disktest
