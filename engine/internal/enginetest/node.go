// Package enginetest runs the parts of the engine on a catalog and a bucket in memory, for their tests.
package enginetest

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// Ingest is what a Node uses of package ingest.
type Ingest interface {
	Handlers() map[string]http.Handler
	Load(texts ...string) error
}

// Executor is what a Node uses of package executor.
type Executor interface {
	model.Executor
	model.Streamer
	model.Comparer
}

// Node is a catalog and a bucket in memory, with the engine's three services on top. Their types are
// parameters, so that the tests inside each of the three packages can use it.
type Node[I Ingest, Q api.QueryServiceHandler, E Executor] struct {
	Ingest   I
	Queries  Q
	Executor E

	Budget *budget.Budget

	Rules    model.Policy
	Expired  sync.Map // tables that keep nothing
	Shedding bool
	Lagging  atomic.Bool
	AtLevel  int
	// Unversioned gives a write no version, so that its file is as the first three releases wrote them.
	Unversioned bool
	// Unreservable refuses every reservation.
	Unreservable error
	// Skew is added to the cluster's clock.
	Skew atomic.Int64
	// setUps counts the calls of MustWrite and MustLoad that are under way.
	setUps atomic.Int32
	// WallClock is the writers' clock, if that is not the cluster's.
	WallClock func() time.Time
	// WallKnown is when the node first knows that clock.
	WallKnown time.Time
	// OnRecheck is set if requests count as passed on by another node.
	OnRecheck func(context.Context) error
	// OnCommit and OnUpload stand between the engine and the real effect, if they are set.
	OnCommit func(change model.Change, apply func()) error
	OnUpload func(apply func()) error
	// OnConfirm, if set, stands for catching up with the leader.
	OnConfirm func() error

	Mu    sync.Mutex
	Index uint64
	Files []model.File
	// Finished holds the deletes of table m, none of which is pending.
	Finished []model.Delete
	Origins  map[string]string
	Grains   map[string]time.Duration
	Objects  map[string][]byte
	// Sources holds the source of each rollup, and Coverage what is said of a table for any span.
	Sources  map[string]string
	Coverage map[string]model.Coverage
	Values   map[string]model.Value
	// Fetched counts bytes.
	Fetched, Requests int64
}

// New returns an empty node with the services that the functions make.
func New[I Ingest, Q api.QueryServiceHandler, E Executor](
	ingest func(host.Catalog, host.Uploader) I, queries func(host.Catalog, model.Objects) Q, executor func(host.Catalog) E,
) *Node[I, Q, E] {
	n := &Node[I, Q, E]{
		Budget: budget.New(budget.Config{Cores: runtime.GOMAXPROCS(0)}),
		Rules:  model.Policy{Cutoff: math.MinInt64}, AtLevel: 4, Unversioned: true,
		Origins: map[string]string{}, Grains: map[string]time.Duration{}, Objects: map[string][]byte{},
		Sources: map[string]string{}, Coverage: map[string]model.Coverage{}, Values: map[string]model.Value{},
	}
	n.Ingest, n.Queries, n.Executor = ingest(n, n), queries(n, n), executor(n)
	return n
}

// Policy implements host.Catalog.
func (n *Node[I, Q, E]) Policy(table string) model.Policy {
	n.Mu.Lock()
	defer n.Mu.Unlock()
	policy := n.Rules
	policy.Origin, policy.Grain = n.Origins[table], n.Grains[table]
	policy.HasFiles = slices.ContainsFunc(n.Files, func(file model.File) bool { return file.Table == table })
	for below := n.Sources[table]; below != "" && below != policy.Raw; below = n.Sources[below] {
		policy.Raw = below
	}
	if _, ok := n.Expired.Load(table); ok {
		policy.Cutoff = math.MaxInt64
	}
	return policy
}

// Now implements host.Catalog.
func (n *Node[I, Q, E]) Now() time.Time { return time.Now().Add(time.Duration(n.Skew.Load())) }

// setUp keeps the writes that only set a test up from running out of time on a busy machine.
func (n *Node[I, Q, E]) setUp() (done func()) {
	n.setUps.Add(1)
	return func() { n.setUps.Add(-1) }
}

// Wall implements host.Catalog.
func (n *Node[I, Q, E]) Wall() (time.Time, bool) {
	known := !time.Now().Before(n.WallKnown)
	if n.WallClock != nil {
		return n.WallClock(), known
	}
	return n.Now(), known
}

// BeginWrite implements host.Catalog.
func (n *Node[I, Q, E]) BeginWrite(r *http.Request) *txn.Write {
	deadline, _ := txn.StatedDeadline(r.Header) // A real node has refused a bad one by now.
	arrived := n.Now()
	if n.setUps.Load() > 0 {
		arrived = arrived.Add(time.Hour) // Each limit counts from it.
	}
	return txn.Begin(n, txn.Client{Context: r.Context(), Arrived: arrived, Deadline: deadline, Recheck: n.OnRecheck})
}

