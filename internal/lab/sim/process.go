package sim

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// process is one run of a node under one identity. Its blocking code runs as coroutines, one at a
// time. It is the machine.Runtime.
type process struct {
	c    *Cluster
	node *Node
	ctx  context.Context
	end  context.CancelFunc

	dead, paused bool
	// backlog holds what happened during a pause, and waking is set while that is taken in.
	backlog []func()
	waking  bool

	tasks   []*task
	running *task
}

type task struct {
	// The task goes on when ready holds or ctx ends.
	ctx   context.Context
	ready func() bool

	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
}

func (n *Node) newProcess() *process {
	p := &process{c: n.c, node: n}
	p.ctx, p.end = context.WithCancel(context.Background())
	n.c.processes = append(n.c.processes, p)
	return p
}

func (p *process) after(d time.Duration, do func()) { p.c.schedule(d, p, do) }

// every makes up no call that a pause has cost.
func (p *process) every(interval time.Duration, do func()) {
	var again func()
	again = func() {
		p.after(interval, again)
		do()
	}
	p.after(p.c.around(interval), again)
}

func (p *process) handle(event func()) {
	switch {
	case p.dead:
	case p.paused:
		p.backlog = append(p.backlog, event)
	default:
		event()
		p.runTasks()
	}
}

func (p *process) wake() {
	backlog := p.backlog
	p.paused, p.backlog, p.waking = false, nil, true
	p.handle(func() {})
	for _, event := range backlog {
		p.handle(event)
	}
	p.waking = false
}

func (p *process) kill() {
	p.dead = true
	p.end()
}

// unwound is the panic with which a task ends where it waits.
type unwound struct{}

func (p *process) unwind() {
	p.kill()
	for _, t := range p.tasks {
		p.running = t
		t.stop()
	}
}

// spawn starts a task.
func (p *process) spawn(body func()) {
	if p.dead {
		return
	}
	t := &task{ctx: p.ctx, ready: func() bool { return true }}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer p.c.catchPanic()
		t.yield = yield
		body()
	})
	p.tasks = append(p.tasks, t)
}

// runTasks runs tasks, in an order that the seed picks, until all of them wait.
func (p *process) runTasks() {
	for !p.dead && !p.paused {
		var next *task
		runnable := 0
		for _, t := range p.tasks {
			if t.ready() || t.ctx.Err() != nil {
				if runnable++; runnable == 1 || p.c.dice.IntN(runnable) == 0 {
					next = t
				}
			}
		}
		if next == nil {
			return
		}
		p.running = next
		if _, alive := next.resume(); !alive {
			p.tasks = slices.DeleteFunc(p.tasks, func(t *task) bool { return t == next })
		}
	}
}

// await parks the running task until ready holds, or fails when ctx ends first.
func (p *process) await(ctx context.Context, ready func() bool) error {
	t := p.running
	t.ctx, t.ready = ctx, ready
	if !t.yield(struct{}{}) {
		panic(unwound{})
	}
	if ready() {
		return nil
	}
	return ctx.Err()
}

// wait cannot fail, since a dead process runs no task.
func (p *process) wait(ready func() bool) { _ = p.await(p.ctx, ready) }

// answer parks the running task until start's callback is given a result.
func (p *process) answer(ctx context.Context, start func(done func(error))) (err error) {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if p.node.ambush != nil {
		p.node.ambush()
		p.wait(func() bool { return true }) // A pause takes hold here.
	}
	answered := false
	start(func(result error) {
		if !answered {
			answered, err = true, result
		}
	})
	if gaveUp := p.await(ctx, func() bool { return answered }); gaveUp != nil {
		return gaveUp
	}
	return err
}

func (p *process) Now() time.Time             { return p.node.origin.Add(p.c.now) }
func (p *process) Read(b []byte) (int, error) { return p.c.Read(b) }

func (p *process) Sleep(ctx context.Context, d time.Duration) error {
	over := false
	p.after(max(0, d), func() { over = true })
	_ = p.await(ctx, func() bool { return over }) // The result is the context's either way.
	return ctx.Err()
}

func (p *process) WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	p.after(d, func() { cancel(context.DeadlineExceeded) })
	return timeout{ctx}, func() { cancel(nil) }
}

type timeout struct{ context.Context }

func (t timeout) Err() error {
	err := t.Context.Err()
	if err != nil && errors.Is(context.Cause(t.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

func (p *process) NewGroup() machine.Group { return &group{p: p} }

type group struct {
	p       *process
	running int
}

func (g *group) Go(body func()) {
	g.running++
	g.p.spawn(func() {
		body()
		g.running--
	})
}

func (g *group) Wait() { g.p.wait(func() bool { return g.running == 0 }) }

func (p *process) NewSemaphore(permits int) machine.Semaphore {
	return &semaphore{p: p, permits: permits}
}

type semaphore struct {
	p              *process
	permits, taken int
}

func (s *semaphore) Acquire(ctx context.Context) error {
	err := s.p.await(ctx, func() bool { return s.taken < s.permits })
	if err == nil {
		s.taken++
	}
	return err
}

func (s *semaphore) Release() { s.taken = max(0, s.taken-1) }

func (p *process) Wall() time.Time { return p.c.trueTime().Add(p.node.Skew) }

func (p *process) Await(ctx context.Context, closed <-chan struct{}) error {
	return p.await(ctx, func() bool {
		select {
		case <-closed:
			return true
		default:
			return false
		}
	})
}

func (p *process) NewSignal() machine.Signal { return &signal{p: p} }

type signal struct {
	p      *process
	raised bool
}

func (s *signal) Raise() { s.raised = true }

func (s *signal) Wait(ctx context.Context) error {
	defer func() { s.raised = false }()
	return s.p.await(ctx, func() bool { return s.raised })
}

func (s *signal) WaitUntil(ctx context.Context, deadline time.Time) error {
	s.p.after(max(0, deadline.Sub(s.p.Now())), s.Raise)
	return s.Wait(ctx)
}

func (s *signal) WaitWhile(ctx, _ context.Context) error { return s.Wait(ctx) }
