package server

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func TestAReadClaimsOnlyWhatWasConfirmed(t *testing.T) {
	const minute, unknown = time.Minute, model.UnknownStaleness
	within := func(limit time.Duration) model.Freshness { return model.Freshness{MaxStaleness: &limit} }
	for _, c := range []struct {
		name            string
		leading, cutOff bool
		confirmedAgo    time.Duration
		fresh           model.Freshness
		linearizable    bool
		refusal         model.Reason
	}{
		{name: "a leader always confirms", leading: true, confirmedAgo: minute, linearizable: true},
		{name: "a cut-off leader refuses", leading: true, cutOff: true, confirmedAgo: minute, refusal: model.NoMajority},
		{name: "a cut-off leader refuses within any limit", leading: true, cutOff: true, confirmedAgo: minute, fresh: within(10 * minute), refusal: model.NoMajority},
		{name: "a cut-off leader does not pretend", leading: true, cutOff: true, confirmedAgo: minute, fresh: model.Freshness{Linearizable: true}, refusal: model.NoMajority},
		{name: "a learner answers by itself", confirmedAgo: minute},
		{name: "a learner confirms on demand", confirmedAgo: minute, fresh: model.Freshness{Linearizable: true}, linearizable: true},
		{name: "a learner confirms to meet a limit", confirmedAgo: 10 * minute, fresh: within(minute), linearizable: true},
		{name: "a cut-off learner meets a loose limit", cutOff: true, confirmedAgo: minute, fresh: within(10 * minute)},
		{name: "a cut-off learner fails a tight limit", cutOff: true, confirmedAgo: minute, fresh: within(minute / 2), refusal: model.Stale},
		{name: "an unknown bound is served", cutOff: true, confirmedAgo: unknown},
		{name: "an unknown bound fails any limit", cutOff: true, confirmedAgo: unknown, fresh: within(unknown), refusal: model.Stale},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := start(t)
			_, at := r.add("wind", 1)
			if c.confirmedAgo != unknown {
				r.solo.Replica.Confirm(at.Index, time.Now().Add(-c.confirmedAgo))
			}
			r.solo.Change(func(s *servertest.Solo) { s.News.Leading, s.CutOff = c.leading, c.cutOff })
			listing, err := r.client(client.Config{}).List(t.Context(), everything("wind"), c.fresh)
			if c.refusal != "" {
				r.expectRefusal(err, c.refusal)
				return
			}
			r.check(err)
			read := listing.Read
			if len(listing.Files) != 1 || read.Position != at || read.Linearizable != c.linearizable || (read.Staleness >= c.confirmedAgo) == c.linearizable {
				t.Errorf("got %d files labeled %+v", len(listing.Files), read)
			}
			r.expect(http.DefaultClient, r.request("/readyz", nil), http.StatusOK)
		})
	}
}

func TestAHaltedClusterCallsNoReadFresh(t *testing.T) {
	r := start(t)
	r.add("wind", 1)
	halt, err := state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Halt_{Halt: &logpb.JobsCommand_Halt{Term: 1, Reason: "it has been rolled back"}}})
	r.check(err)
	at, err := r.solo.Propose(t.Context(), halt)
	r.check(err)
	r.solo.Replica.Confirm(at.Index, time.Now())

	c := r.client(client.Config{})
	listing, err := c.List(t.Context(), everything("wind"), model.Freshness{})
	if r.check(err); len(listing.Files) != 1 || listing.Read.Linearizable || listing.Read.Staleness != model.UnknownStaleness {
		t.Errorf("got %d files labeled %+v", len(listing.Files), listing.Read)
	}
	_, err = c.List(t.Context(), everything("wind"), model.Freshness{Linearizable: true})
	r.expectRefusal(err, model.Precondition)
	_, err = c.List(t.Context(), everything("wind"), model.Freshness{MaxStaleness: new(time.Hour)})
	r.expectRefusal(err, model.Stale)
}

