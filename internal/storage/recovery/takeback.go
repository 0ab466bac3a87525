package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// commitWithin is longer than a write takes from its id to its commit. An older object that the source
	// does not list was never saved, and would undo the corrections that came after it.
	commitWithin = time.Minute
	// orderSlack is how far the time of an order may lag, as the log's clock moves in ticks. Where it cannot be
	// told whether a write or a delete came first, the delete wins.
	orderSlack = time.Second

	// One call takes back objects, takeWidth at once, until takeTime has passed.
	takeWidth = 8
	takeTime  = 2 * time.Second
)

// errNotOwned keeps the rows of another cluster, whose prefix lies within this one's, out of its tables.
var errNotOwned = model.Refuse(model.Precondition, "it is outside the cluster's folder and its declared prefixes, so it may be another's")

// Host is the running node through which objects are taken back.
type Host interface {
	Read(context.Context, model.Freshness) (*state.View, model.Read, error)
	Commit(context.Context, model.Change) (model.Position, error)
	// Format returns how the database's files are read. The executor may be nil.
	Format() (model.Executor, model.Objects)
	Now() time.Time
}

// Taken is what one call of TakeBack did.
type Taken struct {
	Objects, Rows uint64
	Left          []Left
	// Next is where to go on, or zero at the end.
	Next uint64
}

// Left is an object that cannot be taken back.
type Left struct{ Key, Reason string }

// TakeBack adds the rows of the objects that this epoch's restore left unlisted, from a place in their order.
//
// No old key is registered, since the lost history may have condemned it. Each object is rewritten as if it
// had been saved at its index, or with none between the two epochs, in the order of the ids. So its rows override
// the restored ones, yield to all that was written since, and heed every later delete. A second copy changes no answer.
func TakeBack(ctx context.Context, host Host, store bucket.Store, from uint64, dryRun bool) (taken Taken, err error) {
	t, err := newTaker(ctx, host, store)
	if err != nil {
		return taken, err
	}
	t.dryRun = dryRun
	for began := time.Now(); from < uint64(len(t.objects)); {
		if time.Since(began) > takeTime {
			taken.Next = from
			break
		}
		lot := t.objects[from:min(from+takeWidth, uint64(len(t.objects)))]
		if err := t.takeAll(ctx, lot, t.report.Start.Index-uint64(len(t.objects))+from, &taken); err != nil {
			return taken, err
		}
		from += uint64(len(lot))
	}
	return taken, nil
}

type taker struct {
	host      Host
	store     bucket.Store
	executor  model.Executor
	describer model.Describer
	reader    model.Objects
	dryRun    bool

	report Report
	// objects are those to take back, oldest first.
	objects []Object
}

func newTaker(ctx context.Context, host Host, store bucket.Store) (*taker, error) {
	t := &taker{host: host, store: store}
	t.executor, t.reader = host.Format()
	if t.describer, _ = t.executor.(model.Describer); t.describer == nil {
		return nil, model.Refuse(model.Precondition, "this node's database cannot tell what an unlisted object holds")
	}
	view, _, err := host.Read(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, err
	}
	key := ReportKey(view.Roster().Epoch)
	body, _, err := store.Get(ctx, key)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, model.Refuse(model.NotFound, "the bucket has no %s, so no restore began this epoch", key)
	}
	if err == nil {
		err = json.Unmarshal(body, &t.report)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	t.objects = t.report.Recent()
	return t, nil
}

// Recent returns the unlisted objects that may have been saved after the source, in the order of their ids.
func (r *Report) Recent() []Object {
	recent := slices.DeleteFunc(slices.Clone(r.Unlisted), func(o Object) bool { return o.id().Timestamp().Before(r.Source.Time.Add(-commitWithin)) })
	slices.SortFunc(recent, byID)
	return recent
}

func byID(a, b Object) int { return a.id().Compare(b.id()) }

func (o Object) id() model.ID {
	id, _ := model.KeyID(o.Key) // only a key that has one is reported
	return id
}

