package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// Node is a machine. Its name is also its address.
type Node struct {
	Name string
	Role model.Role
	// Alias, if set, is the name that it gives itself.
	Alias string

	// Skew is the error of its wall clock, and Load is what its database reports.
	Skew time.Duration
	Load float64
	// Sync is how long its disk takes over a write.
	Sync time.Duration
	// BucketLatency is a round trip to the bucket, and BucketTrouble the share of requests that go
	// wrong. With BucketDown none gets through.
	BucketLatency time.Duration
	BucketTrouble float64
	BucketDown    bool
	// Served counts the snapshots that it has sent.
	Served int
	// Exit is why its last process ended by itself.
	Exit error

	c      *Cluster
	index  int
	logger *slog.Logger
	disk   disk
	// dark is set while the machine has no power, and so refuses no connection.
	dark bool
	// narrow is set while only small messages leave it.
	narrow bool
	// ambush, if set, is called as a task is about to call the bucket, the log or a peer.
	ambush func()
	// removing is set while an operator's request to remove it is open.
	removing bool

	// The replica, and the origin of the monotonic clock, outlast a start over but not a restart.
	replica *replica.Replica
	origin  time.Time
	process *process
	// The one for its role is set once the process has joined the cluster.
	writer  *writer
	learner *learner
}

// Add starts a node on an empty disk.
func (c *Cluster) Add(role model.Role) *Node {
	n := &Node{
		Name: fmt.Sprintf("%s-%d", role, len(c.Nodes)+1), Role: role, c: c, index: len(c.Nodes),
		Sync: time.Millisecond, BucketLatency: 10 * time.Millisecond,
	}
	n.logger, n.disk.lacking = slog.New(recorder{n}), role == model.Writer
	c.Nodes = append(c.Nodes, n)
	n.Start()
	return n
}

func (c *Cluster) named(name string) *Node {
	for _, n := range c.Nodes {
		if n.Name == name {
			return n
		}
	}
	panic("no node is named " + name)
}

