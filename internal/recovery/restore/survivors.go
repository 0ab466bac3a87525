package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/node"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// A plain commit is confirmed before the archive has it, but not before most disks do. So a restore goes on from the
// archive with the log that an election among the survivors would choose, uncommitted entries and all. No survivor need
// know that the last commits were confirmed, and a client that got no answer allows for either outcome.

// These are the reasons that a caveat gives for doing without a survivor's log.
var (
	errLacksChanges = errors.New("it lacks changes that the bucket has")
	// ErrHaltedSnapshot is that of a log which no longer reaches back to the archive's end. A halt says that the bucket knows another
	// history, and a snapshot does not show where the two have parted.
	ErrHaltedSnapshot = errors.New("it begins after the cluster had halted")
)

// ReadDirectory is node.ReadRemains on some machine's disks.
type ReadDirectory func(path string) (*node.Remains, io.Closer, error)

// callRoll finds out what has become of each writer, and gathers the logs of those that survive.
func (r *Restore) callRoll(ctx context.Context, members roster.Roster, request Request) error {
	found := r.watcher.traces
	ofOtherEpoch := func(w discovery.Witness) bool { return w.Epoch != found.Epoch }
	r.watcher.roll = newRoll(members, slices.DeleteFunc(slices.Clone(found.Witnesses), ofOtherEpoch))
	for _, name := range request.Lost {
		if err := r.watcher.roll.lose(name); err != nil {
			return err
		}
	}
	if err := r.readDirectories(request.Dirs); err != nil {
		return err
	}
	return r.readTails(ctx)
}

// readDirectories reads those that are given, and those that the witnesses name on this machine. It holds all their
// locks together, which shows an instant at which none of those writers ran.
func (r *Restore) readDirectories(given []string) (err error) {
	var locks []io.Closer
	defer func() {
		for _, lock := range locks {
			err = errors.Join(err, lock.Close())
		}
	}()
	for _, path := range given {
		remains, lock, err := r.cfg.ReadDirectory(path)
		if err != nil {
			return err
		}
		locks = append(locks, lock)
		if err := r.acceptGiven(path, remains); err != nil {
			return err
		}
	}
	for _, v := range r.watcher.roll.veterans {
		if r.cfg.ReadDirectory == nil || v.account == past.Lost || v.witness.Path == "" || !r.usedThisBucket(v) {
			continue
		}
		remains, lock, err := r.cfg.ReadDirectory(v.witness.Path)
		if err != nil { // It was given, or the writer runs, or has lost it, or was on another machine.
			unread, isThere := errors.AsType[*node.UnreadError](err)
			v.hasUnreadLog = isThere && unread.ID == v.ID || errors.Is(err, fs.ErrPermission)
			continue
		}
		locks = append(locks, lock)
		switch {
		case remains.ID != v.ID:
		case !v.hasOutrun(remains):
			v.takeDirectory(remains, true)
		case v.wouldGain(remains.Log.Last()):
			r.takeOutrun(v.witness.Path, remains, v)
		}
	}
	return nil
}

// usedThisBucket keeps the restore of a copy from taking what the original's writers have saved since.
func (r *Restore) usedThisBucket(v *veteran) bool {
	return r.cfg.Watch.Place.IsNamedBy(v.witness.Bucket) && !r.watcher.countsAsCopy()
}

// takeOutrun takes the log of a directory that does not account for its writer.
func (r *Restore) takeOutrun(path string, remains *node.Remains, v *veteran) {
	r.AddCaveat("%s is an older or incomplete copy of the directory of %s, which has saved more than it holds.", path, v.Name)
	v.remains, v.log = remains, &remains.Log
}

func (r *Restore) acceptGiven(path string, remains *node.Remains) error {
	v := r.watcher.roll.find(remains.ID)
	switch {
	case remains.Cluster.ID != r.Cluster:
		return fmt.Errorf("%s is of another cluster than this bucket's", path)
	case v == nil:
		r.AddCaveat("%s is not used, since the cluster has replaced or removed that writer.", path)
	case v.account == past.Lost:
		return fmt.Errorf("%s is named as lost, and %s is its directory", v.Name, path)
	case v.remains != nil:
		return fmt.Errorf("%s is a second directory of %s", path, v.Name)
	case remains.Cluster.Epoch < r.watcher.traces.Epoch:
		r.AddCaveat("%s adds no commit, since an earlier restore has ended its epoch. A writer that starts on it lists any that were lost, in set-aside/.", path)
		v.takeDirectory(remains, false)
	case v.hasOutrun(remains):
		r.takeOutrun(path, remains, v)
	default:
		v.takeDirectory(remains, r.isOriginal(path, v))
	}
	return nil
}

