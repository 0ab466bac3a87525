package health

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/server/intake"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
)

const (
	// clockSlack is how far a point may be ahead of the cluster's time, and count as its table's newest. One from a
	// clock that is years ahead would otherwise hide the table's silence for as long.
	clockSlack = time.Minute
	// A scale rests for scaleRest times as long as a slow weighing took, and so takes a fiftieth of a core.
	scaleRest    = 50
	slowWeighing = 100 * time.Millisecond
	// scalePatience is how long a scrape waits for a weighing, before it makes do with the last.
	scalePatience = 2 * time.Second
)

// sizes holds the largest tables, and the largest of those that take points.
type sizes struct {
	largest, raw []catalog.Size
	otherBytes   uint64
}

func sizesOf(view *state.View) (s sizes) {
	emptied := view.BeingEmptied()
	all := slices.Collect(view.Catalog().Sizes(view.Clock().Wall+int64(clockSlack), func(table string) uint64 { return emptied[table].GetIndex() }))
	slices.SortFunc(all, func(a, b catalog.Size) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Table, b.Table))
	})
	for _, size := range all {
		if len(s.largest) < intake.MaxTables {
			s.largest = append(s.largest, size)
		} else {
			s.otherBytes += size.Bytes
		}
		if len(s.raw) < intake.MaxTables && size.Newest != catalog.NoTime && view.Jobs().Table(size.Table).Rollup == nil {
			s.raw = append(s.raw, size)
		}
	}
	return s
}

// scale reads the whole catalog when someone looks, which takes seconds if that is very large.
type scale struct {
	mu   sync.Mutex
	last sizes
	// done is closed when the weighing that is under way has ended. It is nil if there is none.
	done      chan struct{}
	restUntil time.Time
}

func (s *scale) weigh(view *state.View) sizes {
	if done := s.begin(view); done != nil {
		select {
		case <-done:
		case <-time.After(scalePatience):
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last
}

// begin returns nil while the scale rests.
func (s *scale) begin(view *state.View) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if began := time.Now(); s.done == nil && began.After(s.restUntil) {
		s.done = make(chan struct{})
		go func() { s.end(sizesOf(view), began, view.Catalog().Len()) }()
	}
	return s.done
}

// end takes no rest after a few files, since then it was the machine that was slow.
func (s *scale) end(weighed sizes, began time.Time, files int) {
	const fewFiles = 100_000
	s.mu.Lock()
	defer s.mu.Unlock()
	if took := time.Since(began); took > slowWeighing && files > fewFiles {
		s.restUntil = time.Now().Add(scaleRest * took)
	}
	close(s.done)
	s.last, s.done = weighed, nil
}

func (e exporter) sizes(s sizes) {
	const help = "The bytes of the files of each of the largest tables. The others are summed under no name."
	e.gauge("table_bytes", help, float64(s.otherBytes), "table", "")
	for _, size := range s.largest {
		e.gauge("table_bytes", help, float64(size.Bytes), "table", size.Table)
	}
	for _, size := range s.raw {
		e.gauge("newest_point_timestamp_seconds", "The time of a table's newest point, of those that are not ahead of the clock.",
			float64(size.Newest)/float64(time.Second), "table", size.Table)
	}
}
