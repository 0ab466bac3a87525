// Package engine is the thin time-series database built into Keelson. It stores InfluxDB line
// protocol as Parquet, answers aggregate queries, and executes rollups, deletes and compaction.
// It uses only Keelson's public packages, as any other database would.
//
// A point is the value of one field of one series at one time. When it is written twice, the
// write with the higher log index wins.
package engine

import (
	"context"
	"iter"
	"net/http"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/model"
)

// The levels from which every node can read a file that is packed or has exact summaries, and a
// change that has a lease or origins, or a place.
const (
	packedLevel = 2
	exactLevel  = 3
	leaseLevel  = 3
	placeLevel  = 4
)

// catalog is the part of a Keelson node that the engine uses.
type catalog interface {
	Commit(context.Context, model.Change) (model.Position, error)
	Reserve(context.Context) (uint64, error)
	DeletesAfter(ctx context.Context, index uint64) (map[string][]model.Delete, uint64, error)
	Arrived(*http.Request) time.Time
	Recheck(*http.Request) func(context.Context) error
	Scan(context.Context, model.Selection, model.Freshness) (iter.Seq[model.File], model.Read, error)
	Policy(table string) model.Policy
	Overloaded() bool
	Level() int
	Now() time.Time
	Wall() (time.Time, bool)
	Folder() string
}

// uploader adds data files to the bucket.
type uploader interface {
	Upload(ctx context.Context, key string, body []byte) error
}

func owns(file model.File) bool { return string(file.Meta) == parquetfile.Meta }

// objectKey names a data file. The cluster's folder lets the sweep take an orphan, and the id makes the
// key unique. The table's folder only helps people.
func objectKey(c catalog, table string, id model.ID) string {
	folder := strings.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || r == '-' {
			return r
		}
		return '_'
	}, table)
	return c.Folder() + "data/" + folder + "/" + id.String() + ".parquet"
}
