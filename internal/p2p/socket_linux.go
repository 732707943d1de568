package p2p

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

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
	// tcpRTOMinUs and tcpDelayedACKMaxUs are TCP_RTO_MIN_US and TCP_DELACK_MAX_US of Linux 6.15. An entry is the last
	// packet of its flight, so only a timeout repairs its loss, by default 200 ms after the round trip (journal/packet-loss.md).
	tcpRTOMinUs         = 45
	minRetransmissionUs = 40_000
	tcpDelayedACKMaxUs  = 46
	maxDelayedACKUs     = minRetransmissionUs / 2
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
		_ = setOption(tcpRTOMinUs, minRetransmissionUs)
		_ = setOption(tcpDelayedACKMaxUs, maxDelayedACKUs)
		// BBR keeps its window through the idle time between rounds. Where it is not permitted, a
		// reveal of over 14 KB takes a second flight (journal/transport.md).
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		// Bulk data waits in the send queue, where votes can overtake it, and not in the kernel.
		_ = setOption(unix.TCP_NOTSENT_LOWAT, 2*batchBytes)
	})
}

// directConn reads and writes a nonblocking socket with raw system calls. The standard ones wake
// the runtime's monitor thread on every transition from idle (journal/transport.md).
type directConn struct {
	*net.TCPConn
	rawConn     syscall.RawConn
	read, write operation
}

// operation holds the arguments and results of one system call, so that no closure is allocated per call.
type operation struct {
	trap     uintptr
	data     []byte
	count    int
	errno    syscall.Errno
	callback func(descriptor uintptr) (isDone bool)
}

func (o *operation) execute(descriptor uintptr) {
	for o.errno = unix.EINTR; o.errno == unix.EINTR; {
		var count uintptr
		count, _, o.errno = syscall.RawSyscall(o.trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(o.data))), uintptr(len(o.data)))
		o.count = max(0, int(count))
	}
}

func newDirectConn(conn net.Conn) net.Conn {
	tcpConn, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	rawConn, err := tcpConn.SyscallConn()
	if err != nil {
		return conn
	}
	c := &directConn{TCPConn: tcpConn, rawConn: rawConn}
	c.read = operation{trap: unix.SYS_READ, callback: func(descriptor uintptr) bool {
		c.read.execute(descriptor)
		return c.read.errno != unix.EAGAIN
	}}
	c.write = operation{trap: unix.SYS_WRITE, callback: func(descriptor uintptr) bool {
		c.write.execute(descriptor)
		return true
	}}
	return c
}

func (c *directConn) Read(data []byte) (int, error) {
	c.read.data = data
	switch err := c.rawConn.Read(c.read.callback); {
	case err != nil:
		return 0, err
	case c.read.errno != 0:
		return 0, os.NewSyscallError("read", c.read.errno)
	case c.read.count == 0 && len(data) > 0:
		return 0, io.EOF
	}
	return c.read.count, nil
}

// TryWrite implements NonblockingWriter.
func (c *directConn) TryWrite(data []byte) (int, error) {
	c.write.data = data
	err := c.rawConn.Write(c.write.callback)
	c.write.data = nil
	switch {
	case err != nil:
		return 0, err
	case c.write.errno != 0 && c.write.errno != unix.EAGAIN:
		return 0, os.NewSyscallError("write", c.write.errno)
	}
	return c.write.count, nil
}
