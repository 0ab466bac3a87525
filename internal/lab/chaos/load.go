package chaos

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/chaos/promise"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// attemptTimeout outlasts the promised refusal, so that a late one is seen as late.
	attemptTimeout = promise.RefuseWithin + 2*time.Second
	// readTimeout is short, so that a frozen node finds recent reads waiting when it wakes.
	readTimeout = time.Second
	// retryFor is how long a client resends a change whose outcome is unknown.
	retryFor   = 30 * time.Second
	retryPause = 50 * time.Millisecond
	// maxInFlight bounds the requests of one kind that are under way.
	maxInFlight = 1024
)

// knowledge is what the clients have learnt so far, and build their next requests on.
type knowledge struct {
	index  uint64    // the highest that a change was saved at
	saved  time.Time // when the latest change that was saved at once was sent
	term   uint64    // the highest that had a leader
	leader string
	terms  int // how many terms have had a leader
	listed map[string]*api.ListFilesResponse
	runs   map[promise.Run]bool
}

func newKnowledge() knowledge {
	return knowledge{listed: map[string]*api.ListFilesResponse{}, runs: map[promise.Run]bool{}}
}

func (s *Stage) known() knowledge {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seen
}

func (s *Stage) startLoad() {
	ease := time.Duration(1)
	if s.config.Light {
		ease = 4
	}
	s.offer(ease*12*time.Millisecond, 1, s.commit)
	s.offer(ease*time.Second, 30, s.commit)
	s.offer(ease*70*time.Millisecond, 1, s.writePoints)
	s.offer(time.Second, 1, func() { s.DeletePoints(s.recentSpan(between(s.random, 0, time.Second))) })
	s.offer(300*time.Millisecond, 1, s.listEngineFiles)
	s.offer(500*time.Millisecond, 1, func() { _ = s.observeRuns(s.loading, s.anyNode()) }) // the next poll makes up for a failure
	for _, n := range s.core {
		s.attend(s.loading, n, ease)
	}
}

// offer starts a burst of requests each period, whether or not the earlier ones were answered.
func (s *Stage) offer(period time.Duration, burst int, request func()) {
	inFlight := make(chan struct{}, maxInFlight)
	s.repeat(s.loading, period, func() {
		for range min(burst, maxInFlight-len(inFlight)) {
			inFlight <- struct{}{}
			s.clients.Go(func() { request(); <-inFlight })
		}
	})
}

// attend gives a node its own readers until ctx ends. A higher ease makes them ask less often.
func (s *Stage) attend(ctx context.Context, n *local.Node, ease time.Duration) {
	s.repeat(ctx, ease*25*time.Millisecond, func() { s.listLedger(ctx, n) })
	s.repeat(ctx, ease*100*time.Millisecond, func() { s.watch(ctx, n) })
	s.repeat(ctx, ease*100*time.Millisecond, func() { s.observeStatus(ctx, n) })
	if n.Role == model.Reader {
		s.repeat(ctx, ease*300*time.Millisecond, func() { s.queryPoints(ctx, n) })
	}
}

func (s *Stage) repeat(ctx context.Context, pause time.Duration, act func()) {
	s.clients.Go(func() {
		for ; ctx.Err() == nil; machine.Sleep(ctx, pause) {
			act()
		}
	})
}

// anyNode picks a core node with one of the roles, or with any. It prefers one that runs.
func (s *Stage) anyNode(roles ...model.Role) *local.Node {
	nodes := s.core
	if len(roles) > 0 {
		nodes = s.Core(roles...)
	}
	if up := slices.DeleteFunc(slices.Clone(nodes), func(n *local.Node) bool { return !n.Running() }); len(up) > 0 {
		nodes = up
	}
	return pick(s.random, nodes)
}

// sender makes one attempt at a change.
type sender func(context.Context, *local.Node) (model.Position, error)

func (s *Stage) attempt(n *local.Node, send sender) promise.Attempt {
	ctx, cancel := context.WithTimeout(s.ctx, attemptTimeout+s.config.Slack)
	defer cancel()
	a := promise.Attempt{Node: n.Name, Outcome: promise.Saved}
	a.Start = time.Now()
	position, err := send(ctx, n)
	a.End, a.Position = time.Now(), position
	if refusal := api.RefusalIn(err); refusal != nil {
		a.Outcome, a.Reason, a.Error = promise.Refused, refusal.Reason, refusal.Message
	} else if err != nil {
		a.Outcome, a.Error = promise.Unknown, err.Error()
	}
	s.record(func(*promise.History) { s.seen.index = max(s.seen.index, a.Index) })
	return a
}

// submit resends a change while its outcome is in doubt. It drops one that was only ever refused,
// which leaves the checkers a change that must never show.
func (s *Stage) submit(send sender, roles ...model.Role) promise.Attempts {
	var attempts promise.Attempts
	for {
		a := s.attempt(s.anyNode(roles...), send)
		attempts = append(attempts, a)
		final := a.Outcome == promise.Saved || a.Reason == model.Conflict || a.Reason == model.Invalid || attempts.Refused()
		if final || time.Since(attempts[0].Start) > retryFor || s.ctx.Err() != nil {
			return attempts
		}
		s.Sleep(retryPause * time.Duration(len(attempts)))
	}
}

// anyFreshness draws what a read demands.
func (s *Stage) anyFreshness() model.Freshness {
	switch s.random.IntN(6) {
	case 0, 1:
		return model.Freshness{Linearizable: true}
	case 2:
		return model.Freshness{MinIndex: s.known().index}
	case 3:
		return model.Freshness{MaxStaleness: new(between(s.random, 0, time.Second))}
	}
	return model.Freshness{}
}

// timeRead runs one read and describes it.
func timeRead(n *local.Node, table string, asked model.Freshness, read func() (*api.Read, error)) promise.Read {
	r := promise.Read{Node: n.Name, Table: table, Asked: asked}
	r.Start = time.Now()
	label, err := read()
	if r.End = time.Now(); err != nil {
		r.Error = err.Error()
	} else {
		r.Label = label.Model()
	}
	return r
}

// call sends one request, once. Generated getters accept the nil reply that comes with an error.
func call[In, Out any](
	ctx context.Context, method func(context.Context, *connect.Request[In]) (*connect.Response[Out], error), request *In,
) (*Out, error) {
	reply, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return reply.Msg, nil
}
