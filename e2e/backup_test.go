package e2e_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/model"
)

// backUp returns the file and the id of a backup that is held.
func (c cluster) backUp(args ...string) (file, id string) {
	c.t.Helper()
	file = filepath.Join(c.t.TempDir(), "nightly.backup")
	var answer struct{ ID, Caveat string }
	c.check(json.Unmarshal([]byte(c.keelson(append([]string{"backup", file, "--json"}, args...)...)), &answer))
	if answer.ID == "" || answer.Caveat != "" {
		c.t.Fatalf("the backup is not held: %+v", answer)
	}
	return file, answer.ID
}

// erase deletes a turbine from wind, and returns the delete's index.
func (c cluster) erase(turbine string) (index uint64) {
	c.t.Helper()
	var answer struct {
		Index uint64 `json:"index,string"`
	}
	c.check(json.Unmarshal([]byte(c.keelson("delete", "wind", "--from", "now-1d", "--to", "now", "--tag", "turbine="+turbine, "--yes", "--json")), &answer))
	return answer.Index
}

func (c cluster) killWriters() {
	for _, w := range c.Nodes(model.Writer) {
		w.Kill()
	}
}

func except(turbine string, points []point) []point {
	return slices.DeleteFunc(slices.Clone(points), func(p point) bool { return p.turbine == turbine })
}

func TestRunbookABackupOutlivesItsFilesAndRevivesNoErasure(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true, Flags: shortGrace})
	points, sold := readings(hoursAgo(2), 20), turbineNames[0]
	c.write("wind", points)
	listed := c.files("wind", c.Nodes(model.Reader)...)
	backup, id := c.backUp("--url", c.Nodes(model.Reader)[0].URL()) // which has to get a writer to hold it
	later := c.uploaded("later")

	erasure := c.erase(sold)
	_, err := c.client().Commit(c.ctx(), model.Change{ID: model.NewID(), Remove: []model.File{later}})
	c.check(err)
	c.awaitGone([]model.File{later})
	c.eventually("the erased file waits for the backup", func(context.Context) error { return c.try("backups", "--json").is(0, id, `"objects":"1"`) })
	c.eventually("the delete waits only for the backup", func(context.Context) error { return c.try("job", "deletes").is(0, "nightly.backup") })
	c.tryRestore("--from", backup, "--dry-run").expect(t, 0, "still saving changes", "turbine="+sold)

	c.killWriters()
	if report := c.restore("--from", backup, "--undo-delete", fmt.Sprint(erasure)); len(report.Missing) > 0 || len(report.Deletes) != 1 {
		t.Fatalf("the report is %+v", report)
	}
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, points))

	c.keelson("job", "confirm-clock", "now")
	c.erase(sold)
	c.killWriters()
	c.restore("--from", backup)
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, except(sold, points)))

	c.keelson("job", "confirm-clock", "now")
	c.keelson("job", "release-sweep", "--yes")
	c.eventually("only the backup is still held", func(context.Context) error {
		if c.holds("what a restore gave up") {
			return errors.New("the way forward is held too")
		}
		return c.try("backups", "--json").is(0, id, `"objects":"1"`)
	})
	c.checkPresent(listed)
	c.keelson("backups", "release", id, "--yes")
	c.awaitGone(listed)
}

func TestRunbookUndoAMistakeAndKeepAllThatCameLater(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: withUndoWindow})
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	from, sold, mistaken := hoursAgo(2), turbineNames[0], turbineNames[1]
	second := func(i time.Duration) []point { return readings(from.Add(i*time.Second), 1) }
	kept := second(0)
	c.write("wind", slices.Concat(kept, second(1)))
	mistake := c.erase(mistaken)

	// The later history corrects an earlier second and one of its own, and erases a turbine that then reports again.
	corrected, again := slices.Concat(second(1), second(2)), second(4)
	c.write("wind", second(2))
	c.write("wind", corrected)
	c.keelson("job", "deletes", "--erase", fmt.Sprint(c.erase(sold)), "--yes")
	c.write("wind", again)
	c.killWriters()
	c.restore()

	newest := second(3)
	c.write("wind", newest)
	c.killWriters()
	if report := c.restore("--confirm-time", "now"); !report.Lossless || report.ConfirmedTime.IsZero() {
		t.Fatalf("the report is %+v", report)
	}
	c.keelson("undo", fmt.Sprint(mistake), "--yes")
	want := slices.Concat(except(sold, slices.Concat(kept, corrected)), newest, again)
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, want))
	c.awaitRollups(c.client(), "wind_1m", want)
}

