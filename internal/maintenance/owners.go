package maintenance

import "sync"

// owners knows the jobs that a task of this node is responsible for.
type owners struct {
	mu    sync.Mutex // never held across a call that blocks
	owned map[string]*ownedJob
}

type ownedJob struct {
	stalled, overdue bool
	// owesSeals is set for a job of an earlier term that the takeover has gone past.
	owesSeals bool
	sentKeys
	// unanswered holds the keys of noteUnanswered.
	unanswered []string
}

func (o *owners) own(id []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.owned[string(id)] = new(ownedJob)
}

func (o *owners) disown(id []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.owned, string(id))
}

func (o *owners) isOwned(id []byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	_, owned := o.owned[string(id)]
	return owned
}

// amend changes what is known of a job, if it is owned.
func (o *owners) amend(id []byte, change func(*ownedJob)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if job := o.owned[string(id)]; job != nil {
		change(job)
	}
}

// markHeldUp reports whether an owned job has stalled for the first time, and whether it is overdue for the first time.
func (o *owners) markHeldUp(h holdup) (stalled, overdue bool) {
	o.amend(h.job.Id, func(job *ownedJob) {
		stalled, overdue = !job.stalled, h.overdue && !job.overdue
		job.stalled, job.overdue = true, job.overdue || overdue
	})
	return stalled, overdue
}

// onlyDenied reports whether the bucket has denied an upload of an owned job, and none can land any more.
func (o *owners) onlyDenied(id []byte) (only bool) {
	o.amend(id, func(job *ownedJob) { only = job.denied && len(job.unsettled) == 0 })
	return only
}
