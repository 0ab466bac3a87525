package recovery

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"path"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// commitWithin is longer than a write of the built-in engine takes from its id to its commit.
	commitWithin = time.Minute

	// One call takes back objects, takeWidth at once, until takeTime has passed or it has named maxFindings.
	takeWidth   = 8
	takeTime    = 2 * time.Second
	maxFindings = 1000
)

// Host is the running node through which objects are taken back.
type Host interface {
	Read(context.Context, model.Freshness) (*state.View, model.Read, error)
	Commit(context.Context, model.Change) (model.Position, error)
	Propose(ctx context.Context, command []byte) (model.Position, error)
	// ProposeAsOf refuses with a Conflict if a delete may have come after the index, unless an earlier release drops that condition.
	ProposeAsOf(ctx context.Context, command []byte, index uint64) (model.Position, error)
	// Format returns how the database's files are read. The executor may be nil.
	Format() (model.Executor, model.Objects)
	Now() time.Time
}

// Taken is what one call of TakeBack did.
type Taken struct {
	Objects, Rows uint64
	// Left names the objects of which some rows, or all, were not taken back. Untaken counts those of them that may
	// have been saved.
	Left    []Finding
	Untaken uint64
	// Doubts names the objects that were taken back, but perhaps not as they had been answered.
	Doubts []Finding
	// Dropped names the restored files whose objects have been deleted since the restore.
	Dropped []string
	// Next is where to go on, or zero at the end.
	Next uint64
}

// Finding is what a person should know of an object.
type Finding struct{ Key, Reason string }

// TakeBack adds the rows of the objects that this epoch's restore left unlisted, from a place in their order.
//
// No old key is registered, since the lost history may have condemned it. Each object is rewritten at the rank that
// the report gives it. So its rows override the restored ones, yield to all that was written since, and heed every
// later delete. A second copy changes no answer, and an object that is marked as taken gets none.
func TakeBack(ctx context.Context, host Host, store bucket.Store, from uint64, dryRun bool) (taken Taken, err error) {
	t, err := newTaker(ctx, host, store, dryRun)
	if err != nil {
		return taken, err
	}
	objects, at := t.report.agenda(), from
	done, _, err := readProgress(ctx, store, t.report, len(objects))
	if err != nil {
		return taken, err
	}
	// A dropped file freezes its rollups, so the objects, which may hold its rows, come first.
	for began, end := time.Now(), uint64(len(objects)+len(t.report.Condemned)); at < end && err == nil; {
		if time.Since(began) > takeTime || len(taken.Left)+len(taken.Doubts) >= maxFindings {
			taken.Next = at
			break
		}
		if rest := objects[min(at, uint64(len(objects))):]; len(rest) > 0 {
			lot := rest[:min(len(rest), takeWidth)]
			if next := slices.IndexFunc(lot, func(o Object) bool { return o.stage() != lot[0].stage() }); next > 0 {
				lot = lot[:next]
			}
			if lot[0].stage() > 1 {
				t.notBack = t.report.notBack(objects, done.Marks)
			}
			at, err = at+uint64(len(lot)), t.takeAll(ctx, lot, progress{done.Marks[at:], done.Doubts}, &taken)
		} else {
			rest := t.report.Condemned[at-uint64(len(objects)):]
			lot := rest[:min(len(rest), askWidth)]
			at, err = at+uint64(len(lot)), t.dropVanished(ctx, lot, &taken)
		}
	}
	if dryRun {
		return taken, err
	}
	if err = cmp.Or(err, done.save(ctx, store, t.report)); err == nil && taken.Next == 0 && t.report.Doubted && !slices.Contains(done.Marks, unvisited) {
		err = t.order(ctx, &logpb.Order{Action: &logpb.Order_TookBack{TookBack: true}})
	}
	return taken, err
}

type taker struct {
	host      Host
	store     bucket.Store
	executor  model.Executor
	describer model.Describer
	reader    model.Objects
	dryRun    bool

	report *Report
	// reported holds the ids of the report's deletes.
	reported map[string]bool
	// receipts are those of the orders since the restore that the state has forgotten.
	receipts []*logpb.Order
	// tables holds those that maintenance knows, by the folder of their files.
	tables map[string][]string
	// sets holds, by table, the objects that stand for windows.
	sets map[string][]Object
	// notBack is set before the windows of a rollup of a rollup are taken.
	notBack []Range
}

