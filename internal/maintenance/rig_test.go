package maintenance

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

var settings = roster.Settings{Horizon: time.Minute, Grace: 30 * time.Second}

// cluster is the real state machine and a bucket, on a fake clock. Its log commits at once.
type cluster struct {
	t       *testing.T
	ctx     context.Context
	running sync.WaitGroup
	replica *replica.Replica
	store   *bucket.Memory
	// storeSkew is added to its clock.
	storeSkew atomic.Int64

	mu      sync.Mutex
	term    uint64
	entries []state.Entry
	// skew is added to the writers' clocks.
	skew time.Duration
	// keepsTags is set if the rollups are made by a streamingToy.
	keepsTags bool
	// leaderless stops the replicated clock.
	leaderless bool
}

// scenario runs a test in fake time, which starts on the hour. At its end, no live file may have
// lost its object, and no effect may have landed twice.
func scenario(t *testing.T, play func(c *cluster)) { scenarioAt(t, level.Newest, play) }

// atEachLevel runs a scenario under today's rules, and under those of a cluster that has not been upgraded.
func atEachLevel(t *testing.T, play func(c *cluster)) {
	for _, at := range []level.Level{level.Served, level.Newest} {
		t.Run(fmt.Sprint("level ", at), func(t *testing.T) { scenarioAt(t, at, play) })
	}
}

func scenarioAt(t *testing.T, at level.Level, play func(c *cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		c := &cluster{t: t, ctx: ctx, replica: replica.New(), term: 1}
		c.store = bucket.NewMemory(func() time.Time { return time.Now().Add(time.Duration(c.storeSkew.Load())) })
		defer time.Sleep(time.Minute) // for the hedged copies of slow calls, which nothing waits for
		defer c.running.Wait()
		defer cancel()
		c.replica.Restore(statetest.GenesisAt(at))
		c.tick()
		c.declare("data/", true) // the toy's objects
		c.running.Go(func() {
			for machine.System().Sleep(ctx, 250*time.Millisecond) == nil {
				c.tick()
			}
		})
		play(c)
		c.checkInvariants()
	})
}

func (c *cluster) tick() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.leaderless {
		c.applyLocked(state.Tick{Wall: time.Now().Add(c.skew), Vouched: time.Now(), Elapsed: 250 * time.Millisecond, Settings: settings}.Encode(c.replica.Roster().Level))
	}
}

func (c *cluster) locked(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

func (c *cluster) applyLocked(data []byte) state.Outcome {
	entry := state.Entry{Index: c.replica.Position().Index + 1, Term: c.term, Data: data}
	c.entries = append(c.entries, entry)
	return c.replica.Apply([]state.Entry{entry})[0]
}

func (c *cluster) apply(data []byte, err error) (model.Position, error) {
	c.check(err)
	c.mu.Lock()
	defer c.mu.Unlock()
	outcome := c.applyLocked(data)
	return outcome.Position, outcome.Err()
}

// rollBack forgets the log after an index, as if every writer's disk had been restored.
func (c *cluster) rollBack(to model.Position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := statetest.Genesis()
	c.entries, c.term = c.entries[:to.Index-1], to.Term
	for _, entry := range c.entries {
		s.Apply(entry)
	}
	c.replica.Restore(s)
}

// sleep ends early with the test.
func (c *cluster) sleep(d time.Duration) { _ = machine.System().Sleep(c.ctx, d) }

func (c *cluster) view() *state.View { return c.replica.View() }

func (c *cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) equal(what string, got, want any) {
	c.t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		c.t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func (c *cluster) refused(err error, reason model.Reason, phrase string) {
	c.t.Helper()
	if r, ok := errors.AsType[*model.Refusal](err); !ok || r.Reason != reason || !strings.Contains(r.Message, phrase) {
		c.t.Errorf("got %v, want a refusal for %q that says %q", err, reason, phrase)
	}
}

// until returns how long a condition took to come true, to the millisecond.
func (c *cluster) until(what string, limit time.Duration, holds func() bool) time.Duration {
	c.t.Helper()
	start := time.Now()
	for synctest.Wait(); !holds(); synctest.Wait() {
		if time.Since(start) > limit {
			c.t.Fatalf("not within %s: %s", limit, what)
		}
		time.Sleep(max(time.Millisecond, limit/10_000))
	}
	return time.Since(start)
}

func (c *cluster) tryOrder(order *logpb.Order) (model.Position, error) {
	return c.apply(state.EncodeJobs(model.NewID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}}))
}

