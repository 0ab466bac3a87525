package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/learner"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

// Config describes a node.
type Config struct {
	Name string
	Role model.Role
	// Address is where other nodes reach this one.
	Address string
	Zone    string
	Dir     string
	// FullDir, if set, names Dir from anywhere on the machine.
	FullDir string
	// ExpectWriters counts only until the cluster has formed.
	ExpectWriters int
	// MinSilence, unless it is zero, is the least that a writer waits for a silent leader.
	MinSilence time.Duration
	// Convert lets a writer take part in the conversion of a cluster that is too old to serve.
	Convert  bool
	Build    roster.Build
	Settings roster.Settings
	Replica  *replica.Replica
	// Budget has the memory for a reader's catalog. It defaults to a modest one.
	Budget *budget.Budget
	// Load, if set, reports the embedding database's load, where 1 is all that it can take. It is
	// called from the Raft loop and must not block.
	Load func() float64
	// CPUTime, if set, reports how much of that the process has had.
	CPUTime func() time.Duration
	// Late, if set, is told at each tick for how long the Raft loop was kept from it. It must not block.
	Late func(time.Duration)
	// Intake, if set, says what the node reports of the points that are sent to it. It must not block.
	Intake func(now time.Time) roster.Intake
	// Expiry, if set, gives a learner's roster.Condition its Expiry. It must not block.
	Expiry func(now time.Time) string
	// Uptime, if set, is machine.Uptime.
	Uptime func() (boot string, up time.Duration)
	// Locate, if set, is machine.Locate.
	Locate func(path string) string
	// BucketFaults, if set, reports whether the bucket fails the uploads of data, and the writes of the ledger.
	BucketFaults func() (uploads, ledger bool)
	Logger       *slog.Logger
	// Certified is set on a node with credentials.
	Certified bool
	// Revocations is nil on a node without credentials.
	Revocations Revocations
	// Versions is nil for a store that keeps none.
	Versions bucket.Versions
	// Probed is what Probe returned, if it was called.
	Probed bool

	// These are the node's only ways to the world. Calls from other nodes come in through Serve.
	Runtime machine.Runtime
	Disk    disk.FS
	Network peer.Network
	// Bucket is the queue in front of the store, of the class Control.
	Bucket transfer.Store
	// Place is where Bucket is.
	Place bucket.Place
	// SameStore says that Place's endpoint leads to the store that the directory has used under another.
	SameStore bool

	// The simulator sets these low, so that a short run meets them. Zero means the default.
	Tail             voter.Tail
	Batches          voter.Batches
	SnapshotInterval time.Duration
	SegmentBytes     int
	// Observer may be nil.
	Observer Observer
}

// Observer lets the simulator check a node's promises as it runs. Each method is called on the task
// that owns its argument.
type Observer interface {
	// Started is given a writer's Core before its first event, and Flushed after each Flush.
	Started(*voter.Core)
	Flushed(*voter.Core)
	// Sending is given each message that a writer sends, as it decides to.
	Sending(proto.Message)
	// Stored is given the entries that a writer has found in its log, or has just made durable.
	Stored([]*raftpb.Entry)
	// Fetched is given the position of each snapshot that a writer has fetched.
	Fetched(model.Position)
	// Ticked is given a learner's Core after each tick.
	Ticked(*learner.Core)
	// Proposing is given each command of maintenance before it is proposed.
	Proposing(command []byte)
	// Ended is told why the node stops or starts over.
	Ended(error)
}

type unobserved struct{}

func (unobserved) Started(*voter.Core)    {}
func (unobserved) Flushed(*voter.Core)    {}
func (unobserved) Sending(proto.Message)  {}
func (unobserved) Stored([]*raftpb.Entry) {}
func (unobserved) Fetched(model.Position) {}
func (unobserved) Ticked(*learner.Core)   {}
func (unobserved) Proposing([]byte)       {}
func (unobserved) Ended(error)            {}

func (c Config) withDefaults() Config {
	c.SnapshotInterval = cmp.Or(c.SnapshotInterval, defaultSnapshotInterval)
	c.Budget = cmp.Or(c.Budget, budget.New(budget.Config{Role: c.Role}))
	c.Tail = cmp.Or(c.Tail, voter.TailWithin(c.Budget.Heap()))
	if c.Late == nil {
		c.Late = func(time.Duration) {}
	}
	if c.Intake == nil {
		c.Intake = func(time.Time) roster.Intake { return roster.Intake{} }
	}
	if c.Expiry == nil {
		c.Expiry = func(time.Time) string { return "" }
	}
	if c.CPUTime == nil {
		c.CPUTime = func() time.Duration { return 0 }
	}
	if c.Load == nil {
		c.Load = func() float64 { return 0 }
	}
	if c.BucketFaults == nil {
		c.BucketFaults = func() (uploads, ledger bool) { return false, false }
	}
	if c.Observer == nil {
		c.Observer = unobserved{}
	}
	return c
}

func (c Config) validate() error {
	if c.Role == model.Writer && (c.ExpectWriters < 1 || c.ExpectWriters >= roster.MaxWriters) {
		return fmt.Errorf("a cluster expects 1 to %d writers, not %d", roster.MaxWriters-1, c.ExpectWriters)
	}
	return c.member(1).Validate()
}

func (c Config) member(id uint64) roster.Member {
	return roster.Member{ID: id, Name: c.Name, Role: c.Role, Address: c.Address}
}

func (c Config) witness(cluster discovery.Cluster, id, boot uint64) discovery.Witness {
	witness := discovery.Witness{Cluster: cluster, Writer: id, Name: c.Name, Address: c.Address, Bucket: c.Place.String(), Boot: boot, CountsOn: true}
	if c.Locate != nil {
		witness.Directory = c.Locate(Landmark(c.Dir))
	}
	return witness
}

// Landmark returns the file by which a witness locates a data directory.
func Landmark(dir string) string { return filepath.Join(dir, lockFile) }
