package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/model"
)

// reply is what a fake node does with a change: nil saves it.
type reply func(ctx context.Context) error

func saves(context.Context) error { return nil }

func fails(err error) reply { return func(context.Context) error { return err } }

func refuses(reason model.Reason) reply { return fails(model.Refuse(reason, "refused: %s", reason)) }

// hangs is a node that is alive and gets no answer from the leader.
func hangs(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

// dies drops the request after it has arrived.
func dies(context.Context) error { panic(http.ErrAbortHandler) }

var inDoubt = fails(errors.New("the link to the leader broke"))

// fake is a node that gives its replies in turn, and the last one from then on.
type fake struct {
	api.UnimplementedCatalogServiceHandler
	api.UnimplementedMaintenanceServiceHandler
	api.UnimplementedClusterServiceHandler
	api.UnimplementedAdoptionServiceHandler
	url string
	// applied, if set, is the index that it has reached and stays at.
	applied uint64
	// leader, if set, is named in each answer to a batch.
	leader *fake
	// refusesWatches makes it reply to a watch before it accepts that.
	refusesWatches bool

	mu      sync.Mutex
	replies []reply
	seen    []string // ids, or page tokens
}

func node(t *testing.T, replies ...reply) *fake {
	f := &fake{replies: replies}
	mux := http.NewServeMux()
	mux.Handle(api.NewCatalogServiceHandler(f))
	mux.Handle(api.NewMaintenanceServiceHandler(f))
	mux.Handle(api.NewClusterServiceHandler(f))
	mux.Handle(api.NewAdoptionServiceHandler(f))
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { server.Config.Close() })
	f.url = server.URL
	return f
}

// frozen is a stopped process: its kernel accepts connections, and nothing reads them.
func frozen(t *testing.T) *fake {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return &fake{url: l.Addr().String()}
}

// dead is a port on which nothing listens. A connection from it keeps anyone else from taking it.
func dead(t *testing.T) *fake {
	conn, err := net.Dial("tcp", frozen(t).url)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return &fake{url: conn.LocalAddr().String()}
}

func (f *fake) answer(ctx context.Context, id string) error {
	f.mu.Lock()
	next := f.replies[min(len(f.seen), len(f.replies)-1)]
	f.seen = append(f.seen, id)
	f.mu.Unlock()
	if err := next(ctx); err != nil {
		return api.ErrorOf(err)
	}
	return nil
}

func (f *fake) requests() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.seen)
}

func (f *fake) CommitBatch(ctx context.Context, req *connect.Request[api.CommitBatchRequest]) (*connect.Response[api.CommitBatchResponse], error) {
	res := &api.CommitBatchResponse{}
	for _, change := range req.Msg.Changes {
		res.Results = append(res.Results, api.CommitResultOf(model.Position{Index: 7, Term: 1}, f.answer(ctx, change.Id)))
	}
	answer := connect.NewResponse(res)
	if f.leader != nil {
		answer.Header().Set(rpc.LeaderHeader, strings.TrimPrefix(f.leader.url, "http://"))
	}
	return answer, nil
}

func (f *fake) Delete(ctx context.Context, req *connect.Request[api.DeleteRequest]) (*connect.Response[api.DeleteResponse], error) {
	return connect.NewResponse(&api.DeleteResponse{Index: 7}), f.answer(ctx, req.Msg.Id)
}

func (f *fake) TransferLeadership(ctx context.Context, req *connect.Request[api.TransferLeadershipRequest]) (*connect.Response[api.TransferLeadershipResponse], error) {
	return connect.NewResponse(&api.TransferLeadershipResponse{}), f.answer(ctx, req.Msg.To)
}

