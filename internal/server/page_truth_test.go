package server

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/performance"
	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// noon is the time of these statuses, so that nothing depends on how long a test takes.
var noon = time.Date(2026, 5, 1, 12, 0, 0, 0, time.UTC)

func beforeNoon(d time.Duration) *timestamppb.Timestamp { return timestamppb.New(noon.Add(-d)) }

// calm returns the answers of a healthy cluster, after an edit.
func calm(edit func(*api.GetStatusResponse)) func() *api.GetStatusResponse {
	return func() *api.GetStatusResponse {
		status := &api.GetStatusResponse{
			Name: "writer-2", Leader: "writer-1", Term: 1, Time: beforeNoon(0), AppliedIndex: 1 << 40, Members: health.MembersOf(servertest.Fleet(5, 4)), FailureTolerance: new(int32(2)),
			Terms: []*api.Term{{Term: 1, Leader: "writer-1", Since: beforeNoon(time.Hour)}},
		}
		edit(status)
		return status
	}
}

func landing(index uint64, into string, ago time.Duration) *api.Run {
	return &api.Run{Kind: "rollup", Table: "wind", Into: into, Index: index, Node: "writer-1", Term: 1, WindowStart: beforeNoon(time.Duration(index) * time.Second), Landed: beforeNoon(ago)}
}

func (b *tab) show(status func() *api.GetStatusResponse) { b.status.Store(&status) }

// layouts counts the times that the browser has laid the page out.
func (b *tab) layouts() int {
	b.t.Helper()
	_, err := chromedp.Call(b.ctx, performance.Enable, performance.EnableParams{})
	if err != nil {
		b.t.Fatal(err)
	}
	res, err := chromedp.Call(b.ctx, performance.GetMetrics, cdp.Empty{})
	if err != nil {
		b.t.Fatal(err)
	}
	return int(res.Metrics[slices.IndexFunc(res.Metrics, func(m *performance.Metric) bool { return m.Name == "LayoutCount" })].Value)
}

func TestARefreshOfThePageTakesFewLayoutsHoweverManyRowsChange(t *testing.T) {
	rows := func(first uint64) func() *api.GetStatusResponse {
		return calm(func(s *api.GetStatusResponse) {
			for i := range uint64(300) {
				s.Runs = append(s.Runs, landing(first+i, fmt.Sprint("into-", first), time.Second))
			}
		})
	}
	b := openTab(t, 1280, rows(1), nil)
	b.await("the rows are there", `says("#runs", "into-1") && (getSelection().collapse($("#runs")), true)`)
	before, asked := b.layouts(), b.asked.Load()
	b.show(rows(2))
	b.await("all have changed", `says("#runs tr:last-child", "into-2")`)
	if layouts, refreshes := b.layouts()-before, int(b.asked.Load()-asked); layouts > 5*(refreshes+2) {
		t.Errorf("%d refreshes took %d layouts", refreshes, layouts)
	}
}

func TestSelectedTextOnThePageStaysTrue(t *testing.T) {
	b := openTab(t, 1280, calm(func(*api.GetStatusResponse) {}), nil)
	b.await("all is well, and selected", `says("#verdict", "All is well") && (getSelection().selectAllChildren($("main")), true)`)
	b.show(calm(func(s *api.GetStatusResponse) {
		s.Leader, s.Problems = "writer-3", []*api.Problem{{Message: "writer-1 is down"}}
	}))
	b.await("the page tells the truth", `says("#verdict strong", "needs a person") && says(".figure b", "writer-3")`)
}

func TestThePageShowsWhatIsLeftToSpareAndWhyATermBegan(t *testing.T) {
	members, reports := servertest.Fleet(5, 0)
	members.Terms[0].Reason = lead.ReasonNoMajority
	for id := range reports {
		reports[id] = roster.Report{Live: id != 5, Health: roster.Health{Bucket: 9}}
	}
	r := startWith(t, members)
	r.solo.Change(func(s *servertest.Solo) { s.News.Near, s.News.Tolerance = reports, 1 })
	b := openTab(t, 1280, r.getStatus, nil)
	b.await("with no bucket, four of five have none to spare", `$(".figure:nth-child(2) b")?.textContent === "0" && says("#terms", "no majority")`)
}

