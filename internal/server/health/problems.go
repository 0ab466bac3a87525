package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// What the cluster absorbs by itself, such as one sick writer or a reader that has gone, is no
// problem. These are the limits past which a person should look.
const (
	// maxIdle is for due work that makes no progress at all. The next two are for work that makes too little.
	maxIdle          = 30 * time.Second
	maxLateness      = 5 * time.Minute
	maxDeleteAge     = time.Hour
	maxCheckpointAge = 15 * time.Minute
	maxCollectionLag = time.Hour
	maxClockLag      = 15 * time.Minute
	// maxRestoredClockLag holds while the sweep is held, as it is after a restore, whose gap is worth naming however short.
	maxRestoredClockLag = 10 * time.Second
	certificateNotice   = 14 * 24 * time.Hour
	// maxTermsWithoutCheckpoint is for terms so short that all which the roster records do not add up to maxLateness.
	maxTermsWithoutCheckpoint = 32
)

// The kinds of problem.
const (
	noLeader         = "no_leader"
	noLedger         = "no_ledger"
	notReady         = "not_ready"
	stale            = "stale"
	writerDown       = "writer_down"
	writerStalled    = "writer_stalled"
	linkDown         = "link_down"
	commitsInDoubt   = "commits_in_doubt"
	writersSick      = "writers_sick"
	zoneCritical     = "zone_critical"
	noNews           = "no_news"
	bucketDown       = "bucket_down"
	bucketFails      = "bucket_fails"
	bucketThrottled  = "bucket_throttled"
	bucketQuota      = "bucket_quota"
	archiveBehind    = "archive_behind"
	writesRefused    = "writes_refused"
	standbyBehind    = "standby_behind"
	readersLost      = "readers_lost"
	compactorsLost   = "compactors_lost"
	mergesBehind     = "merges_behind"
	overloaded       = "overloaded"
	memoryShort      = "memory_short"
	halted           = "halted"
	maintenanceStuck = "maintenance_stuck"
	policyLate       = "policy_late"
	jobParked        = "job_parked"
	deleteLate       = "delete_late"
	collectionLate   = "collection_late"
	sweepHeld        = "sweep_held"
	clockBehind      = "clock_behind"
	mergesRefused    = "merges_refused"
	manyTables       = "many_tables"
	patternMissed    = "pattern_missed"
	mixedTable       = "mixed_table"
	clockWrong       = "clock_wrong"
	settingsDiffer   = "settings_differ"
	badCredentials   = "credentials"
	unfinished       = "upgrade_unfinished"
)

var problemKinds = []string{
	noLeader, noLedger, notReady, stale, writerDown, writerStalled, linkDown, commitsInDoubt, writersSick, zoneCritical, bucketDown, bucketFails, bucketThrottled, bucketQuota, archiveBehind, writesRefused, standbyBehind, readersLost, compactorsLost, mergesBehind, memoryShort, overloaded,
	halted, maintenanceStuck, policyLate, jobParked, deleteLate, collectionLate, sweepHeld, mixedTable, mergesRefused, manyTables, patternMissed, clockBehind, clockWrong, settingsDiffer, badCredentials, unfinished,
}

type problems []*api.Problem

// advice is Keelson's own text, in which backticks enclose a command to copy.
type advice string

// plain is text that may come from a client, such as a table's name. It is printed with no backtick.
type plain string

func (text plain) Format(out fmt.State, verb rune) {
	fmt.Fprint(out, strings.ReplaceAll(fmt.Sprintf(fmt.FormatString(out, verb), string(text)), "`", `\x60`))
}

// advise formats a message in which no string among the arguments can pass for a command.
func advise(format string, args ...any) advice {
	for i, arg := range args {
		if text, ok := arg.(string); ok {
			args[i] = plain(text)
		}
	}
	return advice(fmt.Sprintf(format, args...))
}

func (p *problems) add(kind, format string, args ...any) {
	*p = append(*p, &api.Problem{Kind: kind, Message: string(advise(format, args...))})
}

