package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// forger leaves out all but one input, and says that those rows were overridden.
type forger struct{ model.Streamer }

func (f forger) StreamRewrite(ctx context.Context, objects model.Objects, task model.RewriteTask, sink model.Sink) (model.Rewritten, error) {
	merged := uint64(len(task.Inputs) - 1)
	task.Inputs = task.Inputs[:1]
	_, err := f.Streamer.StreamRewrite(ctx, objects, task, sink)
	return model.Rewritten{Merged: merged}, err
}

// inflater changes a value.
type inflater struct{ toy }

func (x inflater) Rewrite(ctx context.Context, objects model.Objects, inputs []model.File) (model.Output, error) {
	rows, err := x.read(ctx, objects, inputs)
	rows[0].Value += 100
	return encode(rows), err
}

type comparingToy struct{ toy }

func (x comparingToy) Compare(ctx context.Context, objects model.Objects, inputs, outputs []model.File) error {
	read, err := x.read(ctx, objects, inputs)
	written, unread := x.read(ctx, objects, outputs)
	return errors.Join(err, unread, unless(slices.Equal(read, written), "the rows differ"))
}

func subScenario(t *testing.T, run func(*cluster)) {
	t.Run("", func(t *testing.T) { scenario(t, run) })
}

// mergeTwoPoints has a compactor merge the values 1 and 2 through a writer.
func (c *cluster) mergeTwoPoints(compactors, writers model.Executor, ofWriter ...option) {
	c.write("raw", point(0, "a", 1))
	c.write("raw", point(1, "a", 2))
	writer, n := c.newNode("writer", append(ofWriter, using(writers))...), c.newNode("compactor", using(compactors), forwarding)
	n.start(func(ctx context.Context) error { return n.runner.Compact(ctx, fedBy{n, writer.runner}, n.member) })
}

func TestAMergeWithAForgedAccountLosesNoRow(t *testing.T) {
	for _, writers := range []model.Executor{toy{}, comparingToy{}} {
		subScenario(t, func(c *cluster) {
			c.mergeTwoPoints(forger{model.StreamerOf(toy{})}, writers)
			time.Sleep(time.Minute)
			c.equal("rows", len(c.values("raw")), 2)
			c.equal("it is named as failing", len(c.setbacks()), 1)
		})
	}
}

func TestAComparerLetsNoForgedValueLand(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.mergeTwoPoints(inflater{}, comparingToy{})
		time.Sleep(time.Minute)
		c.equal("values", fmt.Sprint(c.values("raw")), "[1 2]")
	})
}

func TestAnExecutorThatCannotCompareLetsNoForgedValueLand(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.mergeTwoPoints(inflater{}, toy{})
		time.Sleep(time.Minute)
		c.equal("values", fmt.Sprint(c.values("raw")), "[1 2]")
	})
}

func TestWritersThatOwnNoneOfAMergeLetNoForgedValueLand(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.mergeTwoPoints(inflater{}, nil)
		time.Sleep(time.Minute)
		c.equal("values", fmt.Sprint(c.values("raw")), "[1 2]")
		c.equal("the tables that are named as not merged", fmt.Sprint(c.view().Jobs().Unmerged()), "[raw]")
		c.equal("setbacks and open claims", len(c.setbacks())+len(c.view().Jobs().Open()), 0)
	})
}

func (c *cluster) trustCompactors(trusted bool) {
	c.order(&logpb.Order{Table: "raw", Action: &logpb.Order_TrustCompactors{TrustCompactors: trusted}})
}

func TestAMergeThatNoWriterCanCheckLandsOnceItsCompactorsAreTrusted(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.mergeTwoPoints(toy{}, nil)
		time.Sleep(time.Minute)
		c.equal("files", len(c.files("raw")), 2)
		c.trustCompactors(true)
		time.Sleep(time.Minute)
		c.equal("files, once they are trusted", len(c.files("raw")), 1)
		c.equal("the tables that are named as not merged", len(c.view().Jobs().Unmerged()), 0)
	})
}

// stalling calls a function before each rewrite.
type stalling struct {
	toy
	before func()
}

func (x stalling) Rewrite(ctx context.Context, objects model.Objects, inputs []model.File) (model.Output, error) {
	x.before()
	return x.toy.Rewrite(ctx, objects, inputs)
}

func TestAMergeWhoseTrustEndsAfterItsClaimDoesNotLand(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.trustCompactors(true)
		c.mergeTwoPoints(stalling{before: func() { c.trustCompactors(false) }}, nil)
		time.Sleep(time.Minute)
		c.equal("files", len(c.files("raw")), 2)
	})
}

