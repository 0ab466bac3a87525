package e2e_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

func (c cluster) tryRestore(args ...string) outcome {
	c.t.Helper()
	return c.try(append([]string{"restore", "--bucket", c.Store.Location(), "--s3-endpoint", c.Store.URL}, args...)...)
}

// lostWriters returns the flags that name each writer whose directory is gone, which spare a restore its watch.
func (c cluster) lostWriters() (flags []string) {
	for _, w := range c.Nodes(model.Writer) {
		if node.StoredID(disk.OS{}, w.Data) == 0 {
			flags = append(flags, "--lost", w.Name)
		}
	}
	return flags
}

// restore runs the restore with the lost writers named, starts the writers, and waits until every node is in the new epoch.
func (c cluster) restore(args ...string) past.Report {
	c.t.Helper()
	return c.restoreWithOnly(append(args, c.lostWriters()...)...)
}

// restoreWithOnly is restore with no further flag.
func (c cluster) restoreWithOnly(args ...string) (report past.Report) {
	c.t.Helper()
	out := c.tryRestore(append(args, "--yes", "--json")...).expect(c.t, 0, "release-sweep").out
	c.check(json.Unmarshal([]byte(out), &report))
	for _, w := range c.Nodes(model.Writer) {
		if !w.Running() {
			c.check(w.Start())
		}
	}
	for _, n := range c.Nodes() {
		c.eventually(n.Name+" is in the new epoch", func(ctx context.Context) error {
			status, err := n.Status(ctx)
			if status.GetEpoch() != report.Start.Epoch || status.Term <= report.Start.Term || status.AppliedIndex <= report.Start.Index {
				return errors.Join(fmt.Errorf("it is at epoch %d, term %d", status.GetEpoch(), status.GetTerm()), err)
			}
			return n.Ready(ctx)
		})
	}
	return report
}

// uploaded returns a committed file that has an object.
func (c cluster) uploaded(table string) model.File {
	c.t.Helper()
	f := foreignFile(table, time.Now())
	_, err := c.objects().Create(c.ctx(), f.Key, make([]byte, f.Bytes))
	c.check(err)
	_, err = c.client().Commit(c.ctx(), adding(f))
	c.check(err)
	return f
}

func (c cluster) awaitCleanAudit(phrases ...string) {
	c.t.Helper()
	same := fmt.Sprintf("on %d members", len(c.Nodes()))
	c.eventually("the audit is clean", func(context.Context) error { return c.try("audit").is(0, append(phrases, same)...) })
}

func TestRunbookEveryWritersDiskIsLost(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1})
	reader := c.Nodes(model.Reader)[0]
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	kept := readings(hoursAgo(2), 70)
	c.write("wind", kept)
	orphan := foreignFile("late", time.Now())
	_, err := c.objects().Create(c.ctx(), orphan.Key, make([]byte, orphan.Bytes))
	c.check(err)
	committed, sold := c.uploaded("late"), turbineNames[0]
	c.erase(sold)
	last := readings(hoursAgo(3), 5)
	c.write("wind", last)
	for _, w := range c.Nodes(model.Writer) {
		c.check(w.Wipe())
	}

	c.tryRestore().expect(t, 1, "nothing was changed", "--yes")
	c.tryRestore("--to", "1", "--yes").expect(t, 1, "nothing was changed", "no checkpoint from before")
	c.tryRestore("--dry-run").expect(t, 0, "That is the end of its archive, which does not account for", orphan.Key)
	if report := c.restoreWithOnly(); !report.Lossless || report.EveryCommit || len(report.Missing) > 0 {
		t.Errorf("the report is %+v", report)
	}
	if files := c.files("late", reader); len(files) != 1 || files[0].ID != committed.ID {
		t.Errorf("the reader lists %v, want only %s", files, committed.Key)
	}
	kept = append(except(sold, kept), last...)
	c.check(holdsExactly(c.ctx(), c.client(reader), "wind", time.Second, kept))

	more := readings(hoursAgo(1), 70)
	c.write("wind", more)
	c.awaitRollups(c.client(reader), "wind_1m", append(kept, more...))
	c.awaitCleanAudit("Files with no object: 0")
	c.checkPresent([]model.File{orphan})
	c.keelson("job", "release-sweep")
}

