package past

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
)

// InexactError refuses a time for which the log does not show one index.
type InexactError struct {
	// The cluster had reached Earliest by that time, and had not passed Latest.
	Earliest, Latest uint64
	Reason           string
}

func (e *InexactError) Error() string {
	return fmt.Sprintf("that time lies somewhere from index %d to %d, because %s", e.Earliest, e.Latest, e.Reason)
}

// IndexAt returns the last index that the cluster had reached by a time. It returns zero if the latest state is from before that.
func (h *History) IndexAt(ctx context.Context, when time.Time, latest Point) (uint64, error) {
	epoch, err := h.lastEpochThat(ctx, func(start Point) bool { return !start.Time.After(when) })
	if err != nil {
		return 0, err
	}
	bases, err := h.basesAround(ctx, epoch, when)
	if err != nil {
		return 0, err
	}
	log, err := h.readTimes(ctx, epoch, bases)
	if err != nil {
		return 0, err
	}
	log.endBy(slices.MaxFunc([]time.Time{h.Runtime.Wall(), h.Store.Time()}, time.Time.Compare))
	earliest, last := log.bounds(when)
	if earliest != last {
		return 0, &InexactError{earliest, last, log.doubt()}
	}
	if resumed, atHole := log.holes[last]; atHole {
		return 0, &InexactError{last, resumed, "the archive lacks the entries between those"}
	}
	switch {
	case last < log.end || epoch != latest.Epoch:
		return last, nil
	case when.Before(latest.Time):
		return 0, &InexactError{last, latest.Index, "the archive lacks the entries between those"}
	}
	return 0, nil
}

// basesAround returns, oldest first, the stored states of an epoch from one that is surely from before a time. A later
// one may only seem to be, if the clocks were set back since the one before it.
func (h *History) basesAround(ctx context.Context, epoch uint64, when time.Time) ([]Point, error) {
	bases, err := h.bases(ctx, epoch)
	if err != nil {
		return nil, err
	}
	before := 0
	for before < len(bases) && !bases[before].Time.After(when) && (before == 0 || !bases[before].Time.Before(bases[before-1].Time)) {
		before++
	}
	if before == 0 {
		return nil, cmp.Or(h.Damaged[epoch], tooOld(when.UTC().Format(time.RFC3339)))
	}
	return bases[max(0, before-2):], nil
}

// bases returns an epoch's seed and its checkpoints, oldest first.
func (h *History) bases(ctx context.Context, epoch uint64) (bases []Point, _ error) {
	report, err := h.Report(ctx, epoch)
	if err != nil {
		return nil, err
	}
	if report != nil {
		bases = append(bases, Point{Index: report.SeedIndex, Time: report.Start.Time})
	}
	keys, err := checkpoint.Keys(ctx, h.Store, epoch)
	if err != nil {
		return nil, err
	}
	end, err := h.End(ctx, epoch)
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Backward(keys) {
		manifest, err := checkpoint.ReadManifest(ctx, h.Store, key)
		if isGone(err) {
			continue
		}
		if err != nil {
			return nil, err
		}
		members, err := roster.FromProto(manifest.Summary().GetRoster())
		if err != nil || IsFork(manifest.Position(), members, end) {
			continue
		}
		bases = append(bases, Point{Index: manifest.Position().Index, Time: Instant(manifest.Summary().GetWall())})
	}
	return bases, nil
}

// readTimes reads an epoch's log from the first of some stored states to its end. After a hole it goes on from the next of them.
func (h *History) readTimes(ctx context.Context, epoch uint64, bases []Point) (*timetable, error) {
	log := &timetable{holes: map[uint64]uint64{}}
	for i, base := range bases {
		if i > 0 && base.Index <= log.end {
			continue
		}
		log.resume(base)
		for e, err := range h.entries(ctx, epoch, base.Index, EndOfLog) {
			if _, broken := errors.AsType[*BrokenError](err); broken {
				break
			}
			if err != nil {
				return nil, err
			}
			log.add(e)
		}
	}
	return log, nil
}
