package e2e_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
)

var atNewest = fmt.Sprint("is at level ", level.Newest)

// withOldData is one writer, whose data a released program makes.
type withOldData struct {
	cluster
	builds
}

func startAtLevel(t *testing.T, at level.Level) withOldData {
	need.Long(t)
	t.Parallel()
	b := buildsFrom(t, localtest.Releases()[at-level.One])
	return withOldData{start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 1}), b}
}

func (o withOldData) old(args ...string) {
	o.t.Helper()
	o.releasedCommand(o.builds, args...)
}

func (o withOldData) convertWriter() {
	o.t.Helper()
	toConvert(o.builds, o.Nodes()...)
	o.switchTo(o.current, o.Nodes()...)
	o.awaitLevel(level.Six)
}

func (o withOldData) finish() outcome { return o.try("upgrade", "finish", "--yes") }

func (o withOldData) influxSays(statement, want string) {
	o.t.Helper()
	_, answer, err := o.get(o.ctx(), o.leader().URL()+"/query?q="+url.QueryEscape(statement))
	if err != nil || !strings.Contains(answer, want) {
		o.t.Errorf("%s: got %s and %v, want %s", statement, answer, err, want)
	}
}

// adoptWithWrongFooter adopts a file whose footer leaves out its last second, and a sound one.
func (o withOldData) adoptWithWrongFooter() (sound []point) {
	o.t.Helper()
	sound = readings(hoursAgo(7), 60)
	o.upload("old/sound.parquet", o.parquetOf(sound))
	stored := func(at time.Time) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(at.UnixMicro())) }
	body := o.parquetOf(readings(hoursAgo(5), 60))
	footer := body[len(body)-8-int(binary.LittleEndian.Uint32(body[len(body)-8:])):]
	copy(footer, bytes.ReplaceAll(footer, stored(hoursAgo(5).Add(59*time.Second)), stored(hoursAgo(5).Add(58*time.Second))))
	o.upload("old/wrong.parquet", body)
	o.old("adopt", "wind", "old", "--time", "at", "--tag", "turbine", "--yes")
	return sound
}

func TestAQueryFindsTheRowsBeyondAFooterThatAnEarlierReleaseBelieved(t *testing.T) {
	o := startAtLevel(t, level.Five)
	sound := o.adoptWithWrongFooter()
	o.convertWriter()
	const cure = "keelson drop-file wind old/wrong.parquet --damaged"
	for range 2 {
		if refusal := o.finish().expect(t, 1, "outside the bounds that its footer states", cure); strings.Contains(refusal.err, "sound.parquet") {
			t.Errorf("the sound file is named: %s", refusal.err)
		}
	}
	o.awaitLevel(level.Six)

	o.keelson(strings.Fields(cure)[1:]...)
	o.finish().expect(t, 0, atNewest)
	rest := readings(hoursAgo(5), 60)
	o.upload("again/f.parquet", o.parquetOf(rest))
	o.adopt("wind", "again", "--yes").expect(t, 0)
	o.check(holdsExactly(o.ctx(), o.client(), "wind", time.Second, slices.Concat(sound, rest)))
}

func TestAWrongFooterHidesNoRowBeforeTheFinish(t *testing.T) {
	o := startAtLevel(t, level.Five)
	o.adoptWithWrongFooter()
	o.convertWriter()
	count := func(from time.Time) string {
		_, answer, err := o.get(o.ctx(), o.leader().URL()+"/query?q="+url.QueryEscape(fmt.Sprint("SELECT count(power) FROM wind WHERE time >= ", from.UnixNano())))
		o.check(err)
		return answer
	}
	if sound := count(hoursAgo(5).Add(58 * time.Second)); !strings.Contains(sound, "values") && !strings.Contains(sound, "error") {
		t.Fatalf("the rows within the footer's bounds give %s", sound)
	}
	var wrong error
	if answer := count(hoursAgo(5).Add(59 * time.Second)); !strings.Contains(answer, "values") && !strings.Contains(answer, "error") {
		wrong = fmt.Errorf("the last second has no rows: %s", answer)
	}
	known.Bug(t, wrong, "has no rows")
}

func TestAnUndoBringsBackNoWrongFooterAfterTheFinish(t *testing.T) {
	o := startAtLevel(t, level.Five)
	o.adoptWithWrongFooter()
	o.convertWriter()
	o.awaitCheckpoint(level.Six)
	wrongDrop := o.dropWind()
	o.awaitFileCount("wind", 0)
	o.finish().expect(t, 0, atNewest)
	o.try("undo", wrongDrop, "--yes").expect(t, 1, "nothing was changed", "too late")
	o.awaitFileCount("wind", 0)
}

// copyHours has level 5 make the table copy from an hourly rollup.
func (o withOldData) copyHours() []point {
	o.t.Helper()
	points := slices.Concat(readings(hoursAgo(6).Add(50*time.Minute), 30), readings(hoursAgo(5).Add(40*time.Minute), 30))
	o.write("wind", points)
	o.old("policy", "rollup", "wind", "--into", "wind_1h", "--window", "1h")
	o.awaitExactly("wind_1h", time.Hour, points)
	backup := filepath.Join(o.t.TempDir(), "old.backup")
	o.old("backup", backup)
	o.old("backups", "copy", backup, "wind_1h", "--into", "copy")
	return points
}

