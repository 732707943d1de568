package link

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// Relay emulates both ends of the link in this process, for a connection to a listener of peer that
// wraps nothing, such as its HTTP API.
func (e *Emulator) Relay(raw net.Conn, peer int) (net.Conn, error) {
	near, far, err := newSocketPair()
	if err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	config := e.Config
	config.Node = peer
	far = NewEmulator(config).Wrap(far, e.Node)
	forward := func(destination, source net.Conn) {
		// Either end reports the failure as a closed connection.
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go forward(raw, far)
	go forward(far, raw)
	return e.Wrap(near, peer), nil
}

// newSocketPair returns connections with kernel buffers, which hold the segments in flight.
func newSocketPair() (first, second net.Conn, err error) {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	firstFile, secondFile := os.NewFile(uintptr(descriptors[0]), "link"), os.NewFile(uintptr(descriptors[1]), "link")
	defer firstFile.Close()
	defer secondFile.Close()
	if first, err = net.FileConn(firstFile); err != nil {
		return nil, nil, err
	}
	if second, err = net.FileConn(secondFile); err != nil {
		return nil, nil, errors.Join(err, first.Close())
	}
	return first, second, nil
}
