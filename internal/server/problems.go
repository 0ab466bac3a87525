package server

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// What the cluster absorbs by itself, such as one sick writer or a reader that has gone, is no
// problem. These are the limits past which a person should look.
const (
	maxLateness       = 5 * time.Minute
	maxDeleteAge      = time.Hour
	maxCollectionLag  = time.Hour
	maxClockLag       = 15 * time.Minute
	maxVoterStaleness = 10 * time.Second
	certificateNotice = 14 * 24 * time.Hour
)

// The kinds of problem.
const (
	noLeader       = "no_leader"
	noLedger       = "no_ledger"
	notReady       = "not_ready"
	stale          = "stale"
	writerDown     = "writer_down"
	writerStalled  = "writer_stalled"
	writersSick    = "writers_sick"
	halted         = "halted"
	policyLate     = "policy_late"
	jobParked      = "job_parked"
	deleteLate     = "delete_late"
	collectionLate = "collection_late"
	sweepHeld      = "sweep_held"
	clockBehind    = "clock_behind"
	mixedTable     = "mixed_table"
	clockWrong     = "clock_wrong"
	settingsDiffer = "settings_differ"
	badCredentials = "credentials"
	unfinished     = "upgrade_unfinished"
)

var problemKinds = []string{
	noLeader, noLedger, notReady, stale, writerDown, writerStalled, writersSick,
	halted, policyLate, jobParked, deleteLate, collectionLate, sweepHeld, mixedTable, clockBehind, clockWrong, settingsDiffer, badCredentials, unfinished,
}

type problems []*api.Problem

func (p *problems) add(kind, format string, args ...any) {
	*p = append(*p, &api.Problem{Kind: kind, Message: fmt.Sprintf(format, args...)})
}

func (s *Server) withProblems(status *api.GetStatusResponse) *api.GetStatusResponse {
	status.Problems = append(problemsOf(status), s.credentialProblems(status.Time.AsTime())...)
	if view := s.node.Replica().View(); view != nil {
		status.Problems = append(status.Problems, mixedProblems(view.Jobs())...)
	}
	return status
}

// problemsOf finds what needs a person, the gravest first.
func problemsOf(status *api.GetStatusResponse) problems {
	var found problems
	found.inNode(status)
	found.inQuorum(status.Members)
	found.inWriters(status)
	found.inMaintenance(status)
	found.inClock(status)
	found.inSettings(status)
	found.inUpgrade(status)
	return found
}

func (p *problems) inNode(status *api.GetStatusResponse) {
	if status.Leader == "" {
		p.add(noLeader, "%s knows of no leader, so changes and maintenance are refused. A majority of the writers must be up and connected.", status.Name)
	}
	if status.Waiting != "" {
		p.add(notReady, "%s is not ready: %s.", status.Name, status.Waiting)
	}
	if bound := status.Staleness.AsDuration(); bound > service.MaxStaleness {
		p.add(stale, "%s may be %v behind, and so may all that it reports.", status.Name, bound.Round(time.Second))
	}
}

// inQuorum finds a bare majority that has no bucket. It may keep its leader, and yet saves nothing.
func (p *problems) inQuorum(members []*api.Member) {
	var voters roster.Voters
	for i, m := range members {
		if m.Voter {
			voters.New = append(voters.New, uint64(i))
		}
	}
	live := func(i uint64) bool { return members[i].Report.GetLive() }
	hasBucket := func(i uint64) bool { return live(i) && members[i].Report.Health.GetBucket() < 1 }
	if len(voters.New) > 0 && voters.Quorum(live) && !strong(voters, live) && !slices.ContainsFunc(voters.New, hasBucket) {
		p.add(noLedger, "Changes are refused: only a bare majority of the writers is up, and the bucket fails them. Bring back the bucket or one more writer.")
	}
}

