package maintenance

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

func (c *cluster) awaitMerge() {
	c.t.Helper()
	c.until("one file", 2*jobs.Lease, func() bool { return len(c.files("raw")) == 1 })
}

func TestCompactionChangesNoAnswerAndNoWindow(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		c.write("raw", point(-10*time.Minute, "a", 4))
		c.add(foreign("other", 0, 1))
		c.add(foreign("other", 0, 1))
		c.elect()
		c.await("sums", 6)
		for i := range 3 {
			c.compactor(fmt.Sprint("compactor-", i))
		}
		c.awaitMerge()
		time.Sleep(time.Minute)
		c.equal("values", c.values("raw"), []int{4, 2})
		c.equal("rollup runs", len(c.runs(jobs.Rollup)), 1)
		c.equal("foreign files", len(c.files("other")), 2)
	})
}

// leaky is an executor that loses the last input of a merge, and does not notice.
type leaky struct{ model.Streamer }

func (l leaky) StreamRewrite(ctx context.Context, objects model.Objects, task model.RewriteTask, sink model.Sink) (model.Rewritten, error) {
	task.Inputs = task.Inputs[:len(task.Inputs)-1]
	_, err := l.Streamer.StreamRewrite(ctx, objects, task, sink)
	return model.Rewritten{}, err
}

func TestAMergeThatLosesRowsDoesNotLand(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1))
		c.write("raw", point(1, "a", 2))
		c.compactor("compactor", using(leaky{model.StreamerOf(toy{})}))
		time.Sleep(time.Minute)
		c.equal("values", c.values("raw"), []int{1, 2})
		named := slices.ContainsFunc(c.setbacks(), func(s *logpb.Setback) bool { return strings.Contains(s.Failure, "do not add up") })
		c.equal("the failure is named", named, true)
	})
}

func TestDeletedRowsDoNotReturnWithAPausedCompaction(t *testing.T) {
	for _, rewritten := range []bool{false, true} {
		t.Run(fmt.Sprint("the leader rewrites first: ", rewritten), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.write("raw", point(0, "a", 1), point(0, "b", 2))
				c.write("raw", point(1, "a", 4), point(1, "b", 8))
				freezer := c.newFreezer()
				c.compactor("compactor", freezer.before("create"))
				freezer.await()
				c.delete("raw", model.AllTime(), "a")
				c.write("raw", point(2, "a", 16))
				if rewritten {
					c.elect()
					c.awaitDeletes()
				}
				freezer.thaw()
				c.awaitMerge()
				c.equal("values", c.values("raw"), []int{2, 8, 16})
			})
		})
	}
}

func TestAPausedCompactionDoesNotUncoverExpiredRows(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.write("raw", point(-2*time.Hour-1, "a", 1), point(-2*time.Hour, "a", 2), point(0, "a", 4))
		c.write("raw", point(-2*time.Hour-1, "b", 8), point(0, "b", 16))
		c.write("raw", point(-2*time.Hour, "a", 32)) // of the next hour, so not in the merge
		freezer := c.newFreezer()
		c.compactor("compactor", freezer.before("create"))
		freezer.await()
		c.retain("raw", time.Hour)
		c.elect()
		c.await("raw", 4, 16)
		freezer.thaw()
		c.awaitMerge()
		c.equal("values", c.values("raw"), []int{4, 16})
	})
}

// At level 3 the merge may land after the expiry, which then stays pending on its output.
func TestAPausedCompactionDoesNotUncoverRowsThatExpiredMeanwhile(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", point(-2*time.Hour-1, "a", 1), point(-2*time.Hour, "a", 2), point(0, "a", 4))
		c.write("raw", point(-2*time.Hour-1, "b", 8), point(0, "b", 16))
		c.write("raw", point(-2*time.Hour, "a", 32)) // of the next hour, so not in the merge
		freezer := c.newFreezer()
		compactor := c.compactor("compactor", freezer.before("create"))
		freezer.await()
		c.retain("raw", time.Hour)
		// This leader cannot rewrite, so the merge's inputs stay live.
		leader := c.elect(using(nil))
		c.await("raw", 4, 16)
		freezer.thaw()
		c.awaitMerge()
		c.equal("landings", compactor.answers("propose land output"), []error{nil})
		c.equal("values", c.values("raw"), []int{4, 16})
		c.equal("rows that the output still holds", c.files("raw")[0].Rows, 5)
		leader.stop()
		c.elect()
		time.Sleep(time.Minute)
		c.equal("values under a leader that can rewrite", c.values("raw"), []int{4, 16})
	})
}