// Reserve implements txn.Log.
func (n *Node[I, Q, E]) Reserve(context.Context) (uint64, error) {
	if n.Unversioned {
		return 0, nil
	}
	n.Mu.Lock()
	defer n.Mu.Unlock()
	n.Index++
	return n.Index, n.Unreservable
}

// DeletesAfter implements txn.Log.
func (n *Node[I, Q, E]) DeletesAfter(_ context.Context, index uint64) (map[string][]model.Delete, uint64, error) {
	n.Mu.Lock()
	defer n.Mu.Unlock()
	return map[string][]model.Delete{"m": slices.DeleteFunc(slices.Clone(n.Finished), func(d model.Delete) bool { return d.Index <= index })}, n.Index, nil
}

// Resources implements host.Catalog.
func (n *Node[I, Q, E]) Resources() model.Resources { return n.Budget }

// Folder implements host.Catalog.
func (n *Node[I, Q, E]) Folder() string { return "cluster/" }

// Overloaded implements host.Catalog.
func (n *Node[I, Q, E]) Overloaded() bool { return n.Shedding }

// RollupsLag implements host.Catalog.
func (n *Node[I, Q, E]) RollupsLag() bool { return n.Lagging.Load() }

// Level implements host.Catalog.
func (n *Node[I, Q, E]) Level() int { return n.AtLevel }

// Commit implements txn.Log.
func (n *Node[I, Q, E]) Commit(_ context.Context, change model.Change) (model.Position, error) {
	if err := change.Validate(); err != nil {
		return model.Position{}, err
	}
	if n.OnCommit != nil {
		return model.Position{}, n.OnCommit(change, func() { n.apply(change) })
	}
	return model.Position{}, n.Admit(change)
}

// Admit applies a change, unless the log would refuse it.
func (n *Node[I, Q, E]) Admit(change model.Change) error {
	if change.NotAfter != 0 && n.Now().UnixNano() > change.NotAfter {
		return model.Refuse(model.Precondition, "late")
	}
	if later, _, _ := n.DeletesAfter(context.Background(), change.AsOf); change.AsOf != 0 && len(later["m"]) > 0 {
		return model.Refuse(model.Conflict, "overtaken")
	}
	for _, file := range change.Add {
		policy := n.Policy(file.Table)
		if named := change.Origins[file.Table]; named != "" && !agree(policy.Origin, named) {
			return model.Refuse(model.Precondition, "another origin")
		}
		if policy.Door != nil {
			if _, reason := policy.Door.Closed(file.Span); reason != nil {
				return model.Refuse(model.Precondition, "closed")
			}
		}
	}
	n.apply(change)
	return nil
}

// agree is the log's rule for origins: one must say all that the other does.
func agree(x, y string) bool {
	a, b := min(x, y), max(x, y)
	return a == "" || a == b || strings.HasPrefix(b, a+"&")
}

func (n *Node[I, Q, E]) apply(change model.Change) {
	n.Mu.Lock()
	defer n.Mu.Unlock()
	n.Index++
	maps.Copy(n.Origins, change.Origins)
	for _, gone := range change.Remove {
		n.Files = slices.DeleteFunc(n.Files, func(f model.File) bool { return f.ID == gone.ID })
	}
	for _, file := range change.Add {
		file.Index = n.Index
		n.Files = append(n.Files, file)
	}
}

// FilesOf returns a table's files that overlap a span.
func (n *Node[I, Q, E]) FilesOf(table string, span model.Span) []model.File {
	n.Mu.Lock()
	defer n.Mu.Unlock()
	return slices.DeleteFunc(slices.Clone(n.Files), func(f model.File) bool { return f.Table != table || !f.Span.Overlaps(span) })
}

// Upload implements host.Uploader.
func (n *Node[I, Q, E]) Upload(_ context.Context, key string, body []byte) error {
	if n.OnUpload != nil {
		return n.OnUpload(func() { n.put(key, body) })
	}
	n.put(key, body)
	return nil
}

// UploadWait implements host.Uploader.
func (n *Node[I, Q, E]) UploadWait(int) (time.Duration, bool) { return 0, false }

func (n *Node[I, Q, E]) put(key string, body []byte) {
	n.Mu.Lock()
	defer n.Mu.Unlock()
	if n.Objects[key] != nil {
		panic("the key " + key + " was written twice")
	}
	n.Objects[key] = body
}

// GetRange implements model.Objects.
func (n *Node[I, Q, E]) GetRange(_ context.Context, key string, offset, length int64) ([]byte, error) {
	n.Mu.Lock()
	defer n.Mu.Unlock()
	body, ok := n.Objects[key]
	if !ok {
		return nil, model.ErrNoObject
	}
	n.Fetched, n.Requests = n.Fetched+length, n.Requests+1
	return body[offset:min(offset+length, int64(len(body)))], nil
}

// Land swaps an executor's output for some files.
func (n *Node[I, Q, E]) Land(table string, output model.Output, replaced []model.File) {
	n.apply(model.Change{ID: model.NewID(), Remove: replaced, Add: n.Stored(table, output)})
}

