package points

import (
	"iter"
	"math"
	"time"
	"unsafe"
)

// maxSpread is how many rows a field's slice may grow by for each of its cells.
const maxSpread = 4

// WindowStart returns the start of the window, aligned to the Unix epoch, that holds the time.
func WindowStart(at int64, window time.Duration) int64 {
	into := intoWindow(at, window)
	return max(at, math.MinInt64+into) - into
}

// WindowEnd returns the last instant of that window.
func WindowEnd(at int64, window time.Duration) int64 {
	left := int64(window) - 1 - intoWindow(at, window)
	return min(at, math.MaxInt64-left) + left
}

func intoWindow(at int64, window time.Duration) int64 {
	into := at % int64(window)
	if into < 0 {
		into += int64(window)
	}
	return into
}

// Rollup keeps a summary of each field of each series in each window.
type Rollup struct {
	window time.Duration
	result Frame
	rowOf  map[Row]uint32
	fields map[string]*summaries
	held   int // summaries, in all fields
}

// summaries holds one field's, by row of the result. A field that few rows have keeps them in a map.
// Otherwise one line of 1,000 fresh fields would cost 1,000 summaries for every series of the table.
type summaries struct {
	dense  []Summary
	sparse map[uint32]*Summary // the rows beyond dense
}

// NewRollup returns an empty rollup.
func NewRollup(window time.Duration) *Rollup {
	return &Rollup{window: window, rowOf: map[Row]uint32{}, fields: map[string]*summaries{}}
}

// Add takes in every cell of the frame.
func (r *Rollup) Add(frame *Frame) {
	rows := make([]uint32, len(frame.Rows))
	for i, row := range frame.Rows {
		row = Row{Series: row.Series, Time: WindowStart(row.Time, r.window)}
		number, ok := r.rowOf[row]
		if !ok {
			number = r.result.AddRow(row)
			r.rowOf[row] = number
		}
		rows[i] = number
	}
	for name, field := range frame.Fields {
		s := r.fields[name]
		if s == nil {
			s = new(summaries)
			r.fields[name] = s
		}
		r.held -= s.len()
		s.add(field.Cells, rows, len(r.rowOf))
		r.held += s.len()
	}
}

// Rows returns the number of pairs of a series and a window.
func (r *Rollup) Rows() int { return len(r.result.Rows) }

// Size estimates the rollup's memory in bytes.
func (r *Rollup) Size() int {
	const mapEntrySize = 64
	return r.result.Size() + r.Rows()*mapEntrySize + r.held*int(unsafe.Sizeof(Summary{}))
}

func (s *summaries) len() int { return len(s.dense) + len(s.sparse) }

// add takes in cells whose rows map to so many rows of the result.
func (s *summaries) add(cells []Cell, rows []uint32, resultRows int) {
	if growth := resultRows - len(s.dense); growth <= maxSpread*(len(cells)+len(s.sparse)) {
		s.dense = append(s.dense, make([]Summary, growth)...)
		for row, summary := range s.sparse {
			s.dense[row] = *summary
		}
		s.sparse = nil
	}
	for _, cell := range cells {
		if row := rows[cell.Row]; int(row) < len(s.dense) {
			s.dense[row].Add(cell)
		} else {
			s.beyond(row).Add(cell)
		}
	}
}

func (s *summaries) beyond(row uint32) *Summary {
	if s.sparse == nil {
		s.sparse = map[uint32]*Summary{}
	}
	if s.sparse[row] == nil {
		s.sparse[row] = new(Summary)
	}
	return s.sparse[row]
}

// Frames yields the summaries, timed at the start of their windows, in frames of about so many bytes.
// A frame is valid until the next. Exact frames may have kinds that earlier releases cannot read.
func (r *Rollup) Frames(bytes int, exact bool) iter.Seq[*Frame] {
	return func(yield func(*Frame) bool) {
		step := max(1, r.Rows()/(1+r.Size()/bytes))
		var frame Frame
		defer frame.Reset()
		for first := 0; first < r.Rows(); first += step {
			frame.Reset()
			r.fill(&frame, uint32(first), uint32(min(first+step, r.Rows())), exact)
			if !yield(&frame) {
				return
			}
		}
	}
}

// fill gives an empty frame the rows from first up to end.
func (r *Rollup) fill(frame *Frame, first, end uint32, exact bool) {
	for _, row := range r.result.Rows[first:end] {
		frame.AddRow(row)
	}
	for name, s := range r.fields {
		field := frame.Field(name)
		for row := first; row < min(end, uint32(len(s.dense))); row++ {
			s.dense[row].store(field, row-first, exact)
		}
		for row, summary := range s.sparse {
			if first <= row && row < end {
				summary.store(field, row-first, exact)
			}
		}
	}
}
