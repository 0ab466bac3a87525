package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/chaos/promise"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

// Scenarios holds, by name, what can be played on a stage for about a given time.
var Scenarios = map[string]func(*Stage, time.Duration){
	"random":       (*Stage).Random,
	"reader-churn": (*Stage).ReaderChurn,
	"overload":     (*Stage).Overload,
	"stale-leader": (*Stage).StaleLeader,
}

// Expect ends the run as failed unless a scenario's own expectation holds.
func (s *Stage) Expect(ok bool, format string, args ...any) {
	if !ok {
		s.abort(fmt.Errorf(format, args...))
	}
}

// churnPace brings 50 readers in two minutes.
const churnPace = 2 * time.Minute / 50

// ReaderChurn has readers come and go, some of them during an election. Each must become ready.
func (s *Stage) ReaderChurn(length time.Duration) {
	var visits sync.WaitGroup
	defer visits.Wait()
	count := max(int(length/churnPace), 2)
	for i := range count {
		visits.Go(func() { s.Visit(between(s.random, 0, length/4)) })
		if i%10 != 1 {
			s.Sleep(churnPace)
			continue
		}
		leader := s.AwaitLeader()
		restart := s.Inflict(Kill, leader)
		s.Sleep(churnPace)
		restart()
		s.AwaitReady(leader)
	}
}

// Overload buries the leader in ingest, pauses it for 2 s at a time and throttles its bucket. It
// must shed ingest and lose the lead, and must not win it back.
func (s *Stage) Overload(length time.Duration) {
	victim := s.AwaitLeader()
	relent := s.Flood(victim)
	ends := []func(){s.Inflict(BucketThrottled, victim), s.Inflict(Pauses, victim)}
	s.AwaitLeader(victim)
	since := time.Now()
	s.Sleep(length)
	leaders := s.LeadersSince(since)
	shed := relent()
	for _, end := range ends {
		end()
	}
	s.say("%s answered 429 to %d writes", victim.Name, shed)
	s.Expect(shed > 0, "%s never shed ingest", victim.Name)
	s.Expect(!slices.Contains(leaders, victim.Name), "%s won the lead back while it was sick: %v", victim.Name, leaders)
	// The flood loads the machine that all writers share, so the successor may fall sick once too.
	s.Expect(len(leaders) <= 1, "the lead moved on: %v", leaders)
}

// LeadersSince returns the leader of each term that was first reported after a time.
func (s *Stage) LeadersSince(t time.Time) (leaders []string) {
	s.record(func(h *promise.History) {
		var term uint64
		for _, status := range h.Statuses {
			if status.Leader != "" && status.Term > term {
				if term = status.Term; status.At.After(t) {
					leaders = append(leaders, status.Leader)
				}
			}
		}
	})
	return leaders
}

// The flood is this many clients, each sending this many lines at a time.
const floodClients, floodLines = 64, 10_000

// Flood sends a writer more ingest than it can take. Relent returns how many writes it answered
// with 429 and Retry-After.
func (s *Stage) Flood(n *local.Node) (relent func() (shed int64)) {
	ended := s.Announce("flood of ingest", promise.Kept, n)
	fleet := turbines.Fleet{Seed: s.config.Seed, Turbines: floodLines, Tables: 1}
	var lines []byte
	for i := range uint64(floodLines) {
		lines = fleet.Reading(i, time.Now().UnixNano()).AppendLine(lines)
	}
	var shed atomic.Int64
	ctx, cancel := context.WithCancel(s.loading)
	for range floodClients {
		s.repeat(ctx, 100*time.Millisecond, func() {
			if refusal, ok := errors.AsType[*model.Refusal](s.post(ctx, n, lines)); ok && refusal.Reason == model.Overloaded {
				shed.Add(1)
			}
		})
	}
	return func() int64 { cancel(); ended(); return shed.Load() }
}

