package history

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/engine"
	"github.com/tidewell-grid/keelson/engine/influx"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/server"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// node is all that runs on a cluster: a server with the engine, leaders and a compactor. It stands in
// for a *keelson.Node as the engine's host.
type node struct {
	*service.Service
	cluster  *cluster
	server   *server.Server
	executor model.Streamer
	client   *http.Client
	logger   *slog.Logger
	// ingest carries the uploads of writes, and work all of maintenance.
	ingest, work *link

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	// stopLeader ends the newest leader, and stopDeposed the one before it.
	stopLeader, stopDeposed context.CancelFunc
	// standbys holds the writers that will lead the next terms, in order.
	standbys []writer
}

func startNode(c *cluster, logger *slog.Logger) *node {
	n := newNode(c, logger)
	n.maintain()
	return n
}

// newNode serves requests, and does no maintenance yet.
func newNode(c *cluster, logger *slog.Logger) *node {
	n := &node{cluster: c, logger: logger, ingest: &link{Store: c.store}, work: &link{Store: c.store}, stopLeader: func() {}, stopDeposed: func() {}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.Service = service.New(service.Config{Replica: c.replica, Consensus: c, Objects: objectsOf(c.store)})
	n.server = server.New(server.Config{Node: n.Service, Bucket: c.store, Logger: logger})
	n.executor = model.StreamerOf(engine.AttachTo(n, objectsOf(n.ingest), influx.On(n)))
	n.SetExecutor(n.executor)

	listener := pipes{make(chan net.Conn), n.ctx}
	n.client = &http.Client{Transport: &http.Transport{DialContext: listener.dial, DisableCompression: true}}
	c.elect()
	c.tick(0)
	n.running.Go(func() { _ = n.server.Serve(n.ctx, listener, func() {}) })
	n.running.Go(func() { c.keepTime(n.ctx) })
	return n
}

func (n *node) maintain() {
	n.elect()
	n.running.Go(func() { _ = n.runner("compactor-1").Compact(n.ctx, proposer{n.cluster, n.work, anyTerm}, 0) })
}

func (n *node) stop() {
	n.client.CloseIdleConnections()
	n.cancel()
	n.running.Wait()
}

func (n *node) runner(name string) *maintenance.Runner {
	return maintenance.NewRunner(maintenance.Deps{
		Node: name, Replica: n.cluster.replica, Bucket: transfer.New(machine.System(), n.work, bucket.Connections()), Probed: true, FoldsAll: true,
		Executor: n.executor, Runtime: machine.System(), Logger: n.logger,
	})
}

// writer is the maintenance of a process that can lead.
type writer struct {
	*maintenance.Runner
	ctx  context.Context
	stop context.CancelFunc
}

// elect starts the leader of the next term. The one that it deposes has not heard, and goes on. Each leader but the
// first has kept its folds through up to two terms of others.
func (n *node) elect() {
	const writers = 3
	n.stopDeposed()
	for len(n.standbys) < writers {
		ctx, stop := context.WithCancel(n.ctx)
		w := writer{n.runner(founder.Name), ctx, stop}
		n.running.Go(func() { _ = w.KeepFolds(ctx) })
		n.standbys = append(n.standbys, w)
	}
	leader, term := n.standbys[0], proposer{n.cluster, n.work, n.cluster.elect()}
	n.standbys, n.stopDeposed, n.stopLeader = n.standbys[1:], n.stopLeader, leader.stop
	n.running.Go(func() { _ = leader.Lead(leader.ctx, term) })
}

func (*node) Role() model.Role { return model.Writer }

func (n *node) Wall() (time.Time, bool)    { return n.Now(), true }
func (n *node) Resources() model.Resources { return n.Budget() }
func (*node) Overloaded() bool             { return false }
func (*node) RollupsLag() bool             { return false }
func (n *node) Level() int                 { return int(n.cluster.replica.Roster().Level) }

func (*node) ToWriter() http.Handler { return nil } // It is one.

func (*node) Demand(*http.Request, model.Right, string) error { return nil } // It has no credentials.

// The engine keeps values only for scopes, which need credentials too.
func (*node) Get(context.Context, string, model.Freshness) (model.Value, error) {
	return model.Value{}, errors.ErrUnsupported
}

func (*node) CompareAndSet(context.Context, string, uint64, []byte) (uint64, error) {
	return 0, errors.ErrUnsupported
}

func (n *node) BeginWrite(r *http.Request) *txn.Write {
	return txn.Begin(n, txn.Client{Context: r.Context(), Arrived: n.Now()}) // It is never paused.
}

func (n *node) Handle(pattern string, right model.Right, handler http.Handler) {
	n.server.Handle(pattern, right, handler)
}

func (n *node) HandleScoped(pattern string, right model.Right, handler http.Handler) {
	n.server.HandleScoped(pattern, right, handler)
}

// pipes is a listener with no socket, since fake time stands still while a goroutine waits on one.
type pipes struct {
	dialled chan net.Conn
	open    context.Context
}

func (p pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.dialled <- far:
		return near, nil
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.dialled:
		return conn, nil
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

func (pipes) Close() error   { return nil }
func (pipes) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }
