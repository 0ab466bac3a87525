package sim

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// settleWithin is how long after the last fault all work must be done. It covers a request to the
// bucket that hangs, the back-off of the job that it fails, and the expiry of a vanished reader.
const settleWithin = 90 * time.Second

// Result is the outcome of one seed.
type Result struct {
	// Err is a *Violation, or nil.
	Err     error
	Reached map[string]int
	// Digest is the same only for runs in which the same things happened at the same times.
	Digest uint64
	Ran    time.Duration
}

// scenario is a random run: a storm of faults under load, then a bare majority, then calm. Each seed
// draws its own conditions and a few kinds of fault, which then meet far more often than in one mix.
type scenario struct {
	*Cluster
	faults                 []fault
	faultGap, longestFault time.Duration
	// aim is the chance of a fault at each turning point.
	aim float64
	// pace is the mean time between requests.
	pace time.Duration
	// These hold on a node that no fault has struck.
	sync, bucketLatency time.Duration
	bucketTrouble       float64
	// thorough runs also wait for what takes long: vanished readers to expire, orphans to be swept.
	thorough bool

	// ruled is set once the policies are, and calm once the faults have stopped.
	ruled, calm bool
	// gone holds the readers that have been stopped for good.
	gone []*Node
}

// Explore runs the scenario of one seed.
func Explore(seed uint64, trace io.Writer, traceMessages bool) Result {
	s := newScenario(seed, trace, traceMessages)
	defer s.Close()
	s.storm()
	s.demandLead()
	s.demandRest()
	return Result{Err: s.Err(), Reached: maps.Clone(s.Reached), Digest: s.digest, Ran: s.now}
}

func newScenario(seed uint64, trace io.Writer, traceMessages bool) *scenario {
	dice := rand.New(rand.NewPCG(seed, 0))
	oneOf := func(choices ...int) int { return choices[dice.IntN(len(choices))] }
	c := New(Config{
		Seed: seed, Trace: trace, TraceMessages: traceMessages,
		Writers: oneOf(1, 2, 3, 3, 3, 3, 3, 3, 3, 3, 3, 4, 5, 5, 5, 5), Readers: oneOf(1, 1, 2), Compactors: oneOf(0, 1, 1, 2),
		Settings: state.Settings{Horizon: time.Duration(oneOf(2, 5, 60)) * time.Second, Grace: time.Duration(oneOf(200, 1000)) * time.Millisecond},
		Tail:     voter.Tail{Entries: uint64(oneOf(2, 8, 40, 1000)), Bytes: 1 << 20},
	})
	c.Latency, c.Disorder = c.between(100*time.Microsecond, 8*time.Millisecond), pick(c, 0, 0, 0.002, 0.02, 0.1)
	s := &scenario{
		Cluster: c, faultGap: c.between(100*time.Millisecond, time.Second), longestFault: c.between(time.Second, 6*time.Second),
		aim: pick(c, 0, 0.03, 0.15), pace: c.between(20*time.Millisecond, 150*time.Millisecond),
		sync: c.between(200*time.Microsecond, 15*time.Millisecond), bucketLatency: c.between(2*time.Millisecond, 60*time.Millisecond),
		bucketTrouble: pick(c, 0, 0, 0.005, 0.03), thorough: c.chance(0.03),
	}
	for range 2 + c.dice.IntN(10) {
		s.faults = append(s.faults, pick(c, faults...))
	}
	for _, n := range c.Nodes {
		s.restore(n)
	}
	c.tracef("scenario", "%d writers, %+v, tail %d, latency %v, disorder %v, sync %v", c.Writers, c.Settings, c.Tail.Entries, c.Latency, c.Disorder, s.sync)
	return s
}

// restore ends what faults have done to a machine.
func (s *scenario) restore(n *Node) {
	n.Skew, n.Load, n.Sync, n.narrow, n.ambush = 0, 0, s.sync, false, nil
	n.BucketLatency, n.BucketTrouble, n.BucketDown = s.bucketLatency, s.bucketTrouble, false
	n.StallDisk(false)
	n.Resume()
}

func (s *scenario) storm() {
	s.setPolicies()
	s.offerLoad()
	s.operate()
	if s.chance(0.8) { // The others are struck while they form.
		s.Until(5*time.Second, 50*time.Millisecond, func() bool { return s.ruled })
	}
	s.Intercept = s.strikeAtTurningPoints
	s.strike()
	s.Run(s.between(3*time.Second, 12*time.Second))
	s.calm, s.Intercept, s.Disorder, s.bucketTrouble = true, nil, 0, 0
	s.note("scenario", "the faults stop")
}

// operate does an operator's chores: it takes backups, and brings a removed writer back empty.
func (s *scenario) operate() {
	for _, n := range s.writers() {
		s.backUp(n)
		if n.Exit == nil {
			continue
		}
		if retired, ok := s.View().Roster().Retirement(n.ID()); !ok || retired.Replaced {
			s.violate(Liveness, "%s has exited: %v", n.Name, n.Exit)
		}
		n.replaceDirectory(Directory{})
		n.Start()
	}
	s.After(s.around(200*time.Millisecond), s.operate)
}

// reviveAll starts every node that should run, but for the exiles.
func (s *scenario) reviveAll(exiles ...*Node) {
	for _, n := range s.Nodes {
		if n.Exit == nil && !slices.Contains(exiles, n) && !slices.Contains(s.gone, n) {
			n.Start()
		}
	}
}

