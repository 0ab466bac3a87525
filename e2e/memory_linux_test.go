package e2e_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// startCapped starts one writer, which the kernel gives no more memory than the cap: it dies if it asks.
func startCapped(t *testing.T, limit uint64) (cluster, *local.Node) {
	need.Long(t)
	if raceDetector() {
		t.Skip("the race detector's own memory is far over the cap")
	}
	prlimit := need.Program(t, "prlimit")
	// The cap counts what is mapped. A test program links C, which gives each thread a stack of 8 MiB that it hardly touches,
	// and on 32 cores that would be 400 MiB. The released program has no such stacks.
	withSmallStacks := func(_ *local.Process, cmd *exec.Cmd) error {
		cmd.Path, cmd.Args = prlimit, append([]string{"prlimit", "--stack=1048576", cmd.Path}, cmd.Args[1:]...)
		return cmd.Start()
	}
	c := start(t, local.Config{Writers: 1, Launch: withSmallStacks})
	node := c.leader()
	c.check(unix.Prlimit(node.PID(), unix.RLIMIT_DATA, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	return c, node
}

func TestStalledClientsOfHugePagesFitInAGibibyte(t *testing.T) {
	t.Parallel()
	c, node := startCapped(t, 1<<30)
	files := make([]model.File, 10_000)
	for i := range files {
		files[i] = foreignFile("wind", time.Now().Add(-time.Duration(i)*time.Hour))
	}
	cl := c.client()
	_, err := cl.Commit(c.ctx(), adding(files...))
	c.check(err)
	for turbine := range 1000 {
		_, err := cl.Maintenance.Delete(c.ctx(), connect.NewRequest(&api.DeleteRequest{
			Id: model.NewID().String(), Table: "wind", MinTime: api.TimeOf(0), MaxTime: timestamppb.Now(), Tags: map[string]string{"turbine": fmt.Sprint(turbine)},
		}))
		c.check(err)
	}

	// HTTP/2 lets a client take next to nothing, where the kernel would buffer megabytes.
	stalling := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 16 << 10}}
	stalling.Protocols.SetUnencryptedHTTP2(true)
	defer stalling.CloseIdleConnections()
	var asking sync.WaitGroup
	for i := range 1000 {
		procedure, contentType, body := api.CatalogServiceListFilesProcedure, "application/json", `{"table":"wind","pageSize":10000}`
		if i%2 == 0 {
			procedure, contentType, body = api.CatalogServiceWatchProcedure, "application/connect+json", "\x00\x00\x00\x00\x10"+`{"table":"wind"}`
		}
		request, err := http.NewRequestWithContext(c.ctx(), http.MethodPost, node.URL()+procedure, strings.NewReader(body))
		c.check(err)
		request.Header.Set("Content-Type", contentType)
		asking.Go(func() {
			if response, err := stalling.RoundTrip(request); err == nil {
				t.Cleanup(func() { response.Body.Close() })
			}
		})
	}
	asking.Wait()

	_, err = cl.Commit(c.ctx(), adding(foreignFile("solar", time.Now())))
	c.check(err)
	c.eventually("a client that reads is served", func(ctx context.Context) error {
		day := model.Selection{Table: "wind", Span: model.Span{Min: files[23].Span.Min, Max: files[0].Span.Max}}
		listing, err := cl.List(ctx, day, model.Freshness{})
		if err == nil && len(listing.Files) != 24 {
			err = fmt.Errorf("listed %d of 24 files", len(listing.Files))
		}
		return err
	})
	if !node.Running() {
		t.Fatal(node.LogTail())
	}
}

func TestAFloodOfCompressedBatchesFitsInTwoGibibytes(t *testing.T) {
	t.Parallel()
	c, node := startCapped(t, 2<<30)
	batch := &api.CommitBatchRequest{}
	for range 4000 {
		files := make([]model.File, 20)
		for i := range files {
			files[i] = foreignFile("wind", time.Now())
		}
		batch.Changes = append(batch.Changes, api.CommitRequestOf(adding(files...)))
	}
	c.flood(node, 100, "application/json", []byte(protojson.Format(batch)))
}

func TestAFloodOfBatchesOfSmallChangesFitsInTwoGibibytes(t *testing.T) {
	t.Parallel()
	c, node := startCapped(t, 2<<30)
	batch := &api.CommitBatchRequest{}
	for range 4096 {
		batch.Changes = append(batch.Changes, api.CommitRequestOf(adding(foreignFile("wind", time.Now()))))
	}
	body, err := proto.Marshal(batch)
	c.check(err)
	c.flood(node, 600, "application/proto", body)
}

// flood sends a node copies of a batch, gzipped and all at once. The node must then still save a change.
func (c cluster) flood(node *local.Node, copies int, contentType string, batch []byte) {
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, _ = zipper.Write(batch)
	c.check(zipper.Close())

	var sending sync.WaitGroup
	for range copies {
		request, err := http.NewRequestWithContext(c.ctx(), http.MethodPost, node.URL()+api.CatalogServiceCommitBatchProcedure, bytes.NewReader(zipped.Bytes()))
		c.check(err)
		request.Header = http.Header{"Content-Type": {contentType}, "Content-Encoding": {"gzip"}}
		sending.Go(func() {
			if response, err := c.HTTP.Do(request); err == nil {
				response.Body.Close()
			}
		})
	}
	sending.Wait()
	if !node.Running() {
		c.t.Fatal(node.LogTail())
	}
	_, err := c.client().Commit(c.ctx(), adding(foreignFile("solar", time.Now())))
	c.check(err)
}

func raceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
