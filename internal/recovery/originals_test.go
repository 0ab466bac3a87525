package recovery_test

import (
	"fmt"
	"testing"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/packed"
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
