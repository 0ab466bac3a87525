package bench

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

// everyTurbine stands for all of a site's turbines.
const everyTurbine = -1

// fleetModel knows what a fleet has reported. Its history has one reading a minute from each turbine, which
// makes rollups of full size. From the feed's start on, the fleet reports at its full rate.
type fleetModel struct {
	feed turbines.Feed
	// ticks are in order of time: the minutes of the history, and then the seconds of the feed.
	ticks []tick
	last  atomic.Pointer[lastReports]
}

type tick struct {
	span  model.Span
	sites []siteTick
}

// siteTick has the sums of each field of a site. They are made when they are first needed.
type siteTick struct {
	once   sync.Once
	fields []fieldTick
}

type fieldTick struct {
	summary
	// running is made for the first range that cuts the tick, since thousands of those may follow.
	once    sync.Once
	running runningSums
}

// runningSums has a site's readings of a tick in order of time, each with the sum of those before it.
type runningSums struct{ times, sums []int64 }

// within returns a summary that has no bounds.
func (r runningSums) within(span model.Span) summary {
	from, _ := slices.BinarySearch(r.times, span.Min)
	to := max(from, sort.Search(len(r.times), func(i int) bool { return r.times[i] > span.Max }))
	return summary{count: int64(to - from), sum: r.sums[to] - r.sums[from]}
}

func (m *fleetModel) sumsOf(t tick, site int) []fieldTick {
	s := &t.sites[site]
	s.once.Do(func() {
		s.fields = make([]fieldTick, len(m.feed.Fields))
		for field := range s.fields {
			s.fields[field].summary = m.sumLines(t, field, site, everyTurbine, t.span)
		}
	})
	return s.fields
}

func (m *fleetModel) runningSumsOf(t tick, field, site int) runningSums {
	f := &m.sumsOf(t, site)[field]
	f.once.Do(func() {
		r := runningSums{sums: []int64{0}}
		for _, line := range slices.SortedFunc(m.lines(t, site, everyTurbine), func(a, b turbines.Line) int { return cmp.Compare(a.Time, b.Time) }) {
			r.times, r.sums = append(r.times, line.Time), append(r.sums, r.sums[len(r.times)]+m.feed.Hundredths(line, field))
		}
		f.running = r
	})
	return f.running
}

func (m *fleetModel) perSite() int { return m.feed.Turbines() / m.feed.Gateways }

// extend adds ticks of a width, from one instant until another.
func (m *fleetModel) extend(from, until time.Time, width time.Duration) {
	for ; from.Before(until); from = from.Add(width) {
		m.ticks = append(m.ticks, tick{spanAround(from.UnixNano(), width), make([]siteTick, m.feed.Gateways)})
	}
}

// lines yields the readings of a site, or of one of its turbines, in a tick. Those of a series are in order.
func (m *fleetModel) lines(t tick, site, only int) iter.Seq[turbines.Line] {
	from, to := site*m.perSite(), (site+1)*m.perSite()
	if only != everyTurbine {
		from, to = only, only+1
	}
	return func(yield func(turbines.Line) bool) {
		if t.span.Max-t.span.Min >= int64(time.Second) {
			for n := from * m.feed.Sensors; n < to*m.feed.Sensors; n++ {
				turbine := n / m.feed.Sensors
				if !yield(turbines.Line{Turbine: turbine, Sensor: n % m.feed.Sensors, Time: t.span.Min + int64(scatter(turbine)%time.Minute)}) {
					return
				}
			}
			return
		}
		own := int((t.span.Min - m.feed.Start) / int64(time.Second))
		for second := max(own-1, 0); second <= own; second++ {
			for line := range m.feed.LinesOf(turbines.Post{Gateway: site, Second: second}, from, to) {
				if t.span.Holds(line.Time) && !yield(line) {
					return
				}
			}
		}
	}
}

// stride is prime, so its multiples take every remainder once before they repeat one.
const stride = 7919

func scatter(n int) time.Duration { return time.Duration(n*stride) * time.Millisecond }

func (m *fleetModel) sumLines(t tick, field, site, turbine int, within model.Span) (s summary) {
	for line := range m.lines(t, site, turbine) {
		if within.Holds(line.Time) {
			s.add(summaryOf(m.feed.Hundredths(line, field)))
		}
	}
	return s
}

func (m *fleetModel) ticksIn(span model.Span) []tick {
	ticks := m.ticks[sort.Search(len(m.ticks), func(i int) bool { return m.ticks[i].span.Max >= span.Min }):]
	return ticks[:sort.Search(len(ticks), func(i int) bool { return ticks[i].span.Min > span.Max })]
}

// sum returns a field of a site, or of one of its turbines. A site's has bounds only if the span cuts no tick.
func (m *fleetModel) sum(field, site, turbine int, span model.Span) (s summary) {
	for _, t := range m.ticksIn(span) {
		switch {
		case turbine != everyTurbine:
			s.add(m.sumLines(t, field, site, turbine, span))
		case span.Covers(t.span):
			s.add(m.sumsOf(t, site)[field].summary)
		default:
			s.add(m.runningSumsOf(t, field, site).within(span))
		}
	}
	return s
}

// lastTimes returns when each turbine last reported, up to an instant.
func (m *fleetModel) lastTimes(until int64) []int64 {
	last := m.last.Load()
	if last == nil || last.until != until {
		last = &lastReports{until, m.findLastTimes(until)}
		m.last.Store(last)
	}
	return slices.Clone(last.times)
}

// lastReports is a result of lastTimes. Most queries of one second need the same.
type lastReports struct {
	until int64
	times []int64
}

func (m *fleetModel) findLastTimes(until int64) []int64 {
	const mostSilentTicks = 3
	times, ticks := make([]int64, m.feed.Turbines()), m.ticksIn(model.Span{Max: until})
	for _, t := range ticks[max(len(ticks)-mostSilentTicks, 0):] {
		for site := range t.sites {
			for line := range m.lines(t, site, everyTurbine) {
				if line.Time <= until {
					times[line.Turbine] = line.Time
				}
			}
		}
	}
	return times
}
