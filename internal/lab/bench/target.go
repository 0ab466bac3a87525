package bench

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// ErrUnsupported means that the system or its set-up has no such operation. The scenario that
// needs it is reported as skipped.
var ErrUnsupported = errors.New("not supported here")

// System starts clusters of the thing that is measured: Keelson, or a peer to compare it with.
type System interface {
	Name() string
	// Start returns once every node serves. The cluster can take the given fault, which may be
	// empty, and any that needs only a signal or a request.
	Start(ctx context.Context, setup Setup, fault Fault) (Cluster, error)
}

// Setup is the size of a cluster, its surroundings, and how it is called.
type Setup struct {
	Writers      int           `default:"3" help:"Writers to start." json:"writers"`
	Readers      int           `default:"2" help:"Readers to start." json:"readers"`
	Compactors   int           `default:"1" help:"Compactors to start." json:"compactors"`
	WriterCores  int           `help:"Pin each writer to so many cores of its own. It needs Linux and taskset." json:"writer_cores,omitempty"`
	WriterMemory int           `placeholder:"MIB" help:"Limit each writer's memory, as a container of so many MiB would." json:"writer_memory_mib,omitempty"`
	ReaderMemory int           `placeholder:"MIB" help:"Limit each reader's memory likewise. For dashboards the default is 3072." json:"reader_memory_mib,omitempty"`
	StoreLimit   int           `help:"Let the bucket take only so many uploads of data a second, and answer the rest with 503." json:"store_limit,omitempty"`
	StoreLink    int           `placeholder:"MB" help:"Let all uploads of data share a link of so many MB a second." json:"store_link_mb,omitempty"`
	SyncDelay    time.Duration `help:"Let each sync of a node's disk take this long." json:"sync_delay_ns,omitempty"`
	StoreDelay   time.Duration `help:"Let each request to the bucket take this long." json:"store_delay_ns,omitempty"`
	Realistic    bool          `help:"Add TLS, 2 ms between nodes, a 5 ms fsync, and a bucket that takes 40 ms (300 ms at p99) and carries 85 MB/s for each request." json:"realistic"`
	Batch        bool          `help:"Let concurrent changes share a request, as the Go client does." json:"batch"`
	GoClient     bool          `help:"Send each change through a Go client that knows every writer." json:"go_client"`
}

// Cluster is a running system.
type Cluster interface {
	Writers() []Node
	// Readers returns the readers that the cluster started with.
	Readers() []Node
	// Leader returns the leader and its term, or an error unless every writer is a voter that
	// follows it.
	Leader(ctx context.Context) (Node, uint64, error)
	// Inject applies a fault to a writer. Heal undoes it, starting the writer again if need be.
	Inject(ctx context.Context, fault Fault, writer Node) (heal func() error, err error)
	// AddReader starts a reader with an empty disk, and does not wait for it.
	AddReader(ctx context.Context) (Node, error)
	// RemoveReader ends a reader without notice.
	RemoveReader(ctx context.Context, reader Node) error
	Close() error
}

// Node is the public interface of one process. No method retries.
type Node interface {
	Name() string
	// Commit returns a *model.Refusal only if no retry of the change can succeed.
	Commit(ctx context.Context, change model.Change) (model.Position, error)
	// List waits until the node has applied minIndex, and returns the index that it read at.
	List(ctx context.Context, files model.Selection, minIndex uint64) ([]model.File, uint64, error)
	// Process returns the zero value for a node on another machine.
	Process() Process
}

// Process is where a node runs on this machine.
type Process struct {
	PID int
	Dir string
}

// maintainer is a Node of a system that runs maintenance.
type maintainer interface {
	Delete(ctx context.Context, id model.ID, files model.Selection) (index uint64, err error)
	SetRetention(ctx context.Context, id model.ID, table string, keep time.Duration) error
}

// Fault is something that happens to a writer.
type Fault string

// The faults. Each is also the name of the scenario that applies it to the leader.
const (
	Crash          Fault = "crash"           // SIGKILL, to its whole process group
	Freeze         Fault = "freeze"          // SIGSTOP
	Partition      Fault = "partition"       // no packet to or from another node gets through
	Transfer       Fault = "transfer"        // an operator moves the lead
	Terminate      Fault = "sigterm"         // SIGTERM
	StallDisk      Fault = "stalled-disk"    // fsync does not return
	ThrottleBucket Fault = "bucket-throttle" // the bucket answers 503 to this writer
	CutBucket      Fault = "bucket-cut"      // the bucket does not answer this writer
)

// endsTerm reports whether nothing can be saved in the leader's term once the fault has acted.
func (f Fault) endsTerm() bool { return f != StallDisk && f != ThrottleBucket && f != CutBucket }

// interposes reports whether the fault needs something between a node and the world.
func (f Fault) interposes() bool { return f == Partition || !f.endsTerm() }
