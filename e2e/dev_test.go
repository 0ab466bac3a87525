package e2e_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/level"
)

// manifest is cluster.json as the documentation promises it, written apart from the code's own type.
type manifest struct {
	Env    map[string]string
	Bucket manifestEntry
	Nodes  []manifestEntry
}

type manifestEntry struct {
	Name, Role, URL, Data string
	PID                   int
	Argv                  []string
}

// dev is a run of `keelson dev`.
type dev struct {
	manifest
	*exec.Cmd
}

// devPorts returns the first of a row of free ports, below those that other tests draw from.
func devPorts(t *testing.T) string {
	const row = 10
	for first := 8000 + os.Getpid()%100*row; first < 10000; first += row {
		free := true
		for port := first; free && port < first+row; port++ {
			listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
			free = err == nil && listener.Close() == nil
		}
		if free {
			return strconv.Itoa(first)
		}
	}
	t.Fatal("no free ports")
	return ""
}

func startDev(t *testing.T, dir string, flags ...string) *dev {
	return startDevOf(t, os.Args[0], dir, flags...)
}

func startDevOf(t *testing.T, program, dir string, flags ...string) *dev {
	d := &dev{Cmd: exec.CommandContext(t.Context(), program, append([]string{"dev", "--dir", dir}, flags...)...)}
	d.Stdout, d.Stderr = t.Output(), t.Output()
	d.Cancel = func() error { return d.Process.Signal(syscall.SIGTERM) }
	file := filepath.Join(dir, "cluster.json")
	_ = os.Remove(file) // An earlier run's would pass for this one's.
	if err := d.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = d.Wait() })
	localtest.Eventually(t, "cluster.json appears", func(context.Context) error {
		text, err := os.ReadFile(file)
		return errors.Join(err, json.Unmarshal(text, &d.manifest))
	})
	return d
}

func (d *dev) keelson(t *testing.T, args ...string) outcome {
	t.Helper()
	return run(t, []string{"KEELSON_URL=" + d.Nodes[1].URL + "," + d.Nodes[2].URL}, append([]string{os.Args[0]}, args...)...)
}

func (d *dev) await(t *testing.T, phrase string, args ...string) {
	t.Helper()
	localtest.Eventually(t, fmt.Sprintf("%q prints %q", args, phrase), func(context.Context) error {
		if o := d.keelson(t, args...); !strings.Contains(o.out, phrase) {
			return errors.New(o.out + o.err)
		}
		return nil
	})
}

// awaitPortsClosed waits until none of the cluster's processes accepts a connection.
func (d *dev) awaitPortsClosed(t *testing.T) {
	t.Helper()
	localtest.Eventually(t, "the children are gone", func(context.Context) error {
		for _, child := range append(d.Nodes, d.Bucket) {
			if conn, err := net.Dial("tcp", strings.TrimPrefix(child.URL, "http://")); err == nil {
				return errors.Join(errors.New(child.URL+" answers"), conn.Close())
			}
		}
		return nil
	})
}

func (d *dev) stop(t *testing.T) {
	t.Helper()
	if err := errors.Join(d.Process.Signal(os.Interrupt), d.Wait()); err != nil {
		t.Fatal(err)
	}
	d.awaitPortsClosed(t)
}

func TestDevDoesTheMainJob(t *testing.T) {
	startDev(t, t.TempDir(), "--port", devPorts(t)).checkTotals(t)
}

func TestDevKeepsTheTotalsOfTheLastRelease(t *testing.T) {
	dir, releases := t.TempDir(), localtest.Releases()
	startDevOf(t, releases[len(releases)-1].Program(t), dir, "--port", devPorts(t)).stop(t)
	d := startDev(t, dir)
	d.checkTotals(t)
	d.keelson(t, "upgrade", "finish", "--yes").expect(t, 0)
	d.checkTotals(t)
}

func TestDevDoesTheMainJobOnAClusterThatItConverts(t *testing.T) {
	fromEachOlderRelease(t, func(t *testing.T, b builds) {
		convert := func(flags ...string) *dev {
			dir := t.TempDir()
			startDevOf(t, b.released, dir, append(flags, "--port", devPorts(t))...).stop(t)
			run(t, nil, b.current, "dev", "--dir", dir).expect(t, 1, "--convert")
			return startDev(t, dir, "--convert")
		}
		d := convert()
		if b.level < level.Three { // Its sample is not the main job, and dev leaves a cluster's policies as they are.
			d.checkEarlySample(t)
			d.stop(t)
			d = convert("--no-sample")
		}
		d.checkTotals(t)
		d.stop(t)
	})
}

