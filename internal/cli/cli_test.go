package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// scriptedNode gives the answers that a real cluster gives only rarely, or at great size.
type scriptedNode struct {
	api.UnimplementedClusterServiceHandler
	api.UnimplementedMaintenanceServiceHandler
	api.UnimplementedRecoveryServiceHandler
	status    *api.GetStatusResponse
	deleteErr error
	// untaken counts the objects whose rows a restore gave up.
	untaken uint64

	mu sync.Mutex
	// starting counts the calls for the status that are answered before the node has a state.
	starting int
	releases int
	deletes  []*api.DeleteRequest
}

func (n *scriptedNode) GetStatus(context.Context, *connect.Request[api.GetStatusRequest]) (*connect.Response[api.GetStatusResponse], error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.starting--; n.starting >= 0 {
		return connect.NewResponse(&api.GetStatusResponse{Name: "new", Waiting: "it is joining"}), nil
	}
	return connect.NewResponse(n.status), nil
}

func (*scriptedNode) RemoveMember(context.Context, *connect.Request[api.RemoveMemberRequest]) (*connect.Response[api.RemoveMemberResponse], error) {
	return connect.NewResponse(&api.RemoveMemberResponse{Index: 7}), nil
}

func (n *scriptedNode) GetUntaken(context.Context, *connect.Request[api.GetUntakenRequest]) (*connect.Response[api.GetUntakenResponse], error) {
	return connect.NewResponse(&api.GetUntakenResponse{Objects: n.untaken}), nil
}

func (n *scriptedNode) ReleaseSweep(context.Context, *connect.Request[api.SweepRequest]) (*connect.Response[api.OrderResponse], error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.releases++
	return connect.NewResponse(&api.OrderResponse{Index: 7}), nil
}

