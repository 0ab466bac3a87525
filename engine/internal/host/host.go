// Package host says what the engine needs of the node that it runs on, and how its files are named there.
package host

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/foreign"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// The levels from which a rollup keeps first and last values, and what a standard deviation needs.
const (
	EndsLevel    = 5
	SquaresLevel = 7
)

// UnsyncedLevel is the level from which a restore reads the marks of model.Unsynced.
const UnsyncedLevel = 7

// ValuesLevel is the level from which the log holds a database's own values.
const ValuesLevel = 7

// Catalog is the part of a Keelson node that the engine uses.
type Catalog interface {
	BeginWrite(*http.Request) *txn.Write
	State(context.Context, model.Freshness) (model.State, error)
	Policy(table string) model.Policy
	Get(ctx context.Context, key string, fresh model.Freshness) (model.Value, error)
	CompareAndSet(ctx context.Context, key string, version uint64, value []byte) (index uint64, err error)
	Overloaded() bool
	RollupsLag() bool
	Level() int
	Now() time.Time
	Wall() (time.Time, bool)
	Folder() string
	Resources() model.Resources
}

// Uploader adds data files to the bucket.
type Uploader interface {
	Upload(ctx context.Context, key string, body []byte) error
	// UploadWait is that of keelson.Objects.
	UploadWait(uploads int) (wait time.Duration, throttled bool)
}

// Owns reports whether the engine wrote a file, or has adopted it.
func Owns(file model.File) bool {
	return string(file.Meta) == parquetfile.Meta || foreign.IsMeta(file.Meta) && model.IsAlias(file.Key)
}

// ObjectKey names a data file. The cluster's folder lets the sweep take an orphan, and the id makes the
// key unique. The table's folder only helps people.
func ObjectKey(c Catalog, table string, id model.ID) string {
	folder := strings.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || r == '-' {
			return r
		}
		return '_'
	}, table)
	return c.Folder() + "data/" + folder + "/" + id.String() + ".parquet"
}
