package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/model"
)

func TestTallyOnKeelson(t *testing.T) {
	endpoint, nodes := startBucket(t), map[string]*database{}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	for _, name := range []string{"writer-1", "writer-2", "writer-3", "reader-1", "compactor-1"} {
		nodes[name] = startNode(t, name, endpoint)
	}
	reader := nodes["reader-1"].node
	for _, db := range nodes {
		if err := db.node.AwaitReady(ctx); err != nil {
			t.Fatal(err)
		}
	}
	admin := must(client.New(client.Config{URLs: []string{nodes["writer-1"].node.URL()}}))
	defer admin.Close()
	files := func(table string) []model.File {
		return must(admin.List(ctx, model.Selection{Table: table, Span: model.AllTime()}, model.Freshness{Linearizable: true})).Files
	}
	holds := func(table string, totals map[string]int64) bool {
		var got answer
		return get(reader.URL()+"/tally/"+table+"?linearizable", &got) && maps.Equal(got.Totals, totals)
	}

	minute := time.Now().Add(-time.Hour).Truncate(time.Minute).UnixNano()
	for i := range filesPerMerge {
		add(t, nodes[fmt.Sprint("writer-", i%3+1)].node, event{Time: minute + int64(i), Name: []string{"in", "out"}[i%2], Count: int64(i)})
	}
	all, kept := map[string]int64{"in": 12, "out": 16}, map[string]int64{"in": 12}
	eventually(t, "the compactor merges the files", func() bool { return len(files("visits")) == 1 && holds("visits", all) })

	must(admin.Maintenance.SetRollup(ctx, connect.NewRequest(&api.SetRollupRequest{
		Id: model.NewID().String(), Table: "visits", Into: "minutes", Window: durationpb.New(time.Minute),
	})))
	eventually(t, "the rollup lands", func() bool { return holds("minutes", all) && files("minutes")[0].Rows == 2 })

	leader := func() string {
		return must(admin.Cluster.GetStatus(ctx, connect.NewRequest(&api.GetStatusRequest{}))).Msg.Leader
	}
	busy := leader()
	for range maxWrites {
		nodes[busy].writes <- struct{}{}
	}
	eventually(t, "the busy leader hands over", func() bool { return !slices.Contains([]string{busy, ""}, leader()) })

	must(admin.Maintenance.Delete(ctx, connect.NewRequest(&api.DeleteRequest{
		Id: model.NewID().String(), Table: "visits", Tags: map[string]string{"name": "out"},
		MinTime: api.TimeOf(minute), MaxTime: api.TimeOf(minute + filesPerMerge),
	})))
	if !holds("visits", kept) {
		t.Fatal("the delete was not honoured at once")
	}
	eventually(t, "the file is rewritten", func() bool { return files("visits")[0].Rows == filesPerMerge/2 })
	eventually(t, "the rollup is revised", func() bool { return holds("minutes", kept) && holds("visits", kept) })

	eventually(t, "the leader has saved its report", func() bool {
		var got answer
		return get(reader.URL()+"/report", &got) && maps.Equal(got.Totals, kept)
	})
}

