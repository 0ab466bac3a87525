package node_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

// cluster is a set of nodes in one process, on real sockets and disks.
type cluster struct {
	uptime func() (string, time.Duration)
	*testing.T
	converts  bool
	bucket    *flakyBucket
	place     bucket.Place
	sameStore bool
	dir       string
	writers   int
	nodes     map[string]*member
	saved     []model.ID
	// lastTerms holds, by name, the term in which a node was last stopped.
	lastTerms map[string]uint64
	// sockets, if it is not nil, keeps each node's address across restarts, as writers with no bucket need.
	sockets map[string]*os.File
	// disk is that of the nodes that start from now on. Nil is the machine's.
	disk disk.FS
	// database is that of the nodes that start from now on.
	database node.Database
	// blind holds the names of the nodes that may read no data.
	blind sync.Map
	// revocations holds those of some nodes, by name.
	revocations map[string]node.Revocations
}

// nodesBucket is one node's way to the bucket.
type nodesBucket struct {
	bucket.Store
	c    *cluster
	name string
}

func (b nodesBucket) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if _, blind := b.c.blind.Load(b.name); blind && strings.HasPrefix(key, "data/") {
		return nil, errors.New("access is denied")
	}
	return b.Store.GetRange(ctx, key, offset, length)
}

// flakyBucket fails every read while it is down.
type flakyBucket struct {
	bucket.Store
	down atomic.Bool
	// witnessesDown fails only the reads of witnesses.
	witnessesDown atomic.Bool
	// archiveDown fails the writes of the archive.
	archiveDown atomic.Bool
	// swapDelay is how long each replacement of an object takes.
	swapDelay atomic.Int64
}

func (b *flakyBucket) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	if delay := time.Duration(b.swapDelay.Load()); delay > 0 {
		if err := machine.System().Sleep(ctx, delay); err != nil {
			return "", err
		}
	}
	return b.Store.Swap(ctx, key, body, etag)
}

func (b *flakyBucket) Create(ctx context.Context, key string, body []byte) (string, error) {
	if b.archiveDown.Load() && strings.HasPrefix(key, "_keelson/log/") {
		return "", bucket.ErrThrottled
	}
	return b.Store.Create(ctx, key, body)
}

func (b *flakyBucket) Get(ctx context.Context, key string) ([]byte, string, error) {
	if b.down.Load() || b.witnessesDown.Load() && strings.HasPrefix(key, "_keelson/writers/") {
		return nil, "", bucket.ErrThrottled
	}
	return b.Store.Get(ctx, key)
}

type member struct {
	*node.Node
	replica *replica.Replica
	log     *nodeLog
	stop    func()
	ended   chan error
}

func newCluster(t *testing.T, writers int) *cluster {
	return newClusterIn(t, bucket.NewMemory(time.Now), writers)
}

func newClusterIn(t *testing.T, store bucket.Store, writers int) *cluster {
	t.Parallel()
	c := newSite(t, store, writers)
	for i := range writers {
		c.start(fmt.Sprint("w", i+1), model.Writer)
	}
	c.awaitReady()
	return c
}

// newSite returns a cluster with no node yet.
func newSite(t *testing.T, store bucket.Store, writers int) *cluster {
	c := &cluster{T: t, bucket: &flakyBucket{Store: store}, dir: t.TempDir(), writers: writers, nodes: map[string]*member{}, lastTerms: map[string]uint64{}}
	t.Cleanup(func() {
		for name := range c.nodes {
			c.stop(name)
		}
	})
	return c
}

func (c *cluster) start(name string, role model.Role) *member {
	n, err := c.open(name, role, filepath.Join(c.dir, name))
	c.must(err)
	c.nodes[name] = n
	return n
}

func (c *cluster) open(name string, role model.Role, dir string) (*member, error) {
	listener, n := c.listen(name), &member{replica: replica.New(), log: &nodeLog{Writer: c.Output()}, ended: make(chan error, 1)}
	var err error
	n.Node, err = node.Open(node.Config{
		Name: name, Role: role, Address: listener.Addr().String(), Dir: dir, ExpectWriters: c.writers, Convert: c.converts,
		Runtime: machine.System(), Disk: cmp.Or[disk.FS](c.disk, disk.OS{}), Network: peer.TCP{}, Bucket: transfer.New(machine.System(), nodesBucket{c.bucket, c, name}, 256), Place: c.place, SameStore: c.sameStore, Uptime: c.uptime,
		Revocations: c.revocations[name], Replica: n.replica, Logger: slog.New(slog.NewTextHandler(n.log, nil)).With("node", name),
	})
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	server := &http.Server{Handler: peer.TCP{}.Handler(n.Serve)}
	go func() { _ = server.Serve(listener) }()
	returned := make(chan struct{})
	database := c.database
	go func() { n.ended <- n.Run(ctx, database); close(returned) }()
	n.stop = func() {
		cancel()
		_ = server.Close()
		<-returned
	}
	return n, nil
}

