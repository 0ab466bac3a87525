package health

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// StatusRuns is the number of runs that a status shows.
const StatusRuns = 100

// Status is all that this node knows of the cluster. It waits for nothing, so it works with no
// leader. GetStatus, the status page and the metrics all show this one value.
func (m *Monitor) Status() *api.GetStatusResponse {
	now, news := time.Now(), m.node.Status()
	view, read := m.node.Replica().Read(now)
	status := &api.GetStatusResponse{
		Name: news.Self.Name, Role: string(news.Self.Role), Version: m.version, Time: timestamppb.New(now),
		Term: news.Term, Leader: news.Leader, Waiting: news.Waiting,
		AppliedIndex: read.Index, Staleness: api.StalenessOf(read.Staleness), NewestLevel: uint32(level.Newest), Archive: archiveOf(news.Archive),
	}
	if news.Self.Role == model.Writer {
		status.FailureTolerance = new(int32(news.Tolerance))
	}
	if m.traffic != nil {
		status.BucketThrottles = m.traffic.Throttling()
		if err := m.traffic.Failure(); err != nil {
			status.BucketError, status.BucketLimit = jobs.Brief(err.Error()), limitIn(err)
		}
	}
	if view != nil {
		r := view.Roster()
		status.Cluster, status.Epoch, status.Files = r.Cluster, r.Epoch, uint64(view.Catalog().Len())
		status.Level, status.Settings = uint32(r.Level), settingsOf(view.Settings())
		if view.Started() {
			status.ClusterTime = timestamppb.New(time.Unix(0, view.Clock().Wall))
		}
		reports := news.Reports()
		status.Members, status.Terms = MembersOf(r, reports), termsOf(r.Terms, r.Gaps)
		if name := view.Departing(); name != "" {
			leaving := &api.Member{Name: name, Role: string(model.Writer), Report: &api.Report{Leaving: true}}
			status.Members = slices.Insert(status.Members, len(r.Writers()), leaving)
		}
		if spare := status.FailureTolerance; spare != nil && *spare >= 0 {
			crew := crewOf(r, reports)
			*spare, status.CriticalZones = int32(max(0, crew.spare(int(*spare)))), crew.criticalZones()
		}
		if read.Staleness > maxVoterStaleness {
			doubtJoiners(status.Members)
		}
		if read.Staleness > maxNewsAge || view.Jobs().Halt() != "" {
			doubtVoters(status.Members)
		}
		status.Lost = lostOf(r.Lost, now)
		if checkpoint := view.Jobs().Checkpoint(); checkpoint != nil {
			status.CheckpointTime = api.TimeOf(checkpoint.Wall)
		}
		look := m.node.Cached(view)
		tables := m.surveyor.survey(look, now)
		status.Policies, status.PolicyCount, status.Work = tables.policies, uint64(tables.policyCount), JobsOf(look, tables.deletes, "", now)
		status.Problems = passedOverProblems(tables.passedOver)
		status.Runs = RunsOf(view, &api.ListRunsRequest{Latest: StatusRuns})
	}
	return status
}

var roleOrder = []model.Role{model.Writer, model.Compactor, model.Reader}