func TestTheFinishWaitsForTheWindowOfAnOldCopy(t *testing.T) {
	o := startAtLevel(t, level.Five)
	points := o.copyHours()
	o.convertWriter()
	o.finish().expect(t, 1, `"copy"`, "keelson policy window")
	o.influxSays("SELECT count(power) FROM copy", "keelson policy window")

	o.try("policy", "window", "copy", "1h").expect(t, 0, "copy holds windows of 1h")
	o.switchTo(fromLevel(t, level.Six).released, o.Nodes()...) // The declaration has not closed the way back.
	o.try("query", "copy", "power", "--from", stamp(hoursAgo(5).Add(55*time.Minute))).expect(t, 1, "window")
	o.switchTo(o.current, o.Nodes()...)
	o.finish().expect(t, 0, atNewest)
	o.check(holdsExactly(o.ctx(), o.client(), "copy", time.Hour, points))
	o.try("query", "copy", "power", "--from", stamp(hoursAgo(5).Add(30*time.Minute))).expect(t, 1, "window")
}

func TestAnOldCopyOutlastsTheRollupThatCutsItsWindows(t *testing.T) {
	o := startAtLevel(t, level.Five)
	points := o.copyHours()
	o.old("policy", "rollup", "copy", "--into", "halves", "--window", "30m")
	o.awaitExactly("halves", time.Hour, points)
	o.convertWriter()
	o.keelson("policy", "retention", "copy", "1h", "--yes")
	o.eventually("the retention says what it waits for", func(context.Context) error { return o.try("job").is(0, "keelson policy window") })
	o.influxSays("SELECT count(power) FROM halves", "keelson policy window")
	o.finish().expect(t, 1, "keelson policy window")
	o.try("policy", "window", "copy", "1h").expect(t, 1, `rollup "halves"`, "drop that table first")

	o.keelson("policy", "pause", "retention", "copy") // The drop would let it take the copy before its window is declared.
	o.keelson("drop", "halves", "--yes")
	o.keelson("policy", "window", "copy", "1h")
	o.keelson("policy", "resume", "retention", "copy", "--yes")
	o.finish().expect(t, 0, atNewest)
	o.awaitFileCount("copy", 0)
}

func TestTheFinishFindsTheRollupOfACopyThatAnEarlierReleaseLetExpire(t *testing.T) {
	o := startAtLevel(t, level.Five)
	points := o.copyHours()
	o.old("policy", "rollup", "copy", "--into", "halves", "--window", "30m")
	o.awaitExactly("halves", time.Hour, points)
	o.old("policy", "retention", "copy", "1h", "--yes")
	o.awaitFileCount("copy", 0)
	o.convertWriter()
	var wrong error
	if o.finish().is(0) == nil {
		if err := holdsExactly(o.ctx(), o.client(), "halves", 30*time.Minute, points); errors.As(err, new(wrongAnswer)) {
			wrong = err
		}
	}
	known.Bug(t, wrong, "halves", "want {count:")
}

func TestTheFinishFindsATableThatTwoCopiesDoubled(t *testing.T) {
	need.Long(t)
	t.Parallel()
	b := buildsFrom(t, localtest.Releases()[level.Five-level.One])
	c, proxy := startBehindProxy(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 1})
	o, points, backup := withOldData{c, b}, readings(hoursAgo(5), 30), filepath.Join(t.TempDir(), "old.backup")
	o.write("wind", points)
	o.old("policy", "rollup", "wind", "--into", "wind_1h", "--window", "1h")
	o.awaitExactly("wind_1h", time.Hour, points)
	o.old("backup", backup)

	var caught string
	hold := proxy.Inject(fault.BucketFault{Effect: fault.Hold, Match: func(r fault.Request) bool {
		if caught == "" && r.Method == http.MethodPut && strings.Contains(r.Key, "twice/") {
			caught = r.Key
		}
		return caught != "" && r.Key == caught
	}})
	defer hold.Lift()
	first, argv := make(chan outcome, 1), []string{b.released, "backups", "copy", backup, "wind_1h", "--into", "twice", "--url", o.leader().URL()}
	go func() { first <- run(t, o.Environ(), argv...) }()
	select {
	case <-hold.Hit:
	case ended := <-first:
		t.Fatalf("the first copy was not held: %+v", ended)
	}
	second := run(t, o.Environ(), argv...)
	hold.Lift()
	(<-first).expect(t, 0)
	second.expect(t, 0)

	o.convertWriter()
	o.keelson("policy", "window", "twice", "1h")
	var wrong error
	if o.finish().is(0) == nil {
		if err := holdsExactly(o.ctx(), o.client(), "twice", time.Hour, points); errors.As(err, new(wrongAnswer)) {
			wrong = err
		}
	}
	known.Bug(t, wrong, "got {count:60")
}

