package e2e_test

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

// tooOld is how a release says that it has met a newer format, or the entry that raises the level.
var tooOld = regexp.MustCompile(`this build (reads|supports levels)`)

// switchTo restarts nodes on a build, one by one.
func (c cluster) switchTo(binary string, nodes ...*local.Node) {
	c.t.Helper()
	for _, n := range nodes {
		n.Binary = binary
		c.check(n.Restart())
		c.check(n.WaitReady(c.ctx()))
	}
}

// switchAllTo ends every node before it starts any on a build.
func (c cluster) switchAllTo(binary string) {
	c.t.Helper()
	for _, n := range c.Nodes() {
		n.Kill()
		n.Binary = binary
	}
	c.check(c.Start(c.ctx()))
}

// awaitCheckpoint waits until the bucket's newest checkpoint is of a level.
func (c cluster) awaitCheckpoint(want level.Level) {
	c.t.Helper()
	store := c.objects()
	c.eventually("there is a checkpoint of the level", func(ctx context.Context) error {
		manifest, err := checkpoint.Newest(ctx, store, checkpoint.AnyEpoch)
		if err == nil && manifest.Level() != want {
			err = fmt.Errorf("the newest is of level %d", manifest.Level())
		}
		return err
	})
}

// checkSupport fails the test unless `keelson upgrade`, asking one node, shows these newest levels.
func (c cluster) checkSupport(asked *local.Node, at level.Level, want map[string]level.Level) {
	c.t.Helper()
	c.eventually("the members' builds are shown", func(context.Context) error {
		var shown api.Upgrade
		c.check(protojson.Unmarshal([]byte(c.keelson("upgrade", "--json", "--url", asked.URL())), &shown))
		got := map[string]level.Level{}
		for _, m := range shown.Members {
			got[m.Name] = level.Level(m.Report.GetBuild().GetNewestLevel())
		}
		if fmt.Sprint(got) != fmt.Sprint(want) || shown.Level != uint32(at) {
			return fmt.Errorf("level %d, and %v", shown.Level, got)
		}
		return nil
	})
}

func TestANewClusterIsAtTheNewestLevel(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	c.try("upgrade").expect(t, 0, fmt.Sprint("is at level ", level.Newest), "writer-1")
	c.try("upgrade", "finish").expect(t, 0, "already")
	c.awaitCheckpoint(level.Newest)
}

// Only a writer can wait for the archive, so a reader must not answer even if the level has risen.
func TestAReaderLeavesTheFinishToAWriter(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Readers: 1})
	reader := c.Nodes(model.Reader)[0]
	code, answer, err := c.post(c.ctx(), reader.URL()+api.ClusterServiceFinishUpgradeProcedure, "application/json", strings.NewReader("{}"))
	if err != nil || !strings.Contains(answer, "only a writer") {
		t.Errorf("the reader answers %d %s, %v", code, answer, err)
	}
	c.try("upgrade", "finish", "--url", reader.URL()).expect(t, 0, "already")
}

func TestTheFinishNamesWhoIsInItsWay(t *testing.T) {
	t.Parallel()
	fromEachServedRelease(t, theFinishNamesWhoIsInItsWay)
}

func theFinishNamesWhoIsInItsWay(t *testing.T, b builds) {
	t.Parallel()
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 3, Readers: 2})
	b = c.rollToTheLastRelease(b)
	writers, readers := c.Nodes(model.Writer), c.Nodes(model.Reader)
	refused := func(names ...string) {
		t.Helper()
		said := c.try("upgrade", "finish", "--yes").expect(t, 1, append(names, "nothing was changed")...).err
		if named := strings.Count(said, "writer-") + strings.Count(said, "reader-"); named != len(names) {
			t.Errorf("only %q are in the way: %s", names, said)
		}
		c.awaitLevel(b.level)
	}
	last := fromTheLastRelease(t).level
	shown := map[string]level.Level{"writer-1": last, "writer-2": last, "writer-3": last, "reader-1": last, "reader-2": last}
	c.checkSupport(writers[0], b.level, shown)
	if b.level == last { // From a lower level, the release would finish its own upgrade.
		refused("writer-1", "writer-2", "writer-3", "reader-1", "reader-2")
	}

	c.switchTo(b.current, writers[0], writers[1], readers[0])
	shown["writer-1"], shown["writer-2"], shown["reader-1"] = level.Newest, level.Newest, level.Newest
	for _, n := range c.Nodes() {
		c.checkSupport(n, b.level, shown)
	}
	refused("writer-3", "reader-2")

	c.switchTo(b.current, writers[2])
	refused("reader-2")
	c.eventually("status names the reader", func(context.Context) error { return c.try("status").is(3, "upgrade finish", "reader-2") })

	c.switchTo(b.current, readers[1])
	c.check(writers[2].Stop())
	c.eventually("the writer is down", func(context.Context) error { return c.try("status").is(3, "writer_down") })
	refused("writer-3")

	c.switchTo(b.current, writers[2])
	c.keelson("upgrade", "finish", "--yes", "--url", readers[0].URL())
	c.awaitLevel(level.Newest)
}

