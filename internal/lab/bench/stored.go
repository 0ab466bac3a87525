package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	builtin "github.com/tidewell-grid/keelson/engine"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// leaderCores is how many cores each side gets to sum stored files.
	leaderCores = 8
	// settledAfter without a merge, compaction is taken to be done with a table for now.
	settledAfter = 6 * time.Second
)

// stored has the cluster flush a window of the feed and then compact it, each by itself. This program's
// engine rolls both sets of files up from memory, and so does DuckDB if it is installed.
func (r *run) stored(ctx context.Context) error {
	cluster, ok := r.cluster.(*localCluster)
	if !ok {
		return fmt.Errorf("%w: the benchmark did not start this cluster", ErrUnsupported)
	}
	feed, window := r.feedOf("stored"), spanAround(time.Now().Add(-2*r.Window[0]).UnixNano(), r.Window[0])
	feed.Start = window.Min
	seconds := int(r.Window[0]/time.Second) - 1 // The last posts reach into the next second.
	points := float64(seconds * feed.Gateways * turbines.PointsPerPost)
	report := func(layout string, nodes []Process, work func() ([]model.File, error)) error {
		before := cpuOf(nodes...)
		files, err := work()
		if err != nil {
			return err
		}
		row := Row{Scenario: layout}
		row.add("cpu_per_point_ns", float64(cpuOf(nodes...)-before)/points)
		row.count("files", int64(len(files)))
		row.add("bytes_per_point", float64(bytesOf(files))/points)
		if err := r.race(ctx, cluster, feed, files, points, &row); err != nil {
			return err
		}
		r.publish(row)
		return nil
	}

	for _, compactor := range cluster.processes.Nodes(model.Compactor) {
		compactor.Freeze()
	}
	var flushed []model.File
	err := report("flushed", cluster.processesOf(model.Writer), func() (_ []model.File, err error) {
		if err = r.replay(ctx, feed, seconds); err == nil {
			flushed, err = r.settled(ctx, feed.Table, nil, time.Second)
		}
		return flushed, err
	})
	if err != nil || r.Compactors == 0 {
		return err
	}
	return report("compacted", cluster.processesOf(model.Compactor), func() ([]model.File, error) {
		for _, compactor := range cluster.processes.Nodes(model.Compactor) {
			compactor.Thaw()
		}
		return r.settled(ctx, feed.Table, flushed, settledAfter)
	})
}

func (c *localCluster) processesOf(role model.Role) (processes []Process) {
	for _, node := range c.processes.Nodes(role) {
		if node.Running() { // The id of one that has ended may be another program's by now.
			processes = append(processes, Process{node.PID(), node.Data})
		}
	}
	return processes
}

func bytesOf(files []model.File) (bytes uint64) {
	for _, file := range files {
		bytes += file.Bytes
	}
	return bytes
}

// replay sends some seconds of a feed at its own pace, whatever its times are.
func (r *run) replay(ctx context.Context, feed turbines.Feed, seconds int) error {
	posts, ctx := errgroup.WithContext(ctx)
	const postsPerWriter = 20
	posts.SetLimit(postsPerWriter * feed.Gateways)
	behind := time.Since(time.Unix(1, feed.Start))
	for second := range seconds {
		for _, post := range feed.Posts(second) {
			machine.Sleep(ctx, time.Until(time.Unix(0, post.Due).Add(behind)))
			posts.Go(func() error {
				_, err := r.save(ctx, post.Gateway, feed.AppendPost(nil, post))
				return err
			})
		}
	}
	return posts.Wait()
}

// settled returns a table's files once nine tenths of the old ones' bytes have been merged, and they have
// stopped changing.
func (r *run) settled(ctx context.Context, table string, old []model.File, quiet time.Duration) (files []model.File, err error) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	isNew := func(f model.File) bool {
		return len(old) == 1 || !slices.ContainsFunc(old, func(o model.File) bool { return o.ID == f.ID })
	}
	for changed := time.Now(); time.Since(changed) < quiet; machine.Sleep(ctx, quiet/20) {
		last := files
		if files, _, err = r.files(ctx, table, model.AllTime(), 0); err != nil {
			return nil, fmt.Errorf("the files of %s have not settled: %w", table, err)
		}
		if left := slices.DeleteFunc(slices.Clone(files), isNew); !slices.EqualFunc(files, last, sameFile) || bytesOf(left) > bytesOf(old)/10 {
			changed = time.Now()
		}
	}
	return files, nil
}

