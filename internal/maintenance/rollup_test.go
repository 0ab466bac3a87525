package maintenance

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/maintenance/plan"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

func (c *cluster) late(table string, kind jobs.Kind) time.Duration {
	view := c.view()
	if kind == jobs.Rollup {
		for r := range view.Jobs().RollupsOf(table) {
			return view.Jobs().RollupLate(r, time.Now())
		}
	}
	late, _ := view.Jobs().RetentionLate(view.Jobs().Table(table), view, time.Now())
	return late
}

func TestEachWindowLandsOnceItIsDue(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.elect()
		c.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "sums", Window: int64(time.Minute), Delay: int64(10 * time.Second)}}})
		c.write("raw", point(0, "a", 1))
		last := c.write("raw", point(time.Minute-1, "a", 2), point(time.Minute, "a", 4))

		time.Sleep(69 * time.Second)
		c.equal("before the delay has passed", c.values("sums"), []int{})
		time.Sleep(2 * time.Second)
		c.equal("the first window", c.values("sums"), []int{3})
		time.Sleep(5 * time.Minute)
		c.equal("both windows", c.values("sums"), []int{3, 4})
		c.equal("runs", len(c.runs(jobs.Rollup)), 2)
		c.equal("input index", c.runs(jobs.Rollup)[0].InputIndex, last.Index)
		c.equal("lateness", c.late("raw", jobs.Rollup), time.Duration(0))
	})
}

func TestLateFastAndExpiredDataIsCountedOnceOrRefused(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Hour)
		c.write("raw", point(-13*time.Hour, "a", 1))
		c.write("raw", point(-13*time.Hour+50*time.Minute, "a", 2))
		c.write("raw", point(-6*time.Hour, "a", 4))
		c.retain("raw", 12*time.Hour)
		c.elect()
		c.await("sums", 3, 4)
		c.await("raw", 4)

		c.write("raw", point(-6*time.Hour, "late", 8))
		c.await("sums", 3, 12)
		c.equal("files of two windows, one revised", len(c.files("sums")), 2)

		for _, expired := range []time.Duration{-20 * time.Hour, -13*time.Hour + 55*time.Minute} {
			_, err := c.commit([]model.File{c.upload("raw", point(expired, "slow", 16))}, nil)
			c.refused(err, model.Precondition, "already expired")
		}

		c.write("raw", point(0, "fast", 32), point(90*time.Minute, "fast", 64))
		time.Sleep(2*time.Hour + time.Second)
		c.equal("sums", c.values("sums"), []int{3, 12, 32, 64})
		c.equal("raw", c.values("raw"), []int{4, 8, 32, 64})
	})
}

func TestAFrozenWindowKeepsItsRollup(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Hour)
		c.write("raw", point(-3*time.Hour, "a", 1))
		c.write("raw", point(-2*time.Hour-time.Minute, "b", 2))
		c.write("raw", point(-time.Hour, "b", 4))
		c.retain("raw", 90*time.Minute)
		c.elect()
		c.await("raw", 4)
		c.equal("sums", c.values("sums"), []int{3, 4})

		c.retain("raw", 24*time.Hour)
		_, err := c.commit([]model.File{c.upload("raw", point(-3*time.Hour, "a", 16))}, nil)
		c.refused(err, model.Precondition, "sums")
		c.write("raw", point(-10*time.Hour, "a", 8))
		c.await("sums", 8, 3, 4)
	})
}

func TestAWindowThatTheCutoffDividesKeepsItsRowsAndItsSum(t *testing.T) {
	need.Long(t)
	atEachLevel(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Hour)
		c.write("raw", point(-14*time.Hour, "a", 1))
		c.write("raw", point(-13*time.Hour, "a", 2))
		c.write("raw", point(-13*time.Hour+50*time.Minute, "a", 4))
		c.retain("raw", 12*time.Hour+30*time.Minute)
		c.elect()
		c.await("sums", 1, 6)
		c.await("raw", 2, 4)
		c.write("raw", point(-13*time.Hour+55*time.Minute, "late", 8))
		c.await("sums", 1, 14)
		time.Sleep(30 * time.Minute)
		c.await("raw")
		c.equal("sums", c.values("sums"), []int{1, 14})
	})
}

func TestAWindowThatChangesDuringItsRollupIsRevised(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.dueWindow()
		freezer := c.newFreezer()
		c.elect(freezer.before("create data/sums"))
		freezer.await()
		late := c.write("raw", point(-10*time.Minute, "c", 4))
		freezer.thaw()
		c.await("sums", 7)
		runs := c.runs(jobs.Rollup)
		c.equal("runs", len(runs), 2)
		c.equal("input index of the revision", runs[len(runs)-1].InputIndex, late.Index)
	})
}

