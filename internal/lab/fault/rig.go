package fault

import (
	"context"
	"os/exec"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/machine"
)

// Layers chooses what stands between a cluster's nodes and the world. Each layer costs some CPU.
type Layers struct {
	Links, Bucket, Disks bool
	// DetachDisks keeps the machine's own disk out of all syncs, the bucket's too; see [Disk].
	DetachDisks bool
	// Observe is the bucket's request log; see [NewBucket].
	Observe func(Exchange)
}

// Rig holds the faults of one local cluster.
type Rig struct {
	Network *Network
	Bucket  *Bucket

	detached bool
	mu       sync.Mutex
	disks    map[string]*Disk
}

// Attach sets the hooks of a cluster's config so that every node, also one added later, runs
// behind the layers. An earlier Prepare hook runs after the rig's. Close the rig after the cluster.
func Attach(config *local.Config, layers Layers) *Rig {
	r := &Rig{Network: NewNetwork(), Bucket: NewBucket(layers.Observe), detached: layers.DetachDisks, disks: map[string]*Disk{}}
	prepare := config.Prepare
	config.Prepare = func(n *local.Node) error {
		if err := r.interpose(n, layers); err != nil || prepare == nil {
			return err
		}
		return prepare(n)
	}
	if layers.Disks {
		config.Launch = func(p *local.Process, cmd *exec.Cmd) error {
			if cmd.Args[1] == "bucket" && !r.Disk(p.Name).Detached {
				return cmd.Start()
			}
			return r.Disk(p.Name).Start(cmd, p.Data)
		}
	}
	return r
}

func (r *Rig) interpose(n *local.Node, layers Layers) (err error) {
	if layers.Bucket {
		if n.S3Endpoint, err = r.Bucket.Endpoint(n.Name, n.S3Endpoint); err != nil {
			return err
		}
	}
	if layers.Links {
		if n.Advertise, err = n.ReserveAddress(); err != nil {
			return err
		}
		r.Network.Front(n.Name, n.Advertise, n.Listen)
	}
	return nil
}

// Disk returns the disk of the named node. Its state outlives the node's restarts.
func (r *Rig) Disk(node string) *Disk {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.disks[node] == nil {
		r.disks[node] = &Disk{Detached: r.detached}
	}
	return r.disks[node]
}

// Close ends every fault and every proxy.
func (r *Rig) Close() {
	r.Network.Close()
	r.Bucket.Close()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, disk := range r.disks {
		disk.Set(DiskState{})
	}
}

// Starve freezes and thaws a process in turn until heal is called. Long stops are the pauses of
// a collector or a hypervisor; short ones are a starved share of the CPU.
func Starve(p *local.Process, stopped, running time.Duration) (heal func()) {
	ctx, cancel := context.WithCancel(context.Background())
	phase := func(enter func(), length time.Duration) {
		enter()
		machine.Sleep(ctx, length)
	}
	var cycling sync.WaitGroup
	cycling.Go(func() {
		for ctx.Err() == nil {
			phase(p.Freeze, stopped)
			phase(p.Thaw, running)
		}
	})
	return func() { cancel(); cycling.Wait() }
}
