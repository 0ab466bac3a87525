package influx_test

import (
	"cmp"
	"maps"
	"slices"
)

// This file is a model of what the manual says a SELECT means. It uses nothing of the product or of InfluxDB, and
// computes each value from its definition, over all points. Times are in seconds.

// fact is a point of the table, or a row of a statement. A null value is absent.
type fact struct {
	site, turbine string
	at            int64
	values        map[string]float64
}

// question is a SELECT of the columns a and b, from the table or from a subquery.
type question struct {
	// functions has that of each column, or none for raw rows. If differences is set, each is within difference().
	functions   []string
	differences bool
	inner       *question
	// above, if not zero, is a value that a must exceed.
	above float64
	frame
	fill  string
	limit int
}

// frame is what a subquery takes over from the statement around it.
type frame struct {
	// The range holds from and not to.
	from, to          int64
	step              int64
	bySite, byTurbine bool
	descending        bool
}

var modelColumns = []string{"a", "b"}

const (
	modelSeeds = 12
	modelStart = 0
	modelEnd   = 1 << 30
)

// meaning returns the rows of each series, in the order of the answer.
func (q *question) meaning(table []fact, outer frame) (series [][]fact) {
	f := frame{
		from: max(q.from, outer.from), to: min(q.to, outer.to), step: cmp.Or(q.step, outer.step),
		bySite: q.bySite || outer.bySite, byTurbine: q.byTurbine || outer.byTurbine, descending: outer.descending,
	}
	switch { // A difference needs the step before its range, but no subquery reads outside of the range around it.
	case q.differences && f.descending:
		f.to = min(f.to+f.step, outer.to)
	case q.differences:
		f.from = max(f.from-f.step, outer.from)
	}
	groups := q.groups(table, f)
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		rows := groups[key]
		if q.functions != nil {
			rows = q.computed(rows, f)
		}
		if f.descending {
			slices.Reverse(rows)
		}
		if q.limit > 0 {
			rows = rows[:min(len(rows), q.limit)]
		}
		if len(rows) > 0 {
			series = append(series, rows)
		}
	}
	if f.descending {
		slices.Reverse(series)
	}
	return series
}

// groups returns what the statement reads, by series and in order of time.
func (q *question) groups(table []fact, f frame) map[string][]fact {
	given := slices.DeleteFunc(slices.Clone(table), func(p fact) bool { return p.at < f.from || p.at >= f.to })
	if q.inner != nil {
		inner := *q.inner
		if inner.fill == "null" {
			inner.fill = "none"
		}
		given = slices.Concat(inner.meaning(table, f)...)
		if f.descending {
			slices.Reverse(given)
		}
	}
	slices.SortStableFunc(given, func(a, b fact) int { return cmp.Compare(a.at, b.at) })
	groups := map[string][]fact{}
	for _, p := range given {
		if !f.bySite {
			p.site = ""
		}
		if !f.byTurbine {
			p.turbine = ""
		}
		if q.above == 0 || p.values["a"] > q.above {
			groups[p.site+p.turbine] = append(groups[p.site+p.turbine], p)
		}
	}
	return groups
}

// timed is a value of one column. It is null if value is nil.
type timed struct {
	at    int64
	value *float64
}

func (q *question) computed(given []fact, f frame) (rows []fact) {
	byTime := map[int64]map[string]float64{}
	for i, function := range q.functions {
		var values []timed
		for _, p := range given {
			if value, present := p.values[modelColumns[i]]; present {
				values = append(values, timed{p.at, &value})
			}
		}
		for _, v := range q.column(function, values, f) {
			if byTime[v.at] == nil {
				byTime[v.at] = map[string]float64{}
			}
			if v.value != nil {
				byTime[v.at][modelColumns[i]] = *v.value
			}
		}
	}
	for _, at := range slices.Sorted(maps.Keys(byTime)) {
		for _, name := range modelColumns[:len(q.functions)] {
			if q.fill == "0" {
				byTime[at][name] += 0
			}
		}
		rows = append(rows, fact{given[0].site, given[0].turbine, at, byTime[at]})
	}
	return rows
}

