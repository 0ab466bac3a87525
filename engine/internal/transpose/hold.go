// Package transpose turns rows that come in order of time into rows in order of series, with no sort.
//
// Each value of a table's stripe tag is taken for a device. A row group keeps a device's rows together, and they mostly have the same
// series as in the last group, with one time and one version. So only the numbers are held as they are, at 8 bytes a point,
// where a pile takes 60 a row. Each device's rows are then put in place by counting, within the processor's cache.
package transpose

import (
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
)

// MaxTags is the most that Rows takes. Each has a vector in every batch, which sparse tags would not repay.
const MaxTags = 16

// LeastPointBytes is what Rows takes for each point of usual rows.
const LeastPointBytes = 10

// A stretch costs about as much as sorting leastMeanCells does. That is judged once there are judgedStretches.
const leastMeanCells, judgedStretches = 16, 512

// What each part takes besides its vectors. A list of stretches grows by doubling.
const stretchBytes, deviceBytes, groupBytes = 2 * 96, 64, 64

// Rows holds raw points that are numbers.
type Rows struct {
	names *names
	// devices is by the number of the stripe tag's value.
	devices []device
	fields  []field
	// fieldNumbers leads to positions in fields.
	fieldNumbers map[fieldName]int

	// It has decoded so many rows and cells, some of which may be hidden.
	bytes, stretches, rows, cells int
	// series is scratch.
	series []seriesRun
}

type fieldName struct {
	name string
	kind points.Kind
}

type field struct {
	fieldName
	// sparse is set unless every row has a cell of it.
	sparse bool
}

type device struct {
	// stretches are in order of arrival.
	stretches []stretch
	rows      int
}

// stretch is adjoining rows of one device in one row group.
type stretch struct {
	of *group
	points.Run
	// series is shared with the device's last stretch, if that has the same.
	series []seriesRun
	// Each of times and versions repeats until the rows end.
	times    []int64
	versions []uint64
}

// seriesRun is so many rows of one of a device's series, in rising order of time.
type seriesRun struct{ member, rows uint32 }

// group holds the cells of a row group, by the number of their field.
type group struct{ columns []points.Column }

// New returns empty Rows that may have some tags, which are in order of name.
func New(tags []string, stripeTag string) *Rows {
	return &Rows{names: newNames(tags, stripeTag), fieldNumbers: map[fieldName]int{}}
}

// Size estimates its memory in bytes.
func (r *Rows) Size() int { return r.bytes + r.names.bytes + deviceBytes*len(r.devices) }

// CellsPerRow returns their mean number.
func (r *Rows) CellsPerRow() float64 { return float64(r.cells) / float64(max(r.rows, 1)) }

// Add holds the runs of a row group. Rows that carry no version are given one. It reports false if the rows, with those so far,
// are better sorted, and the Rows are then of no use.
func (r *Rows) Add(g *reading.Decoded, version uint64) bool {
	if g.Whole() || !r.suits(g) {
		return false
	}
	r.names.begin(g.Tags)
	r.rows += len(g.Times)
	held := r.holdCells(g)
	for runs := g.Runs; len(runs) > 0; {
		count := r.names.sameDevice(runs)
		r.addStretch(g, held, runs[:count], version)
		runs = runs[count:]
	}
	return true
}

// suits reports whether the stretches are long enough with those of a row group, which has one for each device at least.
func (r *Rows) suits(g *reading.Decoded) bool {
	devices, _ := g.Tag(r.names.lead.name)
	stretches, cells := r.stretches+len(devices.Values), r.cells
	for _, c := range g.Columns {
		cells += len(c.Bits)
	}
	return stretches < judgedStretches || cells >= leastMeanCells*stretches
}

// holdCells copies those of hidden rows too, which is cheaper than to pick.
func (r *Rows) holdCells(g *reading.Decoded) *group {
	for _, c := range g.Columns {
		name := fieldName{c.Field, c.Kind}
		if _, known := r.fieldNumbers[name]; !known {
			r.fieldNumbers[name] = len(r.fields)
			r.fields = append(r.fields, field{name, r.stretches > 0})
		}
	}
	held := &group{make([]points.Column, len(r.fields))}
	for _, c := range g.Columns {
		own := &held.columns[r.fieldNumbers[fieldName{c.Field, c.Kind}]]
		if own.Bits = slices.Clone(c.Bits); len(c.Bits) < len(g.Times) {
			own.Rows = slices.Clone(c.Rows)
		}
		r.cells += len(c.Bits)
		r.bytes += 8*len(own.Bits) + 4*len(own.Rows)
	}
	for i := range r.fields {
		r.fields[i].sparse = r.fields[i].sparse || len(held.columns[i].Bits) < len(g.Times)
	}
	r.bytes += groupBytes + 2*groupBytes*len(held.columns)
	return held
}

func (r *Rows) addStretch(g *reading.Decoded, held *group, runs []reading.Run, version uint64) {
	number := r.names.device(runs[0].From)
	for int(number) >= len(r.devices) {
		r.devices = append(r.devices, device{})
	}
	d := &r.devices[number]
	s := stretch{of: held, Run: points.Run{From: runs[0].From, To: runs[len(runs)-1].To}}

	r.series = r.names.appendSeries(r.series[:0], runs)
	if last := len(d.stretches) - 1; last >= 0 && slices.Equal(d.stretches[last].series, r.series) {
		s.series = d.stretches[last].series
	} else {
		s.series = slices.Clone(r.series)
		r.bytes += 8 * len(s.series)
	}

	period := int(r.series[0].rows)
	s.times, s.versions = shortest(g.Times[s.From:s.To], period), []uint64{version}
	if len(g.Versions) > 0 {
		s.versions = shortest(g.Versions[s.From:s.To], period)
	}
	d.stretches, d.rows = append(d.stretches, s), d.rows+int(s.To-s.From)
	r.stretches++
	r.bytes += stretchBytes + 8*(len(s.times)+len(s.versions))
}

// shortest copies the first word if all are equal, the first few if they repeat with a period, and otherwise all.
func shortest[T comparable](words []T, period int) []T {
	for _, length := range [...]int{1, period} {
		if slices.Equal(words[length:], words[:len(words)-length]) {
			return slices.Clone(words[:length])
		}
	}
	return slices.Clone(words)
}
