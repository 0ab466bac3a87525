package e2e_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// quickErasure lets a test see a delete through to its end.
var quickErasure = append([]string{"--id-horizon", "10s"}, shortGrace...)

// parquetOf returns points as another program would store them.
func (c cluster) parquetOf(points []point) []byte {
	type row struct {
		At      time.Time `parquet:"at,timestamp(microsecond)"`
		Turbine string    `parquet:"turbine"`
		Power   float64   `parquet:"power"`
	}
	var rows []row
	for _, p := range points {
		rows = append(rows, row{p.at, p.turbine, p.power})
	}
	var body bytes.Buffer
	c.check(parquet.Write(&body, rows))
	return body.Bytes()
}

// upload writes over whatever is at the key, as a user may.
func (c cluster) upload(key string, body []byte) {
	c.t.Helper()
	store := c.objects()
	_, etag, _ := store.Get(c.ctx(), key)
	_, err := bucket.Replace(c.ctx(), store, key, body, etag)
	c.check(err)
}

func (c cluster) has(key string) bool {
	c.t.Helper()
	_, _, err := c.objects().Get(c.ctx(), key)
	if !errors.Is(err, bucket.ErrNotFound) {
		c.check(err)
	}
	return err == nil
}

func (c cluster) adopt(table, prefix string, flags ...string) outcome {
	c.t.Helper()
	return c.try(append([]string{"adopt", table, prefix, "--time", "at", "--tag", "turbine"}, flags...)...)
}

func (c cluster) awaitDelete(index string, phrases ...string) {
	c.t.Helper()
	c.eventually("the delete has come that far", func(context.Context) error { return c.try("job", "deletes", index).is(0, phrases...) })
}

func (c cluster) deleteTurbine(turbine string, from, before time.Time, flags ...string) (index string) {
	c.t.Helper()
	return c.delete(slices.Concat([]string{"wind", "--tag", "turbine=" + turbine}, between(from, before), flags)...)
}

func isNorth(p point) bool { return p.turbine == "north" }

