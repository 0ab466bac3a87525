package keelson_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// counting is an executor whose rollups have a row for each input.
type counting struct {
	// before, if set, begins each rollup.
	before func()
}

func (counting) Owns(model.File) bool                      { return true }
func (counting) Key(table, _ string, id model.ID) string   { return table + "/" + id.String() }
func (counting) Pick(time.Time, []model.File) []model.File { return nil }

func (counting) Rewrite(context.Context, model.Objects, []model.File) (model.Output, error) {
	return model.Output{}, nil
}

func (x counting) Rollup(_ context.Context, _ model.Objects, task model.RollupTask) (model.Output, error) {
	if x.before != nil {
		x.before()
	}
	return model.Output{Body: []byte("sum"), Span: task.Span, Rows: uint64(len(task.Inputs))}, nil
}

// maintained is a cluster that rolls wind up into sums.
type maintained struct {
	*client.Client
	t      *testing.T
	bucket string
	nodes  []*keelson.Node
}

// startMaintained runs the writers w0, w1 and so on, one for each executor.
func startMaintained(t *testing.T, executors ...model.Executor) maintained {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var nodes []*keelson.Node
	var urls []string
	location := newBucket()
	for i, executor := range executors {
		config := loneWriter()
		config.Name, config.Bucket, config.ExpectWriters = fmt.Sprint("w", i), location, len(executors)
		node, err := keelson.Open(t.Context(), config)
		check(err)
		running.Go(func() { check(node.Run(t.Context(), executor)) })
		nodes, urls = append(nodes, node), append(urls, node.URL())
	}
	for _, node := range nodes {
		awaitReady(node)
	}
	c, err := client.New(client.Config{URLs: urls})
	check(err)
	_, err = c.Maintenance.SetRollup(t.Context(), connect.NewRequest(&api.SetRollupRequest{
		Id: model.NewID().String(), Table: "wind", Into: "sums", Window: durationpb.New(time.Second),
	}))
	check(err)
	return maintained{c, t, location, nodes}
}

func (m maintained) transfer(to string) {
	_, err := m.Cluster.TransferLeadership(m.t.Context(), connect.NewRequest(&api.TransferLeadershipRequest{To: to}))
	check(err)
}

func (m maintained) add(table string, at time.Time) {
	file := windFile()
	file.Table, file.Span = table, model.Span{Min: at.UnixNano(), Max: at.UnixNano()}
	_, err := m.Commit(m.t.Context(), model.Change{ID: model.NewID(), Add: []model.File{file}})
	check(err)
}

// rows counts those of a table's files.
func (m maintained) rows(table string) (rows []uint64) {
	listing, err := m.List(m.t.Context(), model.Selection{Table: table, Span: model.AllTime()}, model.Freshness{Linearizable: true})
	check(err)
	for _, file := range listing.Files {
		rows = append(rows, file.Rows)
	}
	return rows
}

func (m maintained) stuckOn(phrase string) bool {
	reply, err := m.Maintenance.ListJobs(m.t.Context(), connect.NewRequest(&api.ListJobsRequest{}))
	check(err)
	return slices.ContainsFunc(reply.Msg.Jobs, func(job *api.Job) bool { return strings.Contains(job.StuckOn, phrase) })
}

func (m maintained) until(what string, holds func() bool) {
	m.t.Helper()
	for start := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > 45*time.Second {
			m.t.Fatal("it never happened: ", what)
		}
	}
}

func TestALeaderThatCannotReadAWindowKeepsItsRollup(t *testing.T) {
	m, window := startMaintained(t, nil, counting{}, counting{}), time.Now().Add(-time.Hour)
	m.transfer("w1")
	m.add("wind", window)
	m.until("the rollup", func() bool { return slices.Equal(m.rows("sums"), []uint64{1}) })

	m.transfer("w0")
	m.add("wind", window)
	m.until("the window is named", func() bool { return m.stuckOn("w0 cannot read") })
	if len(m.rows("sums")) != 1 {
		t.Error("the rollup has been erased")
	}
	m.transfer("w1")
	m.until("the revision", func() bool { return slices.Equal(m.rows("sums"), []uint64{2}) })
}

