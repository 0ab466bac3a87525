package state

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// maxNamedConflicts bounds the conflicts that an error spells out.
const maxNamedConflicts = 20

// everyTable is the table of an order that names none, such as the confirming of the clock.
const everyTable = ""

// Redo makes the history in which some commands were never given.
//
// To leave those out of a replay is not enough, since later merges, expiries and rollups have written their effect
// into files. So a redo starts from the state just before the first of them. To the tables that they touch it applies only
// what clients saved. The ordinary rules judge that, and the result is an ordinary history in which the maintenance of
// those tables was slow. Its work is all due again. The other tables end as they were.
//
// The result is exact, or else Err names each later command that cannot stand without the undone ones.
type Redo struct {
	s        *State
	undo     map[uint64]bool
	undone   []uint64
	requires []uint64
	// orders holds those among the undone commands.
	orders map[uint64]*logpb.Order
	// erasers are the undone deletes and drops.
	erasers []eraser
	// overtaken holds the changes that those have refused, until one that trims them is saved. unlisted holds the keys of
	// their files that have then entered this history.
	overtaken []overtaken
	unlisted  map[string]bool
	// diverged holds the tables whose maintenance is left out.
	diverged map[string]bool
	// open holds the jobs that are open in the log's history, by id. unmade holds, by table, the windows that
	// have landed only there.
	open   map[string]*logpb.Job
	unmade map[string]spans.Timeline
	// cleared holds the conflict of each rollup that was cleared with such windows. A later order may end it.
	cleared   map[string]Conflict
	conflicts []Conflict
	misuse    error
	// freed holds those of noteFreed.
	freed map[original]bool
	// occupied says whether a table had rows when the last copy into it began.
	occupied map[string]bool
	// uncertified is as in CheckCertified.
	uncertified error
}

// Conflict is a command that depends on one which is undone.
type Conflict struct {
	Index uint64
	// What describes the command, and Why says what is wrong with it now.
	What, Why string
	// Order is nil if it is a change of files.
	Order *logpb.Order
	// Overtaken is set if it is only a commit that an undone delete has refused.
	Overtaken bool
}

// ConflictError refuses a redo. Each of its commands can be undone too.
type ConflictError struct{ Conflicts []Conflict }

func (e *ConflictError) Error() string {
	var text strings.Builder
	text.WriteString("later commands depend on what is undone:")
	for _, c := range e.Conflicts[:min(len(e.Conflicts), maxNamedConflicts)] {
		fmt.Fprintf(&text, "\n  index %d, %s: %s", c.Index, c.What, c.Why)
	}
	if more := len(e.Conflicts) - maxNamedConflicts; more > 0 {
		fmt.Fprintf(&text, "\n  and %d more", more)
	}
	return text.String()
}

// BeginRedo takes over a state from before the commands at some indexes. Give the Redo every later entry, in order.
func (s *State) BeginRedo(undo []uint64) *Redo {
	r := &Redo{
		s: s, undo: map[uint64]bool{}, orders: map[uint64]*logpb.Order{}, diverged: map[string]bool{}, open: map[string]*logpb.Job{},
		unmade: map[string]spans.Timeline{}, cleared: map[string]Conflict{}, freed: map[original]bool{},
		unlisted: map[string]bool{}, occupied: map[string]bool{},
	}
	for _, index := range undo {
		r.undo[index] = true
	}
	r.noteOpen(s.jobs.Open()...)
	s.jobs.EndWhere(s.env(), r.skips)
	return r
}

// Undone returns the indexes of the commands that have been left out so far.
func (r *Redo) Undone() []uint64 { return r.undone }

// UndoneOrder returns the order that has been left out at an index, or nil.
func (r *Redo) UndoneOrder(index uint64) *logpb.Order { return r.orders[index] }

// Err returns a *ConflictError, or says that an index to undo is not that of an order or of a change of files.
func (r *Redo) Err() error {
	conflicts := slices.AppendSeq(slices.Concat(r.conflicts, r.overtakenConflicts()), maps.Values(r.cleared))
	if r.misuse != nil || len(conflicts) == 0 {
		return r.misuse
	}
	slices.SortFunc(conflicts, func(a, b Conflict) int { return cmp.Compare(a.Index, b.Index) })
	return &ConflictError{conflicts}
}

// Apply takes the next entry. Its index stays, since later entries name it.
func (r *Redo) Apply(e Logged) {
	defer func() {
		if r.s.position.Index < e.Index {
			r.s.Apply(Entry{Index: e.Index, Term: e.Term})
		}
	}()
	if encoded, ok := cutChange(e.Data); ok {
		var d decoder
		change, _, _ := d.change(encoded)
		r.change(e, change, d.part)
		return
	}
	cmd, _ := decode(e.Data) // A malformed command was refused.
	switch order := cmd.GetJobs().GetOrder(); {
	case order != nil && e.Verdict == Applied && !isAboutMaintenance(order):
		r.order(e, order)
	case r.undo[e.Index]:
		r.misuse = errors.Join(r.misuse, fmt.Errorf("no order or change of files that can be undone was saved at index %d", e.Index))
	case e.Verdict != Applied, cmd.GetMark() != nil:
	case cmd.GetJobs() != nil:
		r.maintain(e, cmd.GetJobs())
	default:
		if cmd.GetRaise() != nil {
			r.noteUncertified()
		}
		r.s.Apply(e.Entry) // The time, the members and the level owe nothing to any order.
	}
}

