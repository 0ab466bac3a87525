package bucket

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/prometheus/client_golang/prometheus"
)

const (
	// lasting is how long every read, or every write, must have failed for that to be more than bad luck.
	lasting = 3 * time.Second
	// forgotten is how long after the last failed call nothing is known any more.
	forgotten = 30 * time.Second
)

// traffic counts a store's calls, and knows whether they have stopped working.
type traffic struct {
	seconds *prometheus.HistogramVec
	logger  *slog.Logger

	mu            sync.Mutex
	reads, writes outage
}

// outage is a run of calls of which none has worked.
type outage struct {
	began, last time.Time
	err         error
	logged      bool
}

func newTraffic(logger *slog.Logger) *traffic {
	return &traffic{logger: logger, seconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "keelson_bucket_request_seconds", Help: `Calls to the bucket, by operation and by the status that failed them: "ok" if none did, "none" without an answer.`,
		Buckets: prometheus.ExponentialBuckets(0.005, 3, 8),
	}, []string{"operation", "status"})}
}

func (t *traffic) install(stack *middleware.Stack) error {
	return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("traffic",
		func(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
			began := time.Now()
			out, metadata, err := next.HandleInitialize(ctx, in)
			t.count(stack.ID(), began, time.Now(), err)
			return out, metadata, err
		}), middleware.Before)
}

func (t *traffic) count(operation string, began, now time.Time, err error) {
	status := "ok"
	if answer, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && answer.HTTPStatusCode() != 0 {
		status = strconv.Itoa(answer.HTTPStatusCode())
		outcome := classify(err)
		if slices.ContainsFunc([]error{ErrNotFound, ErrConflict, ErrPrecondition, ErrRange}, func(no error) bool { return errors.Is(outcome, no) }) {
			err = nil // the store works, and has said no
		}
	} else if err != nil {
		status = "none"
	}
	t.seconds.WithLabelValues(operation, status).Observe(now.Sub(began).Seconds())
	if errors.Is(err, context.Canceled) {
		return
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	o := &t.reads
	if operation == "PutObject" {
		o = &t.writes
	} else if operation != "GetObject" {
		return // a role may be denied the others
	}
	if err == nil && o.logged {
		t.logger.Info("the bucket works again", "operation", operation)
	}
	if err == nil || now.Sub(o.last) > forgotten {
		*o = outage{began: began}
	}
	if err == nil {
		return
	}
	if o.last, o.err = now, err; o.lasts(now) && !o.logged {
		o.logged = true
		t.logger.Error("the bucket fails every call", "operation", operation, "error", err)
	}
}

func (o *outage) lasts(now time.Time) bool {
	return o.err != nil && o.last.Sub(o.began) >= lasting && now.Sub(o.last) <= forgotten
}

func (t *traffic) failure(now time.Time) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, o := range []*outage{&t.writes, &t.reads} {
		if o.lasts(now) {
			return o.err
		}
	}
	return nil
}

// Failure returns the store's last error if every read, or every write, has lately failed.
func (s *S3) Failure() error { return s.traffic.failure(time.Now()) }

// Collector returns the metrics of the store's calls.
func (s *S3) Collector() prometheus.Collector { return s.traffic.seconds }