// touchy panics on a file that has no Meta.
type touchy struct{ counting }

func (touchy) Owns(file model.File) bool { return file.Meta[0] == 'k' }

func TestAFileOnWhichOwnsPanicsIsNamedAndKillsNoWriter(t *testing.T) {
	m := startMaintained(t, touchy{})
	m.add("wind", time.Now().Add(-time.Hour))
	m.until("the window is named", func() bool { return m.stuckOn("w0 cannot read") })
}

func TestAStuckExecutorCallStopsNoLaterTerm(t *testing.T) {
	need.Long(t)
	var called atomic.Bool
	release := make(chan struct{})
	t.Cleanup(func() { close(release) }) // after the nodes have stopped
	sticksOnce := counting{before: func() {
		if !called.Swap(true) {
			<-release
		}
	}}
	m := startMaintained(t, sticksOnce, counting{}, counting{})
	_, err := m.Maintenance.SetRetention(t.Context(), connect.NewRequest(&api.SetRetentionRequest{
		Id: model.NewID().String(), Table: "other", Keep: durationpb.New(time.Second), Erase: true,
	}))
	check(err)
	m.transfer("w0")
	m.add("wind", time.Now().Add(-time.Hour))
	m.until("the call is named", func() bool { return m.stuckOn("no sign of life") })

	m.transfer("w1")
	m.transfer("w0")
	m.add("other", time.Now())
	m.add("wind", time.Now().Add(-time.Minute))
	m.until("retention and both rollups", func() bool { return len(m.rows("other")) == 0 && len(m.rows("sums")) == 2 })
}

// laborious is a model.Folder, and its own fold. It sums each file on a core, which it holds for as long as work is locked.
type laborious struct {
	counting
	cores  model.Cores
	work   *sync.RWMutex
	summed atomic.Bool
}

func (x *laborious) BeginFold(model.RollupTask) model.Fold { return x }
func (*laborious) Replace(_, _ []model.File)               {}
func (*laborious) Size() int64                             { return 1 }

func (*laborious) Finish(context.Context, model.Objects, model.RollupTask, model.Sink) error {
	return model.ErrTooLarge
}

func (x *laborious) Add(ctx context.Context, _ model.Objects, _ ...model.File) error {
	release, err := x.cores.Acquire(ctx)
	if err != nil {
		return err
	}
	defer release()
	x.work.RLock()
	defer x.work.RUnlock()
	x.summed.Store(true)
	return nil
}

func TestWhileTheLeadersFoldLacksTheCoresEveryWriterTakesFewPointsAndStatusSaysSo(t *testing.T) {
	need.Long(t)
	var work sync.RWMutex
	executors := []*laborious{{work: &work}, {work: &work}, {work: &work}}
	m := startMaintained(t, executors[0], executors[1], executors[2])
	for i, node := range m.nodes {
		executors[i].cores = node.Resources().Cores(model.RollupWork)
	}
	_, err := m.Maintenance.SetRollup(t.Context(), connect.NewRequest(&api.SetRollupRequest{
		Id: model.NewID().String(), Table: "busy", Into: "busy_sums", Window: durationpb.New(365 * 24 * time.Hour),
	}))
	check(err)
	m.until("every writer folds", func() bool {
		m.add("busy", time.Now())
		return !slices.ContainsFunc(executors, func(x *laborious) bool { return !x.summed.Load() })
	})
	work.Lock()
	finish := sync.OnceFunc(work.Unlock)
	defer finish()
	m.add("busy", time.Now())
	m.until("every writer takes few points", func() bool {
		return !slices.ContainsFunc(m.nodes, func(node *keelson.Node) bool { return !node.RollupsLag() })
	})
	m.until("the status names it", func() bool {
		status, err := m.Cluster.GetStatus(t.Context(), connect.NewRequest(&api.GetStatusRequest{}))
		return err == nil && slices.ContainsFunc(status.Msg.Problems, func(p *api.Problem) bool { return strings.Contains(p.Message, "fall behind for want of cores") })
	})
	finish()
	m.until("they take all again", func() bool { return !slices.ContainsFunc(m.nodes, (*keelson.Node).RollupsLag) })
}
