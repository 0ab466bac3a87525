// Package names connects to hosts that go by name, however the name servers fare.
//
// A lookup takes the resolver's 5 s while the first name server is down, which is longer than a
// connection may take. So a lookup outlives the dial that began it, and the last answer serves while the
// next is slow. And a host that is dialed many times a second is looked up only twice in one.
package names

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

const (
	// freshFor is how long the outcome of a lookup is used without another.
	freshFor = 500 * time.Millisecond
	// patience is how long a lookup is waited for by a dial that has an earlier answer.
	patience = 100 * time.Millisecond
	// lookupLimit allows for a name server that is down, at each name of a pod's search list.
	lookupLimit = 30 * time.Second
	// nextAddress is when a host's next address is tried beside one that does not answer.
	nextAddress = 250 * time.Millisecond
	// forgetAfter is when a name that nobody dials is forgotten.
	forgetAfter = 24 * time.Hour
)

var system = &Book{Lookup: func(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
}}

// Dial is Book.Dial with the machine's resolver, and one Book for the process.
func Dial(ctx context.Context, address string, limit time.Duration) (net.Conn, error) {
	return system.Dial(ctx, address, limit)
}

// DialTLS is Dial with a handshake, which has the same limit again.
func DialTLS(ctx context.Context, address string, limit time.Duration, config *tls.Config) (*tls.Conn, error) {
	raw, err := Dial(ctx, address, limit)
	if err != nil {
		return nil, err
	}
	return Secure(ctx, raw, address, limit, config)
}

// Secure makes the handshake on a connection to an address, and closes it if that fails.
func Secure(ctx context.Context, raw net.Conn, address string, limit time.Duration, config *tls.Config) (*tls.Conn, error) {
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // It has just been dialed.
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

// Book remembers the addresses of hosts. It is safe for concurrent use.
type Book struct {
	Lookup func(ctx context.Context, host string) ([]netip.Addr, error)

	mu    sync.Mutex
	hosts map[string]*host
}

type host struct {
	// addresses are the last that were found. Only a name server's word that the name is gone clears them.
	addresses []netip.Addr
	err       error
	// began and ended are of the last lookup, and done is closed once it has ended.
	began, ended time.Time
	done         chan struct{}
}

// Dial opens a TCP connection to HOST:PORT. The limit counts from when the host's addresses are known.
func (b *Book) Dial(ctx context.Context, address string, limit time.Duration) (net.Conn, error) {
	dialer := net.Dialer{Timeout: limit}
	name, port, err := net.SplitHostPort(address)
	if _, notIP := netip.ParseAddr(name); err != nil || notIP == nil || name == "" {
		return dialer.DialContext(ctx, "tcp", address)
	}
	addresses, err := b.find(ctx, name)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var taken atomic.Bool
	hedging := machine.Hedging{Delay: nextAddress, Tries: len(addresses)}
	return machine.Hedge(ctx, machine.System(), hedging, func(ctx context.Context, i int) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(addresses[i%len(addresses)].Unmap().String(), port))
		if err == nil && taken.Swap(true) {
			return nil, errors.Join(net.ErrClosed, conn.Close())
		}
		return conn, err
	})
}

func (b *Book) find(ctx context.Context, name string) ([]netip.Addr, error) {
	h, seen := b.refresh(name)
	var enough <-chan time.Time
	if len(seen.addresses) > 0 {
		enough = time.After(time.Until(seen.began.Add(patience)))
	}
	select {
	case <-seen.done:
	case <-enough:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(h.addresses) == 0 {
		return nil, h.err
	}
	return h.addresses, nil
}

// refresh starts a lookup unless one is under way or has just ended. It returns the host, and a copy as of now.
func (b *Book) refresh(name string) (*host, host) {
	b.mu.Lock()
	defer b.mu.Unlock()
	h := b.hosts[name]
	if h == nil {
		if b.hosts == nil {
			b.hosts = map[string]*host{}
		}
		maps.DeleteFunc(b.hosts, func(_ string, h *host) bool { return time.Since(h.began) > forgetAfter })
		h = &host{}
		b.hosts[name] = h
	}
	if !h.ended.Before(h.began) && time.Since(h.ended) >= freshFor {
		h.began, h.done = time.Now(), make(chan struct{})
		go b.lookUp(name, h)
	}
	return h, *h
}

func (b *Book) lookUp(name string, h *host) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupLimit)
	defer cancel()
	addresses, err := b.Lookup(ctx, name)
	b.mu.Lock()
	defer b.mu.Unlock()
	if failure, ok := errors.AsType[*net.DNSError](err); err == nil || ok && failure.IsNotFound {
		h.addresses = addresses
	}
	h.err, h.ended = err, time.Now()
	close(h.done)
}
