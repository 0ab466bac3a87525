package past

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

// EndOfLog is an index above all others.
const EndOfLog = math.MaxUint64 - 1

// ErrTooOld says that no stored state is as old as the one that was asked for.
var ErrTooOld = errors.New("checkpoints last only for the delete grace; restore a backup, or copy a table out of one")

// ErrNoCheckpoint says that the bucket has no stored state at all.
var ErrNoCheckpoint = errors.New("the bucket holds no checkpoint; check the bucket and its prefix, or restore from a backup file")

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

// History reads a cluster's past from the bucket. Each epoch has its own checkpoints and its own archive. Each but the
// first also has the report of the restore that began it, which names the epoch before. No index occurs in two epochs.
type History struct {
	Bucket
	Found   Traces
	Reports map[uint64]*Report
	Ends    map[uint64]archive.Cursor
	// Planned is the stopper with which a restore is about to end the newest epoch, if that has entries.
	Planned *archive.Segment
	// Damaged holds the error of each report that is there and cannot be read.
	Damaged map[uint64]error
}

// NewHistory returns that of the cluster which has left some traces.
func NewHistory(cfg Bucket, found Traces) *History {
	return &History{
		Bucket: cfg, Found: found, Reports: map[uint64]*Report{}, Damaged: map[uint64]error{},
		Ends: map[uint64]archive.Cursor{found.Epoch: found.End.Cursor},
	}
}

// Report returns that of the restore which began an epoch, or nil if there is none or it is damaged.
func (h *History) Report(ctx context.Context, epoch uint64) (*Report, error) {
	report, known := h.Reports[epoch]
	if known || epoch <= 1 {
		return report, nil
	}
	report, err := readReport(ctx, h.Store, epoch)
	if errors.Is(err, errReportDamaged) {
		h.Damaged[epoch] = err
	} else if err != nil {
		return nil, err
	}
	h.Reports[epoch] = report
	return report, nil
}

// chain returns an epoch's archive as the restore will leave it.
func (h *History) chain(epoch uint64) archive.Chain {
	chain := h.Found.Chain(h.Bucket, epoch)
	if epoch == h.Found.Epoch {
		chain.Planned = h.Planned
	}
	return chain
}

// End returns that of an epoch's archive.
func (h *History) End(ctx context.Context, epoch uint64) (archive.Cursor, error) {
	if end, known := h.Ends[epoch]; known {
		return end, nil
	}
	end, err := h.Found.Chain(h.Bucket, epoch).End(ctx)
	if err == nil {
		h.Ends[epoch] = end.Cursor
	}
	return end.Cursor, err
}

// lastEpochThat returns the newest epoch whose start passes a test, or the oldest that is known.
func (h *History) lastEpochThat(ctx context.Context, began func(Point) bool) (uint64, error) {
	for epoch := h.Found.Epoch; ; {
		report, err := h.Report(ctx, epoch)
		if err != nil || report == nil || began(report.Start) || report.Ended.Epoch == 0 || report.Ended.Epoch >= epoch {
			return epoch, err
		}
		epoch = report.Ended.Epoch
	}
}

func (h *History) epochOf(ctx context.Context, index uint64) (uint64, error) {
	return h.lastEpochThat(ctx, func(start Point) bool { return start.Index <= index })
}

// Load returns the newest stored state of an epoch that is at or before an index. It shares memory with held, which may
// be nil. The error is snapshot.ErrNone if there is none.
func (h *History) Load(ctx context.Context, epoch, through uint64, held *state.View) (*state.State, error) {
	h.Say("Loading a checkpoint.")
	s, err := h.loadCheckpoint(ctx, epoch, through, held)
	if errors.Is(err, snapshot.ErrNone) {
		s, err = h.loadFounded(ctx, epoch)
	}
	switch {
	case err != nil && !isGone(err):
		return nil, fmt.Errorf("a checkpoint cannot be read: %w", err)
	case err != nil || s.Position().Index > through || s.View().Roster().Cluster != h.Found.Cluster:
		return nil, snapshot.ErrNone
	}
	report, err := h.Report(ctx, epoch)
	if err == nil && !report.began(s.View()) {
		err = fmt.Errorf("%w: a checkpoint of epoch %d follows another restore than the one in its report", errTwoHistories, epoch)
	}
	return s, err
}

