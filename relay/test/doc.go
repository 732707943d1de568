// Package test runs the manual's commands and an unmodified lending protocol on a devnet of real processes.
package test