// query asks a reader for the power.
func (d *dev) query(t *testing.T, request *api.QueryRequest) *api.QueryResponse {
	t.Helper()
	c, err := client.New(client.Config{URLs: []string{d.Nodes[3].URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	request.Field, request.Linearizable = "power", true
	answer, err := c.Query.Query(t.Context(), connect.NewRequest(request))
	if err != nil {
		t.Fatal(err)
	}
	return answer.Msg
}

// totalOf adds up what the first turbines of a fleet of some size have sent to the first table.
func totalOf(first, size int64, from time.Time, length time.Duration) *api.Row {
	var total api.Row
	for second := from.Unix(); second < from.Add(length).Unix(); second++ {
		for turbine := range first {
			if r := (turbines.Fleet{Seed: 1, Turbines: int(size), Tables: 2}).Reading(uint64(second*size+turbine), 0); r.Table == 0 {
				total.Count, total.Sum = total.Count+1, total.Sum+r.Values[0]
			}
		}
	}
	return &total
}

// checkEarlySample checks a whole minute of the sample of the first two releases, in the raw table and its one rollup.
func (d *dev) checkEarlySample(t *testing.T) {
	from := d.query(t, &api.QueryRequest{Table: "turbines"}).Rows[0].Time.AsTime().Truncate(time.Minute).Add(2 * time.Minute)
	want := totalOf(40, 40, from, time.Minute)
	for _, table := range []string{"turbines", "turbines_1m"} {
		localtest.Eventually(t, table+" has the total", func(context.Context) error {
			rows := d.query(t, &api.QueryRequest{Table: table, MinTime: api.TimeOf(from.UnixNano()), MaxTime: api.TimeOf(from.Add(time.Minute).UnixNano() - 1)}).Rows
			if len(rows) != 1 || rows[0].Count != want.Count || rows[0].Sum != want.Sum {
				return fmt.Errorf("it holds %v, want %v", rows, want)
			}
			return nil
		})
	}
}

// checkTotals works them out from the fleet's readings, and does not take them from what dev prints.
func (d *dev) checkTotals(t *testing.T) {
	query := func(request *api.QueryRequest) *api.QueryResponse { return d.query(t, request) }
	const erased, past = 40, 15 * time.Minute
	from := query(&api.QueryRequest{Table: "turbines_5m"}).Rows[0].Time.AsTime()
	want := totalOf(erased, erased+1, from, past)
	for _, table := range []string{"turbines", "turbines_1m", "turbines_5m"} {
		if rows := query(&api.QueryRequest{Table: table, Tags: map[string]string{"turbine": turbines.Turbine(erased)}}).Rows; len(rows) > 0 {
			t.Errorf("%s holds %v of the erased turbine", table, rows)
		}
		answer := query(&api.QueryRequest{Table: table, MaxTime: api.TimeOf(from.Add(past).UnixNano() - 1)})
		switch rows := answer.Rows; {
		case table == "turbines" && rows[0].Time.AsTime().Before(from.Add(4*time.Minute)):
			t.Errorf("retention has left raw data from %v", rows[0].Time.AsTime())
		case table != "turbines" && (rows[0].Count != want.Count || rows[0].Sum != want.Sum):
			t.Errorf("%s holds %v, want %v", table, rows[0], want)
		case table != "turbines" && answer.WholeUntil.AsTime().Before(from.Add(past)):
			t.Errorf("%s is whole only until %v", table, answer.WholeUntil.AsTime())
		}
	}
	if deletes := d.keelson(t, "job", "deletes").out; strings.Contains(deletes, "undo window") {
		t.Errorf("the erased turbine is only hidden:\n%s", deletes)
	}
}

func TestDevRunsASampleAndResumes(t *testing.T) {
	need.Long(t)
	dir := t.TempDir()
	d := startDev(t, dir, "--port", devPorts(t), "--readers", "1")
	if len(d.Nodes) != 5 || d.Nodes[0].Name != "writer-1" || d.Nodes[4].Role != "compactor" || d.Bucket.Name != "keelson" {
		t.Fatalf("cluster.json: %+v", d.manifest)
	}
	d.await(t, "Nothing needs a person", "status")
	d.await(t, "rollup", "policy", "runs")
	d.keelson(t, "query", "turbines", "power", "--from", "5 minutes ago").expect(t, 0, "1 row")
	d.keelson(t, "query", "turbines", "power", "--group-by", "site,turbine").expect(t, 0, "s0    t1 ")
	d.keelson(t, "fields", "turbines").expect(t, 0, "10 fields, 2 tags")
	d.keelson(t, "values", "turbines", "site", "--tag", "turbine=t1").expect(t, 0, "1 value")
	d.keelson(t, "dev", "--dir", dir).expect(t, 1, "another `keelson dev` is running")

	// A dead node stays dead until its argv is run.
	dead := d.Nodes[0]
	if err := syscall.Kill(dead.PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	d.await(t, "2 of 3 voters up", "status")
	again := exec.CommandContext(t.Context(), dead.Argv[0], dead.Argv[1:]...)
	for key, value := range d.manifest.Env {
		again.Env = append(again.Env, key+"="+value)
	}
	if err := again.Start(); err != nil {
		t.Fatal(err)
	}
	d.await(t, "3 of 3 voters up", "status")
	_, _ = again.Process.Kill(), again.Wait()

	d.keelson(t, "policy", "retention", "turbines", "3d").expect(t, 0)
	d.stop(t)

	resumed := startDev(t, dir)
	if len(resumed.Nodes) != len(d.Nodes) || resumed.Bucket.URL != d.Bucket.URL {
		t.Errorf("resumed as %+v", resumed.manifest)
	}
	resumed.keelson(t, "policy").expect(t, 0, "keep 3d")
}

func TestChildrenEndWhenDevIsKilled(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	d := startDev(t, t.TempDir(), "--port", devPorts(t), "--writers", "1", "--compactors", "0", "--no-sample")
	if tables := d.keelson(t, "files").expect(t, 0).out; tables != "" {
		t.Errorf("with no sample, the tables are %q", tables)
	}
	if err := d.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	d.awaitPortsClosed(t)
}