func (c *cluster) order(order *logpb.Order) model.Position {
	c.t.Helper()
	at, err := c.tryOrder(order)
	c.check(err)
	return at
}

func (c *cluster) declare(prefix string, swept bool) {
	c.order(&logpb.Order{Action: &logpb.Order_SweptPrefix{SweptPrefix: &logpb.SweptPrefix{Prefix: prefix, Swept: swept}}})
}

func (c *cluster) retain(table string, keep time.Duration) {
	c.order(&logpb.Order{Table: table, Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: int64(keep)}}})
}

func (c *cluster) rollUp(table, into string, window time.Duration) {
	c.order(&logpb.Order{Table: table, Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: into, Window: int64(window)}}})
}

// delete removes the rows of one turbine, or of all if it is empty.
func (c *cluster) delete(table string, span model.Span, turbine string) model.Position {
	d := &logpb.RowDelete{Id: model.NewID().Bytes(), MinTime: span.Min, MaxTime: span.Max}
	if turbine != "" {
		d.Tags = []*logpb.RowDelete_Tag{{Name: "turbine", Value: turbine}}
		d.Opaque = !c.keepsTags
	}
	return c.order(&logpb.Order{Table: table, Action: &logpb.Order_Delete{Delete: d}})
}

func (c *cluster) commit(add, remove []model.File) (model.Position, error) {
	return c.apply(state.EncodeCommit(model.Change{ID: model.NewID(), Add: add, Remove: remove}))
}

func (c *cluster) files(table string) []model.File {
	return slices.Collect(c.view().Files(model.Selection{Table: table, Span: model.AllTime()}))
}

// runs returns the runs of a kind, oldest first.
func (c *cluster) runs(kind jobs.Kind) []*logpb.Run {
	runs := slices.DeleteFunc(slices.Collect(c.view().Jobs().Runs()), func(r *logpb.Run) bool { return r.Kind != kind })
	slices.Reverse(runs)
	return runs
}

func (c *cluster) setbacks() []*logpb.Setback {
	return slices.Collect(c.view().Jobs().Setbacks(clockOf(c.view())))
}

// buriedData counts the tombstones of files. Those of checkpoints come and go all the time.
func (c *cluster) buriedData() (n int) {
	for tombstone := range c.view().Jobs().Tombstones() {
		if !strings.HasPrefix(tombstone.Key, jobs.CheckpointPrefix) {
			n++
		}
	}
	return n
}

// size is -1 for an object that is absent.
func (c *cluster) size(key string) int {
	body, _, err := c.store.Get(c.ctx, key)
	if err != nil {
		return -1
	}
	return len(body)
}

func (c *cluster) checkInvariants() {
	view := c.view()
	for table := range view.Tables() {
		for file := range view.Files(model.Selection{Table: table, Span: model.AllTime()}) {
			if (toy{}).Owns(file) && c.size(file.Key) != int(file.Bytes) {
				c.t.Errorf("live file %s has an object of size %d", file.Key, c.size(file.Key))
			}
		}
	}
	landed := map[string]uint64{}
	for run := range view.Jobs().Runs() {
		effect, stripes := fmt.Sprint(run.Kind, run.Table, run.Into, run.MinTime, run.InputIndex), spans.StripingOf(run).Stripes.Bits()
		if landed[effect]&stripes != 0 {
			c.t.Errorf("landed twice: %v", run)
		}
		landed[effect] |= stripes
	}
}

// node is a leader or a compactor, with a link to the bucket that a test can bend.
type node struct {
	c        *cluster
	name     string
	term     uint64
	runner   *Runner
	versions bucket.Versions
	// stop is a crash, or the news that the term has ended. Without it, a deposed leader goes on.
	stop func()
	// done is closed when the node's maintenance has returned.
	done   chan struct{}
	fenced atomic.Int64
	// bytes counts those of its requests and of their replies.
	bytes atomic.Int64
	// backlog is the largest that it has reported.
	backlog  atomic.Int64
	heir     func() bool
	foldsAll bool
	// resources is nil for a modest budget.
	resources model.Resources

	mu       sync.Mutex
	executor model.Executor
	unprobed bool
	// longWrites, if set, wraps each creation of an object that is past the limit of a proxy.
	longWrites func(ctx context.Context, call func() error) error
	// dropsFullPackets makes each write hang that fills one.
	dropsFullPackets bool
	// around wraps each call to the bucket, and each proposal.
	around func(ctx context.Context, op, key string, call func() error) error
	// aroundRequest, if set, wraps each request to the bucket too.
	aroundRequest func(r bucket.Request, call func())
	// faultOf, if set, returns the fault that strikes a request, or nil.
	faultOf func(bucket.Request) func(ctx context.Context, call func() error) error
	// forwards makes a deposed leader's commands reach the log all the same.
	forwards bool
	// unarchived makes the archive take none of its entries, as after a restore or a rollback.
	unarchived bool
	// archiveWaits makes it take none until the first checkpoint has landed, as at the start of an epoch.
	archiveWaits bool
	// locked is a key that the bucket refuses to delete, and with it the rest of its batch.
	locked string
	// refusesOnly is such a key too, but the bucket deletes the rest of its batch.
	refusesOnly string
	calls       []answer
	// behind is all that the node has said of its maintenance as leader.
	behind []string
	member uint64
	// failure is what its maintenance returned.
	failure error
}