func (m *Monitor) withProblems(status *api.GetStatusResponse) *api.GetStatusResponse {
	status.Problems = slices.Concat(ProblemsOf(status), status.Problems, m.credentialProblems(status.Time.AsTime()))
	status.Problems = append(status.Problems, m.quotaProblems()...)
	(*problems)(&status.Problems).inRefusals(status.Name, m.intake.Refusals(status.Time.AsTime()))
	if view := m.node.Replica().View(); view != nil {
		if !view.Roster().Formed {
			// Until it has formed, the cluster waits for its writers, and not for the bucket.
			status.Problems = slices.DeleteFunc(status.Problems, func(p *api.Problem) bool { return p.Kind == noLedger })
		}
		status.Problems = append(status.Problems, mixedProblems(view.Jobs())...)
		status.Problems = append(status.Problems, tableProblems(view.Jobs())...)
	}
	if short := m.node.Budget().Shortages(); len(short) > 0 {
		(*problems)(&status.Problems).add(overloaded, "%s delays or refuses requests, for want of %s. Give it more, or add nodes.", status.Name, strings.Join(short, " and "))
	}
	if leader, lags := m.laggingLeader(); lags {
		(*problems)(&status.Problems).add(overloaded, "The rollups of %s fall behind for want of cores, so the writers take fewer points. Give the writers more cores: more writers do not share that work.", leader)
	}
	if m.node.Budget().Cramped() {
		(*problems)(&status.Problems).add(memoryShort, "The catalog, and whatever else is held outside of the budget, leaves %s too little memory for its work, so it may pass its limit. Give it more.", status.Name)
	}
	for _, name := range m.fullPeers() {
		(*problems)(&status.Problems).add(memoryShort, "The catalog fills the memory of %s. New files are refused unless the other writers are a majority. Give it more.", name)
	}
	return status
}

// laggingLeader reports whether the leader's folds have lately made the writers take fewer points.
func (m *Monitor) laggingLeader() (name string, lags bool) {
	news := m.node.Status()
	return news.Leader, slices.ContainsFunc(m.node.Replica().Roster().Writers(), func(writer roster.Member) bool {
		return writer.Name == news.Leader && news.Near[writer.ID].FoldLag >= timers.Buried
	})
}

// fullPeers names the other live writers whose memory the catalog fills.
func (m *Monitor) fullPeers() (names []string) {
	news := m.node.Status()
	for _, writer := range m.node.Replica().Roster().Writers() {
		if report := news.Near[writer.ID]; report.Live && report.Full && writer.ID != news.Self.ID {
			names = append(names, writer.Name)
		}
	}
	return names
}

// ProblemsOf finds what needs a person, the gravest first.
func ProblemsOf(status *api.GetStatusResponse) []*api.Problem {
	var found problems
	found.inNode(status)
	found.inQuorum(status.Members)
	found.inWriters(status)
	found.inArchive(status)
	found.inOthersRefusals(status)
	found.inStandbys(status)
	found.inLearners(status)
	found.inLearnersWork(status)
	found.inMaintenance(status)
	found.inCheckpoints(status)
	found.inClock(status)
	found.inZones(status.Members)
	found.inSettings(status)
	found.inUpgrade(status)
	return found
}

func (p *problems) inNode(status *api.GetStatusResponse) {
	if status.Leader == "" {
		p.add(noLeader, "%s knows of no leader, so changes and maintenance are refused. A majority of the writers must be up and connected.", status.Name)
	}
	if status.Waiting != "" {
		p.add(notReady, "%s is not ready: %s.", status.Name, advice(status.Waiting))
	}
	if bound := status.Staleness.AsDuration(); bound > service.MaxStaleness {
		p.add(stale, "%s may be %v behind, and so may all that it reports.", status.Name, bound.Round(time.Second))
	}
}

func (p *problems) inMaintenance(status *api.GetStatusResponse) {
	work := status.Work
	if work.GetHalted() != "" {
		p.add(halted, "The cluster refuses all changes: %s.", work.Halted)
	}
	for _, policy := range status.Policies {
		if late := policy.Late.AsDuration(); late > maxLateness || policy.Idle.AsDuration() > maxIdle && !policy.Paused {
			p.add(policyLate, "%s", describeLate(policy, status.Policies))
		}
	}
	for _, job := range work.GetJobs() {
		if job.State == "parked" {
			p.add(jobParked, "Job %s, a %s of %q, is parked after %d attempts: %s. Once you have cured that, run `%s`.",
				job.Id, job.Kind, job.Table, job.Attempts, job.StuckOn, hint.Command("job", "retry", job.Id))
		}
		// A delete has no policy to be late, and one that is never attempted is never parked.
		if age := status.Time.AsTime().Sub(job.Since.AsTime()); job.State == "pending" && (age > maxDeleteAge || job.Idle.AsDuration() > maxIdle) {
			p.add(deleteLate, "Delete %s of %q has been pending for %v, so its rows are still in the bucket. It waits for %s.",
				job.Id, job.Table, age.Round(time.Second), cmp.Or(job.StuckOn, "the leader"))
		}
	}
	if late := work.GetCollectionLate().AsDuration(); late > maxCollectionLag {
		p.add(collectionLate, "%d objects wait for deletion, the first of them %v past its grace.", work.Tombstones, late.Round(time.Second))
	}
	if work.GetSweepHeld() {
		p.add(sweepHeld, "The sweep is held, so orphaned objects stay in the bucket until `keelson job release-sweep`. A restore holds it, to keep the objects of any commits that were lost.")
	}
	if lag := work.GetClockBehind().AsDuration(); lag > maxClockLag || work.GetSweepHeld() && lag > maxRestoredClockLag {
		p.add(clockBehind, "Retention and deletion run %v behind the writers' clocks. If those clocks are right, run `keelson job confirm-clock now`.", lag.Round(time.Second))
	}
}

