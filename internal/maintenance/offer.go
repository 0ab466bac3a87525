package maintenance

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// period is an hour, a day or a month of one shard. A file belongs to those in which it begins.
type period struct {
	table, shard string
	span         model.Span
}

func (p period) wide() bool { return p.span.Max-p.span.Min >= int64(time.Hour) }

// offers is what can be merged in a part of a period.
type offers struct {
	// Each of sets holds files that may be merged with each other, in order of time.
	sets [][]model.File
	// files counts those of the part, and obstructed is set if another job, or a delete that is not final, is in the way of one.
	files      int
	obstructed bool
	stripeTag  string
	// The part begins after from. If the period has more files, they come after last.
	from, last catalog.Cursor
	more       bool
}

// partsOf yields a period's offers after a cursor, in parts of up to model.MaxOffered files. The choice of a merge
// reads all that is offered, so a whole backlog would cost its square. A wide period can wait until it fits one part.
func partsOf(view *state.View, p period, from catalog.Cursor, owns func(model.File) bool) iter.Seq[offers] {
	return func(yield func(offers) bool) {
		for {
			o := offersOf(view, p, from, owns)
			if o.more && p.wide() || !yield(o) || !o.more {
				return
			}
			from = o.last
		}
	}
}

func offersOf(view *state.View, p period, from catalog.Cursor, owns func(model.File) bool) (o offers) {
	obstacles := slices.DeleteFunc(view.Jobs().Obstacles(jobs.Compaction, p.table, view.Position().Term, clockOf(view)), func(job *logpb.Job) bool {
		return job.Shard != p.shard
	})
	free := func(a, b *model.File) bool {
		hit := slices.ContainsFunc(obstacles, func(job *logpb.Job) bool {
			return spans.Of(job).Overlaps(spans.Hull(a.Span, b.Span)) && spans.StripingOf(job).Overlaps(a.Striping.Union(b.Striping))
		})
		o.obstructed = o.obstructed || hit
		return !hit
	}
	o.from, o.stripeTag = from, view.Jobs().Table(p.table).StripeTag
	windows, sets := openWindowsOf(view, p.table), map[[2]int64][]int{}
	var generations []tables.Generation // of each set
	for file := range view.ForPlanning().FilesAfter(model.Selection{Table: p.table, Shard: &p.shard, Span: p.span}, from) {
		if file.Span.Min < p.span.Min || !owns(file) || model.IsKept(file.Key) { // To merge a kept original would only copy it.
			continue
		}
		if o.more = o.files == model.MaxOffered; o.more {
			break
		}
		o.files++
		o.last = catalog.CursorAt(file)
		if o.stripeTag = cmp.Or(o.stripeTag, file.Striping.Tag); !free(&file, &file) {
			continue
		}
		// A merge may not reach across an obstacle, or out of a window that the leader is still summing.
		place := [2]int64{windows.start(file.Span.Min), windows.start(file.Span.Max)}
		generation := view.Jobs().Table(p.table).Generation(&file)
		i := slices.IndexFunc(sets[place], func(set int) bool {
			_, alike := generations[set].Join(generation)
			o.obstructed = o.obstructed || !alike
			return alike && free(&o.sets[set][0], &file)
		})
		if i < 0 {
			i, sets[place], o.sets = len(sets[place]), append(sets[place], len(o.sets)), append(o.sets, nil)
			generations = append(generations, generation)
		}
		set := sets[place][i]
		o.sets[set] = append(o.sets[set], file)
		generations[set], _ = generations[set].Join(generation)
	}
	return o
}

func (o *offers) remove(files []model.File) {
	gone := make(map[model.ID]bool, len(files))
	for i := range files {
		gone[files[i].ID] = true
	}
	for i := range o.sets {
		o.sets[i] = slices.DeleteFunc(o.sets[i], func(f model.File) bool { return gone[f.ID] })
	}
	o.sets = slices.DeleteFunc(o.sets, func(set []model.File) bool { return len(set) == 0 })
}

const (
	// landingTime is allowed for a window to land once it is due.
	landingTime = 5 * time.Second
	// longestWait bounds how long a rollup's delay keeps the files of its windows apart.
	longestWait = 10 * time.Minute
)

// openWindows are those of a table's rollups that have yet to land: for each, the width and the first time.
type openWindows [][2]int64

func openWindowsOf(view *state.View, table string) (open openWindows) {
	for r := range view.Jobs().RollupsOf(table) {
		if r.Active() {
			landed := view.Clock().Wall - min(r.Delay, int64(longestWait)) - int64(landingTime)
			open = append(open, [2]int64{r.Window, spans.Window(landed, r.Window).Min})
		}
	}
	return open
}

// start is the same for two instants unless the edge of an open window lies between them.
func (o openWindows) start(instant int64) int64 {
	start := int64(math.MinInt64)
	for _, rollup := range o {
		if width, first := rollup[0], rollup[1]; instant >= first {
			start = max(start, spans.Window(instant, width).Min)
		}
	}
	return start
}
