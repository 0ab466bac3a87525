package restore_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/timers"
)

func watching(store bucket.Store, watch restore.Watch) restore.Config {
	return restore.Config{Runtime: machine.System(), Store: store, Watch: watch}
}

// In each case the witness stands still, as it does when a writer cannot write it.
func TestAStillWitnessDoesNotShowThatAClusterHasStopped(t *testing.T) {
	here := bucket.Place{Location: bucket.Location{Bucket: "prod", Prefix: "k/"}}
	applying := func(cluster string) restore.Ask {
		var index atomic.Int64
		return func(context.Context, string) (string, error) { return fmt.Sprint(cluster, "/", index.Add(1)), nil }
	}
	says := func(applied string, err error) restore.Ask {
		return func(context.Context, string) (string, error) { return applied, err }
	}
	silent := says("", errors.New("no route"))
	var asked atomic.Int64
	waking := func(ctx context.Context, address string) (string, error) {
		if asked.Add(1) <= 8 {
			return silent(ctx, address)
		}
		return "test/7", nil
	}
	for name, tc := range map[string]struct {
		place      string
		directory  string
		ask        restore.Ask
		checkpoint bool // the leader swaps the head after 30 s
		want       string
	}{
		"it applies changes":               {place: "s3://prod/k/ at http://other-route", ask: applying("test"), want: "alive true, unheard [], after 6s"},
		"nothing runs there":               {place: "s3://prod/k/", ask: says("", nil), want: "alive false, unheard [], after 45s"},
		"it ran on this machine":           {place: "s3://prod/k/", directory: machine.Locate("."), ask: says("", nil), want: "alive false, unheard [], after 45s"},
		"it ran on another machine":        {place: "s3://prod/k/", directory: "0123456789abcdef-1-2", ask: says("", nil), want: "alive false, unheard [w1], after 45s"},
		"it runs and stands still":         {place: "s3://prod/k/", ask: says("test/7", nil), want: "alive false, unheard [], after 45s"},
		"it wakes after 24 s":              {place: "s3://prod/k/", ask: waking, want: "alive false, unheard [], after 1m9s"},
		"another cluster has its place":    {place: "s3://prod/k/", ask: applying("other"), want: "alive false, unheard [w1], after 45s"},
		"this is a copy":                   {place: "s3://prod/k/original/", ask: applying("test"), want: "alive false, unheard [], after 3s"},
		"it is out of reach":               {place: "s3://prod/k/", ask: silent, want: "alive false, unheard [w1], after 45s"},
		"it is out of reach, and leads":    {place: "s3://prod/k/", ask: silent, checkpoint: true, want: "alive true, unheard [w1], after 33s"},
		"it is not to be asked, and leads": {place: "s3://prod/k/", checkpoint: true, want: "alive true, unheard [w1], after 33s"},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin(t)
			witness := discovery.Witness{Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Writer: 1, Address: "w1", Bucket: tc.place, Directory: tc.directory}
			check(t, discovery.NewKeeper(r.store, witness).Raise(t.Context(), discovery.Progress{}))
			if tc.checkpoint {
				time.AfterFunc(31*time.Second, func() {
					head, etag, _ := layout.ReadHead(t.Context(), r.store)
					head.Attempt++
					must(layout.WriteHead(t.Context(), r.store, head, etag))
				})
			}
			watch, began := restore.NewWatch(here), time.Now()
			watch.Ask = tc.ask
			plan := must(restore.Plan(t.Context(), watching(r.store, watch), from(r.State)))
			if got := fmt.Sprintf("alive %v, unheard %v, after %v", plan.Alive, plan.Unheard, time.Since(began)); got != tc.want {
				t.Errorf("%s: got %s, want %s", name, got, tc.want)
			}
			if err := plan.Apply(t.Context(), restore.Options{}); errors.Is(err, restore.ErrAlive) != plan.Alive || err != nil && !plan.Alive {
				t.Errorf("%s: the restore gives %v", name, err)
			}
		})
	}
}

