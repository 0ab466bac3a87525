package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// ErrUnfit means that a store was seen to break a rule of S3 on which Keelson relies.
var ErrUnfit = errors.New("the store does not behave as Keelson needs")

const (
	// Each probe writes only fresh keys under probePrefix + NODE + probeFolder, so none disturbs another.
	probePrefix = "_keelson/probe/"
	probeFolder = ".d/"
	// leftoverAge is when a probe's object is taken to be abandoned, by the store's own clock.
	leftoverAge = time.Hour

	// Some stores take one write a second to a key, so a throttled write is repeated for longer than that.
	throttledPause    = 300 * time.Millisecond
	throttledAttempts = 6
	briefPatience     = time.Second

	plainKey, absentKey, damagedKey = "plain", "absent", "damaged"
	expiredKey                      = "expired"
	secondBody                      = "the second"
)

// flaw is something that the probe does to a write on purpose.
type flaw uint8

const (
	noFlaw flaw = iota
	// lateBody sends the headers ahead of the body.
	lateBody
	// wrongSum sends a Content-MD5 that is not the body's, as if that had been damaged on the way.
	wrongSum
	// oldSignature signs for a time that has long passed.
	oldSignature
)

// probe is one examination of a store.
type probe struct {
	Store
	runtime machine.Runtime
	prefix  string
	// logger is told what is wrong with a store that can still be used.
	logger *slog.Logger
}

func newProbe(runtime machine.Runtime, store Store, node string) probe {
	var random [8]byte
	_, _ = runtime.Read(random[:]) // It never fails.
	return probe{store, runtime, fmt.Sprintf("%s%s%s%x-", probePrefix, node, probeFolder, random), slog.New(slog.DiscardHandler)}
}

// ProbeLength stores so many zeros, and deletes them. If that fails, a later probe deletes what is left.
func ProbeLength(ctx context.Context, runtime machine.Runtime, store Store, node string, length int) error {
	p := newProbe(runtime, store, node)
	_, err := p.Create(ctx, p.prefix+plainKey, make([]byte, length))
	_ = p.briefly(context.WithoutCancel(ctx), func(ctx context.Context) error { return p.Delete(ctx, []string{p.prefix + plainKey}) })
	if errors.Is(err, ErrPrecondition) { // The key is fresh, so an earlier copy of this request has stored it.
		return nil
	}
	return err
}

// ProbeWriting shows whether a node may write, and changes nothing. A compactor may use If-Match only on a probe's keys.
func ProbeWriting(ctx context.Context, store Store, node string) error {
	return Offer(ctx, store, probePrefix+node+probeFolder+absentKey+TrialSuffix, []byte("{}"))
}

// Probe tries every behaviour that Keelson relies on, on small objects that it then deletes. An error
// that wraps ErrUnfit is a verdict, and names its reason. It rests only on answers that a sound store
// could not give, whatever requests were lost or late. Any other error proves nothing, as when the
// bucket is unreachable: try again later.
func Probe(ctx context.Context, runtime machine.Runtime, store Store, node string) error {
	return ProbeAndWarn(ctx, runtime, store, node, slog.New(slog.DiscardHandler))
}

// ProbeAndWarn is Probe, and also logs what is wrong with a store that passes.
func ProbeAndWarn(ctx context.Context, runtime machine.Runtime, store Store, node string, logger *slog.Logger) error {
	p := newProbe(runtime, store, node)
	p.logger = logger

	// One plain write comes first, so a store that is down or denies the node gets one request and not thirty.
	etag, err := p.createFresh(ctx, p.prefix+plainKey, "first")
	if err == nil {
		err = p.checkAll(ctx, etag)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		return unfit("it does not implement a request: %w", err)
	}
	return err
}

