package local

import "net/netip"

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
