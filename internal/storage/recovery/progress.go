package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// progress is how far the latest run of TakeBack has come. It is kept beside the report.
type progress struct {
	Next uint64 `json:"next"`
	// Untaken counts the objects before Next that have rows left.
	Untaken uint64 `json:"untaken"`
}

func progressKey(report *Report) string { return ReportKey(report.Start.Epoch) + ".taken" }

// readProgress takes an object that is absent, or is none of Keelson's, for no progress.
func readProgress(ctx context.Context, store bucket.Store, report *Report) (p progress, etag string, err error) {
	body, etag, err := store.Get(ctx, progressKey(report))
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return p, "", fmt.Errorf("read %s: %w", progressKey(report), err)
	}
	if json.Unmarshal(body, &p) != nil {
		p = progress{}
	}
	return p, etag, nil
}

// noteProgress records a call that began a run, or went on with it.
func noteProgress(ctx context.Context, store bucket.Store, report *Report, from, next, untaken uint64) error {
	p, etag, err := readProgress(ctx, store, report)
	if err != nil || from != 0 && from != p.Next {
		return err
	}
	if from != 0 {
		untaken += p.Untaken
	}
	body, err := json.Marshal(progress{next, untaken})
	if err == nil {
		_, err = bucket.Replace(ctx, store, progressKey(report), body, etag)
	}
	if err != nil && !errors.Is(err, bucket.ErrPrecondition) { // Another run is going on.
		return fmt.Errorf("write %s: %w", progressKey(report), err)
	}
	return nil
}

// Untaken counts the objects that only the sweep's hold keeps, and that may have rows which were saved and have
// not been taken back.
func Untaken(ctx context.Context, store bucket.Store, view *state.View) (uint64, error) {
	if view.Roster().Epoch <= 1 || !view.Jobs().Sweep().Held {
		return 0, nil
	}
	report, err := readReport(ctx, store, view.Roster().Epoch)
	if errors.Is(err, bucket.ErrNotFound) || err == nil && wasReleased(view, report) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	p, _, err := readProgress(ctx, store, report)
	for i, o := range report.unlistedBut(report.needless) {
		if uint64(i) >= p.Next && o.Fate != NeverSaved {
			p.Untaken++
		}
	}
	return p.Untaken, err
}
