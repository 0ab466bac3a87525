package influx

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/influxdata/influxdb/models"
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/names"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// page is the LIMIT and OFFSET of a statement. A zero limit is none.
type page struct{ limit, offset int }

func paged[T any](all []T, p page) []T {
	all = all[min(p.offset, len(all)):]
	return all[:min(cmp.Or(p.limit, len(all)), len(all))]
}

// describeNames announces rows of strings.
func (s *session) describeNames(namesTables bool, columns ...string) error {
	return s.out.describe(layout{columns: columns, kinds: slices.Repeat([]points.Kind{points.Text}, len(columns)), namesTables: namesTables})
}

// showOne gives an answer that is one series of one column.
func (s *session) showOne(name, column string, rows *nameRows) error {
	if err := s.describeNames(false, column); err != nil {
		return err
	}
	return s.show(name, 1, rows)
}

// show adds a page of rows as a series, in order, unless it is empty.
func (s *session) show(name string, columns int, rows *nameRows) error {
	if rows.err != nil {
		return rows.err
	}
	values := []points.Point{{Kind: points.Text}, {Kind: points.Text}}
	for i, row := range paged(rows.sorted(), rows.page) {
		if i == 0 {
			s.out.beginSeries(seriesHead{name: name})
		}
		values[0].Text, values[1].Text = row[0], row[1]
		if err := s.out.addRow(0, values[:columns]); err != nil {
			return err
		}
	}
	return nil
}

// showDatabases includes the request's own, since CREATE DATABASE leaves no trace on other nodes and a client may look for it.
func (s *session) showDatabases(ctx context.Context) error {
	tables, err := s.measurements(ctx, place{}, nil)
	if err != nil {
		return err
	}
	rows := s.newRows(page{})
	for _, table := range tables {
		rows.add(nameRow{cmp.Or(s.placeOf(table, s.database).database, defaultDatabase)})
	}
	if s.database != "" || len(tables) == 0 {
		rows.add(nameRow{cmp.Or(s.database, defaultDatabase)})
	}
	for _, name := range s.created.all(ctx) {
		rows.add(nameRow{name})
	}
	return s.showOne("databases", "name", rows)
}

