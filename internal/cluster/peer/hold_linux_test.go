package peer

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// heldSockets returns, for each thread that has a table of its own, the sockets in it.
func heldSockets() (held [][]string) {
	sockets := func(table string) (found []string) {
		open, _ := filepath.Glob(table + "/*")
		for _, fd := range open {
			if target, _ := os.Readlink(fd); strings.HasPrefix(target, "socket:") && filepath.Base(fd) != "2" {
				found = append(found, target)
			}
		}
		return found
	}
	tables, _ := filepath.Glob("/proc/self/task/*/fd")
	for _, table := range tables {
		if own := sockets(table); len(own) > 0 && !slices.Contains(sockets("/proc/self/fd"), own[0]) {
			held = append(held, own)
		}
	}
	return held
}

func awaitHeld(t *testing.T, threads int) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
		held := heldSockets()
		if len(held) == threads && len(slices.Concat(held...)) == threads {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("threads hold %v, want one socket in each of %d", held, threads)
		}
	}
}

func TestARouteHasLifelinesInThreadsOfTheirOwnUntilItCloses(t *testing.T) {
	to, from := echo(t, model.Writer)
	conn, err := from.Dial(t.Context(), from.Self, to, Purpose{Kind: Control})
	if err != nil {
		t.Fatal(err)
	}
	awaitHeld(t, lifelinesPerRoute)
	if err := errors.Join(conn.Send(&peerpb.Keepalive{}), conn.Flush()); err != nil {
		t.Fatal(err)
	}
	if _, err := conn.Receive(); err != nil {
		t.Fatalf("the route did not outlive the opening of its lifelines: %v", err)
	}
	conn.Close()
	awaitHeld(t, 0)
}

func TestOnlyTheEndOfAHeldLifelineClosesItsRoute(t *testing.T) {
	self := Identity{Member: roster.Member{ID: 1, Name: "w1", Role: model.Writer, Address: "host:1"}, Boot: 1}
	server := httptest.NewServer(TCP{}.Handler(func(call Call) {
		if conn, _, err := call.Accept(self, model.Writer); err == nil {
			defer conn.Close()
			for m, err := conn.Receive(); err == nil && conn.Send(m) == nil && conn.Flush() == nil; {
				m, err = conn.Receive()
			}
		}
	}))
	defer server.Close()
	to := self.Member
	to.Address = server.Listener.Addr().String()
	route, answer, err := TCP{}.open(t.Context(), to, string(Control), self.header(to))
	if err != nil {
		t.Fatal(err)
	}
	defer route.Close()
	defer time.AfterFunc(10*time.Second, route.Close).Stop()
	open := func(name string) (*socket, error) {
		line, _, err := TCP{}.open(t.Context(), to, string(lifeline), http.Header{routeHeader: {name}})
		return line, err
	}
	if _, err := open("a guess"); !errors.As(err, new(*Rejection)) {
		t.Fatalf("a lifeline that names no route: %v", err)
	}

	unheld, err := open(answer.Get(routeHeader))
	if err != nil {
		t.Fatal(err)
	}
	_ = unheld.raw.(*net.TCPConn).CloseWrite()
	_, _ = io.Copy(io.Discard, unheld) // The other end has dealt with it once this returns.
	unheld.Close()
	_ = errors.Join(route.Send(&peerpb.Keepalive{}), route.Flush())
	if _, err := route.Receive(); err != nil {
		t.Fatalf("a lifeline that was never held closed the route: %v", err)
	}

	// A proxy closes a connection that stays idle.
	held, err := open(answer.Get(routeHeader))
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	_ = errors.Join(held.writer.WriteByte(0), held.Flush())
	if _, err := held.reader.ReadByte(); err != nil {
		t.Fatalf("a lifeline stayed idle: %v", err)
	}

	// The sender dies as far as its lifeline can tell, and its route stays open.
	alive, die := context.WithCancel(t.Context())
	defer die()
	if err := (TCP{}).openLifeline(&socket{open: alive}, answer.Get(routeHeader), self, to); err != nil {
		t.Fatal(err)
	}
	die()
	if _, err := route.Receive(); !errors.Is(err, io.EOF) {
		t.Fatalf("the receiver did not close the route: %v", err)
	}
}
