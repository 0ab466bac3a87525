package tables

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// MaxSchemasBytes bounds the columns of all tables. It holds 100,000 tables of 50 columns.
const MaxSchemasBytes = 64 << 20

// RecordSchemas notes the columns of files that are about to be added to the catalog. It keeps one invariant: outside its
// undescribed span, a schema names every column of its table and of the rollups above it. Maintenance only
// rearranges and sums up rows, so it cannot break that. A schema refuses no change: what it cannot hold is undescribed.
func (s *State) RecordSchemas(add []model.File, changes map[string]model.SchemaChange, env jobs.Env) {
	if len(add) == 0 {
		for _, table := range slices.Sorted(maps.Keys(changes)) {
			s.completeSchema(table, changes[table], env)
			s.keepDigest(table, changes[table].Digest)
		}
	}
	described := false
	for i := range add {
		table := add[i].Table
		if i == 0 || table != add[i-1].Table {
			change, named := changes[table]
			described = named && s.Table(table).Rollup == nil && s.extendSchema(table, change, env)
		}
		if !described {
			s.markUndescribed(s.Root(table), add[i].Span, env)
		}
	}
}

// completeSchema takes what a survey of the files found, unless it may have missed rows. That includes a survey from
// before a drop, since a later schema notes its undescribed rows later too.
func (s *State) completeSchema(table string, change model.SchemaChange, env jobs.Env) {
	switch t := s.Table(table); {
	case change.CompleteAsOf == 0 || t.Rollup != nil:
	case t.Schema == nil:
		if s.checkIngestRoom(table) == nil && (len(t.Targets) > 0 || hasFiles(env.Catalog, table, model.AllTime())) {
			s.beginSchema(table, env)
		}
	case s.level >= level.Six && change.KnownBytes == 0 && t.Schema.Undescribed == nil && t.Schema.UndescribedAt <= change.CompleteAsOf:
		s.pruneSchema(table, change, env)
	case t.Schema.Undescribed != nil && t.Schema.UndescribedAt <= change.CompleteAsOf && s.extendSchema(table, change, env):
		s.editSchema(table, func(schema *model.Schema) { schema.Undescribed = nil })
	}
}

// pruneSchema takes a complete list of columns. A write since that list may have referred to any of the others without naming
// it, so those only begin to leave. From now on a write must name them, so the next list can be trusted.
func (s *State) pruneSchema(table string, list model.SchemaChange, env jobs.Env) {
	old := s.Table(table).Schema
	unknown, valid := (&model.Schema{Columns: old.Columns + old.Leaving}).Missing(list)
	listed, _ := new(model.Schema).Missing(list)
	if !valid || unknown != "" || listed == "" { // One with unknown columns is from before a drop.
		return
	}
	list.Added = old.Columns
	leaving, fits := (&model.Schema{Columns: listed}).Missing(list)
	if fits && leaving+old.Leaving != "" {
		s.editSchema(table, func(schema *model.Schema) {
			schema.Columns, schema.Leaving, schema.UndescribedAt = listed, leaving, env.At.Index
		})
	}
}

// markThinned notes that a delete may have taken the last rows of some columns.
func (s *State) markThinned(table string) {
	root := s.Root(table)
	if schema := s.Table(root).Schema; schema != nil && !schema.Thinned && s.level >= level.Six {
		s.editSchema(root, func(schema *model.Schema) { schema.Thinned = true })
	}
}

// keepDigest leaves half of the room to columns, which queries need more.
func (s *State) keepDigest(table, digest string) {
	if old := s.Table(table).Schema; old != nil && digest != "" && s.schemasBytes+len(digest)-len(old.Digest) <= MaxSchemasBytes/2 {
		s.editSchema(table, func(schema *model.Schema) { schema.Digest = strings.Clone(digest) })
	}
}