// isAboutMaintenance reports whether an order names a job or a tombstone, which a redo does not have. The caller
// carries the holds over from the latest state.
func isAboutMaintenance(order *logpb.Order) bool {
	return order.GetRetry() != nil || order.GetHold() != nil || order.GetReleaseHold() != nil
}

func (r *Redo) order(e Logged, order *logpb.Order) {
	names := []string{order.Table}
	if into := order.GetSet().GetInto(); into != "" {
		names = append(names, into)
	}
	if r.undo[e.Index] || len(names) > 1 && r.diverged[names[0]] != r.diverged[names[1]] {
		r.Diverge(names...)
	}
	if r.undo[e.Index] {
		r.noteFreed(order)
		if r.undone, r.orders[e.Index] = append(r.undone, e.Index), order; order.GetDelete() != nil || order.GetDrop() != nil {
			r.erasers = append(r.erasers, eraser{e.Index, *tables.OvertakerOf(order)})
		}
		return
	}
	var err error
	if reopened := order.GetReopen(); reopened != nil { // A node checks this before it proposes the order.
		err = r.s.jobs.CheckReload(order.Table, spans.Of(reopened), jobs.Clock(r.s.clock))
	} else if order.GetLost() != nil {
		err = r.CheckMade(order.Table)
	}
	r.followCleared(e, order)
	before, _ := r.s.jobs.OrderCount()
	if err == nil {
		err = r.apply(e)
	}
	if order.GetClear() == jobs.Retention && model.ReasonOf(err) == model.NotFound { // It has only cleared the mistake.
		err = nil
	}
	if after, _ := r.s.jobs.OrderCount(); after > before && !e.Recorded {
		err = errors.New("it changed nothing when it was given, and now it would")
	}
	if err != nil {
		r.conflicts = append(r.conflicts, conflictOf(e, order, err))
	}
}

func (r *Redo) change(e Logged, change model.Change, part CopyPart) {
	if e.Verdict == Applied && part != NoCopy {
		r.noteCopy(change.Add[0].Table, part)
	}
	if e.Verdict == Verdict(model.Conflict) {
		r.noteOvertaken(e, change)
	}
	var err error
	switch {
	case r.undo[e.Index]:
		r.undone = append(r.undone, e.Index)
		for _, file := range slices.Concat(change.Add, change.Remove) {
			if e.Verdict == Applied {
				r.Diverge(file.Table)
			}
		}
	case e.Verdict == Applied && part != NoCopy && r.occupied[change.Add[0].Table]:
		err = errors.New("it copies from a backup into a table that would still have rows")
	case e.Verdict == Applied && !change.Trims.IsZero():
		err = r.applyTrimmed(e, change)
	case e.Verdict == Applied:
		if err = cmp.Or(r.checkHeeded(change.Remove), r.checkNotFreed(change.Add)); err == nil {
			err = r.apply(e)
		}
	}
	if err != nil {
		r.conflicts = append(r.conflicts, Conflict{Index: e.Index, What: describeChange(change), Why: err.Error()})
	}
}

// noteCopy judges a copy again. A node allows one only into an empty table, since it knows of no later delete or correction.
func (r *Redo) noteCopy(table string, part CopyPart) {
	_, judged := r.occupied[table]
	if judged && part == RestOfCopy { // A first part with no rows saves nothing.
		return
	}
	r.occupied[table] = false
	if !r.diverged[table] {
		return
	}
	for file := range (jobFiles{r.s}).Files(model.Selection{Table: table, Span: model.AllTime()}) {
		if !r.s.jobs.Table(table).HidesAll(&file) {
			r.occupied[table] = true
			return
		}
	}
}

func describeChange(change model.Change) string {
	if len(change.Add)+len(change.Remove) == 0 {
		return fmt.Sprintf("the declaration of the windows of %q", slices.Collect(maps.Keys(change.Origins)))
	}
	return fmt.Sprintf("a change of the files of %q", slices.Concat(change.Add, change.Remove)[0].Table)
}

// apply lifts the limits on pending deletes, since those had finished one after another.
func (r *Redo) apply(e Logged) (err error) {
	r.s.jobs.WithoutLimits(func() { err = r.s.Apply(e.Entry).Err() })
	return err
}

// checkHeeded refuses a swap whose client has left rows out for a delete or an expiry that this history lacks.
func (r *Redo) checkHeeded(removed []model.File) error {
	for _, named := range removed {
		file, live := r.s.catalog.Lookup(named.Table, named.ID, named.Span)
		if !live {
			return fmt.Errorf("it removes file %s, which is not there without the undone commands and the maintenance since", named.ID)
		}
		file.PendingDeletes, file.Expired = named.PendingDeletes, named.Expired
		if err := r.s.jobs.Table(file.Table).CheckStillHidden(&file); err != nil && (r.diverged[file.Table] || r.diverged[everyTable]) {
			return err
		}
	}
	return nil
}

func conflictOf(e Logged, order *logpb.Order, why error) Conflict {
	return Conflict{Index: e.Index, What: describeOrder(order), Why: why.Error(), Order: order}
}

func describeOrder(order *logpb.Order) string {
	message := order.ProtoReflect()
	action := message.WhichOneof(message.Descriptor().Oneofs().ByName("action")).Name()
	if order.Table == "" {
		return fmt.Sprintf("the order %q", action)
	}
	return fmt.Sprintf("the order %q on table %q", action, order.Table)
}
