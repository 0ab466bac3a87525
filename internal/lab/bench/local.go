package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/model"
)

// The surroundings of a realistic [Setup].
const (
	RealisticRoundTrip = 2 * time.Millisecond
	RealisticFsync     = 5 * time.Millisecond
	// realisticTransfer is the bytes a second of one request to Amazon S3.
	realisticTransfer = 85_000_000
)

var realisticBucket = fault.Latency{Median: 40 * time.Millisecond, P99: 300 * time.Millisecond}

// Local starts Keelson clusters as processes on this machine.
type Local struct {
	// Binary is the program that the nodes run, and BucketBinary the one that serves the bucket. The
	// default for each is this program.
	Binary, BucketBinary string
	// Dir, if set, keeps each cluster's data and logs in a new directory within it.
	Dir string
	// Port is the first of the ports that the processes listen on. Zero picks free ones.
	Port int
	// Flags are given to every node.
	Flags []string
	// SmallReaders gives each reader two cores and a low priority. Readers that would each have a
	// machine of their own otherwise take the writers' time.
	SmallReaders bool
}

// Name implements [System].
func (Local) Name() string { return "keelson" }

// Start implements [System].
func (l Local) Start(ctx context.Context, setup Setup, f Fault) (Cluster, error) {
	layers := fault.Layers{
		Links:  setup.Realistic || f == Partition,
		Bucket: setup.Realistic || setup.StoreLimit > 0 || setup.StoreLink > 0 || setup.StoreDelay > 0 || f == ThrottleBucket || f == CutBucket || f == slowBucket,
		Disks:  setup.Realistic || setup.SyncDelay > 0 || f == StallDisk,
	}
	if layers.Disks && !fault.DiskFaults {
		return nil, fmt.Errorf("%w: slow disks need Linux", ErrUnsupported)
	}
	if setup.Realistic && f == Partition {
		return nil, fmt.Errorf("%w: the link proxy cannot tell nodes apart under TLS", ErrUnsupported)
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(l.Dir, "keelson-bench-")
	if err != nil {
		return nil, err
	}
	c := &localCluster{batch: setup.Batch, smallReaders: l.SmallReaders, dir: dir, keep: l.Dir != ""}
	var sharedEndpoint string
	var firstNode sync.Once
	config := local.Config{
		Binary: l.Binary, BucketBinary: cmp.Or(l.BucketBinary, self), Dir: dir, Port: l.Port, Flags: l.Flags, TLS: setup.Realistic,
		Writers: setup.Writers, Readers: setup.Readers, Compactors: setup.Compactors,
		Prepare: func(n *local.Node) error {
			if n.Role == model.Reader && l.SmallReaders {
				n.Env = append(n.Env, "GOMAXPROCS=2")
			}
			if memory := map[model.Role]int{model.Writer: setup.WriterMemory, model.Reader: setup.ReaderMemory}[n.Role]; memory > 0 {
				n.Env = append(n.Env, fmt.Sprintf("GOMEMLIMIT=%dMiB", memory*9/10)) // Every release reads this.
			}
			if f == slowBucket {
				firstNode.Do(func() { sharedEndpoint = n.S3Endpoint })
				n.S3Endpoint = sharedEndpoint
			}
			n.Env = append(n.Env, "KEELSON_ZONE="+zoneOf(n.Name))
			c.rig.Disk(n.Name).Set(c.disk)
			return nil
		},
	}
	layers.Observe = c.countRequest
	c.rig = fault.Attach(&config, layers)
	if setup.Realistic {
		c.disk.Delay = RealisticFsync
		c.rig.Network.SetDelay(RealisticRoundTrip / 2)
		c.rig.Bucket.SetLatency(realisticBucket)
		c.rig.Bucket.Narrow(realisticTransfer)
	}
	if setup.StoreDelay > 0 {
		c.rig.Bucket.SetLatency(fault.Latency{Median: setup.StoreDelay, P99: setup.StoreDelay})
	}
	if setup.SyncDelay > 0 {
		c.disk.Delay = setup.SyncDelay
	}
	if setup.StoreLink > 0 {
		c.rig.Bucket.ShareLink(setup.StoreLink*1_000_000, isUpload)
	}
	if setup.StoreLimit > 0 {
		c.limitUploads(setup.StoreLimit)
	}
	if setup.WriterCores > 0 {
		c.unpin, err = pinWriters(&config, setup.WriterCores)
	}
	if err == nil {
		err = c.start(ctx, config)
	}
	if err == nil && setup.GoClient {
		err = c.useGoClients(c.access)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// localCluster adds what can be done to processes.
type localCluster struct {
	givenCluster
	processes    *local.Cluster
	rig          *fault.Rig
	disk         fault.DiskState // of a healthy node
	access       Access
	batch        bool
	smallReaders bool
	dir          string
	keep         bool
	// unpin is set if the writers have cores of their own.
	unpin func() error

	bucketWrites, bucketReads atomic.Int64
	dataReads                 dataReads
	// uploads counts the requests that a limit on the bucket has judged.
	uploads atomic.Int64
	readLog atomic.Pointer[readLog]
}

func isUpload(r fault.Request) bool {
	return r.Method == http.MethodPut && strings.Contains(r.Key, "/data/")
}

// limitUploads has the bucket refuse uploads of data past so many a second, as Amazon S3 does under one prefix.
func (c *localCluster) limitUploads(perSecond int) {
	limit := rate.NewLimiter(rate.Limit(perSecond), perSecond)
	c.rig.Bucket.Inject(fault.BucketFault{Effect: fault.Reject, Status: http.StatusServiceUnavailable, Match: func(r fault.Request) bool {
		if !isUpload(r) {
			return false
		}
		c.uploads.Add(1)
		return !limit.Allow()
	}})
}

func (c *localCluster) countRequest(e fault.Exchange) {
	c.dataReads.count(e)
	switch {
	case len(e.Deletes) > 0: // S3 does not charge for these.
	case e.Method == http.MethodPut || e.Key == "":
		c.bucketWrites.Add(1)
	default:
		c.bucketReads.Add(1)
		if log := c.readLog.Load(); log != nil && log.node == e.Node && e.Method == http.MethodGet {
			log.add(e.Key, e.Length)
		}
	}
}

func (c *localCluster) start(ctx context.Context, config local.Config) (err error) {
	ctx, cancel := context.WithTimeout(ctx, awaitLimit)
	defer cancel()
	if c.processes, err = local.Start(ctx, config); err != nil {
		return err
	}
	c.access.TLS = c.processes.ClientTLS()
	for _, process := range c.processes.Nodes() {
		node, err := c.dial(process)
		if err != nil {
			return err
		}
		c.enrol(process.Role, node)
	}
	return nil
}

func (c *localCluster) dial(process *local.Node) (*keelsonNode, error) {
	// Beside pinned writers, the learners share the few other cores with the proxies, which stand for the network.
	if c.smallReaders && process.Role == model.Reader || c.unpin != nil && process.Role != model.Writer {
		const niceness = 10
		// The group holds all of the process's threads.
		if err := syscall.Setpriority(syscall.PRIO_PGRP, process.PID(), niceness); err != nil {
			return nil, fmt.Errorf("lower the priority of %s: %w", process.Name, err)
		}
	}
	node, err := c.access.dial(process.Name, process.URL(), c.batch)
	node.advertised = process.Advertise
	node.process = func() Process { return Process{process.PID(), process.Data} }
	return node, err
}

func (c *localCluster) Inject(ctx context.Context, f Fault, writer Node) (func() error, error) {
	process := c.processes.Node(writer.Name())
	restart := func() error { _ = process.Wait(); return process.Start() }
	var heal func()
	switch f {
	case Crash:
		if syscall.Kill(-process.PID(), syscall.SIGKILL) != nil { // It has a group of its own only on Linux.
			process.Signal(syscall.SIGKILL)
		}
		return restart, nil
	case Terminate:
		process.Signal(syscall.SIGTERM)
		return restart, nil
	case Freeze:
		process.Freeze()
		heal = process.Thaw
	case Partition:
		heal = c.rig.Network.Cut(fault.Between(process.Name, c.namesBesides(process)...)...)
	case StallDisk:
		disk := c.rig.Disk(process.Name)
		disk.Set(fault.DiskState{Stalled: true})
		heal = func() { disk.Set(c.disk) }
	case ThrottleBucket:
		heal = c.rig.Bucket.Inject(fault.BucketFault{Node: process.Name, Effect: fault.Reject, Status: http.StatusServiceUnavailable}).Lift
	case CutBucket:
		heal = c.rig.Bucket.Inject(fault.BucketFault{Node: process.Name, Effect: fault.Cut}).Lift
	default:
		return c.givenCluster.Inject(ctx, f, writer)
	}
	return func() error { heal(); return nil }, nil
}

func (c *localCluster) namesBesides(process *local.Node) (names []string) {
	for _, other := range c.processes.Nodes() {
		if other != process {
			names = append(names, other.Name)
		}
	}
	return names
}

func (c *localCluster) AddReader(context.Context) (Node, error) {
	process, err := c.processes.Add(model.Reader)
	if err != nil {
		return nil, err
	}
	return c.dial(process)
}

func (c *localCluster) RemoveReader(_ context.Context, reader Node) error {
	reader.(*keelsonNode).close()
	return c.processes.Node(reader.Name()).Wipe()
}

func (c *localCluster) Close() error {
	if c.processes != nil {
		c.processes.Close()
	}
	c.rig.Close()
	err := c.givenCluster.Close()
	if c.unpin != nil {
		err = errors.Join(err, c.unpin())
	}
	if err != nil || c.keep {
		return err
	}
	return os.RemoveAll(c.dir)
}
