package restore_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// The seeded test sends a cluster back and forth through its history, and compares its points with a model. Each point
// has a time and a file of its own. The model is that a restore gives the points of the state that it names, less those
// that have been erased for good, and that a point counts only while the bucket has its object.

const (
	wanderSeeds = 150
	wanderSteps = 25
)

// wanderer is a cluster under test, and the model.
type wanderer struct {
	ruin
	t      *testing.T
	random *rand.Rand

	lastPoint      int64
	points, erased []int64
	// marks are the states that a restore must be able to give.
	marks []mark
}

type mark struct {
	index  uint64
	points []int64
	// backup is the content of a backup file, or nil.
	backup []byte
	// ended is set if a restore gave the state up, and so promised the way forward to it.
	ended bool
}

var wanderings = []struct {
	name string
	do   func(*wanderer)
}{
	{"write", (*wanderer).write},
	{"write under fast clocks", (*wanderer).writeAhead},
	{"merge", (*wanderer).merge},
	{"erase", (*wanderer).eraseForGood},
	{"collect", (*wanderer).collect},
	{"checkpoint", func(w *wanderer) { w.checkpoint(w.t) }},
	{"backup", (*wanderer).takeBackup},
	{"restore", func(w *wanderer) { w.ruin = w.restore(w.t, toTheEnd) }},
	{"go back or forward", (*wanderer).travel},
	{"go back to a backup, work, and go forward", (*wanderer).makeARoundTrip},
	{"go back, work, back up, and go forward", (*wanderer).backUpAnotherHistory},
	{"release the sweep", (*wanderer).release},
	{"undo", (*wanderer).undoAMistake},
	{"damage the newest segment", (*wanderer).loseTheLastWrite},
	{"restore a copy", (*wanderer).restoreACopy},
}

func TestSeededRestoresGiveThePointsOfTheModel(t *testing.T) {
	for seed := range uint64(wanderSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if seed >= wanderSeeds/10 {
				need.Long(t)
			}
			t.Parallel()
			w := &wanderer{ruin: newRuinAt(t, level.Served+level.Level(seed%2)), t: t, random: rand.New(rand.NewPCG(seed, 0))}
			w.checkpoint(t)
			w.write()
			for range wanderSteps {
				step := wanderings[w.random.IntN(len(wanderings))]
				t.Log(step.name)
				w.marks = append(w.marks, mark{index: w.State.Position().Index, points: slices.Clone(w.points)})
				step.do(w)
				w.expect(w.ruin)
			}
		})
	}
}

func (w *wanderer) expect(r ruin) {
	w.t.Helper()
	if got := r.shown(); !slices.Equal(got, w.points) {
		w.t.Fatalf("the points are %v, and the model's %v, after %+v", got, w.points, r.report)
	}
	for _, file := range r.files() {
		if _, _, err := r.store.Get(w.t.Context(), file.Key); err != nil {
			w.t.Fatalf("the points at %v have no object: %v", file.Span, err)
		}
	}
}

// files returns those of wind that show a point.
func (r ruin) files() []model.File {
	files := slices.Collect(r.State.View().Files(model.Selection{Table: "wind", Span: model.AllTime()}))
	return slices.DeleteFunc(files, func(file model.File) bool { return file.Hides(file.Span.Min, nil) })
}

func (w *wanderer) newPoint() model.Span {
	w.lastPoint++
	w.points = append(w.points, w.lastPoint)
	return at(w.lastPoint)
}

func (w *wanderer) write()      { w.save(w.t, w.newPoint()) }
func (w *wanderer) writeAhead() { w.saveAhead(w.t, w.newPoint()) }

func (w *wanderer) merge() {
	for _, file := range w.files() {
		w.rewrite(w.t, file)
	}
}

// eraseAPoint finishes a delete, and returns its point and its index.
func (w *wanderer) eraseAPoint() (point int64, index uint64) {
	w.write()
	i := w.random.IntN(len(w.points))
	file := w.files()[i]
	index = w.erase(w.t, "wind", file.Span)
	w.purge(w.t, index, file)
	w.points = slices.Delete(w.points, i, i+1)
	return file.Span.Min, index
}

func (w *wanderer) eraseForGood() {
	point, _ := w.eraseAPoint()
	w.erased = append(w.erased, point)
}

