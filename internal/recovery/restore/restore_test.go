package restore_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

func TestRestoreStartsAboveTheOldHistoryAndNamesTheLosses(t *testing.T) {
	r := newRuin(t)
	deleted, newer := r.save(t, at(1)), r.upload(t, "wind", at(2))
	r.lose(t, deleted.Key)
	r.recorder.Drop()
	inDoubt := r.Encode(model.Change{Add: []model.File{newer}})
	plan := must(restore.Plan(t.Context(), on(r.store), from(r.State)))
	if len(plan.Missing) != 1 || plan.Missing[0].Key != deleted.Key || len(plan.Unlisted) != 1 || plan.Unlisted[0].Key != newer.Key || plan.Reached != 5000 {
		t.Fatalf("the report is %+v", plan.Report)
	}
	check(t, plan.Apply(t.Context(), restore.Options{}))

	r.State, r.Term, r.Now = r.restored(t), plan.Start.Term+1, time.Now().Add(time.Second)
	view := r.State.View()
	head, _, _ := layout.ReadHead(t.Context(), r.store)
	if at := view.Position(); at.Index <= 5000 || at.Term <= 9 || head.Epoch != 2 || !view.Jobs().HasIntent(head.Term, head.Nonce, head.Index) {
		t.Errorf("the state is at %+v, and the head at %+v", at, head)
	}
	if _, live := view.Catalog().Lookup(r.kept.Table, r.kept.ID, r.kept.Span); !live || view.Catalog().Len() != 1 || !view.Jobs().Sweep().Held {
		t.Errorf("the catalog has %d files, and the sweep is %v", view.Catalog().Len(), view.Jobs().Sweep())
	}

	// The lost history may have answered this change, and condemned its key.
	r.Pass(0)
	if outcome := r.Apply(inDoubt); !outcome.Expired {
		t.Errorf("a change from the old epoch got %+v", outcome)
	}
	if outcome := r.Apply(r.Encode(model.Change{Add: []model.File{newer}})); outcome.Refusal == nil {
		t.Error("a key from the old epoch was registered")
	}
	r.Commit(r.Traffic(1), nil)
}

func TestRestoreYieldsToAClusterThatWorks(t *testing.T) {
	r := newRuin(t)
	plan := must(restore.Plan(t.Context(), on(r.store), from(r.State)))
	head, etag, _ := layout.ReadHead(t.Context(), r.store)
	head.Attempt++
	must(layout.WriteHead(t.Context(), r.store, head, etag))
	if err := plan.Apply(t.Context(), restore.Options{}); !errors.Is(err, restore.ErrAlive) || must(discovery.ReadClaim(t.Context(), r.store)).Epoch != 1 {
		t.Fatalf("got %v", err)
	}
}

func TestRestoreRefusesAnotherClustersBackupAndAnEmptyBucket(t *testing.T) {
	r := newRuin(t)
	members := r.State.View().Roster()
	members.Cluster = "other"
	if _, err := restore.Plan(t.Context(), on(r.store), from(state.New(members))); err == nil || !strings.Contains(err.Error(), "belongs to cluster test") {
		t.Errorf("another cluster's backup: %v", err)
	}
	if _, err := restore.Plan(t.Context(), on(bucket.NewMemory(time.Now)), restore.Request{}); err == nil || !strings.Contains(err.Error(), "no checkpoint") {
		t.Errorf("an empty bucket: %v", err)
	}
}

// dying fails every write whose key has a prefix, after applying it or not.
type dying struct {
	bucket.Store
	prefix  string
	applies bool
}

func (d dying) write(key string, apply func() (string, error)) (string, error) {
	if !strings.HasPrefix(key, d.prefix) {
		return apply()
	}
	if d.applies {
		must(apply())
	}
	return "", errors.New("the connection broke")
}

func (d dying) Create(ctx context.Context, key string, body []byte) (string, error) {
	return d.write(key, func() (string, error) { return d.Store.Create(context.WithoutCancel(ctx), key, body) })
}

func (d dying) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	return d.write(key, func() (string, error) { return d.Store.Swap(ctx, key, body, etag) })
}