// demandLead leaves a minority of the writers in trouble, and holds the rest to the time limit.
func (s *scenario) demandLead() {
	s.Heal()
	var exiles []*Node
	for _, i := range s.dice.Perm(len(s.Nodes)) {
		n := s.Nodes[i]
		if s.restore(n); s.chance(0.7) && s.spares(append([]*Node{n}, exiles...)...) {
			exiles = append(exiles, n)
			s.note(n.Name, "exile")
			s.After(0, func() { pick(s.Cluster, exileFaults...)(s, n) })
		}
	}
	limit, saved := leadWithin, false
	if view := s.View(); view == nil || !view.Started() {
		limit = settleWithin
	}
	s.insist(s.NewChange, func() { saved = true })
	if !s.Until(limit, 50*time.Millisecond, func() bool {
		s.reviveAll(exiles...)
		return saved
	}) {
		s.violate(Lead, "a majority has been up and connected for %v, and has saved nothing", limit)
	}
}

// demandRest heals everything, and waits until no work is left.
func (s *scenario) demandRest() {
	if s.Err() != nil {
		return
	}
	s.note("scenario", "all is healed")
	s.Heal()
	for _, n := range s.Nodes {
		s.restore(n)
	}
	var unfinished string
	mark, written := s.history.last(), jobs.Through(s.trueTime().Add(window).UnixNano())
	if !s.Until(settleWithin, 250*time.Millisecond, func() bool {
		if s.reviveAll(); s.View().Clock().Lag() > time.Second {
			s.send(s.confirmClock(), 1)
		}
		if unfinished = s.unsettledMembers(mark); unfinished == "" {
			unfinished = s.unfinishedWork(written)
		}
		return unfinished == ""
	}) {
		s.violate(Liveness, "%v after the last fault, %s", settleWithin, unfinished)
		return
	}
	s.checkRest()
}

func (s *scenario) unsettledMembers(mark uint64) string {
	members, running := s.View().Roster(), s.Select(func(n *Node) bool { return n.Up() })
	for _, n := range running {
		m, member := members.Member(n.ID())
		switch status := n.Status(); {
		case status.Waiting != "":
			return fmt.Sprintf("%s is not ready: %s", n.Name, status.Waiting)
		case !member || m.Votes() != (n.Role == model.Writer) || n.removing:
			return fmt.Sprintf("%s does not have its seat", n.Name)
		case status.Leader == "" || n.replica.Position().Index < mark || status.Near[m.ID].Staleness > time.Second:
			return fmt.Sprintf("%s has not caught up", n.Name)
		}
	}
	if members.Voters().Joint() || len(members.Writers()) != len(s.writers()) || s.thorough && len(members.Members) != len(running) {
		return fmt.Sprintf("the roster has not settled: %v", members.Members)
	}
	return ""
}

func (s *scenario) unfinishedWork(written model.Span) string {
	view := s.View()
	work, now := view.Jobs(), view.Clock().Now
	for _, table := range allTables {
		if t := work.Table(table); t.InputIndex(written) != 0 || len(t.Deletes) > 0 {
			return fmt.Sprintf("%s waits for a rollup or a delete", table)
		}
	}
	for _, job := range work.Open() {
		if job.GetLeaseEnd() <= now && now-job.GetAt() > int64(time.Second) {
			return fmt.Sprintf("a %s is open", jobs.KindName(job.GetKind()))
		}
	}
	switch {
	case !s.ruled:
		return "the policies are not set"
	case len(filesOf(view, briefTable)) > 0:
		return "files have not expired"
	case work.CollectionLate(view.Clock().Grace, time.Unix(0, now)) > time.Second:
		return "garbage has not been collected"
	case work.Checkpoint() == nil:
		return "there is no checkpoint"
	case s.thorough && s.Settings.Horizon < settleWithin/3:
		return s.findOrphan()
	}
	return ""
}

func (s *scenario) findOrphan() string {
	for object, err := range bucket.Objects(context.Background(), s.store, "") {
		object = must(object, err)
		buried, file := s.data.buried[object.Key]
		reserved := slices.ContainsFunc(s.View().Jobs().Open(), func(job *logpb.Job) bool { return slices.Contains(job.GetOutputs(), object.Key) })
		ours := !strings.HasPrefix(object.Key, model.OwnPrefix) && object.Modified.Add(time.Minute).UnixNano() > s.View().Jobs().Sweep().GetFounded()
		if object.Size > 0 && ours && !reserved && (!file || buried != 0) {
			return object.Key + " is no file's, and is still in the bucket"
		}
	}
	return ""
}

// checkRest compares every replica and every table with the history. No window may have been skipped.
func (s *scenario) checkRest() {
	view := s.View()
	for _, n := range s.Select((*Node).Up) {
		s.checkState(n, n.replica.View())
	}
	for _, table := range allTables {
		s.checkTable(view, table)
	}
	for _, table := range rolledTables {
		got, want := sums(s.visible(view, sumsOf(table))), sums(slices.Collect(maps.Keys(s.data.rows[table])))
		if !slices.Equal(got, want) {
			s.violate(Once, "%s holds %v, and its rows add up to %v", sumsOf(table), got, want)
		}
	}
}
