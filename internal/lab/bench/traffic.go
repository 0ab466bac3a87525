package bench

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/model"
)

// The shape of the traffic.
const (
	tableCount = 1000
	tableSkew  = 1.1 // Zipf: the busiest table takes about a sixth of the changes
	shardCount = 64
	// slot is the stretch of time that holds a new file.
	slot = 100 * time.Millisecond

	backfillShare = 0.05
	swapShare     = 0.02
	maxSwapFiles  = 16

	burstEvery  = 10 * time.Second
	burstLength = time.Second

	historyHours = 30 * 24
)

// Pace is how fast changes are offered.
type Pace struct {
	Rate  float64 `default:"300" help:"Changes offered each second." json:"rate"`
	Burst float64 `help:"Changes offered in the first second of every ten, instead of the rate." json:"burst"`
	// oneFile leaves out the swaps.
	oneFile bool
}

// at returns the rate at an instant. Bursts are aligned to the clock, as writers' flushes are.
func (p Pace) at(t time.Time) float64 {
	if p.Burst > 0 && t.Sub(t.Truncate(burstEvery)) < burstLength {
		return p.Burst
	}
	return p.Rate
}

func (p Pace) mean() float64 {
	if p.Burst == 0 {
		return p.Rate
	}
	return p.Rate + (p.Burst-p.Rate)*float64(burstLength)/float64(burstEvery)
}

// traffic makes up changes: flushes of fresh data, backfill into old windows, and swaps.
type traffic struct {
	tables []string

	mu     sync.Mutex
	random *rand.Rand
	zipf   *rand.Zipf
	// swappable holds a few saved files of each table.
	swappable map[string][]model.File
}

func newTraffic(prefix string, seed uint64) *traffic {
	random := rand.New(rand.NewPCG(seed, 0))
	t := &traffic{random: random, zipf: rand.NewZipf(random, tableSkew, 1, tableCount-1), swappable: map[string][]model.File{}}
	for i := range tableCount {
		t.tables = append(t.tables, fmt.Sprintf("%s_%03d", prefix, i))
	}
	return t
}

// next returns the change that follows an instant, and when it is due. Arrivals are Poisson.
// No file that it touches is older than reach.
func (t *traffic) next(after time.Time, pace Pace, reach time.Duration) (model.Change, time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	due := after.Add(time.Duration(t.random.ExpFloat64() / pace.at(after) * float64(time.Second)))
	table, at := t.tables[t.zipf.Uint64()], due
	change := model.Change{ID: newID()}
	switch kind := t.random.Float64(); {
	case kind < backfillShare:
		at = due.Add(-time.Duration(t.random.Int64N(int64(reach))))
	case kind < backfillShare+swapShare && !pace.oneFile:
		for _, f := range t.swappable[table] {
			if f.Span.Min > due.Add(-reach).UnixNano() {
				change.Remove = append(change.Remove, f)
			}
		}
		delete(t.swappable, table)
	}
	change.Add = []model.File{t.freshFile(t.random, table, at)}
	return change, due
}

// freshFile returns a file in the slot of an instant.
func (t *traffic) freshFile(random *rand.Rand, table string, at time.Time) model.File {
	return newFile(random, table, "s", spanAround(at.UnixNano(), slot))
}

// offerForSwap lets a later change remove a saved file.
func (t *traffic) offerForSwap(f model.File) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if files := t.swappable[f.Table]; len(files) < maxSwapFiles {
		t.swappable[f.Table] = append(files, f)
	}
}

// historyOf deals a number of files out to the tables, as unevenly as their changes.
func (t *traffic) historyOf(files int) map[string]int {
	t.mu.Lock()
	defer t.mu.Unlock()
	counts := map[string]int{}
	for range files {
		counts[t.tables[t.zipf.Uint64()]]++
	}
	return counts
}

// historyFile returns the i'th of n files that fill the hours before an instant evenly.
func historyFile(random *rand.Rand, table string, i, n int, before time.Time) model.File {
	age := time.Duration(historyHours-i*historyHours/n) * time.Hour
	return newFile(random, table, "h", spanAround(before.Add(-age).UnixNano(), time.Hour))
}

func isHistory(shard string) bool { return strings.HasPrefix(shard, "h") }

// newFile returns a file of up to 80 MB that lies within a span. Its times and sizes are random, so
// that no catalog can store it in less room than a real one.
func newFile(random *rand.Rand, table, shardPrefix string, within model.Span) model.File {
	id, half := newID(), (within.Max-within.Min)/2
	shard := fmt.Sprintf("%s%02d", shardPrefix, random.IntN(shardCount))
	return model.File{
		ID: id, Key: table + "/" + shard + "/" + id.String() + ".parquet", Table: table, Shard: shard,
		Span: model.Span{Min: within.Min + random.Int64N(half), Max: within.Max - random.Int64N(half)},
		Rows: 1 + random.Uint64N(8e6), Bytes: 1 + random.Uint64N(80e6),
	}
}

// newID returns an id that no other run uses, whatever its seed.
func newID() (id model.ID) {
	binary.BigEndian.PutUint64(id[:], ulid.Now()<<16|rand.Uint64N(1<<16))
	binary.BigEndian.PutUint64(id[8:], rand.Uint64())
	return id
}

// spanAround returns the aligned span of a given width that holds an instant.
func spanAround(instant int64, width time.Duration) model.Span {
	start := instant - instant%int64(width)
	return model.Span{Min: start, Max: start + int64(width) - 1}
}
