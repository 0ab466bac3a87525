package fault

import (
	"sync"
	"syscall"
	"time"
)

// DiskState is how a disk answers fsync, fdatasync and fallocate. The zero value is healthy.
type DiskState struct {
	// Delay is added to each call.
	Delay time.Duration
	// Stalled holds each call until the state changes; the call then goes through.
	Stalled bool
	// Errno fails each call: syscall.EIO for a failing disk, syscall.ENOSPC for a full one.
	Errno syscall.Errno
}

// Disk is the disk of the processes that it starts. The zero value is a healthy disk.
type Disk struct {
	// Detached, set before Start, answers each sync without the machine's disk, so that the only
	// slowness is that of the state. A sync still decides what LoseUnsynced keeps.
	Detached bool

	mu      sync.Mutex
	state   DiskState
	changed chan struct{} // nil unless a call is stalled

	dir      string
	unsynced unsynced
}

// Set changes the disk's state, also for the calls that are stalled.
func (d *Disk) Set(state DiskState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.state = state
	if d.changed != nil {
		close(d.changed)
		d.changed = nil
	}
}

// admit blocks for as long as the disk takes over a call, and returns the call's error.
func (d *Disk) admit() syscall.Errno {
	for {
		d.mu.Lock()
		state := d.state
		if state.Stalled && d.changed == nil {
			d.changed = make(chan struct{})
		}
		changed := d.changed
		d.mu.Unlock()
		if !state.Stalled {
			time.Sleep(state.Delay)
			return state.Errno
		}
		<-changed
	}
}
