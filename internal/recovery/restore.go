package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// uploadWidth is the packs that are uploaded at once.
const uploadWidth = 8

// Apply begins the new epoch, which the first writer to start then founds. With expectWriters zero
// it expects as many as the old cluster did.
//
// It writes only to the bucket. The head is the first that it changes, which fences the old epoch, and fails if that
// has done any maintenance since the survey. The claim comes last, and is the commit point. After
// an error, survey again.
func (r *Restore) Apply(ctx context.Context, expectWriters int) error {
	if r.Alive {
		return ErrAlive
	}
	if err := bucket.Probe(ctx, machine.System(), r.store, "restore"); errors.Is(err, bucket.ErrUnfit) {
		return err
	}
	if err := r.findEarlier(ctx); err != nil {
		return err
	}
	if err := r.checkNoneWoke(ctx); err != nil {
		return err
	}
	if err := r.checkStill(ctx); err != nil {
		return err
	}
	if err := r.keepHead(ctx); err != nil {
		return err
	}
	epoch := state.Epoch{Number: r.Start.Epoch, Position: model.Position{Index: r.Start.Index, Term: r.Start.Term}, Nonce: rand.Uint64()}
	head := layout.Head{Cluster: r.Cluster, Epoch: epoch.Number, Term: epoch.Term, Nonce: epoch.Nonce, Index: epoch.Index, Node: "restore"}
	_, err := layout.WriteHead(ctx, r.store, head, r.found.headETag)
	if err != nil {
		return err
	}
	if err := r.checkNoneWoke(ctx); err != nil {
		return fmt.Errorf("%w; the old cluster is fenced already, so restore again", err)
	}
	epoch.Began = r.now()
	r.Start.Time = epoch.Began.UTC()
	r.source.BeginEpoch(epoch, r.lost)
	r.source.EndJobs()
	r.source.FreezeWaiting(r.lost)
	r.doubtPast()
	repeater{r.source}.inheritHolds(r.Source.Index, &r.past, r.revived)
	r.source.Stay(r.stays)
	if err := (repeater{r.source}).ease(r.Eased); err != nil {
		return fmt.Errorf("ease a retention: %w", err)
	}
	if err := (repeater{r.source}).stopSweeping(r.Unswept); err != nil {
		return fmt.Errorf("stop a sweep: %w", err)
	}
	r.reserveWindows()
	freezer := r.freezer()
	r.finishDeletes(freezer)
	repeater{r.source}.repeatAll(r.Deletes, freezer)
	r.source.InheritOrigins(r.past.latest, r.droppedSinceLatest())
	r.Orders, _ = r.source.View().Jobs().OrderCount()

	claim := discovery.Claim{
		Cluster:       discovery.Cluster{ID: r.Cluster, Epoch: epoch.Number},
		ExpectWriters: cmp.Or(expectWriters, r.source.View().Roster().ExpectWriters),
		Level:         r.source.Level(),
		Seed:          checkpoint.SeedKey(model.NewID()),
	}
	if err := r.upload(ctx, claim.Seed); err != nil {
		return err
	}
	for _, hold := range r.notes {
		if err := NoteHold(ctx, r.store, r.source.View(), hold); err != nil {
			return fmt.Errorf("note a backup's hold: %w", err)
		}
	}
	if err := discovery.Replace(ctx, r.store, claim, r.found.claimETag); err != nil {
		return fmt.Errorf("write %s: %w", layout.ClaimKey, err)
	}
	r.tidy(ctx)
	return nil
}

// doubtPast keeps the window of a late point that is lost from being called whole.
func (r *Restore) doubtPast() {
	if r.source.Level() < level.Four {
		return
	}
	if r.Doubted = len(r.Recent()) > 0; r.Doubted {
		r.source.AwaitCheck()
		for table := range r.tablesLeft() {
			r.source.AwaitTakeBack(table)
		}
	} else {
		r.source.AbandonCheck()
	}
	r.doubtLapsed()
	for table, span := range r.source.View().Jobs().Disowned(r.past.latest.Jobs()) {
		r.source.Doubt(table, span)
		r.Doubted = true
	}
}

