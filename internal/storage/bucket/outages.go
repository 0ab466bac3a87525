package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	dataArea             = "data"
	getObject, putObject = "GetObject", "PutObject"

	// lasting is how long every call of a class must have failed for that to be more than bad luck.
	lasting = 3 * time.Second
	// doubtful is the run of failed trials after which nobody should count on the ledger. Its real writes
	// come faster than some stores take them, so a short run of those says nothing.
	doubtful = 3
	// forgotten is how long after the last failed call nothing is known any more.
	forgotten = 30 * time.Second
)

// class is a kind of call that a store may fail while it serves the others, as a policy by prefix does.
type class struct {
	operation string
	// area is the name that follows ownPrefix in the key, or else dataArea.
	area  string
	trial bool
	// job is set for the uploads of maintenance and of its trials, which go to few folders and so say nothing of points.
	job bool
}

// rewrites reports whether the calls write the same few keys again and again.
func (c class) rewrites() bool {
	return c.operation == putObject && slices.Contains([]string{"head", "writers", "standbys", ledgerArea}, c.area)
}

func classOf(operation, key string) class {
	own, isOwn := strings.CutPrefix(key, ownPrefix)
	if !isOwn {
		return class{operation: operation, area: dataArea, trial: strings.HasSuffix(key, TrialSuffix)}
	}
	area, _, _ := strings.Cut(own, "/")
	return class{operation: operation, area: area, trial: strings.HasSuffix(own, TrialSuffix)}
}

type jobKey struct{}

// ForJob marks the calls of maintenance.
func ForJob(ctx context.Context) context.Context { return context.WithValue(ctx, jobKey{}, true) }

// outage is a run of calls of which none has worked.
type outage struct {
	// began is when the first had failed, and not when that was sent: a pause of this process fails the calls that it spans.
	began, last time.Time
	failures    int
	err         error
	logged      bool
}

func (o outage) current(now time.Time) bool { return now.Sub(o.last) <= forgotten }

func (o outage) lasts(now time.Time) bool { return o.current(now) && o.last.Sub(o.began) >= lasting }

// outages knows which classes of call have stopped working.
type outages struct {
	logger *slog.Logger

	mu      sync.Mutex
	byClass map[class]outage
	// created is when the store last took a write of a new key.
	created time.Time
}

func newOutages(logger *slog.Logger) *outages {
	return &outages{logger: logger, byClass: map[class]outage{}}
}

func (t *outages) note(c class, now time.Time, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	o := t.byClass[c]
	if err == nil {
		if c.operation == putObject && !c.trial && !c.job && !c.rewrites() {
			t.created = now
		}
		if c.area == dataArea { // A trial's folder may be denied while the tables' are not, and a real call says more.
			delete(t.byClass, class{operation: c.operation, area: dataArea, trial: true})
			delete(t.byClass, class{operation: c.operation, area: dataArea, job: true}) // The jobs name their own folder.
		}
		if delete(t.byClass, c); o.logged {
			t.logger.Info("the bucket works again", "operation", c.operation, "of", c.area)
			// A class that is seldom called may have shared that outage. One that has its own soon shows it again.
			clear(t.byClass)
		}
		return
	}
	if !o.current(now) {
		o = outage{began: now}
	}
	if o.last, o.err, o.failures = now, err, o.failures+1; o.lasts(now) && !o.logged {
		o.logged = true
		t.logger.Error("the bucket fails every call", "operation", c.operation, "of", c.area, "error", err)
	}
	t.byClass[c] = o
}

func (t *outages) failure(now time.Time) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	writesFirst := func(a, b class) int {
		return cmp.Or(cmp.Compare(b.operation, a.operation), cmp.Compare(a.area, b.area))
	}
	var first error
	var failing []string
	onlyRewrites := true
	for _, c := range slices.SortedFunc(maps.Keys(t.byClass), writesFirst) {
		if o := t.byClass[c]; o.lasts(now) {
			first, failing = cmp.Or(first, o.err), append(failing, c.operation+" of "+c.area)
			onlyRewrites = onlyRewrites && c.rewrites() && t.created.Sub(o.began) >= lasting
		}
	}
	if first == nil {
		return nil
	}
	// A denial by prefix, or throttling, may be confined to those keys too, and says so itself.
	if first = classify(first); onlyRewrites && !errors.Is(first, ErrDenied) && !errors.Is(first, ErrThrottled) {
		first = fmt.Errorf("%w: %w", ErrRewrites, first)
	}
	return fmt.Errorf("%w (at each %s)", first, strings.Join(slices.Compact(failing), ", "))
}

func (t *outages) faults(now time.Time) (uploads, ledger bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for c, o := range t.byClass {
		uploads = uploads || c.operation == putObject && c.area == dataArea && !c.job && o.lasts(now)
		ledger = ledger || c.area == ledgerArea && (o.lasts(now) || c.trial && o.failures >= doubtful && o.current(now))
	}
	return uploads, ledger
}

// Failure returns the store's last error if every read, or every write, of one kind of object has lately failed.
func (s *S3) Failure() error { return s.keys.explain(s.traffic.failure(time.Now())) }

// Faults reports whether that is so of the uploads of data, and of the calls on the ledger or its last few trials.
func (s *S3) Faults() (uploads, ledger bool) { return s.traffic.faults(time.Now()) }
