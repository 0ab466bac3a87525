package keelson

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/machine/logs"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/relay"
	"github.com/tidewell-grid/keelson/internal/server"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/server/intake"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/quota"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

// Node is one member of a cluster. Its methods are safe for concurrent use.
type Node struct {
	config    Config
	lines     *logs.Queue
	budget    *budget.Budget
	listener  net.Listener
	probes    net.Listener // nil without a ProbeListen
	store     *bucket.S3
	transfers transfer.Store
	quota     quota.Meter
	replica   *replica.Replica
	consensus *node.Node
	service   *service.Service
	relay     *relay.Relay // nil on a writer, and without credentials
	arrivals  *relay.Arrivals
	deadlines *deadlines
	toWriter  http.Handler
	server    *server.Server
	chores    []func(context.Context)
	warming   *warming // nil unless WarmUp was called on a reader
	// used is set by Run or Close, whichever comes first.
	used, stopped atomic.Bool
}

// Open checks the configuration and the bucket, binds the address and opens the data directory.
// Nothing is served until Run. Run releases them when it returns; a node that is not run needs Close.
func Open(ctx context.Context, config Config) (*Node, error) {
	config = config.withDefaults()
	lines := logs.NewQueue(config.Logger)
	defer lines.Flush()
	config.Logger = lines.Logger()
	if err := config.validate(); err != nil {
		return nil, err
	}
	credentials, err := config.loadCredentials()
	if err != nil {
		return nil, err
	}
	n := &Node{config: config, lines: lines, replica: replica.New()}
	if n.budget, err = config.newBudget(); err != nil {
		return nil, err
	}
	if n.store, err = bucket.Open(ctx, bucket.Config{URL: config.Bucket, Endpoint: config.S3Endpoint, Logger: config.Logger}); err != nil {
		return nil, err
	}
	n.transfers = transfer.New(machine.System(), n.store, bucket.Connections())
	member := config.member(n.store, n.transfers, n.replica)
	// Until it listens, clients are turned away at once instead of waiting out the bucket.
	if member.Probed, err = node.Probe(ctx, member); err != nil {
		return nil, fmt.Errorf("cannot use %s: %w", config.Bucket, err)
	}
	if err := n.listen(); err != nil {
		return nil, err
	}
	if err := n.assemble(member, credentials); err != nil {
		return nil, errors.Join(err, n.closeListeners())
	}
	return n, nil
}

func (n *Node) listen() (err error) {
	if n.listener, err = net.Listen("tcp", n.config.Listen); err != nil || n.config.ProbeListen == "" {
		return err
	}
	if n.probes, err = net.Listen("tcp", n.config.ProbeListen); err != nil {
		n.listener.Close()
		return fmt.Errorf("the address for probes: %w", err)
	}
	return nil
}

func (n *Node) closeListeners() error {
	if n.probes == nil {
		return n.listener.Close()
	}
	return errors.Join(n.listener.Close(), n.probes.Close())
}

// ProbeURL returns where the node answers probes. That is its URL, unless it has a ProbeListen.
func (n *Node) ProbeURL() string {
	if n.probes == nil {
		return n.URL()
	}
	return "http://" + n.probes.Addr().String()
}