// ListFiles has two pages, each with one file whose table is the node's URL.
func (f *fake) ListFiles(ctx context.Context, req *connect.Request[api.ListFilesRequest]) (*connect.Response[api.ListFilesResponse], error) {
	if f.applied != 0 && f.applied < req.Msg.MinIndex {
		return nil, hangs(ctx)
	}
	page := &api.ListFilesResponse{Read: &api.Read{Index: f.applied}, Files: api.FilesOf([]model.File{{Table: f.url}})}
	if req.Msg.PageToken == "" {
		page.NextPageToken = "more"
	}
	return connect.NewResponse(page), f.answer(ctx, req.Msg.PageToken)
}

// Watch sends the three indexes that follow the one asked for, and then replies.
func (f *fake) Watch(ctx context.Context, req *connect.Request[api.WatchRequest], stream *connect.ServerStream[api.WatchResponse]) error {
	if f.refusesWatches {
		return f.answer(ctx, "")
	}
	stream.ResponseHeader().Set(api.WatchingHeader, "true")
	for i := range uint64(3) {
		if err := stream.Send(&api.WatchResponse{Index: req.Msg.AfterIndex + 1 + i}); err != nil {
			return err
		}
	}
	return f.answer(ctx, "")
}

func connectTo(t *testing.T, nodes ...*fake) *client.Client {
	var cfg client.Config
	for _, n := range nodes {
		cfg.URLs = append(cfg.URLs, n.url)
	}
	c, err := client.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// The outcomes that are not a refusal's reason.
const (
	saved   = "saved"
	unknown = "unknown"
)

func outcomeOf(err error) model.Reason {
	switch refusal := api.RefusalIn(err); {
	case err == nil:
		return saved
	case refusal == nil:
		return unknown
	default:
		return refusal.Reason
	}
}

func TestAChangeIsRefusedOnlyIfNoAttemptIsInDoubt(t *testing.T) {
	need.Long(t)
	calls := map[string]func(context.Context, *client.Client, model.ID) error{
		"Commit": func(ctx context.Context, c *client.Client, id model.ID) error {
			_, err := c.Commit(ctx, model.Change{ID: id})
			return err
		},
		"Delete": func(ctx context.Context, c *client.Client, id model.ID) error {
			_, err := c.Maintenance.Delete(ctx, connect.NewRequest(&api.DeleteRequest{Id: id.String()}))
			return err
		},
	}
	noMajority, conflict := refuses(model.NoMajority), refuses(model.Conflict)
	for method, call := range calls {
		for _, c := range []struct {
			name  string
			nodes []*fake
			want  model.Reason
		}{
			{"past a dead node", []*fake{dead(t), node(t, saves)}, saved},
			{"past a frozen node", []*fake{frozen(t), node(t, saves)}, saved},
			{"past a node that is cut off", []*fake{node(t, noMajority), node(t, saves)}, saved},
			{"after a lost answer", []*fake{node(t, dies, saves)}, saved},
			{"after doubt and a gap", []*fake{node(t, inDoubt, noMajority, noMajority, saves)}, saved},
			{"all dead", []*fake{dead(t), dead(t)}, model.Unreachable},
			{"no majority", []*fake{node(t, noMajority), dead(t)}, model.NoMajority},
			{"a conflict after certain failures", []*fake{dead(t), node(t, noMajority), node(t, conflict)}, model.Conflict},
			{"a conflict after doubt", []*fake{node(t, inDoubt, conflict)}, unknown},
			{"a conflict after a lost answer", []*fake{node(t, dies), node(t, conflict)}, unknown},
			{"a conflict while a frozen node holds it", []*fake{frozen(t), node(t, conflict)}, unknown},
			{"an expired id", []*fake{node(t, fails(model.ErrOutcomeExpired), saves)}, unknown},
		} {
			t.Run(method+" "+c.name, func(t *testing.T) {
				t.Parallel()
				id := model.NewID()
				if err := call(t.Context(), connectTo(t, c.nodes...), id); outcomeOf(err) != c.want {
					t.Errorf("got %s (%v), want %s", outcomeOf(err), err, c.want)
				}
				for _, n := range c.nodes {
					if sent := n.requests(); slices.ContainsFunc(sent, func(s string) bool { return s != id.String() }) {
						t.Errorf("the attempts at %s had the ids %v", id, sent)
					}
				}
			})
		}
	}
}

func TestGivingUpInDoubtIsNoRefusal(t *testing.T) {
	for _, first := range []reply{inDoubt, hangs} {
		ctx, cancel := context.WithCancel(t.Context())
		c := connectTo(t, node(t, first), node(t, refuses(model.NoMajority)), node(t, func(context.Context) error {
			cancel()
			return model.Refuse(model.NoMajority, "no leader")
		}))
		if _, err := c.Commit(ctx, model.Change{}); outcomeOf(err) != unknown || !errors.Is(err, context.Canceled) {
			t.Errorf("got %s: %v", outcomeOf(err), err)
		}
	}
}

func TestCommitsLeaveANodeThatHangs(t *testing.T) {
	stuck, healthy := node(t, hangs), node(t, saves)
	c := connectTo(t, stuck, healthy)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // less than a batch's own timeout
	defer cancel()
	for range 20 {
		if at, err := c.Commit(ctx, model.Change{}); err != nil || at.Index != 7 {
			t.Fatal(at, err)
		}
	}
	if n := len(stuck.requests()); n > 10 {
		t.Errorf("%d of 20 changes went to the node that hangs", n)
	}
}

func TestACommitGetsPastAFrozenZoneOfThree(t *testing.T) {
	c := connectTo(t, node(t, hangs), node(t, hangs), node(t, hangs), node(t, saves))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // less than a batch's own timeout
	defer cancel()
	if _, err := c.Commit(ctx, model.Change{}); err != nil {
		t.Fatal(err)
	}
}

func TestCommitsGoToTheLeaderUnlessItFailsThem(t *testing.T) {
	for name, c := range map[string]struct {
		leader reply
		gets   int
	}{"it saves": {saves, 19}, "it is out of reach": {dies, 1}} {
		follower, leader := node(t, saves), node(t, c.leader)
		if follower.leader = leader; c.gets > 1 {
			follower.replies = []reply{saves, hangs} // No second copy can then win, however slow the machine.
		}
		cluster := connectTo(t, follower, node(t, hangs), node(t, hangs), leader)
		for range 20 {
			if _, err := cluster.Commit(t.Context(), model.Change{}); err != nil {
				t.Fatal(err)
			}
		}
		if n := len(leader.requests()); n != c.gets {
			t.Errorf("%s: the leader got %d of 20 changes, and not %d", name, n, c.gets)
		}
	}
}

func TestATransferToNobodyIsNotRepeated(t *testing.T) {
	for to, want := range map[string]model.Reason{"": unknown, "writer-2": saved} {
		c := connectTo(t, dead(t), node(t, dies, saves))
		_, err := c.Cluster.TransferLeadership(t.Context(), connect.NewRequest(&api.TransferLeadershipRequest{To: to}))
		if outcomeOf(err) != want {
			t.Errorf("to %q: got %v, want %s", to, err, want)
		}
	}
}

func TestAListingNeverMixesNodes(t *testing.T) {
	second := node(t, saves)
	listing, err := connectTo(t, node(t, saves, dies), second).List(t.Context(), model.Selection{}, model.Freshness{})
	if err != nil || len(listing.Files) != 2 || listing.Files[0].Table != second.url || listing.Files[1].Table != second.url {
		t.Errorf("got %+v, %v", listing, err)
	}
	if listing.Read.Staleness != model.UnknownStaleness {
		t.Errorf("an absent bound was read as %v", listing.Read.Staleness)
	}
}

func TestAWatchResumesWhereItBroke(t *testing.T) {
	next := uint64(11)
	for event, err := range connectTo(t, dead(t), node(t, dies, refuses(model.Unreachable))).Watch(t.Context(), "wind", 10) {
		if err != nil || event.Index != next {
			t.Fatalf("got index %d, %v; want %d", event.Index, err, next)
		}
		if next++; next == 30 {
			return
		}
	}
	t.Error("the watch ended")
}

func TestAWatchThatANodeEndsResumesOnTheNext(t *testing.T) {
	second := node(t, refuses(model.Unreachable))
	for event, err := range connectTo(t, node(t, refuses(model.Stale)), second).Watch(t.Context(), "wind", 0) {
		if err != nil || event.Index == 7 {
			break
		}
	}
	if len(second.requests()) != 1 {
		t.Errorf("the second node served %d of the three watches", len(second.requests()))
	}
}

func TestAWatchIsToldToListAgainThoughAnotherNodeIsUnwell(t *testing.T) {
	for name, unwell := range map[string]reply{"cut off": refuses(model.Stale), "overloaded": refuses(model.Overloaded), "silent": dies} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			// A doubt is retried until the caller gives up, which it does here in the second round.
			sound := node(t, refuses(model.OutOfRange))
			other := node(t, unwell, func(ctx context.Context) error { cancel(); return unwell(ctx) })
			sound.refusesWatches, other.refusesWatches = true, true
			for _, err := range connectTo(t, sound, other).Watch(ctx, "wind", 0) {
				if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.OutOfRange {
					t.Errorf("the watch gave %v", err)
				} else if ctx.Err() != nil && !errors.Is(err, context.Canceled) {
					t.Errorf("%v does not say that the caller gave up", err)
				}
			}
		})
	}
}

