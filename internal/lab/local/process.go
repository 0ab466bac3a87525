package local

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// stopGrace is how long a process has to end after SIGTERM.
	stopGrace    = 20 * time.Second
	logTailLines = 20
	logTailBytes = 16 << 10
)

// Process is a child that can be started, ended and started again. Its methods are safe for
// concurrent use; change its fields only while no Start is under way.
type Process struct {
	Name string
	// Listen is the host and port that it binds.
	Listen string
	// Data is its data directory.
	Data string
	// Log is the file to which its output is appended.
	Log string
	// Flags are appended to its command line.
	Flags []string
	// Env holds KEY=value pairs that are added to its environment.
	Env []string

	cluster *Cluster
	command func() []string
	secure  bool

	mu   sync.Mutex
	life *life // the newest; nil before the first Start
}

// life is one run of a process. err is set before exited is closed.
type life struct {
	process *os.Process
	exited  chan struct{}
	err     error
}

// URL returns the address at which clients reach the process directly.
func (p *Process) URL() string {
	if p.secure {
		return "https://" + p.Listen
	}
	return "http://" + p.Listen
}

// Argv returns the command line that Start runs.
func (p *Process) Argv() []string { return append(p.command(), p.Flags...) }

// ReserveAddress takes another of the cluster's ports, as for a proxy in front of the process.
func (p *Process) ReserveAddress() (string, error) { return p.cluster.ports.reserve() }

// Start runs the process and does not wait for it to be ready.
func (p *Process) Start() error {
	if err := p.launch(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	return nil
}

func (p *Process) launch() error {
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	argv := p.Argv()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env = append(p.cluster.Environ(), p.Env...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = childAttributes()

	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.cluster.closed.Load():
		return errors.New("the cluster is closed")
	case p.life.running():
		return errors.New("it is already running")
	}
	l, err := p.spawn(cmd)
	if err == nil {
		p.life = l
	}
	return err
}

// spawn starts cmd from a thread that lives exactly as long as the child, because the
// parent-death signal follows the thread and not the process.
func (p *Process) spawn(cmd *exec.Cmd) (*life, error) {
	l := &life{exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.cluster.config.Launch(p, cmd)
		l.process = cmd.Process
		started <- err
		if err == nil {
			l.err = cmd.Wait()
			close(l.exited)
		}
	}()
	return l, <-started
}

func (l *life) running() bool {
	if l == nil {
		return false
	}
	select {
	case <-l.exited:
		return false
	default:
		return true
	}
}

func (p *Process) current() *life {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.life
}

// Running reports whether the process has started and not ended. A frozen process is running.
func (p *Process) Running() bool { return p.current().running() }

// PID returns the process id of the newest run, or 0 before the first.
func (p *Process) PID() int {
	if l := p.current(); l != nil {
		return l.process.Pid
	}
	return 0
}

// Wait blocks until the process is not running, and returns how it ended.
func (p *Process) Wait() error {
	l := p.current()
	if l == nil {
		return nil
	}
	<-l.exited
	return l.err
}

// Signal sends sig to the process. It does nothing to one that is not running.
func (p *Process) Signal(sig syscall.Signal) {
	if l := p.current(); l != nil {
		_ = l.process.Signal(sig) // Fails only once our own child has ended.
	}
}

// Freeze pauses the process, as a long stall of its host would.
func (p *Process) Freeze() { p.Signal(syscall.SIGSTOP) }

// Thaw resumes a frozen process.
func (p *Process) Thaw() { p.Signal(syscall.SIGCONT) }

// Kill crashes the process and waits until it is gone.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	_ = p.Wait()
}

// Stop asks the process to end, kills it if it does not, and fails unless it ended cleanly.
func (p *Process) Stop() error {
	if !p.Running() {
		return nil
	}
	p.Signal(syscall.SIGTERM)
	p.Thaw()
	// On SIGQUIT a Go program writes its stacks to the log and ends, which shows where it hung.
	defer time.AfterFunc(stopGrace, func() { p.Signal(syscall.SIGQUIT) }).Stop()
	defer time.AfterFunc(stopGrace+time.Second, p.Kill).Stop()
	if err := p.Wait(); err != nil {
		return fmt.Errorf("stop %s: %w", p.Name, err)
	}
	return nil
}

// Restart stops the process, if it runs, and starts it again.
func (p *Process) Restart() error { return errors.Join(p.Stop(), p.Start()) }

// Wipe kills the process and deletes its data directory.
func (p *Process) Wipe() error {
	p.Kill()
	return os.RemoveAll(p.Data)
}

// LogTail returns the last lines that the process wrote.
func (p *Process) LogTail() string {
	log, err := os.Open(p.Log)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	info, err := log.Stat()
	if err != nil {
		return err.Error()
	}
	tail := make([]byte, logTailBytes)
	n, _ := log.ReadAt(tail, max(0, info.Size()-logTailBytes))
	lines := strings.Split(strings.TrimSpace(string(tail[:n])), "\n")
	return strings.Join(lines[max(0, len(lines)-logTailLines):], "\n")
}
