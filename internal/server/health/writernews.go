package health

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/peers"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// newsSpacing bounds what one node can cost the writers, however often it is asked.
	newsSpacing = 25 * time.Millisecond
	// silenceLifetime spares callers a second wait for writers that do not answer. No news vouches for nothing.
	silenceLifetime = 250 * time.Millisecond
	// leaderPatience is how long the leader alone is asked.
	leaderPatience = 100 * time.Millisecond
)

// writerNews gives a learner a writer's news of the other members, which no feed carries. It asks only when
// someone looks, so an unwatched fleet costs the writers nothing.
type writerNews struct {
	writers peers.Writers

	mu               sync.Mutex // held while asking
	answer           *api.GetStatusResponse
	askedAt, endedAt time.Time
}

// complete adds a writer's news to a learner's status, and reports whether the status then has any.
func (n *writerNews) complete(status *api.GetStatusResponse) bool {
	if status.Role == string(model.Writer) {
		return true
	}
	answer := n.latest(status)
	if answer == nil {
		doubtJoiners(status.Members)
		return false
	}
	type key struct {
		name, address string
		voter         bool
	}
	news := map[key]*api.Member{}
	for _, m := range answer.Members {
		news[key{m.Name, m.Address, m.Voter}] = m
	}
	for i, m := range status.Members {
		if known := news[key{m.Name, m.Address, m.Voter}]; known != nil {
			status.Members[i] = known
		} else if m.Role == string(model.Writer) { // One of the two nodes is behind.
			m.SafeToStop = false
		}
	}
	status.FailureTolerance, status.CriticalZones, status.Lost = answer.FailureTolerance, answer.CriticalZones, answer.Lost
	status.Archive, status.Rested = answer.Archive, answer.Rested
	return true
}

// latest returns news that was asked for after the call began. Older news could miss a writer that the caller has just stopped.
func (n *writerNews) latest(status *api.GetStatusResponse) *api.GetStatusResponse {
	began := time.Now()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.askedAt.After(began) || n.answer == nil && time.Since(n.endedAt) < silenceLifetime {
		return n.answer
	}
	time.Sleep(time.Until(n.askedAt.Add(newsSpacing)))
	n.askedAt = time.Now()
	n.answer = n.ask(status)
	n.endedAt = time.Now()
	return n.answer
}

// ask returns the first answer of a voter. The leader has a head start, since it knows the most.
func (n *writerNews) ask(status *api.GetStatusResponse) (answer *api.GetStatusResponse) {
	ctx, enough := context.WithCancel(context.Background())
	defer enough()
	var asking sync.WaitGroup
	var first sync.Once
	for _, m := range status.Members {
		if !m.Voter {
			continue
		}
		asking.Go(func() {
			if status.Leader != "" && m.Name != status.Leader {
				select {
				case <-ctx.Done():
					return
				case <-time.After(leaderPatience):
				}
			}
			res, err := api.NewClusterServiceClient(n.writers.Client, n.writers.URL(m.Address)).GetStatus(ctx, peers.RequestFrom(status.Name, &api.GetStatusRequest{}))
			if err == nil && res.Msg.Cluster == status.Cluster && res.Msg.Name == m.Name {
				first.Do(func() { answer = res.Msg })
				enough()
			}
		})
	}
	asking.Wait()
	return answer
}
