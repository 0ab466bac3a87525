package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// regionRoundTrip is what the distance between the regions adds to a request.
const regionRoundTrip = 80 * time.Millisecond

// region is the second one: a standby, its mirror, and the nodes that wait for its promotion.
type region struct {
	first   *localCluster
	standby *local.Standby
	nodes   *local.Cluster
	// far leads from here to the first bucket, and near to the standby. They have the endpoints farURL and nearURL.
	far, near       *fault.Bucket
	farURL, nearURL string

	writers, readers []Node
}

// openRegion starts the standby's bucket and its mirror. It passes on the last index of each segment as that is stored.
func (r *run) openRegion(ctx context.Context, first *localCluster, mirrored func(index uint64, at time.Time)) (_ *region, err error) {
	status, err := r.writers[0].(*keelsonNode).status(ctx)
	if err != nil {
		return nil, err
	}
	g := &region{first: first, far: fault.NewBucket(nil)}
	g.standby, err = first.processes.NewStandby()
	if err != nil {
		return nil, err
	}
	store := g.standby.Store
	direct, err := bucket.Open(ctx, bucket.Config{URL: store.Location(), Endpoint: store.URL, Credentials: bucket.Credentials{AccessKeyID: store.AccessKey, SecretAccessKey: store.SecretKey}})
	if err != nil {
		return nil, err
	}
	chain := archive.Chain{Runtime: machine.System(), Store: direct, Cluster: status.Cluster, Epoch: status.Epoch}
	g.near = fault.NewBucket(func(e fault.Exchange) {
		number, isSegment := layout.SegmentNumber(chain.Cluster, chain.Epoch, strings.TrimPrefix(e.Key, store.Prefix+"/"))
		if !isSegment || e.Method != http.MethodPut || e.Status != http.StatusOK {
			return
		}
		r.background.Go(func() {
			if segment, err := chain.Read(ctx, number); err == nil {
				mirrored(segment.Cursor.Last.Index, e.Answered)
			}
		})
	})
	var latency fault.Latency
	if r.Realistic {
		latency = realisticBucket
		g.far.Narrow(realisticTransfer)
		g.near.Narrow(realisticTransfer)
	}
	g.near.SetLatency(latency)
	g.far.SetLatency(fault.Latency{Median: latency.Median + regionRoundTrip, P99: latency.P99 + regionRoundTrip})
	var farErr, nearErr error
	g.farURL, farErr = g.far.Endpoint("mirror", first.processes.Store.URL)
	g.nearURL, nearErr = g.near.Endpoint("mirror", store.URL)
	g.standby.Mirror.Flags = []string{"--s3-endpoint", g.farURL, "--to-s3-endpoint", g.nearURL}
	if err := errors.Join(farErr, nearErr); err != nil {
		return g, err
	}
	return g, first.processes.StartStandby(ctx)
}

// startNodes starts as many as the first region has. They wait for the promotion.
func (g *region) startNodes(setup Setup) (err error) {
	store := g.standby.Store
	store.URL = g.nearURL
	g.nodes, err = local.New(local.Config{
		Binary: g.first.processes.Nodes()[0].Binary, Dir: filepath.Join(g.first.dir, "north"), Store: &store, TLS: setup.Realistic,
		Port: g.first.processes.NextPort(), Writers: setup.Writers, Readers: 1, Compactors: setup.Compactors,
	})
	if err != nil {
		return err
	}
	for _, process := range g.nodes.Nodes() {
		node, err := Access{TLS: g.nodes.ClientTLS()}.dial(process.Name, process.URL(), false)
		if err = errors.Join(err, process.Start()); err != nil {
			return err
		}
		switch process.Role {
		case model.Writer:
			g.writers = append(g.writers, node)
		case model.Reader:
			g.readers = append(g.readers, node)
		}
	}
	return nil
}

// loseTheFirst kills every node of the first region, whose bucket falls silent.
func (g *region) loseTheFirst() {
	g.far.Inject(fault.BucketFault{Effect: fault.Cut})
	_ = machine.Each(machine.System(), g.first.processes.Nodes(), func(_ int, n *local.Node) error {
		n.Kill()
		return nil
	})
}

func (g *region) promote(ctx context.Context, flags ...string) error {
	args := []string{"promote", "--bucket", g.standby.Store.Location(), "--s3-endpoint", g.nearURL, "--confirm-time", "now", "--yes"}
	command := exec.CommandContext(ctx, g.standby.Mirror.Argv()[0], append(args, flags...)...)
	command.Env = g.nodes.Environ()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("promote: %w: %s", err, output)
	}
	return nil
}

func (g *region) close() {
	if g == nil {
		return
	}
	for _, n := range slices.Concat(g.writers, g.readers) {
		n.(*keelsonNode).close()
	}
	if g.nodes != nil {
		g.nodes.Close()
	}
	g.far.Close()
	g.near.Close()
}