// loadCheckpoint is load without the seed. It passes over the checkpoints of disks that were rolled back.
func (h *History) loadCheckpoint(ctx context.Context, epoch, through uint64, held *state.View) (*state.State, error) {
	end, err := h.End(ctx, epoch)
	if err != nil {
		return nil, err
	}
	for before := through + 1; ; {
		s, err := checkpoint.LoadBefore(ctx, h.Runtime, h.Store, epoch, before, held)
		if err != nil || !IsFork(s.Position(), s.View().Roster(), end) {
			return s, err
		}
		before = s.Position().Index
	}
}

// IsFork reports whether the state at a position cannot be of the history that an archive ends with. All that was
// confirmed with a wait for the archive is in that one.
func IsFork(at model.Position, members roster.Roster, end archive.Cursor) bool {
	outline := trust.HistoryOf(at, members)
	return outline.Contradicts(end.Last)
}

// loadFounded returns the seed of an epoch, with the members that its founder gave it if the archive has those.
func (h *History) loadFounded(ctx context.Context, epoch uint64) (*state.State, error) {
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
func (h *History) chainStart(ctx context.Context, epoch uint64) (archive.Checkpoint, error) {
	first, err := h.Found.Chain(h.Bucket, epoch).Read(ctx, 1)
	switch {
	case errors.Is(err, bucket.ErrNotFound), errors.Is(err, archive.ErrDamaged): // If it is needed, its reader meets the hole.
		return archive.Checkpoint{}, nil
	case err != nil || first.Resume == nil:
		return archive.Checkpoint{}, err
	}
	return *first.Resume, nil
}

// loadSeed returns the state with which a restore began an epoch.
func (h *History) loadSeed(ctx context.Context, epoch uint64) (*state.State, error) {
	report, err := h.Report(ctx, epoch)
	switch {
	case err != nil:
		return nil, err
	case epoch == h.Found.Claim.Epoch && h.Found.Claim.Seed != "":
		return checkpoint.LoadKey(ctx, h.Runtime, h.Store, h.Found.Claim.Seed)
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
func (h *History) entries(ctx context.Context, epoch, after, through uint64) iter.Seq2[archived, error] {
	return func(yield func(archived, error) bool) {
		end, err := h.End(ctx, epoch)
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
			if now := h.Runtime.Now(); now.Sub(told) >= ProgressInterval {
				told = now
				h.Say("At index %d, with %d entries to go.", at, last-at)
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

// Replay applies the entries that follow a state, through an index or to the archive's end. It fails if one of them
// has another result than it had, or if the state then has another hash. After an error the state is of no use.
func (h *History) Replay(ctx context.Context, s *state.State, through uint64) error {
	epoch, checked := s.View().Roster().Epoch, s.Position().Index
	if end, err := h.End(ctx, epoch); err == nil && min(through, end.Last.Index) > checked {
		h.Say("Replaying the log from index %d to %d.", checked, min(through, end.Last.Index))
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

// StateAt returns the state that the cluster had at an index.
func (h *History) StateAt(ctx context.Context, index uint64, held *state.View) (*state.State, error) {
	epoch, err := h.epochOf(ctx, index)
	if err != nil {
		return nil, err
	}
	s, err := h.Load(ctx, epoch, index, held)
	if errors.Is(err, snapshot.ErrNone) {
		return nil, cmp.Or(h.Damaged[epoch], tooOld(fmt.Sprint("index ", index)))
	}
	if err == nil {
		err = h.Replay(ctx, s, index)
	}
	if err == nil && s.Position().Index < index {
		err = &BrokenError{s.Position().Index, fmt.Errorf("the archive of epoch %d does not reach index %d", epoch, index)}
	}
	return s, err
}

func tooOld(what string) error {
	return fmt.Errorf("no checkpoint from before %s is left: %w", what, ErrTooOld)
}