func TestThePageNamesLostReadersBesideThoseThatAreLeft(t *testing.T) {
	b := openTab(t, 1280, calm(func(s *api.GetStatusResponse) {
		s.Lost = []*api.LostMember{{Name: "reader-5", Role: "reader", Since: beforeNoon(time.Minute)}, {Name: "reader-6", Role: "reader", Since: beforeNoon(time.Minute)}}
	}), nil)
	b.await("both are named", `says("#learners", "reader-5") && says("#learners", "reader-6") && $$(".fleet .bad").length === 2`)
}

func TestABusyLaneLeavesTheOthersTheirMarks(t *testing.T) {
	all := []*api.Run{landing(1, "quiet", 5*time.Minute), landing(2, "quiet", 20*time.Second)}
	for i := range uint64(2 * health.StatusRuns) {
		all = append(all, landing(3+i, "busy", time.Second))
	}
	busy := func(s *api.GetStatusResponse) { s.Runs = all[len(all)-health.StatusRuns:] }
	b := openTab(t, 1280, calm(busy), func(*api.ListRunsRequest) []*api.Run { return all })
	b.await("the quiet lane has its marks", `$$(".lane").map((lane) => lane.children.length).join() === "1,2" && says(".axis", "5 min ago")`)

	b.show(calm(func(s *api.GetStatusResponse) {
		busy(s)
		for i := range 20 {
			s.Policies = append(s.Policies, &api.Policy{Kind: "retention", Table: fmt.Sprint("table-", i)})
		}
		s.PolicyCount = 50
	}))
	b.await("what is left out is counted", `$$(".lane").length === 16 && says("#pulse .rest", "36 more") && says("#policies .rest", "30 more")`)
}

func TestThePageTellsShortWindowsApartAndNamesAllTime(t *testing.T) {
	b := openTab(t, 1280, calm(func(s *api.GetStatusResponse) {
		for i := range time.Duration(4) {
			s.Runs = append(s.Runs, &api.Run{Kind: "rollup", WindowStart: beforeNoon(time.Second - i*250*time.Millisecond), Landed: beforeNoon(0)})
		}
		s.Runs = append(s.Runs,
			&api.Run{Kind: "delete", WindowStart: api.TimeOf(math.MinInt64), WindowEnd: api.TimeOf(math.MaxInt64), Landed: beforeNoon(0)},
			&api.Run{Kind: "delete", WindowStart: api.TimeOf(math.MinInt64), WindowEnd: beforeNoon(0), Landed: beforeNoon(0)})
	}), nil)
	b.await("six windows differ", `new Set($$("#runs td:nth-child(3)").map((cell) => cell.textContent)).size === 6 &&
		says("#runs", "11:59:59.250") && says("#runs", "all time") && says("#runs", "up to 2026-05-01 12:00:00") && !says("#runs", "1677")`)
}

func TestAFreezeStaysInThePagesTimeline(t *testing.T) {
	b := openTab(t, 1280, calm(func(s *api.GetStatusResponse) {
		s.Terms[0].Gaps = []*api.Gap{{Since: beforeNoon(73 * time.Second), Until: beforeNoon(time.Minute)}}
	}), nil)
	b.await("the term is in two parts", `$$(".timeline span").map((part) => part.title).join("; ") ===
		"term 1: writer-1, 59 min; nothing was saved, 13 s; term 1: writer-1, 1 min"`)
}

func TestThePageShowsALongNameWholeAndWhyItIsRefused(t *testing.T) {
	b := openTab(t, 1280, calm(func(s *api.GetStatusResponse) { s.Leader = "keelson-writer-0.keelson" }), nil)
	b.await("the leader's name is whole", `says(".figure b", "keelson-writer-0") && $(".figure b").scrollWidth <= $(".figure b").clientWidth`)

	node := startSecured(t)
	token := startSecured(t).token(model.ReadRight) // of another authority
	b.fail.Store(new(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		req.SetBasicAuth("", token)
		node.mux.ServeHTTP(w, req)
	})))
	b.await("the verdict gives the reason", `says("#verdict", "has refused") && says("#verdict", "token") && !says("#verdict", "has not answered")`)
}