func TestRunbookMajorityIsLost(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1, TLS: true})
	points := readings(hoursAgo(1), 20)
	c.write("wind", points)
	c.files("wind", c.Nodes(model.Reader)...) // a survivor has applied them
	backup := filepath.Join(t.TempDir(), "survivor.backup")
	c.tryRestore("--yes").expect(t, 1, "still saving changes")

	for _, w := range c.Nodes(model.Writer)[1:] {
		c.check(w.Wipe())
	}
	c.try("backup", backup).expect(t, 1, "--stale")
	c.keelson("backup", backup, "--stale")
	c.tryRestore("--yes", "--lost", "writer-1").expect(t, 1, "nothing was changed", "writer-1 is named as lost, and still runs")
	if report := c.restore("--from", backup); !report.Lossless || len(report.Missing)+len(report.Unlisted) > 0 {
		t.Errorf("the survivors had everything, but the report is %+v", report)
	}
	c.check(holdsExactly(c.ctx(), c.client(c.Nodes(model.Reader)...), "wind", time.Second, points))
	c.awaitCleanAudit()
}

// The survivors are killed with the rest, and one's directory is then moved, as from another machine.
func TestRunbookSurvivorsHoldTheLastCommits(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 5})
	writers := c.Nodes(model.Writer)
	early := c.uploaded("t")
	c.eventually("a reply says that the archive has the first commit", func(ctx context.Context) error {
		request := &api.CommitRequest{Id: model.NewID().String(), Add: api.FilesOf([]model.File{foreignFile("other", time.Now())})}
		reply, err := api.NewCatalogServiceClient(c.HTTP, writers[0].URL()).Commit(ctx, connect.NewRequest(request))
		if err == nil && (reply.Msg.ArchivedIndex < c.files("t")[0].Index || reply.Msg.ArchivedIndex > reply.Msg.Index || reply.Msg.Epoch != 1) {
			err = fmt.Errorf("the reply is %v", reply.Msg)
		}
		return err
	})
	late := foreignFile("t", time.Now())
	_, err := c.objects().Create(c.ctx(), late.Key, make([]byte, late.Bytes))
	c.check(err)
	c.Bucket.Kill()
	_, err = c.client().Commit(c.ctx(), adding(late))
	c.check(err)
	for _, w := range writers {
		w.Kill()
	}
	c.check(c.StartBucket(c.ctx()))
	for _, w := range writers[2:] {
		c.check(w.Wipe())
	}
	moved := filepath.Join(t.TempDir(), "a survivor, moved")
	c.check(os.Rename(writers[0].Data, moved))
	lost := []string{"--lost", "writer-3,writer-4", "--lost", "writer-5"}

	c.tryRestore("--yes", "--lost", "writer-9").expect(t, 1, `no writer is named "writer-9"`, "writer-5")
	c.tryRestore("--yes", "--dir", t.TempDir()).expect(t, 1, "nothing was changed", "no writer's data directory")
	c.tryRestore("--yes", "--dir", moved, "--lost", "writer-1").expect(t, 1, "writer-1 is named as lost")
	c.tryRestore(append(lost, "--dry-run")...).expect(t, 0, "accounts for: writer-1.", "directories were read: writer-2.")
	if out := c.tryRestore(append(lost, "--dry-run", "--dir", moved)...).expect(t, 0).out; strings.Contains(out, "accounts for") {
		t.Errorf("a writer is not accounted for: %s", out)
	}
	// Nothing shows when a copy was made, least of all in an outage of the bucket.
	copied := t.TempDir()
	c.check(os.CopyFS(copied, os.DirFS(moved)))
	if out := c.tryRestore(append(lost, "--dry-run", "--dir", copied)...).expect(t, 0, "The survivors' logs reach").out; strings.Contains(out, "every commit") {
		t.Errorf("it takes a copy's word that no commit is missing: %s", out)
	}
	if report := c.restoreWithOnly(append(lost, "--dir", moved)...); !report.EveryCommit || report.Recovered == 0 {
		t.Errorf("the report is %+v", report)
	}
	if files := c.files("t"); len(files) != 2 {
		t.Errorf("the table lists %v, want %s and %s", files, early.Key, late.Key)
	}
}

