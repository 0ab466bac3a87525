package engine

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// fakeNode is a catalog and a bucket in memory, with the engine's three services on top.
type fakeNode struct {
	// refused holds the keys that have been marked.
	refused sync.Map

	ingest   *ingest
	queries  *queries
	executor *executor

	policy     model.Policy
	expired    sync.Map // tables that keep nothing
	overloaded bool
	level      int
	// unreservable refuses every reservation.
	unreservable error
	// skew is added to the cluster's clock.
	skew atomic.Int64
	// wall is the writers' clock, if that is not the cluster's.
	wall func() time.Time
	// wallKnown is when the node first knows that clock.
	wallKnown time.Time
	// recheck is set if requests count as passed on by another node.
	recheck func(context.Context) error
	// onCommit and onUpload stand between the engine and the real effect, if they are set.
	onCommit func(change model.Change, apply func()) error
	onUpload func(apply func()) error
	// onConfirm, if set, stands for catching up with the leader.
	onConfirm func() error

	mu    sync.Mutex
	index uint64
	files []model.File
	// finished holds the deletes of table m, none of which is pending.
	finished []model.Delete
	origins  map[string]string
	grains   map[string]time.Duration
	objects  map[string][]byte
	// fetched counts bytes.
	fetched, requests int64
}

func newFakeNode() *fakeNode {
	n := &fakeNode{policy: model.Policy{Cutoff: math.MinInt64}, level: exactLevel, origins: map[string]string{}, grains: map[string]time.Duration{}, objects: map[string][]byte{}}
	n.ingest, n.queries, n.executor = newIngest(n, n), newQueries(n, n), newExecutor(n)
	return n
}

func (n *fakeNode) Policy(table string) model.Policy {
	n.mu.Lock()
	defer n.mu.Unlock()
	policy := n.policy
	policy.Origin, policy.Grain = n.origins[table], n.grains[table]
	if _, ok := n.expired.Load(table); ok {
		policy.Cutoff = math.MaxInt64
	}
	return policy
}

func (n *fakeNode) Now() time.Time { return time.Now().Add(time.Duration(n.skew.Load())) }

func (n *fakeNode) Wall() (time.Time, bool) {
	known := !time.Now().Before(n.wallKnown)
	if n.wall != nil {
		return n.wall(), known
	}
	return n.Now(), known
}

func (n *fakeNode) Arrived(*http.Request) time.Time { return n.Now() }

func (n *fakeNode) Recheck(*http.Request) func(context.Context) error { return n.recheck }

func (n *fakeNode) Reserve(context.Context) (uint64, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.index++
	return n.index, n.unreservable
}

func (n *fakeNode) DeletesAfter(_ context.Context, index uint64) (map[string][]model.Delete, uint64, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return map[string][]model.Delete{"m": slices.DeleteFunc(slices.Clone(n.finished), func(d model.Delete) bool { return d.Index <= index })}, n.index, nil
}

func (n *fakeNode) Folder() string { return "cluster/" }

func (n *fakeNode) Overloaded() bool { return n.overloaded }

func (n *fakeNode) Level() int { return n.level }

func (n *fakeNode) Commit(_ context.Context, change model.Change) (model.Position, error) {
	if err := change.Validate(); err != nil {
		return model.Position{}, err
	}
	if n.onCommit != nil {
		return model.Position{}, n.onCommit(change, func() { n.apply(change) })
	}
	return model.Position{}, n.admit(change)
}

