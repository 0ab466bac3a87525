package service

import (
	"context"
	"slices"
	"sync"
)

// turnsPerTable keeps the changes that nine writers have announced for a table within the 64 that the log remembers.
// One that it had forgotten would pass for the database's own.
const turnsPerTable = 7

// tableTurns bounds the changes of each table that this node has announced, and has no answer to. The zero value is ready.
type tableTurns struct {
	mu    sync.Mutex
	taken map[string]int
	// freed is closed when a turn ends.
	freed chan struct{}
}

// take waits until all the tables have a turn free. It holds none meanwhile, so two callers cannot block each other.
func (t *tableTurns) take(ctx context.Context, tables []string) (release func(), _ error) {
	for {
		freed, taken := t.tryTake(tables)
		if taken {
			return func() { t.release(tables) }, nil
		}
		select {
		case <-freed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (t *tableTurns) tryTake(tables []string) (freed <-chan struct{}, taken bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.taken == nil {
		t.taken, t.freed = map[string]int{}, make(chan struct{})
	}
	if slices.ContainsFunc(tables, func(table string) bool { return t.taken[table] >= turnsPerTable }) {
		return t.freed, false
	}
	for _, table := range tables {
		t.taken[table]++
	}
	return nil, true
}

func (t *tableTurns) release(tables []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, table := range tables {
		t.taken[table]--
		if t.taken[table] == 0 {
			delete(t.taken, table)
		}
	}
	close(t.freed)
	t.freed = make(chan struct{})
}
