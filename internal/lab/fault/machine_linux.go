package fault

import (
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// WatchMachine watches each core that this process may use, until the process ends.
func WatchMachine() (*Machine, error) {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		return nil, fmt.Errorf("list the cores: %w", err)
	}
	m, pinned := &Machine{}, make(chan error)
	for core, left := 0, cores.Count(); left > 0; core++ {
		if !cores.IsSet(core) {
			continue
		}
		left--
		go m.watch(core, pinned)
		if err := <-pinned; err != nil {
			return nil, fmt.Errorf("watch core %d: %w", core, err)
		}
	}
	return m, nil
}

func (m *Machine) watch(core int, pinned chan<- error) {
	runtime.LockOSThread() // never unlocked, so that no other goroutine is bound to the core
	var only unix.CPUSet
	only.Set(core)
	err := unix.SchedSetaffinity(0, &only)
	pinned <- err
	if err != nil {
		return
	}
	length := unix.NsecToTimespec(int64(nap))
	for slept := time.Now(); ; {
		_ = unix.Nanosleep(&length, nil) // a signal only shortens the nap
		now := time.Now()
		m.woke(slept, now)
		slept = now
	}
}