// The cluster runs on through later terms, and deletes an object that the backup lists and does not hold.
func TestRunbookRestoreAnOldBackup(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1, Flags: append([]string{"--id-horizon", "10s"}, shortGrace...)})
	kept, deleted := c.uploaded("t"), c.uploaded("t")
	backup := filepath.Join(t.TempDir(), "old.backup")
	c.try("backup", backup, "--keep", "0s").expect(t, 0, "may not restore whole")
	c.try("backup", backup).expect(t, 1, "never replaces")

	for range 3 {
		c.keelson("transfer")
	}
	newer := c.uploaded("t")
	_, err := c.client().Commit(c.ctx(), model.Change{ID: model.NewID(), Remove: []model.File{deleted}})
	c.check(err)
	c.awaitGone([]model.File{deleted})
	for _, w := range c.Nodes(model.Writer) {
		w.Kill()
	}
	store := c.objects()
	fence, _, err := layout.ReadHead(c.ctx(), store)
	c.check(err)

	content, err := os.ReadFile(backup)
	c.check(err)
	c.check(os.WriteFile(backup+".cut", content[:len(content)-1], 0o600))
	c.tryRestore("--from", backup+".cut", "--yes").expect(t, 1, "nothing was changed", "damaged")
	c.tryRestore("--from", backup, "--dry-run").expect(t, 0, deleted.Key, newer.Key, "Nothing was changed")
	report := c.restore("--from", backup)
	if len(report.Missing) != 1 || report.Start.Term <= fence.Term || report.Start.Index <= fence.Index {
		t.Errorf("with the fence at %+v, the report is %+v", fence, report)
	}
	if files := c.files("t", c.Nodes(model.Reader)...); len(files) != 1 || files[0].ID != kept.ID {
		t.Errorf("the reader lists %v, want only %s", files, kept.Key)
	}

	// Maintenance works again and spares the way forward, until the sweep is released.
	c.keelson("job", "confirm-clock", "now")
	c.try("history").expect(t, 0, "confirm the clock")
	_, err = c.client().Commit(c.ctx(), model.Change{ID: model.NewID(), Remove: []model.File{kept}})
	c.check(err)
	c.eventually("a collection has passed the file to the restore's hold", func(context.Context) error {
		return c.try("backups", "--json").is(0, "what a restore gave up", `"objects":"1"`)
	})
	c.awaitCleanAudit("which nothing deletes: 1\n  " + newer.Key)
	c.keelson("job", "sweep-prefix", "/", "--yes")
	c.awaitCleanAudit("kept while the sweep is held: 1\n  " + newer.Key)
	c.checkPresent([]model.File{kept, newer})
	c.try("job", "release-sweep").expect(t, 1, "1 object", "gave up", "--yes")
	c.keelson("job", "release-sweep", "--yes")
	c.awaitGone([]model.File{kept, newer})
}

func TestAuditNamesWhatIsWrong(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 3, Readers: 1})
	gone, resized := c.uploaded("t"), c.uploaded("t")
	c.awaitCleanAudit("Files with no object: 0")

	store := c.objects()
	c.check(store.Delete(c.ctx(), []string{gone.Key, resized.Key}))
	_, err := store.Create(c.ctx(), resized.Key, []byte("short"))
	c.check(err)
	c.Nodes(model.Reader)[0].Kill()
	c.try("audit").expect(t, 3, "Not compared: reader-1", "no object: 1\n  "+gone.Key, "another size: 1\n  "+resized.Key)
	if out := c.try("audit", "--json").expect(t, 3).out; !json.Valid([]byte(out)) || !strings.Contains(out, gone.Key) {
		t.Errorf("the JSON is %s", out)
	}
}

func TestALostFileIsNotDroppedAtTheCostOfAnUndo(t *testing.T) {
	t.Parallel()
	c, hour := start(t, local.Config{Writers: 1, Flags: withUndoWindow}), hoursAgo(2)
	c.write("wind", readings(hour, 5))
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.keelson("drop", "wind_1m", "--yes")
	key := c.files("wind")[0].Key
	c.check(c.objects().Delete(c.ctx(), []string{key}))
	c.try("drop-file", "wind", key).expect(t, 1, "could then no longer be undone")
}

func TestRunbookDropAFileWhoseObjectIsLost(t *testing.T) {
	t.Parallel()
	c, hour := start(t, local.Config{Writers: 1}), hoursAgo(2)
	lost, kept := readings(hour, 5), readings(hour.Add(10*time.Second), 5)
	c.write("wind", lost)
	c.write("wind", kept)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	rolledUp := func(ctx context.Context) error {
		return holdsExactly(ctx, c.client(), "wind_1m", time.Minute, slices.Concat(lost, kept))
	}
	c.eventually("the minute lands", rolledUp)

	key := c.files("wind")[0].Key
	c.try("drop-file", "wind", key).expect(t, 1, "is in the bucket")
	c.check(c.objects().Delete(c.ctx(), []string{key}))
	id := model.NewID().String()
	c.keelson("drop-file", "wind", key, "--id", id)
	c.try("drop-file", "wind", key, "--id", id).expect(t, 0, "Dropped the file")
	c.try("drop-file", "wind", key).expect(t, 1, "lists no file")
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, kept))
	c.try("history").expect(t, 0, "drop the lost file")
	if err := c.postLines(c.ctx(), c.leader(), lineProtocol("wind", lost)); err == nil || !strings.Contains(err.Error(), "frozen") {
		t.Errorf("a write under the rollup got %v", err)
	}
	c.check(rolledUp(c.ctx()))
}