func TestTheListOfTablesHeedsTheReadOptions(t *testing.T) {
	r := start(t)
	_, at := r.add("wind", 1)
	c := r.client(client.Config{})
	tables, read, err := c.ListTables(t.Context(), model.Freshness{Linearizable: true, MinIndex: at.Index})
	if r.check(err); len(tables) != 1 || !read.Linearizable {
		t.Errorf("got %v labeled %+v", tables, read)
	}
	r.solo.Change(func(s *servertest.Solo) { s.CutOff = true })
	_, _, err = c.ListTables(t.Context(), model.Freshness{Linearizable: true})
	r.expectRefusal(err, model.NoMajority)
	_, _, err = c.ListTables(t.Context(), model.Freshness{MaxStaleness: new(time.Second)})
	r.expectRefusal(err, model.Stale)
}

func TestMinIndexWaits(t *testing.T) {
	r := start(t)
	next := model.Freshness{MinIndex: r.solo.Replica.Position().Index + 1}
	brief, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, _, err := r.node.Read(brief, next)
	r.expectRefusal(err, model.Stale)

	time.AfterFunc(20*time.Millisecond, func() { r.add("wind", 1) })
	view, read, err := r.node.Read(t.Context(), next)
	r.check(err)
	if read.Index != next.MinIndex || view.Catalog().Len() != 1 {
		t.Errorf("read %d files at %+v", view.Catalog().Len(), read)
	}
}

func (r *rig) page(table, token string) (*api.ListFilesResponse, error) {
	res, err := r.catalog().ListFiles(r.t.Context(), connect.NewRequest(&api.ListFilesRequest{Table: table, PageSize: 4, PageToken: token}))
	if err != nil {
		return nil, err
	}
	return res.Msg, nil
}

func TestAllPagesAreOfOneIndex(t *testing.T) {
	r := start(t)
	files, at := r.add("wind", 10)
	var listed []*api.File
	var staleness time.Duration
	for token := ""; ; {
		page, err := r.page("wind", token)
		r.check(err)
		read := page.Read.Model()
		if read.Index != at.Index || read.Staleness <= staleness {
			t.Errorf("a page is labeled %+v, after one of index %d and staleness %v", read, at.Index, staleness)
		}
		if listed, staleness = append(listed, page.Files...), read.Staleness; token == "" {
			_, err = r.node.Commit(t.Context(), model.Change{ID: model.NewID(), Add: servertest.Adding("wind", 10).Add, Remove: files})
			r.check(err)
		} else if again, err := r.page("wind", token); err != nil || again.Files[0].Id != page.Files[0].Id {
			t.Errorf("asking for a page again gave %v, %v", again, err)
		}
		if token = page.NextPageToken; token == "" {
			break
		}
	}
	if len(listed) != len(files) {
		t.Fatalf("listed %d files of %d", len(listed), len(files))
	}
	for i, f := range files {
		if listed[i].Id != f.ID.String() {
			t.Errorf("file %d is %s, want %s", i, listed[i].Id, f.ID)
		}
	}
}

func TestOnlyTheFirstPageOfAListingIsLinearizable(t *testing.T) {
	r := start(t)
	r.add("wind", maxPageSize+1)
	first, err := r.page("wind", "")
	r.check(err)
	second, err := r.page("wind", first.NextPageToken)
	r.check(err)
	whole, err := r.client(client.Config{}).List(t.Context(), everything("wind"), model.Freshness{})
	if r.check(err); !first.Read.Linearizable || second.Read.Linearizable || !whole.Read.Linearizable {
		t.Errorf("two pages are labeled %v and %v, and a whole listing %+v", first.Read, second.Read, whole.Read)
	}
}

func TestOpenListingsKeepFewBasesAlive(t *testing.T) {
	c := listings{open: map[string]*openListing{}}
	long := listing{base: 1}
	for base := range uint64(10) {
		long.id = c.keep(long, 1)
		c.finish(c.keep(listing{base: 2 + base}, 1))
		if _, found := c.find(long.id); !found || len(c.open) != maxBases {
			t.Fatalf("%d listings are open, and the one in use is among them: %v", len(c.open), found)
		}
	}
}

func TestOpenListingsAreBounded(t *testing.T) {
	r := start(t)
	r.add("wind", 5)
	first, err := r.page("wind", "")
	r.check(err)
	_, err = r.page("solar", first.NextPageToken)
	r.expectRefusal(err, model.Invalid)
	_, err = r.page("wind", "nonsense")
	r.expectRefusal(err, model.Invalid)

	for range maxListings {
		r.listings.finish(r.listings.keep(listing{}, servertest.Founder.ID))
	}
	if _, err = r.page("wind", first.NextPageToken); err != nil {
		t.Errorf("finished listings pushed an open one out: %v", err)
	}
	for range maxListings {
		r.listings.keep(listing{}, servertest.Founder.ID)
	}
	_, err = r.page("wind", first.NextPageToken)
	r.expectRefusal(err, model.OutOfRange)
	if n := len(r.listings.open); n != maxListings {
		t.Errorf("%d listings are held", n)
	}
}

