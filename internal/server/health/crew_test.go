package health

import (
	"bytes"
	"context"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

func TestStatusVouchesOnlyForWritersThatWouldGoOnSaving(t *testing.T) {
	up := roster.Report{Live: true}
	noBucket := roster.Report{Live: true, Health: roster.Health{Bucket: 9}}
	denied := roster.Report{Live: true, Faults: roster.Faults{Ledger: true}}
	noUploads := roster.Report{Live: true, Faults: roster.Faults{Uploads: true}}
	full := roster.Report{Live: true, Full: true}
	starting := func(uptime time.Duration) roster.Report {
		return roster.Report{Live: true, Staleness: model.UnknownStaleness, Uptime: uptime}
	}
	doubts := roster.Report{Live: true, EpochInDoubt: true}
	deaf := func(to uint64, since time.Duration) roster.Report {
		return roster.Report{Live: true, Unheard: []uint64{to}, CutFor: since}
	}
	for name, c := range map[string]struct {
		writers []roster.Report
		// safe has the numbers of those that may be stopped.
		safe     string
		spare    int32
		problems []string
	}{
		"all is well":            {[]roster.Report{up, up, up}, "123", 1, nil},
		"a cut link":             {[]roster.Report{up, deaf(3, time.Minute), deaf(2, time.Minute)}, "23", 0, []string{linkDown, linkDown}},
		"half a link, just now":  {[]roster.Report{up, deaf(3, 0), up}, "23", 0, nil},
		"a cut link among five":  {[]roster.Report{up, deaf(3, time.Minute), up, up, up}, "12345", 2, []string{linkDown}},
		"one is stopping":        {[]roster.Report{up, up, {Live: true, Leaving: true}}, "3", 0, nil},
		"a denied ledger":        {[]roster.Report{denied, denied, denied}, "", 0, []string{bucketFails, bucketFails, bucketFails}},
		"it is needed":           {[]roster.Report{denied, denied, {}}, "", 0, []string{noLedger, writerDown, bucketFails, bucketFails}},
		"no bucket, and one out": {[]roster.Report{noBucket, noBucket, noBucket, noBucket, {}}, "5", 0, []string{writerDown, bucketDown}},
		"most doubt the epoch":   {[]roster.Report{doubts, doubts, doubts, up, up}, "", 0, []string{noLedger}},
		"two of five do":         {[]roster.Report{doubts, doubts, up, up, up}, "12", 0, nil},
		"uploads are denied":     {[]roster.Report{noUploads, noUploads, noUploads}, "123", 1, []string{bucketDown}},
		"one writer's are":       {[]roster.Report{up, noUploads, up}, "123", 1, []string{bucketFails}},
		"two writers' are":       {[]roster.Report{up, noUploads, noUploads}, "23", 0, []string{bucketFails, bucketFails}},
		"one's memory is full":   {[]roster.Report{up, up, full}, "3", 0, []string{memoryShort}},
		"one has just started":   {[]roster.Report{up, up, starting(time.Second)}, "3", 0, nil},
		"it never catches up":    {[]roster.Report{up, up, starting(time.Minute)}, "3", 0, []string{writerStalled}},
		"a writer is throttled":  {[]roster.Report{up, {Live: true, Faults: roster.Faults{Throttled: true}}, up}, "123", 1, []string{bucketThrottled}},
		"a chore fails":          {[]roster.Report{up, {Live: true, Faults: roster.Faults{Chore: "cannot trim"}}, up}, "123", 1, []string{maintenanceStuck}},
		"the gate fails":         {[]roster.Report{up, {Live: true, Faults: roster.Faults{Holdup: "the gate fails"}}, up}, "123", 1, []string{maintenanceStuck}},
	} {
		members, reports := servertest.Fleet(len(c.writers), 0)
		for i, report := range c.writers {
			reports[uint64(i+1)] = report
		}
		r := startWith(t, members)
		r.solo.Change(func(s *servertest.Solo) {
			s.News.Near, s.News.Tolerance = reports, members.Voters().Spare(func(id uint64) bool { return reports[id].Live })
		})
		r.solo.Replica.Confirm(r.solo.Replica.Position().Index, time.Now().Add(time.Hour))
		status, safe := r.Diagnose(), ""
		for _, m := range status.Members {
			if m.SafeToStop {
				safe += strings.TrimPrefix(m.Name, "writer-")
			}
		}
		if safe != c.safe || status.GetFailureTolerance() != c.spare || !slices.Equal(kindsOf(status.Problems), c.problems) {
			t.Errorf("%s: %q are safe to stop, %d can fail, and the problems are %v", name, safe, status.GetFailureTolerance(), status.Problems)
		}
	}
}

// restedWriter answers as one whose trials of the bucket are old.
type restedWriter struct {
	api.UnimplementedClusterServiceHandler
	name string
}

func (w restedWriter) GetStatus(context.Context, *connect.Request[api.GetStatusRequest]) (*connect.Response[api.GetStatusResponse], error) {
	return connect.NewResponse(&api.GetStatusResponse{Cluster: "test", Name: w.name, Rested: true}), nil
}

func TestAReaderPassesOnThatTheWritersHaveRested(t *testing.T) {
	_, handler := api.NewClusterServiceHandler(restedWriter{name: "writer-1"})
	writer := httptest.NewServer(handler)
	defer writer.Close()
	news := writerNews{writers: start(t).news.writers}
	news.writers.Client = writer.Client() // It has no limit of time.
	status := &api.GetStatusResponse{Cluster: "test", Role: "reader", Members: []*api.Member{{Name: "writer-1", Voter: true, Address: writer.Listener.Addr().String()}}}
	if informed := news.complete(status); !informed || !status.Rested {
		t.Errorf("it has news: %v, and says that they have rested: %v", informed, status.Rested)
	}
}

func TestAReaderWithNoNewsCallsNoWriterSafeToStop(t *testing.T) {
	members, _ := servertest.Fleet(3, 1)
	members.Members[2].Seat = roster.Learner // It may have got its vote since.
	reader := startWith(t, members)
	reader.solo.Change(func(s *servertest.Solo) { s.News = roster.Status{Self: members.Members[3]} })
	for _, m := range reader.Diagnose().Members {
		if m.SafeToStop != (m.Role == "reader") {
			t.Errorf("%s is safe to stop: %v", m.Name, m.SafeToStop)
		}
	}
}

func TestAnUpgradeIsNotFinishedBesideAVoterThatIsStopping(t *testing.T) {
	members, reports := servertest.Fleet(3, 0)
	reports[2] = roster.Report{Live: true, Leaving: true}
	r := startWith(t, members)
	r.solo.Change(func(s *servertest.Solo) { s.News.Near = reports })
	if down := SupportIn(r.Status()).downVoters; !slices.Equal(down, []string{"writer-2"}) {
		t.Errorf("these count as down: %v", down)
	}
}

func TestAFreezeWithinATermStaysInItsRecord(t *testing.T) {
	members, _ := servertest.Fleet(1, 0)
	r := startWith(t, members)
	began := r.Status().ClusterTime.AsTime()
	for _, after := range []time.Duration{time.Second, 14 * time.Second, 15 * time.Second} {
		_, err := r.solo.Propose(t.Context(), statetest.Tick(members.Level, began.Add(after), 0))
		r.check(err)
	}
	restarted, err := snapshot.Read(streamOf(t, r.solo.Replica.View()))
	r.check(err)
	r.solo.Replica.Restore(state.New(roster.Found("other", 1, servertest.Founder, 1))) // The node forgets all that is not in its state.
	r.solo.Replica.Restore(restarted)
	if gaps := r.Status().Terms[0].Gaps; len(gaps) != 1 || gaps[0].Until.AsTime().Sub(gaps[0].Since.AsTime()) != 13*time.Second {
		t.Errorf("the gaps are %v", gaps)
	}
}

func TestACheckpointThatIsLongOverdueIsAProblem(t *testing.T) {
	members, _ := servertest.Fleet(1, 0)
	status := startWith(t, members).Status()
	ago := func(d time.Duration) *timestamppb.Timestamp {
		return timestamppb.New(status.ClusterTime.AsTime().Add(-d))
	}
	for _, c := range []struct {
		checkpoint, term time.Duration
		want             []string
	}{{time.Minute, time.Hour, nil}, {time.Hour, time.Minute, nil}, {time.Hour, time.Hour, []string{maintenanceStuck}}} {
		status.CheckpointTime, status.Terms[0].Since = ago(c.checkpoint), ago(c.term)
		if got := kindsOf(ProblemsOf(status)); !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAnOverdueCheckpointIsAProblemUnderShortTerms(t *testing.T) {
	members, _ := servertest.Fleet(1, 0)
	status := startWith(t, members).Status()
	ago := func(d time.Duration) *timestamppb.Timestamp {
		return timestamppb.New(status.ClusterTime.AsTime().Add(-d))
	}
	status.CheckpointTime = ago(time.Hour)
	for name, c := range map[string]struct {
		terms  int
		length time.Duration
		want   []string
	}{
		"a few after an outage": {4, 25 * time.Second, nil},
		"for over five minutes": {13, 25 * time.Second, []string{maintenanceStuck}},
		"all that are recorded": {63, 2 * time.Second, []string{maintenanceStuck}},
	} {
		status.Terms = []*api.Term{{Since: ago(48 * time.Hour), Until: ago(time.Hour - 20*time.Second)}}
		for left := time.Duration(c.terms); left > 0; left-- {
			status.Terms = append(status.Terms, &api.Term{Since: ago(left * c.length), Until: ago((left - 1) * c.length)})
		}
		status.Terms[c.terms].Until = nil
		if got := kindsOf(ProblemsOf(status)); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func streamOf(t *testing.T, view *state.View) *bytes.Buffer {
	var stream bytes.Buffer
	if err := snapshot.Write(&stream, view); err != nil {
		t.Fatal(err)
	}
	return &stream
}
