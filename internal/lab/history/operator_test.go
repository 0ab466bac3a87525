package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// The points of wind lie in the seconds from origin on, and are summed by window.
	wind, windSums = "wind", "wind_sums"
	origin, window = -2 * time.Hour, 4 * time.Second
	windSeconds    = 8
	// retired is a table whose raw rows expire, after which a series is erased from its rollup.
	retired, retiredSums = "retired", "retired_sums"
)

var turbines = []string{"a", "b", "c"}

// reading names a point of wind.
type reading struct {
	turbine string
	second  int
}

// event is a write or a delete that was confirmed.
type event struct {
	// id is that of a delete or a drop.
	id     string
	values map[reading]int
	// retired is set for the write of that table.
	retired bool
	// index is a delete's.
	index  uint64
	erases func(reading) bool
}

// operator writes, loses the cluster and follows the runbook.
type operator struct {
	*player
	conditions
	rand *rand.Rand

	backups []saved
	// events are those that the cluster must show, and deletes all that any of its epochs has confirmed, but for those
	// that were undone.
	events, deletes []event
	// open holds the ids of those among the events that can be undone. Only the histories of second thoughts keep it.
	open       map[string]bool
	value      int
	hasRetired bool
	// wentBack is set once a restore has given something up.
	wentBack bool
}

// saved is a backup, and what the operator knew as it was taken.
type saved struct {
	file   []byte
	index  uint64
	events []event
	// open holds the deletes that it can undo.
	open map[string]uint64
}

// obeys reports whether a delete is in force in the backup.
func (s saved) obeys(d event) bool { return slices.ContainsFunc(s.events, d.is) }

func (e event) is(other event) bool { return e.id == other.id }

func (s saved) read() *past.Backup { return must(past.ReadBackup(bytes.NewReader(s.file))) }

func newOperator(r *rand.Rand, c conditions) *operator {
	o := &operator{conditions: c, rand: r}
	o.player = newPlayer(History{fmt.Sprint("level ", o.level)}, Options{Logger: slog.New(slog.DiscardHandler)})
	o.node.stop()
	o.cluster.setGrace(o.grace)
	o.say("%+v", o.conditions)
	o.startNode()
	return o
}

func (o *operator) say(format string, args ...any) {
	o.Trace = append(o.Trace, fmt.Sprintf("%9v %d: ", o.now(), o.cluster.replica.Position().Index)+fmt.Sprintf(format, args...))
}

func (o *operator) startNode() {
	if o.node = newNode(o.cluster, o.options.Logger); o.compacts {
		o.node.maintain()
	} else {
		o.node.elect()
	}
}

func (o *operator) setPolicies() (err error) {
	if o.rollsUp {
		err = o.order("SetRollup", fields{"table": wind, "into": windSums, "window": seconds(window)})
	}
	if o.hasRetired && err == nil {
		err = o.order("SetRollup", fields{"table": retired, "into": retiredSums, "window": seconds(window)})
	}
	return err
}

func (o *operator) backUp() error {
	o.say("backup %d", len(o.backups))
	err := o.player.backUp(24 * time.Hour)
	o.backups = append(o.backups, saved{o.backup.stored.Bytes(), o.cluster.replica.Position().Index, slices.Clone(o.events), o.revocable()})
	return err
}

func (o *operator) pause() error {
	time.Sleep(oneOf(o.rand, 100*time.Millisecond, 1100*time.Millisecond, 4*time.Second, 12*time.Second, 35*time.Second, 70*time.Second))
	return nil
}

func (o *operator) line(table string, r reading, value int) string {
	return fmt.Sprintf("%s,turbine=%s v=%d %d\n", table, r.turbine, value, o.instant(origin+time.Duration(r.second)*time.Second).UnixNano())
}

func (o *operator) drawWrite() (values map[reading]int, lines string) {
	values = map[reading]int{}
	for range 1 + o.rand.IntN(6) {
		r := reading{oneOf(o.rand, turbines...), o.rand.IntN(windSeconds)}
		o.value++
		values[r], lines = o.value, lines+o.line(wind, r, o.value)
	}
	return values, lines
}

// send expects the lines to be saved.
func (o *operator) send(values map[reading]int, lines string) error {
	time.Sleep(2 * time.Millisecond) // Ids count milliseconds.
	b := &batch{lines: []byte(lines)}
	b.send(o.node.ctx, o.node)
	switch o.say("write %v: %d", values, b.status); {
	case b.err == nil && b.status == http.StatusNoContent:
		o.events = append(o.events, event{values: values})
	default:
		return fmt.Errorf("a write got %d %s: %w", b.status, b.reply, b.err)
	}
	return nil
}

