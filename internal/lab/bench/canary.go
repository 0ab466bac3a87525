package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// canaryEvery is the pace of the deletes that keep maintenance busy between faults.
	canaryEvery = 250 * time.Millisecond
	canaryStock = 64
)

// canaries make maintenance fall due on demand. A canary is a saved file. A user delete that covers
// it is due the moment that it is saved, unlike retention and rollups, which wait for a clock. The
// job has landed when the file leaves a reader's listing.
type canaries struct {
	*run
	table string
	ready chan model.File
	// landed holds how long each delete of the stream took, from its schedule.
	landed atomic.Pointer[samples]
}

func newCanaries(r *run) *canaries {
	c := &canaries{run: r, table: r.prefix + "_deleted", ready: make(chan model.File, canaryStock)}
	c.landed.Store(&samples{})
	return c
}

// stock saves files ahead, so that a canary is at hand while nothing can be saved.
func (c *canaries) stock(ctx context.Context) {
	random := rand.New(rand.NewPCG(c.Seed, 1))
	for turn, at := 0, c.began; ; turn++ {
		change := model.Change{ID: newID()}
		for range canaryStock {
			at = at.Add(-slot)
			change.Add = append(change.Add, c.traffic.freshFile(random, c.table, at))
		}
		if _, _, err := c.commit(ctx, change, turn, eagerPatience); err != nil {
			return
		}
		for _, file := range change.Add {
			select {
			case c.ready <- file:
			case <-ctx.Done():
				return
			}
		}
	}
}

func (c *canaries) stream(ctx context.Context) {
	var deletes sync.WaitGroup
	defer deletes.Wait()
	for due := time.Now(); machine.Sleep(ctx, time.Until(due)); due = due.Add(canaryEvery) {
		landed := c.landed.Load()
		deletes.Go(func() {
			// One that never lands counts for as long as it was waited for.
			_ = c.erase(ctx)
			landed.add(time.Since(due))
		})
	}
}

// erase deletes a canary, and returns once maintenance has dropped it.
func (c *canaries) erase(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	var canary model.File
	select {
	case canary = <-c.ready:
	case <-ctx.Done():
		return fmt.Errorf("no file could be saved for a delete: %w", ctx.Err())
	}
	id, of, turn := newID(), slotOf(canary), rand.IntN(1<<16)
	var index uint64
	_, err := tryInTurn(ctx, c.writers, turn, eagerPatience, func(ctx context.Context, writer Node) (err error) {
		index, err = writer.(maintainer).Delete(ctx, id, of)
		return err
	})
	// The pause between listings grows with the wait, and adds at most a fiftieth to it.
	for began, gone := time.Now(), false; err == nil && !gone; {
		machine.Sleep(ctx, time.Since(began)/50)
		_, err = tryInTurn(ctx, c.readers, turn, giveUpAfter, func(ctx context.Context, reader Node) error {
			files, at, err := reader.List(ctx, of, index)
			if err == nil {
				c.judge(reader, canary, id, files, at)
				index, gone = at+1, len(files) == 0
			}
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("a delete did not land: %w", err)
	}
	return nil
}

// judge accepts a listing in which the canary is gone, or is marked with its delete.
func (c *canaries) judge(reader Node, canary model.File, deleteID model.ID, files []model.File, index uint64) {
	marked := len(files) == 1 && digestOf(&files[0]) == digestOf(&canary) &&
		slices.ContainsFunc(files[0].PendingDeletes, func(d model.Delete) bool { return d.ID == deleteID })
	c.verdicts.expect(len(files) == 0 || marked, func() string {
		return fmt.Sprintf("%s listed %v at index %d, after the delete %s of %s was saved", reader.Name(), files, index, deleteID, canary.ID)
	})
}
