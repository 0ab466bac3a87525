package client

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A change leaves at once while fewer than promptBatches are out. So batches cost a lone change nothing, and grow with
	// the load. Each further batch follows the last by one more batchSpacing. To wait for an answer instead would double
	// the time of a save in a bare majority, which answers all batches together after each write to the bucket.
	promptBatches   = 4
	batchSpacing    = time.Millisecond
	maxInFlight     = 48
	maxBatchChanges = 1024
	maxBatchBytes   = 1 << 20
	maxQueued       = 1 << 16
	batchTimeout    = 15 * time.Second

	// A node gets patienceFactor times its usual latency, within these bounds, before a change is
	// also sent elsewhere. It scales so that a cluster that is slow everywhere is not sent
	// everything twice. An election takes about two saves, so the copy is there when it ends.
	patienceFactor = 2
	minPatience    = 25 * time.Millisecond
	maxPatience    = time.Second
	// A large change takes long anywhere, and a second copy of it is costly.
	patiencePerByte = time.Second / (1 << 20)
)

// attempt is one sending of a change to one node.
type attempt struct {
	ctx     context.Context
	request *api.CommitRequest
	size    int
	// waits is set if the change is expected to wait for the archive.
	waits bool
	// learn is called if a node says that it waits against expectation, even if its caller has left.
	learn   func()
	answers chan answer // has room for every answer
}

// hasTerms reports whether the change is a write of points. It has a short lease, so it waits for no batch.
func (a attempt) hasTerms() bool {
	return a.request.NotAfter != nil || len(a.request.Origins) > 0 || a.request.AsOf != 0
}

type answer struct {
	node *node
	at   model.Position
	err  error
	// waits is set if the node has said that the change is one that waits for the archive.
	waits bool
	// apart is set if the node has refused it only for being in a batch of plain changes.
	apart bool
	// leader is the address of the leader, if the node has named it.
	leader string
}

// node batches the commits bound for one URL.
type node struct {
	url     *url.URL
	catalog api.CatalogServiceClient

	mu sync.Mutex
	// A batch is answered as a whole. So the changes that wait for the archive have a lane of their own, and neither
	// slow the others nor stop them while the bucket is down.
	plain, waiting lane
	// alone counts the changes with terms that are out. Each travels by itself, and takes no batch's place.
	alone int
}

// lane holds the changes that may share a batch.
type lane struct {
	queue    []attempt
	inFlight int
	latency  time.Duration // moving average over answered batches
	// sent is when the last batch left, and timer runs until the next may.
	sent  time.Time
	timer *time.Timer
}

func (n *node) laneOf(a attempt) *lane {
	if a.waits {
		return &n.waiting
	}
	return &n.plain
}

// enqueue arranges for a to be answered once, and returns how long that may reasonably take.
func (n *node) enqueue(a attempt) (patience time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.laneOf(a)
	if len(l.queue)+n.alone >= maxQueued {
		a.answers <- answer{node: n, err: model.Refuse(model.Overloaded, "%d changes are waiting for %s", maxQueued, n.url.Host)}
		return maxPatience
	}
	if a.hasTerms() {
		n.alone++
		go n.sendAlone(a)
	} else if l.queue = append(l.queue, a); len(l.queue) == 1 {
		n.dispatch(l)
	}
	return min(max(patienceFactor*l.latency, minPatience), maxPatience) + time.Duration(a.size)*patiencePerByte
}

// dispatch sends the next batch as soon as it may leave. The caller holds the lock.
func (n *node) dispatch(l *lane) {
	if l.timer != nil {
		l.timer.Stop()
	}
	if len(l.queue) == 0 || l.inFlight >= maxInFlight {
		return
	}
	if wait := time.Until(l.sent.Add(time.Duration(l.inFlight+1-promptBatches) * batchSpacing)); wait > 0 {
		l.timer = time.AfterFunc(wait, func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.dispatch(l)
		})
		return
	}
	l.inFlight, l.sent = l.inFlight+1, time.Now()
	go func() {
		n.deliver(n.take(l))
		n.mu.Lock()
		defer n.mu.Unlock()
		l.inFlight--
		n.dispatch(l)
	}()
}

// deliver sends a batch, unless that is empty, and answers its attempts.
func (n *node) deliver(batch []attempt) {
	if len(batch) == 0 {
		return
	}
	res, err := n.send(batch)
	for i, a := range batch {
		reply := answer{node: n, err: err}
		if err == nil {
			reply.at, reply.err = res.Msg.Results[i].Model()
			reply.waits, reply.leader = res.Msg.Results[i].Waits, res.Header().Get(rpc.LeaderHeader)
		}
		if reply.waits && !a.waits {
			a.learn()
			refusal := api.RefusalIn(reply.err)
			reply.apart = refusal != nil && refusal.Reason == model.Overloaded
		}
		a.answers <- reply
	}
}

// take returns the next batch. A change too large to share a batch travels alone.
func (n *node) take(l *lane) []attempt {
	n.mu.Lock()
	defer n.mu.Unlock()
	var batch []attempt
	for size := 0; len(l.queue) > 0 && len(batch) < maxBatchChanges; {
		if a := l.queue[0]; a.ctx.Err() == nil {
			if size += a.size; batch != nil && size > maxBatchBytes {
				break
			}
			batch = append(batch, a)
		}
		l.queue[0] = attempt{}
		l.queue = l.queue[1:]
	}
	n.dispatch(l)
	return batch
}

func (n *node) send(batch []attempt) (*connect.Response[api.CommitBatchResponse], error) {
	ctx, cancel := context.WithTimeout(routeTo(context.Background(), n.url), batchTimeout)
	defer cancel()
	request := &api.CommitBatchRequest{Changes: make([]*api.CommitRequest, len(batch))}
	for i, a := range batch {
		request.Changes[i] = a.request
	}
	call := connect.NewRequest(request)
	if !batch[0].waits {
		call.Header().Set(rpc.PlainHeader, "1")
	}
	began := time.Now()
	res, err := n.catalog.CommitBatch(ctx, call)
	if err != nil {
		return nil, err
	}
	if len(res.Msg.Results) != len(batch) {
		return nil, fmt.Errorf("%s answered %d of %d changes", n.url.Host, len(res.Msg.Results), len(batch))
	}
	n.noteLatency(began, batch...)
	return res, nil
}

func (n *node) sendAlone(a attempt) {
	ctx, cancel := context.WithTimeout(routeTo(context.Background(), n.url), batchTimeout)
	defer cancel()
	began := time.Now()
	res, err := n.catalog.Commit(ctx, connect.NewRequest(a.request))
	reply := answer{node: n, err: err}
	if err == nil {
		reply.at, reply.leader = model.Position{Index: res.Msg.Index, Term: res.Msg.Term}, res.Header().Get(rpc.LeaderHeader)
		n.noteLatency(began, a)
	}
	a.answers <- reply
	n.mu.Lock()
	defer n.mu.Unlock()
	n.alone--
}

func (n *node) noteLatency(began time.Time, answered ...attempt) {
	// If others have answered it all, this node was frozen or cut off, which says nothing of its usual time.
	if slices.ContainsFunc(answered, func(a attempt) bool { return a.ctx.Err() == nil }) {
		n.mu.Lock()
		defer n.mu.Unlock()
		l := n.laneOf(answered[0])
		l.latency += (time.Since(began) - l.latency) / 8
	}
}
