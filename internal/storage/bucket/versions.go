package bucket

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	// keptVersions of a record stay beside the current one, or half of fewer. A lost record is put back from the newest.
	keptVersions = 8
	// shedRest follows an attempt that has freed nothing, so that a store with another fault is left alone.
	shedRest = 10 * time.Second
)

// shedder makes room in a store that caps the versions of a key. It touches only the records that the cluster
// rewrites all the time. Stores name the cap in no common way, so any 400 or 500 to such a rewrite counts.
type shedder struct {
	client *s3.Client
	at     Location
	logger *slog.Logger
	// versioned is set once the store has given a version id.
	versioned atomic.Bool
	// busy holds the keys whose attempt is under way, or rests.
	busy sync.Map
}

func (s *shedder) install(stack *middleware.Stack) error {
	return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("versions",
		func(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
			out, metadata, err := next.HandleInitialize(ctx, in)
			if namesVersion(out.Result) {
				s.versioned.Store(true)
			}
			if s.versioned.Load() && s.mayBeCapped(in.Parameters, err) {
				go s.makeRoom(context.WithoutCancel(ctx), keyOf(in.Parameters)) // The rewrite's caller waits only briefly.
			}
			return out, metadata, err
		}), middleware.Before)
}

func namesVersion(result any) bool {
	switch result := result.(type) {
	case *s3.GetObjectOutput:
		return result != nil && uniqueVersion(result.VersionId) != ""
	case *s3.PutObjectOutput:
		return result != nil && uniqueVersion(result.VersionId) != ""
	}
	return false
}

func (s *shedder) mayBeCapped(input any, err error) bool {
	_, isPut := input.(*s3.PutObjectInput)
	answer, answered := errors.AsType[*smithyhttp.ResponseError](err)
	if !isPut || !answered || !classOf(putObject, strings.TrimPrefix(keyOf(input), s.at.Prefix)).rewrites() {
		return false
	}
	return answer.HTTPStatusCode() == http.StatusBadRequest || answer.HTTPStatusCode() == http.StatusInternalServerError
}

func (s *shedder) makeRoom(ctx context.Context, key string) {
	_, busy := s.busy.LoadOrStore(key, true)
	if busy {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	deleted, err := s.shed(ctx, key)
	if err != nil {
		s.logger.Warn("cannot delete the old versions of a record that the store does not rewrite", "key", key, "error", err)
	}
	if deleted == 0 {
		time.AfterFunc(shedRest, func() { s.busy.Delete(key) })
		return
	}
	s.logger.Info("deleted the old versions of a record that the store did not rewrite", "key", key, "versions", deleted)
	s.busy.Delete(key)
}

// shed deletes one page of a key's old versions. None of them can become current again, so a late request is harmless.
func (s *shedder) shed(ctx context.Context, key string) (deleted int, err error) {
	page, err := s.client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &s.at.Bucket, Prefix: &key})
	if err != nil {
		return 0, err
	}
	old := oldVersions(key, page.Versions)
	if len(old) == 0 {
		return 0, nil
	}
	batch := &types.Delete{Objects: old, Quiet: new(true)}
	out, err := s.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &s.at.Bucket, Delete: batch}, withContentMD5(noFlaw))
	if err != nil {
		return 0, err
	}
	if len(out.Errors) > 0 {
		err = errors.New(aws.ToString(out.Errors[0].Code))
	}
	return len(old) - len(out.Errors), err
}

// oldVersions picks from a listing, which has the newest first, the versions of a key that are not kept.
func oldVersions(key string, listed []types.ObjectVersion) (old []types.ObjectIdentifier) {
	for _, version := range listed {
		superseded := version.IsLatest != nil && !*version.IsLatest
		if aws.ToString(version.Key) == key && superseded && uniqueVersion(version.VersionId) != "" {
			old = append(old, types.ObjectIdentifier{Key: version.Key, VersionId: version.VersionId})
		}
	}
	return old[min(keptVersions, (len(old)+1)/2):]
}
