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

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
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

// The flood is this many clients, each sending this many lines at a time.
const floodClients, floodLines = 64, 10_000

// Flood sends a writer more ingest than it can take. Relent returns how many writes it answered
// with 429 and Retry-After.
func (s *Stage) Flood(n *local.Node) (relent func() (shed int64)) {
	ended := s.Announce("flood of ingest", record.Kept, n)
	fleet := turbines.Fleet{Seed: s.config.Seed, Turbines: floodLines, Tables: 1}
	var lines []byte
	for i := range uint64(floodLines) {
		lines = fleet.Reading(i, time.Now().UnixNano()).AppendLine(lines)
	}
	var shed atomic.Int64
	ctx, cancel := context.WithCancel(s.loading)
	for range floodClients {
		s.clients.Go(func() {
			for ; ctx.Err() == nil; machine.Sleep(ctx, 100*time.Millisecond) {
				if fail := s.Load.Client.Write(ctx, n.URL(), lines); fail != nil && fail.HTTP == http.StatusTooManyRequests && fail.RetryAfter {
					shed.Add(1)
				}
			}
		})
	}
	return func() int64 { cancel(); ended(); return shed.Load() }
}

// StaleLeader freezes three leaders in turn, each with one fenced write on its way, and lets the
// write arrive after the successor is at work. It takes as long as that takes.
func (s *Stage) StaleLeader(time.Duration) {
	const points = 10
	from := (s.recorder.Now() - time.Hour).Truncate(record.Window)
	archive, past := tables.Archive, record.Block{From: from, To: from + (points-1)*record.Slot}
	save := func() { s.need("the points are saved", s.Load.Write(archive, past)) }
	retain := func(keep time.Duration) { s.need("the retention is set", s.Load.SetRetention(archive, keep)) }
	save()
	s.say("the leader is to expire an hour-old window; its DELETE will arrive once the window is live again")
	expiry := func(r fault.Request) bool {
		return slices.ContainsFunc(r.Deletes, func(key string) bool { return strings.Contains(key, archive) })
	}
	s.Depose(expiry, func() { retain(time.Minute) }, func() {
		retain(24 * time.Hour)
		save()
	})
	s.Await("the backfilled window is read", func(context.Context) error {
		q := s.Load.Query(&record.Op{Table: archive, Block: past, Want: record.Want{Linearizable: true}})
		if !q.OK() {
			return errors.New(q.Fail.Message)
		}
		s.Expect(len(q.Rows) == points, "%d of %d backfilled points are left", len(q.Rows), points)
		return nil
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
	frozen, stale := s.recorder.Now(), s.Node(request.Node)
	defer s.Inflict(Freeze, stale)()
	s.AwaitLeader(stale)
	s.AwaitRun(s.Term())
	meanwhile()
	released := s.recorder.Now()
	held.Lift()
	s.Await("the held write arrives", func(context.Context) error {
		for _, op := range s.Record().Ops {
			if op.Kind == record.Call && op.Call.Left < frozen && op.Sent > released {
				status = op.Call.Status
				return nil
			}
		}
		return errors.New("the record does not show it")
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
	s.Await(fmt.Sprintf("maintenance lands in term %d", term), func(context.Context) error {
		if landed := s.known().landed; landed < term {
			return fmt.Errorf("the last landed in term %d", landed)
		}
		return nil
	})
}