func TestAWatchEndsOnceEveryNodeHasSaidToListAgain(t *testing.T) {
	restarted := node(t, dies, refuses(model.OutOfRange))
	restarted.refusesWatches = true
	for _, err := range connectTo(t, restarted).Watch(t.Context(), "wind", 0) {
		if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.OutOfRange || len(restarted.requests()) != 2 {
			t.Errorf("after %d attempts the watch gave %v", len(restarted.requests()), err)
		}
	}
}

func TestAReadLeavesANodeThatLacksItsIndex(t *testing.T) {
	for name, plainRead := range map[string]reply{"it is behind": saves, "it has no catalog": refuses(model.Stale)} {
		behind, current := node(t, plainRead), node(t, saves)
		behind.applied, current.applied = 5, 9
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		listing, err := connectTo(t, behind, dead(t), current).List(ctx, model.Selection{}, model.Freshness{MinIndex: 9})
		if err != nil || listing.Read.Index != 9 {
			t.Errorf("%s: got %+v, %v", name, listing, err)
		}
	}
}

func TestAnObjectThatIsGoneForOneNodeIsAskedOfTheNext(t *testing.T) {
	if _, err := connectTo(t, node(t, refuses("object_gone")), node(t, saves)).List(t.Context(), model.Selection{}, model.Freshness{}); err != nil {
		t.Error(err)
	}
}

