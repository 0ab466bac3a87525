package influx

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// The evaluator cuts and fills steps rightly only if they have no offset, and the clocks change well inside one of them.
// Otherwise its steps overlap, and a point may count in a row that does not cover it. So it never sees a real time zone
// together with a step. It gets a stand-in with the same steps, which includes their offset, and whose clocks change in
// the very middle of each step that is longer or shorter than the rest.
//
// An offset also hides from the evaluator that a range has no start, so that it would fill steps from the year 1677.
// A stand-in takes the offset away there too.

// zoneScope is what a statement passes on to its subqueries.
type zoneScope struct {
	now       time.Time
	ascending bool
	// span covers all that is read and filled, and margin is how many steps a function may reach beyond its time range.
	span   model.Span
	margin int64
	// step has the offset that the statement gave. If moved is set, the evaluator is left only its fraction of a second.
	step  query.Step
	moved bool
}

// replaceZones gives a stand-in to a statement and to each of its subqueries that needs one.
func (scope zoneScope) replaceZones(statement *influxql.SelectStatement) error {
	valuer := &influxql.NowValuer{Now: scope.now, Location: statement.Location}
	others, within, err := influxql.ConditionExpr(statement.Condition, valuer)
	if err != nil {
		return err
	}
	scope.span = model.Span{Min: max(scope.span.Min, within.MinTimeNano()), Max: min(scope.span.Max, within.MaxTimeNano())}
	if err := scope.takeStep(statement, valuer); err != nil {
		return err
	}
	if scope.step.Every > 0 {
		if scope.span.Min == influxql.MinTime && scope.needsStart(statement) {
			return errors.New("with these steps the time range needs a start, as in WHERE time > now() - 7d")
		}
		if scope.span.Max == influxql.MaxTime {
			scope.span.Max = scope.now.UnixNano()
		}
		reach := int64(min(float64(scope.margin)*float64(scope.step.Every), float64(maxStep)))
		scope.span = model.Span{Min: max(scope.span.Min, influxql.MinTime+reach) - reach, Max: min(scope.span.Max, influxql.MaxTime-1-reach) + reach}
	}
	if scope.step.Every > 0 && (statement.Location != nil || scope.moved) {
		scope.step.Location = cmp.Or(statement.Location, time.UTC)
		statement.Condition = withRange(others, within) // Its dates are of the real zone.
		if statement.Location, err = standInZone(scope.step, scope.span); err != nil {
			return err
		}
	}
	for _, source := range statement.Sources {
		if inner, ok := source.(*influxql.SubQuery); ok {
			err = cmp.Or(err, scope.replaceZones(inner.Statement))
		}
	}
	return err
}

// takeStep notes a statement's own step, if it has one. If that needs a stand-in, it takes the whole seconds out of its offset.
func (scope *zoneScope) takeStep(statement *influxql.SelectStatement, valuer influxql.Valuer) (err error) {
	i := slices.IndexFunc(statement.Dimensions, func(d *influxql.Dimension) bool {
		call, ok := influxql.Reduce(d.Expr, valuer).(*influxql.Call)
		return ok && call.Name == "time"
	})
	if i < 0 {
		return nil
	}
	call := influxql.Reduce(statement.Dimensions[i].Expr, valuer).(*influxql.Call)
	statement.Dimensions[i].Expr = call
	if scope.step.Every, err = statement.GroupByInterval(); err != nil || scope.step.Every <= 0 {
		return err
	} else if scope.step.Every > maxStep {
		return fmt.Errorf("the step is over %d weeks", maxStep/week)
	}
	scope.step.Offset, err = statement.GroupByOffset()
	if scope.moved = statement.Location != nil || scope.step.Offset != 0 && scope.span.Min == influxql.MinTime; scope.moved {
		call.Args = []influxql.Expr{call.Args[0], &influxql.DurationLiteral{Val: scope.step.Offset % time.Second}}
	}
	return err
}

// reachingBack matches the functions for which the evaluator moves the start of the range back by some steps.
var reachingBack = regexp.MustCompile(`derivative$|difference$|moving_average$|^(elapsed|relative_strength_index|kaufmans_efficiency_ratio|chande_momentum_oscillator)$`)

// needsStart reports whether the evaluator would answer wrongly for steps with no start. No stand-in can take a fraction of a
// second. Reaching back from the earliest instant overflows, which drops a subquery's own start and fills steps from that instant on.
// The latter does no harm with nulls, since those functions skip them.
func (scope zoneScope) needsStart(statement *influxql.SelectStatement) bool {
	var reachesBack, counts bool
	influxql.WalkFunc(statement.Fields, func(n influxql.Node) {
		if call, ok := n.(*influxql.Call); ok {
			reachesBack, counts = reachesBack || scope.ascending && reachingBack.MatchString(call.Name), counts || call.Name == "count"
		}
	})
	nested := slices.ContainsFunc(statement.Sources, func(s influxql.Source) bool { _, ok := s.(*influxql.SubQuery); return ok })
	fillsWrongly := scope.step.Offset%time.Second != 0 || reachesBack && (counts || statement.Fill != influxql.NullFill)
	return reachesBack && nested || fillsWrongly && !statement.IsRawQuery && statement.Fill != influxql.NoFill
}

