package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// endOfLog is an index above all others.
const endOfLog = math.MaxUint64 - 1

var errTooOld = errors.New("checkpoints last only for the delete grace; restore a backup, or copy a table out of one")

var errNoCheckpoint = errors.New("the bucket holds no checkpoint; check the bucket and its prefix, or restore from a backup file")

// BrokenError says that a replay cannot go on: the archive lacks an entry, or an entry has another result than it had.
type BrokenError struct {
	// Good is the last index that can be restored.
	Good  uint64
	Cause error
}

func (e *BrokenError) Error() string {
	return fmt.Sprintf("the log cannot be replayed after index %d: %v", e.Good, e.Cause)
}

func (e *BrokenError) Unwrap() error { return e.Cause }

// isGone reports whether an error is that of a checkpoint which is absent or damaged, and not of a bucket that failed.
func isGone(err error) bool {
	return errors.Is(err, snapshot.ErrNone) || errors.Is(err, snapshot.ErrDamaged) || errors.Is(err, bucket.ErrNotFound)
}

// history reads a cluster's past from the bucket. Each epoch has its own checkpoints and its own archive. Each but the
// first also has the report of the restore that began it, which names the epoch before. No index occurs in two epochs.
type history struct {
	Config
	found   traces
	reports map[uint64]*Report
	ends    map[uint64]archive.Cursor
	// planned is the fence with which a restore is about to end the newest epoch, if that has entries.
	planned *archive.Segment
	// damaged holds the error of each report that is there and cannot be read.
	damaged map[uint64]error
}

func newHistory(cfg Config, found traces) *history {
	return &history{
		Config: cfg, found: found, reports: map[uint64]*Report{}, damaged: map[uint64]error{},
		ends: map[uint64]archive.Cursor{found.epoch: found.end.Cursor},
	}
}

// report returns that of the restore which began an epoch, or nil if there is none or it is damaged.
func (h *history) report(ctx context.Context, epoch uint64) (*Report, error) {
	report, known := h.reports[epoch]
	if known || epoch <= 1 {
		return report, nil
	}
	report, err := readReport(ctx, h.Store, epoch)
	if errors.Is(err, errReportDamaged) {
		h.damaged[epoch] = err
	} else if err != nil {
		return nil, err
	}
	h.reports[epoch] = report
	return report, nil
}

// chain returns an epoch's archive as the restore will leave it.
func (h *history) chain(epoch uint64) archive.Chain {
	chain := h.found.chain(h.Config, epoch)
	if epoch == h.found.epoch {
		chain.Planned = h.planned
	}
	return chain
}

func (h *history) end(ctx context.Context, epoch uint64) (archive.Cursor, error) {
	if end, known := h.ends[epoch]; known {
		return end, nil
	}
	end, err := h.found.chain(h.Config, epoch).End(ctx)
	if err == nil {
		h.ends[epoch] = end.Cursor
	}
	return end.Cursor, err
}

// lastEpochThat returns the newest epoch whose start passes a test, or the oldest that is known.
func (h *history) lastEpochThat(ctx context.Context, began func(Point) bool) (uint64, error) {
	for epoch := h.found.epoch; ; {
		report, err := h.report(ctx, epoch)
		if err != nil || report == nil || began(report.Start) || report.Ended.Epoch == 0 || report.Ended.Epoch >= epoch {
			return epoch, err
		}
		epoch = report.Ended.Epoch
	}
}

func (h *history) epochOf(ctx context.Context, index uint64) (uint64, error) {
	return h.lastEpochThat(ctx, func(start Point) bool { return start.Index <= index })
}

// load returns the newest stored state of an epoch that is at or before an index. It shares memory with held, which may
// be nil. The error is snapshot.ErrNone if there is none.
func (h *history) load(ctx context.Context, epoch, through uint64, held *state.View) (*state.State, error) {
	h.say("Loading a checkpoint.")
	s, err := h.loadCheckpoint(ctx, epoch, through, held)
	if errors.Is(err, snapshot.ErrNone) {
		s, err = h.loadFounded(ctx, epoch)
	}
	switch {
	case err != nil && !isGone(err):
		return nil, fmt.Errorf("a checkpoint cannot be read: %w", err)
	case err != nil || s.Position().Index > through || s.View().Roster().Cluster != h.found.cluster:
		return nil, snapshot.ErrNone
	}
	report, err := h.report(ctx, epoch)
	if err == nil && !report.began(s.View()) {
		err = fmt.Errorf("%w: a checkpoint of epoch %d follows another restore than the one in its report", errTwoHistories, epoch)
	}
	return s, err
}

// loadCheckpoint is load without the seed. It passes over the checkpoints of disks that were rolled back.
func (h *history) loadCheckpoint(ctx context.Context, epoch, through uint64, held *state.View) (*state.State, error) {
	end, err := h.end(ctx, epoch)
	if err != nil {
		return nil, err
	}
	for before := through + 1; ; {
		s, err := checkpoint.LoadBefore(ctx, h.Runtime, h.Store, epoch, before, held)
		if err != nil || !isFork(s.Position(), s.View().Roster(), end) {
			return s, err
		}
		before = s.Position().Index
	}
}

// isFork reports whether the state at a position cannot be of the history that an archive ends with. All that was
// confirmed with a wait for the archive is in that one.
func isFork(at model.Position, members roster.Roster, end archive.Cursor) bool {
	outline := trust.HistoryOf(at, members)
	return outline.Contradicts(end.Last)
}