func (n *Node) assemble(member node.Config, credentials *identity.Credentials) (err error) {
	c := &n.config
	if c.Advertise, err = c.address(n.listener.Addr().(*net.TCPAddr).Port); err != nil {
		return err
	}
	network := peer.TCP{Budget: n.budget}
	if credentials != nil {
		network.Credentials = credentials
		member.Certified, member.Revocations = true, credentials.Revocations()
		member.Expiry = health.ExpiryNotices(credentials, c.Role)
	}
	member.Address, member.Network, member.Late = c.Advertise, network, n.budget.ObserveConsensusWait
	meter := &intake.Meter{}
	member.Budget, member.Intake = n.budget, meter.Report
	if n.consensus, err = node.Open(member); err != nil {
		return err
	}
	if c.Role == model.Writer {
		n.quota.Quota, n.quota.Committed = c.BucketQuota, n.newlyCommitted()
	}
	n.service = service.New(service.Config{
		Budget: n.budget, Replica: n.replica, Consensus: n.consensus, Stir: n.consensus.Stir, Pager: n.consensus.Pager(), Objects: n.Objects(),
		Certify: n.consensus.Certify, Wall: n.consensus.Wall,
	})
	if credentials != nil && c.Role != model.Writer {
		n.relay = relay.New(n.service, credentials)
	}
	n.arrivals = &relay.Arrivals{Now: n.service.Now}
	n.deadlines = &deadlines{now: n.service.Now, wall: n.Wall}
	n.toWriter = relay.Forward(n.service, n.arrivals, credentials)
	n.server = server.New(server.Config{
		Version: c.Version, Node: n.service, Relay: n.relay, Bucket: n.transfers.As(transfer.Archive),
		Traffic: traffic{n.store, n.transfers, &n.quota}, Intake: meter, Requests: n.store.Requests, Credentials: credentials, Logger: c.Logger,
		Originals: n.transfers.As(transfer.Maintenance).For("adoption"), Location: n.store.Place().Location, Versions: n.store,
	})
	n.server.HandlePeers(peer.PathPrefix, network.Handler(n.consensus.Serve))
	return nil
}

// Run joins or founds the cluster and serves until ctx ends. It then hands over the lead, answers
// the requests that it has accepted, and returns nil. Commit and List work until it returns.
//
// The executor reads the database's files for rollups, deletes and compaction. If it is nil, the
// node reads none: retention still runs, and a delete drops only the files that it covers whole.
func (n *Node) Run(ctx context.Context, executor model.Executor) error {
	if n.used.Swap(true) {
		return errors.New("the node has already been run or closed")
	}
	n.config.Logger.Info("serving", "role", n.config.Role, "url", n.URL(), "bucket", n.config.Bucket)
	defer n.lines.Flush()
	defer n.stopped.Store(true)
	streamer := guard.Executor(executor, n.config.Logger)
	n.service.SetExecutor(streamer)
	group, ctx := errgroup.WithContext(ctx)
	// Consensus outlives the server, whose last requests still need it.
	member, leave := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error {
		return n.consensus.Run(member, node.Database{Resources: n.budget, Executor: streamer, Fenced: n.service.CountFencedWrite, Warmth: n.service.RecordWarmth})
	})
	go n.arrivals.Watch(member)
	go n.budget.Follow(member, n.countFiles)
	if n.warming != nil {
		group.Go(func() error {
			n.warmUp(ctx)
			return nil
		})
	}
	if n.config.Role == model.Writer {
		for _, chore := range n.chores {
			group.Go(func() error {
				chore(ctx)
				return nil
			})
		}
		group.Go(func() error {
			n.quota.Run(ctx, machine.System(), n.transfers.As(transfer.Maintenance).For("quota"))
			return nil
		})
		group.Go(func() error {
			discovery.KeepTryingLedger(member, machine.System(), n.transfers.Once(), n.config.Name, n.replica.Roster, n.consensus.Rests)
			return nil
		})
		group.Go(func() error {
			maintenance.KeepTryingUploads(member, machine.System(), n.transfers.Once(), n.replica, streamer, n.consensus.Rests)
			return nil
		})
	}
	if n.probes != nil {
		context.AfterFunc(member, func() { n.probes.Close() }) // A node that drains is alive, and says that it is not ready.
		group.Go(func() error { return n.server.ServeProbes(n.probes) })
	}
	group.Go(func() error {
		defer leave()
		return n.server.Serve(ctx, n.listener, func() { n.handOver(member) })
	})
	return group.Wait()
}

func (n *Node) countFiles() int {
	if view := n.replica.View(); view != nil {
		return view.Catalog().Held()
	}
	return 0
}

// Close releases the address and the data directory of a node that has not been run. After a call
// to Run it does nothing, so it can be deferred: a running node stops when its context ends.
func (n *Node) Close() error {
	if n.used.Swap(true) {
		return nil
	}
	n.stopped.Store(true)
	return errors.Join(n.closeListeners(), n.consensus.Close())
}

func (n *Node) handOver(ctx context.Context) {
	if err := n.consensus.Resign(ctx); err != nil {
		n.config.Logger.Warn("stopping without a successor", "error", err)
	}
}
