// Package chain defines the oracle's public data: committees, commits, reveals, rounds and
// certificates, with their canonical encodings, the weighted median and verification.
// It performs no I/O. docs/reference/formats.md specifies every hashed and signed byte.
package chain
