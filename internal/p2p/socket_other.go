//go:build !linux

package p2p

import "net"

func newDirectConn(conn net.Conn) net.Conn { return conn }

func setPlatformOptions(*net.TCPConn) {}