func TestARollupAndADeleteFollowTheirSpecs(t *testing.T) {
	endpoint := startBucket(t)
	var writer *keelson.Node
	for _, name := range []string{"writer-1", "writer-2", "writer-3"} {
		writer = startNode(t, name, endpoint).node
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	if err := writer.AwaitReady(ctx); err != nil {
		t.Fatal(err)
	}
	admin := must(client.New(client.Config{URLs: []string{writer.URL()}}))
	defer admin.Close()
	holds := func(table string, totals map[string]int64) bool {
		var got answer
		return get(writer.URL()+"/tally/"+table+"?linearizable", &got) && maps.Equal(got.Totals, totals)
	}
	rollUp := func(spec string) error {
		_, err := admin.Maintenance.SetRollup(ctx, connect.NewRequest(&api.SetRollupRequest{
			Id: model.NewID().String(), Table: "visits", Into: "logins", Window: durationpb.New(time.Minute), Spec: spec,
		}))
		return err
	}
	minute := time.Now().Add(-time.Hour).Truncate(time.Minute).UnixNano()
	remove := func(spec string) error {
		_, err := admin.Maintenance.Delete(ctx, connect.NewRequest(&api.DeleteRequest{
			Id: model.NewID().String(), Table: "visits", Spec: spec, MinTime: api.TimeOf(minute), MaxTime: api.TimeOf(minute + int64(time.Hour)),
		}))
		return err
	}
	for _, name := range []string{"login-web", "login-bot", "search-bot", "search-web"} {
		add(t, writer, event{Time: minute, Name: name, Count: 1})
	}

	for _, order := range []func(string) error{rollUp, remove} {
		if err := order("["); api.RefusalIn(err) == nil {
			t.Fatalf("a bad pattern was answered %v", err)
		}
	}
	if err := rollUp("login-*"); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the rollup lands", func() bool { return holds("logins", map[string]int64{"login-web": 1, "login-bot": 1}) })
	if err := rollUp("search-*"); api.RefusalIn(err) == nil {
		t.Fatalf("another spec for the same rows was answered %v", err)
	}
	if err := cmp.Or(rollUp(""), remove("*-bot")); err != nil {
		t.Fatal(err)
	}
	kept := map[string]int64{"login-web": 1, "search-web": 1}
	eventually(t, "the rows have left their files", func() bool {
		listing, err := admin.List(ctx, model.Selection{Table: "visits"}, model.Freshness{Linearizable: true})
		return err == nil && len(listing.Files) == len(kept) && holds("visits", kept)
	})
	eventually(t, "the rollup is revised by its spec", func() bool { return holds("logins", map[string]int64{"login-web": 1}) })
}

func add(t *testing.T, node *keelson.Node, e event) {
	reply, err := http.Post(node.URL()+"/tally/visits", "", bytes.NewReader(must(json.Marshal(e))))
	if err != nil {
		t.Fatal(err)
	}
	if reply.Body.Close(); reply.StatusCode != http.StatusOK {
		t.Fatal(reply.Status)
	}
}

// startBucket runs `keelson bucket` as a process, and returns its URL.
func startBucket(t *testing.T) string {
	for key, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "tally", "AWS_SECRET_ACCESS_KEY": "tally-secret", "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(key, value)
	}
	binary := filepath.Join(t.TempDir(), "keelson")
	if output, err := exec.Command("go", "-C", "../..", "build", "-o", binary, "./cmd/keelson").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	free := must(net.Listen("tcp", "127.0.0.1:0"))
	address := free.Addr().String()
	free.Close()
	bucket := exec.Command(binary, "bucket", "--listen", address, "--data", t.TempDir())
	if err := bucket.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = bucket.Process.Kill(), bucket.Wait() })
	eventually(t, "the bucket listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return "http://" + address
}

func startNode(t *testing.T, name, endpoint string) *database {
	role, _, _ := strings.Cut(name, "-")
	db := must(open(t.Context(), keelson.Config{
		Name: name, Role: model.Role(role), Listen: "127.0.0.1:0", Dir: t.TempDir(), UndoWindow: keelson.NoUndoWindow,
		Bucket: "s3://keelson/tally", S3Endpoint: endpoint, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}))
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- db.node.Run(ctx, executor{db.node}) }()
	t.Cleanup(func() {
		stop()
		if err := <-stopped; err != nil {
			t.Errorf("%s: %v", name, err)
		}
	})
	return db
}

// get reports whether the URL answers 200, and decodes the answer.
func get(url string, into any) bool {
	reply, err := http.Get(url)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	return reply.StatusCode == http.StatusOK && json.NewDecoder(reply.Body).Decode(into) == nil
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
