package names

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// A replicated schema and a footer name the columns of all series. A caller who is confined to some must not learn
// those of the others, so its names come from its own rows. The schema only says when there can be no more to find.

func confinesSeries(snapshot *query.Snapshot) bool { return len(snapshot.Scope().Tags) > 0 }

// InScope reports whether a table or its rollups have a row of the snapshot's scope. Without tags, any table may.
func (x *Index) InScope(ctx context.Context, snapshot *query.Snapshot, table string) (bool, error) {
	if !confinesSeries(snapshot) {
		return true, nil
	}
	found, err := x.searchScope(ctx, snapshot, table, model.AllTime(), func(found Schema) bool { return len(found) > 0 })
	return len(found) > 0, err
}

// scopedSchema is Schema for a snapshot that is confined to some series.
func (x *Index) scopedSchema(ctx context.Context, snapshot *query.Snapshot, table string, span model.Span) (Schema, error) {
	all, described := describedNames(snapshot.State(), table)
	schema, err := x.searchScope(ctx, snapshot, table, span, func(found Schema) bool { return described && found.told().covers(all) })
	schema.guess()
	for name := range schema {
		if described && all[name] == 0 { // Only hidden rows have it.
			delete(schema, name)
		}
	}
	return schema, err
}

// Settle gives some names of a span's Schema every kind that the scope has had for them at any time. A file's span also
// goes by the rows of other series, so a kind that showed only in the files of a span would tell when those have points.
func (x *Index) Settle(ctx context.Context, snapshot *query.Snapshot, table string, schema Schema, named []string) error {
	if !confinesSeries(snapshot) {
		return nil
	}
	all, described := describedNames(snapshot.State(), table)
	possible := all.only(named)
	enough := func(found Schema) bool { return described && found.told().covers(possible) }
	if enough(schema) {
		return nil
	}
	found, err := x.searchScope(ctx, snapshot, table, model.AllTime(), enough)
	if found.guess(); described {
		named = slices.Collect(maps.Keys(possible)) // Only hidden rows have the others.
	}
	schema.Include(found.only(named))
	return err
}

func (s Schema) only(named []string) Schema {
	kept := Schema{}
	for _, name := range named {
		if s[name] != 0 {
			kept[name] = s[name]
		}
	}
	return kept
}

// describedNames returns all that a table has, if its replicated schema tells that.
func describedNames(state model.State, table string) (all Schema, described bool) {
	replicated := state.Lineage(table).Schema
	if _, undescribed := replicated.Unknown(); undescribed {
		return nil, false
	}
	all = schemaOf(replicated.Columns + replicated.Leaving)
	all.guess()
	return all, true
}

func (s Schema) covers(other Schema) bool {
	for name, kinds := range other {
		if kinds&^s[name] != 0 {
			return false
		}
	}
	return true
}

var errEnough = errors.New("the search has found enough")

// searchScope returns what the scope's rows tell of their names. Most searches have enough after the first file, so it
// begins with one, and then takes as many at once as it has had.
func (x *Index) searchScope(ctx context.Context, snapshot *query.Snapshot, table string, span model.Span, enough func(Schema) bool) (Schema, error) {
	if span.Min > span.Max || lacksTagOfScope(snapshot, table) {
		return Schema{}, nil
	}
	span.Min = points.WindowStart(span.Min, max(snapshot.State().Lineage(table).Grain, 1))
	l, searched := schemaLookup{x.begin(snapshot), Schema{}, map[model.Columns]model.File{}}, 0
	err := l.eachBatch(ctx, table, span, func(files []model.File, _ model.Span) error {
		for len(files) > 0 {
			some := files[:min(len(files), 1+searched)]
			files, searched = files[len(some):], searched+len(some)
			if err := l.include(ctx, some); err != nil {
				return err
			}
			if enough(l.schema) {
				return errEnough
			}
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return l.schema.told(), nil
	}
	if err == nil {
		err = l.resolve(ctx)
	}
	return l.schema.told(), err
}

func lacksTagOfScope(snapshot *query.Snapshot, table string) bool {
	all, described := describedNames(snapshot.State(), table)
	for name := range snapshot.Scope().Tags {
		if described && !all[name].HasTag() {
			return true
		}
	}
	return false
}

// readScopedColumns puts in the cache those that the scope's rows have in some files.
func (l *lookup) readScopedColumns(ctx context.Context, files []*model.File) error {
	sets := make([]map[string]bool, len(files))
	for i := range sets {
		sets[i] = map[string]bool{}
	}
	request := reading.Request{Selection: reading.Selection{Span: model.AllTime(), Projection: parquetfile.Projection{NoTexts: true, NoFirst: true}}, Files: files}
	err := l.snapshot.Reader().Each(ctx, request, func(g *reading.Group) error {
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		set := sets[g.File]
		g.EachTag(func(name string) { set[points.ColumnName(name, 0)] = true })
		g.EachField(func(name string, kind points.Kind) { set[points.ColumnName(name, kind)] = true })
		if l.tellsFloats(files[g.File]) {
			addFloatsAmongIntegers(set, g)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for i, set := range sets {
		l.keepColumns(files[i], set)
	}
	return l.account()
}
