package p2p

import (
	"net"

	"golang.org/x/sys/unix"
)

const (
	// tcpRTOMaxMs is TCP_RTO_MAX_MS of Linux 6.15. With the cap, a connection resumes within a
	// second of a partition's end, so it can be kept through a long one.
	tcpRTOMaxMs         = 44
	maxRetransmissionMs = 1000
	userTimeoutMs       = 20_000
	// uncappedUserTimeoutMs closes the connection on older kernels before the backoff exceeds about 1.5 s. A paused
	// process survives it, because its kernel still acknowledges.
	uncappedUserTimeoutMs = 4000
)

func setPlatformOptions(conn *net.TCPConn) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return
	}
	_ = rawConn.Control(func(descriptor uintptr) {
		setOption := func(option, value int) error {
			return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value)
		}
		timeoutMs := userTimeoutMs
		if setOption(tcpRTOMaxMs, maxRetransmissionMs) != nil {
			timeoutMs = uncappedUserTimeoutMs
		}
		_ = setOption(unix.TCP_USER_TIMEOUT, timeoutMs)
		// BBR keeps its window through the idle time between rounds. Where it is not permitted, a
		// reveal of over 14 KB takes a second flight (journal/transport.md).
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		// Bulk data waits in the send queue, where votes can overtake it, and not in the kernel.
		_ = setOption(unix.TCP_NOTSENT_LOWAT, 2*batchBytes)
	})
}