func (c *cluster) listen(name string) net.Listener {
	if kept := c.sockets[name]; kept != nil {
		listener, err := net.FileListener(kept)
		c.must(err)
		return listener
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	c.must(err)
	if c.sockets != nil {
		kept, err := listener.File()
		c.must(err)
		c.Cleanup(func() { _ = kept.Close() })
		c.sockets[name] = kept
	}
	return listener
}

func (c *cluster) stop(name string) {
	c.nodes[name].stop()
	c.lastTerms[name] = c.nodes[name].Status().Term
	delete(c.nodes, name)
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) await(what string, holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("timed out waiting until %s", what)
		}
	}
}

func (c *cluster) awaitReady() {
	c.Helper()
	for name, n := range c.nodes {
		c.await(name+" is ready", func() bool { return n.Status().Waiting == "" })
	}
}

func (c *cluster) leader() (name string) {
	c.Helper()
	c.await("a writer leads", func() bool {
		for name = range c.nodes {
			if c.nodes[name].Status().Leading {
				return true
			}
		}
		return false
	})
	return name
}

func (c *cluster) follower() string {
	leader := c.leader()
	for name, n := range c.nodes {
		if name != leader && n.Status().Self.Role == model.Writer {
			return name
		}
	}
	c.Fatal("no follower")
	return ""
}

func (c *cluster) newChange() (model.ID, []byte) {
	id := model.NewID()
	command, err := state.EncodeCommit(model.Change{ID: model.NewID(), Add: []model.File{{ID: id, Key: "t/" + id.String(), Table: "t"}}})
	c.must(err)
	return id, command
}

// save adds a file through the named node, retrying with the same id.
func (c *cluster) save(through string) {
	c.Helper()
	id, command := c.newChange()
	c.await("a change is saved through "+through, func() bool {
		_, err := c.nodes[through].Propose(c.Context(), command)
		return err == nil
	})
	c.saved = append(c.saved, id)
}

// checkSaved reads every node linearizably, and wants exactly the saved files.
func (c *cluster) checkSaved() {
	c.Helper()
	for name, n := range c.nodes {
		c.await(name+" reads", func() bool {
			index, err := n.ReadIndex(c.Context())
			return err == nil && n.replica.WaitApplied(c.Context(), index) == nil
		})
		listed := map[model.ID]bool{}
		for file := range n.replica.View().Files(model.Selection{Table: "t", Span: model.AllTime()}) {
			listed[file.ID] = true
		}
		for _, id := range c.saved {
			if !listed[id] {
				c.Fatalf("%s lacks the saved file %s", name, id)
			}
		}
		if len(listed) != len(c.saved) {
			c.Fatalf("%s lists %d files, but %d were saved", name, len(listed), len(c.saved))
		}
	}
}

func (c *cluster) copyDir(from, to string) {
	c.must(os.RemoveAll(filepath.Join(c.dir, to)))
	c.must(os.CopyFS(filepath.Join(c.dir, to), os.DirFS(filepath.Join(c.dir, from))))
}

// awaitReplaced waits until the name votes under a new id, and the old id is gone.
func (c *cluster) awaitReplaced(name string, old uint64) {
	c.Helper()
	c.await(name+" has replaced its old id", func() bool { return c.replaced(name, old) })
}

func (c *cluster) replaced(name string, old uint64) bool {
	r := c.nodes[name].replica.Roster()
	retired, ok := r.Retirement(old)
	return ok && retired.Replaced && len(r.Voters().New) == c.writers && c.nodes[name].Status().Waiting == ""
}

// replaceOldDisk starts a stopped writer on an old copy of its directory, and waits until it is replaced. If the leader
// cannot spare the disk just then, which a busy machine can bring about, the writer must say so and catch up in a new
// term. It may catch up in silence only if the others moved the lead, as their new leader never saw it acknowledge
// anything. Either way it then gets the old copy again.
func (c *cluster) replaceOldDisk(name string, old uint64, copied string) {
	c.Helper()
	for range 10 {
		c.copyDir(copied, name)
		last := c.lastTerms[name]
		movedBefore := !c.hasLeaderIn(last)
		n, replaced := c.start(name, model.Writer), false
		c.await(name+" has found its disk old", func() bool {
			replaced = c.replaced(name, old)
			terms := n.replica.Roster().Terms
			next := slices.IndexFunc(terms, func(t roster.Term) bool { return t.Term > last })
			movedSince := next >= 0 && terms[next].Reason != lead.ReasonStepDown // which follows if the writer raises the term
			status := n.Status()
			unseen := (movedBefore || movedSince) && status.Self.ID == old && status.Leader != "" && status.Term > last
			return replaced || (n.log.keptOldDisk.Load() || unseen) && status.Waiting == ""
		})
		if replaced {
			return
		}
		c.checkSaved()
		c.stop(name)
	}
	c.Fatalf("%s kept an old disk ten times in a row", name)
}

func (c *cluster) hasLeaderIn(term uint64) bool {
	for _, n := range c.nodes {
		if status := n.Status(); status.Leading && status.Term == term {
			return true
		}
	}
	return false
}

// nodeLog notes the line by which a writer says that it keeps an old disk.
type nodeLog struct {
	io.Writer
	keptOldDisk atomic.Bool
}

func (l *nodeLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("this disk is old, and catches up in a new term")) {
		l.keptOldDisk.Store(true)
	}
	return l.Writer.Write(line)
}

func refusedFor(err error, reason model.Reason) bool {
	refusal, ok := errors.AsType[*model.Refusal](err)
	return ok && refusal.Reason == reason
}