// takeAll takes objects at once, and gives those that have none indexes from the first on.
func (t *taker) takeAll(ctx context.Context, lot []Object, first uint64, taken *Taken) error {
	view, _, err := t.host.Read(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return err
	}
	deletes, err := t.deletesSince(view)
	if err != nil {
		return err
	}
	rows, errs := make([]uint64, len(lot)), make([]error, len(lot))
	claims := maintenance.NewClaims(view, t.store)
	for i, o := range lot {
		owned, err := claims.Owns(ctx, o.Key)
		if errs[i] = err; err == nil && !owned {
			errs[i] = errNotOwned
		}
	}
	_ = machine.Each(machine.System(), lot, func(i int, o Object) error {
		if errs[i] == nil {
			rows[i], errs[i] = t.take(ctx, view, deletes, o, cmp.Or(o.Index, first+uint64(i)))
		}
		return nil
	})
	for i, err := range errs {
		switch refusal, _ := errors.AsType[*model.Refusal](err); {
		case err == nil:
			taken.Objects, taken.Rows = taken.Objects+1, taken.Rows+rows[i]
		case errors.Is(err, model.ErrNoObject), refusal != nil && (refusal.Reason == model.Invalid || refusal.Reason == model.Precondition):
			taken.Left = append(taken.Left, Left{lot[i].Key, err.Error()})
		default:
			return err
		}
	}
	return nil
}

// deletesSince returns the deletes that may be later than an object, each with the time at which it was first saved.
func (t *taker) deletesSince(view *state.View) (deletes []*logpb.Order, err error) {
	first := map[string]time.Time{}
	for _, d := range t.report.Deletes {
		first[d.ID] = d.Time
	}
	for order := range view.Jobs().Orders() {
		if order.Index <= t.report.Source.Index && instant(order.At).Before(t.report.Source.Time.Add(-commitWithin-orderSlack)) {
			return deletes, nil
		}
		if d := deleteIn(order); d != nil {
			if at, repeated := first[model.ID(d.Id).String()]; repeated {
				order.At = at.UnixNano()
			} else if order.Index > t.report.Start.Index {
				order.At = math.MaxInt64 // later than any object, whatever the clocks say
			}
			deletes = append(deletes, order)
		}
	}
	if _, forgotten := view.Jobs().OrderCount(); forgotten > 0 {
		return nil, model.Refuse(model.Precondition, "the cluster no longer remembers every delete since the restored state, so erased rows could return")
	}
	return deletes, nil
}

func (t *taker) take(ctx context.Context, view *state.View, deletes []*logpb.Order, o Object, index uint64) (rows uint64, err error) {
	file, err := t.describer.Describe(ctx, t.reader, o.Key, o.Bytes)
	if err != nil {
		return 0, err
	}
	file.Index = t.report.Source.Index
	view.Jobs().Table(file.Table).Annotate(&file) // for what has expired since
	file.Index, file.PendingDeletes = index, nil
	for _, order := range deletes {
		d := deleteIn(order)
		later := order.At > file.ID.Timestamp().Add(-orderSlack).UnixNano()
		if order.Table == file.Table && (d.Shard == nil || *d.Shard == file.Shard) && later {
			file.PendingDeletes = append(file.PendingDeletes, model.Delete{ID: model.ID(d.Id), Index: order.Index, Span: model.Span{Min: d.MinTime, Max: d.MaxTime}, Tags: tagsOf(d)})
		}
	}
	output, err := t.executor.Rewrite(ctx, t.reader, []model.File{file})
	if err != nil || len(output.Body) == 0 || t.dryRun {
		return output.Rows, err
	}
	id := model.NewIDAt(t.host.Now())
	added := output.File(id, t.executor.Key(file.Table, file.Shard, id), file.Table)
	added.Shard = file.Shard
	if _, err := t.store.Create(ctx, added.Key, output.Body); err != nil {
		return 0, err
	}
	_, err = t.host.Commit(ctx, model.Change{ID: model.NewIDAt(t.host.Now()), Add: []model.File{added}})
	return output.Rows, err
}
