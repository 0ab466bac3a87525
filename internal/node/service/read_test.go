package service_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

// slow takes three seconds to confirm a read.
type slow struct {
	service.Consensus
	status roster.Status
}

func (s slow) Status() roster.Status { return s.status }

func (slow) ReadIndex(ctx context.Context) (uint64, error) {
	select {
	case <-time.After(3 * time.Second):
		return 0, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func TestOnlyAReadThatNeedsItAndHasALeaderWaitsLongForItsConfirmation(t *testing.T) {
	leading := roster.Status{Leader: "w1", Leading: true}
	for name, c := range map[string]struct {
		status             roster.Status
		fresh              model.Freshness
		confirmed, refused bool
	}{
		"linearizable":   {status: leading, fresh: model.Freshness{Linearizable: true}, confirmed: true},
		"too stale":      {status: leading, fresh: model.Freshness{MaxStaleness: new(time.Minute)}, confirmed: true},
		"plain":          {status: leading},
		"with no leader": {fresh: model.Freshness{Linearizable: true}, refused: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			state, began := replica.New(), time.Now()
			state.Restore(statetest.Genesis())
			_, read, err := service.New(service.Config{Replica: state, Consensus: slow{status: c.status}}).Read(t.Context(), c.fresh)
			if took := time.Since(began); read.Linearizable != c.confirmed || (err != nil) != c.refused || !c.confirmed && took > 2*time.Second {
				t.Errorf("%s: %+v, %v after %v", name, read, err, took)
			}
		})
	}
}
