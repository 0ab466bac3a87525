// Package budget is the one owner of a node's cores and memory.
//
// Consensus and the catalog never ask it for anything. They come first: the budget hands out only the memory that
// they leave (the room), and lets fewer tasks compute at once than Go has threads to run.
//
// Each part of the memory keeps a share of the room for itself, and may borrow from the commons, which is what
// no part keeps. Caches fill whatever is unused, and give way when work needs it.
package budget

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// modestRoom is the room of a process that was given no limit. It may share its machine with others.
	modestRoom = 6 << 30
	// modestCatalog is what such a reader holds of its catalog. It pages a larger one, as it would in 512 MiB.
	modestCatalog = 128 << 20
	// A writer's running sums grow with its series, so on a large machine it takes this fraction of the heap instead.
	modestWriterFraction = 2
	// The room changes in steps of this fraction of the heap, so that what was planned for it stays valid for a while.
	roomSteps = 64
	// Work keeps this fraction of the heap however large the catalog is. Only work can expire files and shrink it.
	leastRoomFraction = 8
	// spareBytes is about what a writer's log and history take beyond their usual lengths. On a small heap it is the least room.
	spareBytes = 320 << 20
)

// growsWithSeries names the parts for which a writer takes more than the modest room. What callers can tie up is not among them.
var growsWithSeries = []model.Part{model.IngestMemory, model.FoldMemory, model.RollupMemory, model.CheckMemory, model.RowGroupMemory}

// Config sizes a Budget. With only a Role it has two cores and a modest room, whatever the machine.
type Config struct {
	Role model.Role
	// Cores is how many tasks may compute at once.
	Cores int
	// Quota, if set, is the number of cores' worth of time that the whole process may use, as CPUTime counts it.
	Quota   int
	CPUTime func() time.Duration
	// Heap is the most that the process may hold alive, in bytes. Shared says that this is the whole machine's
	// memory and no limit of the process's own, so that it takes only a modest room.
	Heap   int64
	Shared bool
}

func (c Config) mostRoom() int64 {
	switch {
	case !c.Shared:
		return c.Heap
	case c.Role == model.Writer:
		return max(modestRoom, c.Heap/modestWriterFraction)
	}
	return modestRoom
}

// Budget implements model.Resources. Its methods are safe for concurrent use.
type Budget struct {
	cores *scheduler
	brake *brake
	heap  int64
	// mostRoom bounds the room of a process that has no limit of its own.
	mostRoom int64
	shared   bool
	// parts never changes. The lock guards what each holds.
	parts         map[model.Part]*Part
	consensusWait prometheus.Histogram

	mu sync.Mutex
	// resident is what the process holds without asking, and room what that leaves.
	resident, room int64
	// held is the sum over all parts, and peak its highest value since the last look at the heap.
	held, peak int64
	// commons is the room that no part keeps. Of that, work has borrowed some, and standing parts hold some.
	commons, borrowed, standing int64
	// waiters are in order of arrival. While the commons is awaited, no later work borrows from it.
	waiters []*waiter
	awaited bool
	caches  []*cache

	shortages shortages
}

// New returns a budget of which nothing is held.
func New(cfg Config) *Budget {
	if cfg.Heap == 0 {
		cfg.Heap, cfg.Shared = modestWriterFraction*modestRoom, true
	}
	cfg.Role = cmp.Or(cfg.Role, model.Writer)
	brake := newBrake()
	b := &Budget{cores: newScheduler(cfg, brake), brake: brake, heap: cfg.Heap, mostRoom: cfg.mostRoom(), shared: cfg.Shared, parts: map[model.Part]*Part{}, consensusWait: newConsensusWait()}
	b.shortages = shortages{seconds: map[string]uint16{}, refused: map[model.Part]int64{}}
	for name, row := range shares {
		b.parts[name] = &Part{budget: b, kind: row.kind, share: row.of(cfg.Role), forJobs: slices.Contains(jobParts, name), tables: map[string]int64{}}
	}
	b.SetResident(0)
	return b
}

// Cores implements model.Resources. It panics for a kind of work that package model does not name.
func (b *Budget) Cores(work model.Work) model.Cores { return b.cores.queueOf(work) }

// Memory implements model.Resources.
func (b *Budget) Memory(name model.Part) model.Memory { return b.Part(name) }

// Part is Memory with the methods that only the node uses. It panics for a part that does not exist.
func (b *Budget) Part(name model.Part) *Part {
	part := b.parts[name]
	if part == nil {
		panic("budget: no part of the memory is named " + name)
	}
	return part
}

// Heap returns the most that the process may hold alive, in bytes.
func (b *Budget) Heap() int64 { return b.heap }

// SetResident says how many bytes the process holds without asking: the catalog, the log, and whatever else.
func (b *Budget) SetResident(bytes int64) {
	b.mu.Lock()
	step := max(b.heap/roomSteps, 1)
	b.resident, b.room = bytes, max((b.heap-bytes)/step*step, b.heap/leastRoomFraction)
	b.room = min(b.room, b.mostRoom)
	b.commons, b.borrowed = b.room, 0
	for name, p := range b.parts {
		room := b.room
		if b.shared && !slices.Contains(growsWithSeries, name) {
			room = min(room, modestRoom)
		}
		p.keeps, p.most = p.share.keeps.of(room), p.share.most.of(room)
		if b.shared && name == Catalog {
			p.most = min(p.most, modestCatalog)
		}
		b.commons, b.borrowed = b.commons-p.keeps, b.borrowed+p.borrowed(0)
	}
	b.dispatch()
	b.unlockAndEvict()
}

// Cramped reports whether the catalog leaves less than the least room, so that work may pass the process's limit.
func (b *Budget) Cramped() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.cramped()
}

func (b *Budget) cramped() bool { return b.resident+b.room > b.heap }

// Tight reports whether the node is Cramped or close to it, so that it should hold nothing that it can do without.
func (b *Budget) Tight() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	leastRoom := b.heap / leastRoomFraction
	return b.resident+leastRoom+min(leastRoom, spareBytes) > b.heap
}

// takePeak returns the most that was held since the last call.
func (b *Budget) takePeak() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	peak := b.peak
	b.peak = b.held
	return peak
}