func (p *problems) inWriters(status *api.GetStatusResponse) {
	if status.FailureTolerance == nil {
		return // this node has no news of them
	}
	var live []*api.Health
	for _, m := range status.Members {
		switch {
		case !m.Voter:
		case m.Report.GetLive():
			live = append(live, m.Report.Health)
			p.inLiveVoter(m, status.Leader != "")
		default:
			p.add(writerDown, "%s is down or cut off, or has not yet been cleared to vote. Bring it back, or replace it.", m.Name)
		}
	}
	if len(live) > 0 && !slices.ContainsFunc(live, func(h *api.Health) bool { return h.GetSick() == "" }) {
		p.add(writersSick, "Every live writer is sick (%s), so moving the lead cannot help.", live[0].Sick)
	}
}

// inLiveVoter finds a voter that answers and makes no progress. With no leader none does, so then
// only a sick one is named.
func (p *problems) inLiveVoter(m *api.Member, led bool) {
	bound, sick := m.Report.Staleness.AsDuration(), m.Report.Health.GetSick()
	switch {
	case bound <= maxVoterStaleness:
	case sick != "":
		p.add(writerStalled, "%s is sick (%s) and may be %v behind, so it helps to save nothing.", m.Name, sick, bound.Round(time.Second))
	case led:
		p.add(writerStalled, "%s may be %v behind, so it helps to save nothing.", m.Name, bound.Round(time.Second))
	}
}

func (p *problems) inMaintenance(status *api.GetStatusResponse) {
	work := status.Work
	if work.GetHalted() != "" {
		p.add(halted, "The cluster refuses all changes: %s.", work.Halted)
	}
	for _, policy := range status.Policies {
		if late := policy.Late.AsDuration(); late > maxLateness {
			p.add(policyLate, "%s", describeLate(policy))
		}
	}
	for _, job := range work.GetJobs() {
		if job.State == "parked" {
			p.add(jobParked, "Job %s, a %s of %q, is parked after %d attempts: %s", job.Id, job.Kind, job.Table, job.Attempts, job.StuckOn)
		}
		// A delete has no policy to be late, and one that is never attempted is never parked.
		if age := status.Time.AsTime().Sub(job.Since.AsTime()); job.State == "pending" && age > maxDeleteAge {
			p.add(deleteLate, "Delete %s of %q has been pending for %v, so its rows are still in the bucket. It waits for %s.",
				job.Id, job.Table, age.Round(time.Second), cmp.Or(job.StuckOn, "the leader"))
		}
	}
	if late := work.GetCollectionLate().AsDuration(); late > maxCollectionLag {
		p.add(collectionLate, "%d objects wait for deletion, the first of them %v past its grace.", work.Tombstones, late.Round(time.Second))
	}
	if work.GetSweepHeld() {
		p.add(sweepHeld, "The sweep is held, so orphaned objects stay in the bucket until it is released. After a restore, run `keelson take-back` first.")
	}
	if lag := work.GetClockBehind().AsDuration(); lag > maxClockLag {
		p.add(clockBehind, "Retention and deletion run %v behind the writers' clocks. If those clocks are right, confirm them.", lag.Round(time.Second))
	}
}

func describeLate(policy *api.Policy) string {
	text := fmt.Sprintf("The %s of %q", policy.Kind, policy.Table)
	if policy.Into != "" {
		text += fmt.Sprintf(" into %q", policy.Into)
	}
	text += fmt.Sprintf(" is %v late.", policy.Late.AsDuration().Round(time.Second))
	if policy.Paused {
		text += " It is paused."
	}
	if policy.HeldBackBy != "" {
		text += fmt.Sprintf(" It waits for the rollup into %q.", policy.HeldBackBy)
	}
	return text
}

func (s *Server) credentialProblems(now time.Time) (found problems) {
	if s.credentials == nil {
		return nil
	}
	if err := s.credentials.Problem(); err != nil {
		found.add(badCredentials, "This node keeps its earlier credentials, because it cannot use the %v.", err)
	}
	if expires := s.credentials.Expires(); expires.Sub(now) < certificateNotice {
		found.add(badCredentials, "This node's certificate is valid only until %s.", expires.UTC().Format(time.RFC3339))
	}
	return found
}
