package maintenance

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// A leader drafts a window's outputs within draftLead of when it is due, once it has had no new file for draftQuiet. One
// more file mostly voids the whole draft.
const (
	draftLead  = 2 * time.Second
	draftQuiet = 2 * foldPause
)

// coming is the outputs of a job that has yet to land them. It is handed up again once they are stored, since an upload that
// was sent twice may end under another key.
type coming struct {
	job   []byte
	files []model.File
}

// stored returns the files under the keys at which they will land.
func (c coming) stored(term *worker) coming {
	c.files = slices.Clone(c.files)
	term.amend(c.job, func(own *ownedJob) {
		for i := range c.files {
			if key, found := own.stored[c.files[i].Key]; found {
				c.files[i].ID, _ = model.KeyID(key) // checked when it was reserved
				c.files[i].Key = key
			}
		}
	})
	return c
}

// handUp has the folds above sum a window's first outputs while those are uploaded, if their own windows wait for nothing
// else. That is a bet: should the job fail, they are left with sums of files that no listing has, and count again.
func (f *fold) handUp(view *state.View, c coming) {
	for _, above := range f.foldsAbove() {
		if above.drafts() && plan.FallsDueWith(view, above.task, f.task) {
			above.coming.Store(&c)
			above.handed.Store(&c)
			above.wake.Raise()
			above.hands.Raise()
		}
	}
}

func (f *fold) drafts() bool {
	sums := f.striped.Load()
	if sums == nil {
		return false
	}
	_, drafts := (*sums).(model.DraftingFold)
	return drafts
}

// foldsAbove returns those of the rollups that read this one's window.
func (f *fold) foldsAbove() (folds []*fold) {
	for _, window := range f.runner.folds.Windows() {
		if above, kept := window.Fold.(*fold); kept && above.task.Table == f.task.Into && above.task.Span.Overlaps(f.task.Span) {
			folds = append(folds, above)
		}
	}
	return folds
}

// takeComing reports whether the fold has been given the files of a job that is still open. No listing agrees with its sums until then.
func (f *fold) takeComing(view *state.View) bool {
	switch c := f.coming.Swap(nil); {
	case c == nil:
	case f.awaited != nil && bytes.Equal(f.awaited.job, c.job):
		for i, given := range f.awaited.files {
			if given.Key != c.files[i].Key {
				f.trail.fold.Replace([]model.File{given}, c.files[i:i+1])
			}
		}
		f.awaited = c
	case view.Jobs().Job(c.job) != nil:
		f.trail.unread, f.awaited, f.changed = append(f.trail.unread, c.files...), c, f.Runtime.Now()
	}
	if f.awaited != nil && view.Jobs().Job(f.awaited.job) == nil {
		f.awaited = nil
	}
	return f.awaited != nil
}

// draft has a little of the window's outputs encoded, if its job will soon want them. It reports whether there is more to do.
func (f *fold) draft(ctx context.Context, view *state.View) (more bool, err error) {
	sums, drafts := f.trail.fold.(model.DraftingFold)
	if !drafts || !f.runner.Leads() || f.draftedFor.Equal(f.changed) {
		return false, nil
	}
	if f.awaited == nil && (f.Runtime.Now().Sub(f.changed) < draftQuiet || !plan.IsFirstDueWithin(view, f.task, draftLead)) {
		return false, nil
	}
	var done bool
	err = f.call(func() (err error) {
		done, err = sums.Draft(ctx, plan.PartsOf(f, model.Striping{}))
		return err
	})
	if done || err != nil {
		f.draftedFor = f.changed
	}
	return !done && err == nil, err
}

// wakeFolds lets a new leader draft the windows that are due while it takes over.
func (w *Runner) wakeFolds() {
	for _, window := range w.folds.Windows() {
		if f, kept := window.Fold.(*fold); kept {
			f.wake.Raise()
		}
	}
}