func TestKeptOriginalsAreAdoptedOnceAndNeverDeleted(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Readers: 1, Compactors: 1, Flags: quickErasure, TLS: true})
	reader := c.Nodes(model.Reader)[0]
	early, late := readings(hoursAgo(5), 60), readings(hoursAgo(3), 60)
	earlyKey, lateKey := "old/wind/a b+é/"+model.NewIDAt(hoursAgo(900)).String()+".parquet", "old/wind/part-00000.snappy.parquet"
	c.upload(earlyKey, c.parquetOf(early))
	c.upload(lateKey, c.parquetOf(late))
	for _, key := range []string{"wind/_SUCCESS", "wind/.part-00000.snappy.parquet.crc", "wind/notes.txt"} {
		c.upload("old/"+key, []byte("no rows"))
	}
	for _, key := range []string{"wind/_temporary/0/part.parquet", "wind2/part.parquet"} {
		c.upload("old/"+key, c.parquetOf(readings(hoursAgo(4), 1)))
	}

	c.adopt("wind", "old/wind").expect(t, 1, `"power" becomes a field of the type float`, "--yes")
	c.try("adopt", "wind", "old/wind", "--time", "at").expect(t, 1, "would overwrite each other", "--tag turbine")
	c.upload("old/wind/overwritten.parquet", c.parquetOf(readings(hoursAgo(3), 30)))
	c.adopt("wind", "old/wind", "--dry-run").expect(t, 3, "Would adopt 1 file ", "--allow-repeats", "Refused: 3")
	c.adopt("wind", "old/wind", "--dry-run", "--allow-repeats").expect(t, 3, "Would adopt 3 files (600 rows", "Without rows: 3", "old/wind/notes.txt: it is not Parquet")
	c.adopt("wind", "old/wnid", "--yes").expect(t, 1, "no object lies under")
	if len(c.files("wind")) > 0 {
		t.Fatal("files were adopted without a yes")
	}
	c.check(c.objects().Delete(c.ctx(), []string{"old/wind/notes.txt"}))
	c.adopt("wind", c.Store.Location()+"/old/wind/", "--yes", "--allow-repeats", "--url", reader.URL()).expect(t, 0, "Adopted 3 files")
	c.check(holdsExactly(c.ctx(), c.client(reader), "wind", time.Second, slices.Concat(early, late)))
	c.try("files", "wind", "--json").expect(t, 0, `"`+lateKey+`"`)
	c.adopt("other", "old/wind", "--yes").expect(t, 3, "adopted into another table")
	forged := c.files("wind")[0]
	if _, err := c.client().Commit(c.ctx(), model.Change{ID: model.NewID(), AsOf: forged.Index, Add: []model.File{forged}}); model.ReasonOf(err) != model.Invalid {
		t.Errorf("a client's commit of an alias: %v", err)
	}

	// A name that reads as an id makes no orphan, even once its folder is swept.
	c.keelson("job", "sweep-prefix", "old/", "--yes")
	index := c.deleteTurbine("north", hoursAgo(5), hoursAgo(4))
	c.awaitDelete(index, "is removed", "Kept original: "+earlyKey)
	c.check(c.leader().Restart())
	c.check(c.WaitReady(c.ctx()))
	c.awaitDelete(index, "is removed", "Kept original: "+earlyKey)
	c.adopt("wind", "old/wind", "--yes").expect(t, 0, "Adopted 0 files", "Adopted before: 3")
	c.check(holdsExactly(c.ctx(), c.client(reader), "wind", time.Second, slices.Concat(without(early, isNorth), late)))
	c.keelson("audit")
	c.upload(earlyKey, c.parquetOf(early[1:]))
	c.adopt("wind", "old/wind", "--yes").expect(t, 3, "could bring those back")
	c.awaitDelete(c.deleteTurbine("nobody", hoursAgo(3), hoursAgo(2)), "is erased")
	c.try("job", "deletes", index).expect(t, 0, "Kept original: "+earlyKey)
	if !c.has(earlyKey) {
		t.Fatal("a kept original was deleted")
	}
	c.check(c.objects().Delete(c.ctx(), []string{earlyKey}))
	c.awaitDelete(index, "is erased")

	// A drop frees the originals, as after a wrong choice of tags.
	dropped := c.dropWind()
	c.eventually("they are adopted again", func(context.Context) error {
		return c.adopt("wind", "old/wind", "--yes", "--allow-repeats").is(0, "Adopted 2 files")
	})
	c.check(holdsExactly(c.ctx(), c.client(reader), "wind", time.Second, late))
	c.awaitDelete(c.deleteTurbine("nobody", hoursAgo(3), hoursAgo(2)), "is erased")
	if told := c.try("job", "deletes", dropped).expect(t, 0, "is removed", "adopted again"); strings.Contains(told.out, "Kept original") {
		t.Errorf("the drop asks for the deletion of a live original:\n%s", told.out)
	}
}

func (c cluster) dropWind() (index string) {
	var dropped api.DropTableResponse
	c.check(protojson.Unmarshal([]byte(c.keelson("drop", "wind", "--yes", "--json")), &dropped))
	return fmt.Sprint(dropped.Index)
}

func TestAnOriginalThatChangesGivesAnErrorUntilItIsAdoptedAgain(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	c.upload("old/f.parquet", c.parquetOf(readings(hoursAgo(3), 60)))
	c.adopt("wind", "old/f.parquet", "--yes").expect(t, 0)
	changed := readings(hoursAgo(3), 60)
	c.upload("old/f.parquet", c.parquetOf(changed))

	if err := holdsExactly(c.ctx(), c.client(), "wind", time.Second, changed); !strings.Contains(fmt.Sprint(err), "old/f.parquet has changed since it was adopted") {
		t.Errorf("the query: %v", err)
	}
	c.try("audit").expect(t, 3, "old/f.parquet")
	c.adopt("wind", "old", "--yes").expect(t, 3, "keelson drop-file")
	c.keelson("drop-file", "wind", "old/f.parquet")
	c.adopt("wind", "old", "--yes").expect(t, 0, "Adopted 1 file")
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, changed))

	// So is one that was lost, once it has been put back.
	c.check(c.objects().Delete(c.ctx(), []string{"old/f.parquet"}))
	c.keelson("drop-file", "wind", "old/f.parquet")
	c.upload("old/f.parquet", c.parquetOf(changed))
	c.adopt("wind", "old", "--yes", "--delete-originals").expect(t, 0, "Adopted 1 file")
	c.awaitDelete(c.dropWind(), "is removed")
	c.adopt("wind", "old", "--yes").expect(t, 3, "WILL BE DELETED")
}

