package server

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

const aRetention = `{"id":"ID","table":"t","keep":"3600s"}`

// youngCluster has no checkpoint until somebody waits for its archive.
type youngCluster struct {
	*servertest.Solo
	checkpointed atomic.Bool
}

func (c *youngCluster) AwaitArchived(context.Context, uint64) error {
	c.checkpointed.Store(true)
	return nil
}

func TestAnOrderWaitsForTheFirstCheckpoint(t *testing.T) {
	members := roster.Found("test", 1, servertest.Founder, 1)
	young := &youngCluster{Solo: servertest.NewSolo(t, members)}
	young.Proposed = func() {
		if !young.checkpointed.Load() {
			t.Error("no checkpoint is from before the order")
		}
	}
	r := startWith(t, members, func(cfg *Config) { cfg.Node = service.New(service.Config{Replica: young.Replica, Consensus: young}) })
	r.maintain("SetRetention", aRetention, http.StatusOK)
}

func TestNoOrderIsQueuedWhileTheClusterForms(t *testing.T) {
	need.Long(t)
	r := startWith(t, roster.Found("test", 1, servertest.Founder, 3))
	r.solo.Change(func(s *servertest.Solo) { s.Proposed = func() { t.Error("it is proposed") } })
	r.maintain("SetRetention", aRetention, http.StatusServiceUnavailable, "has not formed", refusedDetail)
}

type leaderless struct{ *youngCluster }

func (c leaderless) Status() roster.Status {
	status := c.youngCluster.Status()
	status.Leader, status.Leading = "", false
	return status
}

func TestNoOrderWaitsForACheckpointThatNoLeaderCanMake(t *testing.T) {
	need.Long(t)
	members := roster.Found("test", 1, servertest.Founder, 1)
	young := &youngCluster{Solo: servertest.NewSolo(t, members)}
	r := startWith(t, members, func(cfg *Config) {
		cfg.Node = service.New(service.Config{Replica: young.Replica, Consensus: leaderless{young}})
	})
	r.maintain("SetRetention", aRetention, http.StatusServiceUnavailable, "no leader", refusedDetail)
	if young.checkpointed.Load() {
		t.Error("it has waited for the checkpoint")
	}
}
