// Package engine is the thin time-series database built into Keelson. It stores InfluxDB line
// protocol as Parquet, answers aggregate queries, and executes rollups, deletes and compaction.
// It uses only Keelson's public packages, as any other database would.
//
// A point is the value of one field of one series at one time. When it is written twice, the
// write that was saved at the higher log index wins.
package engine

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/model"
)

// catalog is the part of a Keelson node that the engine uses.
type catalog interface {
	Commit(context.Context, model.Change) (model.Position, error)
	Scan(context.Context, model.Selection, model.Freshness) (iter.Seq[model.File], model.Read, error)
	Policy(table string) model.Policy
	Overloaded() bool
	Level() int
}

// uploader adds data files to the bucket.
type uploader interface {
	Upload(ctx context.Context, key string, body []byte) error
}

func owns(file model.File) bool { return string(file.Meta) == parquetfile.Meta }

// objectKey names a data file. The id makes it unique; the folder only helps people.
func objectKey(table string, id model.ID) string {
	folder := strings.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || r == '-' {
			return r
		}
		return '_'
	}, table)
	return "data/" + folder + "/" + id.String() + ".parquet"
}

// opener reads a file's footer.
type opener func(context.Context, model.File) (*parquetfile.Reader, error)

func openerOf(objects model.Objects) opener {
	return func(ctx context.Context, file model.File) (*parquetfile.Reader, error) {
		reader, err := parquetfile.Open(ctx, func(ctx context.Context, offset, length int64) ([]byte, error) {
			return objects.GetRange(ctx, file.Key, offset, length)
		}, int64(file.Bytes))
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", file.Key, err)
		}
		return reader, nil
	}
}

// cores limits one kind of work to a share of the machine, so that consensus always finds a core.
type cores chan struct{}

func quarterOfCores() cores { return make(cores, max(2, runtime.GOMAXPROCS(0)/4)) }

// patience bounds a request's wait for a core. Refusing it then is better than doing the work after
// its client has given up and sent it again.
func patience(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, limit, errNoCore)
}

var errNoCore = model.Refuse(model.Overloaded, "this node is too busy to start on the request")

// onCore does the work once a core is free, unless ctx ends first.
func onCore[T any](ctx context.Context, c cores, work func() (T, error)) (result T, err error) {
	select {
	case c <- struct{}{}:
		defer func() { <-c }()
		return work()
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
}
