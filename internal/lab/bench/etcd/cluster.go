package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tidewell-grid/keelson/internal/lab/bench"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
)

// serverFlags lift the limits that would stop the load or delay a join, and spare learners needless snapshots.
var serverFlags = []string{
	"--quota-backend-bytes=8589934592", "--max-learners=1000", "--max-txn-ops=32768", "--max-request-bytes=16777216",
	"--snapshot-count=100000", "--snapshot-catchup-entries=100000", "--strict-reconfig-check=false", "--log-level=error",
}

type system struct {
	*command
	server, timeouts string
}

func (s *system) Name() string { return "etcd, " + s.timeouts + " timeouts" }

func (s *system) Start(ctx context.Context, setup bench.Setup, f bench.Fault) (bench.Cluster, error) {
	if f != "" && f != bench.StallDisk {
		return nil, fmt.Errorf("%w: etcd has no bucket, and the link proxy cannot tell its peers apart", bench.ErrUnsupported)
	}
	dir, err := os.MkdirTemp("", "etcd-bench-")
	if err != nil {
		return nil, err
	}
	c := &cluster{system: s, setup: setup, dir: dir, slowDisks: setup.Realistic || f == bench.StallDisk, network: fault.NewNetwork()}
	if setup.Realistic {
		c.network.SetDelay(bench.RealisticRoundTrip / 2)
		c.healthyDisk.Delay = bench.RealisticFsync
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	if err := c.found(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

type cluster struct {
	*system
	setup       bench.Setup
	dir         string
	network     *fault.Network
	slowDisks   bool
	healthyDisk fault.DiskState

	voters, readers []bench.Node
	leader          atomic.Pointer[member] // as last seen
	batcher         batcher
	// unanswered holds the ids of the changes that an attempt may have applied.
	unanswered sync.Map

	// joining lets one learner join or leave at a time: one that boots checks the member list that
	// it was given against the cluster's, and waits on any other that is still booting.
	joining  sync.Mutex
	members  []*member
	watchers []*watcher
	named    int
}

func (c *cluster) found(ctx context.Context) error {
	for range c.setup.Writers {
		m, err := c.newMember(false)
		if err != nil {
			return err
		}
		c.voters = append(c.voters, m)
	}
	for _, m := range c.members {
		if err := m.start(); err != nil {
			return err
		}
	}
	err := local.Poll(ctx, func(ctx context.Context) error {
		_, _, err := c.Leader(ctx)
		return err
	})
	for len(c.readers) < c.setup.Readers && err == nil {
		var reader bench.Node
		reader, err = c.AddReader(ctx)
		c.readers = append(c.readers, reader)
	}
	return err
}

func (c *cluster) Writers() []bench.Node { return c.voters }
func (c *cluster) Readers() []bench.Node { return c.readers }

func (c *cluster) Leader(ctx context.Context) (bench.Node, uint64, error) {
	var leader *member
	views := map[[2]uint64]bool{}
	var term uint64
	for _, voter := range c.voters {
		m := voter.(*member)
		status, err := pb.NewMaintenanceClient(m.conn).Status(ctx, &pb.StatusRequest{})
		if err != nil {
			return nil, 0, fmt.Errorf("%s: %w", m.name, err)
		}
		m.id.Store(status.Header.MemberId)
		if views[[2]uint64{status.Leader, status.RaftTerm}] = true; status.Leader == status.Header.MemberId {
			leader, term = m, status.RaftTerm
		}
	}
	if leader == nil || len(views) > 1 {
		return nil, 0, errors.New("the voters do not follow one leader")
	}
	c.leader.Store(leader)
	return leader, term, nil
}

func (c *cluster) Inject(ctx context.Context, f bench.Fault, voter bench.Node) (func() error, error) {
	m := voter.(*member)
	switch f {
	case bench.Crash:
		return m.restart, m.signal(syscall.SIGKILL)
	case bench.Terminate:
		return m.restart, m.signal(syscall.SIGTERM)
	case bench.Freeze:
		return func() error { return m.signal(syscall.SIGCONT) }, m.signal(syscall.SIGSTOP)
	case bench.StallDisk:
		m.disk.Set(fault.DiskState{Stalled: true})
		return func() error { m.disk.Set(c.healthyDisk); return nil }, nil
	case bench.Transfer:
		next := c.voters[(slices.Index(c.voters, voter)+1)%len(c.voters)].(*member)
		_, err := pb.NewMaintenanceClient(m.conn).MoveLeader(ctx, &pb.MoveLeaderRequest{TargetID: next.id.Load()})
		return func() error { return nil }, err
	default:
		return nil, bench.ErrUnsupported
	}
}

func (c *cluster) AddReader(ctx context.Context) (bench.Node, error) {
	c.joining.Lock()
	defer c.joining.Unlock()
	if c.Watchers {
		w, err := newWatcher(c.voters[len(c.watchers)%len(c.voters)].(*member), len(c.watchers))
		c.watchers = append(c.watchers, w)
		return w, err
	}
	m, err := c.newMember(true)
	if err != nil {
		return nil, err
	}
	err = c.reconfigure(ctx, func(ctx context.Context, leader pb.ClusterClient) error {
		added, err := leader.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{m.peerURL}, IsLearner: true})
		m.id.Store(added.GetMember().GetID())
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := m.start(); err != nil {
		return nil, err
	}
	return m, local.Poll(ctx, m.answersPeers)
}

func (c *cluster) RemoveReader(ctx context.Context, reader bench.Node) error {
	c.joining.Lock()
	defer c.joining.Unlock()
	m, learner := reader.(*member)
	if !learner {
		reader.(*watcher).stop()
		return nil
	}
	m.stop()
	c.members = slices.DeleteFunc(c.members, func(other *member) bool { return other == m })
	return errors.Join(os.RemoveAll(m.dir), c.reconfigure(ctx, func(ctx context.Context, leader pb.ClusterClient) error {
		_, err := leader.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: m.id.Load()})
		return err
	}))
}

// reconfigure changes the members, and waits until every voter has applied the change.
func (c *cluster) reconfigure(ctx context.Context, change func(context.Context, pb.ClusterClient) error) error {
	err := local.Poll(ctx, func(ctx context.Context) error { return change(ctx, pb.NewClusterClient(c.leader.Load().conn)) })
	for _, voter := range c.voters {
		if err == nil {
			_, err = pb.NewClusterClient(voter.(*member).conn).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
		}
	}
	return err
}

// commandLine starts a member with the members as they are now.
func (c *cluster) commandLine(m *member) []string {
	var peers []string
	for _, peer := range c.members {
		peers = append(peers, peer.name+"="+peer.peerURL)
	}
	prefix, role := c.VoterPrefix, []string{"--initial-cluster-state=new"}
	if m.learner {
		prefix, role = c.LearnerPrefix, []string{"--initial-cluster-state=existing", "--unsafe-no-fsync"}
	}
	argv := slices.Concat(strings.Fields(prefix), []string{
		c.server, "--name", m.name, "--data-dir", filepath.Join(m.dir, "data"), "--initial-cluster", strings.Join(peers, ","),
		"--listen-client-urls", c.url(m.clientAddress), "--advertise-client-urls", c.url(m.clientAddress),
		"--listen-peer-urls", c.url(m.peerAddress), "--initial-advertise-peer-urls", m.peerURL,
	}, serverFlags, role)
	switch c.timeouts {
	case "tuned":
		argv = append(argv, "--heartbeat-interval=30", "--election-timeout=300")
	case "fastest":
		argv = append(argv, "--heartbeat-interval=10", "--election-timeout=100")
	}
	if c.setup.Realistic {
		argv = append(argv, "--auto-tls", "--peer-auto-tls")
	}
	return argv
}

func (c *cluster) url(address string) string {
	if c.setup.Realistic {
		return "https://" + address
	}
	return "http://" + address
}

func (c *cluster) Close() error {
	for _, w := range c.watchers {
		w.stop()
	}
	var stopping sync.WaitGroup
	for _, m := range c.members {
		stopping.Go(m.stop)
	}
	stopping.Wait()
	c.network.Close()
	return os.RemoveAll(c.dir)
}
