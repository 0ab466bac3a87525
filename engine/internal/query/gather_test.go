package query

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// gatheringAll returns a gatherer, and all of the one file that some lines make.
func gatheringAll(t *testing.T, lines string) (*gatherer, listed) {
	n := newFakeNode()
	n.MustWrite(t, lines)
	l := listed{files: []*model.File{&n.Files[0]}, reader: reading.NewReader(n.Budget, model.QueryWork, n, queryAheadBytes)}
	l.selection.Span = model.AllTime()
	g := (&Snapshot{service: n.Queries, seat: &seat{lanes: &n.Queries.lanes}}).newGatherer(false)
	t.Cleanup(g.release)
	return g, l
}

// full is a reservation that cannot grow.
type full struct{ model.Reservation }

func (full) Grow(int64) bool { return false }

func TestPointsAreChargedBeforeAWholeRowGroupIsCopied(t *testing.T) {
	t.Parallel()
	var lines strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&lines, "m f=%q %d\n", strings.Repeat("x", 1000), i)
	}
	g, l := gatheringAll(t, lines.String())
	g.memory.held = full{g.memory.held}
	_, err := g.gather(t.Context(), l)
	copied := 0
	for _, c := range g.series[""] {
		copied += c.TextBytes()
	}
	if !errors.Is(err, errNoRoom) || copied > 2*answerStep {
		t.Errorf("with no room, it copied %d bytes: %v", copied, err)
	}
}

// It weighs the heap of the whole process, so it does not run in parallel.
func TestThePointsOfWideSeriesAreChargedForWhatTheyHold(t *testing.T) {
	var lines strings.Builder
	for series := range 200 {
		fmt.Fprintf(&lines, "m,s=%d f=1", series)
		for field := range 950 {
			fmt.Fprintf(&lines, ",f%d=1", field)
		}
		lines.WriteString(" 1\n")
	}
	g, l := gatheringAll(t, lines.String())
	found, err := g.gather(t.Context(), l)
	charged := min(g.memory.memory, bytesOfPoints(found))
	alive := func() int64 {
		var stats runtime.MemStats
		runtime.GC() // Two collections empty the pools.
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	with := alive()
	runtime.KeepAlive(found)
	if held := with - alive(); err != nil || held > charged {
		t.Errorf("they hold %d bytes, and were charged %d: %v", held, charged, err)
	}
}