// collect lets the grace pass, and deletes what the state allows.
func (w *wanderer) collect() {
	w.Pass(w.State.View().Settings().Grace + time.Second)
	work, clock := w.State.View().Jobs(), jobs.Clock(w.State.Clock())
	for _, batch := range work.Collectable(clock) {
		for tombstone, held := range work.Queued(batch) {
			if !tombstone.Due(clock) {
				break
			}
			batch.Below = tombstone.Number + 1
			if !held {
				w.lose(w.t, tombstone.Key)
			}
		}
		if batch.Below != 0 {
			w.run(w.t, &logpb.Job{Kind: jobs.Collection, Collection: batch}, &logpb.JobResult{})
		}
	}
	// No promise keeps any other state past the grace.
	w.marks = slices.DeleteFunc(w.marks, func(m mark) bool { return m.backup == nil && !m.ended })
}

func (w *wanderer) takeBackup() {
	var file bytes.Buffer
	check(w.t, snapshot.Write(&file, w.State.View()))
	w.marks = append(w.marks, mark{points: slices.Clone(w.points), backup: file.Bytes()})
	w.hold(w.t, "backup")
}

func (w *wanderer) release() {
	w.releaseSweep(w.t)
	w.marks = slices.DeleteFunc(w.marks, func(m mark) bool { return m.backup == nil })
}

func (w *wanderer) travel() { w.travelTo(w.marks[w.random.IntN(len(w.marks))]) }

func (w *wanderer) makeARoundTrip() {
	for _, m := range slices.Backward(w.marks) {
		if m.backup == nil {
			continue
		}
		w.travelTo(m)
		end := w.marks[len(w.marks)-1]
		w.merge()
		w.collect()
		w.travelTo(end)
		return
	}
}

// backUpAnotherHistory leaves a backup in which files are dead that the present has.
func (w *wanderer) backUpAnotherHistory() {
	w.travel()
	end := w.marks[len(w.marks)-1]
	w.merge()
	w.takeBackup()
	w.travelTo(end)
}

func (w *wanderer) travelTo(to mark) {
	request := restore.Request{To: to.index}
	if to.backup != nil {
		request = restore.Request{From: must(past.ReadBackup(bytes.NewReader(to.backup)))}
	}
	w.write()
	w.markEnd()
	w.ruin = w.restore(w.t, request)
	w.points = slices.DeleteFunc(slices.Clone(to.points), func(point int64) bool { return slices.Contains(w.erased, point) })
}

// markEnd precedes a restore that gives the present state up.
func (w *wanderer) markEnd() {
	w.marks = append(w.marks, mark{index: w.State.Position().Index, points: slices.Clone(w.points), ended: true})
}

// undoAMistake takes a backup between the two, whose restore must have the point too. No order of level 6 can be undone.
func (w *wanderer) undoAMistake() {
	if w.State.Level() < level.Seven {
		return
	}
	w.checkpoint(w.t)
	w.write()
	mistake := w.byMistake().erase(w.t, "wind", at(w.points[w.random.IntN(len(w.points))]))
	w.takeBackup()
	w.write()
	w.ruin = w.restore(w.t, toTheEnd).undo(w.t, mistake)
}

// loseTheLastWrite takes the index that the restore offers, and then puts the segment back.
func (w *wanderer) loseTheLastWrite() {
	w.archive(w.t)
	w.write()
	w.markEnd()
	w.archive(w.t)
	key := w.chain().Key(must(w.chain().End(w.t.Context())).Number)
	sound := w.overwrite(w.t, key, flipABit)
	_, err := w.plan(w.t, toTheEnd)
	w.ruin = w.restore(w.t, restore.Request{To: refusal[*past.BrokenError](w.t, err).Good})
	w.points = w.points[:len(w.points)-1]
	w.overwrite(w.t, key, func([]byte) []byte { return sound })
}

// restoreACopy copies the data before some merges, and Keelson's own objects after them.
func (w *wanderer) restoreACopy() {
	w.write()
	standby := w.onACopy(w.t)
	for range 1 + w.random.IntN(3) {
		w.merge()
	}
	w.syncTo(w.t, standby.store, func(key string) bool { return strings.HasPrefix(key, model.OwnPrefix) })
	_, err := standby.planAt(w.t, "standby", toTheEnd)
	plan, err := standby.planAt(w.t, "standby", restore.Request{To: refusal[*restore.AbsentError](w.t, err).Whole})
	check(w.t, err)
	w.expect(standby.apply(w.t, plan, restore.Options{}))
}
