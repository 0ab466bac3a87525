package budget

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// The brake looks at the heap whenever work has taken this fraction of the limit, or mostBetweenLooks.
const brakeFraction, mostBetweenLooks = 128, 8 << 20

// turnBytes is what a turn on a core counts as having taken. A long job reserves once, and makes garbage turn after turn.
const turnBytes = 2 << 20

// headroomBytes is more than one turn allocates, even one that copies a row group of long texts.
const headroomBytes = 64 << 20

// brake holds work back while a collection is late. Memory that work gives back is free only once it is collected, and
// Go's limit is soft: on a crowded machine, writes that were each refused halfway left 100 MiB during one collection.
type brake struct {
	// heap returns the runtime's limit, what the last collection found alive, and what the heap holds with its garbage.
	heap func() (limit, live, objects int64)
	pace func() pace
	// kept returns all that counts against the limit, and how much of that is free pages.
	kept func() (all, free int64)
	// collect returns once the garbage is gone, and giveBack once the system has its pages too.
	collect, giveBack func()

	mu sync.Mutex
	// untilLook is how much more work may take before the next look.
	untilLook int64
	// first is what the first look after the last collection found.
	first pace
	// givenBack is how many bytes had ever been allocated when pages were last given back.
	givenBack int64
}

// pace is how many collections have ended, what the last found alive, how many bytes were ever allocated, and the size
// of the heap at which the next collection is meant to end.
type pace struct{ cycles, live, allocated, goal int64 }

func newBrake() *brake {
	return &brake{heap: runtimeHeap, pace: runtimePace, kept: runtimeKept, collect: runtime.GC, giveBack: debug.FreeOSMemory}
}

// pass is called before work uses more memory. A collection needs no lock of the caller's, so it may hold any.
func (b *brake) pass(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.untilLook -= bytes; b.untilLook > 0 {
		return
	}
	limit, live, objects := b.heap()
	if limit == math.MaxInt64 { // The collector is that of a program which embeds the node, and has set no limit.
		b.untilLook = limit
		return
	}
	b.untilLook = min(limit/brakeFraction, mostBetweenLooks)
	now, leastGarbage := b.pace(), live/100*garbagePercent
	switch {
	case b.nearLimit(limit) && now.allocated-b.givenBack > leastGarbage:
		b.giveBack()
		b.givenBack = b.pace().allocated
	case objects-live > max((limit-live)/2, leastGarbage)/2*3, b.farPastGoal(now): // half as much again as collectorPercent ever allows
		b.collect()
	}
}

// nearLimit reports whether the next turn could pass the limit. It does not ask what is alive, which a late collection
// overstates. And it counts free pages, which a runtime that is short of cores stops giving back.
func (b *brake) nearLimit(limit int64) bool {
	all, free := b.kept()
	return all > limit || all-free > limit-min(headroomBytes, limit/3)
}

// farPastGoal holds however far off the limit is, which may be that of a machine that others use too. All that is made
// during a collection passes for alive, so a late one also puts the next one off.
func (b *brake) farPastGoal(now pace) bool {
	if now.cycles != b.first.cycles {
		b.first = now
	}
	return now.live+now.allocated-b.first.allocated-now.goal > max(garbageBytes, now.goal/2)
}

func runtimePace() pace {
	live, cycles := liveHeap()
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	return pace{int64(cycles), live, int64(samples[0].Value.Uint64()), int64(min(samples[1].Value.Uint64(), math.MaxInt64))}
}

func runtimeKept() (all, free int64) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64()), int64(samples[2].Value.Uint64())
}

func runtimeHeap() (limit, live, objects int64) {
	samples := []metrics.Sample{{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	live, _ = liveHeap()
	return int64(samples[0].Value.Uint64()), live, int64(samples[1].Value.Uint64())
}
