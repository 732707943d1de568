package doctor

import (
	"net"

	"golang.org/x/sys/unix"
)

// checkListenAddress returns why a node could not listen on address, or nil. It binds a socket without listening,
// which excludes no other socket, so that it cannot fail a node that starts at the same moment.
func checkListenAddress(address string) error {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return err
	}
	if err := bindSocket(resolved); err != nil {
		return &net.OpError{Op: "bind", Net: "tcp", Addr: resolved, Err: err}
	}
	return nil
}

func bindSocket(address *net.TCPAddr) error {
	family, socketAddress := unix.AF_INET, unix.Sockaddr(&unix.SockaddrInet4{Port: address.Port})
	if ip := address.IP.To4(); ip != nil {
		socketAddress = &unix.SockaddrInet4{Port: address.Port, Addr: [4]byte(ip)}
	} else if address.IP != nil {
		ipv6Address := &unix.SockaddrInet6{Port: address.Port, Addr: [16]byte(address.IP)}
		if zone, err := net.InterfaceByName(address.Zone); err == nil {
			ipv6Address.ZoneId = uint32(zone.Index)
		}
		family, socketAddress = unix.AF_INET6, ipv6Address
	}
	descriptor, err := unix.Socket(family, unix.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return unix.Bind(descriptor, socketAddress)
}
