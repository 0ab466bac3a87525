package names

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// specimen is a file whose visible rows have some columns. While it is listed as it was, those need no other proof.
type specimen struct {
	file  model.File
	shows model.Columns
}

func (w specimen) stands(ctx context.Context, state model.State) bool {
	files, err := state.Files(ctx, model.Selection{Table: w.file.Table, Span: model.Span{Min: w.file.Span.Min, Max: w.file.Span.Min}})
	if err != nil {
		return false
	}
	sameDelete := func(a, b model.Delete) bool { return a.Index == b.Index }
	for file := range files {
		if file.ID == w.file.ID {
			return slices.Equal(file.Expired, w.file.Expired) && slices.EqualFunc(file.PendingDeletes, w.file.PendingDeletes, sameDelete)
		}
	}
	return false
}

type specimens []specimen

func (all specimens) shown() Schema {
	shown := Schema{}
	for _, w := range all {
		shown.add(w.shows)
	}
	return shown
}

// prove reports whether a table's schema is just right.
func (all specimens) prove(ctx context.Context, state model.State, table string) bool {
	schema := state.Lineage(table).Schema
	fallen := func(w specimen) bool { return !w.stands(ctx, state) }
	return schema.Leaving == "" && len(schemaOf(schema.Columns).unvouched(all.shown())) == 0 && !slices.ContainsFunc(all, fallen)
}

// vouchFor reports whether the kinds that were seen of a name justify some others. Summaries that tell no kind justify any of a field's.
func (k Kinds) vouchFor(claimed Kinds) bool {
	if k&fieldKinds == 0 && k&openKinds != 0 {
		k |= fieldKinds
	}
	if k&fieldKinds != 0 {
		k |= openKinds
	}
	return claimed&^k == 0
}

// unvouched returns the names that have a kind which what was seen does not justify.
func (s Schema) unvouched(seen Schema) Schema {
	open := Schema{}
	for name, kinds := range s {
		if !seen[name].vouchFor(kinds) {
			open[name] = kinds
		}
	}
	return open
}

// search looks for specimens of some names.
type search struct {
	*lookup
	wanted, seen Schema
	found        specimens
	// opened counts the files that it has looked at. Most searches end with the first, so it opens no more than that at once.
	opened int
}

var errAllFound = errors.New("each name has a specimen")

// findSpecimens replaces the earlier ones that have fallen. It looks first from where those were, since that is where their rows went.
func (l *lookup) findSpecimens(ctx context.Context, table string, claimed Schema, earlier specimens) (specimens, error) {
	s, from := search{lookup: l}, int64(math.MinInt64)
	for _, w := range earlier {
		if w.stands(ctx, l.snapshot.State()) {
			s.found = append(s.found, w)
		} else {
			from = w.file.Span.Min
		}
	}
	s.seen = s.found.shown()
	s.wanted = claimed.unvouched(s.seen)
	err := s.run(ctx, table, from)
	if errors.Is(err, errAllFound) {
		return s.found, nil
	}
	return s.found, err
}

func (s *search) run(ctx context.Context, table string, from int64) error {
	look := func(files []model.File, _ model.Span) error { return s.look(ctx, files) }
	for _, span := range []model.Span{{Min: from, Max: math.MaxInt64}, {Min: math.MinInt64, Max: from}} {
		if err := s.eachBatch(ctx, table, span, look); err != nil {
			return err
		}
	}
	return s.eachBatchOf(ctx, s.uncovered(table), look)
}

// uncovered returns the tables that may have a wanted column outside the cover. Those are the rollups that do not follow
// the raw table, the windows that have yet to, and the raw table itself if only a kind is missing, since a summary does not tell every kind.
func (s *search) uncovered(table string) (legs []query.Leg) {
	lineage := s.snapshot.State().Lineage(table)
	for _, rollup := range lineage.Rollups {
		legs = append(legs, s.uncovered(rollup)...)
	}
	needed := lineage.Schema == nil
	for name := range s.wanted {
		needed = needed || lineage.Source == "" && s.seen[name]&openKinds != 0
	}
	if needed {
		return append(legs, query.Leg{Table: table, Span: model.AllTime()})
	}
	if lineage.Source != "" {
		legs = append(legs, s.snapshot.NotWhole(table)...)
	}
	return legs
}

func (s *search) look(ctx context.Context, files []model.File) error {
	for len(files) > 0 && len(s.wanted) > 0 {
		some := files[:min(len(files), 1+s.opened)]
		files, s.opened = files[len(some):], s.opened+len(some)
		if err := s.readColumns(ctx, some); err != nil {
			return err
		}
		for _, file := range some {
			if err := s.hear(ctx, file); err != nil {
				return err
			}
		}
	}
	if len(s.wanted) == 0 {
		return errAllFound
	}
	return nil
}

// hear reads a file's rows if it was written with a wanted column. Those that had it may be hidden, or have left in a rewrite.
func (s *search) hear(ctx context.Context, file model.File) error {
	s.mu.Lock()
	written := schemaOf(s.columns[file.ID])
	s.mu.Unlock()
	if len(s.news(written.told())) == 0 {
		return nil
	}
	visible := Schema{}
	request := reading.Request{Selection: reading.Selection{Span: model.AllTime(), Projection: parquetfile.Projection{NoTexts: true}}, Files: []*model.File{&file}}
	err := s.snapshot.Reader().Each(ctx, request, func(g *reading.Group) error {
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		g.EachTag(func(name string) { visible[name] = visible[name].With(0) })
		g.EachField(func(name string, kind points.Kind) {
			visible[name] = visible[name].With(kind)
			if kind == points.Sum && written[name].Has(points.Float) {
				visible[name] = visible[name].With(points.Float)
			}
		})
		return nil
	})
	news := s.news(visible.told())
	if err != nil || len(news) == 0 {
		return err
	}
	s.found = append(s.found, specimen{file, joinColumns(news.columns())})
	s.seen.Include(news)
	for name := range news {
		if s.wanted[name]&^s.seen[name] == 0 {
			delete(s.wanted, name)
		}
	}
	return nil
}

// news returns the kinds of wanted names that some rows have, and no specimen yet.
func (s *search) news(rows Schema) Schema {
	news := Schema{}
	for name := range s.wanted {
		if kinds := rows[name] &^ s.seen[name]; kinds != 0 {
			news[name] = kinds
		}
	}
	return news
}
