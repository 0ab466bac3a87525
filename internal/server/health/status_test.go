package health

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/server/peers"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// rig is a Monitor of a node whose news a test can change.
type rig struct {
	*Monitor
	t    testing.TB
	solo *servertest.Solo
}

func startWith(t testing.TB, members roster.Roster) *rig {
	solo := servertest.NewSolo(t, members)
	node := service.New(service.Config{Replica: solo.Replica, Consensus: solo})
	return &rig{New(Config{Node: node, Writers: peers.NewWriters(node, nil)}), t, solo}
}

func start(t testing.TB) *rig { return startWith(t, roster.Found("test", 1, servertest.Founder, 1)) }

func (r *rig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) save(command []byte, err error) {
	r.t.Helper()
	r.check(err)
	_, err = r.solo.Propose(r.t.Context(), command)
	r.check(err)
}

func (r *rig) order(o *logpb.Order) {
	r.t.Helper()
	r.save(state.EncodeJobs(model.NewID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: o}}))
}

func kindsOf(found []*api.Problem) (kinds []string) {
	for _, p := range found {
		kinds = append(kinds, p.Kind)
	}
	return kinds
}

func TestAWriterIsSafeToStopOnlyIfAMajorityIsLeft(t *testing.T) {
	members, reports := servertest.Fleet(3, 1)
	safe := func() (names []string) {
		for _, m := range MembersOf(members, reports) {
			if m.SafeToStop {
				names = append(names, m.Name)
			}
		}
		return names
	}
	if got := safe(); len(got) != 4 {
		t.Errorf("with all up: %v", got)
	}
	for _, report := range []roster.Report{{}, {Live: true, Staleness: time.Minute}, {Live: true, Staleness: model.UnknownStaleness}} {
		reports[3] = report
		if got := safe(); !slices.Equal(got, []string{"writer-3", "reader-1"}) {
			t.Errorf("with writer-3 at %+v: %v", report, got)
		}
	}
}

func TestAWriterIsNotSafeToStopIfThatLeavesABareMajorityWithNoBucket(t *testing.T) {
	for writers, want := range map[int]bool{3: false, 5: true} {
		members, reports := servertest.Fleet(writers, 0)
		for id, report := range reports {
			report.Health.Bucket = 1
			reports[id] = report
		}
		if got := MembersOf(members, reports)[0].SafeToStop; got != want {
			t.Errorf("one of %d is safe to stop: %v", writers, got)
		}
	}
}

func TestAWriterWhoseNewsIsOldCallsNoLiveVoterSafeToStop(t *testing.T) {
	for age, want := range map[time.Duration]bool{-time.Hour: true, 2 * time.Second: false} {
		members, reports := servertest.Fleet(3, 0)
		r := startWith(t, members)
		r.solo.Change(func(s *servertest.Solo) { s.News.Near = reports })
		r.solo.Replica.Restore(state.New(members))
		r.solo.Replica.Confirm(r.solo.Replica.Position().Index, time.Now().Add(-age))
		if got := r.Status().Members[1].SafeToStop; got != want {
			t.Errorf("with a state that is %v old, it says %v", age, got)
		}
	}
}

func TestNoLiveVoterOfAHaltedClusterIsSafeToStop(t *testing.T) {
	members, reports := servertest.Fleet(3, 0)
	r := startWith(t, members)
	r.solo.Change(func(s *servertest.Solo) { s.News.Near = reports })
	r.save(state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Halt_{Halt: &logpb.JobsCommand_Halt{Term: 1, Reason: "changes are lost"}}}))
	r.solo.Replica.Confirm(r.solo.Replica.Position().Index, time.Now().Add(time.Hour))
	if r.Status().Members[1].SafeToStop {
		t.Error("the others are said to save without it")
	}
}

func TestAPauseIsNamedAsSoonAsItMakesARollupAboveItLate(t *testing.T) {
	minute := durationpb.New(time.Minute)
	found := ProblemsOf(&api.GetStatusResponse{Leader: "writer-1", Policies: []*api.Policy{
		{Kind: "rollup", Table: "wind_1h", Into: "wind_1d", Late: minute, Idle: minute},
		{Kind: "rollup", Table: "wind_1m", Into: "wind_1h"},
		{Kind: "rollup", Table: "wind", Into: "wind_1m", Paused: true, Late: minute, Idle: minute},
	}})
	if len(found) != 1 || !strings.Contains(found[0].Message, "`keelson policy resume rollup wind --into wind_1m`") {
		t.Errorf("the problems are %v", found)
	}
}

func TestAnExpiryOffersTheCommandThatRenews(t *testing.T) {
	var found problems
	found.add(badCredentials, "%s", describeExpiry(identity.Expiry{Name: "reader", Role: model.Reader, Certificate: true}, "this node"))
	if !strings.Contains(found[0].Message, "`keelson issue node reader --out keelson-credentials/reader`") {
		t.Errorf("it says: %s", found[0].Message)
	}
}

