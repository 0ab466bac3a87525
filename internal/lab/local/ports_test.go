package local

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestFreePortsAvoidTheHostsEphemeralRange(t *testing.T) {
	for ephemeral, want := range map[string][2]int{
		"":               {10000, 32000},
		"32768\t60999\n": {10000, 32000},
		"15000\t65535\n": {1024, 15000},
		"1024\t60999\n":  {61000, 65535},
		"1024\t65535\n":  {10000, 32000}, // No port is safe.
	} {
		if first, last := freePorts(ephemeral); [2]int{first, last} != want {
			t.Errorf("beside %q: %d to %d, want %v", ephemeral, first, last, want)
		}
	}
}

// A test that waits for its server's port would take such a connection for the server's.
func TestAReservedPortTakesNoConnectionWhileProgramsStart(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16)) // A thread that forks keeps its place until the exec.
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	var starters sync.WaitGroup
	defer starters.Wait()
	defer cancel()
	for range 8 {
		starters.Go(func() {
			for ctx.Err() == nil {
				_ = exec.CommandContext(ctx, "true").Run()
			}
		})
	}
	for ctx.Err() == nil {
		numbers, release, err := ReservePorts(1)
		if err != nil {
			t.Fatal(err)
		}
		conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", numbers[0]))
		release()
		if err == nil {
			_ = conn.Close()
			t.Fatalf("port %d took a connection, though nothing was started on it", numbers[0])
		}
	}
}

func TestAPortThatHasAListenerIsNotReserved(t *testing.T) {
	var first, second ports
	address, err := first.reserve()
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", address)
	first.release()
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if _, err := second.lock(listener.Addr().(*net.TCPAddr).Port); err == nil {
		second.release()
		t.Errorf("%s was reserved", address)
	}
}