// race times the engine and DuckDB in turn, on the same files and the same number of cores.
func (r *run) race(ctx context.Context, cluster *localCluster, feed turbines.Feed, files []model.File, points float64, row *Row) error {
	dir, err := os.MkdirTemp(cluster.dir, "race-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	objects, err := cluster.download(ctx, files, dir)
	if err != nil {
		return err
	}
	cores := min(leaderCores, runtime.GOMAXPROCS(0))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	executor := builtin.AttachTo(idleHost{budget: budget.New(budget.Config{Cores: cores})}, nil).(model.Streamer)
	task := model.RollupTask{Table: feed.Table, Window: r.Window[0], Span: model.AllTime(), Inputs: files, Budget: model.Budget{Files: cores}}
	duck := duckDB{dir, feed, cores}
	_, missing := exec.LookPath("duckdb")

	var ours, theirs samples
	var outputs *model.Outputs
	for range r.Trials {
		runtime.GC()
		outputs = new(model.Outputs)
		err = ours.time(func() error { return executor.StreamRollup(ctx, objects, task, outputs) })
		if err == nil && missing == nil {
			err = theirs.time(func() error { return duck.rollUp(ctx) })
		}
		if err != nil {
			return err
		}
	}
	row.count("cores", int64(cores))
	row.add("million_points_per_s", points/ours.median().Seconds()/1e6)
	if missing != nil {
		r.tell("DuckDB is left out: %v", missing)
		return nil
	}
	row.add("duckdb_million_points_per_s", points/theirs.median().Seconds()/1e6)
	row.add("times_duckdb", theirs.median().Seconds()/ours.median().Seconds())
	differing, err := duck.compare(ctx, outputs.All())
	if err == nil {
		r.verdicts.expect(differing == "0", func() string { return differing + " rows of a rollup differ from DuckDB's" })
	}
	return err
}

// idleHost is enough of a node for the engine to roll files up.
type idleHost struct {
	builtin.Host
	budget *budget.Budget
}

func (h idleHost) Resources() model.Resources                   { return h.budget }
func (idleHost) Role() model.Role                               { return model.Writer }
func (idleHost) Level() int                                     { return int(level.Newest) }
func (idleHost) Handle(string, model.Right, http.Handler)       {}
func (idleHost) HandleScoped(string, model.Right, http.Handler) {}

// inMemory is objects by their keys.
type inMemory map[string][]byte

func (m inMemory) GetRange(_ context.Context, key string, offset, length int64) ([]byte, error) {
	return m[key][offset:min(offset+length, int64(len(m[key])))], nil
}

// openBucket reaches the bucket past every proxy.
func (c *localCluster) openBucket(ctx context.Context) (*bucket.S3, error) {
	s := c.processes.Store
	return bucket.Open(ctx, bucket.Config{
		URL: s.Location(), Endpoint: s.URL, Credentials: bucket.Credentials{AccessKeyID: s.AccessKey, SecretAccessKey: s.SecretKey},
	})
}

// download reads files from the bucket itself, and leaves a copy of each in a directory.
func (c *localCluster) download(ctx context.Context, files []model.File, dir string) (inMemory, error) {
	store, err := c.openBucket(ctx)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	objects := inMemory{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(bulkInFlight)
	for _, file := range files {
		reads.Go(func() error {
			body, _, err := store.Get(ctx, file.Key)
			mu.Lock()
			objects[file.Key] = body
			mu.Unlock()
			return errors.Join(err, os.WriteFile(filepath.Join(dir, inputPrefix(body)+file.ID.String()), body, 0o600))
		})
	}
	return objects, reads.Wait()
}

// DuckDB must read the files that hold floats as fractions apart from those that hold doubles.
const densePrefix, plainPrefix = "dense-", "plain-"

func inputPrefix(body []byte) string {
	if bytes.Contains(body, []byte("denominator")) {
		return densePrefix
	}
	return plainPrefix
}

// duckDB works on the files in a directory, which are all in one window. It ignores overwrites.
type duckDB struct {
	dir     string
	feed    turbines.Feed
	threads int
}

const feedTags = "columns('^(" + turbines.SensorTag + "|" + turbines.SiteTag + "|" + turbines.TurbineTag + ")$')"

func (d duckDB) run(ctx context.Context, sql string) (string, error) {
	command := exec.CommandContext(ctx, "duckdb", "-init", os.DevNull, "-csv", "-noheader", "-c", fmt.Sprintf("set threads = %d; %s", d.threads, sql))
	var complaint strings.Builder
	command.Dir, command.Stderr = d.dir, &complaint
	out, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("duckdb: %w: %s", err, &complaint)
	}
	return strings.TrimSpace(string(out)), nil
}

func (d duckDB) forEachField(format string) (list string) {
	for _, field := range d.feed.Fields {
		list += ", " + strings.ReplaceAll(format, "F", field)
	}
	return list
}

func (d duckDB) rollUp(ctx context.Context) error {
	var reads []string
	for prefix, value := range map[string]string{plainPrefix: `"F"`, densePrefix: `"F".numerator / "F".denominator as "F"`} {
		if files, _ := fs.Glob(os.DirFS(d.dir), prefix+"*"); len(files) > 0 { // The pattern is valid.
			reads = append(reads, "select time, "+feedTags+d.forEachField(value)+" from read_parquet('"+prefix+"*')")
		}
	}
	sums := d.forEachField(`count("F") as F_count, sum("F") as F_sum, min("F") as F_min, max("F") as F_max`)
	_, err := d.run(ctx, "copy (select "+feedTags+", epoch_ns(time) // 86400000000000 as day"+sums+
		" from ("+strings.Join(reads, " union all by name ")+") group by all) to 'theirs.parquet'")
	return err
}

// compare returns how many rows are in only one of its last rollup and the engine's.
func (d duckDB) compare(ctx context.Context, ours []model.Output) (string, error) {
	for i, output := range ours {
		if err := os.WriteFile(filepath.Join(d.dir, fmt.Sprint("ours-", i)), output.Body, 0o600); err != nil {
			return "", err
		}
	}
	rows := "select " + feedTags + d.forEachField("F_count, round(F_sum * 100), F_min, F_max")
	return d.run(ctx, "with a as ("+rows+" from read_parquet('ours-*')), b as ("+rows+" from 'theirs.parquet') "+
		"select count(*) from ((from a except all from b) union all (from b except all from a))")
}

func sameFile(a, b model.File) bool {
	return a.ID == b.ID && len(a.PendingDeletes) == len(b.PendingDeletes)
}
