package names

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// Kinds is the set of what one name has stood for: kinds of a field, and the zero kind for a tag.
type Kinds uint64

const (
	fieldKinds Kinds = 1<<points.Count - 1<<points.Float
	// openKinds stand for numbers in summaries, whose kind may not be known: a Sum for any, and an IntegerCount for any but floats.
	openKinds Kinds = 1<<points.Sum | 1<<points.IntegerCount
)

// Has reports whether the set has a kind.
func (k Kinds) Has(kind points.Kind) bool { return k&(1<<kind) != 0 }

// HasTag reports whether the name is that of a tag.
func (k Kinds) HasTag() bool { return k.Has(0) }

// HasField reports whether the name is that of a field.
func (k Kinds) HasField() bool { return k&fieldKinds != 0 }

// With returns the set with a kind added.
func (k Kinds) With(kind points.Kind) Kinds { return k | 1<<kind }

// Schema holds the kinds of line protocol that each name has had.
type Schema map[string]Kinds

// Include adds the names and kinds of another.
func (s Schema) Include(other Schema) {
	for name, kinds := range other {
		s[name] |= kinds
	}
}

func (s Schema) add(columns model.Columns) {
	for column := range columns.All() {
		if name, kind, ok := points.ParseColumnName(column); ok {
			s[name] = s[name].With(kind)
		}
	}
}

func schemaOf(columns model.Columns) Schema {
	schema := Schema{}
	schema.add(columns)
	return schema
}

// Schema returns every tag and field that a table has within a span, in itself or in its rollups. It may name more.
func (x *Index) Schema(ctx context.Context, snapshot *query.Snapshot, table string, span model.Span) (Schema, error) {
	if confinesSeries(snapshot) {
		return x.scopedSchema(ctx, snapshot, table, span)
	}
	schema, err := x.told(ctx, snapshot, table, span)
	if replicated := snapshot.State().Lineage(table).Schema; replicated != nil {
		schema.add(replicated.Leaving)
	}
	schema.guess()
	return schema, err
}

// told is Schema with no guess, and without the columns that are leaving.
func (x *Index) told(ctx context.Context, snapshot *query.Snapshot, table string, span model.Span) (Schema, error) {
	lineage := snapshot.State().Lineage(table)
	if span.Min <= span.Max { // A file's span ends where its last window begins.
		span.Min = points.WindowStart(span.Min, max(lineage.Grain, 1))
	}
	replicated := lineage.Schema
	schema := schemaOf(replicated.Known())
	unknown, some := replicated.Unknown()
	if !some || !unknown.Overlaps(span) || span.Min > span.Max {
		return schema, nil
	}
	l := schemaLookup{x.begin(snapshot), schema, map[model.Columns]model.File{}}
	unknown = model.Span{Min: max(span.Min, unknown.Min), Max: min(span.Max, unknown.Max)}
	err := l.eachBatch(ctx, table, unknown, func(files []model.File, _ model.Span) error { return l.include(ctx, files) })
	if err == nil {
		err = l.resolve(ctx)
	}
	return schema.told(), err
}

type schemaLookup struct {
	*lookup
	schema Schema
	// latest holds the latest file that has each set of columns.
	latest map[model.Columns]model.File
}

func (l schemaLookup) include(ctx context.Context, files []model.File) error {
	if err := l.readColumns(ctx, files); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, file := range files {
		columns := l.columns[file.ID]
		if _, seen := l.latest[columns]; !seen {
			l.schema.add(columns)
		}
		l.latest[columns] = file
	}
	return nil
}

// resolve asks the raw files below a rollup's file for the kinds that it leaves open, until they have told.
func (l schemaLookup) resolve(ctx context.Context) error {
	told := errors.New("the raw files have told")
	for _, columns := range slices.Sorted(maps.Keys(l.latest)) {
		if !l.leavesOpen(columns) {
			continue
		}
		err := l.eachBatchOf(ctx, []query.Leg{l.rawLeg(l.latest[columns])}, func(files []model.File, _ model.Span) error {
			if err := l.include(ctx, files); err != nil || l.leavesOpen(columns) {
				return err
			}
			return told
		})
		if err != nil && !errors.Is(err, told) {
			return err
		}
	}
	return nil
}

// leavesOpen reports whether any of some fields has a kind that no file has told.
func (l schemaLookup) leavesOpen(columns model.Columns) bool {
	for column := range columns.All() {
		name, _, _ := points.ParseColumnName(column)
		if k := l.schema[name].told(); k.guessed() != k&^openKinds {
			return true
		}
	}
	return false
}

// rawLeg returns the raw rows that a rollup's file was made of.
func (l schemaLookup) rawLeg(file model.File) query.Leg {
	state := l.snapshot.State()
	last := points.WindowEnd(file.Span.Max, max(state.Lineage(file.Table).Grain, 1))
	return query.Leg{Table: rootOf(state, file.Table), Span: model.Span{Min: file.Span.Min, Max: last}}
}

// rootOf returns the raw table at the foot of a table's chain of rollups.
func rootOf(state model.State, table string) string {
	if source := state.Lineage(table).Source; source != "" {
		return rootOf(state, source)
	}
	return table
}

// told replaces the parts of each summary with what they tell of the kinds that it was made of.
func (s Schema) told() Schema {
	told := make(Schema, len(s))
	for name, kinds := range s {
		told[name] = kinds.told()
	}
	return told
}

