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

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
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

// erase deletes a turbine from wind, waits until a checkpoint knows of that, and returns the delete's index.
func (c cluster) erase(turbine string) (index uint64) {
	c.t.Helper()
	var answer struct {
		Index uint64 `json:"index,string"`
	}
	c.check(json.Unmarshal([]byte(c.keelson("delete", "wind", "--from", "now-1d", "--to", "now", "--tag", "turbine="+turbine, "--yes", "--json")), &answer))
	c.eventually("a checkpoint has the delete", func(ctx context.Context) error {
		manifest, err := checkpoint.Newest(ctx, c.objects(), checkpoint.AnyEpoch)
		if err == nil && manifest.Position().Index < answer.Index {
			return errors.New("the newest is older")
		}
		return err
	})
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
	c.try("job", "deletes").expect(t, 0, "nightly.backup")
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
	c.eventually("the backup is still held", func(context.Context) error { return c.try("backups", "--json").is(0, id, `"objects":"1"`) })
	c.checkPresent(listed)
	c.keelson("backups", "release", id, "--yes")
	c.awaitGone(listed)
}

func TestRunbookTakeBackWhatARestoreDropped(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.try("take-back", "--yes").expect(t, 1, "no restore")
	from, sold, gone := hoursAgo(2), turbineNames[0], turbineNames[1]
	second := func(i time.Duration) []point { return readings(from.Add(i*time.Second), 1) }
	kept := second(0)
	c.write("wind", slices.Concat(kept, second(1)))
	backup, _ := c.backUp()

	// The lost history corrects one restored second and one of its own, and erases a turbine that then reports again.
	corrected := slices.Concat(second(1), second(2))
	c.write("wind", slices.Concat(second(2), second(3)))
	c.write("wind", corrected)
	c.erase(sold)
	time.Sleep(1500 * time.Millisecond) // within a second of a write, a delete counts as the later
	again := second(4)
	c.write("wind", again)
	foreign := c.uploaded("other")
	body, _, err := c.objects().Get(c.ctx(), c.files("wind")[0].Key)
	c.check(err)
	neighbours := "staging/data/wind/" + model.NewID().String() + ".parquet"
	_, err = c.objects().Create(c.ctx(), neighbours, body)
	c.check(err)
	c.killWriters()
	if report := c.restore("--from", backup); len(report.Recent()) < 4 {
		t.Fatalf("the report is %+v", report)
	}

	// What happens after the restore is later than all of that.
	newest := second(3)
	c.write("wind", newest)
	c.erase(gone)
	want := except(gone, slices.Concat(except(sold, slices.Concat(kept, corrected)), newest, again))
	c.try("take-back", "--dry-run").expect(t, 0, "Would take back", foreign.Key, neighbours)
	for range 2 {
		c.try("take-back", "--yes").expect(t, 0, "Took back")
		c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, want))
	}
	c.awaitRollups(c.client(), "wind_1m", want)
}

func TestAWriterShowsWithNoCredentialThatItAppliesChanges(t *testing.T) {
	t.Parallel()
	for _, tls := range []bool{false, true} {
		c := start(t, local.Config{Writers: 1, TLS: tls})
		status, err := c.leader().Status(c.ctx())
		c.check(err)
		address := status.Members[0].Address
		first, err := recovery.AskOverHTTP(c.ctx(), address)
		c.check(err)
		c.eventually("it has applied more", func(ctx context.Context) error {
			applied, err := recovery.AskOverHTTP(ctx, address)
			if applied == first {
				return errors.New(applied)
			}
			return err
		})
		c.killWriters()
		if applied, err := recovery.AskOverHTTP(c.ctx(), address); applied != "" || err != nil {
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

func TestADeleteThatIsCalledRemovedIsInACheckpoint(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	for _, turbine := range []string{"north", "east"} { // The first may meet a checkpoint that was due anyway.
		c.write("wind", readings(hoursAgo(1), 20))
		var answer struct {
			Index uint64 `json:"index,string"`
		}
		said := c.keelson("delete", "wind", "--from", "now-1d", "--to", "now", "--tag", "turbine="+turbine, "--yes", "--wait", "--json")
		c.check(json.NewDecoder(strings.NewReader(said)).Decode(&answer))
		manifest, err := checkpoint.Newest(c.ctx(), c.objects(), checkpoint.AnyEpoch)
		c.check(err)
		if at := manifest.Position().Index; answer.Index == 0 || at < answer.Index {
			t.Errorf("the newest checkpoint is of index %d, and the delete says %s", at, said)
		}
	}
}
