package tables

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

// Both orders and ingest give a table a record. Ingest stops first, so that it cannot take an operator's orders away.
const (
	// MaxTables bounds the tables that have a record.
	MaxTables = 1_000_000
	// MaxIngestTables is the count from which only an order adds one. It lets 100,000 tables have three
	// rollups each, beside as many that have none.
	MaxIngestTables = 500_000
	// level4MaxTables is level 4's one limit, which origins ignore and still count toward.
	level4MaxTables = 400_000
)

// checkRoom refuses an order that needs records for more tables than the limit.
func (v *View) checkRoom(names ...string) error { return v.checkRoomWithin(MaxTables, names) }

// checkIngestRoom is checkRoom for what ingest or compaction brings about.
func (v *View) checkIngestRoom(names ...string) error {
	return v.checkRoomWithin(MaxIngestTables, names)
}

func (v *View) checkRoomWithin(limit int, names []string) error {
	if v.level < level.Five {
		limit = level4MaxTables
	}
	if v.TableCount()+len(names) <= limit {
		return nil
	}
	unknown := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return v.Table(name) != blank })
	if len(unknown) > 0 && v.TableCount()+len(unknown) > limit {
		return model.Refuse(model.Overloaded, "there is no room for table %q: %d tables have an origin, a policy or a pending delete, and the limit is %d; drop some",
			unknown[0], v.TableCount(), limit)
	}
	return nil
}
