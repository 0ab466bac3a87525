package points

import (
	"fmt"
	"math"
	"time"
)

// maxSummaries bounds the memory of a Rollup: its series times its windows times its fields.
const maxSummaries = 1 << 23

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
	window    time.Duration
	result    Frame
	rowOf     map[Row]uint32
	summaries map[string][]Summary // by field, then by row of the result
}

// NewRollup returns an empty rollup.
func NewRollup(window time.Duration) *Rollup {
	return &Rollup{window: window, rowOf: map[Row]uint32{}, summaries: map[string][]Summary{}}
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
		summaries := r.summaries[name]
		r.summaries[name] = summaries
		if len(r.rowOf)*len(r.summaries) > maxSummaries {
			return fmt.Errorf("the rollup has over %d series times windows times fields", maxSummaries)
		}
		summaries = append(summaries, make([]Summary, len(r.rowOf)-len(summaries))...)
		for _, cell := range field.Cells {
			summaries[rows[cell.Row]].Add(cell)
		}
		r.summaries[name] = summaries
	}
	return nil
}

// Finish returns the summaries, timed at the start of their windows. It ends the rollup's use.
func (r *Rollup) Finish() *Frame {
	for name, summaries := range r.summaries {
		field := r.result.Field(name)
		for row := range summaries {
			summaries[row].store(field, uint32(row))
		}
	}
	return &r.result
}
