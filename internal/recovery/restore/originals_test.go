package restore_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/audit"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
	"github.com/tidewell-grid/keelson/model"
)

// unpagedBytes returns what a paged reader holds of the jobs, once it has every stub that it can have.
func (r ruin) unpagedBytes(t *testing.T) (total int) {
	reader := r.backUp(t)
	reader.Follow()
	reader.ExchangeTombstones(func(digest packed.Digest) []byte { return state.Stub(digest).Data })
	for _, part := range reader.View().JobParts() {
		total += len(part.Data)
	}
	return total
}

func TestAPagedReadersMemoryDoesNotFollowTheOriginalsThatHaveLeft(t *testing.T) {
	const rounds, each = 2, 2 * 8192 // A round fills one chunk of the kept, and one of the condemned.
	r := newRuin(t)
	var held []int
	for round := range rounds {
		files := make([]model.File, each)
		for i := range files {
			alias := model.Alias{Object: fmt.Sprintf("old/%d/%d.parquet", round, i), ID: r.ID(), ETag: "e", Owned: i%2 == 0, Again: true}
			files[i] = model.File{ID: alias.ID, Key: alias.Key(), Table: "wind", Span: at(1), Rows: 1, Bytes: 1}
		}
		check(t, r.Apply(r.Encode(model.Change{AsOf: r.State.Position().Index, Add: files})).Err())
		r.Commit(nil, files)
		r.collects(t, files...)
		held = append(held, r.unpagedBytes(t))
	}
	// Under a byte for each covers the stubs and the history of the collections.
	if growth := (held[rounds-1] - held[0]) / ((rounds - 1) * each); growth > 0 {
		t.Errorf("it holds %d bytes for each", growth)
	}
}

func TestAHandedOverVersionIsWatchedAfterItsDeletion(t *testing.T) {
	r := newRuin(t)
	alias := model.Alias{Object: "old/f.parquet", ID: r.ID(), ETag: "e", VersionID: "v2", Owned: true}
	files := r.adopts(t, alias)
	r.Commit(nil, files)
	r.collects(t, files...)
	if kept := slices.Collect(r.State.View().Jobs().Kept()); len(kept) != 1 {
		t.Errorf("no delete would wait for the version that it has uncovered: %v", kept)
	}
}

func (r ruin) adopts(t *testing.T, alias model.Alias) []model.File {
	files := []model.File{{ID: alias.ID, Key: alias.Key(), Table: "wind", Span: at(1), Rows: 1, Bytes: 4}}
	check(t, r.Apply(r.Encode(model.Change{AsOf: r.State.Position().Index, Add: files})).Err())
	return files
}

func TestAnInventoryRecognizesTheCopyOfAnOriginalAndNothingElse(t *testing.T) {
	for found, same := range map[buckettest.Version]bool{{Body: "rows"}: true, {Body: "rows", ETag: "moved-2"}: true, {Body: "more"}: false} {
		r, store := newRuin(t), buckettest.NewVersions()
		alias := store.Upload("old/f.parquet", buckettest.Version{Body: "rows"})
		alias.ID = r.ID()
		r.adopts(t, alias)
		store.Expire(alias)
		store.Upload(alias.Object, found)
		inventory, err := audit.Take(t.Context(), machine.System(), store, r.State.View(), func(bucket.Object) error { return nil })
		check(t, err)
		missing := false
		for file := range inventory.Mismatches() {
			missing = missing || file.ID == alias.ID
		}
		if missing == same || (len(inventory.Recognized) == 1) != same {
			t.Errorf("%+v is missing: %v; it has recognized %q", found, missing, inventory.Recognized)
		}
	}
}

// glacier lists every object as archived, and lets no original be read.
type glacier struct{ bucket.Client }

func (g glacier) Do(ctx context.Context, request bucket.Request) (bucket.Reply, error) {
	if model.IsAlias(request.Key) {
		return bucket.Reply{}, bucket.ErrDenied
	}
	reply, err := g.Client.Do(ctx, request)
	for i := range reply.Page {
		reply.Page[i].Archived = true
	}
	return reply, err
}

func TestAnInventoryNamesAnArchivedOriginalAndGoesOn(t *testing.T) {
	r, store := newRuin(t), buckettest.NewVersions()
	alias := store.Upload("old/f.parquet", buckettest.Version{Body: "rows"})
	alias.ID, alias.VersionID = r.ID(), ""
	r.adopts(t, alias)
	inventory, err := audit.Take(t.Context(), machine.System(), bucket.Methods{Client: glacier{store}}, r.State.View(), func(bucket.Object) error { return nil })
	if check(t, err); len(inventory.Locked) != 1 {
		t.Errorf("it names %q", inventory.Locked)
	}
}
