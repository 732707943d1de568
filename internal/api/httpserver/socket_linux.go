package httpserver

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxUnsentBytes bounds the kernel memory of a client that does not read. Unlike a smaller send
	// buffer, it does not limit the bytes in flight on a long link.
	maxUnsentBytes = 16 << 10
	// unsentTimeoutMs ends a connection whose client accepts nothing, also while no write blocks.
	unsentTimeoutMs = 20_000
)

func limitUnsentData(socket net.Conn) {
	controlSocket(socket, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, unsentTimeoutMs)
	})
}

// hasDataInFlight is false during a blocked write only if the client's receive window is closed.
func hasDataInFlight(socket net.Conn) (isInFlight bool) {
	controlSocket(socket, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		isInFlight = err == nil && info.Unacked > 0
	})
	return isInFlight
}

func controlSocket(socket net.Conn, control func(descriptor int)) {
	if provider, ok := socket.(syscall.Conn); ok {
		if raw, err := provider.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
		}
	}
}