// write may have an upload stored and fail, or take so long that a checkpoint comes before its commit.
func (o *operator) write() error {
	values, lines := o.drawWrite()
	if trouble := o.rand.IntN(6); o.faults && trouble < 2 {
		defer o.node.ingest.heal()
		if trouble == 0 {
			o.node.ingest.lose(2)
		} else {
			o.node.ingest.slow(1900 * time.Millisecond)
		}
	}
	return o.send(values, lines)
}

// abandon has a client leave while its points are being uploaded. They must never show.
func (o *operator) abandon() error {
	values, lines := o.drawWrite()
	if !o.faults {
		return nil
	}
	o.say("abandon %v", values)
	impatient, leave := context.WithCancel(o.node.ctx)
	var client sync.WaitGroup
	o.node.ingest.hold()
	client.Go(func() { (&batch{lines: []byte(lines)}).send(impatient, o.node) })
	synctest.Wait()
	leave()
	client.Wait()
	time.Sleep(100 * time.Millisecond)
	o.node.ingest.heal()
	synctest.Wait()
	return nil
}

// backfill is one commit of many files, if there is a rollup.
func (o *operator) backfill() error {
	var lines strings.Builder
	for i := range 150 {
		lines.WriteString(o.line(wind, reading{"z", 100 + i*int(window/time.Second)}, 1))
	}
	return o.send(nil, lines.String())
}

func (o *operator) erase() error { return o.eraseOrDrop(8) }

// eraseOrDrop drops the table in one of so many draws, unless it is rolled up.
func (o *operator) eraseOrDrop(oneIn int) error {
	turbine, from, length, drops := oneOf(o.rand, "", "a", "b", "c"), o.rand.IntN(windSeconds), 1+o.rand.IntN(windSeconds), o.rand.IntN(oneIn) == 0
	span := meaning.Span{From: origin + time.Duration(from)*time.Second, To: origin + time.Duration(from+length)*time.Second}
	method, request := "Delete", o.over(wind, span)
	erases := func(r reading) bool {
		return (turbine == "" || r.turbine == turbine) && from <= r.second && r.second < from+length
	}
	if drops && !o.rollsUp && o.level >= level.Three {
		method, request, erases = "DropTable", fields{"table": wind}, func(reading) bool { return true }
	} else if turbine != "" {
		request["tags"] = fields{"turbine": turbine}
	}
	index, err := o.node.change("MaintenanceService/"+method, request)
	if o.say("%s %q from %d for %d: %v", method, turbine, from, length, err); err == nil {
		deleted := event{index: index, id: request["id"].(string), erases: erases}
		o.events, o.deletes = append(o.events, deleted), append(o.deletes, deleted)
	} else if errors.As(err, new(refusal)) { // as of an empty table, or of a frozen window that it cuts
		return nil
	}
	return err
}