// isOriginal reports whether a path is known to lead to the directory on which a writer last ran.
func (r *Restore) isOriginal(path string, v *veteran) bool {
	return path == v.witness.Path || r.cfg.Locate != nil && r.cfg.Locate(node.Landmark(path)) == v.witness.Directory
}

// readTails reads what the writers with no leader have left in the bucket. That counts whatever has become of
// their disks since. The watch then finds out which of them still run.
func (r *Restore) readTails(ctx context.Context) error {
	for _, v := range r.watcher.roll.veterans {
		left := v.witness.Left
		if left.Index == 0 || !v.wouldGain(left) {
			continue
		}
		if !trust.Newer(left, r.watcher.traces.End.Last) {
			v.log = &archive.Tail{Start: left}
			continue
		}
		switch tail, err := archive.ReadTail(ctx, r.cfg.Store, v.ID); {
		case errors.Is(err, bucket.ErrNotFound), errors.Is(err, archive.ErrDamaged):
		case err != nil:
			return err
		case tail.Last() == left:
			v.log = &tail
		}
	}
	return nil
}

// takeSurvivors returns the tip with all that the best of the survivors' logs has beyond it.
func (r *Restore) takeSurvivors(last tip) (tip, error) {
	if end := r.watcher.traces.End; last.state == nil || last.broken != nil || end.Unread != nil || end.Number == 0 {
		r.passedOverLog = true
		return last, nil
	}
	from := last.state.Position()
	for _, v := range r.watcher.roll.givers() {
		if !trust.Newer(v.log.Last(), from) {
			continue
		}
		extended, err := r.follow(last, v)
		if err == nil {
			r.Recovered = extended.state.Position().Index - from.Index
			return extended, nil
		}
		if !errors.Is(err, errLacksChanges) && !errors.Is(err, ErrHaltedSnapshot) {
			return last, fmt.Errorf("the log of %s cannot be applied: %w", v.Name, err)
		}
		r.passedOverLog, v.outOfReach = true, v.account != past.Lost && v.remains == nil && v.log.Start.Index > from.Index
		r.AddCaveat("The log of %s is not used, since %v.", v.Name, err)
	}
	return last, nil
}

// follow applies a survivor's log to the tip, if it is of the same history.
func (r *Restore) follow(last tip, v *veteran) (tip, error) {
	beyond, reaches := v.log.After(last.state.Position())
	if !reaches {
		return r.followSnapshot(last, v)
	}
	if err := r.applyAll(last.state, beyond); err != nil {
		return last, err
	}
	r.planStopper(last.state.View(), v.log)
	return last, nil
}

// followSnapshot is follow for a log that begins after the tip, as it does once the bucket has been down for long.
func (r *Restore) followSnapshot(last tip, v *veteran) (tip, error) {
	if v.remains == nil || v.log.Start.Index <= last.state.Position().Index {
		return last, errLacksChanges
	}
	s, err := v.remains.Snapshot()
	if err != nil {
		return last, err
	}
	view := s.View()
	if view.Jobs().Halt() != "" {
		return last, ErrHaltedSnapshot
	}
	beyond, reaches := v.log.After(s.Position())
	if !reaches || past.IsFork(view.Position(), view.Roster(), r.watcher.traces.End.Cursor) {
		return last, errLacksChanges
	}
	known := r.watcher.roll.voters
	r.watcher.roll.voters = append(r.watcher.roll.voters, view.Roster().Voters())
	err = r.applyAll(s, beyond)
	// A checkpoint is intended after its own index, so only the log may know of the tip's.
	if !r.continues(view, last) && (err != nil || !r.continues(s.View(), last)) {
		r.watcher.roll.voters = known
		return last, errLacksChanges
	}
	return tip{state: s, base: view}, err
}

// applyAll also notes each configuration that the entries lead through, since any of them may be the last that was committed.
func (r *Restore) applyAll(s *state.State, entries []state.Entry) error {
	for _, e := range entries {
		if outcome := s.Apply(e); outcome.Halt != nil {
			return outcome.Halt
		}
		if e.Reconfigures {
			r.watcher.roll.voters = append(r.watcher.roll.voters, s.View().Roster().Voters())
		}
	}
	return nil
}

// planStopper puts the entries of a log that the archive lacks into the stopper, so that an undo can pass them, now or
// later. If they do not fit there, they are restored all the same.
func (r *Restore) planStopper(latest *state.View, log *archive.Tail) {
	found := &r.watcher.traces
	entries, reaches := log.After(found.End.Last)
	if found.End.Fenced || !reaches || !archive.Fits(entries) {
		return
	}
	stopper, err := archive.ComposeStopper(latest, found.End.Cursor, entries)
	if err != nil { // The state has forgotten what became of the first of them.
		return
	}
	found.End.Cursor = stopper.Cursor
	r.history.Planned = stopper
	r.history.Found.End, r.history.Ends[found.Epoch] = found.End, stopper.Cursor
}