func TestAnInterruptedRestoreCanBeRunAgain(t *testing.T) {
	for _, prefix := range []string{layout.LogPrefix, layout.HeadKey, "_keelson/checkpoints/packs", "_keelson/checkpoints/seeds", "_keelson/restores", layout.ClaimKey} {
		for _, applies := range []bool{false, true} {
			r := newRuin(t)
			r.checkpoint(t)
			r.save(t, at(1))
			r.archive(t)
			if must(restore.Plan(t.Context(), on(dying{r.store, prefix, applies}), restore.Request{})).Apply(t.Context(), restore.Options{}) == nil {
				t.Fatalf("writing %s did not fail", prefix)
			}
			r = r.restore(t, restore.Request{})
			if r.shows(t, 1); !r.report.Lossless {
				t.Errorf("after a failure at %s the report is %+v", prefix, r.report)
			}
			head, _, _ := layout.ReadHead(t.Context(), r.store)
			if view := r.State.View(); view.Roster().Epoch != head.Epoch || !view.Jobs().HasIntent(head.Term, head.Nonce, head.Index) {
				t.Errorf("after a failure at %s: epoch %d, and the head %+v", prefix, view.Roster().Epoch, head)
			}
		}
	}
}

func TestRestoreStartsAboveTheLedgerAndClearsItAway(t *testing.T) {
	r, old := newRuin(t), discovery.Cluster{ID: "test", Epoch: 1}
	ledger := trust.Ledger{Term: 70_000, Saved: model.Position{Index: 9_000_000_000, Term: 69_000}}
	must(discovery.WriteLedger(t.Context(), machine.System(), r.store, old, trust.Stored{Ledger: ledger}))
	plan := must(restore.Plan(t.Context(), on(r.store), from(r.State)))
	check(t, plan.Apply(t.Context(), restore.Options{}))
	if plan.Reached != ledger.Saved.Index || plan.Start.Index <= ledger.Saved.Index || plan.Start.Term <= ledger.Term {
		t.Errorf("the report is %+v", plan.Report)
	}
	if left := must(discovery.AllLedgers(t.Context(), r.store)); len(left) > 0 {
		t.Errorf("ledgers are left: %+v", left)
	}
}

func TestRestoreYieldsToAClusterThatHasOnlyLostItsClaim(t *testing.T) {
	r := newRuin(t)
	check(t, r.store.Delete(t.Context(), []string{layout.ClaimKey}))
	plan := must(restore.Plan(t.Context(), on(r.store), from(r.State)))
	keeper := discovery.NewKeeper(r.store, discovery.Witness{Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Writer: 1})
	check(t, keeper.Raise(t.Context(), discovery.Progress{Term: 9, Commit: model.Position{Index: 5001, Term: 9}}))
	if err := plan.Apply(t.Context(), restore.Options{}); !errors.Is(err, restore.ErrAlive) {
		t.Fatalf("got %v", err)
	}
}

func TestRestoreReplacesForeignObjectsAtItsKeys(t *testing.T) {
	for _, body := range []string{"", "notes", "{}"} {
		r := newRuin(t)
		keys := []string{layout.ClaimKey, layout.HeadKey, layout.ReportKey(2), "_keelson/ledger/test/1"}
		check(t, r.store.Delete(t.Context(), keys))
		for _, key := range keys {
			must(r.store.Create(t.Context(), key, []byte(body)))
		}
		check(t, must(restore.Plan(t.Context(), on(r.store), from(r.State))).Apply(t.Context(), restore.Options{}))
		if epoch := r.restored(t).View().Roster().Epoch; epoch != 2 {
			t.Errorf("over %q the restore began epoch %d", body, epoch)
		}
	}
}

func TestARestoreNamesAStateThatContradictsItself(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	r.save(t, at(1))
	broken := r.backUp(t)
	broken.BeginEpoch(state.Epoch{Number: 1, Position: model.Position{Index: 1, Term: 1}, Began: r.Now, Lossless: true}, nil) // Its files are now from its future.
	plan := must(r.plan(t, from(broken)))
	if !strings.Contains(strings.Join(plan.Caveats, " "), "CONTRADICTS") {
		t.Errorf("its caveats are %q", plan.Caveats)
	}
}