// Stored uploads an output, and returns its file if it has one.
func (n *Node[I, Q, E]) Stored(table string, output model.Output) []model.File {
	if output.Body == nil {
		return nil
	}
	id := model.NewID()
	file := output.File(id, n.Executor.Key(table, "", id), table)
	n.put(file.Key, output.Body)
	return []model.File{file}
}

// Post sends line protocol to the endpoint of version 2.
func (n *Node[I, Q, E]) Post(text string) *httptest.ResponseRecorder {
	return n.PostTo("/api/v2/write", text)
}

// PostTo sends line protocol to a URL.
func (n *Node[I, Q, E]) PostTo(target, text string) *httptest.ResponseRecorder {
	return n.Serve(httptest.NewRequest(http.MethodPost, target, strings.NewReader(text)))
}

// Serve hands a request to the write endpoint of its path.
func (n *Node[I, Q, E]) Serve(request *http.Request) *httptest.ResponseRecorder {
	reply := httptest.NewRecorder()
	n.Ingest.Handlers()[request.URL.Path].ServeHTTP(reply, request)
	return reply
}

// Query returns the rows of an answer.
func (n *Node[I, Q, E]) Query(request *api.QueryRequest) ([]*api.Row, error) {
	response, err := n.Queries.Query(context.Background(), connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg.Rows, nil
}

// Failer is what testing.T and rapid.T share.
type Failer interface {
	Helper()
	Fatalf(string, ...any)
}

// MustWrite saves line protocol, as a client that says how long it waits.
func (n *Node[I, Q, E]) MustWrite(t Failer, text string) {
	t.Helper()
	defer n.setUp()()
	request := httptest.NewRequest(http.MethodPost, "/api/v2/write", strings.NewReader(text))
	if reply := n.Serve(request); reply.Code != http.StatusNoContent {
		t.Fatalf("writing %.200q: %d %s", text, reply.Code, reply.Body)
	}
}

// MustLoad saves the texts in one flush.
func (n *Node[I, Q, E]) MustLoad(t Failer, texts ...string) {
	t.Helper()
	defer n.setUp()()
	if err := n.Ingest.Load(texts...); err != nil {
		t.Fatalf("loading: %v", err)
	}
}

// Total returns the one row of a query over all time, or an empty row.
func (n *Node[I, Q, E]) Total(t Failer, table, field string) *api.Row {
	t.Helper()
	rows, err := n.Query(&api.QueryRequest{Table: table, Field: field})
	if err != nil {
		t.Fatalf("querying %s of %s: %v", field, table, err)
	}
	return append(rows, &api.Row{})[0]
}

// MustRewrite replaces some files by one.
func (n *Node[I, Q, E]) MustRewrite(t Failer, files []model.File) {
	t.Helper()
	output, err := n.Executor.Rewrite(context.Background(), n, files)
	if err != nil {
		t.Fatalf("rewriting: %v", err)
	}
	if err := n.Executor.Compare(context.Background(), n, files, n.Stored(files[0].Table, output)); err != nil {
		t.Fatalf("an honest rewrite is refused: %v", err)
	}
	n.Land(files[0].Table, output, files)
}

// MustMerge lands a merge as a compactor does, and returns its stripe tag.
func (n *Node[I, Q, E]) MustMerge(t Failer, merge model.Merge, tag string) string {
	t.Helper()
	var sink model.Outputs
	account, err := n.Executor.StreamRewrite(context.Background(), n, model.RewriteTask{Inputs: merge.Inputs, StripeTag: tag, Budget: model.Budget{Files: merge.Files}}, &sink)
	if err = cmp.Or(err, account.Check(merge.Inputs, sink.All())); err != nil || len(sink.All()) > max(merge.Files, 1) {
		t.Fatalf("merging into %d files: %v", len(sink.All()), err)
	}
	change, table := model.Change{Remove: merge.Inputs}, merge.Inputs[0].Table
	for _, output := range sink.All() {
		id := model.NewIDAt(n.Now())
		file := output.File(id, n.Executor.Key(table, "", id), table)
		file.Striping = model.Striping{Tag: cmp.Or(tag, account.StripeTag), Stripes: output.Stripes}
		n.put(file.Key, output.Body)
		change.Add = append(change.Add, file)
	}
	if err := n.Executor.Compare(context.Background(), n, merge.Inputs, change.Add); err != nil {
		t.Fatalf("an honest merge is refused: %v", err)
	}
	n.apply(change)
	return cmp.Or(tag, account.StripeTag)
}

// MustRollUp replaces all of one table with the rollup of another.
func (n *Node[I, Q, E]) MustRollUp(t Failer, task model.RollupTask) {
	t.Helper()
	n.Grains[task.Into], n.Sources[task.Into] = task.Window, task.Table
	task.Inputs = n.FilesOf(task.Table, task.Span)
	output, err := n.Executor.Rollup(context.Background(), n, task)
	if err != nil {
		t.Fatalf("rolling up: %v", err)
	}
	if output.Body != nil && !task.Span.Covers(output.Span) {
		t.Fatalf("the rollup of %v spans %v", task.Span, output.Span)
	}
	n.Land(task.Into, output, n.FilesOf(task.Into, model.AllTime()))
}