func (n *scriptedNode) Delete(_ context.Context, r *connect.Request[api.DeleteRequest]) (*connect.Response[api.DeleteResponse], error) {
	if r.Msg.DryRun {
		return connect.NewResponse(&api.DeleteResponse{Impact: &api.Impact{Files: 9, TableFiles: 10, Large: true}}), nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.deletes = append(n.deletes, r.Msg)
	return connect.NewResponse(&api.DeleteResponse{Index: 7}), n.deleteErr
}

// keelson runs a command at a terminal on which the user types an answer.
func (n *scriptedNode) keelson(t *testing.T, typed string, args ...string) (code int, output string) {
	mux := http.NewServeMux()
	mux.Handle(api.NewClusterServiceHandler(n))
	mux.Handle(api.NewMaintenanceServiceHandler(n))
	mux.Handle(api.NewRecoveryServiceHandler(n))
	t.Setenv("KEELSON_URL", listen(t, mux))
	t.Setenv("KEELSON_CREDENTIALS", "")
	var out strings.Builder
	code = Run(t.Context(), args, &Console{In: strings.NewReader(typed), Out: &out, Err: &out, Interactive: true})
	return code, out.String()
}

var deleteWind = []string{"delete", "wind", "--from", "2027-01-01", "--to", "now"}

func TestALargeDeleteNeedsTheTablesName(t *testing.T) {
	for typed, want := range map[string]int{"wind\n": 1, "wind\r\n": 1, "y\n": 0, "\n": 0, "": 0} {
		n := &scriptedNode{}
		if code, out := n.keelson(t, typed, deleteWind...); len(n.deletes) != want || code != 1-want {
			t.Errorf("typing %q: %d deletes and exit code %d:\n%s", typed, len(n.deletes), code, out)
		}
	}
}

func TestReleasingTheSweepAsksAfterARestoreThatGaveUpRows(t *testing.T) {
	for typed, want := range map[string]int{"release\n": 1, "\n": 0} {
		n := &scriptedNode{untaken: 5}
		if _, out := n.keelson(t, typed, "job", "release-sweep"); n.releases != want || !strings.Contains(out, "5 objects") {
			t.Errorf("typing %q:\n%s", typed, out)
		}
	}
	if code, out := (&scriptedNode{}).keelson(t, "", "job", "release-sweep"); code != 0 {
		t.Errorf("with nothing given up, exit code %d:\n%s", code, out)
	}
}

func TestReplaceWaitsForANodeThatHasJustStarted(t *testing.T) {
	status := &api.GetStatusResponse{}
	for _, name := range []string{"old", "new"} {
		status.Members = append(status.Members, &api.Member{Name: name, Role: "writer", Voter: true, Report: &api.Report{Live: true}})
	}
	for old, want := range map[string]string{"old": "new has replaced old", "odd": `no member is named "odd"`} {
		if _, out := (&scriptedNode{status: status, starting: 2}).keelson(t, "", "member", "replace", old, "new"); !strings.Contains(out, want) {
			t.Errorf("replacing %s:\n%s", old, out)
		}
	}
	if _, out := (&scriptedNode{starting: 1}).keelson(t, "", "member", "safe-to-stop", "old"); !strings.Contains(out, "it is joining") {
		t.Errorf("safe-to-stop:\n%s", out)
	}
}

func TestAnUnknownOutcomeNamesTheIDToRetryWith(t *testing.T) {
	n := &scriptedNode{deleteErr: connect.NewError(connect.CodeInternal, errors.New("the link broke"))}
	code, out := n.keelson(t, "wind\n", deleteWind...)
	if code != exitFailed || strings.Contains(out, "nothing was changed") || !strings.Contains(out, "--id "+n.deletes[0].Id) {
		t.Errorf("exit code %d:\n%s", code, out)
	}
}

func TestAWrongCommandLineSendsNothing(t *testing.T) {
	for cause, extra := range map[string][]string{
		"KEY=VALUE":    {"--tag", "turbine"},
		"given twice":  {"--tag", "turbine=a", "--tag", "turbine=b"},
		"two tags":     {"--tag", "turbine=a,site=b"},
		"unknown flag": {"--tags", "turbine=a"},
		"not a time":   {"--from", "01/02/2027"},
		"is not like":  {"--url", "ftp://host"},
	} {
		n := &scriptedNode{}
		if code, out := n.keelson(t, "wind\n", append(deleteWind, extra...)...); code != exitUsage || !strings.Contains(out, cause) || len(n.deletes) > 0 {
			t.Errorf("%q: exit code %d:\n%s", extra, code, out)
		}
	}
}

func TestTheStatusOfALargeClusterFitsOneScreenAndShowsTheWorst(t *testing.T) {
	status := &api.GetStatusResponse{
		Name: "writer-1", Leader: "writer-1", Term: 4, Work: &api.ListJobsResponse{},
		Terms:    []*api.Term{{Term: 4, Leader: "writer-1", Reason: "sick: disk", Since: timestamppb.Now()}},
		Problems: []*api.Problem{{Kind: "job_parked", Message: "a job is parked\x1b[2J"}},
	}
	for i := range 7 {
		status.Members = append(status.Members, &api.Member{Name: fmt.Sprint("writer-", i), Role: "writer", Voter: true, Report: &api.Report{Live: true}})
	}
	for i := range 400 {
		status.Members = append(status.Members, &api.Member{Name: fmt.Sprint("reader-", i), Role: "reader", Report: &api.Report{Live: i != 123, Staleness: durationpb.New(time.Duration(i) * time.Millisecond)}})
		status.Policies = append(status.Policies, &api.Policy{Kind: "retention", Table: fmt.Sprint("table-", i), Late: durationpb.New(time.Duration(i%300) * time.Second)})
		status.Work.Jobs = append(status.Work.Jobs, &api.Job{StuckOn: fmt.Sprint("cause-", i), Attempts: uint32(i % 200), Since: timestamppb.Now()})
	}
	code, out := (&scriptedNode{status: status}).keelson(t, "", "status")
	if code != exitAttention || strings.Count(out, "\n") > 40 || strings.Contains(out, "\x1b") {
		t.Errorf("exit code %d:\n%s", code, out)
	}
	for _, worst := range []string{"sick: disk", "reader-123", "reader-399", "table-299", "cause-199", "a job is parked"} {
		if !strings.Contains(out, worst) {
			t.Errorf("%q is not shown:\n%s", worst, out)
		}
	}
}

func TestARepeatWithTheIDSendsTheSameDelete(t *testing.T) {
	n := &scriptedNode{}
	lastHour := []string{"delete", "wind", "--from", "now-1h", "--to", "now", "--yes"}
	n.keelson(t, "", lastHour...)
	time.Sleep(5 * time.Millisecond)
	n.keelson(t, "", append(lastHour, "--id", n.deletes[0].Id)...)
	if first := n.deletes[0]; !proto.Equal(first, n.deletes[1]) || time.Since(first.MaxTime.AsTime()).Abs() > time.Minute {
		t.Errorf("sent %v", n.deletes)
	}
}

func TestATagIsReadAsInLineProtocol(t *testing.T) {
	for typed, want := range map[string][2]string{
		`site=North Sea`: {"site", "North Sea"}, `site=North\ Sea`: {"site", "North Sea"}, `at=54.1,6.3`: {"at", "54.1,6.3"},
		`dn=CN=a\,OU=b`: {"dn", "CN=a,OU=b"}, `a\=b=c`: {"a=b", "c"}, `path=C:\logs`: {"path", `C:\logs`},
	} {
		if tags, err := (tagFlags{[]string{typed}}).tags(); err != nil || len(tags) != 1 || tags[want[0]] != want[1] {
			t.Errorf("%s: got %q, %v", typed, tags, err)
		}
	}
}

func TestAListingIsPrintedAsOneMessage(t *testing.T) {
	for n := range 3 {
		listing := model.Listing{Read: model.Read{WholeUntil: time.Unix(60, 0)}}
		for range n {
			listing.Files = append(listing.Files, model.File{ID: model.NewID(), Key: "[]", PendingDeletes: []model.Delete{{Index: 7}}})
		}
		var out strings.Builder
		got, want := &api.ListFilesResponse{}, &api.ListFilesResponse{Files: api.FilesOf(listing.Files), Read: api.ReadOf(listing.Read), WholeUntil: api.TimeOf(60e9)}
		if err := errors.Join(printListing(&out, listing), protojson.Unmarshal([]byte(out.String()), got)); err != nil || !proto.Equal(got, want) {
			t.Errorf("printed %s: %v", out.String(), err)
		}
	}
}

func (*scriptedNode) SetRollup(context.Context, *connect.Request[api.SetRollupRequest]) (*connect.Response[api.SetRollupResponse], error) {
	return connect.NewResponse(&api.SetRollupResponse{Index: 7}), nil
}

func (n *scriptedNode) ListPolicies(context.Context, *connect.Request[api.ListPoliciesRequest]) (*connect.Response[api.ListPoliciesResponse], error) {
	return connect.NewResponse(&api.ListPoliciesResponse{Policies: n.status.GetPolicies()}), nil
}

func TestSettingAPausedPolicySaysThatItStaysPaused(t *testing.T) {
	n := &scriptedNode{status: &api.GetStatusResponse{Policies: []*api.Policy{{Kind: "rollup", Table: "wind", Into: "wind_1m", Paused: true}}}}
	for into, want := range map[string]bool{"wind_1m": true, "wind_1h": false} {
		code, said := n.keelson(t, "", "policy", "rollup", "wind", "--into", into, "--window", "1m")
		if code != 0 || strings.Contains(said, "keelson policy resume rollup wind --into wind_1m") != want {
			t.Errorf("into %s it exits with %d: %s", into, code, said)
		}
	}
}

func TestASpaceAfterACommaIsNoPartOfATagsName(t *testing.T) {
	if got := tagNames([]string{"site", " turbine ", `\ odd`}); !slices.Equal(got, []string{"site", "turbine", " odd"}) {
		t.Errorf("got %q", got)
	}
}
