package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A client that has left does not expect its points to appear. So the log takes a commit only within its
	// lease, and a lease begins only while every client of the flush is there. Each is twice as long as the last.
	firstLease = 2 * time.Second
	// A hang-up may never be seen, so no lease ends later than flushTimeout after a write arrived. That
	// is also before InfluxDB's clients give up on it, which is after 20 s.
	flushTimeout = 15 * time.Second

	// The pauses between uploads double, and together outlast a second in which the bucket throttles.
	retryPause     = 50 * time.Millisecond
	uploadAttempts = 6
)

// flusher saves writes: it uploads their points, then commits all of the files as one change.
// It never deletes an object. One that was not committed is marked, and left to Keelson's orphan sweep.
type flusher struct {
	catalog host.Catalog
	objects host.Uploader
	rounds  rounds
	turns   uploadTurns
}

func newFlusher(c host.Catalog, objects host.Uploader) *flusher {
	return &flusher{catalog: c, objects: objects, turns: make(uploadTurns, keelson.UploadsAtOnce())}
}

var (
	errAbandoned = errors.New("nothing was written: the client left")
	errTooLate   = fmt.Errorf("nothing was written: the points could not be saved within %v", flushTimeout)
	errInDoubt   = errors.New("the points may or may not have been saved, and writing them again is safe")
	// errUnwanted says that one of some writes has been abandoned, or has waited too long.
	errUnwanted = errors.New("a write is no longer to be saved")
	// errNotTogether says that each of some writes could be saved, but not in one change.
	errNotTogether = errors.New("the writes cannot share a change")
	// errCommitRefused marks a refusal that is not the client's fault, whatever its reason: the cluster
	// may be halted. InfluxDB's clients drop the points after a 400 or 422.
	errCommitRefused = errors.New("nothing was written")
)

func (f *flusher) flush(writes []write) {
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	f.saveApart(ctx, writes)
}

// saveApart answers the writes. If a client leaves or has waited too long, it starts again without that one's
// points. If the writes are refused for what they hold, it halves them until the ones at fault stand alone.
func (f *flusher) saveApart(ctx context.Context, writes []write) {
	var others sync.WaitGroup
	defer others.Wait()
	at, err := reserve(ctx, f.catalog)
	if err == nil {
		var left []write
		if writes, left = recheck(ctx, writes); len(left) > 0 {
			others.Go(func() { f.saveApart(ctx, left) })
		}
	}
	for again := err == nil; again; again = errors.Is(err, errUnwanted) {
		if writes = dropUnwanted(writes, f.catalog.Now()); len(writes) == 0 {
			return
		}
		err = f.save(ctx, at, writes)
	}
	if reason := host.ReasonOf(err); len(writes) > 1 && (reason == model.Invalid || reason == model.Precondition || errors.Is(err, errNotTogether)) {
		others.Go(func() { f.saveApart(ctx, writes[:len(writes)/2]) })
		f.saveApart(ctx, writes[len(writes)/2:])
		return
	}
	for _, w := range writes {
		w.answer(err)
	}
}

func dropUnwanted(writes []write, now time.Time) (wanted []write) {
	for _, w := range writes {
		switch {
		case w.abandoned():
			w.answer(errAbandoned)
		case now.Sub(w.arrived) > flushTimeout:
			w.answer(errTooLate)
		default:
			wanted = append(wanted, w)
		}
	}
	return wanted
}

// save returns a *model.Refusal only if none of the points can ever appear. If a delete has overtaken
// the writes and finished, it leaves out the points that the delete would have taken.
func (f *flusher) save(ctx context.Context, at *place, writes []write) (err error) {
	var change model.Change
	if f.catalog.Level() >= host.LeaseLevel {
		if change.Origins, err = f.origins(writes); err != nil {
			return err
		}
	}
	var tried []model.File // An upload that has failed may have been stored all the same.
	defer func() {
		if err != nil && !errors.Is(err, errInDoubt) {
			f.markRefused(ctx, tried, writes)
		}
	}()
	for uploaded := 0; ; {
		tables, rows := at.standing(writes)
		if rows != uploaded {
			f.markRefused(ctx, tried, writes)
		}
		if rows == 0 {
			return nil
		}
		if rows != uploaded {
			if change.Add, tried, err = f.store(ctx, tables, at.version, change.Origins); err != nil {
				return err
			}
		}
		change.AsOf, uploaded = at.asOf, rows
		if err = f.commit(ctx, change, writes, at.took); change.AsOf == 0 || host.ReasonOf(err) != model.Conflict || !at.catchUp(ctx, f.catalog) {
			return err
		}
	}
}

