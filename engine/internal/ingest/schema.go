package ingest

import (
	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// describeColumns names the tags and fields of a flush to the cluster, as far as they fit in one change.
func describeColumns(catalog host.Catalog, tables map[string][]*points.Pile) map[string]model.SchemaChange {
	changes, room := make(map[string]model.SchemaChange, len(tables)), model.MaxSchemaBytes
	for table, piles := range tables {
		if change, ok := catalog.Policy(table).Schema.Describe(columnNames(piles)); ok && len(change.Added) <= room {
			changes[table], room = change, room-len(change.Added)
		}
	}
	return changes
}

func columnNames(piles []*points.Pile) map[string]bool {
	names := map[string]bool{}
	for _, pile := range piles {
		for name, kind := range pile.Names {
			names[points.ColumnName(name, kind)] = true
		}
	}
	return names
}
