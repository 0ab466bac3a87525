package replica

// Quiet is a wait for the next change to one table. With it a commit wakes only the watches that it
// concerns, and one of a quiet table need not keep up with the history in order to stay within it.
type Quiet struct {
	// Broken is closed once there is a view in which the table has changed.
	Broken  chan struct{}
	table   string
	waiters int
	// through is the last view before that.
	through uint64
}

// AwaitChange begins a wait, which EndWait must end. It returns the index from which the wait counts.
func (r *Replica) AwaitChange(table string) (q *Quiet, from uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if q = r.quiet[table]; q == nil {
		q = &Quiet{Broken: make(chan struct{}), table: table}
		r.quiet[table] = q
	}
	if q.waiters++; r.view != nil {
		from = r.view.Position().Index
	}
	return q, from
}

// EndWait returns an index up to which the table has not changed since the wait began.
func (r *Replica) EndWait(q *Quiet) (through uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.quiet[q.table] != q {
		return q.through
	}
	if q.waiters--; q.waiters == 0 {
		delete(r.quiet, q.table)
	}
	if r.view == nil {
		return 0
	}
	return r.view.Position().Index
}

// breakQuiet ends the waits for the tables that the entries after the present view have changed.
func (r *Replica) breakQuiet() {
	if len(r.quiet) == 0 {
		return
	}
	shown := r.view.Position().Index
	for e := range entriesOf(r.history.after(shown)) {
		if e.index <= shown {
			continue
		}
		for table := range e.edits.Tables() {
			r.wake(r.quiet[string(table)], shown)
		}
		for _, note := range e.notes {
			r.wake(r.quiet[note.Table], shown)
		}
	}
	if shown < r.history.floor { // What the history has lost may have changed any table.
		r.wakeAll()
	}
}

func (r *Replica) wake(q *Quiet, through uint64) {
	if q != nil {
		q.through = through
		delete(r.quiet, q.table)
		close(q.Broken)
	}
}

func (r *Replica) wakeAll() {
	for _, q := range r.quiet {
		r.wake(q, 0)
	}
}
