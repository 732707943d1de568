//go:build !linux

package httpserver

import "net"

func limitUnsentData(net.Conn) {}

func hasDataInFlight(net.Conn) bool { return false }