// admit applies a change, unless the log would refuse it.
func (n *fakeNode) admit(change model.Change) error {
	if change.NotAfter != 0 && n.Now().UnixNano() > change.NotAfter {
		return model.Refuse(model.Precondition, "late")
	}
	if later, _, _ := n.DeletesAfter(context.Background(), change.AsOf); change.AsOf != 0 && len(later["m"]) > 0 {
		return model.Refuse(model.Conflict, "overtaken")
	}
	for _, file := range change.Add {
		policy := n.Policy(file.Table)
		if named := change.Origins[file.Table]; named != "" && !origin(policy.Origin).agrees(origin(named)) {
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

func (n *fakeNode) apply(change model.Change) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.index++
	maps.Copy(n.origins, change.Origins)
	for _, gone := range change.Remove {
		n.files = slices.DeleteFunc(n.files, func(f model.File) bool { return f.ID == gone.ID })
	}
	for _, file := range change.Add {
		file.Index = n.index
		n.files = append(n.files, file)
	}
}

func (n *fakeNode) Scan(_ context.Context, sel model.Selection, fresh model.Freshness) (iter.Seq[model.File], model.Read, error) {
	if fresh.Linearizable && n.onConfirm != nil {
		if err := n.onConfirm(); err != nil {
			return nil, model.Read{}, err
		}
	}
	return slices.Values(n.filesOf(sel.Table, sel.Span)), model.Read{}, nil
}

func (n *fakeNode) filesOf(table string, span model.Span) []model.File {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(n.files), func(f model.File) bool { return f.Table != table || !f.Span.Overlaps(span) })
}

func (n *fakeNode) Upload(_ context.Context, key string, body []byte) error {
	if marked, ok := strings.CutSuffix(key, model.RefusedSuffix); ok {
		n.refused.Store(marked, true)
		return nil
	}
	if n.onUpload != nil {
		return n.onUpload(func() { n.put(key, body) })
	}
	n.put(key, body)
	return nil
}

func (n *fakeNode) put(key string, body []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.objects[key] != nil {
		panic("the key " + key + " was written twice")
	}
	n.objects[key] = body
}

func (n *fakeNode) GetRange(_ context.Context, key string, offset, length int64) ([]byte, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	body, ok := n.objects[key]
	if !ok {
		return nil, model.ErrNoObject
	}
	n.fetched, n.requests = n.fetched+length, n.requests+1
	return body[offset:min(offset+length, int64(len(body)))], nil
}

// land swaps an executor's output for some files.
func (n *fakeNode) land(table string, output model.Output, replaced []model.File) {
	n.apply(model.Change{ID: model.NewID(), Remove: replaced, Add: n.stored(table, output)})
}

// stored uploads an output, and returns its file if it has one.
func (n *fakeNode) stored(table string, output model.Output) []model.File {
	if output.Body == nil {
		return nil
	}
	id := model.NewID()
	file := output.File(id, n.executor.Key(table, "", id), table)
	n.put(file.Key, output.Body)
	return []model.File{file}
}

func (n *fakeNode) post(text string) *httptest.ResponseRecorder {
	return n.postTo("/api/v2/write", text)
}

func (n *fakeNode) postTo(target, text string) *httptest.ResponseRecorder {
	return n.serve(httptest.NewRequest(http.MethodPost, target, strings.NewReader(text)))
}

func (n *fakeNode) serve(request *http.Request) *httptest.ResponseRecorder {
	reply := httptest.NewRecorder()
	n.ingest.handler(map[string]*dialect{version1.path: &version1, version2.path: &version2, version3.path: &version3}[request.URL.Path])(reply, request)
	return reply
}

func (n *fakeNode) query(request *api.QueryRequest) ([]*api.Row, error) {
	response, err := n.queries.Query(context.Background(), connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg.Rows, nil
}

// failer is what testing.T and rapid.T share.
type failer interface {
	Helper()
	Fatalf(string, ...any)
}

func (n *fakeNode) mustWrite(t failer, text string) {
	t.Helper()
	if reply := n.post(text); reply.Code != http.StatusNoContent {
		t.Fatalf("writing %.200q: %d %s", text, reply.Code, reply.Body)
	}
}

// total returns the one row of a query over all time, or an empty row.
func (n *fakeNode) total(t failer, table, field string) *api.Row {
	t.Helper()
	rows, err := n.query(&api.QueryRequest{Table: table, Field: field})
	if err != nil {
		t.Fatalf("querying %s of %s: %v", field, table, err)
	}
	return append(rows, &api.Row{})[0]
}

func (n *fakeNode) mustRewrite(t failer, files []model.File) {
	t.Helper()
	output, err := n.executor.Rewrite(context.Background(), n, files)
	if err != nil {
		t.Fatalf("rewriting: %v", err)
	}
	if err := n.executor.Compare(context.Background(), n, files, n.stored(files[0].Table, output)); err != nil {
		t.Fatalf("an honest rewrite is refused: %v", err)
	}
	n.land(files[0].Table, output, files)
}

// mustMerge lands a merge as a compactor does, and returns its stripe tag.
func (n *fakeNode) mustMerge(t failer, merge model.Merge, tag string) string {
	t.Helper()
	var sink model.Outputs
	account, err := n.executor.StreamRewrite(context.Background(), n, model.RewriteTask{Inputs: merge.Inputs, StripeTag: tag, Budget: model.Budget{Files: merge.Files}}, &sink)
	if err = cmp.Or(err, account.Check(merge.Inputs, sink.All())); err != nil || len(sink.All()) > max(merge.Files, 1) {
		t.Fatalf("merging into %d files: %v", len(sink.All()), err)
	}
	change, table := model.Change{Remove: merge.Inputs}, merge.Inputs[0].Table
	for _, output := range sink.All() {
		id := model.NewIDAt(n.Now())
		file := output.File(id, n.executor.Key(table, "", id), table)
		file.Striping = model.Striping{Tag: cmp.Or(tag, account.StripeTag), Stripes: output.Stripes}
		n.put(file.Key, output.Body)
		change.Add = append(change.Add, file)
	}
	if err := n.executor.Compare(context.Background(), n, merge.Inputs, change.Add); err != nil {
		t.Fatalf("an honest merge is refused: %v", err)
	}
	n.apply(change)
	return cmp.Or(tag, account.StripeTag)
}

// mustRollUp replaces all of one table with the rollup of another.
func (n *fakeNode) mustRollUp(t failer, task model.RollupTask) {
	t.Helper()
	n.grains[task.Into] = task.Window
	task.Inputs = n.filesOf(task.Table, task.Span)
	output, err := n.executor.Rollup(context.Background(), n, task)
	if err != nil {
		t.Fatalf("rolling up: %v", err)
	}
	if output.Body != nil && !task.Span.Covers(output.Span) {
		t.Fatalf("the rollup of %v spans %v", task.Span, output.Span)
	}
	n.land(task.Into, output, n.filesOf(task.Into, model.AllTime()))
}
