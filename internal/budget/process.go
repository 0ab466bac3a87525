package budget

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// LeastMemory is the smallest limit under which a node can do its work.
	LeastMemory = 256 << 20
	// The program's code and the kernel's buffers take outsidePercent of the limit, and at least outsideBytes, of which
	// the code alone is 60 MiB. Go's runtime may have the rest.
	outsidePercent = 10
	outsideBytes   = 80 << 20
	// The garbage collector needs garbagePercent on top of what is alive, and on a small heap is given garbageBytes.
	garbagePercent = 20
	garbageBytes   = 128 << 20
	// Work under way adds workGarbageFactor times what it has reserved, up to workGarbageBytes, or else as much as
	// it can have alive, which may be far less than it has reserved. That is never over a fraction of the limit.
	workGarbageFactor   = 4
	workGarbageBytes    = 640 << 20
	workGarbageFraction = 8
	// baseBytes is what a node holds that has no files and no work.
	baseBytes = 32 << 20
	// fileBytes is about what the catalog takes for a file that has no meta.
	fileBytes = 64
	lookEvery = 100 * time.Millisecond
	// remeasureAfter is well under shortSeconds, so that memory which has been freed makes no writer Full.
	remeasureAfter = 2 * time.Second
)

// Limits is what a process may use.
type Limits struct {
	Cores int
	// Memory is what Go's runtime may hold, in bytes. If it is Shared, no limit was set, and it follows from the machine's.
	Memory int64
	Shared bool
}

// inherited is what the runtime had before Own changed it. It follows the container's CPU limit, GOMAXPROCS and GOMEMLIMIT.
var inherited = sync.OnceValue(func() Limits { return Limits{Cores: runtime.GOMAXPROCS(0), Memory: debug.SetMemoryLimit(-1)} })

// LimitsOf returns the process's limits. Cores and memory that are not zero take the place of the container's.
func LimitsOf(cores int, memory int64) (Limits, error) {
	l := Limits{Cores: min(cmp.Or(cores, inherited().Cores), runtime.NumCPU())}
	if memory > 0 {
		l.Memory = runtimeShareOf(memory)
		return l, nil
	}
	bytes, err := memlimit.FromSystem()
	if err != nil {
		return l, fmt.Errorf("cannot tell how much memory this machine has, so set a limit: %w", err)
	}
	// A process that cannot see its container, as in a root without /proc, has no limit that it could keep to.
	if contained, err := memlimit.FromCgroup(); err == nil && contained < bytes {
		bytes = contained
	} else {
		l.Shared = true
	}
	if l.Memory = runtimeShareOf(int64(min(bytes, math.MaxInt64))); inherited().Memory < l.Memory {
		l.Memory, l.Shared = inherited().Memory, false
	}
	return l, nil
}

// runtimeShareOf leaves the runtime half of a container that is too small, in which the kernel pages the code.
func runtimeShareOf(limit int64) int64 {
	return max(limit-max(limit/100*outsidePercent, outsideBytes), limit/2)
}

// hasQuota reports whether the process could run on more cores than it may use.
func (l Limits) hasQuota() bool { return l.Cores < runtime.NumCPU() }

// Own sets Go's runtime up for the limits. It affects the whole process.
//
// Go has no priorities: when every thread is busy, it looks at the network only every 10 ms, and each goroutine
// on a heartbeat's way waits its turn. The kernel, in contrast, soon runs a thread that has been asleep. So the
// runtime gets a few more threads than work and the garbage collector's quarter can keep busy. Many more would
// do harm, since the collector runs on every idle one: it would crowd the cores, or use a quota up in a moment.
func (l Limits) Own() {
	const spareThreads = 2
	inherited()
	runtime.GOMAXPROCS((max(l.Cores, 2) + spareThreads) * 4 / 3)
	debug.SetMemoryLimit(l.Memory)
	if os.Getenv("GOGC") == "" {
		collector.Lock()
		collector.limit, collector.percent = l.Memory, 100
		collector.Unlock()
		keepTuningCollector()
	}
}

