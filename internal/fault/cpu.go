package fault

import (
	"context"
	"os"
	"syscall"
	"time"
)

// Starve stops and resumes a process in turn until ctx ends, and leaves it running. Long stops
// are the pauses of a collector or a hypervisor; short ones are a starved share of the CPU.
func Starve(ctx context.Context, process *os.Process, stopped, running time.Duration) {
	phase := func(signal syscall.Signal, length time.Duration) {
		_ = process.Signal(signal) // a process that has exited needs no starving
		select {
		case <-time.After(length):
		case <-ctx.Done():
		}
	}
	for ctx.Err() == nil {
		phase(syscall.SIGSTOP, stopped)
		phase(syscall.SIGCONT, running)
	}
}
