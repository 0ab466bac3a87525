package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/hedge"
)

// createAttempts is how often an object is written to a store that fails. As many copies may follow while one is silent.
const createAttempts = 4

var errSealed = errors.New("the key has been sealed")

func (w *worker) uploadAll(ctx context.Context, job *logpb.Job, objects []object) error {
	step := w.progress.begin(job, "an upload", timeFor(sizeOf(objects)))
	defer step.end()
	return machine.Each(w.Runtime, objects, func(_ int, o object) error {
		w.amend(job.Id, func(own *ownedJob) { own.unsettled++ })
		doubt, err := w.upload(ctx, o, step.fail)
		// Once ctx has ended, a request may be on its way that the count of open ones has missed.
		if denied := !doubt && ctx.Err() == nil && errors.Is(err, bucket.ErrDenied); denied || err == nil {
			w.amend(job.Id, func(own *ownedJob) { own.unsettled, own.denied = own.unsettled-1, own.denied || denied })
		}
		return err
	})
}

func sizeOf(objects []object) (size int64) {
	for _, o := range objects {
		size += int64(len(o.body))
	}
	return size
}

// upload creates a reserved key. Only its job writes content there, so after an attempt with an
// unknown outcome, an object that has content is that attempt's, and an empty one is a seal.
func (w *worker) upload(ctx context.Context, o object, onDenial func(error)) (doubt bool, err error) {
	doubt, err = w.create(ctx, o, onDenial)
	if errors.Is(err, bucket.ErrPrecondition) {
		if err = errSealed; doubt {
			err = w.checkContent(ctx, o.key)
		}
	}
	if errors.Is(err, errSealed) {
		w.countFenced()
	}
	if err != nil {
		return doubt, fmt.Errorf("upload %s: %w", o.key, err)
	}
	return false, nil
}

func (w *worker) checkContent(ctx context.Context, key string) error {
	ctx, cancel := w.Runtime.WithTimeout(ctx, maxPatience)
	defer cancel()
	start, err := w.files.GetRange(ctx, w.Bucket, key, 0, 1)
	if errors.Is(err, bucket.ErrRange) || err == nil && len(start) == 0 {
		return errSealed
	}
	return err
}

// sealOutputs returns the keys that had an object already.
func (w *worker) sealOutputs(ctx context.Context, job *logpb.Job) (taken []string, err error) {
	return w.keysWhere(job.Outputs, func(key string) (bool, error) { return w.seal(ctx, key) })
}

// withContent returns the keys that are seen to have an object which is no seal. The sweep finds any other.
func (w *worker) withContent(ctx context.Context, keys []string) []string {
	ctx, cancel := w.Runtime.WithTimeout(ctx, minPatience)
	defer cancel()
	written, _ := w.keysWhere(keys, func(key string) (bool, error) { return w.checkContent(ctx, key) == nil, nil })
	return written
}

// keysWhere tests all keys at once.
func (w *worker) keysWhere(keys []string, test func(string) (bool, error)) ([]string, error) {
	passed := make([]string, len(keys))
	err := machine.Each(w.Runtime, keys, func(i int, key string) error {
		ok, err := test(key)
		if ok {
			passed[i] = key
		}
		return err
	})
	return slices.DeleteFunc(passed, func(key string) bool { return key == "" }), err
}

// seal makes the bucket refuse every later write of a key. An object that is already there does
// that just as well, and must be left alone: its job may have landed after all.
func (w *worker) seal(ctx context.Context, key string) (taken bool, err error) {
	_, err = w.create(ctx, object{key: key}, func(error) {})
	if taken = errors.Is(err, bucket.ErrPrecondition); err != nil && !taken {
		return false, fmt.Errorf("seal %s: %w", key, err)
	}
	return taken, nil
}

// create writes until the bucket answers yes or 412. It reports whether an attempt before that
// answer may have been applied. A slow attempt is never given up for a new one, which would be as slow.
// It tells of a denial at once, since the other attempts and the seals may take seconds and will hardly fare better.
func (w *worker) create(ctx context.Context, o object, onDenial func(error)) (doubt bool, err error) {
	size, usual := int64(len(o.body)), 2*w.usualWrite.Time()
	settles := func(err error) bool {
		return errors.Is(err, bucket.ErrPrecondition) || w.rehearses && errors.Is(err, bucket.ErrDenied)
	}
	ctx, pace := w.files.PaceUpload(ctx, o.key)
	// These copies take no turns, or a table whose uploads hang would keep them from all others.
	patient := machine.Hedging{
		Delay: max(2*minPatience, usual) + timeFor(size), MaxDelay: maxPatience, Tries: createAttempts, Most: 2 * createAttempts,
		Settles: settles, Admit: pace.OnceStill,
	}
	// The first attempt also gets one early copy, which cuts the store's tail and uses up no attempt.
	early := machine.Hedging{Delay: max(timers.Hedge, usual) + hedge.TransferTime(size), Most: 2, Settles: settles, Admit: pace.InTurn}
	var open atomic.Int32 // counts the requests that have not been refused
	send := func(ctx context.Context, _ int) (etag string, err error) {
		ctx, cancel := w.Runtime.WithTimeout(ctx, patient.Delay<<createAttempts)
		defer cancel()
		began := w.Runtime.Now()
		open.Add(1)
		switch etag, err = w.Bucket.Create(ctx, o.key, o.body); {
		case err == nil:
			w.usualWrite.Observe(w.Runtime.Now().Sub(began) - hedge.TransferTime(size))
		case errors.Is(err, bucket.ErrPrecondition), errors.Is(err, bucket.ErrConflict), errors.Is(err, bucket.ErrDenied):
			open.Add(-1)
		}
		if errors.Is(err, bucket.ErrDenied) && !w.rehearses {
			onDenial(err)
		}
		return etag, err
	}
	_, err = machine.Hedge(ctx, w.Runtime, patient, func(ctx context.Context, attempt int) (string, error) {
		switch {
		case attempt > 0:
			w.repeats.Add(1)
			_ = w.Runtime.Sleep(ctx, retryPause(attempt-1)) // the call sees ctx end
		case early.Delay < patient.Delay/2:
			return machine.Hedge(ctx, w.Runtime, early, send)
		}
		return send(ctx, attempt)
	})
	return open.Load() > 0, err
}
