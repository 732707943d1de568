//go:build race

package racebuild

// Slowdown multiplies the timeout of a wait for work that the race detector slows.
const Slowdown = 4
