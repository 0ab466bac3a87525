package sim

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

// Node is a machine.
type Node struct {
	Name string
	Role model.Role
	// Alias, if set, is the name that it gives itself.
	Alias string
	// Zone takes effect when it next starts.
	Zone string

	// Skew is the error of its wall clock, and Load is what its database reports.
	Skew time.Duration
	Load float64
	// Memory, if set, is the heap of the processes that it starts from now on.
	Memory int64
	// Sync is how long its disk takes over a write.
	Sync time.Duration
	// BucketLatency is a round trip to the bucket, and BucketTrouble the share of requests that go
	// wrong. BucketThrottle is the share that gets a 503, and with BucketDown none gets through.
	BucketLatency                 time.Duration
	BucketTrouble, BucketThrottle float64
	BucketDown                    bool
	// With ExecutorHangs, each call that reads files never returns, whatever becomes of its context.
	ExecutorHangs bool
	// DeleteDelay is how long its deletes take to reach the bucket.
	DeleteDelay time.Duration
	// With ReadsFail such a call fails, and with OwnsNothing the executor knows no file. A process
	// that starts with NoExecutor has none.
	ReadsFail, OwnsNothing, NoExecutor bool
	// Computing, if set, is how long an executor call keeps the machine's one core busy.
	Computing time.Duration
	// Slices, if set, is the longest that the loop then waits for the core. Crowding is the share of the core that other programs take.
	Slices   time.Duration
	Crowding float64
	// Served counts the snapshots that it has sent, and Requests its calls to the bucket.
	Served, Requests int
	// Lag, if set, is how long a writer's loop is held up after every Flush.
	Lag time.Duration
	// Exit is why its last process ended by itself.
	Exit error

	c     *Cluster
	index int
	// address is its name until it moves.
	address string
	logger  *slog.Logger
	disk    drive
	// dark is set while the machine has no power, and so refuses no connection.
	dark bool
	// dropsData is set while only small messages leave it.
	dropsData bool
	// denied holds parts of the keys that it may not write.
	denied []string
	// checkpointRequests counts those of Requests that are for checkpoints.
	checkpointRequests int
	// unreadable, unless it is empty, begins the keys that it cannot read.
	unreadable string
	// mishapAt is when it last made a request to the bucket that failed, or took seconds.
	mishapAt time.Duration
	// readingAt is when it was last a learner whose test of the bucket had passed.
	readingAt time.Duration
	// ambush, if set, is called as a task is about to call the bucket, the log or a peer.
	ambush func()
	// detain, if set, is given each of its writes of the ledger as that is about to arrive.
	detain func(arrive func())
	// hold, if set, is how long a writer's loop is held up once.
	hold time.Duration
	// operates is set on the machine of a restore, which is no member.
	operates bool
	// removing is set while an operator's request to remove it is open.
	removing bool

	process *process
	// replica is that of the last process.
	replica *replica.Replica
	// The one for its role is set once the process has joined the cluster.
	writer  *writer
	learner *reader
}

// Add starts a node on an empty disk.
func (c *Cluster) Add(role model.Role) *Node {
	n := &Node{
		Name: fmt.Sprintf("%s-%d", role, len(c.Nodes)+1), Role: role, c: c, index: len(c.Nodes),
		Sync: time.Millisecond, BucketLatency: 10 * time.Millisecond,
	}
	n.address, n.logger = n.Name, slog.New(recorder{n})
	if len(c.Zones) > 0 {
		n.Zone = c.Zones[n.index%len(c.Zones)]
	}
	if role == model.Reader {
		n.Memory = c.ReaderMemory
	}
	n.replaceDirectory(Directory{})
	c.Nodes = append(c.Nodes, n)
	n.Start()
	return n
}

// at returns the machine that has an address, or once had it.
func (c *Cluster) at(address string) *Node {
	name, _, _ := strings.Cut(address, "@")
	for _, n := range c.Nodes {
		if n.Name == name {
			return n
		}
	}
	panic("no node is named " + name)
}

// Move crashes the node and gives it a new address. Connections to the old one are refused.
func (n *Node) Move() {
	n.Crash()
	n.c.note(n.Name, "new address")
	n.address = fmt.Sprintf("%s@%d", n.Name, n.c.now)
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
	if n.Up() {
		return
	}
	c := n.c
	c.tracef(n.Name, "start")
	p := &process{c: c, node: n, noExecutor: n.NoExecutor, origin: c.between(time.Hour, 1000*time.Hour)}
	if n.NoExecutor {
		c.data.disowned = math.MaxInt64
	}
	n.process, n.dark, n.Exit, n.replica, c.processes = p, false, nil, replica.New(), append(c.processes, p)
	p.after(0, func() {
		p.spawn(func() {
			if n.Exit = p.run(); n.Exit != nil {
				n.halt("exit", false)
			} else {
				n.halt("stop", false)
			}
		})
	})
	p.every(auditInterval, func() {
		if n.writer != nil {
			c.checkLabel(n)
		}
	})
}

