//go:build !race

// Package racebuild adapts tests to the race detector. The run without it keeps their strict timeouts.
package racebuild

// Slowdown multiplies the timeout of a wait for work that the race detector slows.
const Slowdown = 1
