//go:build !linux

package node

func throttleSysmon() error { return nil }
