package points

import (
	"fmt"
	"math"
	"time"
)

const (
	// maxSummaries bounds the memory of a Rollup.
	maxSummaries = 1 << 23
	// maxSpread is how many rows a field's slice may grow by for each of its cells.
	maxSpread = 4
)

// WindowStart returns the start of the window, aligned to the Unix epoch, that holds the time.
func WindowStart(at int64, window time.Duration) int64 {
	into := at % int64(window)
	if into < 0 {
		into += int64(window)
	}
	if at < math.MinInt64+into {
		return math.MinInt64
	}
	return at - into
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
func (r *Rollup) Add(frame *Frame) error {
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
		if r.held += s.len(); r.held > maxSummaries {
			return fmt.Errorf("the rollup has over %d summaries, each of one field of one series in one window", maxSummaries)
		}
	}
	return nil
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

// Finish returns the summaries, timed at the start of their windows. It ends the rollup's use.
func (r *Rollup) Finish() *Frame {
	for name, s := range r.fields {
		field := r.result.Field(name)
		for row := range s.dense {
			s.dense[row].store(field, uint32(row))
		}
		for row, summary := range s.sparse {
			summary.store(field, row)
		}
	}
	return &r.result
}