func TestARollupOfAChangedPolicyDoesNotLand(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.dueWindow()
		freezer := c.newFreezer()
		c.elect(freezer.before("create data/sums"))
		freezer.await()
		c.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
		c.rollUp("raw", "hours", time.Hour)
		freezer.thaw()
		c.await("hours", 3)
		c.equal("the old target", c.values("sums"), []int{})
	})
}

func TestChainedRollupsFollowARevision(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.dueWindow()
		c.rollUp("sums", "hours", time.Hour)
		c.write("raw", point(-20*time.Minute, "a", 4))
		c.elect()
		c.await("hours", 7)
		c.delete("raw", instant(at(-20*time.Minute)), "")
		c.await("sums", 3)
		c.await("hours", 3)
	})
}

func TestARevisionReplacesRowsOfACompactedRollup(t *testing.T) {
	atEachLevel(t, func(c *cluster) {
		c.dueWindow()
		c.write("raw", point(-8*time.Minute, "a", 4))
		c.elect()
		c.compactor("compactor")
		c.await("sums", 3, 4)
		c.until("one rollup file", time.Minute, func() bool { return len(c.files("sums")) == 1 })

		c.delete("raw", instant(at(-10*time.Minute)), "")
		c.await("sums", 4)
		c.until("the old row is rewritten away", time.Minute, func() bool { return len(c.view().Jobs().Table("sums").Deletes) == 0 })
		c.equal("sums", c.values("sums"), []int{4})
		c.equal("runs of deletes", len(c.runs(jobs.Delete)), 1)
	})
}

func TestAFileThatSpansDecadesTakesFewJobs(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Second)
		c.write("raw", row{Time: 0, Turbine: "reset", Value: 1}, point(-time.Minute, "a", 2))
		c.write("raw", point(-time.Hour, "a", 4))
		c.elect()
		c.await("sums", 1, 4, 2)
		if runs := len(c.runs(jobs.Rollup)); runs > 10 {
			t.Errorf("it took %d runs", runs)
		}
	})
}

func TestANewPolicyRollsUpEachWindowThatHasFiles(t *testing.T) {
	scenario(t, func(c *cluster) {
		var want []int64
		for minute := -30_000 * time.Minute; minute < 0; minute += 100 * time.Minute {
			c.write("raw", point(minute+time.Second, "a", 1), point(minute+time.Minute, "a", 1))
			want = append(want, at(minute), at(minute+time.Minute))
		}
		c.elect()
		c.rollUp("raw", "sums", time.Minute)
		c.until("every window", time.Minute, func() bool { return c.view().Jobs().Table("sums").Rollup.InputIndex(spans.Through(at(-1))) == 0 })
		var got, summed []int64
		for _, run := range c.runs(jobs.Rollup) {
			got = append(got, slices.DeleteFunc(slices.Clone(want), func(at int64) bool { return !spans.Of(run).Holds(at) })...)
			c.equal("a run begins at a window with a file", slices.Contains(want, run.MinTime), true)
		}
		for _, row := range c.rows("sums") {
			summed = append(summed, row.Time)
		}
		slices.Sort(got)
		c.equal("rows", summed, want)
		c.equal("runs, since small windows share one", len(c.runs(jobs.Rollup)), 2)
		c.equal("windows", got, want)
	})
}

func TestALeaderThatCannotReadAWindowLeavesItsRollupAndItsFiles(t *testing.T) {
	need.Long(t)
	for name, executor := range map[string]model.Executor{"no executor": nil, "some files": oneRowOnly{}} {
		t.Run(name, func(t *testing.T) {
			atEachLevel(t, func(c *cluster) {
				c.dueWindow()
				first := c.elect()
				c.await("sums", 3)
				first.stop()
				c.write("raw", point(-10*time.Minute, "c", 4))
				c.retain("raw", time.Minute)

				blind := c.elect(using(executor))
				c.staysBehind(blind, "cannot read file data/raw", time.Hour)
				c.equal("sums", c.values("sums"), []int{3})
				c.equal("raw", c.values("raw"), []int{1, 2, 4})
				c.equal("parked", slices.ContainsFunc(c.setbacks(), jobs.Parked), true)

				blind.stop()
				c.elect()
				c.await("sums", 7)
				c.await("raw")
			})
		})
	}
}

// oneRowOnly can read only the files that have one row.
type oneRowOnly struct{ toy }

func (oneRowOnly) Owns(f model.File) bool { return f.Rows == 1 }

func TestManyUnreadableWindowsCostLittleAndHoldUpNoOther(t *testing.T) {
	scenario(t, func(c *cluster) {
		for minute := -2000 * time.Minute; minute < 0; minute += time.Minute {
			if minute == -500*time.Minute {
				c.write("raw", point(minute, "a", 1))
			} else {
				c.add(foreign("raw", minute, minute))
			}
		}
		c.rollUp("raw", "sums", time.Minute)
		leader := c.elect()
		c.await("sums", 1)
		time.Sleep(time.Minute)
		c.equal("runs", len(c.runs(jobs.Rollup)), 1)
		var named time.Duration
		for _, setback := range c.setbacks() {
			named += time.Duration(setback.Job.MaxTime + 1 - setback.Job.MinTime)
		}
		c.equal("windows that are named", named, 1999*time.Minute)
		if proposals := len(leader.answers("propose")); proposals > 20*plan.MaxNamed || len(c.setbacks()) > plan.MaxNamed {
			t.Errorf("the leader made %d proposals, and %d setbacks", proposals, len(c.setbacks()))
		}
	})
}

