package executor

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
)

// encodedResults keeps the row groups that a fold's results were encoded to, so that a window can be encoded
// before it is due. The zero value is empty.
type encodedResults struct {
	bytes atomic.Int64

	mu      sync.Mutex
	entries map[encodedKey]encodedRows
}

// encodedKey names rows by their place in memory. A result never changes, and a tally whose sums do makes a new one.
type encodedKey struct {
	result *tally.Result
	first  *uint32
	count  int
}

type encodedRows struct {
	schema parquetfile.Schema
	groups []parquetfile.Encoded
}

func (e encodedRows) size() (bytes int64) {
	for _, group := range e.groups {
		bytes += int64(group.Len())
	}
	return bytes
}

// get encodes the rows unless it has them in that schema.
func (c *encodedResults) get(rows tally.Rows, schema parquetfile.Schema, encode func() ([]parquetfile.Encoded, error)) ([]parquetfile.Encoded, error) {
	key := encodedKey{rows.Of, &rows.Slots[0], len(rows.Slots)}
	c.mu.Lock()
	known := c.entries[key]
	c.mu.Unlock()
	if maps.Equal(known.schema, schema) {
		return known.groups, nil
	}
	groups, err := encode()
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries == nil {
		c.entries = map[encodedKey]encodedRows{}
	}
	c.entries[key] = encodedRows{schema, groups}
	c.bytes.Add(c.entries[key].size() - known.size())
	return groups, nil
}

// keep drops the rows of all other results.
func (c *encodedResults) keep(wanted func(*tally.Result) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, rows := range c.entries {
		if !wanted(key.result) {
			delete(c.entries, key)
			c.bytes.Add(-rows.size())
		}
	}
}
