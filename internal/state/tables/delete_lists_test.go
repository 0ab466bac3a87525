package tables_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// checkDeletesAreShared writes a file before each of the most deletes. A job holds such a listing, and no budget counts it.
func checkDeletesAreShared(p *planner, next func(i int) (file, erased model.Span)) error {
	for i := range tables.MaxDeletes {
		file, erased := next(i)
		p.add("raw", file)
		p.must(p.delete("raw", erased))
	}
	held := map[*model.Delete]bool{}
	for _, file := range p.files("raw", model.AllTime()) {
		for i := range file.PendingDeletes {
			held[&file.PendingDeletes[i]] = true
		}
	}
	if len(held) > model.StripeCount*tables.MaxDeletes {
		return fmt.Errorf("%d deletes are held %d times in all", tables.MaxDeletes, len(held))
	}
	return nil
}

func TestFilesBetweenManyDeletesHoldEachDeleteOnlyAFewTimes(t *testing.T) {
	need.Long(t)
	minute := newPlanner(t).minuteAgo(0)
	within := func(from, to int) model.Span {
		return model.Span{Min: minute.Min + int64(from), Max: minute.Min + int64(to)}
	}
	for name, next := range map[string]func(int) (file, erased model.Span){
		"one time":     func(int) (_, _ model.Span) { return minute, minute },
		"a backfill":   func(i int) (_, _ model.Span) { return within(2000-i, 2000-i), minute },
		"moving range": func(i int) (_, _ model.Span) { return within(i+300, i+300), within(i, i+300) },
	} {
		if err := checkDeletesAreShared(newPlanner(t), next); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAListingMakesNoListOfDeletesForEachFile(t *testing.T) {
	const files, deletes = 500, 100
	p := newPlanner(t)
	minute := p.minuteAgo(0)
	for range files {
		p.add("raw", minute)
	}
	list := func() { p.files("raw", model.AllTime()) }
	plain := testing.AllocsPerRun(3, list)
	for range deletes {
		p.must(p.delete("raw", minute))
	}
	if more := testing.AllocsPerRun(3, list) - plain; more >= files {
		t.Errorf("the deletes cost a listing of %d files %v allocations", files, more)
	}
}

func TestFilesBetweenDeletesOfScatteredRangesHoldEachOnlyAFewTimes(t *testing.T) {
	p, random := newPlanner(t), rand.New(rand.NewPCG(1, 1))
	instant := func() model.Span {
		at := p.minuteAgo(0).Min + random.Int64N(1000)
		return model.Span{Min: at, Max: at}
	}
	known.Bug(t, checkDeletesAreShared(p, func(int) (_, _ model.Span) { return instant(), spans.Hull(instant(), instant()) }), "times in all")
}
