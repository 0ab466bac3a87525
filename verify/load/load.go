// Package load drives a cluster through its public interface, and records every request and answer.
// It judges nothing.
package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/verify/record"
)

const (
	timeout     = 6 * time.Second // of one request under load
	maxInFlight = 2000            // of one kind of request
)

// Load is the clients of one run.
type Load struct {
	Nodes  []string // URLs
	Client *Client
	Bucket *Bucket // nil leaves the bucket unwatched
	Record *record.Writer
	Rate   float64       // a factor on the number of requests
	Settle time.Duration // how long the cluster may take to catch up once the load has ended

	values    atomic.Int64
	lastIndex atomic.Uint64 // of a recently saved change

	mu       sync.Mutex
	writers  []string
	listed   map[string]listing // the newest of each catalog table
	expiring []string           // keys that retention must remove
}

// Tables returns a Setup whose tables no earlier run has used.
func Tables() record.Setup {
	prefix := "verify_" + strings.ToLower(newID()[20:])
	setup := record.Setup{Lasting: prefix + "_lasting", Expiring: prefix + "_expiring"}
	for i := range 8 {
		setup.Catalogs = append(setup.Catalogs, fmt.Sprint(prefix, "_files", i))
	}
	return setup
}

// Prepare sets the policies and plants objects that are not Keelson's.
func (l *Load) Prepare(ctx context.Context) error {
	l.listed = map[string]listing{}
	var steps []func(context.Context) *record.Failure
	order := func(method string, request message) {
		request["id"] = newID()
		steps = append(steps, func(ctx context.Context) *record.Failure {
			return l.Client.Call(ctx, l.anyNode(), "MaintenanceService/"+method, request, new(position))
		})
	}
	for _, table := range []string{l.Record.Lasting, l.Record.Expiring} {
		order("SetRollup", message{"table": table, "into": record.RollupOf(table), "window": duration(record.Window)})
	}
	order("SetRetention", message{"table": l.Record.Expiring, "keep": duration(record.Keep)})
	if l.Bucket != nil {
		for _, key := range l.foreignKeys() {
			steps = append(steps, func(ctx context.Context) *record.Failure {
				return l.Bucket.request(ctx, http.MethodPut, key, foreignBody, nil)
			})
		}
	}
	for _, step := range steps {
		if fail := Await(ctx, l.Settle, step); fail != nil {
			return fmt.Errorf("preparing the cluster: %s", fail.Message)
		}
	}
	return nil
}

// Run sends requests until ctx ends. It is an open loop: a node that hangs holds up no other request.
func (l *Load) Run(ctx context.Context) {
	var all sync.WaitGroup
	repeat := func(perSecond float64, request func(context.Context)) {
		all.Go(func() {
			slots := make(chan struct{}, maxInFlight)
			for tick := time.Tick(time.Duration(float64(time.Second) / perSecond)); ctx.Err() == nil; <-tick {
				select {
				case slots <- struct{}{}:
					all.Go(func() { request(ctx); <-slots })
				default:
				}
			}
		})
	}
	repeat(100*l.Rate, l.change)
	repeat(150*l.Rate, l.listAny)
	repeat(2*l.Rate, l.watch)
	repeat(40*l.Rate, l.write)
	repeat(20*l.Rate, l.queryAny)
	repeat(1, l.delete)
	repeat(1, func(ctx context.Context) { l.listRuns(ctx, &record.Op{Node: l.anyNode()}, 50) })
	repeat(20, l.status)
	repeat(4, l.probeAll)
	if l.Bucket != nil {
		repeat(20, l.readHead)
		repeat(10, l.seekListed)
	}
	all.Wait()
}

// do times a request and records it. The end of the load does not cut it short.
func (l *Load) do(ctx context.Context, op *record.Op, request func(context.Context) *record.Failure) *record.Op {
	limit := timeout
	if op.Final {
		limit = l.Settle
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit)
	defer cancel()
	op.Sent = l.Record.Now()
	op.Fail = request(ctx)
	op.Got = l.Record.Now()
	if op.OK() || !op.Fail.Unsent || op.Kind == record.Ready {
		l.Record.Add(op)
	}
	return op
}

func (l *Load) status(ctx context.Context) {
	op := &record.Op{Kind: record.Status, Node: l.anyNode(), Status: new(record.NodeStatus)}
	l.do(ctx, op, func(ctx context.Context) *record.Failure {
		return l.Client.Call(ctx, op.Node, "ClusterService/GetStatus", message{}, op.Status)
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	if op.Status.Role == "writer" && !slices.Contains(l.writers, op.Node) {
		l.writers = append(l.writers, op.Node)
	}
}

// probeAll shows which nodes were there to answer, and how slow their machines were.
func (l *Load) probeAll(ctx context.Context) {
	var all sync.WaitGroup
	for _, node := range l.Nodes {
		all.Go(func() {
			l.do(ctx, &record.Op{Kind: record.Ready, Node: node}, func(ctx context.Context) *record.Failure {
				return l.Client.Get(ctx, node+"/readyz")
			})
		})
	}
	all.Wait()
}

// anyNode favours the writers, so that many readers do not crowd them out.
func (l *Load) anyNode() string {
	if chance(0.3) {
		return l.anyWriter()
	}
	return pick(l.Nodes)
}

func (l *Load) anyWriter() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.writers) == 0 {
		return pick(l.Nodes)
	}
	return pick(l.writers)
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

// Await repeats an attempt until it succeeds. After the limit it returns the last failure.
func Await(ctx context.Context, limit time.Duration, attempt func(context.Context) *record.Failure) *record.Failure {
	for deadline := time.Now().Add(limit); ; {
		bounded, cancel := context.WithTimeout(ctx, timeout)
		fail := attempt(bounded)
		cancel()
		if fail == nil || time.Now().After(deadline) || !sleep(ctx, 100*time.Millisecond) {
			return fail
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