func TestARefusedCredentialIsShownOnceMore(t *testing.T) {
	for want, second := range map[model.Reason]reply{saved: saves, model.Unauthenticated: refuses(model.Unauthenticated)} {
		only := node(t, refuses(model.Unauthenticated), second)
		_, err := connectTo(t, only).Commit(t.Context(), model.Change{ID: model.NewID()})
		if got := outcomeOf(err); got != want || len(only.requests()) != 2 {
			t.Errorf("after %d attempts it is %s, want %s", len(only.requests()), got, want)
		}
	}
}

func TestURLsAsPeopleTypeThem(t *testing.T) {
	n := node(t, saves)
	for _, url := range []string{n.url + "/", " " + n.url + "\r\n", strings.TrimPrefix(n.url, "http://"), strings.ToUpper(n.url)} {
		if _, err := connectTo(t, &fake{url: url}).Commit(t.Context(), model.Change{}); err != nil {
			t.Errorf("%q: %v", url, err)
		}
	}
	for _, url := range []string{"", "s3://bucket", n.url + "/api/v2/write"} {
		if _, err := client.New(client.Config{URLs: []string{url}}); err == nil {
			t.Errorf("%q was accepted", url)
		}
	}
}

func (f *fake) Commit(ctx context.Context, req *connect.Request[api.CommitRequest]) (*connect.Response[api.CommitResponse], error) {
	return connect.NewResponse(&api.CommitResponse{Index: 7, Term: 1}), f.answer(ctx, req.Msg.Id)
}

