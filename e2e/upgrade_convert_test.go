package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

func fromEachOlderRelease(t *testing.T, test func(*testing.T, builds)) {
	t.Helper()
	fromEachRelease(t, level.Level.NeedsConversion, test)
}

// toConvert has nodes start on this build, and writers with the flag.
func toConvert(b builds, nodes ...*local.Node) {
	for _, n := range nodes {
		if n.Binary = b.current; n.Role == model.Writer {
			n.Flags = append(n.Flags, "--convert")
		}
	}
}

// convert stops every node, and starts it on this build.
func (c cluster) convert(b builds) {
	c.t.Helper()
	for _, n := range c.Nodes() {
		c.check(n.Stop())
	}
	toConvert(b, c.Nodes()...)
	c.check(c.Start(c.ctx()))
}

// contentsOf returns every file under a directory.
func contentsOf(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var data []byte
			data, err = os.ReadFile(path)
			files[path] = string(data)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// awaitWaiting waits until a node says why it is not ready, and checks that it then serves nothing.
func (c cluster) awaitWaiting(n *local.Node, phrase string) {
	c.t.Helper()
	c.eventually(n.Name+" says "+phrase, func(ctx context.Context) error {
		if err := n.Ready(ctx); err == nil || !strings.Contains(err.Error(), phrase) {
			return fmt.Errorf("it says %v", err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
	for call, body := range map[string]string{
		"QueryService/Query":              `{"table":"wind","field":"power"}`,
		"CatalogService/ListFiles":        `{"table":"wind"}`,
		"MaintenanceService/ListPolicies": `{}`,
		"MaintenanceService/SetRetention": fmt.Sprintf(`{"id":"%s","table":"wind","keep":"1s"}`, model.NewID()),
	} {
		if status, answer, err := c.post(c.ctx(), n.URL()+"/keelson.v1."+call, "application/json", strings.NewReader(body)); err != nil || !strings.Contains(answer, "keelson.v1.Refused") {
			c.t.Errorf("before the conversion %s answered %s with %d %s, %v", n.Name, call, status, answer, err)
		}
	}
}

// checkNothingSetAside fails the test if a writer took its directory for a damaged one.
func (c cluster) checkNothingSetAside() {
	c.t.Helper()
	for _, n := range c.Nodes(model.Writer) {
		if aside, _ := filepath.Glob(filepath.Join(n.Data, "set-aside", "*")); len(aside) > 0 {
			c.t.Errorf("%s was set aside", aside)
		}
	}
}

// The work goes on knocking throughout, and must find all that it was ever told was saved.
func TestAnOldClusterIsConvertedThroughCrashes(t *testing.T) {
	t.Parallel()
	fromEachOlderRelease(t, func(t *testing.T, b builds) {
		c, rig := startWithPower(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 3, Readers: 1, Compactors: 1})
		w, writers := c.startWork(true), c.Nodes(model.Writer)
		for range 4 {
			w.awaitRounds()
		}
		lagging := c.writersBut(c.leader())[0]
		lagging.Kill() // So the logs end at different places.
		w.awaitRounds()
		status, err := c.leader().Status(c.ctx())
		c.check(err)
		c.cutPower(rig)

		for _, n := range writers {
			if stored, err := (snapshot.Dir{FS: disk.OS{}, Path: filepath.Join(n.Data, "snapshot")}).Load(); err == nil && stored.Position().Index >= status.AppliedIndex {
				t.Fatalf("%s has no log beyond its snapshot", n.Name)
			}
			before := contentsOf(t, n.Data)
			n.Binary = b.current
			run(t, c.Environ(), n.Argv()...).expect(t, 1, fmt.Sprint("is at level ", b.level), "stop every node", "--convert")
			if !maps.Equal(before, contentsOf(t, n.Data)) {
				t.Fatalf("without the flag, %s has changed its directory", n.Name)
			}
		}
		toConvert(b, c.Nodes()...)
		for _, n := range []*local.Node{lagging, c.Node("reader-1")} {
			c.check(n.Start())
			c.awaitWaiting(n, fmt.Sprint("level ", b.level))
		}

		// Each attempt lives a little longer than the one before, so the cuts fall all over the conversion.
		random := rand.New(rand.NewPCG(*rollSeed, uint64(b.level)))
		for life, converted := 20*time.Millisecond, false; !converted; life += life / 4 {
			c.cutPower(rig)
			for _, i := range random.Perm(len(writers)) {
				c.check(writers[i].Start())
			}
			time.Sleep(life)
			converted = slices.ContainsFunc(writers, func(n *local.Node) bool {
				status, _ := n.Status(c.ctx())
				return status.GetLevel() == uint32(level.Served)
			})
		}
		c.cutPower(rig)
		c.check(c.Start(c.ctx()))
		c.awaitLevel(level.Served)
		w.awaitRounds()
		c.awaitCheckpoint(level.Served)

		for _, n := range writers {
			n.Flags = nil
		}
		c.switchTo(b.current, writers...)
		w.checkDone()
		c.checkNothingSetAside()
	})
}

// The operator rolls out of habit, and leaves the old leader running to the end.
func TestAnOldNodeThatRunsOnThroughAConversionDoesNoHarm(t *testing.T) {
	t.Parallel()
	fromEachOlderRelease(t, func(t *testing.T, b builds) {
		c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 3, Readers: 1, Compactors: 1})
		w := c.startWork(true)
		w.awaitRounds()
		old := c.leader()
		first, second := c.writersBut(old)[0], c.writersBut(old)[1]

		toConvert(b, first)
		c.check(first.Restart())
		c.awaitWaiting(first, "must first be converted")
		w.awaitRounds() // The old majority serves on.
		c.awaitWaiting(first, "must first be converted")

		toConvert(b, second)
		c.check(second.Restart())
		c.check(errors.Join(first.WaitReady(c.ctx()), second.WaitReady(c.ctx())))
		alone, cancel := context.WithTimeout(c.ctx(), 3*time.Second)
		defer cancel()
		file := foreignFile("alone", time.Now())
		if _, err := c.client(old).Commit(alone, adding(file)); err == nil && len(c.files("alone", first)) != 1 {
			t.Error("the old writer has confirmed a change that the cluster lacks")
		}

		// It needs no flag now.
		for _, n := range append(c.Nodes(model.Reader, model.Compactor), old) {
			n.Kill()
			n.Binary = b.current
		}
		c.awaitCheckpoint(level.Served)
		c.eventually("the claim is raised", func(ctx context.Context) error {
			claim, err := discovery.ReadClaim(ctx, c.objects())
			if err == nil && claim.Level.NeedsConversion() {
				err = fmt.Errorf("it is at level %d", claim.Level)
			}
			return err
		})
		c.check(c.Start(c.ctx()))
		c.awaitLevel(level.Served)
		w.checkDone()
		c.checkNothingSetAside()
	})
}

func TestAConversionWaitsForATakeBack(t *testing.T) {
	t.Parallel()
	fromEachRelease(t, func(l level.Level) bool { return l == level.Three || l == level.Four }, convertsOnlyAfterTheTakeBack)
}

func convertsOnlyAfterTheTakeBack(t *testing.T, b builds) {
	t.Parallel()
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 1})
	writer := c.Nodes(model.Writer)[0]
	byTheRelease := func(args ...string) {
		t.Helper()
		run(t, c.Environ(), append([]string{b.released}, args...)...).expect(t, 0)
	}
	c.awaitCheckpoint(b.level)
	points := readings(hoursAgo(1), 5)
	c.write("wind", points)
	writer.Kill()
	c.check(writer.Wipe())
	byTheRelease("restore", "--yes", "--bucket", c.Store.Location(), "--s3-endpoint", c.Store.URL)
	converting := slices.Concat([]string{b.current}, writer.Argv()[1:], []string{"--convert"})
	run(t, c.Environ(), converting...).expect(t, 1, "take-back") // The release must still start on what this leaves of an empty directory.
	c.check(c.Start(c.ctx()))

	writer.Kill()
	run(t, c.Environ(), converting...).expect(t, 1, "is unchanged", "take-back")
	c.check(c.Start(c.ctx()))
	byTheRelease("take-back", "--yes", "--url", writer.URL())
	byTheRelease("job", "release-sweep", "--url", writer.URL())
	c.eventually("a checkpoint has the release", func(ctx context.Context) error {
		newest, err := checkpoint.Load(ctx, machine.System(), c.objects(), 2)
		if err == nil && newest.View().Jobs().Sweep().Held {
			return errors.New("the sweep is held")
		}
		return err
	})
	c.convert(b)
	c.awaitLevel(level.Served)
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, points))
}

func TestTheSixthReleaseGoesBackFromAConversion(t *testing.T) {
	t.Parallel()
	last := fromLevel(t, level.Six).released
	fromEachOlderRelease(t, func(t *testing.T, b builds) {
		t.Parallel()
		c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 1})
		writer, points, backup := c.leader(), readings(hoursAgo(2), 5), filepath.Join(t.TempDir(), "backup")
		c.write("wind", points)
		c.releasedCommand(b, "backup", backup)
		c.convert(b)
		c.write("wind", readings(hoursAgo(1), 5))
		c.awaitCheckpoint(level.Served)

		c.check(writer.Wipe())
		restore := []string{last, "restore", "--bucket", c.Store.Location(), "--s3-endpoint", c.Store.URL, "--from", backup, "--keep-level", "--yes"}
		run(t, c.Environ(), restore...).expect(t, 0)
		writer.Flags = nil
		c.switchTo(b.released, writer)
		c.awaitLevel(b.level)
		c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, points))
	})
}