// retire erases a series from a rollup whose raw rows have expired, with perhaps a backup before that rollup is set or made.
func (o *operator) retire() error {
	backsUp := o.rand.IntN(3)
	if o.hasRetired || o.level < level.Three {
		return nil
	}
	o.say("retire")
	o.hasRetired = true
	steps := []func() error{
		func() error {
			o.events = append(o.events, event{retired: true})
			return o.send(nil, o.line(retired, reading{"a", 0}, 1)+o.line(retired, reading{"b", 0}, 1))
		},
		o.setPolicies,
		func() error { return o.order("SetRetention", fields{"table": retired, "keep": "600s"}) },
		func() error {
			time.Sleep(5 * time.Second)
			request := o.over(retiredSums, meaning.Span{From: origin, To: origin + window})
			request["tags"] = fields{"turbine": "b"}
			return o.order("Delete", request)
		},
	}
	for _, step := range slices.Insert(steps, backsUp, o.backUp) {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// The ways to restore.
const (
	toTheEnd = iota
	fromASurvivor
	fromRolledBackDisks
	toABackup
	toAnIndex
	ways
)

func (o *operator) restore() error {
	return o.restoreFrom(o.rand.IntN(len(o.backups)), o.rand.IntN(ways), o.rand.IntN(12), o.rand.Int64N(12))
}

// restoreFrom restores in some way, and does nothing else. It may undo one of the last three deletes, and one of its reads may fail.
func (o *operator) restoreFrom(from, way, undo int, failing int64) error {
	if err := o.awaitCheckpoint(); err != nil {
		return err
	}
	o.node.stop()
	backup := o.backups[from]
	switch {
	case o.level < level.Five, way == toAnIndex && o.grace != longGrace:
		way = toABackup
	case way == fromRolledBackDisks && backup.read().State.View().Roster().Epoch != o.cluster.replica.Roster().Epoch:
		way = fromASurvivor
	}
	undone, afterwards := o.expect(backup, way, undo)
	request := func() restore.Request {
		source := backup.read()
		switch source.Stale = way != toABackup; way {
		case toTheEnd:
			source = nil
		case toAnIndex:
			return restore.Request{To: source.State.Position().Index, Undo: undone}
		case fromRolledBackDisks:
			o.halt(source.State)
		}
		return restore.Request{From: source, Undo: undone}
	}
	store := &failingReads{Store: o.cluster.store}
	if o.faults {
		store.left.Store(failing + 1)
	}
	o.say("restore in way %d, with backup %d, less %v", way, from, undone)
	report, err := o.restoreBy(request(), store)
	if errors.Is(err, errLostAnswer) {
		report, err = o.restoreBy(request(), store)
	}
	if o.startNode(); err != nil {
		return err
	}
	if report.Lossless != (way < toABackup) || len(report.Missing) > 0 {
		return fmt.Errorf("the report is %+v", report)
	}
	if report.Lossless {
		return o.undoByID(afterwards)
	}
	o.wentBack = true
	return o.setPolicies()
}

// undoByID takes back a delete or a drop, which a restore may have repeated. With no id it does nothing.
func (o *operator) undoByID(id string) error {
	for _, erasure := range o.cluster.replica.View().Jobs().OpenErasures() {
		if model.ID(erasure.Delete.Id).String() == id {
			o.say("undo %d", erasure.Delete.Index)
			return o.order("Undo", fields{"indexes": []uint64{erasure.Delete.Index}})
		}
	}
	if id != "" {
		return fmt.Errorf("the delete %s is final", id)
	}
	return nil
}

// expect changes the events to those that a restore must give. It returns what that is to leave out, or the id of the delete
// that is to be undone after it.
func (o *operator) expect(backup saved, way, undo int) (undone []uint64, afterwards string) {
	candidates := slices.DeleteFunc(slices.Clone(o.events), func(e event) bool { return e.erases == nil })
	if way >= toABackup {
		candidates = slices.DeleteFunc(slices.Clone(o.deletes), backup.obeys)
		wasUndone := func(e event) bool { return backup.open[e.id] != 0 && !slices.ContainsFunc(o.deletes, e.is) }
		o.events = slices.Concat(slices.DeleteFunc(slices.Clone(backup.events), wasUndone), candidates)
	}
	if undo >= min(3, len(candidates)) {
		return nil, ""
	}
	chosen := candidates[len(candidates)-1-undo]
	if way < toABackup && !o.canUndo(chosen.id) {
		return nil, ""
	}
	isUndone := func(e event) bool { return e.index == chosen.index }
	o.events, o.deletes = slices.DeleteFunc(o.events, isUndone), slices.DeleteFunc(o.deletes, isUndone)
	if way < toABackup {
		return nil, chosen.id
	}
	return []uint64{chosen.index}, ""
}

// canUndo reports whether the cluster would take back the delete or the drop with an id.
func (o *operator) canUndo(id string) bool {
	work := o.cluster.replica.View().Jobs()
	return slices.ContainsFunc(work.OpenErasures(), func(e *logpb.Erasure) bool {
		return model.ID(e.Delete.Id).String() == id && work.CheckUndo([]uint64{e.Delete.Index}, o.cluster.replica.View(), o.cluster.replica.View().Clock().Now) == nil
	})
}

// halt takes an old state on as rolled-back disks do: they elect a leader, which halts, and time goes on.
func (o *operator) halt(s *state.State) {
	term := s.Position().Term + 1000
	apply := func(command []byte) { s.Apply(state.Entry{Index: s.Position().Index + 1, Term: term, Data: command}) }
	apply(must(state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Halt_{Halt: &logpb.JobsCommand_Halt{Term: term, Reason: "rolled back"}}})))
	time.Sleep(2 * time.Minute)
	for s.Position().Index <= o.cluster.replica.Position().Index {
		apply(state.Tick{Wall: time.Now(), Settings: o.cluster.settings}.Encode(s.Level()))
	}
}