func TestAWriterTakesNoCallFromTheReleaseBeforeTheLast(t *testing.T) {
	t.Parallel()
	b, points := fromLevel(t, level.Six), readings(hoursAgo(1), 20)
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 3})
	old := c.leader()
	rolled := c.writersBut(old)[0]
	rolled.Binary = b.current
	c.check(rolled.Restart())
	c.eventually("the old leader says why it is refused", func(context.Context) error {
		if said := old.LogTail(); !strings.Contains(said, "only with the release before it") {
			return fmt.Errorf("its log ends:\n%s", said)
		}
		return nil
	})
	c.write("wind", points) // The old majority serves on.

	c.switchAllTo(b.current)
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, points))
	c.checkSameState()
}

func TestAfterTheFinishTheReleaseIsRefusedAndLosesNothing(t *testing.T) {
	t.Parallel()
	fromEachServedRelease(t, afterTheFinishTheReleaseIsRefusedAndLosesNothing)
}

func afterTheFinishTheReleaseIsRefusedAndLosesNothing(t *testing.T, b builds) {
	t.Parallel()
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 3, Readers: 2})
	b = c.rollToTheLastRelease(b)
	writer, reader, forgotten := c.Node("writer-1"), c.Node("reader-1"), c.Node("reader-2")
	points := readings(hoursAgo(1), 20)
	c.write("wind", points)
	c.switchTo(b.current, append(c.Nodes(model.Writer), reader)...)

	// A reader that is not live holds nothing up. It must stop when it wakes, and not serve on.
	forgotten.Freeze()
	c.eventually("the upgrade is finished", func(context.Context) error { return c.try("upgrade", "finish", "--yes").is(0) })
	forgotten.Thaw()
	c.eventually("the forgotten reader has stopped", func(context.Context) error {
		if said := forgotten.LogTail(); forgotten.Running() || !tooOld.MatchString(said) {
			return fmt.Errorf("its log ends:\n%s", said)
		}
		return nil
	})
	c.awaitCheckpoint(level.Newest)

	fresh, err := c.NewNode(model.Reader)
	c.check(err)
	for _, n := range []*local.Node{writer, reader, fresh} {
		c.check(n.Stop())
		n.Binary = b.released
		run(t, c.Environ(), n.Argv()...).expect(t, 1, "format", "this build reads")
		c.switchTo(b.current, n)
		if aside, _ := filepath.Glob(filepath.Join(n.Data, "set-aside", "*", "snapshot")); len(aside) > 0 {
			t.Errorf("%s was set aside", aside)
		}
		c.check(holdsExactly(c.ctx(), c.client(n), "wind", time.Second, points))
	}
	c.checkSameState()
}

// A backup from before the finish is the way back, whichever build wrote it or restores it.
func TestARestoreKeepsTheLevelOfItsSource(t *testing.T) {
	t.Parallel()
	fromEachServedRelease(t, aRestoreKeepsTheLevelOfItsSource)
}

func aRestoreKeepsTheLevelOfItsSource(t *testing.T, b builds) {
	t.Parallel()
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 1})
	writer, points := c.leader(), readings(hoursAgo(1), 20)
	c.write("wind", points)
	backup := func() string {
		path := filepath.Join(t.TempDir(), "backup")
		c.keelson("backup", path)
		return path
	}
	restoreWith := func(binary string, args ...string) outcome {
		c.check(writer.Wipe())
		argv := []string{binary, "restore", "--bucket", c.Store.Location(), "--s3-endpoint", c.Store.URL, "--yes"}
		return run(t, c.Environ(), append(argv, args...)...)
	}
	resumeWith := func(binary string, at level.Level) {
		t.Helper()
		c.switchTo(binary, writer)
		c.awaitLevel(at)
		c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, points))
		c.awaitCheckpoint(at)
	}

	ofRelease := backup()
	restoreWith(b.current, "--from", ofRelease).expect(t, 0)
	resumeWith(b.current, b.level)

	unfinished := backup()
	restoreWith(b.released, "--from", unfinished).expect(t, 0)
	resumeWith(b.current, b.level)

	c.try("backup", filepath.Join(t.TempDir(), "way-back")).expect(t, 0, "It restores whole until")
	c.keelson("upgrade", "finish", "--yes")
	c.try("backups").expect(t, 0, "way-back")
	c.awaitCheckpoint(level.Newest)
	finished := backup()
	restoreWith(b.released, "--from", finished).expect(t, 1, "nothing was changed", "this build reads")
	restoreWith(b.current).expect(t, 0)
	resumeWith(b.current, level.Newest)

	// The release must take a state that has repeated the deletes of the newer level.
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.erase(turbineNames[0])
	points = except(turbineNames[0], points)
	restoreWith(b.current, "--from", unfinished, "--keep-level").expect(t, 0)
	resumeWith(b.released, b.level)
	c.switchTo(b.current, writer)
	c.keelson("upgrade", "finish", "--yes")
	resumeWith(b.current, level.Newest)
}
