package faults_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/chaos"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

// On a busy host one of an upload's two requests may never reach the rig. So here one is swallowed, and no fault is announced.
func TestASealForARequestThatTheBucketNeverSawIsNoGarbage(t *testing.T) {
	playOnHealthyDisks(t, func(s *chaos.Stage) {
		sent := map[string]bool{}
		defer s.Rig.Bucket.Inject(fault.BucketFault{Effect: fault.Cut, Match: func(r fault.Request) bool {
			first := !sent[r.Key]
			sent[r.Key] = true
			return first && chaos.IsOutput(r) && strings.Contains(r.Key, "/lasting_rollup/")
		}}).Lift()
		s.Await("a listed file's key is sealed after one upload", func(context.Context) error { return findSealAfterOneUpload(s.Record()) })
	})
}

func findSealAfterOneUpload(r *record.Record) error {
	listed, uploads := map[string]bool{}, map[string]int{}
	for _, op := range r.Ops {
		for _, f := range op.Objects {
			listed[f.Key] = true
		}
		switch call := op.Call; {
		case call == nil:
		case call.Size > 0:
			uploads[call.Key]++
		case call.Succeeded() && listed[call.Key] && uploads[call.Key] == 1:
			return nil
		}
	}
	return errors.New("none is")
}