func TestOriginalsThatAreHandedOverAreMergedAndDeletedOnceNoBackupHoldsThem(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: quickErasure})
	first, second := readings(hoursAgo(3), 60), readings(hoursAgo(3).Add(30*time.Second), 60)
	c.upload("old/1.parquet", c.parquetOf(first))
	c.upload("old/2.parquet", c.parquetOf(second))
	c.adopt("wind", "old", "--yes", "--delete-originals", "--allow-repeats").expect(t, 0, "handed over for good")
	originals := c.files("wind")
	c.keelson("backup", t.TempDir()+"/backup", "--keep", "15s")
	_, err := c.Add(model.Compactor)
	c.check(err)
	c.eventually("they are merged", func(context.Context) error {
		if files := c.files("wind"); len(files) != 1 {
			return fmt.Errorf("%d files", len(files))
		}
		return nil
	})
	index := c.deleteTurbine("north", hoursAgo(3), hoursAgo(2))
	c.awaitDelete(index, "the end of the backups")
	c.checkPresent(originals)
	c.awaitDelete(index, "is erased")
	if c.has("old/1.parquet") || c.has("old/2.parquet") {
		t.Error("an original outlived the erasure")
	}
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, without(slices.Concat(first[:len(first)/2], second), isNorth)))
}

func TestALargeOriginalIsCopiedInPieces(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	points := readings(hoursAgo(3), 60)
	small := c.parquetOf(points[:8])
	// Parquet allows a gap before the footer.
	body := c.parquetOf(points[8:])
	footer := len(body) - 8 - int(binary.LittleEndian.Uint32(body[len(body)-8:]))
	c.upload("old/large.parquet", slices.Insert(body, footer, make([]byte, 64<<20)...))
	c.upload("old/small.parquet", small)
	c.adopt("wind", "old", "--yes").expect(t, 0)
	c.awaitDelete(c.deleteTurbine("north", hoursAgo(3), hoursAgo(2)), "is removed")
	if files := c.files("wind"); len(files) != 3 {
		t.Errorf("the two originals were copied to %d files", len(files))
	}
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, without(points, isNorth)))
}

func TestADropHoldsItsKeptOriginalsUntilItIsFinal(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Flags: withUndoWindow})
	points := readings(hoursAgo(3), 60)
	c.upload("old/f.parquet", c.parquetOf(points))
	c.adopt("wind", "old", "--yes").expect(t, 0)

	index := c.dropWind()
	c.adopt("other", "old", "--yes").expect(t, 3, "another table")
	c.keelson("undo", index, "--yes")
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, points))
	c.adopt("other", "old", "--yes", "--delete-originals").expect(t, 3, "another table")

	c.keelson("backup", t.TempDir()+"/backup")
	index = c.dropWind()
	c.keelson("job", "deletes", "--erase", index, "--yes")
	c.awaitDelete(index, "old/f.parquet", "Leave those until then")
	c.adopt("other", "old", "--yes", "--delete-originals").expect(t, 3, "a backup lists it")
	c.adopt("other", "old", "--yes").expect(t, 0, "Adopted 1 file")
	c.try("undo", index, "--yes").expect(t, 1, "too late")
}

func TestDropFileDeletesNoNewUploadToAKeyThatWasHandedOver(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	c.upload("old/f.parquet", c.parquetOf(readings(hoursAgo(3), 60)))
	c.adopt("wind", "old", "--yes", "--delete-originals").expect(t, 0)
	c.upload("old/f.parquet", c.parquetOf(readings(hoursAgo(2), 60)))
	c.try("drop-file", "wind", "old/f.parquet").expect(t, 1, "move it to another key first")
	c.check(c.objects().Delete(c.ctx(), []string{"old/f.parquet"}))
	c.keelson("drop-file", "wind", "old/f.parquet")
}

func TestAMisspelledIgnoreMakesNoField(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	c.upload("old/1.parquet", c.parquetOf(readings(hoursAgo(3), 10)))
	c.upload("old/site=a/2.parquet", c.parquetOf(readings(hoursAgo(2), 10)))
	c.adopt("wind", "old", "--yes", "--ignore", "stie").expect(t, 3, "Refused: 2", `has the column "stie"`)
	c.adopt("wind", "old", "--yes", "--ignore", "site").expect(t, 0, "Adopted 2 files")

	// A file with no new column needs nothing ignored.
	c.upload("new/3.parquet", c.parquetOf(readings(hoursAgo(1), 10)))
	c.adopt("wind", "new", "--yes", "--ignore", "site").expect(t, 0, "Adopted 1 file")
}
