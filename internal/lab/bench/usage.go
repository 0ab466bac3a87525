package bench

import (
	"io/fs"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
)

// usage is what a process has used, by Linux's account.
type usage struct {
	pid int
	cpu time.Duration
	// In bytes. Read and written are through sockets and files alike.
	read, written, memory, peakMemory float64
}

// usageOf returns nil for a process that is elsewhere or gone, and on other systems.
func usageOf(p Process) *usage {
	proc, err := procfs.NewProc(p.PID)
	if err != nil {
		return nil
	}
	stat, statErr := proc.Stat()
	status, statusErr := proc.NewStatus()
	io, ioErr := proc.IO()
	if statErr != nil || statusErr != nil || ioErr != nil {
		return nil
	}
	return &usage{
		pid: p.PID, cpu: time.Duration(stat.CPUTime() * float64(time.Second)),
		read: float64(io.RChar), written: float64(io.WChar), memory: float64(status.VmRSS), peakMemory: float64(status.VmHWM),
	}
}

// since returns the work done after an earlier reading, with the memory as it is now.
func (u *usage) since(before *usage) *usage {
	if u == nil || before == nil || u.pid != before.pid {
		return nil
	}
	return &usage{u.pid, u.cpu - before.cpu, u.read - before.read, u.written - before.written, u.memory, u.peakMemory}
}

// busyCores returns a function that tells how many of the machine's cores were busy in between.
func busyCores() func() float64 {
	busySeconds := func() float64 {
		machine, _ := procfs.NewDefaultFS()
		stat, _ := machine.Stat() // Zero where there is no /proc.
		cpu := stat.CPUTotal
		return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	}
	before, began := busySeconds(), time.Now()
	return func() float64 { return (busySeconds() - before) / time.Since(began).Seconds() }
}

// diskUsed adds up the files below a directory. Those that vanish meanwhile count for nothing.
func diskUsed(dir string) (bytes float64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			bytes += float64(info.Size())
		}
		return nil
	})
	return bytes
}
