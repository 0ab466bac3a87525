package sim

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// Every change is listed on a writer, on a reader that has room for a few blocks, and on a whole one.
// Each listing is held against the history, and none may fail while the writers are up.
func TestAPagedReaderListsWhatAWholeOneAndAWriterDo(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := New(Config{Seed: 1, Writers: 3, Settings: roster.Settings{Horizon: time.Minute, Grace: time.Second}})
	defer c.Close()
	await := func(what string, holds func() bool) {
		t.Helper()
		if !c.Until(time.Minute, 5*time.Millisecond, holds) || c.Err() != nil {
			t.Fatalf("%v: waiting for %s: %v", c.Now(), what, c.Err())
		}
	}
	save := func(change *Change) {
		t.Helper()
		c.Leader().Attempt(change, func(model.Position, error) {})
		await("a change", func() bool { return change.Applied.Index != 0 })
	}
	await("a leader", func() bool { return c.Leader() != nil && c.View().Started() })
	for range 6 {
		save(c.newBulkChange(largeBulk))
	}
	await("a checkpoint", func() bool { return c.View().Jobs().Checkpoint().GetFiles() == 6*largeBulk })
	firstPacks := c.View().Jobs().Checkpoint().Keys[1:]

	whole := c.Add(model.Reader)
	c.ReaderMemory = 128 << 10
	paged := c.Add(model.Reader)
	for step := range 150 {
		paged.BucketDown, paged.BucketTrouble = step%15 >= 12, []float64{0, 0.3}[step/5%2]
		files := filesOf(c.View(), bulkTable)
		change := c.newBulkChange(smallBulk)
		if step%2 == 0 {
			change = plain(c.commit(model.Change{Remove: files[c.dice.IntN(len(files)-smallBulk):][:smallBulk]}, func() {}))
		}
		save(change)
		listed := 0
		for _, n := range []*Node{c.Leader(), whole, paged} {
			await(n.Name, func() bool { return n.replica.Position().Index >= change.Applied.Index })
			n.List(n.replica.View(), func(err error) {
				if listed++; err != nil {
					t.Errorf("%v: %s: %v", c.Now(), n.Name, err)
				}
			})
		}
		await("the listings", func() bool { return listed == 3 })
		c.Run(time.Second)
	}
	if whole.replica.View().Catalog().Paged() || paged.replica.View().Catalog().Held() > 6*largeBulk || c.Reached["a paged reader lists with no bucket"] == 0 {
		t.Errorf("the readers did not hold their catalogs as meant: %v", c.Reached)
	}
	for _, key := range firstPacks {
		if _, _, err := c.store.Get(t.Context(), key); err == nil {
			t.Errorf("the paged reader has not outlived %s", key)
		}
	}
}