// tablesLeft returns the tables whose rows the unlisted objects may hold. One that no state lists goes by the files in
// its folder, and may be any table's if there are none.
func (r *Restore) tablesLeft() map[string]bool {
	tables, folders := map[string]bool{}, map[string]bool{}
	for _, o := range r.Recent() {
		if o.Holds != nil {
			tables[o.Holds.Table] = true
		} else {
			folders[path.Dir(o.Key)] = true
		}
	}
	unknown := maps.Clone(folders)
	for _, view := range []*state.View{r.past.source, r.past.latest} {
		for file := range filesOf(view) {
			if folder := path.Dir(file.Key); folders[folder] {
				tables[file.Table] = true
				delete(unknown, folder)
			}
		}
	}
	for table := range r.source.View().Jobs().Tables() {
		if len(unknown) > 0 {
			tables[table.Name] = true
		}
	}
	return tables
}

// droppedSinceLatest returns the tables whose repeated drops the latest state does not know.
func (r *Restore) droppedSinceLatest() map[string]bool {
	dropped := map[string]bool{}
	for _, d := range r.Deletes {
		if d.Drop && d.NotApplied == "" && d.Index > r.past.latest.Position().Index {
			dropped[d.Table] = true
		}
	}
	return dropped
}

// now takes the earlier of this machine's clock and the bucket's. The horizon never moves back, so
// one clock that is far ahead must not set it.
func (r *Restore) now() time.Time {
	now, reached := time.Now(), r.store.Time()
	if latest := reached.Add(time.Second); !reached.IsZero() && latest.Before(now) { // the bucket counts whole seconds
		return latest
	}
	return now
}

// upload writes the restored state and the report.
func (r *Restore) upload(ctx context.Context, seed string) error {
	draft := checkpoint.Plan(r.source.View(), nil, model.NewID)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(uploadWidth)
	create := func(key string, encode func() ([]byte, error)) {
		group.Go(func() error {
			body, err := encode()
			if err == nil {
				_, err = r.store.Create(ctx, key, body)
			}
			if err != nil {
				return fmt.Errorf("write %s: %w", key, err)
			}
			return nil
		})
	}
	for _, pack := range draft.Packs {
		create(pack.Name(), func() ([]byte, error) { return pack.Bytes(), nil })
	}
	create(seed, draft.Manifest.Encode)
	group.Go(func() error { return r.writeReport(ctx) })
	group.Go(func() error { return maintenance.WriteWanted(ctx, r.store, r.Start.Epoch, r.wanted) })
	return group.Wait()
}

// writeReport replaces any object at the report's key. The epoch is new, so that is no earlier report.
func (r *Restore) writeReport(ctx context.Context) error {
	body, err := json.MarshalIndent(r.Report, "", "  ")
	if err != nil {
		return err
	}
	return r.overwrite(ctx, layout.ReportKey(r.Start.Epoch), body)
}

func (r *Restore) overwrite(ctx context.Context, key string, body []byte) error {
	_, etag, _ := r.store.Get(ctx, key) // After an error there is no ETag, and the write tells what is wrong.
	if _, err := bucket.Replace(ctx, r.store, key, body, etag); err != nil {
		return fmt.Errorf("write %s: %w", key, err)
	}
	return nil
}

// tidy deletes the witnesses and ledgers of the old epochs. The new one ignores any that stay.
func (r *Restore) tidy(ctx context.Context) {
	var retired []roster.Retired
	for _, w := range r.found.witnesses {
		retired = append(retired, roster.Retired{ID: w.Writer})
	}
	_ = discovery.Dismiss(ctx, r.store, retired)
	for _, cluster := range r.found.ledgers {
		_ = discovery.DeleteLedger(ctx, r.store, cluster)
	}
}
