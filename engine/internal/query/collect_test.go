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

// listedWrite returns all of the one file that some lines make.
func listedWrite(t *testing.T, lines string) listed {
	n := newFakeNode()
	n.MustWrite(t, lines)
	l := listed{files: []*model.File{&n.Files[0]}, reader: reading.NewReader(n.Budget, model.QueryWork, n, queryAheadBytes)}
	l.selection.Span = model.AllTime()
	return l
}

func TestPointsAreChargedBeforeAWholeRowGroupIsCopied(t *testing.T) {
	t.Parallel()
	var lines strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&lines, "m f=%q %d\n", strings.Repeat("x", 1000), i)
	}
	l := listedWrite(t, lines.String())
	var copied int64
	_, err := collectPoints(t.Context(), l, func(bytes int64) error {
		copied += bytes
		return errNoRoom
	}, nil)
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
	var charged int64
	found, err := collectPoints(t.Context(), listedWrite(t, lines.String()), func(bytes int64) error {
		charged += bytes
		return nil
	}, nil)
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
