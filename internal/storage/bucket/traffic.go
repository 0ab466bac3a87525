package bucket

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/prometheus/client_golang/prometheus"
)

// traffic counts a store's calls, and knows whether they have stopped working.
type traffic struct {
	*outages
	seconds  *prometheus.HistogramVec
	requests requestCounts
	// prefix is the location's.
	prefix string
}

func newTraffic(logger *slog.Logger, prefix string) *traffic {
	return &traffic{outages: newOutages(logger), prefix: prefix, requests: requestCounts{since: time.Now()}, seconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "keelson_bucket_request_seconds", Help: `Calls to the bucket, by operation and by the status that failed them: "ok" if none did, "none" without an answer.`,
		Buckets: prometheus.ExponentialBuckets(0.005, 3, 8),
	}, []string{"operation", "status"})}
}

func (t *traffic) install(stack *middleware.Stack) error {
	return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("traffic",
		func(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
			began := time.Now()
			out, metadata, err := next.HandleInitialize(ctx, in)
			t.count(ctx, stack.ID(), keyOf(in.Parameters), began, time.Now(), err)
			return out, metadata, err
		}), middleware.Before)
}

func keyOf(input any) string {
	switch input := input.(type) {
	case *s3.GetObjectInput:
		return aws.ToString(input.Key)
	case *s3.PutObjectInput:
		return aws.ToString(input.Key)
	}
	return ""
}

func (t *traffic) count(ctx context.Context, operation, key string, began, now time.Time, err error) {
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
	t.requests.add(operation, status != "none")
	t.seconds.WithLabelValues(operation, status).Observe(now.Sub(began).Seconds())
	// A role may be denied the other operations.
	if !errors.Is(err, context.Canceled) && (operation == getObject || operation == putObject) {
		c := classOf(operation, strings.TrimPrefix(key, t.prefix))
		if ctx.Value(jobKey{}) != nil && operation == putObject && c.area == dataArea {
			c.job, c.trial = true, false
		}
		t.note(c, now, err)
	}
}

// Collector returns the metrics of the store's calls.
func (s *S3) Collector() prometheus.Collector { return s.traffic.seconds }
