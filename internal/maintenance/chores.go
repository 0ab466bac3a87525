package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// A chore is work of a leader that is no job, so that no setback shows its failures.
type chore int

const (
	trimming chore = iota
	findingStrays
	forgettingNames
	watchingVersions
	choreCount
)

var choreComplaints = [choreCount]string{
	trimming:         "cannot trim the archive",
	findingStrays:    "cannot list what old checkpoints have left in the bucket",
	forgettingNames:  "cannot replace erased names in the bucket's records",
	watchingVersions: "cannot see whether the old versions of erased objects have expired",
}

const (
	// A chore is named once it has failed so often in a row.
	choreFailures = 4
	// The pause after a failure doubles between these. It is longer if the attempts would take over a part in choreShare of the time.
	firstChorePause, lastChorePause = 2 * time.Second, 16 * time.Second
	choreShare                      = 10
)

// failingChores holds the last error of each chore that keeps failing.
type failingChores struct {
	mu         sync.Mutex
	complaints [choreCount]string
}

func (f *failingChores) set(c chore, complaint string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.complaints[c] = complaint
}

// FailingChore says which of a leader's chores keeps failing, and why, or nothing.
func (w *Runner) FailingChore() string {
	w.chores.mu.Lock()
	defer w.chores.mu.Unlock()
	return cmp.Or(w.chores.complaints[:]...)
}

// startChore has a task persist in a chore, unless one does already.
func (l *leader) startChore(ctx context.Context, c chore, attempt func() error) {
	if l.choreRuns[c].CompareAndSwap(false, true) {
		l.tasks.Go(func() {
			defer l.choreRuns[c].Store(false)
			l.persist(ctx, c, attempt)
		})
	}
}

// persist repeats a chore until it succeeds or ctx ends, and has it named meanwhile. The failures during an outage of
// the whole bucket do not count, since that is named by itself.
func (l *leader) persist(ctx context.Context, c chore, attempt func() error) {
	defer l.runner.chores.set(c, "")
	for failures, pause := 0, firstChorePause; ; pause = min(2*pause, lastChorePause) {
		began := l.Runtime.Now()
		err := attempt()
		if err == nil || ctx.Err() != nil {
			return
		}
		took := l.Runtime.Now().Sub(began)
		l.Logger.Warn(choreComplaints[c], "error", err)
		if l.bucketAnswers(ctx) {
			failures++
		}
		if failures >= choreFailures {
			l.runner.chores.set(c, jobs.Brief(fmt.Sprintf("%s: %v", choreComplaints[c], err)))
		}
		if l.Runtime.Sleep(ctx, max(pause, min(choreShare*took, straySearchInterval))) != nil {
			return
		}
	}
}

func (l *leader) bucketAnswers(ctx context.Context) bool {
	ctx, cancel := l.Runtime.WithTimeout(ctx, maxPatience)
	defer cancel()
	_, _, err := l.Bucket.Get(ctx, layout.HeadKey)
	return err == nil || errors.Is(err, bucket.ErrNotFound)
}
