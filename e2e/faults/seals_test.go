package faults_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/chaos"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// On a busy host one of an upload's two requests may never reach the rig. So here one is swallowed, and no fault is announced.
// Its sender cannot know that it will never arrive.
func TestASealForARequestThatTheBucketNeverSawIsNoGarbage(t *testing.T) {
	playOnHealthyDisks(t, func(s *chaos.Stage) {
		var bodies, swallowed sync.Map
		defer s.Rig.Bucket.Inject(fault.BucketFault{Effect: fault.Cut, Match: func(r fault.Request) bool {
			if !chaos.IsOutput(r) || !strings.Contains(r.Key, "/lasting_rollup/") {
				return false
			}
			_, again := bodies.LoadOrStore(string(r.Body), true)
			if !again {
				swallowed.Store(r.Key, true)
			}
			return !again
		}}).Lift()
		s.Await("a swallowed request's key is sealed, and its copy is listed", func(context.Context) error {
			return findSealAndCopy(s.Record(), &swallowed)
		})
	})
}

func findSealAndCopy(r *record.Record, swallowed *sync.Map) error {
	sealed, listed := false, false
	for _, op := range r.Ops {
		for _, f := range op.Objects {
			if _, lost := swallowed.Load(f.Key); lost {
				return errors.New("a swallowed request's key is listed")
			}
			listed = listed || strings.Contains(f.Key, "/lasting_rollup/")
		}
		if call := op.Call; call != nil && call.Size == 0 && call.Succeeded() {
			_, lost := swallowed.Load(call.Key)
			sealed = sealed || lost
		}
	}
	if !sealed || !listed {
		return fmt.Errorf("one is sealed: %v; a copy is listed: %v", sealed, listed)
	}
	return nil
}