func (p probe) checkAll(ctx context.Context, etag string) error {
	err := verdictFirst(p.runtime, []func() error{
		func() error { return p.checkConditions(ctx, p.prefix+plainKey, etag) },
		// A trial sends such writes to keys that a job has reserved, and a leader learns by one that the head is gone.
		func() error {
			return p.checkRefused(ctx, p.prefix+absentKey, etag, "a PUT with If-Match created an object that was absent")
		},
		func() error { return p.checkRaces(ctx) },
		func() error { return p.checkSum(ctx) },
		func() error { p.checkExpiry(ctx); return nil },
	})
	if err == nil && p.Time().IsZero() {
		err = unfit("it sends no Date, without which no time is safe to delete by")
	}
	doomed := append(p.raceKeys(), p.prefix+plainKey, p.prefix+absentKey)
	if err == nil {
		err = p.briefly(ctx, func(ctx context.Context) error {
			leftovers, err := p.checkListing(ctx)
			doomed = append(doomed, leftovers...)
			return err
		})
	}
	return cmp.Or(err, p.briefly(ctx, func(ctx context.Context) error { return p.checkDelete(ctx, doomed) }))
}

// briefly runs a check in which only a wrong answer counts. Saves and the fence need neither listings nor
// deletes, and a compactor may not delete. A job that gets no answer fails, and is named.
func (p probe) briefly(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := p.runtime.WithTimeout(ctx, briefPatience)
	defer cancel()
	if err := check(ctx); errors.Is(err, ErrUnfit) || errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

func unfit(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrUnfit, fmt.Errorf(format, args...))
}

// verdictFirst runs checks at once. It returns the first verdict, or else the first error.
func verdictFirst(runtime machine.Runtime, checks []func() error) (found error) {
	errs := make([]error, len(checks))
	_ = machine.Each(runtime, checks, func(i int, check func() error) error { errs[i] = check(); return nil })
	for _, err := range errs {
		if found == nil || errors.Is(err, ErrUnfit) && !errors.Is(found, ErrUnfit) {
			found = err
		}
	}
	return found
}

// write is Replace, repeated while the store throttles. An attempt may so get 412 from an earlier one.
func (p probe) write(ctx context.Context, key, body, etag string, f flaw) (string, error) {
	request := Request{Op: Swap, Key: key, Body: []byte(body), ETag: etag, flaw: f}
	if etag == "" {
		request.Op = Create
	}
	for attempt := 1; ; attempt++ {
		reply, err := ClientOf(p.Store).Do(ctx, request)
		if !errors.Is(err, ErrThrottled) || attempt == throttledAttempts || p.runtime.Sleep(ctx, throttledPause) != nil {
			return reply.ETag, err
		}
	}
}

// checkSum demands that a damaged upload is refused. Over HTTPS that sum is all that guards one.
func (p probe) checkSum(ctx context.Context) error {
	switch _, err := p.write(ctx, p.prefix+damagedKey, "damaged", "", wrongSum); {
	case err == nil:
		return unfit("it stored a PUT whose Content-MD5 was not that of its body")
	case errors.Is(err, ErrBadRequest):
		return nil
	default:
		return err
	}
}

// checkExpiry only warns, since no answer and no saved change depends on it.
func (p probe) checkExpiry(ctx context.Context) {
	key, since := p.prefix+expiredKey+TrialSuffix, p.runtime.Now().Add(-3*SignatureLife) // This clock may be ahead by one.
	_, err := ClientOf(p.Store).Do(ctx, Request{Op: Swap, Key: key, Body: []byte("{}"), ETag: NoETag, Since: since, flaw: oldSignature})
	if Offered(key, err) == nil {
		p.logger.Warn("the bucket accepts a signature that has expired, so a write's upload that is held up can put deleted rows back until the sweep finds them, and no delete is called erased")
	}
}

// createFresh creates a key that was never used, and returns its ETag.
func (p probe) createFresh(ctx context.Context, key, body string) (string, error) {
	etag, err := p.write(ctx, key, body, "", noFlaw)
	if errors.Is(err, ErrPrecondition) {
		if _, _, err := p.Get(ctx, key); errors.Is(err, ErrNotFound) {
			return "", unfit("a PUT with If-None-Match: * was refused although its key is absent")
		}
	}
	if errors.Is(err, errForeignReply) || err == nil && etag == "" {
		return "", unfit("it sends no ETag")
	}
	return etag, err
}

