//go:build !linux

package p2p

import "net"

func setPlatformOptions(*net.TCPConn) {}