// working is what the ingest, the queries and the maintenance of the process's node held at the last look.
var working atomic.Int64

// collector is what Go's collector was last set to. Its limit is zero unless this package tunes it.
var collector struct {
	sync.Mutex
	limit   int64
	percent int
}

// keepTuningCollector runs again after each collection, but on a busy machine a whole collection late. So Follow tunes too.
func keepTuningCollector() {
	tuneCollector()
	runtime.AddCleanup(new([64]byte), func(struct{}) { keepTuningCollector() }, struct{}{})
}

// tuneCollector keeps a large catalog from taking twice its size, as Go's default would let it. The catalog
// has almost no pointers, so collecting more often costs little. Work has many, and during a collection no thread is
// idle for consensus, so a busy node collects less often. The limit on memory still holds.
func tuneCollector() {
	collector.Lock()
	defer collector.Unlock()
	if collector.limit == 0 {
		return
	}
	live, _ := liveHeap()
	live = max(live, 1) // It is zero before the first collection.
	if wanted := collectorPercent(live, working.Load(), collector.limit); wanted != collector.percent {
		collector.percent = wanted
		debug.SetGCPercent(wanted)
	}
}

// collectorPercent returns how much garbage to allow, as GOGC does. Each change stops the world for a moment, so
// there are few steps. Work goes on allocating during a collection, which on a crowded machine ends late. So garbage
// gets only half of what the limit leaves.
func collectorPercent(live, working, limit int64) int {
	garbage := min(live, garbageBytes) + min(max(min(workGarbageFactor*working, workGarbageBytes), min(working, live)), limit/workGarbageFraction)
	garbage = min(garbage, (limit-live)/2)
	return int(max(garbagePercent, 100*garbage/live)) / 10 * 10
}

// liveHeap returns what the last collection found alive, and that collection's number.
func liveHeap() (bytes int64, cycle uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), samples[1].Value.Uint64()
}

// Config returns that of a node in this process. Work leaves at least one of the runtime's threads to consensus.
func (l Limits) Config(role model.Role) Config {
	cfg := Config{Role: role, Cores: min(l.Cores, runtime.GOMAXPROCS(0)-1), Heap: l.Memory / (100 + garbagePercent) * 100, Shared: l.Shared}
	if l.hasQuota() {
		cfg.Quota, cfg.CPUTime = l.Cores, machine.CPUTime
	}
	return cfg
}

// Follow keeps the room in step with the process until ctx ends. files counts those in the catalog.
//
// The heap shows all that is held without asking, but only while little is reserved: a task may not yet have
// used what it reserved. The count of files holds under any load.
//
// Only a collection measures the heap, and a writer that refuses all writes makes too little garbage to cause one.
func (b *Budget) Follow(ctx context.Context, files func() int) {
	var unreserved, earlierPeak int64
	measuredAt := time.Now()
	for seen := uint64(0); ; {
		if b.Cramped() && time.Since(measuredAt) >= remeasureAfter {
			runtime.GC()
		}
		if live, cycle := liveHeap(); cycle != seen {
			peak := b.takePeak()
			unreserved, earlierPeak, seen = live-max(peak, earlierPeak), peak, cycle
			measuredAt = time.Now()
			tuneCollector()
		}
		// Queries reserve little at any one time, and make much garbage. Their cache shows that there are some.
		querying := min(b.heldBy(model.CacheMemory), workGarbageBytes) / workGarbageFactor
		working.Store(querying + b.heldBy(model.IngestMemory, model.RollupMemory, model.FoldMemory, model.RewriteMemory, model.CheckMemory))
		b.SetResident(max(baseBytes+fileBytes*int64(files()), unreserved))
		if b.noteShortages(time.Now()); !machine.Sleep(ctx, lookEvery) {
			return
		}
	}
}

func (b *Budget) heldBy(parts ...model.Part) (bytes int64) {
	for _, name := range parts {
		bytes += b.Part(name).Held()
	}
	return bytes
}