// checkConditions tries both conditions, one request at a time, on an object that has the ETag.
func (p probe) checkConditions(ctx context.Context, key, etag string) error {
	next, err := p.write(ctx, key, secondBody, etag, noFlaw)
	if errors.Is(err, ErrPrecondition) {
		if _, current, _ := p.Get(ctx, key); current == etag {
			return unfit("a PUT with If-Match and the current ETag was refused")
		}
	}
	if err != nil {
		return err
	}
	return verdictFirst(p.runtime, []func() error{
		func() error {
			return p.checkRefused(ctx, key, "", "a PUT with If-None-Match: * replaced an existing object")
		},
		func() error {
			return p.checkRefused(ctx, key, etag, "a PUT with If-Match and an outdated ETag replaced the object")
		},
		func() error { return p.checkContent(ctx, key, secondBody, next) }, // last, since a wrong write above also fails it
	})
}

// checkRefused sends a write whose condition does not hold.
func (p probe) checkRefused(ctx context.Context, key, etag, otherwise string) error {
	switch _, err := p.write(ctx, key, "refused", etag, noFlaw); {
	case err == nil:
		return unfit("it does not honour conditional writes: %s", otherwise)
	case errors.Is(err, ErrPrecondition), errors.Is(err, ErrNotFound), errors.Is(err, ErrConflict):
		return nil
	default:
		return err
	}
}

// checkContent demands that a read, whole or of a range, shows the write that was just answered.
func (p probe) checkContent(ctx context.Context, key, want, wantETag string) error {
	return verdictFirst(p.runtime, []func() error{
		func() error {
			body, etag, err := p.Get(ctx, key)
			if errors.Is(err, ErrNotFound) || err == nil && (string(body) != want || etag != wantETag) {
				return unfit("a GET did not return the body and the ETag of the PUT before it")
			}
			return err
		},
		func() error {
			part, err := p.GetRange(ctx, key, 1, 2)
			if errors.Is(err, errWrongRange) || err == nil && string(part) != want[1:3] {
				return unfit("a GET of a range returned other bytes")
			}
			return err
		},
	})
}

// checkListing demands that a listing shows what was just written, and goes on from behind a key. It
// returns what other probes have abandoned.
func (p probe) checkListing(ctx context.Context) (leftovers []string, err error) {
	own, more, err := p.List(ctx, p.prefix, "")
	if err != nil || more {
		return nil, err
	}
	if len(own) < 1+racesOfEach { // the plain key, and those that the swaps raced for
		return nil, unfit("a listing left out objects that had just been written")
	}
	err = verdictFirst(p.runtime, []func() error{
		func() error {
			rest, _, err := p.List(ctx, p.prefix, own[0].Key)
			if slices.ContainsFunc(rest, func(o Object) bool { return o.Key == own[0].Key }) {
				return unfit("a listing did not start behind the key that it was given")
			}
			return err
		},
		func() error {
			all, _, err := p.List(ctx, probePrefix, "")
			for _, o := range all[:min(len(all), MaxBatch/2)] {
				if strings.Contains(o.Key, probeFolder) && own[0].Modified.Sub(o.Modified) > leftoverAge {
					leftovers = append(leftovers, o.Key)
				}
			}
			return err
		},
	})
	return leftovers, err
}

func (p probe) checkDelete(ctx context.Context, keys []string) error {
	err := p.Delete(ctx, keys)
	if errors.Is(err, ErrDenied) {
		p.logger.Warn("the bucket denies deletes, and a leader that cannot delete frees no space and erases nothing: "+
			"allow s3:DeleteObject, and deny s3:DeleteObjectVersion only in a bucket with versions", "error", err)
	}
	if err != nil {
		return err
	}
	// A late copy of the first write may create the key again, but not with a later body.
	body, _, err := p.Get(ctx, p.prefix+plainKey)
	if err == nil && string(body) == secondBody {
		return unfit("an object could be read after it was deleted")
	}
	return err
}
