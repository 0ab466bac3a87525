package fault

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"
)

func expectSilence[T any](t *testing.T, c <-chan T) {
	t.Helper()
	select {
	case got := <-c:
		t.Fatalf("got %v, want silence", got)
	case <-time.After(100 * time.Millisecond):
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func lines(connection net.Conn) <-chan string {
	out := make(chan string, 16)
	go func() {
		defer close(out)
		for scanner := bufio.NewScanner(connection); scanner.Scan(); {
			out <- scanner.Text()
		}
	}()
	return out
}

// pair is a connection that node a dialled to node b, past its opening request.
type pair struct {
	*Network
	listener net.Listener
	address  string
	a, b     net.Conn
	atA, atB <-chan string
}

func connect(t *testing.T) pair {
	p := pair{Network: NewNetwork(), listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	t.Cleanup(func() { p.listener.Close(); p.Close() })
	free := must(net.Listen("tcp", "127.0.0.1:0"))
	p.address = free.Addr().String()
	free.Close()
	p.Front("b", p.address, p.listener.Addr().String())
	must(p.listener.Accept()).Close() // the front's probe
	p.a = p.dial(t)
	fmt.Fprint(p.a, "GET / HTTP/1.1\r\nKeelson-From: a\r\n\r\n")
	p.b = must(p.listener.Accept())
	p.atA, p.atB = lines(p.a), lines(p.b)
	for range 3 {
		<-p.atB
	}
	return p
}

func TestOneWayCutHoldsDataAndCloseUntilHealed(t *testing.T) {
	p := connect(t)
	heal := p.Cut(Link{"a", "b"})
	fmt.Fprintln(p.a, "held")
	fmt.Fprintln(p.b, "passes")
	if got := <-p.atA; got != "passes" {
		t.Fatalf("the open direction delivered %q", got)
	}
	p.a.Close()
	expectSilence(t, p.atB)
	heal()
	if got := <-p.atB; got != "held" {
		t.Fatalf("the healed direction delivered %q", got)
	}
	if _, open := <-p.atB; open {
		t.Fatal("the close did not pass through")
	}
}

func TestDelaysAddUp(t *testing.T) {
	p := connect(t)
	p.SetDelay(20 * time.Millisecond)
	p.Slow(30*time.Millisecond, Link{"b", "a"})
	start := time.Now()
	fmt.Fprintln(p.b, "late")
	if <-p.atA; time.Since(start) < 50*time.Millisecond {
		t.Fatalf("delivered after %v", time.Since(start))
	}
}

func TestDeadNodeRefusesConnectionsUntilItReturns(t *testing.T) {
	p := connect(t)
	p.listener.Close()
	p.b.Close()
	<-p.atA
	if _, err := net.Dial("tcp", p.address); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("dialling a dead node: %v", err)
	}
	defer must(net.Listen("tcp", p.listener.Addr().String())).Close()
	p.dial(t).Close()
}

// dial waits until the front listens.
func (p pair) dial(t *testing.T) net.Conn {
	for start := time.Now(); ; time.Sleep(revivalPoll) {
		if connection, err := net.Dial("tcp", p.address); err == nil {
			return connection
		} else if time.Since(start) > time.Minute {
			t.Fatal(err)
		}
	}
}

func TestANarrowLinkTakesItsTime(t *testing.T) {
	p := connect(t)
	p.Narrow(10_000, Link{"b", "a"})
	sent := time.Now()
	fmt.Fprintf(p.b, "%02000d\n", 0)
	if got := <-p.atA; len(got) != 2000 || time.Since(sent) < 200*time.Millisecond {
		t.Fatalf("%d bytes arrived after %v", len(got), time.Since(sent))
	}
}
