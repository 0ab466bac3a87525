package recovery_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ruin is the bucket of a cluster that ran on to index 5,000 and term 9, and a backup from before.
type ruin struct {
	*statetest.Log
	store                *bucket.Memory
	kept, deleted, newer model.File
	// uploaded holds what each object would say of itself.
	uploaded map[string]model.File
}

func newRuin(t *testing.T) ruin { return newRuinAt(t, level.Newest) }

func newRuinAt(t *testing.T, at level.Level) ruin {
	r := ruin{Log: statetest.New(t), uploaded: map[string]model.File{}}
	r.store = bucket.NewMemory(time.Now)
	r.State, r.Now = statetest.GenesisAt(at), time.Now().Add(-time.Minute)
	r.Pass(0)
	files := r.Traffic(3)
	r.kept, r.deleted, r.newer = files[0], files[1], files[2]
	r.Commit(files[:2], nil)
	for _, key := range []string{r.kept.Key, r.newer.Key, "notes.txt"} {
		must(r.store.Create(t.Context(), key, []byte("rows")))
	}
	must(discovery.Stake(t.Context(), r.store, discovery.Claim{Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Founder: 1, ExpectWriters: 1}, func() error { return nil }))
	must(layout.WriteHead(t.Context(), r.store, layout.Head{Cluster: "test", Epoch: 1, Term: 9, Index: 5000}, ""))
	return r
}

// restored returns the state from which the first writer to come would start.
func (r ruin) restored(t *testing.T) *state.State {
	claim := must(discovery.Stake(t.Context(), r.store, discovery.Claim{Founder: 7}, nil))
	if second := must(discovery.Stake(t.Context(), r.store, discovery.Claim{Founder: 8}, nil)); claim.Founder != 7 || second != claim {
		t.Fatalf("two writers found the claims %+v and %+v", claim, second)
	}
	return must(checkpoint.LoadKey(t.Context(), machine.System(), r.store, claim.Seed))
}

func TestRestoreStartsAboveTheOldHistoryAndNamesTheLosses(t *testing.T) {
	r := newRuin(t)
	inDoubt := r.Encode(model.Change{Add: []model.File{r.newer}})
	restore := must(recovery.Survey(t.Context(), r.store, r.State, recovery.Watch{}))
	if len(restore.Missing) != 1 || restore.Missing[0].Key != r.deleted.Key || len(restore.Unlisted) != 1 || restore.Unlisted[0].Key != r.newer.Key || restore.Reached != 5000 {
		t.Fatalf("the report is %+v", restore.Report)
	}
	check(t, restore.Apply(t.Context(), 0))

	r.State, r.Term, r.Now = r.restored(t), restore.Start.Term+1, time.Now().Add(time.Second)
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
	if outcome := r.Apply(r.Encode(model.Change{Add: []model.File{r.newer}})); outcome.Refusal == nil {
		t.Error("a key from the old epoch was registered")
	}
	r.Commit(r.Traffic(1), nil)
}

func TestRestoreYieldsToAClusterThatWorks(t *testing.T) {
	r := newRuin(t)
	restore := must(recovery.Survey(t.Context(), r.store, r.State, recovery.Watch{}))
	head, etag, _ := layout.ReadHead(t.Context(), r.store)
	head.Attempt++
	must(layout.WriteHead(t.Context(), r.store, head, etag))
	if err := restore.Apply(t.Context(), 0); !errors.Is(err, recovery.ErrAlive) || must(discovery.ReadClaim(t.Context(), r.store)).Epoch != 1 {
		t.Fatalf("got %v", err)
	}
}

func TestRestoreRefusesAnotherClustersBackupAndAnEmptyBucket(t *testing.T) {
	r := newRuin(t)
	members := r.State.View().Roster()
	members.Cluster = "other"
	if _, err := recovery.Survey(t.Context(), r.store, state.New(members), recovery.Watch{}); err == nil || !strings.Contains(err.Error(), "belongs to cluster test") {
		t.Errorf("another cluster's backup: %v", err)
	}
	if _, err := recovery.Survey(t.Context(), bucket.NewMemory(time.Now), nil, recovery.Watch{}); err == nil || !strings.Contains(err.Error(), "no checkpoint") {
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
	for _, prefix := range []string{layout.HeadKey, "_keelson/checkpoints/packs", "_keelson/checkpoints/seeds", "_keelson/restores", layout.ClaimKey} {
		for _, applies := range []bool{false, true} {
			r := newRuin(t)
			if must(recovery.Survey(t.Context(), dying{r.store, prefix, applies}, r.State, recovery.Watch{})).Apply(t.Context(), 0) == nil {
				t.Fatalf("writing %s did not fail", prefix)
			}
			again := must(recovery.Survey(t.Context(), r.store, newRuin(t).State, recovery.Watch{}))
			check(t, again.Apply(t.Context(), 0))
			head, _, _ := layout.ReadHead(t.Context(), r.store)
			if view := r.restored(t).View(); view.Roster().Epoch != head.Epoch || !view.Jobs().HasIntent(head.Term, head.Nonce, head.Index) {
				t.Errorf("after a failure at %s: epoch %d, and the head %+v", prefix, view.Roster().Epoch, head)
			}
		}
	}
}

func TestRestoreStartsAboveTheLedgerAndClearsItAway(t *testing.T) {
	r, old := newRuin(t), discovery.Cluster{ID: "test", Epoch: 1}
	ledger := trust.Ledger{Term: 70_000, Saved: model.Position{Index: 9_000_000_000, Term: 69_000}}
	must(discovery.WriteLedger(t.Context(), machine.System(), r.store, old, trust.Stored{Ledger: ledger}))
	restore := must(recovery.Survey(t.Context(), r.store, r.State, recovery.Watch{}))
	check(t, restore.Apply(t.Context(), 0))
	if restore.Reached != ledger.Saved.Index || restore.Start.Index <= ledger.Saved.Index || restore.Start.Term <= ledger.Term {
		t.Errorf("the report is %+v", restore.Report)
	}
	if left := must(discovery.AllLedgers(t.Context(), r.store)); len(left) > 0 {
		t.Errorf("ledgers are left: %+v", left)
	}
}

func TestRestoreYieldsToAClusterThatHasOnlyLostItsClaim(t *testing.T) {
	r := newRuin(t)
	check(t, r.store.Delete(t.Context(), []string{layout.ClaimKey}))
	restore := must(recovery.Survey(t.Context(), r.store, r.State, recovery.Watch{}))
	keeper := discovery.NewKeeper(r.store, discovery.Witness{Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Writer: 1})
	check(t, keeper.Raise(t.Context(), discovery.Progress{Term: 9, Commit: model.Position{Index: 5001, Term: 9}}))
	if err := restore.Apply(t.Context(), 0); !errors.Is(err, recovery.ErrAlive) {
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
		check(t, must(recovery.Survey(t.Context(), r.store, r.State, recovery.Watch{})).Apply(t.Context(), 0))
		if epoch := r.restored(t).View().Roster().Epoch; epoch != 2 {
			t.Errorf("over %q the restore began epoch %d", body, epoch)
		}
	}
}
