package e2e_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// The default grace and the usual life of a signature are as long as each other, and here both are shortened.
func TestALateCopyOfAWritesUploadIsRefusedAfterItsObjectIsDeleted(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c, proxy := startBehindProxy(t, local.Config{Writers: 1, Flags: []string{"--delete-grace", "20s"}, BucketFlags: []string{"--signature-life", "20s"}})
	writer, caught := c.leader(), false
	held := proxy.Inject(fault.BucketFault{Effect: fault.Hold, Match: func(r fault.Request) bool {
		first := !caught && r.Method == http.MethodPut && strings.Contains(r.Key, "/wind/")
		caught = caught || first
		return first
	}})
	defer held.Lift()
	c.write("wind", readings(hoursAgo(2), 10))
	key := (<-held.Hit).Key
	c.deleteTurbine("north", hoursAgo(3), hoursAgo(1))
	awaitRequest := func(what string, since time.Time, match func(fault.Exchange) bool) (found fault.Exchange) {
		c.eventually(what, func(context.Context) error {
			seen := proxy.since(since, writer)
			i := slices.IndexFunc(seen, match)
			if i < 0 {
				return errors.New("the bucket has not had that request")
			}
			found = seen[i]
			return nil
		})
		return found
	}
	awaitRequest("the object is deleted", time.Time{}, func(e fault.Exchange) bool { return slices.Contains(e.Deletes, key) })

	released := time.Now()
	held.Lift()
	late := awaitRequest("the held copy arrives", released, func(e fault.Exchange) bool { return e.Key == key && len(e.Body) > 0 })
	if late.Status != http.StatusForbidden {
		t.Errorf("the bucket answers %d to an upload of the deleted rows", late.Status)
	}
}

func TestTheDefaultGraceOutlastsASignature(t *testing.T) {
	if roster.DefaultGrace < bucket.SignatureLife {
		t.Errorf("an upload can be stored %v after its object was deleted", bucket.SignatureLife-roster.DefaultGrace)
	}
}
