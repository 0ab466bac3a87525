package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
)

// Free ports are drawn from outside the range of ephemeral ports, so that an outgoing connection cannot
// take the port of a node that is down. These are below every common range.
const (
	firstFreePort = 10000
	lastFreePort  = 32000
	portAttempts  = 1000
)

// freePorts returns the span to draw from, given the text of Linux's range of ephemeral ports.
func freePorts(ephemeral string) (first, last int) {
	const lowest, highest, fewest = 1024, 65535, 500
	var low, high int
	switch _, err := fmt.Sscan(ephemeral, &low, &high); {
	case err != nil, low >= lastFreePort, high < firstFreePort:
	case low-lowest >= max(fewest, highest-high):
		return lowest, low
	case highest-high >= fewest:
		return high + 1, highest
	}
	return firstFreePort, lastFreePort
}

// ports hands out loopback TCP ports. A port stays reserved while nothing listens on it, by a UDP
// socket of the same number: a lock that other clusters see and that ends with this process.
type ports struct {
	mu    sync.Mutex
	next  int // 0 draws at random
	locks []net.PacketConn
}

func (p *ports) reserve() (address string, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.next != 0 {
		p.next++
		return p.lock(p.next - 1)
	}
	ephemeral, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Other systems keep to the common ranges.
	first, last := freePorts(string(ephemeral))
	for range portAttempts {
		if address, err = p.lock(first + rand.IntN(last-first)); err == nil {
			break
		}
	}
	return address, err
}

func (p *ports) lock(port int) (string, error) {
	address := fmt.Sprintf("127.0.0.1:%d", port)
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return "", fmt.Errorf("port %d is not free: %w", port, err)
	}
	if err := probe(port); err != nil {
		return "", errors.Join(fmt.Errorf("port %d is not free: %w", port, err), lock.Close())
	}
	p.locks = append(p.locks, lock)
	return address, nil
}

// probe returns an error if a server could not bind the port. It never listens: a child that is being started holds
// a copy of each socket until its exec, and a copy that listened would take the connections meant for that server.
func probe(port int) error {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	syscall.CloseOnExec(socket)
	return errors.Join(
		syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}),
		syscall.Close(socket))
}

func (p *ports) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, lock := range p.locks {
		_ = lock.Close()
	}
	p.locks = nil
}

// ReservePorts holds n loopback ports, until release is called, for a program outside a cluster.
func ReservePorts(n int) (numbers []uint16, release func(), err error) {
	var held ports
	for range n {
		address, err := held.reserve()
		if err != nil {
			held.release()
			return nil, nil, err
		}
		numbers = append(numbers, netip.MustParseAddrPort(address).Port())
	}
	return numbers, held.release, nil
}
