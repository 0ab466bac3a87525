package roster

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// DefaultPriority is that of a writer which has been given none.
const DefaultPriority = 1

// Priority says how much an operator wants a writer to lead. It goes by name, so it outlasts a disk.
func (r Roster) Priority(id uint64) uint32 {
	for _, p := range r.Priorities {
		if m, _ := r.Member(id); m.Name == p.Name {
			return p.Priority
		}
	}
	return DefaultPriority
}

// WithPriority returns the roster with a writer's new priority, and none for names that have left.
func (r Roster) WithPriority(set *logpb.Priority) (Roster, error) {
	isWriter := func(name string) bool {
		return slices.ContainsFunc(r.Writers(), func(m Member) bool { return m.Name == name })
	}
	if !isWriter(set.Name) {
		return r, model.Refuse(model.NotFound, "no writer is named %.128q", set.Name)
	}
	r.Priorities = slices.DeleteFunc(slices.Clone(r.Priorities), func(p *logpb.Priority) bool { return p.Name == set.Name || !isWriter(p.Name) })
	if set.Priority != DefaultPriority {
		r.Priorities = append(r.Priorities, set)
	}
	return r, nil
}
