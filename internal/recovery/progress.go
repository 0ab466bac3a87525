package recovery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// progress holds a mark for each object of the agenda, and is kept beside the report. By a later run, the rows that were
// taken back may have expired and their objects gone, which must not count as rows that were left.
type progress struct {
	Marks []byte `json:"marks"`
	// Doubts holds, by key, what was said of the objects that were taken back. That run may have ended before anybody read it.
	Doubts map[string]string `json:"doubts"`
}

// The marks. A higher one replaces a lower.
const (
	unvisited byte = '0' + iota
	// These three are tried and named again, but the log has been told of their rows.
	leftSafely
	leftRows
	tookSome
	hadNothing
	tookAll
)

func (o outcome) mark() byte {
	switch {
	case o.left != "" && o.safe:
		return leftSafely
	case o.left != "" && o.taken:
		return tookSome
	case o.left != "":
		return leftRows
	case o.taken:
		return tookAll
	}
	return hadNothing
}

// agenda returns the objects that TakeBack visits. Windows come last, tier by tier, as they depend on which rows below are back.
// A later state's come first, while it can still be seen where an earlier one's will supersede them.
func (r *Report) agenda() []Object {
	objects := r.unlistedBut(r.needless)
	slices.SortStableFunc(objects, func(a, b Object) int {
		if a.Windows == nil || a.stage() != b.stage() {
			return cmp.Compare(a.stage(), b.stage())
		}
		return cmp.Compare(b.Seen, a.Seen)
	})
	return objects
}

func (o Object) stage() int {
	if o.Windows != nil {
		return len(o.Windows.Below)
	}
	return 0
}

// notBack returns where the restored cluster may lack rows of the latest state's files, by the marks of the agenda.
func (r *Report) notBack(objects []Object, marks []byte) (ranges []Range) {
	for i, o := range objects {
		if o.Holds != nil && marks[i] < hadNothing {
			ranges = append(ranges, *o.Holds)
		}
	}
	for _, f := range slices.Concat(r.Missing, r.Vanished, r.Condemned) {
		ranges = append(ranges, Range{f.Table, f.MinTime, f.MaxTime})
	}
	return ranges
}

func progressKey(report *Report) string { return layout.ReportKey(report.Start.Epoch) + ".taken" }

// readProgress takes an object that is absent, or is none of Keelson's, for no progress.
func readProgress(ctx context.Context, store bucket.Store, report *Report, objects int) (p progress, etag string, _ error) {
	body, etag, err := store.Get(ctx, progressKey(report))
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return p, "", fmt.Errorf("read %s: %w", progressKey(report), err)
	}
	if json.Unmarshal(body, &p) != nil || p.Doubts == nil || len(p.Marks) != objects ||
		slices.ContainsFunc(p.Marks, func(mark byte) bool { return mark < unvisited || mark > tookAll }) {
		p = progress{bytes.Repeat([]byte{unvisited}, objects), map[string]string{}}
	}
	return p, etag, nil
}

// save joins the progress with that of any other run.
func (p progress) save(ctx context.Context, store bucket.Store, report *Report) (err error) {
	for range copyAttempts {
		stored, etag, unread := readProgress(ctx, store, report, len(p.Marks))
		if unread != nil {
			return unread
		}
		for i := range p.Marks {
			p.Marks[i] = max(p.Marks[i], stored.Marks[i])
		}
		if maps.Copy(p.Doubts, stored.Doubts); bytes.Equal(p.Marks, stored.Marks) && len(p.Doubts) == len(stored.Doubts) {
			return nil
		}
		body, _ := json.Marshal(p) // Bytes and strings always encode.
		if _, err = bucket.Replace(ctx, store, progressKey(report), body, etag); err == nil {
			return nil
		} else if !errors.Is(err, bucket.ErrPrecondition) {
			break
		}
	}
	return fmt.Errorf("write %s: %w", progressKey(report), err)
}

// Untaken counts the objects that only the sweep's hold keeps, and that may have rows which were saved and have
// not been taken back.
func Untaken(ctx context.Context, store bucket.Store, view *state.View) (uint64, error) {
	objects, err := untakenIn(ctx, store, view)
	return uint64(len(objects)), err
}

func untakenIn(ctx context.Context, store bucket.Store, view *state.View) (untaken []Object, _ error) {
	if view.Roster().Epoch <= 1 || !view.Jobs().Sweep().Held {
		return nil, nil
	}
	report, err := readReport(ctx, store, view.Roster().Epoch)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	objects, claims := report.agenda(), maintenance.NewClaims(view, store)
	p, _, err := readProgress(ctx, store, report, len(objects))
	for i := 0; i < len(p.Marks) && err == nil; i++ {
		counts := p.Marks[i] == leftRows || p.Marks[i] == tookSome || p.Marks[i] == unvisited && !objects[i].isUnsaved()
		if p.Marks[i] == leftSafely && objects[i].Fate != NeverSaved { // Its prefix may have been declared since.
			counts, err = claims.Owns(ctx, objects[i].Key)
		}
		if counts {
			untaken = append(untaken, objects[i])
		}
	}
	if err == nil && wasReleased(view, report.Start.Index) { // It is held again, and may have taken some meanwhile.
		untaken, _, err = askFor(ctx, store, untaken, func(o Object) string { return o.Key })
	}
	return untaken, err
}