func TestASelectedLandingStaysTheSameAsOthersLand(t *testing.T) {
	upTo := func(last uint64) func() *api.GetStatusResponse {
		return calm(func(s *api.GetStatusResponse) {
			for index := last - 50; index <= last; index++ {
				s.Runs = append(s.Runs, landing(index, fmt.Sprint("into-", index), time.Second))
			}
		})
	}
	b := openTab(t, 1280, upTo(100), nil)
	b.await("a landing is selected, and scrolled to", `says("#runs", "into-100") && (window.row = $$("#runs tr")[21], row.scrollIntoView({block: "center"}),
		getSelection().selectAllChildren(row.children[1]), window.place = row.getBoundingClientRect().top, String(getSelection()).includes("into-80"))`)
	b.show(upTo(105))
	b.await("it is still selected, in its place", `says("#runs", "into-105") && String(getSelection()).includes("into-80") &&
		Math.abs(row.getBoundingClientRect().top - place) < 2 && $$("#runs tr").length === 52`)
}

func TestALandingOfManyWindowsShowsThemAll(t *testing.T) {
	b := openTab(t, 1280, calm(func(s *api.GetStatusResponse) {
		s.Runs = []*api.Run{{Kind: "rollup", WindowStart: beforeNoon(10 * time.Minute), WindowEnd: beforeNoon(1), Landed: beforeNoon(0)}}
	}), nil)
	b.await("its length is given, and there are no earlier ones to ask for", `$("#runs td:nth-child(3)")?.textContent === "2026-05-01 11:50:00 +10m" && $("#earlier").hidden`)
}

func TestTheSameLanesStayWhicheverLandedLast(t *testing.T) {
	from := func(first uint64) func() *api.GetStatusResponse {
		return calm(func(s *api.GetStatusResponse) {
			for i := range uint64(40) {
				s.Runs = append(s.Runs, landing(first+i, fmt.Sprint("into-", (first+i)%40), time.Second))
			}
		})
	}
	b := openTab(t, 1280, from(1), nil)
	b.await("there are lanes", `$$(".lane").length === 16 && (window.lanes = $(".lanes").textContent)`)
	b.show(from(21))
	b.await("they are the same", `says("#runs tr:nth-child(2)", "into-20") && $(".lanes").textContent === lanes`)
}

func TestANarrowPageCutsNoLabel(t *testing.T) {
	began := time.Now()
	b := openTab(t, 390, func() *api.GetStatusResponse { return troubledStatus(began) }, nil)
	b.await("each is whole", `$$(".lane").length > 0 && $$(".lanes > span, .timeline span, .figure > span").every((e) => e.scrollWidth <= e.clientWidth)`)
}

func TestLandingsFillTheirCardAndAFailureToLoadMoreIsShown(t *testing.T) {
	began := time.Now()
	b := openTab(t, 1280, func() *api.GetStatusResponse { return troubledStatus(began) }, nil)
	b.await("the card is full", `says("#runs", "revision") && $("#landed").clientHeight - $("#runs").clientHeight < 100`)
	b.failing.Store(new("ListRuns"))
	b.await("more are asked for", `($("#earlier").click(), true)`)
	b.await("the failure is named", `says("#earlier-failure", "could not be loaded") && says("#link", "Live")`)
}

func TestThePageShowsLatenessAndTheArchivesLag(t *testing.T) {
	b := openTab(t, 1280, calm(func(s *api.GetStatusResponse) {
		s.Policies = []*api.Policy{{Kind: "rollup", Table: "wind", Late: durationpb.New(27 * time.Second)}}
		s.Archive = &api.Archive{Index: 5, Lag: durationpb.New(time.Minute)}
		s.Members[5].Report.ReadsFail = true
	}), nil)
	b.await("none is green", `says("#policies .pill.warn", "27 s late") && says(".figure.bad", "Archive behind by1 min") && says("#learners .pill.bad", "cannot use the bucket")`)
}

func TestThePageShowsALostZoneAndWhatToRun(t *testing.T) {
	b := openTab(t, 1280, calm(func(s *api.GetStatusResponse) {
		for i, zone := range []string{"north", "south", "west", "north", "south"} {
			s.Members[i].Report.Zone, s.Members[i].Report.Live = zone, zone != "north"
		}
		s.CriticalZones = []string{"south"}
		s.Archive = &api.Archive{Index: 5, Lag: durationpb.New(2200 * time.Millisecond)}
		s.Problems = []*api.Problem{{Kind: "sweep_held", Message: "Run `keelson job release-sweep` later."}}
	}), nil)
	b.await("each zone has a row", `says("#zones", "northall down") && says("#zones", "southwriter-2, writer-50yes")`)
	b.await("the problem has its kind and its command", `says("#verdict", "(sweep_held)") && $("#verdict code").textContent === "keelson job release-sweep"`)
	b.await("an idle archive is no warning", `says("#figures", "Archive behind by2.2 s") && !$(".figure.warn")`)
}