// showRetentionPolicies gives each an endless duration, since here a retention belongs to a table.
func (s *session) showRetentionPolicies(ctx context.Context, statement *influxql.ShowRetentionPoliciesStatement) error {
	database := cmp.Or(statement.Database, s.database)
	tables, err := s.measurements(ctx, place{database: database}, nil)
	if err != nil {
		return err
	}
	others := map[string]bool{}
	for _, table := range tables {
		others[s.placeOf(table, database).retentionPolicy] = true
	}
	delete(others, defaultRetentionPolicy)
	err = s.out.describe(layout{
		columns: []string{"name", "duration", "shardGroupDuration", "replicaN", "default"},
		kinds:   []points.Kind{points.Text, points.Text, points.Text, points.Integer, points.Boolean},
	})
	if err != nil {
		return err
	}
	s.out.beginSeries(seriesHead{})
	for _, name := range append([]string{defaultRetentionPolicy}, slices.Sorted(maps.Keys(others))...) {
		row := []points.Point{pointOf(name), pointOf("0s"), pointOf("168h0m0s"), pointOf(int64(1)), pointOf(name == defaultRetentionPolicy)}
		if err := s.out.addRow(0, row); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) showMeasurements(ctx context.Context, statement *influxql.ShowMeasurementsStatement) error {
	asked := place{cmp.Or(statement.Database, s.database), statement.RetentionPolicy}
	if statement.WildcardDatabase {
		asked.database = ""
	}
	tables, err := s.measurements(ctx, asked, nil)
	if err != nil {
		return err
	}
	if err := s.checkOnlyTags(ctx, tables, statement.Condition); err != nil {
		return err
	}
	rows := s.newRows(page{statement.Limit, statement.Offset})
	for _, table := range tables {
		if m, ok := statement.Source.(*influxql.Measurement); ok && m.Name != table && (m.Regex == nil || !matcher{ctx}.matches(m.Regex.Val, table)) {
			continue
		}
		if statement.Condition == nil {
			rows.add(nameRow{table})
		} else if err := s.listSeries(ctx, table, statement.Condition, rows, func(points.Series) { rows.add(nameRow{table}) }); err != nil {
			return err
		}
	}
	return s.showOne("measurements", "name", rows)
}

// showEach adds a series for each table of a statement.
func (s *session) showEach(ctx context.Context, sources influxql.Sources, database string, where influxql.Expr, columns []string, p page, fill func(table string, rows *nameRows) error) error {
	tables, err := s.tablesToTest(ctx, sources, database, where)
	if err != nil {
		return err
	}
	if err := s.describeNames(true, columns...); err != nil {
		return err
	}
	for _, table := range tables {
		rows, release := s.newRows(p), s.snapshot.Mark()
		if err = fill(table, rows); err == nil {
			err = s.show(table, len(columns), rows)
		}
		if release(); err != nil {
			return err
		}
	}
	return nil
}

// showFieldKeys lists a field once for each type that it has had, as InfluxDB does when its shards differ.
func (s *session) showFieldKeys(ctx context.Context, statement *influxql.ShowFieldKeysStatement) error {
	p := page{statement.Limit, statement.Offset}
	return s.showEach(ctx, statement.Sources, statement.Database, nil, []string{"fieldKey", "fieldType"}, p, func(table string, rows *nameRows) error {
		schema, err := s.names.Schema(ctx, s.snapshot, table, model.AllTime())
		for name, kinds := range schema {
			for kind := points.Float; kind <= points.Text; kind++ {
				if kinds.Has(kind) {
					rows.add(nameRow{name, dataTypes[kind].String()})
				}
			}
		}
		return err
	})
}

func (s *session) showTagKeys(ctx context.Context, statement *influxql.ShowTagKeysStatement) error {
	p, wanted := page{statement.Limit, statement.Offset}, keyFilter(ctx, statement.TagKeyOp, statement.TagKeyExpr)
	return s.showEach(ctx, statement.Sources, statement.Database, statement.Condition, []string{"tagKey"}, p, func(table string, rows *nameRows) error {
		if statement.Condition != nil {
			return s.listSeries(ctx, table, statement.Condition, rows, eachTag(wanted, func(key, _ string) { rows.add(nameRow{key}) }))
		}
		schema, err := s.names.Schema(ctx, s.snapshot, table, model.AllTime())
		for name, kinds := range schema {
			if kinds.HasTag() && wanted(name) {
				rows.add(nameRow{name})
			}
		}
		return err
	})
}

func (s *session) showTagValues(ctx context.Context, statement *influxql.ShowTagValuesStatement) error {
	p, wanted := page{statement.Limit, statement.Offset}, keyFilter(ctx, statement.Op, statement.TagKeyExpr)
	return s.showEach(ctx, statement.Sources, statement.Database, statement.Condition, []string{"key", "value"}, p, func(table string, rows *nameRows) error {
		return s.listSeries(ctx, table, statement.Condition, rows, eachTag(wanted, func(key, value string) { rows.add(nameRow{key, value}) }))
	})
}

func (s *session) showSeries(ctx context.Context, statement *influxql.ShowSeriesStatement) error {
	tables, err := s.tablesToTest(ctx, statement.Sources, statement.Database, statement.Condition)
	if err != nil {
		return err
	}
	rows := s.newRows(page{statement.Limit, statement.Offset})
	for _, table := range tables {
		add := func(series points.Series) {
			rows.add(nameRow{string(models.MakeKey([]byte(table), models.NewTags(maps.Collect(series.Tags()))))})
		}
		if err := s.listSeries(ctx, table, statement.Condition, rows, add); err != nil {
			return err
		}
	}
	return s.showOne("", "key", rows)
}

// keyFilter returns the test of a WITH KEY clause, which may be absent.
func keyFilter(ctx context.Context, op influxql.Token, keys influxql.Expr) func(string) bool {
	return func(key string) bool {
		if list, ok := keys.(*influxql.ListLiteral); ok {
			return slices.Contains(list.Vals, key)
		}
		if pattern, ok := keys.(*influxql.RegexLiteral); ok {
			return matcher{ctx}.matches(pattern.Val, key) == (op == influxql.EQREGEX)
		}
		return keys == nil || influxql.EvalBool(&influxql.BinaryExpr{Op: op, LHS: &influxql.StringLiteral{Val: key}, RHS: keys}, nil)
	}
}

// eachTag returns a function that visits the wanted tags of a series.
func eachTag(wanted func(key string) bool, visit func(key, value string)) func(points.Series) {
	return func(series points.Series) {
		for key, value := range series.Tags() {
			if wanted(key) {
				visit(key, value)
			}
		}
	}
}

// listSeries has a function add the rows of each series that passes a condition on tags and time. It refuses
// if a series that only may have a point in that time would add a row of its own.
func (s *session) listSeries(ctx context.Context, table string, where influxql.Expr, rows *nameRows, add func(points.Series)) error {
	expr, span, err := splitCondition(where, &influxql.NowValuer{Now: s.now})
	if err != nil {
		return invalid(err)
	}
	found, err := s.names.Series(ctx, s.snapshot, table, span)
	if err != nil {
		return err
	}
	release, err := s.cores.Acquire(ctx)
	if err != nil {
		return err
	}
	defer release()
	c := newCondition(table, withAbsentTagsUnequal(expr))
	addAll := func(all []points.Series) (grew bool) {
		rows.trim() // A row behind the page is no news.
		before := rows.added
		for _, series := range all {
			if ctx.Err() == nil && rows.err == nil && c.admits(ctx, series) {
				add(series)
			}
		}
		return rows.added > before
	}
	addAll(found.Sure)
	for _, doubt := range found.Doubts {
		if addAll(doubt.Series) {
			return doubt.Refusal
		}
	}
	return context.Cause(ctx)
}

// tablesToTest is tablesIn for a statement with a condition, which may be nil.
func (s *session) tablesToTest(ctx context.Context, sources influxql.Sources, database string, condition influxql.Expr) ([]string, error) {
	tables, err := s.tablesIn(ctx, sources, database)
	if err != nil {
		return nil, err
	}
	return tables, s.checkOnlyTags(ctx, tables, condition)
}

// checkOnlyTags refuses a condition that the tags of a series cannot decide. A name that any of the tables has as a tag means
// that tag in all, so that no field of another table breaks a statement.
func (s *session) checkOnlyTags(ctx context.Context, tables []string, condition influxql.Expr) error {
	refs := refsIn(condition)
	if len(refs) == 0 {
		return nil
	}
	schema := names.Schema{}
	for _, table := range tables {
		own, err := s.names.Schema(ctx, s.snapshot, table, model.AllTime())
		if err != nil {
			return err
		}
		schema.Include(own)
	}
	for _, ref := range refs {
		switch kinds := schema[ref.Val]; {
		case isField(ref) || ref.Type != influxql.Tag && kinds.HasField() && !kinds.HasTag():
			return model.Refuse(model.Invalid, "SHOW can test only tags and time, and %.255q is a field: use a SELECT with GROUP BY", ref.Val)
		case ref.Val == "_tagKey" && kinds == 0:
			return model.Refuse(model.Invalid, "a condition cannot test _tagKey: use WITH KEY")
		}
	}
	return nil
}
