package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"syscall"
)

// LoopbackHost is the host of every listener of a local network.
const LoopbackHost = "127.0.0.1"

// Ports come from below the ephemeral ranges of Linux (32768) and macOS (49152), so that no
// outgoing connection takes the port of a node that has not started yet or is restarting.
const (
	firstPort     = 10240
	portLimit     = 32768
	portsPerBlock = 64
)

// Reservation holds loopback ports against every other Reservation on the machine. It listens on
// the first port of each block that it uses, and so ends at the latest with its process.
type Reservation struct {
	// Ports were free when they were reserved.
	Ports []int
	locks []net.Listener
}

// ReservePorts reserves count free ports.
func ReservePorts(count int) (*Reservation, error) {
	reservation := new(Reservation)
	// A random order makes it unlikely that a stopped network's ports are taken before it resumes.
	for _, block := range rand.Perm((portLimit - firstPort) / portsPerBlock) {
		if len(reservation.Ports) == count {
			break
		}
		lockPort := firstPort + block*portsPerBlock
		if reservation.lockBlock(lockPort) != nil {
			continue
		}
		for port := lockPort + 1; port < lockPort+portsPerBlock && len(reservation.Ports) < count; port++ {
			if ProbePort(port) == nil {
				reservation.Ports = append(reservation.Ports, port)
			}
		}
	}
	if len(reservation.Ports) < count {
		reservation.Release()
		return nil, fmt.Errorf("found %d free ports from %d to %d, expected %d", len(reservation.Ports), firstPort, portLimit-1, count)
	}
	return reservation, nil
}

// reserveSamePorts reserves the ports of an earlier reservation again.
func reserveSamePorts(ports []int) (*Reservation, error) {
	reservation := &Reservation{Ports: ports}
	var lockPorts []int
	for _, port := range ports {
		err := ProbePort(port)
		if lockPort := port - port%portsPerBlock; err == nil && !slices.Contains(lockPorts, lockPort) {
			lockPorts, err = append(lockPorts, lockPort), reservation.lockBlock(lockPort)
		}
		if err != nil {
			reservation.Release()
			return nil, err
		}
	}
	return reservation, nil
}

// Release ends the reservation.
func (r *Reservation) Release() {
	for _, lock := range r.locks {
		_ = lock.Close()
	}
	r.locks = nil
}

func (r *Reservation) lockBlock(lockPort int) error {
	lock, err := net.Listen("tcp", JoinAddress(LoopbackHost, lockPort))
	if err == nil {
		r.locks = append(r.locks, lock)
	}
	return err
}

// ProbePort returns an error unless the loopback port is free.
func ProbePort(port int) error {
	// The first use of a process handle forks without ForkLock, to detect pidfd support.
	if process, err := os.FindProcess(os.Getpid()); err == nil {
		_ = process.Release()
	}
	// A process that is forked meanwhile would hold a copy of the listener until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", JoinAddress(LoopbackHost, port))
	if err != nil {
		return err
	}
	return listener.Close()
}

// JoinAddress returns host:port, with brackets around an IPv6 host.
func JoinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
