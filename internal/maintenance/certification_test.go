package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

// oldFormat takes some files for unsealed, and counts how often it is asked about each.
type oldFormat struct {
	spanDoubter

	mu       sync.Mutex
	unsealed map[model.ID]bool
	asked    map[model.ID]int
	// outage is what each read fails with, unless it is nil.
	outage error
	// unwritable is the same for each rewrite.
	unwritable error
}

func (o *oldFormat) Rewrite(ctx context.Context, objects model.Objects, inputs []model.File) (model.Output, error) {
	if o.unwritable != nil {
		return model.Output{}, o.unwritable
	}
	return o.spanDoubter.Rewrite(ctx, objects, inputs)
}

func (o *oldFormat) LacksChecksums(_ context.Context, _ model.Objects, file *model.File) (bool, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.asked[file.ID]++
	return o.unsealed[file.ID], o.outage
}

// withOldFiles has so many files of one point in each of three tables, as old as its conversion from level 2. Every third is unsealed.
func withOldFiles(t *testing.T, each int, play func(c *cluster, old *oldFormat, certify func() []string)) {
	scenarioAt(t, level.Six, func(c *cluster) {
		converted := statetest.GenesisAt(level.Two)
		converted.Apply(state.Entry{Index: 1, Term: 1, Data: statetest.Tick(level.Two, time.Now(), 0)})
		converted.Convert()
		c.locked(func() { c.replica.Restore(converted) })
		c.declare("data/", true)
		old := &oldFormat{unsealed: map[model.ID]bool{}, asked: map[model.ID]int{}}
		for _, table := range oldTables {
			for i := range each {
				c.write(table, point(-time.Hour, fmt.Sprint(i), 1))
			}
			for i, file := range c.files(table) {
				old.unsealed[file.ID] = i%3 == 0
			}
		}
		time.Sleep(time.Minute)
		c.elect()
		writer, pass := c.writer("finisher", forwarding, using(old)), new(Certification)
		play(c, old, func() []string { return writer.runner.Certify(c.ctx, writer, writer.member, pass) })
	})
}

var oldTables = []string{"a", "b", "c"}

func (c *cluster) checkSealed(old *oldFormat, points int) {
	c.t.Helper()
	for _, table := range oldTables {
		c.await(table, slices.Repeat([]int{1}, points)...)
		for _, file := range c.files(table) {
			c.equal("a live file is unsealed", old.unsealed[file.ID], false)
		}
	}
}

func TestEachOldFileIsReadOnceAndNoNewOne(t *testing.T) {
	withOldFiles(t, 100, func(c *cluster, old *oldFormat, certify func() []string) {
		c.write("new", point(-time.Hour, "a", 1))
		for range 2 {
			c.equal("obstacles", len(certify()), 0)
		}
		c.checkSealed(old, 100)
		c.equal("the files that were read", len(old.asked), 300)
		for id := range old.unsealed {
			c.equal("the reads of an old file", old.asked[id], 1)
		}
	})
}

func TestThePassOverOldFilesGoesOnAfterAnOutage(t *testing.T) {
	withOldFiles(t, 100, func(c *cluster, old *oldFormat, certify func() []string) {
		old.outage = errors.New("the bucket is down")
		obstacles := strings.Join(certify(), "\n")
		c.equal("it names the cause", strings.Contains(obstacles, "the bucket is down"), true)
		c.equal("it says that it has stopped", strings.Contains(obstacles, "not been read yet"), true)
		c.equal("the files that were tried", len(old.asked), suspectsAtOnce)

		old.outage = nil
		c.equal("obstacles", len(certify()), 0)
		c.checkSealed(old, 100)
	})
}

// The operator is told to run what the finish prints, and drop-file takes that word.
func TestNoSoundOldFileIsOfferedForDropping(t *testing.T) {
	withOldFiles(t, 1, func(c *cluster, old *oldFormat, certify func() []string) {
		offers := func(cause, command string) bool {
			obstacles := strings.Join(certify(), "\n")
			c.equal("it names the cause", strings.Contains(obstacles, cause), true)
			return strings.Contains(obstacles, command)
		}
		old.outage = errors.New("the bucket is down")
		c.equal("a file that was not read is offered", offers("the bucket is down", "drop-file"), false)

		old.outage, old.unwritable = nil, errors.New("the bucket is full")
		c.equal("a file that was not rewritten is offered", offers("the bucket is full", "drop-file"), false)

		old.outage = model.ErrNoObject
		c.equal("a lost file is offered", offers(model.ErrNoObject.Error(), "drop-file"), true)
		c.equal("its object, if put back, would be deleted", offers(model.ErrNoObject.Error(), "--damaged"), false)

		old.outage = model.Refuse(model.Invalid, "its footer is wrong")
		c.equal("an unsound file is offered", offers("its footer is wrong", "--damaged"), true)
	})
}

func TestOldFilesAreSealedBesideMergesAndDeletes(t *testing.T) {
	withOldFiles(t, 60, func(c *cluster, old *oldFormat, certify func() []string) {
		c.compactor("compactor-1")
		for _, table := range oldTables {
			c.delete(table, model.AllTime(), "0")
		}
		c.equal("obstacles", len(certify()), 0)
		c.checkSealed(old, 59)
	})
}

func TestThePassSaysThatItWaitsForTheClaimOfADeadWriter(t *testing.T) {
	withOldFiles(t, 1, func(c *cluster, old *oldFormat, _ func() []string) {
		dead := c.writer("dead", forwarding, using(old))
		claimer := newWorker(dead.runner.deps, dead, dead.runner.calls)
		_, _, err := claimer.claimMerge(c.ctx, model.RewriteTask{Inputs: c.files("a"), Budget: model.Budget{Files: 1}}, dead.member, 0)
		c.equal("the claim's error", err, nil)

		next, pass, found := c.writer("next", forwarding, using(old)), new(Certification), make(chan []string)
		go func() { found <- next.runner.Certify(c.ctx, next, next.member, pass) }()
		time.Sleep(time.Minute + claimPause/3)
		c.equal("it names the claim", strings.Contains(pass.Progress(), "holds 1 of them"), true)
		c.equal("obstacles", len(<-found), 0)
		c.equal("the progress", pass.Progress(), "has read 3")
		c.checkSealed(old, 1)
	})
}