func TestWatchHasNoGapAndEndsWhenTheNodeStops(t *testing.T) {
	r := start(t)
	_, first := r.add("wind", 2)
	want, stopped := first.Index, false
	for event, err := range r.client(client.Config{}).Watch(t.Context(), "wind", 0) {
		if stopped {
			r.expectRefusal(err, model.Unreachable)
			return
		}
		r.check(err)
		if event.Index != want || len(event.Add) != 2 {
			t.Fatalf("got %+v, want two files at index %d", event, want)
		}
		if stopped = want > first.Index+20; stopped {
			r.halt()
			continue
		}
		r.add("solar", 1)
		_, at := r.add("wind", 2)
		want = at.Index
	}
	t.Error("the watch ended with no error")
}

func TestAWatchOnACutOffNodeSendsWhatItHasAndEnds(t *testing.T) {
	r := start(t)
	_, at := r.add("wind", 1)
	r.solo.Replica.Confirm(at.Index, time.Now().Add(-2*service.MaxStaleness))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var events int
	for _, err := range r.client(client.Config{}).Watch(ctx, "wind", 0) {
		if err != nil {
			r.expectRefusal(err, model.Stale)
			break
		}
		events++
	}
	if events != 1 {
		t.Errorf("got %d events, want 1", events)
	}
}

func TestANodeThatSaysItLeadsGivesOnlyLinearizableReads(t *testing.T) {
	r := start(t)
	r.add("wind", 1)
	r.solo.Change(func(s *servertest.Solo) { s.News.Leading, s.CutOff = true, true })
	_, _, err := r.node.Select(t.Context(), everything("wind"), model.Freshness{})
	r.expectRefusal(err, model.NoMajority)
	_, err = r.node.State(t.Context(), model.Freshness{})
	r.expectRefusal(err, model.NoMajority)
	_, _, err = r.client(client.Config{}).ListTables(t.Context(), model.Freshness{})
	r.expectRefusal(err, model.NoMajority)
}

func TestALeaderThatIsCutOffStillReportsItsJobs(t *testing.T) {
	r := start(t)
	r.solo.Change(func(s *servertest.Solo) { s.News.Leading, s.CutOff = true, true })
	var label *model.Read
	r.check(r.node.Report(t.Context(), func(_ *state.View, read model.Read) { label = &read }))
	if label == nil || label.Linearizable {
		t.Errorf("its report is labeled %+v", label)
	}
}

func TestASelectionWithNoSpanIsOfAllTime(t *testing.T) {
	r := start(t)
	r.add("wind", 3)
	listing, err := r.client(client.Config{}).List(t.Context(), model.Selection{Table: "wind"}, model.Freshness{})
	if err != nil || len(listing.Files) != 3 {
		t.Errorf("listed %d of 3 files: %v", len(listing.Files), err)
	}
	_, _, err = r.node.Select(t.Context(), model.Selection{Table: "wind", Span: model.Span{Min: 1}}, model.Freshness{})
	r.expectRefusal(err, model.Invalid)
}

func TestAHeldStateReadsASelectionAsAListingDoes(t *testing.T) {
	r := start(t)
	r.add("wind", 3)
	held, err := r.node.State(t.Context(), model.Freshness{})
	if err != nil {
		t.Fatal(err)
	}
	files, err := held.Files(t.Context(), model.Selection{Table: "wind"})
	if err != nil || len(slices.Collect(files)) != 3 {
		t.Errorf("with no span it does not list all 3 files: %v", err)
	}
	if whole := held.Coverage("wind", model.Span{}).Whole; !slices.Equal(whole, []model.Span{model.AllTime()}) {
		t.Errorf("with no span it is whole in %v", whole)
	}
	for _, invalid := range []model.Selection{{Table: "wind", Span: model.Span{Min: 1}}, {}} {
		_, err = held.Files(t.Context(), invalid)
		r.expectRefusal(err, model.Invalid)
	}
}
