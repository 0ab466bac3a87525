package tally

import (
	"sync"

	"github.com/tidewell-grid/keelson/engine/internal/tasks"
)

// sectionQueue holds the sections that await counting in one partition, in the order of their row groups. The first visit
// to find it unserved counts all of them, whichever group they belong to. So no visit holds a core to wait for a partition.
type sectionQueue struct {
	mu       sync.Mutex
	sections []*section
	server   *group
}

func (q *sectionQueue) push(s *section) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.sections = append(q.sections, s)
}

// next returns nil if the queue is empty or has another server. A caller that gets a section must ask again.
func (q *sectionQueue) next(server *group) (s *section) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.server != nil && q.server != server:
	case len(q.sections) == 0:
		q.server, q.sections = nil, nil
	default:
		q.server, s, q.sections = server, q.sections[0], q.sections[1:]
	}
	return s
}

// countQueued serves the queues in which a group has a section.
func (t *Tally) countQueued(g *group) {
	// The sections of one group may be counted side by side, so each server has scratch of its own.
	server := groups.Get().(*group)
	defer server.release()
	for i := range g.sections {
		q := &g.sections[i].queue
		for s := q.next(server); s != nil; s = q.next(server) {
			t.countFor(server, s)
		}
	}
	t.noteDoubts(server)
}

// countFor turns a panic into the section's error, since other groups wait for the rest of the queue.
func (t *Tally) countFor(server *group, s *section) {
	defer s.group.uncounted.Done()
	server.Group, server.window, server.stamp, server.doubted = s.group.Group, t.Window, s.group.stamp, 0
	s.err = tasks.Call(func() error { return t.countSection(server, s) })
	if server.doubted > 0 {
		t.doubted.Add(server.doubted)
	}
}

// awaitSections returns the first error of a queued group's sections, once all have been counted.
func (g *group) awaitSections() error {
	g.uncounted.Wait()
	for i := range g.sections {
		if err := g.sections[i].err; err != nil {
			return err
		}
	}
	return nil
}
