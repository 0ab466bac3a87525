package model

import "sync"

// SharedDeletes is a long list of a table's pending deletes, which lasts until those change. A listing with
// Selection.Sharing gives each file a tail of it, so a reader can index the list once for all files and all queries.
type SharedDeletes struct {
	// List is in the order of the log.
	List []Delete

	once    sync.Once
	derived any
}

// Derived returns what the first call's function has made of the list.
func (s *SharedDeletes) Derived(derive func() any) any {
	s.once.Do(func() { s.derived = derive() })
	return s.derived
}

// SharedFrom returns the place in Shared at which the file's deletes begin. It reports false if they are no tail of that.
func (f *File) SharedFrom() (int, bool) {
	if f.Shared == nil || len(f.PendingDeletes) == 0 {
		return 0, false
	}
	from := len(f.Shared.List) - len(f.PendingDeletes)
	return from, from >= 0 && &f.Shared.List[from] == &f.PendingDeletes[0]
}