func TestRunbookCopyATableOutOfABackup(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Readers: 1, TLS: true, Flags: shortGrace})
	from, sold := hoursAgo(2), turbineNames[0]
	first, corrected := readings(from, 70), readings(from.Add(10*time.Second), 10)
	c.write("wind", first)
	c.write("wind", corrected)
	c.erase(sold)
	want := except(sold, slices.DeleteFunc(slices.Clone(first), func(p point) bool {
		return !p.at.Before(from.Add(10*time.Second)) && p.at.Before(from.Add(20*time.Second))
	}))
	want = append(want, except(sold, corrected)...)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.awaitRollups(c.client(), "wind_1m", want)
	foreign := c.uploaded("foreign")
	backup, _ := c.backUp()
	c.keelson("delete", "wind", "--from", "now-1d", "--to", "now", "--yes", "--wait")

	c.try("backups", "copy", backup, "wind", "--into", "again").expect(t, 1, "nothing was copied", "--undo")
	c.keelson("backups", "copy", backup, "wind", "--into", "again", "--undo-all", "--url", c.Nodes(model.Reader)[0].URL())
	c.check(holdsExactly(c.ctx(), c.client(), "again", time.Second, want))
	c.keelson("backups", "copy", backup, "wind_1m", "--into", "again_1m", "--undo-all")
	c.check(holdsExactly(c.ctx(), c.client(), "again_1m", time.Minute, want))
	c.keelson("backups", "copy", backup, "wind", "--into", "part", "--undo-all", "--from", from.Add(10*time.Second).Format(time.RFC3339), "--to", from.Add(19*time.Second).Format(time.RFC3339))
	c.check(holdsExactly(c.ctx(), c.client(), "part", time.Second, except(sold, corrected)))

	c.try("backups", "copy", backup, "wind", "--into", "again").expect(t, 1, "nothing was changed", "copy into a new table")
	c.try("backups", "copy", backup, "wind", "--into", "wind_1m").expect(t, 1, "copy into a new table")
	c.try("backups", "copy", backup, "wnid", "--into", "other").expect(t, 1, "no file of table")
	c.try("backups", "copy", backup, "foreign", "--into", "other").expect(t, 1, "cannot read", foreign.Key)
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, nil))
}

func TestAWriterShowsWithNoCredentialThatItAppliesChanges(t *testing.T) {
	t.Parallel()
	for _, tls := range []bool{false, true} {
		c := start(t, local.Config{Writers: 1, TLS: tls})
		status, err := c.leader().Status(c.ctx())
		c.check(err)
		address := status.Members[0].Address
		first, err := restore.AskOverHTTP(c.ctx(), address)
		c.check(err)
		c.eventually("it has applied more", func(ctx context.Context) error {
			applied, err := restore.AskOverHTTP(ctx, address)
			if applied == first {
				return errors.New(applied)
			}
			return err
		})
		c.killWriters()
		if applied, err := restore.AskOverHTTP(c.ctx(), address); applied != "" || err != nil {
			t.Errorf("a writer that has stopped gives %q, %v", applied, err)
		}
	}
}

func TestABackupThatFailsHoldsNothingAndTouchesNoOtherFile(t *testing.T) {
	t.Parallel()
	c, dir := start(t, local.Config{Writers: 1}), t.TempDir()
	c.try("backup", filepath.Join(dir, "absent", "failed.backup")).expect(t, 1, "no such file")
	c.eventually("its hold is gone", func(context.Context) error {
		if listed := c.keelson("backups"); strings.Contains(listed, "failed.backup") {
			return errors.New(listed)
		}
		return nil
	})

	users := filepath.Join(dir, "nightly.backup.tmp")
	c.check(os.WriteFile(users, []byte("notes"), 0o600))
	c.keelson("backup", filepath.Join(dir, "nightly.backup"))
	if left, _ := filepath.Glob(filepath.Join(dir, "*")); len(left) != 2 || !slices.Contains(left, users) {
		t.Errorf("the folder holds %q", left)
	}
}

func TestADeleteThatIsCalledRemovedIsInTheArchive(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	claim, err := discovery.ReadClaim(c.ctx(), c.objects())
	c.check(err)
	chain := archive.Chain{Runtime: machine.System(), Store: c.objects(), Cluster: claim.ID, Epoch: claim.Epoch}
	c.checkRemovedDeletes("the archive", func() uint64 {
		last, err := chain.Last(c.ctx())
		c.check(err)
		if last == nil {
			return 0
		}
		return last.Cursor.Last.Index
	})
}

