package server

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// leaderStatusLifetime bounds what one node can cost the leader, however often it is asked.
const leaderStatusLifetime = 250 * time.Millisecond

// leaderStatus gives a learner the leader's news of the other learners, which no feed carries. It
// asks only when someone looks, so an unwatched fleet costs the leader nothing.
type leaderStatus struct {
	writers writers

	mu      sync.Mutex // held while asking
	answer  *api.GetStatusResponse
	askedAt time.Time
}

// complete adds the leader's news to a learner's status, if the leader answers in time.
func (l *leaderStatus) complete(status *api.GetStatusResponse) {
	if status.Role == string(model.Writer) {
		return
	}
	leaders := l.ask(status)
	if leaders == nil {
		return
	}
	type key struct {
		name, address string
		voter         bool
	}
	news := map[key]*api.Member{}
	for _, m := range leaders.Members {
		news[key{m.Name, m.Address, m.Voter}] = m
	}
	for i, m := range status.Members {
		if known := news[key{m.Name, m.Address, m.Voter}]; known != nil {
			status.Members[i] = known
		}
	}
	status.FailureTolerance = leaders.FailureTolerance
}

func (l *leaderStatus) ask(status *api.GetStatusResponse) *api.GetStatusResponse {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.askedAt) < leaderStatusLifetime {
		return l.answer
	}
	l.answer = nil
	for _, m := range status.Members {
		if m.Name != status.Leader || !m.Voter {
			continue
		}
		res, err := api.NewClusterServiceClient(l.writers.client, l.writers.scheme+m.Address).GetStatus(context.Background(), requestFrom(status.Name, &api.GetStatusRequest{}))
		if err == nil && res.Msg.Cluster == status.Cluster && res.Msg.Name == m.Name {
			l.answer = res.Msg
		}
		l.askedAt = time.Now()
	}
	return l.answer
}
