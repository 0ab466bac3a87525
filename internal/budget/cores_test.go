package budget

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// load keeps kinds of work busy in fake time, and counts the processor time as the kernel would.
type load struct {
	*Budget
	tasks sync.WaitGroup
	cpu   atomic.Int64
}

// run starts tasks that each compute in turns of a length, until ctx ends.
func (l *load) run(ctx context.Context, work model.Work, tasks int, turn time.Duration) {
	for range tasks {
		l.tasks.Go(func() {
			for ctx.Err() == nil {
				release, err := l.Cores(work).Acquire(ctx)
				if err != nil {
					return
				}
				for range turn / time.Millisecond {
					time.Sleep(time.Millisecond)
					l.cpu.Add(int64(time.Millisecond))
				}
				release()
			}
		})
	}
}

func TestEachKindOfWorkKeepsItsShareOfTheCores(t *testing.T) {
	for _, cores := range []int{2, 16} {
		synctest.Test(t, func(t *testing.T) {
			const length = 4 * time.Second
			l := &load{Budget: New(Config{Cores: cores})}
			ctx, cancel := context.WithTimeout(t.Context(), length)
			defer cancel()
			l.run(ctx, model.IngestWork, 500, 5*time.Millisecond)
			l.run(ctx, model.QueryWork, 200, 20*time.Millisecond)
			l.run(ctx, model.RollupWork, 2*cores, time.Millisecond)
			l.run(ctx, model.RewriteWork, cores, 50*time.Millisecond)
			l.tasks.Wait()
			all := length * time.Duration(cores)
			for _, work := range []model.Work{model.IngestWork, model.QueryWork, model.RollupWork, model.RewriteWork} {
				if got, due := l.cores.queueOf(work).used, all*time.Duration(weights[work])/12; got < due*8/10 {
					t.Errorf("of %d cores, %s had %v and not %v", cores, work, got, due)
				}
			}
			if used := time.Duration(l.cpu.Load()); used > all*102/100 || used < all*98/100 || l.cores.busy != 0 {
				t.Errorf("%d cores did %v of work in %v, and %d are still busy", cores, used, length, l.cores.busy)
			}
		})
	}
}

func TestLongRewritesLeaveACoreToIngest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &load{Budget: New(Config{Cores: 2})}
		ctx, cancel := context.WithCancel(t.Context())
		l.run(ctx, model.RewriteWork, 4, 3*time.Second)
		synctest.Wait()
		began := time.Now()
		if _, err := l.Cores(model.IngestWork).Acquire(ctx); err != nil || time.Since(began) > 0 {
			t.Errorf("it waited %v: %v", time.Since(began), err)
		}
		cancel()
		l.tasks.Wait()
	})
}

func TestTheProcessNeverUsesUpItsQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores = 4
		l := &load{}
		l.Budget = New(Config{Cores: cores, Quota: cores, CPUTime: func() time.Duration { return time.Duration(l.cpu.Load()) }})
		ctx, cancel := context.WithCancel(t.Context())
		l.run(ctx, model.IngestWork, 100, 3*time.Millisecond)
		for range 20 {
			before := l.cpu.Load()
			for range quotaPeriod / time.Millisecond { // TLS and the collector take one more core, and ask nobody.
				time.Sleep(time.Millisecond)
				l.cpu.Add(int64(time.Millisecond))
			}
			if used := time.Duration(l.cpu.Load() - before); used >= cores*quotaPeriod || used < cores*quotaPeriod*3/4 {
				t.Errorf("it used %v in a period", used)
			}
		}
		cancel()
		l.tasks.Wait()
	})
}

func TestALastingShortageIsNamedAndABurstIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &load{Budget: New(Config{Heap: 1 << 30})}
		go l.Follow(t.Context(), func() int { return 0 })
		overload := func(length time.Duration) []string {
			ctx, cancel := context.WithTimeout(t.Context(), length)
			defer cancel()
			l.run(ctx, model.QueryWork, 100, 20*time.Millisecond)
			for ; ctx.Err() == nil; time.Sleep(lookEvery) {
				l.Memory(model.IngestMemory).Empty().Grow(1 << 40)
			}
			l.tasks.Wait()
			return l.Shortages()
		}
		if got := overload(2 * time.Second); len(got) > 0 {
			t.Errorf("after a burst: %v", got)
		}
		if got := overload(6 * time.Second); !slices.Equal(got, []string{"cores for queries", "memory for ingest"}) {
			t.Errorf("in an overload: %v", got)
		}
		if time.Sleep(14 * time.Second); len(l.Shortages()) > 0 {
			t.Errorf("after it: %v", l.Shortages())
		}
	})
}

func TestLongTasksDoNotShutWritesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &load{Budget: New(Config{Cores: 4})}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		l.run(ctx, model.RollupWork, 8, 2*time.Second)
		synctest.Wait()
		began := time.Now()
		release, err := l.Cores(model.IngestWork).Acquire(ctx)
		if err != nil || time.Since(began) > 2*shutOutPatience {
			t.Fatalf("a write waited %v: %v", time.Since(began), err)
		}
		if _, err := l.Cores(model.FlushWork).Acquire(ctx); err == nil {
			t.Error("a second task ran beyond the cores")
		}
		release()
		l.tasks.Wait()
	})
}

func TestAStandbyGivesWayToIngestUntilItLeads(t *testing.T) {
	for leads, due := range map[bool]time.Duration{false: 80, true: 33} {
		synctest.Test(t, func(t *testing.T) {
			l := &load{Budget: New(Config{Cores: 2})}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			l.run(ctx, model.IngestWork, 8, time.Millisecond)
			l.run(Folding(ctx, func() bool { return leads }), model.RollupWork, 8, time.Millisecond)
			l.tasks.Wait()
			if percent := 100 * l.cores.queueOf(model.IngestWork).used / (2 * time.Second); (percent - due).Abs() > 3 {
				t.Errorf("leading: %v; ingest had %d%% of the cores", leads, percent)
			}
		})
	}
}

func TestWritesCrowdTheCoresOnlyWhileTheyHoldAQuarter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(Config{Cores: 2})
		for _, step := range []struct {
			work model.Work
			// One core is held for so long in each 100 ms.
			held   time.Duration
			crowds bool
		}{
			{model.IngestWork, 30 * time.Millisecond, false},
			{model.FlushWork, 70 * time.Millisecond, true},
			{model.RollupWork, 100 * time.Millisecond, false},
		} {
			for range 30 {
				release, _ := b.Cores(step.work).Acquire(t.Context())
				time.Sleep(step.held)
				release()
				time.Sleep(100*time.Millisecond - step.held)
			}
			if b.WritesCrowd() != step.crowds {
				t.Errorf("after %+v, that they crowd is %v", step, !step.crowds)
			}
		}
	})
}