// checkRemovedDeletes demands that what a restore would read reaches each delete by the time that it is called removed.
func (c cluster) checkRemovedDeletes(source string, reaches func() uint64) {
	for _, turbine := range []string{"north", "east"} { // The first may meet a write that was due anyway.
		c.write("wind", readings(hoursAgo(1), 20))
		var answer struct {
			Index uint64 `json:"index,string"`
		}
		said := c.keelson("delete", "wind", "--from", "now-1d", "--to", "now", "--tag", "turbine="+turbine, "--yes", "--wait", "--json")
		c.check(json.NewDecoder(strings.NewReader(said)).Decode(&answer))
		if at := reaches(); answer.Index == 0 || at < answer.Index {
			c.t.Errorf("%s reaches index %d, and the delete says %s", source, at, said)
		}
	}
}

// holds reports whether the cluster lists a backup of some name.
func (c cluster) holds(name string) bool { return strings.Contains(c.keelson("backups"), name) }

func TestAnOutageOfTheBucketLeavesNoHoldAndConfirmsNoRetry(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 3})
	c.write("wind", readings(hoursAgo(2), 1))
	drop := []string{"drop-file", "wind", c.files("wind")[0].Key, "--damaged", "--id", model.NewID().String(), "--timeout", "10s"}
	c.Bucket.Kill()
	for range 2 {
		c.try(drop...).expect(t, 1, "archive does not have it yet")
	}
	c.try("backup", filepath.Join(t.TempDir(), "failed.backup")).expect(t, 1, "no backup was made")
	c.check(c.StartBucket(c.ctx()))
	c.eventually("the hold is gone, and the retry is confirmed", func(context.Context) error {
		if c.holds("failed.backup") {
			return errors.New("it is still held")
		}
		return c.try(drop...).is(0, "Dropped the file")
	})
}

func TestABackupThatIsKilledAfterItsLastByteHoldsNothing(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	_, err := c.client().BackupWith(c.ctx(), io.Discard, &api.BackupRequest{Name: "killed.backup"})
	c.check(err)
	var held error
	if c.holds("killed.backup") {
		held = errors.New("it is held, and no file has it")
	}
	known.Bug(t, held, "it is held")
}

func TestACopyFromABackupLeavesOutRowsThatWereErasedSince(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Readers: 1, Flags: shortGrace})
	adopted, written := readings(hoursAgo(4), 10), readings(hoursAgo(2), 10)
	all := slices.Concat(adopted, written)
	c.upload("old/f.parquet", c.parquetOf(adopted))
	c.adopt("wind", "old", "--yes").expect(t, 0)
	c.write("wind", written)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.awaitRollups(c.client(), "wind_1m", all)
	backup, _ := c.backUp()
	c.awaitDelete(c.deleteTurbine("north", hoursAgo(5), hoursAgo(1)), "is removed")
	mistake := c.deleteTurbine("east", hoursAgo(5), hoursAgo(1))

	copies, reader := 0, c.Nodes(model.Reader)[0].URL()
	expect := func(want []point, flags ...string) {
		for table, window := range map[string]time.Duration{"wind": time.Second, "wind_1m": time.Minute} {
			copies++
			into := fmt.Sprint("copy", copies)
			c.keelson(append([]string{"backups", "copy", backup, table, "--into", into, "--url", reader}, flags...)...)
			c.check(holdsExactly(c.ctx(), c.client(), into, window, want))
		}
	}
	expect(except("east", except("north", all)))
	c.awaitDelete(mistake, "is removed")
	c.keelson("policy", "clear", "rollup", "wind")
	c.dropWind()
	expect(except("north", all), "--undo", mistake)
	expect(all, "--undo-all")
	c.try("backups", "copy", backup, "wind", "--into", "other", "--undo", "1").expect(t, 1, "nothing was changed")
}

func TestACopyOfARollupKeepsNoRowThatWasErasedBeforeItsBackup(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	from := hoursAgo(2)
	written := readings(from, 10)
	c.write("wind", written)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.awaitRollups(c.client(), "wind_1m", written)
	c.keelson("policy", "pause", "rollup", "wind")
	cut := c.deleteTurbine("north", from, from.Add(5*time.Second))
	backup, _ := c.backUp()
	c.try("backups", "copy", backup, "wind_1m", "--into", "again").expect(t, 1, "nothing was changed", "--undo "+cut)
	c.keelson("backups", "copy", backup, "wind_1m", "--into", "again", "--undo", cut)
	c.check(holdsExactly(c.ctx(), c.client(), "again", time.Minute, written))
}