// The restore sees just what it would if the writer had stopped. See journal/bugs/refused-connection-shortens-a-restore.md.
func TestARestoreWaitsForAHungWriterWhoseLocalProxyRefusesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin(t)
		witness := discovery.Witness{Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Writer: 1, Address: "127.0.0.1:7401", Directory: machine.Locate(".")}
		check(t, discovery.NewKeeper(r.store, witness).Raise(t.Context(), discovery.Progress{}))
		watch, began := restore.NewWatch(bucket.Place{}), time.Now()
		watch.Ask = func(context.Context, string) (string, error) { return "", nil } // as AskOverHTTP has it
		must(restore.Plan(t.Context(), watching(r.store, watch), from(r.State)))
		if took := time.Since(began); took < timers.RestoreWatch {
			t.Errorf("it ends after %v, before the writer doubts its epoch", took)
		}
	})
}

// A writer that starts before the head is replaced finds its epoch standing, and may confirm changes at any time after.
func TestARestoreFailsIfAWriterStartsBeforeTheHeadIsReplaced(t *testing.T) {
	for _, known := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin(t)
			witness := discovery.Witness{Cluster: discovery.Cluster{ID: "test", Epoch: 1}, Writer: 1, Address: "w1"}
			check(t, discovery.NewKeeper(r.store, witness).Raise(t.Context(), discovery.Progress{}))
			var applied atomic.Value
			applied.Store("")
			watch := restore.NewWatch(bucket.Place{})
			watch.Ask = func(context.Context, string) (string, error) { return applied.Load().(string), nil }
			plan := must(restore.Plan(t.Context(), watching(beforeTheHead{r.store, func() {
				if known {
					applied.Store("none")
					return
				}
				witness.Boot, witness.Address = 2, "elsewhere"
				check(t, discovery.NewKeeper(r.store, witness).Raise(t.Context(), discovery.Progress{}))
			}}, watch), from(r.State)))
			if err := plan.Apply(t.Context(), restore.Options{}); !errors.Is(err, restore.ErrAlive) {
				t.Errorf("at a known address (%v), the restore gives %v", known, err)
			}
		})
	}
}

type beforeTheHead struct {
	bucket.Store
	do func()
}

func (b beforeTheHead) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	if key == layout.HeadKey {
		b.do()
	}
	return b.Store.Swap(ctx, key, body, etag)
}

// Neither the witnesses nor the head move, and no writer can be asked.
func TestAnArchiveThatGrowsShowsThatTheClusterLives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin(t)
		r.checkpoint(t)
		time.AfterFunc(40*time.Second, func() { r.Pass(time.Second); r.archive(t) })
		watch := restore.NewWatch(bucket.Place{})
		watch.Ask = nil
		if !must(restore.Plan(t.Context(), watching(r.store, watch), restore.Request{})).Alive {
			t.Error("it is taken for dead")
		}
	})
}

// The writer that is left archives its last entries as the restore begins.
func TestARestoreJustAfterACrashHasWhatWasStillOnItsWayToTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin(t)
		r.checkpoint(t)
		r.save(t, at(1))
		time.AfterFunc(time.Second, func() { r.archive(t) })
		watch := restore.NewWatch(bucket.Place{})
		watch.Ask = nil
		plan := must(restore.Plan(t.Context(), watching(r.store, watch), restore.Request{}))
		r.apply(t, plan, restore.Options{}).shows(t, 1)
	})
}

func TestARequestThatCannotBeMetFailsBeforeTheWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin(t)
		r.checkpoint(t)
		r.Pass(time.Second)
		r.archive(t)
		watch, began, end := restore.NewWatch(bucket.Place{}), time.Now(), r.State.Position().Index
		watch.Ask = nil
		for _, request := range []restore.Request{{To: end + 1}, {To: 1}, {ToTime: began.Add(-time.Hour)}, undoing(end), undoing(end + 1), undoing(1)} {
			if _, err := restore.Plan(t.Context(), watching(r.store, watch), request); err == nil || time.Since(began) > 0 {
				t.Errorf("%+v gives %v after %v", request, err, time.Since(began))
			}
		}
	})
}