type option = func(*node)

func (c *cluster) newNode(name string, options ...option) *node {
	n := &node{c: c, name: name, executor: toy{}}
	for _, o := range options {
		o(n)
	}
	n.runner = NewRunner(Deps{
		Node: name, Replica: c.replica, Bucket: transfer.New(machine.System(), bucket.Methods{Client: wire{bucket.ClientOf(n), n}}, 4096), Versions: n.versions, Probed: !n.unprobed, Executor: guard.Executor(n.executor, slog.New(slog.DiscardHandler)), Runtime: machine.System(),
		Logger: slog.New(slog.DiscardHandler), Fenced: func() { n.fenced.Add(1) }, Heir: n.heir, FoldsAll: n.foldsAll, Resources: n.resources,
		Backlog: func(files int) { n.backlog.Store(max(n.backlog.Load(), int64(files))) },
	})
	return n
}

func (n *node) start(run func(context.Context) error) *node {
	ctx, cancel := context.WithCancel(n.c.ctx)
	done := make(chan struct{})
	n.term, n.stop, n.done = n.c.term, cancel, done
	n.c.running.Go(func() {
		defer close(done)
		err := run(ctx)
		n.set(func(n *node) { n.failure = err })
	})
	return n
}

// elect starts a new writer as the leader of the next term.
func (c *cluster) elect(options ...option) *node {
	return c.writer(fmt.Sprint("writer-", c.term+1), options...).lead()
}

// writer starts one that does not lead yet.
func (c *cluster) writer(name string, options ...option) *node {
	n := c.newNode(name, options...)
	c.running.Go(func() { _ = n.runner.KeepFolds(c.ctx) })
	return n
}

// lead makes a writer the leader of the next term.
func (n *node) lead() *node {
	n.c.locked(func() {
		n.c.term++
		n.c.applyLocked(nil)
	})
	return n.start(func(ctx context.Context) error { return n.runner.Lead(ctx, n) })
}

func (c *cluster) compactor(name string, options ...option) *node {
	n := c.newNode(name, append(options, forwarding)...)
	return n.start(func(ctx context.Context) error { return n.runner.Compact(ctx, n, n.member) })
}

func (n *node) set(o option) {
	n.mu.Lock()
	defer n.mu.Unlock()
	o(n)
}

func (n *node) through(ctx context.Context, op, key string, call func() error) error {
	n.mu.Lock()
	around := n.around
	n.mu.Unlock()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	logged := func() error {
		err := call()
		n.set(func(n *node) { n.calls = append(n.calls, answer{op + " " + key, err}) })
		return err
	}
	if around == nil {
		return logged()
	}
	return around(ctx, op, key, logged)
}

type answer struct {
	call string
	err  error
}

// answers returns what the calls that begin with a prefix were answered.
func (n *node) answers(prefix string) (errs []error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range n.calls {
		if strings.HasPrefix(a.call, prefix) {
			errs = append(errs, a.err)
		}
	}
	return errs
}

// all412 demands that there are answers, and that each is a failed precondition.
func (c *cluster) all412(what string, answers []error) {
	c.t.Helper()
	if len(answers) == 0 || slices.ContainsFunc(answers, func(err error) bool { return !errors.Is(err, bucket.ErrPrecondition) }) {
		c.t.Errorf("%s: got %v, want 412", what, answers)
	}
}

// whyBehind is what the node last said of its maintenance.
func (n *node) whyBehind() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.behind) == 0 {
		return ""
	}
	return n.behind[len(n.behind)-1]
}

func (n *node) Term() uint64 { return n.term }

