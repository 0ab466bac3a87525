package tables

import (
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
	described := false
	for i := range add {
		table := add[i].Table
		if i == 0 || table != add[i-1].Table {
			change, named := changes[table]
			described = named && s.Table(table).Rollup == nil && s.extendSchema(table, change, env)
		}
		if !described {
			s.markUndescribed(s.Root(table), add[i].Span)
		}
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
	default:
		s.setSchema(table, &model.Schema{Columns: schema.Columns + missing, Undescribed: schema.Undescribed})
	}
	return ok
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
			s.markUndescribed(table, extent)
		}
	}
}

func (s *State) markUndescribed(table string, span model.Span) {
	schema := s.Table(table).Schema
	if unknown, some := schema.Unknown(); some && unknown.Covers(span) {
		return
	} else if some {
		span = model.Span{Min: min(span.Min, unknown.Min), Max: max(span.Max, unknown.Max)}
	}
	s.setSchema(table, &model.Schema{Columns: schema.Columns, Undescribed: new(span)})
}

// setSchema is the only writer of a table's schema, since it keeps their total size.
func (s *State) setSchema(table string, schema *model.Schema) {
	if old := s.Table(table).Schema; old != schema {
		s.schemasBytes += len(schema.Known()) - len(old.Known())
		s.edit(table).Schema = schema
	}
}

func schemaProto(schema *model.Schema) *logpb.TableSchema {
	if schema == nil {
		return nil
	}
	stored := &logpb.TableSchema{Columns: []byte(schema.Columns)}
	if span := schema.Undescribed; span != nil {
		stored.Undescribed = &logpb.Span{MinTime: span.Min, MaxTime: span.Max}
	}
	return stored
}

func schemaOf(stored *logpb.TableSchema) *model.Schema {
	if stored == nil {
		return nil
	}
	schema := &model.Schema{Columns: model.Columns(stored.Columns)}
	if stored.Undescribed != nil {
		schema.Undescribed = new(spans.Of(stored.Undescribed))
	}
	return schema
}