// MembersOf orders the members by role and then by name, with reader-2 before reader-10.
func MembersOf(r roster.Roster, reports map[uint64]roster.Report) []*api.Member {
	var furthest uint64
	for _, report := range reports {
		furthest = max(furthest, report.Applied)
	}
	sorted := slices.SortedFunc(slices.Values(r.Members), func(a, b roster.Member) int {
		return cmp.Or(
			cmp.Compare(slices.Index(roleOrder, a.Role), slices.Index(roleOrder, b.Role)),
			cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
	})
	crew := crewOf(r, reports)
	members := make([]*api.Member, len(sorted))
	for i, m := range sorted {
		members[i] = &api.Member{
			Name: m.Name, Role: string(m.Role), Voter: m.Votes(), Address: m.Address,
			SafeToStop: !m.Votes() || crew.without(m.ID).saves(),
		}
		if m.Votes() {
			members[i].CriticalZonesWithout = crew.without(m.ID).criticalZones()
		}
		if m.Role == model.Writer {
			members[i].Priority = new(r.Priority(m.ID))
		}
		if report, ok := reports[m.ID]; ok {
			members[i].Report = reportOf(m.Role, report, furthest)
			members[i].Report.Build = buildOf(report)
			members[i].Report.Unheard = cutFrom(report, r, reports)
		}
	}
	return members
}

// maxNewsAge is the staleness past which a node may have missed a writer's end, as it has when it wakes from a pause.
const maxNewsAge = time.Second

// doubtVoters is for a node that cannot show that the others would save. A voter that is down is no loss.
func doubtVoters(members []*api.Member) {
	for _, m := range members {
		if m.Voter && m.Report.GetLive() {
			m.SafeToStop = false
		}
	}
}

// doubtJoiners is for a list of members that may be old. A writer that was joining then may vote by now.
func doubtJoiners(members []*api.Member) {
	for _, m := range members {
		m.SafeToStop = m.SafeToStop && (m.Voter || m.Role != string(model.Writer))
	}
}

func reportOf(role model.Role, r roster.Report, furthest uint64) *api.Report {
	report := &api.Report{
		Live: r.Live, Silence: durationpb.New(r.Silence), Zone: r.Zone,
		AppliedIndex: r.Applied, Lag: furthest - r.Applied, Staleness: api.StalenessOf(r.Staleness),
	}
	report.ReadsFail, report.BacklogFiles, report.BacklogGrows = r.Condition.Bucket == roster.Lacking, r.Condition.Backlog, r.Condition.BacklogGrows
	report.PointsSaved, report.PointsRefused, report.Refusal = r.Intake.Saved, r.Intake.Refused, cmp.Or(r.Intake.Refusal, r.Condition.Refusal)
	if h := r.Health; role == model.Writer {
		report.Health = &api.Health{Cpu: h.CPU, Disk: h.Disk, Bucket: h.Bucket, Load: h.Load}
		report.Settings, report.Leaving, report.EpochInDoubt = settingsOf(r.Settings), r.Leaving, r.EpochInDoubt
		report.Throttled, report.Loss, report.FailingChore = r.Faults.Throttled, r.Faults.Loss, r.Faults.Chore
		if r.Staleness == model.UnknownStaleness && r.Uptime > 0 {
			report.CatchingUpFor = durationpb.New(r.Uptime)
		}
		report.UploadsFail, report.LedgerFails, report.Holdup = r.Faults.Uploads, r.Faults.Ledger, r.Faults.Holdup
		if h.Sick() {
			_, report.Health.Sick = h.Worst()
		}
	}
	return report
}

func termsOf(recorded []roster.Term, gaps []*logpb.Gap) []*api.Term {
	terms := make([]*api.Term, len(recorded))
	for i, r := range recorded {
		terms[i] = &api.Term{Term: r.Term, Leader: r.Leader, Reason: r.Reason, Since: timestamppb.New(r.Since)}
		for _, gap := range gaps {
			if gap.Term == r.Term {
				terms[i].Gaps = append(terms[i].Gaps, &api.Gap{Since: api.TimeOf(gap.Since), Until: api.TimeOf(gap.Until)})
			}
		}
		if i > 0 && r.After != 0 {
			terms[i-1].Until = api.TimeOf(r.After)
		}
	}
	return terms
}

// The limits that a store may have reached.
const roomLimit, versionsLimit = "room", "versions"

func limitIn(failure error) string {
	switch {
	case errors.Is(failure, bucket.ErrFull):
		return roomLimit
	case errors.Is(failure, bucket.ErrRewrites):
		return versionsLimit
	}
	return ""
}
