// Package load drives a cluster through its public interface, and records every request and answer.
// It judges nothing, and shares no code with Keelson.
package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

const (
	timeout     = 6 * time.Second // of one request under load
	maxInFlight = 2000            // of one kind of request
	// retryFor is how long a change is resent. Twice this is within the usual Horizon.
	retryFor = 20 * time.Second
	burst    = 30 // changes that are sent at one instant
)

// RollupDelay is how long after its end a window is due.
const RollupDelay = record.Window / 4

// Config describes a load.
type Config struct {
	Client  *Client
	Bucket  *Bucket // nil leaves the bucket unwatched
	Standby *Bucket // nil unless the cluster has one
	Record  *record.Recorder
	Rate    float64       // a factor on the number of requests
	Keep    time.Duration // the retention of the expiring table, at most 20 s
	Settle  time.Duration // how long the cluster may take over anything that it must do by itself
	Erase   bool          // makes each order final at once, on a cluster whose undo window the record does not name
	Veils   bool          // leaves the first retention revocable
	Ballast bool          // makes each window of the lasting table large
}

// Load is the clients of one run.
type Load struct {
	Config
	ctx context.Context // ends every request

	veil      uint64 // the index of a revocable retention
	values    atomic.Int64
	lulls     atomic.Int64
	lastIndex atomic.Uint64 // of a recently saved change

	mu      sync.Mutex
	nodes   []string // URLs
	writers []string
	listed  map[string]listing // the newest of each catalog table
	keys    map[string]bool    // of every file that a table of points has listed
}

// Tables returns a Setup whose tables have a prefix.
func Tables(prefix string) record.Setup {
	setup := record.Setup{Lasting: prefix + "lasting", Expiring: prefix + "expiring", Archive: prefix + "archive"}
	for i := range 4 {
		setup.Catalogs = append(setup.Catalogs, fmt.Sprint(prefix, "files", i))
	}
	return setup
}

// New returns a load on some nodes. It sends nothing yet.
func New(ctx context.Context, config Config, nodes []string) *Load {
	return &Load{Config: config, ctx: ctx, nodes: slices.Clone(nodes), listed: map[string]listing{}, keys: map[string]bool{}}
}

// Include gives one more node its share of the load.
func (l *Load) Include(node string) (exclude func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.nodes = append(l.nodes, node)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		gone := func(other string) bool { return other == node }
		l.nodes, l.writers = slices.DeleteFunc(l.nodes, gone), slices.DeleteFunc(l.writers, gone)
	}
}

func (l *Load) rolledUp() []string { return []string{l.Record.Lasting, l.Record.Expiring} }

// Prepare sets the policies and plants objects that are not Keelson's.
func (l *Load) Prepare() error {
	var steps []func(context.Context) *record.Failure
	for _, tier := range l.Record.Tiers() {
		request := message{"id": newID(), "table": tier.Source, "into": tier.Table, "window": duration(tier.Window), "delay": duration(RollupDelay)}
		steps = append(steps, func(ctx context.Context) *record.Failure {
			return l.Client.Call(ctx, l.anyNode(), "MaintenanceService/SetRollup", request, new(position))
		})
	}
	if l.Bucket != nil {
		for _, key := range l.foreignKeys() {
			steps = append(steps, func(ctx context.Context) *record.Failure {
				return l.Bucket.request(ctx, http.MethodPut, key, foreignBody, nil)
			})
		}
	}
	for _, step := range steps {
		if err := l.await(l.Settle, step); err != nil {
			return fmt.Errorf("preparing the cluster: %w", err)
		}
	}
	send := l.retaining(l.Record.Expiring, l.Keep, !l.Veils)
	return l.insist(func(again bool) *record.Op {
		op := send(again)
		if !op.Erase {
			l.veil = op.Index
		}
		return op
	})
}