// unsealed counts the files of some tables that have no checksum of their footer.
func (o withOldData) unsealed(tables ...string) (count int) {
	for _, table := range tables {
		for _, file := range o.files(table) {
			body, _, err := o.objects().Get(o.ctx(), file.Key)
			if o.check(err); !bytes.Contains(body, []byte("KPQSEAL1")) {
				count++
			}
		}
	}
	return count
}

func TestDamageThatLeavesAReleasedFooterConsistentIsFound(t *testing.T) {
	for _, at := range []level.Level{level.One, level.Two} {
		t.Run(fmt.Sprint("from level ", at), func(t *testing.T) {
			o := startAtLevel(t, at)
			first, corrections := readings(hoursAgo(5), 120), readings(hoursAgo(5), 60)
			for _, points := range [][]point{first, corrections} {
				o.write("wind", points)
			}
			points := slices.Concat(corrections, first[len(corrections):])
			o.old("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m", "--delay", "0s")
			o.awaitRollups(o.client(), "wind_1m", points)
			o.convertWriter()
			if o.unsealed("wind") == 0 || o.unsealed("wind_1m") == 0 {
				t.Fatal("the release has sealed its files")
			}
			o.finish().expect(t, 0, atNewest)
			if left := o.unsealed("wind", "wind_1m"); left > 0 {
				t.Errorf("%d files are still unsealed", left)
			}
			o.check(holdsExactly(o.ctx(), o.client(), "wind", time.Second, points))
			o.check(holdsExactly(o.ctx(), o.client(), "wind_1m", time.Minute, points))

			for _, file := range o.files("wind") {
				body, _, err := o.objects().Get(o.ctx(), file.Key)
				o.check(err)
				o.upload(file.Key, bytes.ReplaceAll(body, []byte("power"), []byte("pover")))
			}
			o.switchTo(o.current, o.Nodes()...) // It has kept the footers.
			o.influxSays("SELECT count(power) FROM wind", "fails the checksum")
		})
	}
}

// withOldMeans has converted a cluster in which only a window of level 2 is left of some numbers and a string.
func withOldMeans(t *testing.T) withOldData {
	o := startAtLevel(t, level.Two)
	at := hoursAgo(5).UnixNano()
	o.check(o.postLines(o.ctx(), o.leader(), fmt.Sprintf("wind kw=0,rpm=1 %d\nwind kw=10,rpm=2 %d\nwind kw=\"on\" %d\n", at, at+1, at+2)))
	o.old("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m", "--delay", "0s")
	o.awaitFileCount("wind_1m", 1)
	o.old("policy", "retention", "wind", "1h", "--yes")
	o.awaitFileCount("wind", 0)
	o.convertWriter()
	return o
}

func TestARepeatedFinishPrintsTheVouchesThatAreLeft(t *testing.T) {
	o := withOldMeans(t)
	o.finish().expect(t, 0, "keelson policy vouch wind --from")
	_, command, _ := strings.Cut(o.finish().expect(t, 0, "already", "keelson policy vouch wind --from").out, "  keelson ")
	o.keelson(strings.Fields(command)...)
	if said := o.finish().expect(t, 0).out; strings.Contains(said, "vouch") {
		t.Errorf("after the vouch it says:\n%s", said)
	}
}

func TestAnOldMeanIsRefusedUntilTheVouchThatTheFinishPrints(t *testing.T) {
	o := withOldMeans(t)
	o.influxSays("SELECT mean(kw) FROM wind", "once the upgrade is finished")
	printed := o.finish().expect(t, 0, atNewest, "keelson policy vouch wind --from").out
	for _, table := range []string{"wind", "wind_1m"} {
		o.influxSays("SELECT mean(kw) FROM "+table, "keelson policy vouch")
		o.influxSays("SELECT count(kw), max(kw) FROM "+table, ",10]")
	}
	_, command, _ := strings.Cut(printed, "  keelson ")
	o.keelson(strings.Fields(command)...)
	o.influxSays("SELECT mean(rpm) FROM wind", ",1.5]")
}

func TestARestoreOfOldDataWaitsForTheFinish(t *testing.T) {
	o := startAtLevel(t, level.Five)
	o.adoptWithWrongFooter()
	o.convertWriter()
	backup, _ := o.backUp()
	o.keelson("drop-file", "wind", "old/wrong.parquet", "--damaged")
	o.finish().expect(t, 0, atNewest)
	o.awaitCheckpoint(level.Newest)
	o.killWriters()
	o.restore("--from", backup)
	o.awaitLevel(level.Six)
	o.eventually("the finish names the file", func(context.Context) error { return o.finish().is(1, "old/wrong.parquet") })
}

func TestARestoreUndoesNoDropOfAnOriginalThatTheFinishDidNotRead(t *testing.T) {
	o := startAtLevel(t, level.Five)
	o.adoptWithWrongFooter()
	o.convertWriter()
	o.awaitCheckpoint(level.Six)
	drop := o.dropWind()
	o.finish().expect(t, 0, atNewest)
	o.killWriters()
	o.tryRestore("--undo", drop, "--dry-run").expect(t, 1, "has obeyed the command at index "+drop+" for good")
}
