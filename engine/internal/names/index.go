// Package names tells which fields, tags and series a table has, without reading its points for each query.
//
// Fields and tags come from the table's replicated schema. Series, and the columns of rows that the schema does not describe,
// come from the files of the widest rollups that cover the span. A file never changes, so each is read once.
package names

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/engine/internal/tasks"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// batchFiles is how many files are read together. What a batch has found is kept though its query then gives up.
	batchFiles = 1024
	// listedFileBytes is the memory of a file in a batch, and entryBytes that of an entry in the cache, apart from its text.
	listedFileBytes = 768
	entryBytes      = 96
)

// Index is safe for concurrent use.
type Index struct {
	account model.Cache
	// current is replaced whole when memory is short. A query goes on with the one that it began with.
	current atomic.Pointer[cache]
}

// cache holds what each file has, whatever is hidden in it. So no delete makes it stale.
type cache struct {
	mu    sync.Mutex
	bytes int64
	// distinct lets the files that have the same columns share them.
	distinct map[model.Columns]model.Columns
	// byScope is by SeriesKey, since a read shows only the series of its scope.
	byScope map[string]*contents
}

// contents is what the files have for one scope.
type contents struct {
	columns map[model.ID]model.Columns
	tables  map[string]*tableSeries
}

func (c *cache) contentsOf(scope model.Scope) *contents {
	key := scope.SeriesKey()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byScope[key] == nil {
		c.byScope[key] = &contents{columns: map[model.ID]model.Columns{}, tables: map[string]*tableSeries{}}
		c.bytes += int64(len(key))
	}
	return c.byScope[key]
}

// NewIndex returns an index that knows no file yet.
func NewIndex(resources model.Resources) *Index {
	x := &Index{}
	x.clear()
	x.account = resources.Cache(model.CacheMemory, func() { tasks.Go(x.settle) })
	return x
}

func (x *Index) clear() {
	x.current.Store(&cache{distinct: map[model.Columns]model.Columns{}, byScope: map[string]*contents{}})
}

// settle reports the cache's size to the budget, and empties it if that is too much. Nothing else drops the entries of
// files that are gone.
func (x *Index) settle() {
	c := x.current.Load()
	c.mu.Lock()
	bytes := c.bytes
	c.mu.Unlock()
	if x.account.Hold(bytes) < bytes {
		x.clear()
		x.account.Hold(0)
	}
}

// lookup is one question to the index.
type lookup struct {
	*cache
	*contents
	index    *Index
	snapshot *query.Snapshot
	// charged is how much of the cache the query pays for, once the index has dropped it.
	charged int64
}

func (x *Index) begin(snapshot *query.Snapshot) *lookup {
	c := x.current.Load()
	return &lookup{cache: c, contents: c.contentsOf(snapshot.Scope()), index: x, snapshot: snapshot}
}

// account finds the memory for what the lookup has added to its cache.
func (l *lookup) account() error {
	if l.index.settle(); l.index.current.Load() == l.cache {
		return nil
	}
	l.mu.Lock()
	more := l.bytes - l.charged
	l.mu.Unlock()
	l.charged += more
	return l.snapshot.Grow(more)
}

// eachBatch visits files that between them have every series and field of a table within a span. All files of a batch are of
// one table, and answer for the span that is given with them. Another program's files have no names that a query could use.
func (l *lookup) eachBatch(ctx context.Context, table string, span model.Span, visit func([]model.File, model.Span) error) error {
	legs, surplus, err := l.snapshot.Cover(ctx, table, span)
	if err != nil {
		return err
	}
	return l.eachBatchOf(ctx, append(legs, surplus...), visit)
}

func (l *lookup) eachBatchOf(ctx context.Context, legs []query.Leg, visit func([]model.File, model.Span) error) error {
	var batch []model.File
	for _, leg := range legs {
		files, err := l.snapshot.State().Files(ctx, model.Selection{Table: leg.Table, Span: leg.Span})
		if err != nil {
			return err
		}
		for file := range files {
			if !host.Owns(file) {
				continue
			}
			if len(batch) == cap(batch) {
				err = l.snapshot.Grow(int64(len(batch)+1) * listedFileBytes)
			}
			if batch = append(batch, file); err == nil && len(batch) == batchFiles {
				err, batch = visit(batch, leg.Span), batch[:0]
			}
			if err != nil {
				return err
			}
		}
		if err, batch = visit(batch, leg.Span), batch[:0]; err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// unhidden returns a file as it was written.
func unhidden(file model.File) *model.File {
	file.PendingDeletes, file.Expired = nil, nil
	return &file
}
