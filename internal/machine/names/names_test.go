package names

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

var first, second = []netip.Addr{netip.MustParseAddr("192.0.2.1")}, []netip.Addr{netip.MustParseAddr("192.0.2.2")}

// server is a name server whose answers a test sets.
type server struct {
	takes     time.Duration
	addresses []netip.Addr
	err       error
	asked     int
}

func (s *server) lookup(context.Context, string) ([]netip.Addr, error) {
	s.asked++
	addresses, err := s.addresses, s.err
	time.Sleep(s.takes)
	return addresses, err
}

func expect(t *testing.T, b *Book, want []netip.Addr, within time.Duration) {
	t.Helper()
	began := time.Now()
	got, err := b.find(t.Context(), "peer")
	if len(got) != len(want) || len(got) > 0 && got[0] != want[0] || (err == nil) != (want != nil) || time.Since(began) > within {
		t.Fatalf("got %v, %v after %v; want %v within %v", got, err, time.Since(began), want, within)
	}
	synctest.Wait()
}

func TestASlowLookupOutlivesItsDialAndHoldsUpNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{takes: 5 * time.Second, addresses: first}
		b := &Book{Lookup: s.lookup}
		brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := b.find(brief, "peer"); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		expect(t, b, first, 3*time.Second)

		time.Sleep(time.Minute)
		s.addresses = second
		expect(t, b, first, patience)
		expect(t, b, first, 0)
		time.Sleep(s.takes)
		expect(t, b, second, 0)
	})
}

func TestOnlyANameServersWordEndsAnAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{takes: time.Millisecond}
		b := &Book{Lookup: s.lookup}
		for _, step := range []struct {
			addresses []netip.Addr
			err       error
			want      []netip.Addr
		}{
			{first, nil, first},
			{second, nil, second},
			{nil, &net.DNSError{IsTimeout: true}, second},
			{nil, &net.DNSError{IsNotFound: true}, nil},
			{first, nil, first},
		} {
			s.addresses, s.err, s.asked = step.addresses, step.err, 0
			for range 10 {
				expect(t, b, step.want, s.takes)
				time.Sleep(freshFor / 20)
			}
			if s.asked != 1 {
				t.Fatalf("ten dials made %d lookups", s.asked)
			}
			time.Sleep(freshFor)
		}
	})
}

func TestEachAddressOfAHostIsTried(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	s := &server{addresses: []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.1")}}
	conn, err := (&Book{Lookup: s.lookup}).Dial(t.Context(), "peer:"+port, 10*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