func (q *question) column(function string, values []timed, f frame) (column []timed) {
	if len(values) == 0 {
		return nil
	}
	first, step := f.from, f.to-f.from
	if f.step > 0 {
		first, step = f.from/f.step*f.step, f.step
	}
	for start := first; start < f.to; start += step {
		begins := start
		if start == first { // A subquery's first row may be timed before the range.
			begins = modelStart
		}
		own := slices.DeleteFunc(slices.Clone(values), func(v timed) bool { return v.at < begins || v.at >= start+step })
		row := timed{at: start}
		switch {
		case function == "integral":
			row.value = areaWithin(values, begins, start+step)
			if f.step == 0 && len(q.functions) == 1 {
				row.at = 0
			}
		case function == "count" && q.fill == "null":
			row.value = new(float64(len(own)))
		case len(own) > 0:
			picked := summaryOf(function, own)
			row.value = picked.value
			if f.step == 0 && len(q.functions) == 1 && picked.at >= 0 {
				row.at = picked.at
			}
		}
		if row.value != nil || q.fill != "none" && function != "integral" {
			column = append(column, row)
		}
	}
	column = filledIn(column, q.fill)
	if q.differences {
		return differencesOf(column, f.descending)
	}
	return column
}

// summaryOf returns a negative time unless the function picks a point.
func summaryOf(function string, values []timed) timed {
	byValue := func(a, b timed) int { return cmp.Compare(*a.value, *b.value) }
	rising, sum, count := slices.SortedFunc(slices.Values(values), byValue), 0.0, len(values)
	for _, v := range values {
		sum += *v.value
	}
	greatestAt := func(at int64) timed {
		return slices.MaxFunc(slices.DeleteFunc(slices.Clone(values), func(v timed) bool { return v.at != at }), byValue)
	}
	return map[string]timed{
		"count": {-1, new(float64(count))}, "sum": {-1, &sum}, "mean": {-1, new(sum / float64(count))},
		"median": {-1, new((*rising[(count-1)/2].value + *rising[count/2].value) / 2)},
		"spread": {-1, new(*rising[count-1].value - *rising[0].value)},
		"min":    slices.MinFunc(values, byValue), "max": slices.MaxFunc(values, byValue),
		"first": greatestAt(values[0].at), "last": greatestAt(values[count-1].at),
	}[function]
}

// areaWithin adds up the height of the line through the values in the middle of each second.
func areaWithin(values []timed, from, to int64) (area *float64) {
	if only := values[0].at; only == values[len(values)-1].at && only >= from && only < to {
		return new(0.0)
	}
	for i := 1; i < len(values); i++ {
		for second := max(from, values[i-1].at); second < min(to, values[i].at); second++ {
			area = cmp.Or(area, new(0.0))
			*area += onLine(values[i-1], values[i], float64(second)+0.5)
		}
	}
	return area
}

func onLine(a, b timed, at float64) float64 {
	return *a.value + (*b.value-*a.value)*(at-float64(a.at))/float64(b.at-a.at)
}

func withoutNulls(column []timed) []timed {
	return slices.DeleteFunc(slices.Clone(column), func(v timed) bool { return v.value == nil })
}

func filledIn(column []timed, fill string) []timed {
	filled := slices.Clone(column)
	for i, v := range column {
		before, after := withoutNulls(column[:i]), withoutNulls(column[i:])
		switch {
		case v.value != nil:
		case fill == "0":
			filled[i].value = new(0.0)
		case fill == "previous" && len(before) > 0:
			filled[i].value = before[len(before)-1].value
		case fill == "linear" && len(before) > 0 && len(after) > 0:
			filled[i].value = new(onLine(before[len(before)-1], after[0], float64(v.at)))
		}
	}
	return filled
}

func differencesOf(column []timed, descending bool) (differences []timed) {
	column = withoutNulls(column)
	if descending {
		slices.Reverse(column)
	}
	for i := 1; i < len(column); i++ {
		differences = append(differences, timed{column[i].at, new(*column[i].value - *column[i-1].value)})
	}
	return differences
}