// loadFounded returns the seed of an epoch, with the members that its founder gave it if the archive has those.
func (h *history) loadFounded(ctx context.Context, epoch uint64) (*state.State, error) {
	seed, err := h.loadSeed(ctx, epoch)
	if err != nil {
		return nil, err
	}
	start, err := h.chainStart(ctx, epoch)
	if start.Founded != nil && start.Position.Index == seed.Position().Index {
		seed.Refound(*start.Founded)
	}
	return seed, err
}

// chainStart returns what an epoch's archive resumes from at its start, or zero if that is not there.
func (h *history) chainStart(ctx context.Context, epoch uint64) (archive.Checkpoint, error) {
	first, err := h.found.chain(h.Config, epoch).Read(ctx, 1)
	switch {
	case errors.Is(err, bucket.ErrNotFound), errors.Is(err, archive.ErrDamaged): // If it is needed, its reader meets the hole.
		return archive.Checkpoint{}, nil
	case err != nil || first.Resume == nil:
		return archive.Checkpoint{}, err
	}
	return *first.Resume, nil
}

// loadSeed returns the state with which a restore began an epoch.
func (h *history) loadSeed(ctx context.Context, epoch uint64) (*state.State, error) {
	report, err := h.report(ctx, epoch)
	switch {
	case err != nil:
		return nil, err
	case epoch == h.found.claim.Epoch && h.found.claim.Seed != "":
		return checkpoint.LoadKey(ctx, h.Runtime, h.Store, h.found.claim.Seed)
	case report != nil && report.Seed != "":
		return checkpoint.LoadKey(ctx, h.Runtime, h.Store, report.Seed)
	}
	return nil, snapshot.ErrNone
}

// archived is an entry, and what its segment knows of it.
type archived struct {
	state.Logged
	// hash is the state's after the entry, or zero.
	hash uint64
	// saved is archive.Entry.Saved.
	saved int64
}

// entries yields those of an epoch after one index and through another, or to the archive's end. It skips none: where one
// is missing, it ends with a BrokenError.
func (h *history) entries(ctx context.Context, epoch, after, through uint64) iter.Seq2[archived, error] {
	return func(yield func(archived, error) bool) {
		end, err := h.end(ctx, epoch)
		if err != nil {
			yield(archived{}, err)
			return
		}
		at, last, told := after, min(through, end.Last.Index), h.Runtime.Now()
		for segment, err := range h.chain(epoch).From(ctx, after, end) {
			if at >= last {
				return
			}
			if err == nil && segment.Start().Index > at {
				err = fmt.Errorf("%w: it resumes from the checkpoint at index %d", archive.ErrHole, segment.Start().Index)
			}
			if errors.Is(err, archive.ErrHole) || errors.Is(err, archive.ErrFork) || errors.Is(err, archive.ErrTrimmed) {
				err = &BrokenError{at, err}
			}
			if err != nil {
				yield(archived{}, err)
				return
			}
			for e := range entriesOf(segment) {
				if e.Index > at && e.Index <= last {
					if at = e.Index; !yield(e, nil) {
						return
					}
				}
			}
			if now := h.Runtime.Now(); now.Sub(told) >= progressInterval {
				told = now
				h.say("At index %d, with %d entries to go.", at, last-at)
			}
		}
	}
}

func entriesOf(segment *archive.Segment) iter.Seq[archived] {
	return func(yield func(archived) bool) {
		orders := segment.Orders
		for _, e := range segment.Entries {
			for len(orders) > 0 && orders[0].Index < e.Index {
				orders = orders[1:]
			}
			entry := archived{Logged: state.Logged{Entry: e.Entry, Verdict: e.Verdict, Recorded: len(orders) > 0 && orders[0].Index == e.Index}, saved: e.Saved}
			if e.Index == segment.Cursor.Last.Index {
				entry.hash = segment.Hash
			}
			if !yield(entry) {
				return
			}
		}
	}
}

// replay applies the entries that follow a state, through an index or to the archive's end. It fails if one of them
// has another result than it had, or if the state then has another hash. After an error the state is of no use.
func (h *history) replay(ctx context.Context, s *state.State, through uint64) error {
	epoch, checked := s.View().Roster().Epoch, s.Position().Index
	if end, err := h.end(ctx, epoch); err == nil && min(through, end.Last.Index) > checked {
		h.say("Replaying the log from index %d to %d.", checked, min(through, end.Last.Index))
	}
	for e, err := range h.entries(ctx, epoch, checked, through) {
		if err != nil {
			return err
		}
		if err := s.Replay(e.Logged); err != nil {
			return &BrokenError{checked, err}
		}
		if e.hash == 0 {
			continue
		}
		if hash := s.View().Hash(); hash != e.hash {
			return &BrokenError{checked, fmt.Errorf("the state at index %d has the hash %016x, and the cluster's had %016x", e.Index, hash, e.hash)}
		}
		checked = e.Index
	}
	return nil
}

// stateAt returns the state that the cluster had at an index.
func (h *history) stateAt(ctx context.Context, index uint64, held *state.View) (*state.State, error) {
	epoch, err := h.epochOf(ctx, index)
	if err != nil {
		return nil, err
	}
	s, err := h.load(ctx, epoch, index, held)
	if errors.Is(err, snapshot.ErrNone) {
		return nil, cmp.Or(h.damaged[epoch], tooOld(fmt.Sprint("index ", index)))
	}
	if err == nil {
		err = h.replay(ctx, s, index)
	}
	if err == nil && s.Position().Index < index {
		err = &BrokenError{s.Position().Index, fmt.Errorf("the archive of epoch %d does not reach index %d", epoch, index)}
	}
	return s, err
}

func tooOld(what string) error {
	return fmt.Errorf("no checkpoint from before %s is left: %w", what, errTooOld)
}