func TestAnotherCompactorTakesOverAfterTheLease(t *testing.T) {
	for name, test := range map[string]struct {
		freeze func(*freezer, string) option
		at     string
		// late is the call that follows the thaw, and answer is what it must be told.
		late, answer string
	}{
		"before its upload": {(*freezer).before, "create", "create", bucket.ErrPrecondition.Error()},
		"after its upload":  {(*freezer).after, "create", "propose land output", "the job is not open"},
		// The lease outlasts this test's horizon, so a command that was already made has expired.
		"while it lands": {(*freezer).before, "propose land output", "propose land output", model.ErrOutcomeExpired.Error()},
	} {
		t.Run("frozen "+name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				inputs := []model.File{c.write("raw", point(0, "a", 1)), c.write("raw", point(1, "a", 2))}
				freezer := c.newFreezer()
				first := c.compactor("first", test.freeze(freezer, test.at))
				freezer.await()
				reserved := c.view().Jobs().Open()[0].Outputs[0]
				c.elect(on("delete", once(failWith(bucket.ErrThrottled))))
				c.compactor("second")
				time.Sleep(jobs.Lease - time.Second)
				c.equal("files while the claim holds, through a change of leader", len(c.files("raw")), 2)
				c.awaitMerge()
				merged := c.files("raw")

				freezer.thaw()
				time.Sleep(3 * settings.Horizon)
				c.equal("files", c.files("raw"), merged)
				c.equal("values", c.values("raw"), []int{1, 2})
				late := first.answers(test.late)
				if len(late) == 0 || slices.ContainsFunc(late, func(err error) bool { return !strings.Contains(fmt.Sprint(err), test.answer) }) {
					t.Errorf("the late call got %v, want %q", late, test.answer)
				}
				c.equal("the inputs' sizes", []int{c.size(inputs[0].Key), c.size(inputs[1].Key)}, []int{-1, -1})
				c.equal("the abandoned output is left", c.size(reserved) > 0, false)
			})
		})
	}
}

func TestARestartedCompactorGivesUpItsClaims(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", point(0, "a", 1))
		c.write("raw", point(1, "a", 2))
		freezer := c.newFreezer()
		c.compactor("compactor", freezer.before("create"))
		freezer.await()
		c.compactor("compactor")
		c.until("the merge", 5*time.Second, func() bool { return len(c.files("raw")) == 1 })
	})
}

func TestACompactorLeavesTheClaimOfALiveNamesake(t *testing.T) {
	// A maker with no id leaves only its name, as all do below level 4.
	for _, maker := range []uint64{71, 0} {
		t.Run(fmt.Sprint(maker), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				enrol := func(change *logpb.Enrol) {
					_, err := c.apply(state.EncodeRoster(&logpb.RosterCommand{Change: &logpb.RosterCommand_Enrol{Enrol: change}}), nil)
					c.check(err)
				}
				as := func(member uint64) option { return func(n *node) { n.member = member } }
				enrol(&logpb.Enrol{Add: []*logpb.Member{roster.Member{ID: 71, Name: "compactor", Role: model.Compactor, Address: "host:1"}.Proto()}})
				c.write("raw", point(0, "a", 1))
				c.write("raw", point(1, "a", 2))
				freezer := c.newFreezer()
				c.compactor("compactor", as(maker), freezer.before("create"))
				freezer.await()
				c.compactor("compactor", as(72))
				time.Sleep(5 * time.Second)
				c.equal("files", len(c.files("raw")), 2)
				enrol(&logpb.Enrol{Remove: []uint64{71}})
				c.until("the merge", 5*time.Second, func() bool { return len(c.files("raw")) == 1 })
			})
		})
	}
}

func TestACompactorGivesUpAClaimThatGotNoAnswer(t *testing.T) {
	for name, fault := range map[string]option{
		"its opening": on("propose", once(func(_ context.Context, call func() error) error { return cmp.Or(call(), context.DeadlineExceeded) })),
		"its end":     on("propose land output", once(failWith(context.DeadlineExceeded))),
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.write("raw", point(0, "a", 1))
				c.write("raw", point(1, "a", 2))
				c.elect()
				c.compactor("compactor", fault)
				c.until("the merge", 5*time.Second, func() bool { return len(c.files("raw")) == 1 })
				c.equal("values", c.values("raw"), []int{1, 2})
			})
		})
	}
}

func TestADeadClaimHoldsUpOnlyItsOwnSpan(t *testing.T) {
	for name, times := range map[string][]int{"one side": {20, 21, 22}, "both sides": {0, 20, 21, 22}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.write("raw", point(10, "a", 1))
				c.write("raw", point(11, "a", 2))
				freezer := c.newFreezer()
				c.compactor("first", freezer.after("create"))
				freezer.await()
				c.elect()
				for _, at := range times {
					c.write("raw", point(time.Duration(at), "a", 3))
				}
				c.compactor("second")
				time.Sleep(time.Minute)
				if got := len(c.files("raw")); got == 2+len(times) {
					t.Errorf("none of %d files was merged", got)
				}
				freezer.thaw()
			})
		})
	}
}

func TestNoMergeCrossesAWindowThatHasYetToLand(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		for _, at := range []time.Duration{10 * time.Minute, 10*time.Minute + 1, 11 * time.Minute, 11*time.Minute + 1} {
			c.write("raw", point(at, "a", 1))
		}
		compactor := c.compactor("compactor")
		time.Sleep(30 * time.Second)
		c.equal("files while the windows are open", len(c.files("raw")), 2)
		c.equal("the largest backlog", compactor.backlog.Load(), int64(4))
		c.until("one file", 15*time.Minute, func() bool { return len(c.files("raw")) == 1 })
	})
}
