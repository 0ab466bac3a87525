package influx

import (
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// Some rows depend on earlier parts: on how many rows those had, or on their last values. Each series carries that
// from one part to the next. A row that also depends on a later value waits for the part that has it. So there
// must be only one function, since the columns of a row come together.

// carriesOver reports whether a plan is divisible only with what its series carry.
func (p *plan) carriesOver() bool { return p.rows != (page{}) || !p.hasRowsOfTheirOwnTime() }

// canCarry reports whether that is enough for its rows to be those of a read in one piece.
func (p *plan) canCarry(ascending bool) bool {
	switch {
	case p.mayMix(p.names): // The type of such a column goes by all of its rows.
		return false
	case p.hasRowsOfTheirOwnTime():
		return true
	case p.step.Every == 0 || len(p.calls) == 0 || len(p.refs) > 0 || p.hasShape(comparing, accumulating, forecasting, listing):
		return false
	case p.hasShape(integrating):
		return len(p.calls) == 1 && p.calls[0].Name == "integral"
	case p.fill == influxql.LinearFill: // Between two integers it rounds, unless the field has a float anywhere.
		kinds := p.names[p.inputs[0][0].field.Val]
		return len(p.calls) == 1 && kinds == kindsOf(widest(kinds))
	}
	return len(p.calls) == 1 || ascending
}

// awaitsLaterParts reports whether a plan that can carry gives a row only once it has the next value.
func (p *plan) awaitsLaterParts() bool { return len(p.calls) == 1 && !p.hasRowsOfTheirOwnTime() }

// carry holds what the series have brought along in one pass over the parts. Its methods do nothing for nil.
type carry struct {
	whole    *plan
	grouping *query.Aggregation
	held     model.Reservation
	bytes    int64
	series   map[seriesKey]*carried
	// ends is set for the last part.
	ends bool
}

// carried is that of one series.
type carried struct {
	// read is the position of one of its reads, and passed counts its rows.
	read, passed int
	fills        map[*influxql.Call]fillState
	area         areaState
}

// newCarry returns nil for a plan that needs none.
func newCarry(whole *plan, held model.Reservation) *carry {
	if !whole.carriesOver() {
		return nil
	}
	return &carry{whole: whole, grouping: groupingOf(whole), held: held, series: map[seriesKey]*carried{}}
}

// of returns that of the series to which a member of a part belongs.
func (c *carry) of(m *member) *carried {
	if c == nil {
		return nil
	}
	key := keyOfSeries(c.grouping, m)
	if c.series[key] == nil {
		c.series[key] = &carried{read: m.read.place, fills: map[*influxql.Call]fillState{}}
		c.bytes += int64(seriesBytes + len(key.tags) + len(c.whole.calls)*heldPointBytes)
	}
	return c.series[key]
}

// settle takes the memory of the series that the last part has added. That part had more for each, and might have left none.
func (c *carry) settle() error {
	if c != nil && !c.held.Grow(c.bytes-c.held.Bytes()) {
		return errNoMemory
	}
	return nil
}

// begin is told of each part before its rows are computed. The last one ends every series, also those that it has not found.
func (c *carry) begin(part *plan, ascending bool) {
	if c == nil {
		return
	}
	c.ends = ascending && part.own.span.Max == c.whole.own.span.Max || !ascending && part.own.span.Min == c.whole.own.span.Min
	if c.ends && c.whole.awaitsLaterParts() {
		addSilent(part, c.grouping, c.series, func(one *carried) int { return one.read })
	}
}

// resumes reports whether the function in hand goes on from the part before, in the span of the whole plan.
func (c *carry) resumes() bool { return c != nil && c.whole.awaitsLaterParts() }

// goesOn reports whether a later part goes on with it.
func (c *carry) goesOn() bool { return c.resumes() && !c.ends }

// isFull reports whether the plan can have only one series, and that has all rows of its page.
func (c *carry) isFull() bool {
	if c == nil || len(c.whole.tags) > 0 || len(c.whole.sources) > 1 {
		return false
	}
	for _, one := range c.series {
		return c.whole.rows.isFull(one.passed)
	}
	return false
}
