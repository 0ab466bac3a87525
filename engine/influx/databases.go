package influx

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/tidewell-grid/keelson/model"
)

// createdDatabases holds the names of the latest CREATE DATABASE statements on this node. A database begins with its first
// write, but InfluxDB's shell will not use one that is not listed. A caller with a scope neither sees
// these names nor adds to them. It is safe for concurrent use.
type createdDatabases struct {
	mu    sync.Mutex
	names []string
}

func (c *createdDatabases) add(ctx context.Context, name string) {
	const most = 64
	if !model.ScopeOf(ctx).IsZero() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(name) <= model.MaxOriginBytes && !slices.Contains(c.names, name) {
		c.names = append(c.names[max(0, len(c.names)-most+1):], strings.Clone(name))
	}
}

func (c *createdDatabases) all(ctx context.Context) []string {
	if !model.ScopeOf(ctx).IsZero() {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.names)
}