// Select returns the nodes that match.
func (c *Cluster) Select(match func(*Node) bool) (nodes []*Node) {
	for _, n := range c.Nodes {
		if match(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Leader returns the writer that leads the highest term, or nil.
func (c *Cluster) Leader() (leader *Node) {
	var highest uint64
	for _, n := range c.Nodes {
		if n.writer != nil && n.writer.core.LeadingTerm() > highest {
			leader, highest = n, n.writer.core.LeadingTerm()
		}
	}
	return leader
}

// Up reports whether the node has a process, paused or not.
func (n *Node) Up() bool { return n.process != nil }

// Start starts a process, unless there is one.
func (n *Node) Start() {
	if !n.Up() {
		n.c.tracef(n.Name, "start")
		n.dark, n.Exit, n.replica = false, nil, replica.New()
		n.origin = epoch.Add(n.c.between(time.Hour, 1000*time.Hour))
		n.run()
	}
}

func (n *Node) run() {
	p := n.newProcess()
	n.process = p
	p.after(0, func() { p.spawn(p.join) })
}

// Crash kills the process. Its connections close, and what it has written reaches the disk.
func (n *Node) Crash() { n.halt("crash", false) }

// PowerOff stops the machine without a word to its peers. What it has not synced may be lost.
func (n *Node) PowerOff() { n.halt("power loss", true) }

func (n *Node) halt(how string, dark bool) {
	if !n.Up() {
		return
	}
	n.c.note(n.Name, how)
	n.process.kill()
	if w := n.writer; w != nil {
		w.interruptWrite(dark)
		if !dark {
			w.hangUp()
		}
	}
	if l := n.learner; l != nil && !dark {
		l.hangUp()
	}
	n.dark, n.process, n.writer, n.learner = dark, nil, nil, nil
}

// Terminate stops the process as SIGTERM does.
func (n *Node) Terminate() {
	switch w, l := n.writer, n.learner; {
	case w != nil:
		w.after(0, func() { w.spawn(w.resign) })
	case l != nil:
		l.after(0, func() {
			l.core.Leave()
			n.halt("stop", false)
		})
	default:
		n.halt("stop", false)
	}
}

// Pause freezes the process until Resume.
func (n *Node) Pause() {
	if n.Up() {
		n.c.note(n.Name, "pause")
		n.process.paused = true
	}
}

// Resume ends a pause.
func (n *Node) Resume() {
	if p := n.process; p != nil {
		n.c.After(0, func() {
			n.c.tracef(n.Name, "resume")
			p.wake()
		})
	}
}

// fail ends a process that has given up. As in production, it starts over by itself if it can.
func (n *Node) fail(err error) {
	n.c.tracef(n.Name, "gives up: %v", err)
	if !errors.Is(err, voter.ErrStartOver) {
		n.halt("exit", false)
		n.Exit = err
		return
	}
	if !n.disk.lacking {
		n.c.violate(Disks, "%s set a sound disk aside: %v", n.Name, err)
	}
	n.halt("start over", false)
	n.replaceDirectory(Directory{})
	n.run()
}

func (n *Node) failWitness(err error) {
	n.c.note(n.Name, "a disk is behind its witness")
	n.fail(fmt.Errorf("%w: %w", voter.ErrStartOver, err))
}

// ID returns the id of the node's directory or, on a learner, of its process.
func (n *Node) ID() uint64 {
	if n.learner != nil {
		return n.learner.core.Self.ID
	}
	return n.disk.id
}

// Status returns the node's view of the cluster.
func (n *Node) Status() roster.Status {
	switch {
	case n.writer != nil:
		return n.writer.core.Status()
	case n.learner != nil:
		return n.learner.core.Status()
	}
	return roster.Status{Waiting: "not running", Tolerance: -1}
}

// Read returns what the running node would list, and its label.
func (n *Node) Read() (*state.View, model.Read) { return n.replica.Read(n.process.Now()) }

// Submit passes a request to the node. There is no answer if its process ends first.
func (n *Node) Submit(op *peerpb.Op, done voter.Done) {
	p := n.process
	if p == nil {
		n.c.After(0, func() { done(model.Position{}, model.Refuse(model.Unreachable, "%s is down", n.Name)) })
		return
	}
	p.after(0, func() { p.submit(op, n.c.expectAnswer(p, done)) })
}

func (p *process) submit(op *peerpb.Op, done voter.Done) {
	switch n := p.node; {
	case n.writer != nil:
		n.writer.tell(func(c *voter.Core) { c.Submit(op, done) })
	case n.learner != nil:
		n.learner.core.Submit(op, done)
	default:
		done(model.Position{}, model.Refuse(model.NoMajority, "%s is not in the cluster yet", n.Name))
	}
}

// request is a blocking call on a Core.
func (p *process) request(ctx context.Context, start func(voter.Done)) (at model.Position, err error) {
	err = p.answer(ctx, func(done func(error)) {
		start(func(position model.Position, err error) {
			at = position
			done(err)
		})
	})
	return at, err
}

// Propose implements maintenance.Log.
func (p *process) Propose(ctx context.Context, command []byte) (model.Position, error) {
	return p.request(ctx, func(done voter.Done) { p.submit(&peerpb.Op{Command: command}, done) })
}

// View implements maintenance.Replica.
func (p *process) View() *state.View { return p.node.replica.View() }

// WaitApplied implements maintenance.Replica.
func (p *process) WaitApplied(ctx context.Context, index uint64) error {
	r := p.node.replica
	return p.await(ctx, func() bool { return r.Position().Index >= max(1, index) })
}

func (p *process) maintenanceDeps() maintenance.Deps {
	return maintenance.Deps{
		Node: p.node.Name, Replica: p, Bucket: p.bucket(), Objects: p.bucket(), Executor: executor{}, Runtime: p,
		Logger: p.node.logger, Fenced: func() { p.c.note(p.node.Name, "a fenced write is refused") },
	}
}
