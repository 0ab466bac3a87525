package sim

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/node"
)

// process is one run of a node's program. Its blocking code runs as coroutines, one at a time.
type process struct {
	c    *Cluster
	node *Node
	// member is nil until the node has opened its directory, and stop ends its Run.
	member *node.Node
	stop   context.CancelFunc
	// The monotonic clock begins at origin, and has stood still for the time suspended.
	origin, suspended time.Duration
	conns             []*conn

	noExecutor bool
	// hung are the executor's calls that wait for freeHung.
	hung  waiters
	freed int
	// computing counts the executor's calls that share the core with the loop.
	computing int
	// cpu is the processor time that they have had until the time charged.
	cpu, charged time.Duration

	dead, paused bool
	// backlog holds what happened during a pause.
	backlog []func()

	tasks, runnable []*task
}

type task struct {
	p      *process
	queued bool
	// A parked task is also woken when one of these is closed. Nothing tells of that, so they are polled.
	watched [2]<-chan struct{}

	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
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

// wake ends a pause. The tasks that the backlog starts go first, so the requests that have piled up
// reach a loop together.
func (p *process) wake() {
	backlog, older := p.backlog, len(p.tasks)
	p.chargeCPU()
	p.paused, p.backlog = false, nil
	p.handle(func() {
		for _, event := range backlog {
			event()
		}
		for _, t := range slices.Clone(p.tasks[older:]) {
			if !p.dead && !p.paused {
				p.resume(slices.Index(p.runnable, t))
			}
		}
	})
}

// unwound is the panic with which a task ends where it waits.
type unwound struct{}

// unwind ends the newest task first, since an older one may want a lock of its as it cleans up.
func (p *process) unwind() {
	p.dead = true
	for _, t := range slices.Backward(p.tasks) {
		p.c.running = t
		t.stop()
	}
}

// spawn starts a task.
func (p *process) spawn(body func()) {
	if p.dead {
		return
	}
	t := &task{p: p}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer p.c.catchPanic()
		t.yield = yield
		body()
	})
	p.tasks = append(p.tasks, t)
	t.wake()
}

// wake makes the task runnable. It looks again at whatever it waits for, so a needless wake is harmless.
func (t *task) wake() {
	if !t.queued {
		t.queued, t.p.runnable = true, append(t.p.runnable, t)
	}
}

// runTasks runs tasks, in an order that the seed picks, until all of them wait.
func (p *process) runTasks() {
	for !p.dead && !p.paused && (len(p.runnable) > 0 || p.poll()) {
		i := 0
		if len(p.runnable) > 1 {
			i = p.c.dice.IntN(len(p.runnable))
		}
		p.resume(i)
	}
}

// resume runs a runnable task until it waits.
func (p *process) resume(i int) {
	next := p.runnable[i]
	p.runnable, next.queued, p.c.running = slices.Delete(p.runnable, i, i+1), false, next
	if _, alive := next.resume(); !alive {
		p.tasks = slices.DeleteFunc(p.tasks, func(t *task) bool { return t == next })
	}
}

// poll wakes the tasks whose context has ended or whose channel is closed, and reports whether any has.
func (p *process) poll() bool {
	for _, t := range p.tasks {
		if isClosed(t.watched[0]) || isClosed(t.watched[1]) {
			t.wake()
		}
	}
	return len(p.runnable) > 0
}

func isClosed(ch <-chan struct{}) bool {
	if ch == nil {
		return false
	}
	select {
	case <-ch:
		return true
	default:
		return false
	}
}

// park suspends the running task until it is woken, ctx ends or the channel is closed.
func (c *Cluster) park(ctx context.Context, closed <-chan struct{}) {
	t := c.running
	t.watched = [2]<-chan struct{}{ctx.Done(), closed}
	if !t.yield(struct{}{}) {
		panic(unwound{})
	}
}

// waiters are the tasks that wait for one condition.
type waiters []*task

func (w *waiters) wakeAll() {
	for _, t := range *w {
		t.wake()
	}
	*w = (*w)[:0]
}

// await parks the running task until ready holds, or fails when ctx ends first. Whatever makes ready
// hold must wake the waiters, or close the channel.
func (c *Cluster) await(ctx context.Context, on *waiters, closed <-chan struct{}, ready func() bool) error {
	for !ready() {
		if err := ctx.Err(); err != nil {
			return err
		}
		if !slices.Contains(*on, c.running) {
			*on = append(*on, c.running)
		}
		c.park(ctx, closed)
	}
	return nil
}

// wait is an await that nothing cuts short.
func (c *Cluster) wait(on *waiters, ready func() bool) {
	_ = c.await(context.Background(), on, nil, ready) // That context never ends.
}

// step marks that a task is about to call the bucket, the log or a peer. An ambush takes hold here.
func (p *process) step() {
	if p.node.ambush != nil {
		p.node.ambush()
		p.c.running.wake()
		p.c.park(context.Background(), nil)
	}
}

// answer parks the running task until start's callback is given a result.
func (p *process) answer(ctx context.Context, start func(done func(error))) (err error) {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	var caller waiters
	answered := false
	start(func(result error) {
		if !answered {
			answered, err = true, result
			caller.wakeAll()
		}
	})
	if gaveUp := p.c.await(ctx, &caller, nil, func() bool { return answered }); gaveUp != nil {
		return gaveUp
	}
	return err
}