func (k Kinds) told() Kinds {
	told := k & (Kinds(0).With(0) | fieldKinds | openKinds)
	for kind := points.Float; kind <= points.Boolean; kind++ {
		if k.Has(points.LastOffset + kind) {
			told = told.With(kind)
		}
	}
	if k.Has(points.TextCount) || k.Has(points.Count) && !k.Has(points.Sum) {
		told = told.With(points.Text)
	}
	return told
}

// guess replaces the open kinds.
func (s Schema) guess() {
	for name, kinds := range s {
		s[name] = kinds.guessed()
	}
}

// guessed takes the numbers of a summary for integers or floats, unless a kind that was told can account for them.
func (k Kinds) guessed() Kinds {
	told := k &^ openKinds
	switch {
	case told.Has(points.Integer) || told.Has(points.Unsigned) || told.Has(points.Boolean):
		return told
	case k.Has(points.IntegerCount):
		return told.With(points.Integer)
	case k.Has(points.Sum):
		return told.With(points.Float)
	}
	return told
}

// readColumns puts those of some files in the cache. Their footers have them, unless a file is packed, or has summaries
// of integers: only their counts tell whether those had floats too.
func (l *lookup) readColumns(ctx context.Context, files []model.File) error {
	var unread []*model.File
	l.mu.Lock()
	for _, file := range files {
		if _, known := l.columns[file.ID]; !known {
			unread = append(unread, unhidden(file))
		}
	}
	l.mu.Unlock()
	if len(unread) == 0 {
		return nil
	}
	if confinesSeries(l.snapshot) {
		return l.readScopedColumns(ctx, unread)
	}
	ctx, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	// Files are opened in order, and each before its row groups are asked about.
	opened, unsure := 0, make([]map[string]bool, len(unread))
	request := reading.Request{
		Selection: reading.Selection{Span: model.AllTime(), Projection: parquetfile.Projection{NoTexts: true, NoSums: true, NoFirst: true, NoLast: true}},
		Files:     unread,
		Opened: func(footer *parquetfile.Reader) {
			if columns := addColumns(map[string]bool{}, footer.Names); footer.Packed() || countsIntegers(footer) {
				unsure[opened] = columns
			} else {
				l.keepColumns(unread[opened], columns)
			}
			opened++
			if err := l.account(); err != nil { // One file's names may take megabytes.
				refuse(err)
			}
		},
		Wants: func(file, _ int) bool { return unsure[file] != nil },
	}
	err := l.snapshot.Reader().Each(ctx, request, func(g *reading.Group) error {
		err := g.AwaitTurn()
		if err == nil {
			addColumns(unsure[g.File], g.Names)
		}
		if err == nil && l.tellsFloats(unread[g.File]) {
			addFloatsAmongIntegers(unsure[g.File], g)
		}
		return err
	})
	if err := cmp.Or(context.Cause(ctx), err); err != nil {
		return err
	}
	for i, columns := range unsure {
		if columns != nil {
			l.keepColumns(unread[i], columns)
		}
	}
	return l.account()
}

func countsIntegers(footer *parquetfile.Reader) bool {
	for _, kind := range footer.Names {
		if kind == points.IntegerCount {
			return true
		}
	}
	return false
}

// addFloatsAmongIntegers marks the fields whose summaries count points that are neither integers nor strings.
func addFloatsAmongIntegers(set map[string]bool, g *reading.Group) {
	floats := map[string]uint64{}
	for _, c := range g.Columns {
		if !c.Kind.Summarises() {
			continue
		}
		var counted points.Summary
		for _, run := range g.Runs {
			counted.AddAll(c.Kind, c.Bits[c.CellAt(run.From):c.CellAt(run.To)])
		}
		floats[c.Field] += counted.Count - counted.Integers - counted.Texts
	}
	for field, count := range floats {
		if count > 0 && set[points.ColumnName(field, points.Sum)] {
			set[points.ColumnName(field, points.Float)] = true
		}
	}
}

func addColumns(set map[string]bool, names func(func(string, points.Kind) bool)) map[string]bool {
	for name, kind := range names {
		set[points.ColumnName(name, kind)] = true
	}
	return set
}

func joinColumns(set map[string]bool) model.Columns {
	return model.Columns(strings.Join(slices.Sorted(maps.Keys(set)), "\x00") + "\x00")
}

// tellsFloats reports whether a file's summaries count their integers and strings, so that the rest are floats. Below level 3 they did not.
func (l *lookup) tellsFloats(file *model.File) bool {
	until := l.snapshot.State().Lineage(file.Table).RoundedUntil
	return until == 0 || file.Span.Min >= until
}

func (l *lookup) keepColumns(file *model.File, set map[string]bool) {
	tellsFloats := l.tellsFloats(file)
	for column := range set {
		if field, kind, _ := points.ParseColumnName(column); tellsFloats && kind == points.Sum && !set[points.ColumnName(field, points.IntegerCount)] {
			set[points.ColumnName(field, points.Float)] = true
		}
	}
	columns := joinColumns(set)
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.distinct[columns]; !known {
		l.distinct[columns] = columns
		l.bytes += int64(len(columns)) + entryBytes
	}
	l.columns[file.ID] = l.distinct[columns]
	l.bytes += entryBytes
}