// inCheckpoints finds that none is being written, for whatever reason. The leaders that follow a long outage
// get time for the first, all of them together.
func (p *problems) inCheckpoints(status *api.GetStatusResponse) {
	if status.CheckpointTime == nil || status.Leader == "" || len(status.Terms) == 0 || status.Work.GetHalted() != "" {
		return
	}
	now, last := status.ClusterTime.AsTime(), status.CheckpointTime.AsTime()
	led, terms := ledBetween(status.Terms, last, now)
	if age := now.Sub(last); age > maxCheckpointAge && (led > maxLateness || terms > maxTermsWithoutCheckpoint) {
		p.add(maintenanceStuck, "The newest checkpoint is %v old, so a restore has that much to replay, and the archive is not trimmed. The leader's log says why.", age.Round(time.Second))
	}
}

// ledBetween returns for how long there has been a leader between a time and now, and in how many terms.
func ledBetween(terms []*api.Term, from, now time.Time) (led time.Duration, count int) {
	for i, term := range terms {
		since, until := term.Since.AsTime(), term.Until.AsTime()
		if i == len(terms)-1 {
			until = now
		}
		if since.After(from) {
			count++
		} else {
			since = from
		}
		led += max(0, until.Sub(since))
	}
	return led, count
}

func describeLate(policy *api.Policy, all []*api.Policy) advice {
	text := advise("The %s of %q", policy.Kind, policy.Table)
	if policy.Into != "" {
		text += advise(" into %q", policy.Into)
	}
	text += advise(" is %v late.", policy.Late.AsDuration().Round(time.Second))
	if policy.Paused {
		text += advise(" It is paused. `%s` resumes it.", ResumeCommand(policy))
	}
	if paused := pausedBelow(policy, all); paused != nil {
		text += advise(" The rollup into %q is paused. `%s` resumes it.", paused.Into, ResumeCommand(paused))
	}
	if idle := policy.Idle.AsDuration(); idle > maxIdle && !policy.Paused {
		text += advise(" Nothing has landed for %v.", idle.Round(time.Second))
	}
	if policy.HeldBackBy != "" {
		text += advise(" It waits for the rollup into %q.", policy.HeldBackBy)
	}
	if policy.AwaitsTakeBack {
		text += " It waits for the `take-back` of release 79c5c2f, which restored the cluster, or for `keelson job release-sweep`."
	}
	return text
}

// pausedBelow returns the nearest paused rollup that feeds another, or nil. Rollups form no circle.
func pausedBelow(rollup *api.Policy, all []*api.Policy) *api.Policy {
	i := slices.IndexFunc(all, func(source *api.Policy) bool { return source.Into == rollup.Table })
	switch {
	case i < 0 || rollup.Into == "":
		return nil
	case all[i].Paused:
		return all[i]
	}
	return pausedBelow(all[i], all)
}

// ResumeCommand returns the command that ends a policy's pause.
func ResumeCommand(policy *api.Policy) string {
	if policy.Into == "" {
		return hint.Command("policy", "resume", policy.Kind, policy.Table)
	}
	return hint.Command("policy", "resume", policy.Kind, policy.Table, "--into", policy.Into)
}

func (m *Monitor) credentialProblems(now time.Time) (found problems) {
	if m.credentials == nil {
		return nil
	}
	if err := m.credentials.Problem(); err != nil {
		found.add(badCredentials, "This node goes on with what it can use of the %v.", err)
	}
	if expires := m.credentials.Expires(); expires.Sub(now) < certificateNotice {
		found.add(badCredentials, "This node's certificate is valid only until %s. Renew it with `keelson issue node %[2]s --out keelson-credentials/%[2]s`.",
			expires.UTC().Format(time.RFC3339), m.node.Status().Self.Role)
	}
	for _, ending := range m.credentials.Expiring(now, certificateNotice) {
		found.add(badCredentials, "%s", describeExpiry(ending, "this node"))
	}
	found.inOthersExpiries(m.node.Status().Fleet)
	return found
}
