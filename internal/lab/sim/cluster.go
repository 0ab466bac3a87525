// Package sim runs a whole cluster in one thread, on a clock, disks, a network and a bucket that a
// seed controls. Each machine runs package node as production does, on those four seams. Here are
// only the scheduler, the fakes, the faults, the load and the checks.
//
// Every promise is checked as the cluster runs. Explore plays a random scenario, and a test can
// script its own on a Cluster. The same seed always gives the same run.
package sim

import (
	"container/heap"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// beginning is when every run begins.
var beginning = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Config describes a cluster.
type Config struct {
	Seed                         uint64
	Writers, Readers, Compactors int
	// Zones, if there are any, are given to the nodes in turn.
	Zones []string
	// Place is where a node that starts is told that the bucket is. Every place leads to the same store.
	Place bucket.Place
	// Uptime, if set, is what a node that starts is told of its machine's boot.
	Uptime func() (boot string, up time.Duration)
	// Level, unless it is zero, is the one at which the cluster is founded.
	Level    level.Level
	Settings roster.Settings
	Tail     voter.Tail
	Batches  voter.Batches
	// MinSilence is every writer's.
	MinSilence time.Duration
	// Folds has every writer fold every window.
	Folds bool
	// Tiers does too, with an executor that also adds and drafts. A scenario then has two more rollups above the kept table's.
	Tiers bool
	// ReaderMemory is the Memory of each reader that is added.
	ReaderMemory int64
	// Trace, if set, gets a line for each fault, log record, commit and write to the bucket. With
	// TraceMessages it gets each message too.
	Trace         io.Writer
	TraceMessages bool
}

// Cluster is a simulated cluster. It must be closed.
type Cluster struct {
	Config
	Network
	Manners Manners
	// Nodes holds every machine, running or not. The first writers come first.
	Nodes []*Node
	// Reached counts how often each notable thing has happened.
	Reached map[string]int
	// LargestFed is the size of the longest message of effects that a reader has been sent.
	LargestFed int

	now    time.Duration
	events events
	seq    uint64
	dice   *rand.Rand
	// leapt is how far true time has jumped, as it does across an outage of every machine.
	leapt time.Duration
	// digest sums up all that has happened.
	digest uint64

	store *bucket.Memory
	keys  map[string]*keyWrites
	// uploading is how much longer the bucket takes to store a file, by its table.
	uploading map[string]time.Duration
	processes []*process
	running   *task
	history   history
	data      data
	votes     votes
	elections elections
	waiting   []*question
	violation *Violation
	unchecked bool
	// mirrored is set if a standby is to get the object of every file.
	mirrored bool
	// turning, if set, is told of each turning point.
	turning func(turningPoint, []*Node)
}

// New returns a cluster whose nodes are about to start.
func New(cfg Config) *Cluster {
	c := &Cluster{Config: cfg, Reached: map[string]int{}, dice: rand.New(rand.NewPCG(cfg.Seed, 0x6b65656c736f6e))}
	c.Network = Network{Latency: 500 * time.Microsecond}
	c.store, c.keys = bucket.NewMemory(c.trueTime), map[string]*keyWrites{}
	c.history, c.data, c.votes, c.elections = newHistory(), newData(), newVotes(), newElections()
	if cfg.Level != 0 {
		claim := discovery.Claim{Cluster: discovery.Cluster{ID: "simulated", Epoch: 1}, ExpectWriters: cfg.Writers, Level: cfg.Level}
		must(0, discovery.Replace(context.Background(), c.store, claim, ""))
	}
	c.After(auditInterval, c.checkAnswered)
	for range cfg.Writers {
		c.Add(model.Writer)
	}
	for range cfg.Readers {
		c.Add(model.Reader)
	}
	for range cfg.Compactors {
		c.Add(model.Compactor)
	}
	return c
}

// Close releases the cluster's coroutines.
func (c *Cluster) Close() {
	for _, p := range c.processes {
		p.unwind()
	}
}

// Now returns how long the cluster has run.
func (c *Cluster) Now() time.Duration { return c.now }

func (c *Cluster) trueTime() time.Time { return beginning.Add(c.now + c.leapt) }

// Leap moves the clocks of all nodes and of the bucket, and no monotonic one.
func (c *Cluster) Leap(d time.Duration) { c.leapt += d }

// Run lets time pass, unless a promise has been broken.
func (c *Cluster) Run(d time.Duration) {
	defer c.catchPanic()
	end := c.now + d
	for c.violation == nil && len(c.events) > 0 && c.events[0].at <= end {
		e := heap.Pop(&c.events).(*event)
		if c.now = e.at; e.on != nil {
			e.on.handle(e.do)
		} else {
			e.do()
		}
	}
	if c.violation == nil {
		c.now = end
	}
}

func (c *Cluster) catchPanic() {
	if problem := recover(); problem != nil && problem != (unwound{}) {
		c.violate(Panic, "%v\n%s", problem, debug.Stack())
	}
}

// Until runs for at most limit, in steps, and reports whether the condition came to hold.
func (c *Cluster) Until(limit, step time.Duration, holds func() bool) bool {
	for end := c.now + limit; c.violation == nil && c.now < end && !holds(); {
		c.Run(step)
	}
	return c.violation == nil && holds()
}

// After schedules something outside any process.
func (c *Cluster) After(d time.Duration, do func()) { c.schedule(d, nil, do) }

func (c *Cluster) schedule(d time.Duration, on *process, do func()) {
	c.seq++
	heap.Push(&c.events, &event{c.now + d, c.seq, on, do})
}

type event struct {
	at  time.Duration
	seq uint64
	on  *process
	do  func()
}

// events is a heap by time, and then by the order of scheduling.
type events []*event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *events) Push(e any)   { *q = append(*q, e.(*event)) }

func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].seq < q[j].seq
}

func (q *events) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// The checks, by the promise that they keep.
const (
	Saved    = "P1 saved"
	Roles    = "P2 roles"
	Once     = "P3 once"
	Lead     = "P4 lead"
	Reads    = "P5 reads"
	Disks    = "P6 disks"
	Restored = "restores"
	Standby  = "standbys"
	Undone   = "undos"
	Liveness = "liveness"
	Panic    = "panic"
)

// Violation is a broken promise.
type Violation struct {
	Seed    uint64
	At      time.Duration
	Promise string
	Detail  string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("seed %d breaks %s at %v: %s", v.Seed, v.Promise, v.At, v.Detail)
}

// Err returns the first *Violation, at which the cluster stopped, or nil.
func (c *Cluster) Err() error {
	if c.violation == nil {
		return nil
	}
	return c.violation
}

func (c *Cluster) violate(promise, format string, args ...any) {
	if c.violation == nil && (!c.unchecked || promise == Panic || promise == Standby || promise == Restored && c.history.fenced) {
		c.violation = &Violation{c.Seed, c.now, promise, fmt.Sprintf(format, args...)}
	}
}
