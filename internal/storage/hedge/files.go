package hedge

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// transferRate is half of what one request to S3 usually carries in a second.
	transferRate = 40 << 20
	// A read that the store turns away is repeated so often, after pauses that double. Were one to fail its
	// job or query, one of many reads would never end on a busy store.
	throttledReads = 5
	throttledPause = 20 * time.Millisecond
	// The copies of an upload share its link, so they are few, and come only once it is far slower than usual.
	uploadDelay  = time.Second
	uploadCopies = 3
	uploadSlack  = 10
)

// TransferTime is what a request is given for its bytes, before it counts as slow.
func TransferTime(size int64) time.Duration {
	return time.Duration(min(size, 1<<32)) * time.Second / transferRate
}

// Files hedges the requests for objects that never change, and that may be of any size.
type Files struct {
	runtime machine.Runtime
	// Each is what a kind of request takes beyond the time for its bytes.
	ranges, wholes, uploads machine.Usual
	readTurns, uploadTurns  turns
	downlink                downlink
}

// NewFiles returns one that knows nothing of the store yet.
func NewFiles(runtime machine.Runtime) *Files {
	return &Files{
		runtime:     runtime,
		readTurns:   turns{pause: timers.Hedge, folders: map[string]*lane{}},
		uploadTurns: turns{pause: uploadDelay, folders: map[string]*lane{}},
	}
}

// PaceUpload is for a caller that hedges an upload by itself. The upload and its copies must use the context.
func (f *Files) PaceUpload(ctx context.Context, key string) (context.Context, *Pace) {
	return newPace(ctx, f.runtime, &f.uploadTurns, key)
}

// GetRange reads part of an object.
func (f *Files) GetRange(ctx context.Context, from model.Objects, key string, offset, length int64) ([]byte, error) {
	return read(ctx, f, key, transfer{usual: &f.ranges, least: timers.Hedge, bytesTime: TransferTime(length)}, func(ctx context.Context) ([]byte, error) {
		return from.GetRange(ctx, key, offset, length)
	})
}

// Get reads all of an object. It may be slow because it is large, so it gets one copy, and a late one.
func (f *Files) Get(ctx context.Context, from bucket.Store, key string) ([]byte, string, error) {
	o, err := read(ctx, f, key, transfer{usual: &f.wholes, least: timers.MaxHedge, most: 2}, getFrom(from, key))
	return o.body, o.etag, err
}

// Upload creates an object. It returns bucket.ErrPrecondition only if the key holds another than this call's.
func (f *Files) Upload(ctx context.Context, to bucket.Store, key string, body []byte) error {
	var sent atomic.Int32
	t := transfer{usual: &f.uploads, least: uploadDelay, bytesTime: uploadSlack * TransferTime(int64(len(body))), most: uploadCopies, turns: &f.uploadTurns, key: key}
	_, err := send(ctx, f.runtime, t, func(ctx context.Context) (string, error) {
		sent.Add(1)
		return to.Create(ctx, key, body)
	})
	if !errors.Is(err, bucket.ErrPrecondition) || sent.Load() == 1 {
		return err
	}
	if stored, _, unread := f.Get(ctx, to, key); unread != nil || bytes.Equal(stored, body) {
		return unread
	}
	return err
}

// transfer says when a request is sent again: after twice the usual time or the least, and the time for its bytes.
type transfer struct {
	usual            *machine.Usual
	least, bytesTime time.Duration
	// most is as in a machine.Hedging.
	most int
	// turns is what each copy waits for, in the lane of the key's folder.
	turns *turns
	key   string
	// downlink is set for a read.
	downlink *downlink
}

func read[T any](ctx context.Context, f *Files, key string, t transfer, request func(context.Context) (T, error)) (T, error) {
	t.turns, t.key, t.downlink = &f.readTurns, key, &f.downlink
	for again := 0; ; again++ {
		result, err := send(ctx, f.runtime, t, request)
		if again == throttledReads || !errors.Is(err, bucket.ErrThrottled) || f.runtime.Sleep(ctx, throttledPause<<again) != nil {
			return result, err
		}
	}
}

func send[T any](ctx context.Context, runtime machine.Runtime, t transfer, request func(context.Context) (T, error)) (T, error) {
	ctx, pace := newPace(ctx, runtime, t.turns, t.key)
	pace.downlink = t.downlink
	hedging := machine.Hedging{
		Delay: max(t.least, 2*t.usual.Time()) + t.bytesTime, MaxDelay: timers.SlowestBucket, Most: t.most, Admit: pace.InTurn,
		Settles: func(err error) bool { return settles(err) || errors.Is(err, model.ErrNoObject) },
	}
	return machine.Hedge(bucket.WithCopies(ctx), runtime, hedging, func(ctx context.Context, _ int) (T, error) {
		began := runtime.Now()
		result, err := request(ctx)
		if err == nil {
			t.usual.Observe(runtime.Now().Sub(began) - t.bytesTime)
			t.downlink.answered(began, runtime.Now())
		}
		return result, err
	})
}