func TestTrustSparesNoMergeACheckThatAWriterCanMake(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.trustCompactors(true)
		c.mergeTwoPoints(inflater{}, comparingToy{})
		time.Sleep(time.Minute)
		c.equal("values", fmt.Sprint(c.values("raw")), "[1 2]")
	})
}

// padder writes the same rows in other bytes.
type padder struct{ toy }

func (x padder) Rewrite(ctx context.Context, objects model.Objects, inputs []model.File) (model.Output, error) {
	out, err := x.toy.Rewrite(ctx, objects, inputs)
	out.Body = append(out.Body, ' ')
	return out, err
}

func TestAWriterMakesOnlyTheMergesThatItCannotCheck(t *testing.T) {
	for want, compactors := range []model.Executor{toy{}, padder{}} {
		subScenario(t, func(c *cluster) {
			var uploads atomic.Int32
			c.mergeTwoPoints(compactors, toy{}, on("create data", func(_ context.Context, call func() error) error {
				err := call()
				if err == nil {
					uploads.Add(1)
				}
				return err
			}))
			c.awaitMerge()
			time.Sleep(time.Minute)
			c.equal("values", fmt.Sprint(c.values("raw")), "[1 2]")
			c.equal("the writer's uploads", int(uploads.Load()), want)
			c.equal("setbacks and open claims", len(c.setbacks())+len(c.view().Jobs().Open()), 0)
		})
	}
}

func TestAnHonestMergeLandsWhateverHidesItsRows(t *testing.T) {
	hide := func(c *cluster) { c.delete("raw", instant(point(0, "a", 1).Time), "a") }
	for _, writers := range []model.Executor{toy{}, comparingToy{}} {
		for _, during := range []bool{false, true} {
			subScenario(t, func(c *cluster) {
				var compactors toy
				if during {
					compactors.afterRead = func(context.Context, []model.File) error { hide(c); return nil }
				}
				if c.mergeTwoPoints(compactors, writers); !during {
					hide(c)
				}
				time.Sleep(time.Minute)
				c.equal("files", len(c.files("raw")), 1)
				c.equal("values", fmt.Sprint(c.values("raw")), "[2]")
				c.equal("setbacks", len(c.setbacks()), 0)
			})
		}
	}
}

func TestAWriterConfirmsNoLandingThatItCannotCompare(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1))
		file, writer := c.files("raw")[0], c.newNode("writer")
		claim := &logpb.Job{Id: model.NewID().Bytes(), Kind: jobs.Compaction, Node: "compactor", Table: "raw", MinTime: file.Span.Min, MaxTime: file.Span.Max}
		confirmed := func(read uint64) bool {
			end := &logpb.JobEnd{Id: claim.Id, Result: &logpb.JobResult{ReadIndex: read, Rewritten: []*logpb.JobResult_Input{jobs.InputOf(file)}}}
			command, err := state.EncodeJobs(model.NewID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: end}})
			c.check(err)
			return !writer.runner.Unconfirmed(command) || writer.runner.Confirm(c.ctx, writer, command) == nil
		}
		c.equal("before its claim", confirmed(file.Index), false)
		w := newWorker(writer.runner.deps, c.newNode("compactor", forwarding), nil)
		_, err := w.commit(c.ctx, &logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: claim}})
		c.check(err)
		c.equal("with no output", confirmed(file.Index), false)
		deleted := c.delete("raw", model.AllTime(), "a").Index
		c.equal("as of before a delete of all rows", confirmed(deleted-1), false)
		c.equal("as of that delete", confirmed(deleted), true)
		c.equal("as of an index to come", confirmed(deleted+1e6), false)
	})
}

func TestALandingIsSentAgainUntilItsWriterHasAnAnswer(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1))
		c.write("raw", point(1, "a", 2))
		n := c.newNode("compactor", forwarding)
		n.start(func(ctx context.Context) error { return n.runner.Compact(ctx, &slowWriter{node: n}, n.member) })
		c.until("the merge has landed", time.Minute, func() bool { return len(c.files("raw")) == 1 })
	})
}

// slowWriter answers a landing only when it comes for the fourth time.
type slowWriter struct {
	*node
	first atomic.Pointer[[]byte]
	times atomic.Int32
}

func (w *slowWriter) Propose(ctx context.Context, command []byte) (model.Position, error) {
	if _, work := workOf(command); work.GetEnd().GetResult() != nil {
		if w.first.CompareAndSwap(nil, &command); !slices.Equal(*w.first.Load(), command) || w.times.Add(1) < 4 {
			return model.Position{}, errors.Join(errLost, machine.System().Sleep(ctx, 10*time.Second))
		}
	}
	return w.node.Propose(ctx, command)
}