func TestChangesWithTermsDoNotWaitForEachOther(t *testing.T) {
	const changes = 50
	var arrived atomic.Int32
	allHere := make(chan struct{})
	c := connectTo(t, node(t, func(ctx context.Context) error {
		if arrived.Add(1) == changes {
			close(allHere)
		}
		select {
		case <-allHere:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 14*time.Second)
	defer cancel()
	var commits sync.WaitGroup
	for range changes {
		commits.Go(func() {
			if _, err := c.Commit(ctx, model.Change{NotAfter: time.Now().Add(time.Hour).UnixNano()}); err != nil {
				t.Errorf("with %d of %d changes at the node: %v", arrived.Load(), changes, err)
			}
		})
	}
	commits.Wait()
}

func TestAListingStartsAgainAtItsOnlyURL(t *testing.T) {
	balancer := node(t, saves, refuses(model.OutOfRange), saves)
	listing, err := connectTo(t, balancer).List(t.Context(), model.Selection{}, model.Freshness{})
	if err != nil || len(listing.Files) != 2 {
		t.Errorf("got %+v, %v", listing, err)
	}
}

func TestARepeatLearnsTheRefusalThatAFailingNodeHid(t *testing.T) {
	calls := map[string]func(*client.Client) error{
		"Commit": func(c *client.Client) error {
			_, err := c.Commit(t.Context(), model.Change{})
			return err
		},
		"Delete": func(c *client.Client) error {
			_, err := c.Maintenance.Delete(t.Context(), connect.NewRequest(&api.DeleteRequest{}))
			return err
		},
	}
	for method, call := range calls {
		c := connectTo(t, node(t, dies), node(t, refuses(model.Conflict)))
		if err := call(c); outcomeOf(err) != unknown || !strings.Contains(err.Error(), "refused: conflict") {
			t.Errorf("the first %s got %s: %v", method, outcomeOf(err), err)
		}
		// Delete sends no second copy however slow the answer is, so it shows where the next call begins.
		if err := calls["Delete"](c); outcomeOf(err) != model.Conflict {
			t.Errorf("the call after %s got %s: %v", method, outcomeOf(err), err)
		}
	}
}

func TestAFailingNodeHidesNoRefusalOfARead(t *testing.T) {
	c := connectTo(t, node(t, dies), node(t, refuses(model.Invalid)))
	_, err := c.List(t.Context(), model.Selection{}, model.Freshness{})
	if outcomeOf(err) != model.Invalid {
		t.Errorf("got %s: %v", outcomeOf(err), err)
	}
}

// AdoptChecked reports one batch to a run that starts at the beginning, and then replies.
func (f *fake) AdoptChecked(ctx context.Context, req *connect.Request[api.AdoptRequest], stream *connect.ServerStream[api.AdoptResponse]) error {
	if req.Msg.After == "" {
		if err := stream.Send(&api.AdoptResponse{Adopted: 1, Cursor: "a"}); err != nil {
			return err
		}
	}
	return f.answer(ctx, req.Msg.After)
}

func TestAnAdoptionThatHasSavedABatchEndsInNoRefusal(t *testing.T) {
	for dryRun, want := range map[bool]model.Reason{false: unknown, true: model.Precondition} {
		c := connectTo(t, node(t, refuses(model.Precondition)))
		err := c.Adopt(t.Context(), &api.AdoptRequest{DryRun: dryRun}, func(*api.AdoptResponse) {})
		if outcomeOf(err) != want {
			t.Errorf("with a dry run %v, got %s: %v", dryRun, outcomeOf(err), err)
		}
	}
}