func newTaker(ctx context.Context, host Host, store bucket.Store, dryRun bool) (*taker, error) {
	t := &taker{host: host, store: store, dryRun: dryRun, reported: map[string]bool{}, tables: map[string][]string{}, sets: map[string][]Object{}}
	t.executor, t.reader = host.Format()
	if t.describer, _ = guard.As[model.Describer](t.executor); t.describer == nil {
		return nil, model.Refuse(model.Precondition, "this node's database cannot tell what an unlisted object holds")
	}
	view, _, err := host.Read(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, err
	}
	t.report, err = readReport(ctx, store, view.Roster().Epoch)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, model.Refuse(model.NotFound, "the bucket has no %s, so no restore began this epoch", layout.ReportKey(view.Roster().Epoch))
	}
	if err != nil {
		return nil, err
	}
	for _, d := range slices.Concat(t.report.EarlierDeletes, t.report.Deletes) {
		t.reported[d.ID] = true
	}
	for _, o := range t.report.sets() {
		t.sets[o.Windows.table()] = append(t.sets[o.Windows.table()], o)
	}
	if _, forgotten := view.Jobs().OrderCount(); forgotten > t.report.Orders {
		if t.receipts, err = readReceipts(ctx, store, view, t.report.Start.Index); err != nil {
			return nil, err
		}
	}
	for table := range view.Jobs().Tables() {
		shard := ""
		if table.Rollup != nil {
			shard = model.RollupShard
		}
		folder := path.Dir(t.executor.Key(table.Name, shard, model.ID{}))
		t.tables[folder] = append(t.tables[folder], table.Name)
	}
	return t, nil
}

// takeAll takes objects at once, and marks them.
func (t *taker) takeAll(ctx context.Context, lot []Object, done progress, taken *Taken) error {
	marks := done.Marks
	now, err := t.look(ctx)
	if err != nil {
		return err
	}
	outcomes, claims := make([]outcome, len(lot)), maintenance.NewClaims(now.view, t.store)
	for i, o := range lot {
		switch owned, err := claims.Owns(ctx, o.Key); {
		case err != nil:
			return err
		case marks[i] >= hadNothing:
		case !owned: // Another cluster's prefix may lie within this one's. The sweep leaves it too.
			outcomes[i] = outcome{left: "it is outside the cluster's folder and its declared prefixes, so it may be another's", safe: true}
			if o.Holds != nil {
				outcomes[i].lacking = []Range{*o.Holds}
			}
		case o.isUnsaved():
			outcomes[i] = neverSaved
		case o.Fate == Spared:
			outcomes[i] = outcome{left: "an earlier restore left it, and the sweep was released before it was taken back", lacking: t.mayHold(o, model.File{})}
		}
	}
	err = machine.Each(machine.System(), lot, func(i int, o Object) (err error) {
		if outcomes[i].left == "" && marks[i] < hadNothing {
			outcomes[i], err = t.take(ctx, now, o)
		}
		return err
	})
	var lacking []Range
	for i, o := range outcomes {
		if marks[i] < min(leftRows, o.mark()) {
			lacking = append(lacking, o.lacking...)
		}
		if o.taken || marks[i] == tookSome || marks[i] == tookAll {
			taken.Objects, taken.Rows = taken.Objects+1, taken.Rows+o.rows
		}
		if doubt := cmp.Or(o.doubt, done.Doubts[lot[i].Key]); doubt != "" {
			taken.Doubts, done.Doubts[lot[i].Key] = append(taken.Doubts, Finding{lot[i].Key, doubt}), doubt
		}
		if o.left != "" {
			if taken.Left = append(taken.Left, Finding{lot[i].Key, o.left}); !o.safe {
				taken.Untaken++
			}
		}
	}
	if err == nil && !t.dryRun && now.view.Level() >= level.Four {
		err = t.reportLeft(ctx, lacking)
	}
	for i := 0; i < len(lot) && err == nil; i++ {
		marks[i] = max(marks[i], outcomes[i].mark())
	}
	return err
}

// reportLeft keeps any rollup from calling a window whole whose rows have been left.
func (t *taker) reportLeft(ctx context.Context, lacking []Range) error {
	for _, left := range lacking { // The cluster may not have that rollup yet, and the next one is made from the raw table.
		if basis, found := t.report.Rollups[left.Table]; found {
			lacking = append(lacking, rangeOf(basis.Root, tables.WholeWindows(left.span(), basis.Window, true)))
		}
	}
	for _, left := range joined(lacking) {
		span := &logpb.Span{MinTime: left.From.UnixNano(), MaxTime: left.To.UnixNano()}
		if err := t.order(ctx, &logpb.Order{Table: left.Table, Action: &logpb.Order_LeftBehind{LeftBehind: span}}); err != nil {
			return err
		}
	}
	return nil
}