func (f *flusher) store(ctx context.Context, tables map[string][]*points.Pile, version uint64, origins map[string]string) (files, tried []model.File, _ error) {
	objects, err := cores.Do(ctx, f.catalog.Resources().Cores(model.FlushWork), func() ([]tableObject, error) {
		return encode(ctx, tables, version, origins, f.rounds.files(), f.catalog.Policy)
	})
	if err != nil {
		return nil, nil, fmt.Errorf("nothing was written: %w", err)
	}
	if files, tried, err = f.uploadAll(ctx, objects); err != nil {
		return nil, tried, fmt.Errorf("nothing was written: uploading to the bucket: %w", err)
	}
	return files, tried, nil
}

// origins returns those that the writes name. The log is asked even where this node knows the answer, since
// the table may be dropped, and taken by another, before the change lands.
func (f *flusher) origins(writes []write) (map[string]string, error) {
	origins := map[string]string{}
	for _, w := range writes {
		for table := range w.tables {
			if w.origin == "" {
				break
			}
			named := w.origin
			// Below placeLevel the log takes only the very origin that it has.
			if first := origin(f.catalog.Policy(table).Origin); first != "" && first.agrees(named) && (len(named) < len(first) || f.catalog.Level() < host.PlaceLevel) {
				named = first
			}
			if other := origins[table]; other != "" && other != string(named) {
				return nil, errNotTogether
			}
			origins[table] = string(named)
		}
	}
	return origins, nil
}

func (f *flusher) uploadAll(ctx context.Context, objects []tableObject) (files, tried []model.File, _ error) {
	attempts := make([][]model.File, len(objects))
	err := f.turns.each(ctx, len(objects), f.rounds.parallel(len(objects)), func(ctx context.Context, i int) (err error) {
		attempts[i], err = f.upload(ctx, objects[i])
		return err
	})
	if err != nil {
		return nil, slices.Concat(attempts...), err
	}
	for _, made := range attempts {
		files = append(files, made[len(made)-1])
	}
	return files, slices.Concat(attempts...), nil
}

// upload takes a fresh key for each attempt, since a failed one may still land and keys are written once.
// It returns the file of each.
func (f *flusher) upload(ctx context.Context, object tableObject) (attempts []model.File, _ error) {
	for attempt := 1; ; attempt++ {
		id := model.NewIDAt(f.catalog.Now())
		file := object.File(id, host.ObjectKey(f.catalog, object.table, id), object.table)
		file.Striping = model.Striping{Tag: object.stripeTag, Stripes: object.Stripes}
		attempts = append(attempts, file)
		began := time.Now()
		err := f.objects.Upload(ctx, file.Key, object.Body)
		if err == nil {
			f.rounds.last.Store(int64(time.Since(began)))
			return attempts, nil
		}
		if attempt == uploadAttempts || !pause(ctx, retryPause<<(attempt-1)) {
			return attempts, err
		}
	}
}

// commit relies on the node to repeat a change, with its id, while the outcome is in doubt. It makes
// another only after a refusal, since one that is in doubt could overtake the next. It spends
// no attempt on a lease that is too short for what the log usually takes.
func (f *flusher) commit(ctx context.Context, change model.Change, writes []write, usual time.Duration) error {
	latest := slices.MinFunc(writes, byArrival).arrived.Add(flushTimeout)
	for lease := firstLease; ; lease *= 2 {
		if lease < usual {
			continue
		}
		now := f.catalog.Now()
		switch {
		case ctx.Err() != nil:
			return errTooLate
		case slices.ContainsFunc(writes, write.abandoned):
			return errUnwanted
		case now.After(latest):
			return errUnwanted
		}
		if change.ID = model.NewIDAt(now); f.catalog.Level() >= host.LeaseLevel {
			change.NotAfter = min(now.Add(lease).UnixNano(), latest.UnixNano())
		}
		err := commitWhileSaving(ctx, f.catalog, change, usual)
		switch {
		case err == nil:
			return nil
		case host.ReasonOf(err) == "":
			return fmt.Errorf("%w: %w", errInDoubt, err)
		case host.ReasonOf(err) != model.Precondition || change.NotAfter == 0 || change.NotAfter == latest.UnixNano():
			// This node may lag, and so cannot tell by its own copy of the clock whether the lease was the reason.
			return fmt.Errorf("%w: %w", errCommitRefused, err)
		}
	}
}

// pause reports whether it waited the whole time.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