func TestProblems(t *testing.T) {
	minute, hours := durationpb.New(time.Minute), durationpb.New(2*time.Hour)
	cut := func(s *api.GetStatusResponse, writers int) {
		for _, m := range s.Members[:writers] {
			m.Report.Health.Sick, m.Report.Health.Bucket = "bucket", 5
		}
	}
	sick := func(s *api.GetStatusResponse, writers int) {
		for _, m := range s.Members[:writers] {
			m.Report.Health.Sick, m.Report.Health.Bucket = "bucket", 1
		}
	}
	for _, c := range []struct {
		want string
		edit func(*api.GetStatusResponse)
	}{
		{"", func(s *api.GetStatusResponse) { sick(s, 2) }},
		{"", func(s *api.GetStatusResponse) { s.Members[3].Report.Live = false }},
		{"", func(s *api.GetStatusResponse) { s.Work.Jobs = []*api.Job{{State: "failing"}} }},
		{"", func(s *api.GetStatusResponse) { s.FailureTolerance, s.Members[0].Report = nil, nil }},
		{noLeader, func(s *api.GetStatusResponse) { s.Leader = "" }},
		{notReady, func(s *api.GetStatusResponse) { s.Waiting = "catching up" }},
		{stale, func(s *api.GetStatusResponse) { s.Staleness = hours }},
		{writerDown, func(s *api.GetStatusResponse) { s.Members[1].Report.Live = false }},
		{writerDown, func(s *api.GetStatusResponse) { s.Members[1].Report = nil }},
		{writerStalled, func(s *api.GetStatusResponse) { s.Members[1].Report.Staleness = hours }},
		{noLeader, func(s *api.GetStatusResponse) { s.Leader, s.Members[1].Report.Staleness = "", hours }},
		{writersSick, func(s *api.GetStatusResponse) { sick(s, 3) }},
		{writerDown + " " + writersSick, func(s *api.GetStatusResponse) { sick(s, 2); s.Members[2].Report.Live = false }},
		{noLedger + " " + writerDown + " " + bucketDown, func(s *api.GetStatusResponse) { cut(s, 2); s.Members[2].Report.Live = false }},
		{bucketFails, func(s *api.GetStatusResponse) { cut(s, 1) }},
		{bucketFails, func(s *api.GetStatusResponse) { s.BucketError = "ExpiredToken" }},
		{readersLost, func(s *api.GetStatusResponse) { s.Members[3].Report.Silence = hours }},
		{readersLost, func(s *api.GetStatusResponse) { s.Members[3].Report.Staleness = hours }},
		{compactorsLost, func(s *api.GetStatusResponse) { s.Lost = []*api.LostMember{{Role: "compactor"}} }},
		{bucketFails, func(s *api.GetStatusResponse) { s.Members[3].Report.ReadsFail = true }},
		{"", func(s *api.GetStatusResponse) { s.Members[3].Report.BacklogFiles = 1e6 }},
		{mergesBehind, func(s *api.GetStatusResponse) { s.Members[3].Report.BacklogGrows = true }},
		{policyLate, func(s *api.GetStatusResponse) {
			s.Policies = []*api.Policy{{Idle: minute}, {Idle: minute, Paused: true}, {Late: minute}}
		}},
		{deleteLate, func(s *api.GetStatusResponse) { s.Work.Jobs = []*api.Job{{State: "pending", Idle: minute}} }},
		{writerDown, func(s *api.GetStatusResponse) { sick(s, 1); s.Members[2].Report.Live = false }},
		{halted, func(s *api.GetStatusResponse) { s.Work.Halted = "rolled back" }},
		{policyLate, func(s *api.GetStatusResponse) { s.Policies = []*api.Policy{{Late: hours}, {}} }},
		{jobParked, func(s *api.GetStatusResponse) { s.Work.Jobs = []*api.Job{{State: "parked"}} }},
		{deleteLate + " " + deleteLate, func(s *api.GetStatusResponse) {
			s.Time, s.Work.Jobs = api.TimeOf(int64(hours.AsDuration())), []*api.Job{
				{State: "pending", Since: api.TimeOf(0)},
				{State: "pending", Since: api.TimeOf(0), StuckOn: "files of another database"},
				{State: "pending", Since: api.TimeOf(int64(hours.AsDuration()))},
			}
		}},
		{collectionLate, func(s *api.GetStatusResponse) { s.Work.CollectionLate = hours }},
		{sweepHeld, func(s *api.GetStatusResponse) { s.Work.SweepHeld = true }},
		{sweepHeld + " " + clockBehind, func(s *api.GetStatusResponse) {
			s.Work.SweepHeld, s.Work.ClockBehind = true, durationpb.New(time.Minute)
		}},
		{clockBehind, func(s *api.GetStatusResponse) { s.Work.ClockBehind = hours }},
	} {
		status := &api.GetStatusResponse{Leader: "writer-1", Members: MembersOf(servertest.Fleet(3, 1)), FailureTolerance: new(int32(1)), Work: &api.ListJobsResponse{}}
		c.edit(status)
		if got := ProblemsOf(status); strings.Join(kindsOf(got), " ") != c.want {
			t.Errorf("got %v, want %q", got, c.want)
		}
	}
}

func TestTheManualHasEveryKindOfProblem(t *testing.T) {
	for _, name := range []string{"operating/README.md", "reference/api.md"} {
		page, err := os.ReadFile("../../../docs/" + name)
		for _, kind := range slices.Concat(problemKinds, []string{noNews}) {
			if !strings.Contains(string(page), "`"+kind+"`") {
				t.Errorf("%s lacks %s (%v)", name, kind, err)
			}
		}
	}
}

func TestALatePolicyThatIsPausedSaysHowToResumeIt(t *testing.T) {
	got := string(describeLate(&api.Policy{Kind: "rollup", Table: "wind farm", Into: "wind_1m", Paused: true}, nil))
	if !strings.Contains(got, "`keelson policy resume rollup 'wind farm' --into wind_1m`") {
		t.Error(got)
	}
}
