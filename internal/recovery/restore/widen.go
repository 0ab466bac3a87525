package restore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
)

// WidenedError refuses a restore that would take points which nobody deleted, since a repeated delete cuts a window that
// the restored state cannot make again, or a repeated drop comes before its rollups have counted them.
type WidenedError struct {
	// Deletes are the deletes and drops that would do so. Each names its rollups in Widened or in Uncounted.
	Deletes []past.Delete
}

func (e *WidenedError) Error() string {
	var causes []string
	for _, d := range e.Deletes {
		rollups := strings.Join(d.Widened, " and ")
		switch {
		case len(d.Widened) == 0:
			causes = append(causes, fmt.Sprintf("the drop of %s at index %d takes rows that %s counted only after the restored state", d.Table, d.Index, strings.Join(d.Uncounted, " and ")))
		case d.Drop:
			causes = append(causes, fmt.Sprintf("the drop of %s at index %d leaves %s no rows from which to make a window again that a delete has cut", d.Table, d.Index, rollups))
		default:
			causes = append(causes, fmt.Sprintf("the delete at index %d cuts a window that %s cannot make again", d.Index, rollups))
		}
	}
	return "the restore would lose points that nobody deleted: " + strings.Join(causes, "; ")
}

// planRepeats finds what the repeated deletes need in order to take no more than they did. It lets them take more only if
// the request says so.
func (r *Restore) planRepeats(request Request) error {
	for i := range r.Deletes {
		if d := &r.Deletes[i]; d.Drop && d.IsRepeated() {
			d.Uncounted = r.past.countedLater(d)
		}
	}
	repeated, err := r.rehearse()
	if err == nil && r.resumeFor(repeated) {
		repeated, err = r.rehearse()
	}
	if err != nil || request.Widen {
		return err
	}
	if losing := slices.DeleteFunc(repeated, func(d past.Delete) bool { return !d.TakesMore() }); len(losing) > 0 {
		return &WidenedError{losing}
	}
	return nil
}

// countedLater returns the rollups that have outlived a drop with points which only the dropped table has in the source.
func (p *aftermath) countedLater(drop *past.Delete) (rollups []string) {
	// With no state from after the drop, any rollup of the latest one may have caught up.
	outcomeKnown := drop.Index <= p.latest.Position().Index
	for later := range p.latest.Jobs().RollupsOf(drop.Table) {
		counters := append([]string{later.Into}, p.latest.Jobs().RollupsAbove(later.Into)...)
		for span := range p.source.Jobs().Uncounted(drop.Table, later, p.source) {
			if !outcomeKnown || p.latest.Jobs().ShowsAny(p.latest, counters, span) {
				rollups = append(rollups, later.Into)
				break
			}
		}
	}
	return rollups
}

// resumeFor has each delete that a rehearsal has widened in a cleared rollup set that rollup again, if the old cluster had done
// so by then. The window is then made again, as it was. It reports whether there is such a delete.
func (r *Restore) resumeFor(rehearsed []past.Delete) (resumes bool) {
	for i, d := range rehearsed {
		if d.Drop || !d.IsRepeated() {
			continue
		}
		for _, rollup := range d.Widened {
			if r.wasSetAgain(rollup, d.Index) {
				r.Deletes[i].Resumes, resumes = append(r.Deletes[i].Resumes, rollup), true
			}
		}
	}
	return resumes
}

// wasSetAgain reports whether a rollup that is cleared in the source was set as before at an index, by an order that stands.
func (r *Restore) wasSetAgain(rollup string, index uint64) (set bool) {
	cleared := r.past.source.Jobs().Table(rollup).Rollup
	if cleared == nil || !cleared.Cleared {
		return false
	}
	for _, order := range r.past.orders {
		if order.Index >= index || order.Table != cleared.Source || slices.Contains(r.Undone, order.Index) {
			continue
		}
		if policy := order.GetSet(); policy.GetInto() == rollup {
			set = policy.Window == cleared.Window
		} else if order.GetClear() == jobs.Rollup && cmp.Or(order.Into, rollup) == rollup {
			set = false
		}
	}
	return set
}

// rehearse begins the new epoch on a copy of the source, and returns what became of each delete. That depends on the
// repeats before it, so no look at the source alone can tell.
func (r *Restore) rehearse() ([]past.Delete, error) {
	repeats := slices.ContainsFunc(r.Deletes, func(d past.Delete) bool { return d.IsRepeated() })
	if !repeats || len(r.past.source.Jobs().Links()) == 0 {
		return slices.Clone(r.Deletes), nil
	}
	trial, err := copyOf(r.past.source)
	if err != nil {
		return nil, err
	}
	report := r.Report
	report.Deletes, report.Start.Time = slices.Clone(r.Deletes), r.now().UTC()
	err = begin(&report, trial, 0)
	return report.Deletes, err
}