func TestOnlyAFewScatteredUnreadableWindowsAreNamed(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		for minute := -2000 * time.Minute; minute < 0; minute += 2 * time.Minute {
			c.add(foreign("raw", minute, minute))
		}
		c.write("raw", point(-501*time.Minute, "a", 1))
		leader := c.elect()
		c.await("sums", 1)
		time.Sleep(time.Minute)
		c.equal("runs", len(c.runs(jobs.Rollup)), 1)
		c.equal("windows that are named", len(c.setbacks()), plan.MaxNamed)
		if proposals := len(leader.answers("propose")); proposals > 20*plan.MaxNamed {
			t.Errorf("the leader made %d proposals", proposals)
		}
	})
}

func TestAFailingWindowIsParkedAndBlocksNothingElse(t *testing.T) {
	for name, fail := range map[string]func(context.Context) error{
		"error": func(context.Context) error { return errors.New("bad page") },
		"panic": func(context.Context) error { panic("bad page") },
		"hang":  func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				var repaired atomic.Bool
				c.rollUp("raw", "sums", time.Minute)
				c.rollUp("other", "other-sums", time.Minute)
				bad := c.write("raw", point(-9*time.Hour, "a", 1))
				c.write("raw", point(-8*time.Hour, "a", 2))
				c.write("other", point(-time.Hour, "a", 4))
				c.retain("raw", time.Hour)
				c.elect(using(toy{afterRead: func(ctx context.Context, inputs []model.File) error {
					if inputs[0].ID != bad.ID || repaired.Load() {
						return nil
					}
					return fail(ctx)
				}}))
				c.await("other-sums", 4)
				c.await("sums", 2)
				c.await("raw", 1) // the later window has expired, and the failing one waits
				c.until("it is parked", 6*executeLimit, func() bool { return slices.ContainsFunc(c.setbacks(), jobs.Parked) })
				c.equal("the parked window", c.setbacks()[0].Job.MinTime, at(-9*time.Hour))
				if c.late("raw", jobs.Rollup) < 3*time.Second {
					t.Error("the policy is not late")
				}

				repaired.Store(true)
				c.order(&logpb.Order{Action: &logpb.Order_Retry{Retry: c.setbacks()[0].Id}})
				if took := c.await("sums", 1, 2); took > time.Second {
					t.Errorf("the retry took %s", took)
				}
				c.await("raw")
			})
		})
	}
}

func TestLatenessRisesWithNoLeaderAndWhilePaused(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.rollUp("raw", "sums", time.Minute)
		c.write("raw", point(0, "a", 1))
		c.retain("other", time.Minute)
		c.write("other", point(0, "a", 1))
		c.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Pause{Pause: jobs.Rollup}})
		c.order(&logpb.Order{Table: "other", Action: &logpb.Order_Pause{Pause: jobs.Retention}})
		lateness := func() []time.Duration {
			return []time.Duration{c.late("raw", jobs.Rollup), c.late("other", jobs.Retention)}
		}

		leader := c.elect()
		time.Sleep(2 * time.Minute)
		c.equal("paused", lateness(), []time.Duration{time.Minute, time.Minute})
		leader.stop()
		c.order(&logpb.Order{Table: "raw", Action: &logpb.Order_Resume{Resume: jobs.Rollup}})
		c.order(&logpb.Order{Table: "other", Action: &logpb.Order_Resume{Resume: jobs.Retention}})
		c.locked(func() { c.leaderless = true })
		time.Sleep(time.Minute)
		c.equal("with no leader", lateness(), []time.Duration{2 * time.Minute, 2 * time.Minute})

		c.locked(func() { c.leaderless = false })
		c.elect()
		time.Sleep(time.Second)
		c.equal("with a leader", lateness(), []time.Duration{0, 0})
	})
}

func TestAParkedRollupIsTriedAtOnceWhenItLosesAnInput(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.write("raw", point(-time.Hour, "a", 1))
		unreadable := c.add(foreign("raw", -time.Hour, -time.Hour))
		c.rollUp("raw", "sums", time.Minute)
		c.elect()
		time.Sleep(10 * time.Minute)
		c.equal("parked", jobs.Parked(c.setbacks()[0]), true)
		_, err := c.commit(nil, []model.File{unreadable})
		c.check(err)
		if took := c.await("sums", 1); took > 10*time.Millisecond {
			t.Errorf("it landed after %v", took)
		}
	})
}