// failingReads fails one read.
type failingReads struct {
	bucket.Store
	left atomic.Int64
}

func (s *failingReads) Get(ctx context.Context, key string) ([]byte, string, error) {
	if s.left.Add(-1) == 0 {
		return nil, "", errLostAnswer
	}
	return s.Store.Get(ctx, key)
}

func (o *operator) release() error {
	o.say("release")
	return errors.Join(o.confirmClock(), o.order("ReleaseSweep", fields{}))
}

// wanted returns the values that the events leave.
func (o *operator) wanted() map[reading]int {
	want := map[reading]int{}
	for _, e := range o.events {
		maps.Copy(want, e.values)
		maps.DeleteFunc(want, func(r reading, _ int) bool { return e.erases != nil && e.erases(r) })
	}
	return want
}

// judge waits until the sweep has had its time.
func (o *operator) judge() error {
	time.Sleep(2 * time.Minute)
	want := o.wanted()
	if o.hasRetired {
		erased, err := o.sums(retiredSums, "b", window)
		kept, other := o.sums(retiredSums, "a", window)
		if err := errors.Join(err, other); err != nil {
			return err
		}
		if saved := slices.ContainsFunc(o.events, func(e event) bool { return e.retired }); len(erased) > 0 || (kept[0] == 1) != saved {
			return fmt.Errorf("the rollup has %v of the series that was erased, and %v of the other", erased, kept)
		}
	}
	if o.rollsUp {
		if err := o.judgeWholeness(want); err != nil {
			return err
		}
	}
	return o.compare(want)
}

// judgeWholeness has no excuse for a whole window that is wrong. Unless a restore has gone back, every window must be whole.
func (o *operator) judgeWholeness(want map[reading]int) error {
	for from := time.Duration(0); from < windSeconds*time.Second; from += window {
		var answer struct {
			Rows       []struct{ Sum float64 }
			WholeUntil time.Time
		}
		query := o.over(windSums, meaning.Span{From: origin + from, To: origin + from + window})
		query["field"], query["groupBy"] = "v", []string{"turbine"}
		if err := o.node.call("QueryService/Query", query, &answer); err != nil {
			return err
		}
		lacks := 0
		for r, value := range want {
			if (time.Duration(r.second) * time.Second).Truncate(window) == from {
				lacks += value
			}
		}
		for _, row := range answer.Rows {
			lacks -= int(row.Sum)
		}
		switch whole := answer.WholeUntil.After(o.instant(origin + from)); {
		case whole && lacks != 0:
			return fmt.Errorf("the window at %v has a sum that is %d too low, and is called whole", from, lacks)
		case !whole && !o.wentBack:
			return fmt.Errorf("the window at %v is not called whole, though nothing was lost", from)
		}
	}
	return nil
}

func (o *operator) compare(want map[reading]int) error {
	for _, turbine := range turbines {
		tables := map[string]time.Duration{wind: time.Second}
		if o.rollsUp {
			tables[windSums] = window
		}
		for table, every := range tables {
			if err := o.compareSums(table, turbine, every, want); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *operator) compareSums(table, turbine string, every time.Duration, want map[reading]int) error {
	got, err := o.sums(table, turbine, every)
	if err != nil {
		return err
	}
	wanted, step := map[int]int{}, int(every/time.Second)
	for r, value := range want {
		if r.turbine == turbine {
			wanted[r.second/step*step] += value
		}
	}
	if fmt.Sprint(got) != fmt.Sprint(wanted) {
		return fmt.Errorf("%s has %v of turbine %s, and should have %v", table, got, turbine, wanted)
	}
	return nil
}

// sums returns a turbine's values by second.
func (o *operator) sums(table, turbine string, every time.Duration) (map[int]int, error) {
	var answer struct {
		Rows []struct {
			Time time.Time
			Sum  float64
		}
	}
	err := o.node.call("QueryService/Query", fields{"table": table, "field": "v", "every": seconds(every), "tags": fields{"turbine": turbine}}, &answer)
	sums := map[int]int{}
	for _, row := range answer.Rows {
		sums[int(row.Time.Sub(o.instant(origin))/time.Second)] = int(row.Sum)
	}
	return sums, err
}
