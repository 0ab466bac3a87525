package service_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestANodeThatHasNeverBeenFreshAcceptsNoSecondWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := replica.New()
		r.Restore(statetest.Genesis())
		s := service.New(service.Config{Replica: r})
		for _, want := range []bool{true, false} {
			began, accepted := time.Now(), false
			err := s.Watch(t.Context(), "wind", 0, func(int) bool { return true }, func([]model.Event) error { accepted = true; return nil })
			if refusal, _ := errors.AsType[*model.Refusal](err); refusal == nil || refusal.Reason != model.Stale || accepted != want {
				t.Errorf("accepted: %v; after %v it ended with %v", accepted, time.Since(began), err)
			}
		}
	})
}
