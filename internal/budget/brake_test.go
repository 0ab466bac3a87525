package budget

import (
	"math"
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

// No collection ends by itself here, and each task leaves all that it took as garbage.
func TestWorkWaitsForACollectionThatIsLate(t *testing.T) {
	const limit, live, task = 432 << 20, 150 << 20, 8 << 20
	for name, take := range map[string]func(*Part) model.Reservation{
		"reserved": func(p *Part) model.Reservation {
			held, _ := p.Reserve(t.Context(), "", task) // The part is empty.
			return held
		},
		"grown": func(p *Part) model.Reservation {
			held := p.Empty()
			held.Grow(task)
			return held
		},
		"computed": func(p *Part) model.Reservation {
			release, _ := p.budget.Cores(model.RewriteWork).Acquire(t.Context()) // The cores are idle.
			release()
			return p.Empty()
		},
	} {
		b := New(Config{Heap: 360 << 20})
		var garbage, collections int64
		b.brake.heap = func() (_, _, _ int64) { return limit, live, live + garbage }
		b.brake.collect = func() { garbage, collections = 0, collections+1 }
		for range 100 {
			take(b.Part(model.IngestMemory)).Release()
			if garbage += task; live+garbage > limit {
				t.Fatalf("%s: the heap has passed its limit", name)
			}
		}
		if collections > 4 {
			t.Errorf("%s: work waited for %d collections", name, collections)
		}
	}
}

// The limit is that of a large machine. Collections end by themselves when they are meant to, or never.
func TestWorkWaitsForALateCollectionFarBelowTheLimit(t *testing.T) {
	const limit, live, goal, task = 100 << 30, 100 << 20, 200 << 20, 4 << 20
	for _, late := range []bool{true, false} {
		b, now := New(Config{}), pace{live: live, goal: goal}
		var garbage, waits int64
		collect := func() { garbage, now.cycles = 0, now.cycles+1 }
		b.brake.heap = func() (_, _, _ int64) { return limit, live, live + garbage }
		b.brake.pace = func() pace { return now }
		b.brake.collect = func() { collect(); waits++ }
		for range 500 {
			held := b.Part(model.IngestMemory).Empty()
			held.Grow(task)
			held.Release()
			if garbage, now.allocated = garbage+task, now.allocated+task; live+garbage > 2*goal {
				t.Fatalf("the heap has %d MiB", (live+garbage)>>20)
			}
			if !late && live+garbage >= goal {
				collect()
			}
		}
		if !late && waits > 0 {
			t.Errorf("work waited for %d collections, though none was late", waits)
		}
	}
}

// The runtime's own collections take all for alive, or keep the pages that they free.
func TestWorkStaysWithinTheLimitWhateverTheRuntimeTakesForAlive(t *testing.T) {
	const limit, live, task = 176 << 20, 100 << 20, 24 << 20
	for _, freed := range []bool{false, true} {
		b := New(Config{Heap: 146 << 20})
		var objects, free, allocated int64 = live, 0, 0
		b.brake.heap = func() (_, _, _ int64) { return limit, objects, objects }
		b.brake.pace = func() pace { return pace{allocated: allocated, goal: math.MaxInt32} }
		b.brake.kept = func() (_, _ int64) { return objects + free, free }
		b.brake.giveBack = func() { objects, free = live, 0 }
		for range 50 {
			b.brake.pass(task)
			if objects+free > limit {
				t.Fatalf("work goes on with %d MiB", (objects+free)>>20)
			}
			if allocated += task; freed {
				free += task
			} else if objects += task; objects > limit {
				t.Fatalf("the heap has %d MiB", objects>>20)
			}
		}
	}
}

func TestAHeapThatIsAliveUpToItsLimitIsNotCollectedAtEachTurn(t *testing.T) {
	const limit, task = 200 << 20, 4 << 20
	b := New(Config{})
	var allocated, waits int64
	b.brake.heap = func() (_, _, _ int64) { return limit, limit, limit }
	b.brake.pace = func() pace { return pace{allocated: allocated, goal: math.MaxInt32} }
	b.brake.kept = func() (_, _ int64) { return limit, 0 }
	b.brake.giveBack = func() { waits++ }
	for range 100 {
		b.brake.pass(task)
		allocated += task
	}
	if waits > allocated/(limit/100*garbagePercent) {
		t.Errorf("work waited for %d collections", waits)
	}
}