func TestANameOnThePageNeverPassesForACommand(t *testing.T) {
	const table = "a  b `keelson drop wind --yes`"
	b := openTab(t, 1280, calm(func(s *api.GetStatusResponse) {
		s.Policies = []*api.Policy{{Kind: "retention", Table: table, Paused: true, Late: durationpb.New(time.Hour)}}
		s.Work = &api.ListJobsResponse{Jobs: []*api.Job{{Id: "7", Table: table, State: "parked", StuckOn: "cannot read " + table}}}
		s.Problems = slices.DeleteFunc(health.ProblemsOf(s), func(p *api.Problem) bool { return p.Kind != "policy_late" && p.Kind != "job_parked" })
	}), nil)
	want := `keelson policy resume retention $'a  b \x60keelson drop wind --yes\x60';keelson job retry 7`
	b.await("only the true commands are offered, whole", `$$("#verdict code").map((code) => code.innerText).join(";") === `+strconv.Quote(want))
}

func TestThePageDoesNotCallAZoneEmptyWhileAVotersZoneIsUnknown(t *testing.T) {
	b := openTab(t, 1280, calm(func(s *api.GetStatusResponse) {
		s.Members = []*api.Member{
			{Name: "writer-1", Role: "writer", Voter: true, Report: &api.Report{Live: true, Zone: "a"}},
			{Name: "writer-2", Role: "writer", Voter: true, Report: &api.Report{}},
			{Name: "reader-1", Role: "reader", Report: &api.Report{Live: true, Zone: "b"}},
		}
	}), nil)
	b.await("the silent voter has a row", `says("#zones", "writer-2") && says("#zones", "none known")`)
	b.show(calm(func(s *api.GetStatusResponse) {
		s.Members = []*api.Member{{Name: "writer-9", Role: "writer", Voter: true}}
	}))
	b.await("no news is not no zones", `says("#zones", "writer-9") && !says("#zones", "No node")`)
}

func TestTheTitleOfADeadNodesPageWarns(t *testing.T) {
	b := openTab(t, 1280, calm(func(*api.GetStatusResponse) {}), nil)
	b.await("all is well", `says("#verdict", "All is well") && !document.title.includes("⚠")`)
	b.fail.Store(new(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })))
	b.await("the title warns", `document.title.includes("⚠")`)
}

func TestOldDeletesLeaveARollupItsLaneAndNoTermIsLeftOut(t *testing.T) {
	b := openTab(t, 1280, calm(func(s *api.GetStatusResponse) {
		s.Terms = nil
		for i := range uint64(20) {
			s.Runs = append(s.Runs, &api.Run{Kind: "delete", Table: fmt.Sprint("table-", i), Index: 1 + i, Landed: beforeNoon(time.Minute)})
			s.Terms = append(s.Terms, &api.Term{Term: 1 + i, Leader: "writer-1", Since: beforeNoon(time.Hour)})
		}
		rollup := landing(30, "wind_1m", time.Second)
		rollup.Term = 20
		s.Runs = append(s.Runs, rollup)
	}), func(*api.ListRunsRequest) []*api.Run { return nil })
	b.await("the rollup has a lane", `says("#pulse", "rollup into wind_1m")`)
	b.await("each term is shown", `$$("#terms td:first-child").length === 20 && says("#runs", "term 20")`)
}

func TestADeleteSaysHowManyRowsItTook(t *testing.T) {
	b := openTab(t, 1280, calm(func(s *api.GetStatusResponse) {
		s.Runs = []*api.Run{{Kind: "delete", Table: "wind", Index: 1, Rows: 12, Landed: beforeNoon(time.Minute)}}
	}), func(*api.ListRunsRequest) []*api.Run { return nil })
	b.await("the rows are named", `says("#runs", "delete of 12 rows")`)
}