// extendSchema reports whether the table's schema now has the columns of the change.
func (s *State) extendSchema(table string, change model.SchemaChange, env jobs.Env) bool {
	if s.Table(table).Schema == nil {
		if s.checkIngestRoom(table) != nil {
			return false
		}
		s.beginSchema(table, env)
	}
	schema := s.Table(table).Schema
	missing, ok := schema.Missing(change)
	switch {
	case missing == "":
	case s.schemasBytes+len(missing) > MaxSchemasBytes: // This tells the writers to stop sending the columns.
		s.setSchema(table, &model.Schema{Undescribed: new(model.AllTime())})
		return false
	default:
		s.editSchema(table, func(schema *model.Schema) { schema.Columns += missing })
	}
	return ok
}

// doubtSurveys has those of some tables that were surveyed be so again. A restore or an undo may bring back rows that
// a survey did not see.
func (s *State) doubtSurveys(among func(table string) bool, env jobs.Env) {
	var surveyed []string
	for t := range s.tables.All() {
		if t.Schema != nil && t.Schema.UndescribedAt != 0 && among(t.Name) {
			surveyed = append(surveyed, t.Name)
		}
	}
	for _, table := range surveyed {
		s.markUndescribed(table, model.Span{Min: math.MinInt64 + 1, Max: math.MaxInt64}, env) // All time would mean that it has no room.
	}
}

// beginSchema takes all rows that a table and its rollups already have as undescribed.
func (s *State) beginSchema(table string, env jobs.Env) {
	s.setSchema(table, new(model.Schema))
	tables := []string{table}
	for r := range s.above(table) {
		tables = append(tables, r.Into)
	}
	for _, name := range tables {
		if extent, ok := env.Catalog.Extent(name); ok {
			s.markUndescribed(table, extent, env)
		}
	}
}

func (s *State) markUndescribed(table string, span model.Span, env jobs.Env) {
	schema := s.Table(table).Schema
	if unknown, some := schema.Unknown(); unknown == model.AllTime() {
		return
	} else if some {
		span = model.Span{Min: min(span.Min, unknown.Min), Max: max(span.Max, unknown.Max)}
	}
	s.editSchema(table, func(schema *model.Schema) { schema.Undescribed, schema.UndescribedAt = new(span), env.At.Index })
}

// editSchema edits a copy, since views share the schema.
func (s *State) editSchema(table string, edit func(*model.Schema)) {
	schema := *s.Table(table).Schema
	edit(&schema)
	s.setSchema(table, &schema)
}

// setSchema is the only writer of a table's schema, since it keeps their total size.
func (s *State) setSchema(table string, schema *model.Schema) {
	if old := s.Table(table).Schema; old != schema {
		s.schemasBytes += schemaBytes(schema) - schemaBytes(old)
		s.edit(table).Schema = schema
	}
}

func schemaBytes(schema *model.Schema) int {
	if schema == nil {
		return 0
	}
	return len(schema.Columns) + len(schema.Leaving) + len(schema.Digest)
}

func schemaProto(schema *model.Schema) *logpb.TableSchema {
	if schema == nil {
		return nil
	}
	stored := &logpb.TableSchema{Columns: []byte(schema.Columns), UndescribedAt: schema.UndescribedAt, Digest: []byte(schema.Digest)}
	stored.Leaving, stored.Thinned = []byte(schema.Leaving), schema.Thinned
	if span := schema.Undescribed; span != nil {
		stored.Undescribed = &logpb.Span{MinTime: span.Min, MaxTime: span.Max}
	}
	return stored
}

func schemaOf(stored *logpb.TableSchema) *model.Schema {
	if stored == nil {
		return nil
	}
	schema := &model.Schema{Columns: model.Columns(stored.Columns), UndescribedAt: stored.UndescribedAt, Digest: string(stored.Digest)}
	schema.Leaving, schema.Thinned = model.Columns(stored.Leaving), stored.Thinned
	if stored.Undescribed != nil {
		schema.Undescribed = new(spans.Of(stored.Undescribed))
	}
	return schema
}