// Run sends requests until ctx ends, and then waits for their answers. It is an open loop: a node
// that hangs holds up no other request.
func (l *Load) Run(ctx context.Context) {
	var all sync.WaitGroup
	repeat := func(perSecond float64, atOnce int, request func(context.Context)) {
		all.Go(func() {
			slots, tick := make(chan struct{}, maxInFlight), time.Tick(time.Duration(float64(time.Second)/perSecond))
			for ctx.Err() == nil {
				for range min(atOnce, maxInFlight-len(slots)) {
					slots <- struct{}{}
					all.Go(func() { request(ctx); <-slots })
				}
				select {
				case <-tick:
				case <-ctx.Done():
				}
			}
		})
	}
	repeat(85*l.Rate, 1, l.change)
	repeat(l.Rate, burst, l.change)
	repeat(200*l.Rate, 1, l.listAny)
	repeat(4*l.Rate, 1, l.watch)
	repeat(40*l.Rate, 1, l.writeAny)
	repeat(15*l.Rate, 1, l.queryAny)
	repeat(10*l.Rate, 1, l.queryAnyTier)
	repeat(1, 1, l.deleteAny)
	repeat(4, 1, func(context.Context) {
		l.listRuns(&record.Op{Node: l.anyNode(), Table: pick(l.Record.Tiers()).Source}, 50)
	})
	repeat(20, 1, func(context.Context) { l.Status(l.anyNode()) })
	repeat(4, 1, l.probeAll)
	if l.Bucket != nil {
		repeat(20*l.Rate, 1, l.readHead)
		repeat(12*l.Rate, 1, l.seekListed)
	}
	if l.Standby != nil {
		repeat(8*l.Rate, 1, l.seekCopies)
	}
	if l.Ballast {
		repeat(1/record.Window.Seconds(), 1, l.writeBallast)
	}
	all.Wait()
}

// do times a request and records it. The end of the load does not cut it short.
func (l *Load) do(op *record.Op, request func(context.Context) *record.Failure) *record.Op {
	limit := timeout + l.Record.Slack
	if op.Final {
		limit = l.Settle
	}
	ctx, cancel := context.WithTimeout(l.ctx, limit)
	defer cancel()
	op.Sent = l.Record.Now()
	op.Fail = request(ctx)
	op.Got = l.Record.Now()
	l.Record.Add(op)
	return op
}

// attempt sends a change once, and records it.
type attempt func(again bool) *record.Op

// persist resends a change until it gets a final answer. It drops half of those that fail at
// first, which leaves the checks refusals that must never show, and doubts to resolve.
func persist(ctx context.Context, send attempt) *record.Op {
	op := send(false)
	if chance(0.5) {
		return op
	}
	final := func() bool {
		return op.OK() || op.SavedInPart() || op.Refused() && op.Fail.HTTP/100 == 4 && op.Fail.HTTP != http.StatusTooManyRequests
	}
	for end := op.Sent + retryFor; !final() && op.Got < end && sleep(ctx, rand.N(time.Second)); {
		op = send(true)
	}
	return op
}

// insist resends a change until it is saved.
func (l *Load) insist(send attempt) error {
	attempts := 0
	return l.await(l.Settle, func(context.Context) *record.Failure {
		attempts++
		return send(attempts > 1).Fail
	})
}

// Status records a node's view of the cluster.
func (l *Load) Status(node string) {
	op := &record.Op{Kind: record.Status, Node: node, Status: new(record.NodeStatus)}
	l.do(op, func(ctx context.Context) *record.Failure {
		return l.Client.Call(ctx, node, "ClusterService/GetStatus", message{}, op.Status)
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	if op.Status.Role == "writer" && slices.Contains(l.nodes, node) && !slices.Contains(l.writers, node) {
		l.writers = append(l.writers, node)
	}
}

// probeAll shows which nodes were there to answer, and how slow their machines were.
func (l *Load) probeAll(context.Context) {
	var all sync.WaitGroup
	l.mu.Lock()
	for _, node := range l.nodes {
		all.Go(func() {
			l.do(&record.Op{Kind: record.Ready, Node: node}, func(ctx context.Context) *record.Failure {
				return l.Client.Get(ctx, node+"/readyz")
			})
		})
	}
	l.mu.Unlock()
	all.Wait()
}

// anyNode favours the writers, so that many readers do not crowd them out.
func (l *Load) anyNode() string { return l.draw(0.3) }

func (l *Load) anyWriter() string { return l.draw(1) }

func (l *Load) draw(amongWriters float64) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.writers) > 0 && chance(amongWriters) {
		return pick(l.writers)
	}
	return pick(l.nodes)
}

func (l *Load) anyWant() record.Want {
	return pick([]record.Want{
		{},
		{},
		{Linearizable: true},
		{MinIndex: l.lastIndex.Load() + rand.Uint64N(3)},
		{MaxStaleness: time.Duration(1+rand.N(500)) * time.Millisecond},
	})
}

// await repeats a step until it succeeds. After the limit it returns the last failure.
func (l *Load) await(limit time.Duration, step func(context.Context) *record.Failure) error {
	for deadline := time.Now().Add(limit); ; {
		ctx, cancel := context.WithTimeout(l.ctx, timeout)
		fail := step(ctx)
		cancel()
		if fail == nil {
			return nil
		}
		if time.Now().After(deadline) || !sleep(l.ctx, 100*time.Millisecond) {
			return errors.New(fail.Message)
		}
	}
}

// sleep reports whether ctx outlasted d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func chance(p float64) bool { return rand.Float64() < p }

func pick[T any](from []T) T { return from[rand.N(len(from))] }