func (n *node) AwaitArchived(ctx context.Context, _ uint64) error {
	for n.ArchiveNeedsCheckpoint() {
		if err := machine.System().Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	if n.unarchived {
		<-ctx.Done()
		return ctx.Err()
	}
	return nil
}

func (n *node) CheckArchiveEnd(context.Context) error {
	if n.unarchived {
		return errors.New("it is another log's")
	}
	return nil
}

func (n *node) ArchiveNeedsCheckpoint() bool {
	return n.archiveWaits && n.c.view().Jobs().Checkpoint() == nil
}

func (n *node) Behind(reason string) { n.set(func(n *node) { n.behind = append(n.behind, reason) }) }

func (n *node) Propose(ctx context.Context, command []byte) (at model.Position, err error) {
	err = n.through(ctx, "propose", describe(command), func() error {
		n.c.mu.Lock()
		defer n.c.mu.Unlock()
		if n.c.term != n.term && !n.forwards {
			return model.Refuse(model.NoMajority, "no majority follows this term")
		}
		outcome := n.c.applyLocked(command)
		at = outcome.Position
		return outcome.Err()
	})
	return at, err
}

// A request that has been sent arrives whether or not its sender still waits, so these use the
// cluster's context.

func (n *node) Get(ctx context.Context, key string) (body []byte, etag string, err error) {
	err = n.through(ctx, "get", key, func() (err error) { body, etag, err = n.c.store.Get(n.c.ctx, key); return err })
	return body, etag, err
}

func (n *node) GetRange(ctx context.Context, key string, offset, length int64) (data []byte, err error) {
	err = n.through(ctx, "range", key, func() (err error) { data, err = n.c.store.GetRange(n.c.ctx, key, offset, length); return err })
	return data, err
}

func (n *node) Create(ctx context.Context, key string, body []byte) (etag string, err error) {
	create := func() (err error) { etag, err = n.c.store.Create(n.c.ctx, key, body); return err }
	err = n.through(ctx, "create", key, func() error {
		if n.longWrites != nil && len(body) >= longUpload {
			return n.longWrites(ctx, create)
		}
		return create()
	})
	return etag, err
}

func (n *node) Swap(ctx context.Context, key string, body []byte, old string) (string, error) {
	var etag atomic.Value // a late request sets it after the call has returned
	err := n.through(ctx, "swap", key, func() error { e, err := n.c.store.Swap(n.c.ctx, key, body, old); etag.Store(e); return err })
	if err != nil {
		return "", err
	}
	return etag.Load().(string), nil
}

func (n *node) Delete(ctx context.Context, keys []string) error {
	var locked bool
	if n.set(func(n *node) { locked = slices.Contains(keys, n.locked) }); locked {
		return errors.New("object is locked")
	}
	if slices.Contains(keys, n.refusesOnly) {
		n.c.check(n.c.store.Delete(n.c.ctx, slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key == n.refusesOnly })))
		return &bucket.UndeletedError{Keys: []string{n.refusesOnly}, Err: errors.New("object is locked")}
	}
	return n.through(ctx, "delete", fmt.Sprint(len(keys), " from ", keys[0]), func() error { return n.c.store.Delete(n.c.ctx, keys) })
}

func (n *node) List(ctx context.Context, prefix, after string) (page []bucket.Object, more bool, err error) {
	err = n.through(ctx, "list", prefix, func() (err error) { page, more, err = n.c.store.List(n.c.ctx, prefix, after); return err })
	return page, more, err
}

// wire lets a fault move a request's bytes, by movedBy.
type wire struct {
	bucket.Client
	node *node
}

type movedKey struct{}

func (w wire) Do(ctx context.Context, r bucket.Request) (reply bucket.Reply, err error) {
	if w.node.dropsFullPackets && len(r.Body) > 1500 {
		return bucket.Reply{}, hang(ctx, nil)
	}
	call := func() { reply, err = w.Client.Do(context.WithValue(ctx, movedKey{}, r.Moved), r) }
	var fault func(context.Context, func() error) error
	if w.node.faultOf != nil {
		fault = w.node.faultOf(r)
	}
	if fault != nil {
		err = fault(ctx, func() error { call(); return err })
	} else if around := w.node.aroundRequest; around != nil {
		around(r, call)
	} else {
		call()
	}
	w.node.bytes.Add(int64(len(r.Body) + len(reply.Body)))
	return reply, err
}

func movedBy(ctx context.Context) *atomic.Int64 { return ctx.Value(movedKey{}).(*atomic.Int64) }

func (n *node) Time() time.Time { return n.c.store.Time() }
