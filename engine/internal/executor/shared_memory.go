package executor

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/model"
)

// sharedMemory is what the jobs of all tables reserve from. A semaphore serves in order of arrival, so a backlog
// that waited at it would hold up every other table. Backlogs therefore wait in front of it: neither one table,
// nor all large reservations together, get more than three quarters.
type sharedMemory struct {
	*semaphore.Weighted
	large       *semaphore.Weighted
	small, most int64

	mu     sync.Mutex
	tables map[string]*tableShare
}

// tableShare lasts while a job holds some of it or waits for it.
type tableShare struct {
	*semaphore.Weighted
	jobs int
}

func newSharedMemory(size int64) *sharedMemory {
	most := size * 3 / 4
	return &sharedMemory{
		Weighted: semaphore.NewWeighted(size), large: semaphore.NewWeighted(most),
		small: size / 8, most: most, tables: map[string]*tableShare{},
	}
}

// reserve waits for memory to work on files of one table. A job that wants more than a table's share gets all of that.
func (m *sharedMemory) reserve(ctx context.Context, files []model.File, bytes int64) (release func(), err error) {
	var table string
	if len(files) > 0 {
		table = files[0].Table
	}
	bytes = min(bytes, m.most)
	limits := []*semaphore.Weighted{m.join(table)}
	if bytes > m.small {
		limits = append(limits, m.large)
	}
	var held []*semaphore.Weighted
	release = func() {
		for _, limit := range held {
			limit.Release(bytes)
		}
		m.leave(table)
	}
	for _, limit := range append(limits, m.Weighted) {
		if err := limit.Acquire(ctx, bytes); err != nil {
			release()
			return nil, err
		}
		held = append(held, limit)
	}
	return release, nil
}

func (m *sharedMemory) join(table string) *semaphore.Weighted {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tables[table] == nil {
		m.tables[table] = &tableShare{Weighted: semaphore.NewWeighted(m.most)}
	}
	m.tables[table].jobs++
	return m.tables[table].Weighted
}

func (m *sharedMemory) leave(table string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tables[table].jobs--; m.tables[table].jobs == 0 {
		delete(m.tables, table)
	}
}