// These are far below production's, so that short runs restart from snapshots and trimmed logs too.
const (
	snapshotInterval = 2 * time.Second
	segmentBytes     = 36 << 10
)

// run is the node's program.
func (p *process) run() (err error) {
	c, n := p.c, p.node
	cfg := node.Config{
		Name: cmp.Or(n.Alias, n.Name), Role: n.Role, Address: n.address, Zone: n.Zone, Dir: dataDir, FullDir: n.Name, ExpectWriters: c.Writers, Place: c.Place, Uptime: c.Uptime,
		Build: roster.Build{Level: uint32(level.Newest)}, Settings: c.Settings, Replica: n.replica, Load: func() float64 { return n.Load }, CPUTime: p.chargeCPU, Logger: n.logger,
		Runtime: p, Disk: p.mount(), Network: p, Bucket: transfer.New(p, p.bucket(), bucketConnections),
		Budget: budget.New(budget.Config{Role: n.Role, Heap: n.Memory}), MinSilence: c.MinSilence,
		Tail: c.Tail, Batches: c.Batches, SnapshotInterval: snapshotInterval, SegmentBytes: segmentBytes, Observer: observer{p},
	}
	ctx, stop := context.WithCancel(context.Background())
	p.stop = stop
	if cfg.Probed, err = node.Probe(ctx, cfg); err != nil {
		return err
	}
	if p.member, err = node.Open(cfg); err != nil {
		return err
	}
	database := node.Database{
		Executor: model.StreamerOf(executor{n}), FoldsAll: true,
		Fenced: func() { c.note(n.Name, "a fenced write is refused") },
	}
	if folds := (folder{database.Executor, executor{n}}); c.Tiers {
		database.Executor = adder{folds}
	} else if c.Folds {
		database.Executor = folds
	}
	if p.noExecutor {
		database.Executor = nil
	}
	return p.member.Run(ctx, database)
}

// Crash kills the process. Its connections close, and what it has written stays in the page cache.
func (n *Node) Crash() { n.halt("crash", false) }

// PowerOff stops the machine without a word to its peers. What it has not synced may be lost.
func (n *Node) PowerOff() {
	n.cutPower()
	n.halt("power loss", true)
}

func (n *Node) halt(how string, dark bool) {
	p := n.process
	if p == nil {
		return
	}
	n.c.note(n.Name, how)
	for !dark && len(p.conns) > 0 {
		p.conns[0].Close()
	}
	p.dead, n.dark, n.process, n.writer, n.learner = true, dark, nil, nil, nil
	n.c.noteHalt()
}

// Terminate stops the process as SIGTERM does.
func (n *Node) Terminate() {
	p := n.process
	if p == nil || p.member == nil {
		n.halt("stop", false)
		return
	}
	p.after(0, func() {
		p.spawn(func() {
			_ = p.member.Resign(context.Background()) // It stops either way.
			p.stop()
		})
	})
}

// Drain is the first half of Terminate: the process has resigned, and a slow request keeps it running.
func (n *Node) Drain() {
	p := n.process
	p.after(0, func() { p.spawn(func() { _ = p.member.Resign(context.Background()) }) })
}

// Pause freezes the process until Resume.
func (n *Node) Pause() {
	if n.Up() {
		n.c.note(n.Name, "pause")
		n.process.chargeCPU()
		n.process.paused = true
	}
}

// Suspend is a pause of the whole machine, which its monotonic clock does not count.
func (n *Node) Suspend() {
	if p := n.process; p != nil && !p.paused {
		n.c.note(n.Name, "suspension")
		since := n.c.now
		p.chargeCPU()
		p.paused, p.backlog = true, []func(){func() { p.suspended += n.c.now - since }}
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

// ID returns the id of the node's directory or, on a learner, of its process.
func (n *Node) ID() uint64 {
	switch {
	case n.writer != nil:
		return n.writer.core.Self.ID
	case n.learner != nil:
		return n.learner.core.Self.ID
	}
	return n.storedID()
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
func (n *Node) Submit(op *peerpb.Op, done requests.Done) {
	p := n.process
	if p == nil {
		n.c.After(0, func() { done(model.Position{}, model.Refuse(model.Unreachable, "%s is down", n.Name)) })
		return
	}
	p.after(0, func() {
		done := n.c.expectAnswer(p, done)
		if p.member == nil {
			done(model.Position{}, model.Refuse(model.Unreachable, "%s does not listen yet", n.Name))
			return
		}
		p.spawn(func() { done(p.member.Submit(context.Background(), op)) })
	})
}