// withRange adds a time range to a condition, which may be nil.
func withRange(condition influxql.Expr, within influxql.TimeRange) influxql.Expr {
	add := func(op influxql.Token, bound time.Time) {
		test := &influxql.BinaryExpr{Op: op, LHS: &influxql.VarRef{Val: "time"}, RHS: &influxql.IntegerLiteral{Val: bound.UnixNano()}}
		switch {
		case bound.IsZero():
		case condition == nil:
			condition = test
		default:
			condition = &influxql.BinaryExpr{Op: influxql.AND, LHS: &influxql.ParenExpr{Expr: condition}, RHS: test}
		}
	}
	add(influxql.GTE, within.Min)
	add(influxql.LTE, within.Max)
	return condition
}

// standInZone returns a zone in which the same steps need no offset of a second or more. It holds within a span.
func standInZone(step query.Step, span model.Span) (*time.Location, error) {
	first := time.Unix(0, step.Of(span.Min).Min).In(step.Location)
	_, seconds := first.Zone()
	ahead := time.Duration(seconds)*time.Second - step.Offset.Truncate(time.Second)
	zone := zoneTable{offsets: []time.Duration{ahead}}
	for _, uneven := range unevenSteps(step, model.Span{Min: first.UnixNano(), Max: span.Max}) {
		start, length := time.Unix(0, uneven.Min), time.Duration(uneven.Max-uneven.Min+1)
		extra := length - step.Every
		// A zone counts in whole seconds, and the change must stay clear of where either clock would put the step's edges.
		if extra%time.Second != 0 || step.Every-extra.Abs() < 2*time.Second {
			return nil, fmt.Errorf("steps of %v cannot follow the change of clocks near %s: use a step that divides an hour, or split the time range",
				step.Every, start.In(step.Location).Format(time.RFC3339))
		}
		ahead -= extra
		zone.change(start.Add(length/2).Round(time.Second), ahead)
		// Short steps are only ever cut, and a zone has room for few offsets. A change by whole steps moves no edge.
		if step.Every < time.Hour && step.Every%time.Second == 0 {
			ahead %= step.Every
			zone.change(start.Add(4*step.Every), ahead)
		}
	}
	return zone.load(fmt.Sprint(step.Location, " ", step.Every, " ", step.Offset))
}

// unevenSteps returns, in order, those that the changes of the clocks within a span make longer or shorter.
func unevenSteps(step query.Step, span model.Span) (uneven []model.Span) {
	for change := range step.Changes(span) {
		changing := step.Of(change - 1)
		for _, s := range []model.Span{changing, step.Of(min(changing.Max, math.MaxInt64-1) + 1)} {
			if s.Max < math.MaxInt64 && s.Max-s.Min+1 != int64(step.Every) && (uneven == nil || s.Min > uneven[len(uneven)-1].Min) {
				uneven = append(uneven, s)
			}
		}
	}
	return uneven
}

// zoneTable makes a time.Location, which Go takes only in the form of RFC 8536. It begins with the first offset.
type zoneTable struct {
	offsets []time.Duration
	// Each change has a time in Unix seconds, and the index of its offset.
	times   []int64
	indexes []byte
}

func (z *zoneTable) change(at time.Time, ahead time.Duration) {
	if !slices.Contains(z.offsets, ahead) {
		z.offsets = append(z.offsets, ahead)
	}
	z.times, z.indexes = append(z.times, at.Unix()), append(z.indexes, byte(slices.Index(z.offsets, ahead)))
}

func (z *zoneTable) load(name string) (*time.Location, error) {
	if len(z.offsets) > math.MaxUint8 {
		return nil, fmt.Errorf("the clocks change %d times within the time range, which is too often for this step", len(z.times))
	}
	header := func(data []byte, changes, offsets int) []byte {
		data = append(append(data, "TZif2"...), make([]byte, 15+3*4)...)
		for _, count := range []int{changes, offsets, min(offsets, 1)} { // The last counts the bytes of the offsets' names.
			data = binary.BigEndian.AppendUint32(data, uint32(count))
		}
		return data
	}
	data := header(header(nil, 0, 0), len(z.times), len(z.offsets)) // The part for 32-bit times is empty.
	for _, at := range z.times {
		data = binary.BigEndian.AppendUint64(data, uint64(at))
	}
	data = append(data, z.indexes...)
	for _, ahead := range z.offsets {
		data = append(binary.BigEndian.AppendUint32(data, uint32(ahead/time.Second)), 0, 0)
	}
	return time.LoadLocationFromTZData(name, append(data, 0))
}
