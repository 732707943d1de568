package p2p

import (
	"errors"
	"net"
	"sync"
	"time"
)

// NonblockingWriter is a wrapped connection that Send can write to directly.
type NonblockingWriter interface {
	// TryWrite takes as much of data as fits, possibly nothing, and never blocks.
	TryWrite(data []byte) (int, error)
}

// socket is the connection below TLS. After the handshake it collects what TLS writes in a lent
// buffer, so that encryption never blocks and the records of a batch leave in one system call.
type socket struct {
	net.Conn
	writer  NonblockingWriter
	records recordReader

	mutex       sync.Mutex
	isBuffering bool
	isBorrowed  bool
	buffer      []byte
}

func (s *socket) initialize(conn net.Conn) {
	s.Conn = conn
	s.writer, _ = conn.(NonblockingWriter)
	s.records.source = conn
	s.records.budgetBytes = handshakeBudgetBytes
}

func (s *socket) Read(data []byte) (int, error) { return s.records.Read(data) }

func (s *socket) startBuffering() { s.isBuffering = true }

func (s *socket) lendBuffer(buffer []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.buffer, s.isBorrowed = buffer, true
}

func (s *socket) takeBuffer() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	buffer := s.buffer
	s.buffer, s.isBorrowed = nil, false
	return buffer
}

// Write fails outside a batch. Only TLS alerts and answers to key updates, which no node requests, occur there.
func (s *socket) Write(data []byte) (int, error) {
	if !s.isBuffering {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isBorrowed {
		return 0, errors.New("TLS record outside a batch")
	}
	s.buffer = append(s.buffer, data...)
	return len(data), nil
}

func (s *socket) tryWrite(data []byte) (int, error) {
	if s.writer == nil {
		return 0, nil
	}
	return s.writer.TryWrite(data)
}

// configureSocket detects dead peers without application traffic. Options are best effort: the
// mesh works without them, and recovers more slowly.
func configureSocket(conn net.Conn) {
	if tcpConn, ok := conn.(*net.TCPConn); ok {
		_ = tcpConn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: time.Second, Count: 5})
		setPlatformOptions(tcpConn)
	}
}