// StaleLeader freezes three leaders in turn, each with one fenced write on its way, and lets the
// write arrive after the successor is at work. It takes as long as that takes.
func (s *Stage) StaleLeader(time.Duration) {
	past := time.Now().Add(-time.Hour)
	s.save(archive, past)
	s.say("the leader is to expire an hour-old window; its DELETE will arrive once the window is live again")
	expiry := func(r fault.Request) bool {
		return slices.ContainsFunc(r.Deletes, func(key string) bool { return strings.Contains(key, archive) })
	}
	s.Depose(expiry, func() { s.setRetention(archive, time.Minute) }, func() {
		s.setRetention(archive, 24*time.Hour)
		s.save(archive, past)
	})
	s.Await("the backfilled window is read", func(ctx context.Context) error {
		q, err := s.query(ctx, s.anyNode(model.Reader), archive, model.AllTime(), resolution, linearizable)
		s.Expect(err != nil || len(q.Rows) == batchPoints, "%d of %d backfilled points are left", len(q.Rows), batchPoints)
		return err
	})

	s.say("the leader is to upload a rollup; the upload will arrive after a takeover")
	status := s.Depose(IsOutput, func() {}, func() {})
	s.Expect(status == http.StatusPreconditionFailed, "the bucket answered %d to an old term's output", status)

	s.say("the leader is to pass the gate; its swap of the head will arrive after a takeover")
	status = s.Depose(IsGate, func() {}, func() {})
	s.Expect(status == http.StatusPreconditionFailed, "the bucket answered %d to an old term's gate", status)
}

// Depose calls before, and freezes the writer that sends the first matching write, which it
// holds. Once a successor has landed maintenance it calls meanwhile, delivers the write and thaws
// the writer. It returns the bucket's answer to that write.
func (s *Stage) Depose(match func(fault.Request) bool, before, meanwhile func()) (status int) {
	s.AwaitReady(s.core...)
	held := s.HoldNext(match)
	defer held.Lift()
	before()
	request := s.AwaitHit(held)
	if s.Err() != nil {
		return 0
	}
	frozen, stale := time.Now(), s.Node(request.Node)
	defer s.Inflict(Freeze, stale)()
	s.AwaitLeader(stale)
	s.AwaitRun(s.Term())
	meanwhile()
	released := time.Now()
	held.Lift()
	s.awaitHistory("the held write arrives", func(h *promise.History) bool {
		i := slices.IndexFunc(h.Calls, func(c promise.Call) bool { return c.Sent.Before(frozen) && c.Start.After(released) })
		if i >= 0 {
			status = h.Calls[i].Status
		}
		return i >= 0
	})
	what := "PUT of " + request.Key
	if IsDelete(request) {
		what = fmt.Sprintf("DELETE of %d dead keys", len(request.Deletes))
	}
	s.say("the bucket answers %d to %s's old %s", status, stale.Name, what)
	return status
}

// HoldNext holds the next matching request to the bucket, and no other.
func (s *Stage) HoldNext(match func(fault.Request) bool) *fault.Injection {
	first := true
	return s.Rig.Bucket.Inject(fault.BucketFault{Effect: fault.Hold, Match: func(r fault.Request) bool {
		hold := first && match(r)
		first = first && !hold
		return hold
	}})
}

// AwaitHit waits for the first request that a bucket fault affects.
func (s *Stage) AwaitHit(in *fault.Injection) (request fault.Request) {
	s.Await("the bucket gets the expected request", func(ctx context.Context) error {
		select {
		case request = <-in.Hit:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return request
}

// AwaitRun waits until maintenance has landed in the given term or a later one.
func (s *Stage) AwaitRun(term uint64) {
	s.awaitHistory(fmt.Sprintf("maintenance lands in term %d", term), func(h *promise.History) bool {
		return slices.ContainsFunc(h.Runs, func(r promise.Run) bool { return r.Term >= term })
	})
}

func (s *Stage) awaitHistory(what string, shows func(*promise.History) bool) {
	s.Await(what, func(context.Context) (err error) {
		s.record(func(h *promise.History) {
			if !shows(h) {
				err = errors.New("the record does not show it")
			}
		})
		return err
	})
}