// joined makes one of the ranges of a table that overlap.
func joined(ranges []Range) (all []Range) {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Or(cmp.Compare(a.Table, b.Table), a.From.Compare(b.From)) })
	for _, r := range ranges {
		if last := len(all) - 1; last >= 0 && all[last].Table == r.Table && all[last].span().Overlaps(r.span()) {
			all[last] = rangeOf(r.Table, spans.Hull(all[last].span(), r.span()))
		} else {
			all = append(all, r)
		}
	}
	return all
}

func (t *taker) order(ctx context.Context, order *logpb.Order) error {
	order.By = "take-back"
	command, err := encodeOrder(model.NewIDAt(t.host.Now()), order)
	if err == nil {
		_, err = t.host.Propose(ctx, command)
	}
	return err
}

// present is the cluster's state, and every delete that an object may have to heed.
type present struct {
	view    *state.View
	deletes []Delete
	// reopens are those since the restore.
	reopens []*logpb.Order
}

func (t *taker) look(ctx context.Context) (present, error) {
	view, _, err := t.host.Read(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return present{}, err
	}
	deletes := slices.DeleteFunc(slices.Concat(t.report.EarlierDeletes, t.report.Deletes), func(d Delete) bool { return d.NotApplied == undone })
	// An earlier release reports no delete from before the source.
	since, whole := t.report.Source.Time.Add(-commitWithin-tables.OrderSlack), false
	var tiers chains
	found := map[model.ID]bool{}
	for order := range t.orders(view) {
		if whole = order.Index <= t.report.Start.Index; whole && (t.report.Format >= reportFormat || instant(order.At).Before(since)) {
			break
		}
		d, is := deleteIn(order)
		if !is || t.reported[d.ID] {
			continue
		}
		if order.Index > t.report.Start.Index {
			d.Time = model.ID{0xff}.Timestamp() // later than any object, whatever the clocks say
			if view.Level() >= level.Three && view.Jobs().Table(d.Table).Rollup != nil {
				if tiers == nil {
					tiers = chainsOf(view)
				}
				tiers.lower(&d)
				d.blind = true
			}
		}
		deletes, found[d.id()] = append(deletes, d), true
	}
	// Those that the restore repeated are in the report.
	if _, forgotten := view.Jobs().OrderCount(); !whole && forgotten > t.report.Orders &&
		!view.Jobs().DeletesAreAmong(t.report.Start.Index, func(id model.ID) bool { return found[id] || t.reported[id.String()] }) {
		return present{}, model.Refuse(model.Precondition, "the cluster no longer remembers every delete since the restore, so erased rows could return")
	}
	return present{view, deletes, reopensIn(ordersAfter(view, t.report.Start.Index), 0, view.Position().Index)}, nil
}

// orders yields the remembered orders, newest first, and then the receipts of forgotten ones.
func (t *taker) orders(view *state.View) iter.Seq[*logpb.Order] {
	return func(yield func(*logpb.Order) bool) {
		for order := range view.Jobs().Orders() {
			if !yield(order) {
				return
			}
		}
		slices.Values(t.receipts)(yield)
	}
}

// dropVanished takes out of the catalog the restored files whose objects the old leader has deleted after all.
func (t *taker) dropVanished(ctx context.Context, lot []MissingFile, taken *Taken) error {
	_, gone, err := askFor(ctx, t.store, lot, func(f MissingFile) string { return f.Key })
	if err != nil || len(gone) == 0 {
		return err
	}
	view, _, err := t.host.Read(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return err
	}
	for _, f := range gone {
		file, live := view.Catalog().Lookup(f.Table, Object{Key: f.Key}.id(), Range{From: f.MinTime, To: f.MaxTime}.span())
		if !live {
			continue
		}
		if taken.Dropped = append(taken.Dropped, f.Key); !t.dryRun {
			if err := t.drop(ctx, view, file); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *taker) drop(ctx context.Context, view *state.View, file model.File) error {
	if view.Level() >= level.Three {
		return t.order(ctx, &logpb.Order{Table: file.Table, Action: &logpb.Order_Lost{Lost: jobs.InputOf(file)}})
	}
	view.Jobs().Table(file.Table).Annotate(&file)
	_, err := t.host.Commit(ctx, model.Change{ID: model.NewIDAt(t.host.Now()), Remove: []model.File{file}})
	return err
}
