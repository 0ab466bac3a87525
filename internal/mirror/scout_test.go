package mirror_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// distant takes its time over each object of data, and counts the reads of those.
type distant struct {
	bucket.Store
	takes time.Duration
	reads atomic.Int64
}

func (d *distant) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if !strings.HasPrefix(key, model.OwnPrefix) {
		d.reads.Add(1)
		time.Sleep(d.takes)
	}
	return d.Store.GetRange(ctx, key, offset, length)
}

// In rounds that take turns, a write would wait for the copies of the round before too, and so for up to twice as long.
func TestAWriteWaitsForNoCopyButItsOwn(t *testing.T) {
	const copyTakes, looks, writes = time.Second, 250 * time.Millisecond, 100
	atSite(t, func(s *site) {
		primary := &distant{Store: s.from, takes: copyTakes}
		cfg := between(primary, s.to)
		s.addStandby(cfg.Standby.Place)
		ctx, stop := context.WithCancel(s.t.Context())
		var mirroring, checking sync.WaitGroup
		mirroring.Go(func() { _ = mirror.Run(ctx, cfg) })
		time.Sleep(time.Second)

		standby := archive.Chain{Runtime: machine.System(), Store: s.to, Cluster: "test", Epoch: 1}
		for range writes {
			file := s.save(rows)
			index := s.State.Position().Index
			checking.Go(func() {
				time.Sleep(copyTakes - time.Millisecond)
				if must(standby.Last(ctx)).Cursor.Last.Index >= index {
					s.t.Errorf("the standby has index %d before the object %s", index, file.Key)
				}
				time.Sleep(looks)
				if reached := must(standby.Last(ctx)).Cursor.Last.Index; reached < index {
					s.t.Errorf("the standby has index %d, and not yet %d", reached, index)
				}
			})
			time.Sleep(70 * time.Millisecond)
		}
		checking.Wait()
		stop()
		mirroring.Wait()
		if reads := primary.reads.Load(); reads != writes {
			s.t.Errorf("%d objects took %d reads", writes, reads)
		}
	})
}

// In reads that take turns, each segment would wait for the slowest request of its read, even one for a key that is not there yet.
func TestASegmentWaitsForNoLaterKey(t *testing.T) {
	const usually, slowest, arrives = 100 * time.Millisecond, 3 * time.Second, 350 * time.Millisecond
	atSite(t, func(s *site) {
		var slowKey atomic.Value
		cfg := between(slowly(s.from, func(r bucket.Request) time.Duration {
			if r.Key == slowKey.Load() {
				return slowest
			}
			return usually
		}), s.to)
		s.addStandby(cfg.Standby.Place)
		defer s.run(cfg)()
		time.Sleep(5 * time.Second)
		s.save(rows)
		time.Sleep(time.Second)

		primary := archive.Chain{Runtime: machine.System(), Store: s.from, Cluster: "test", Epoch: 1}
		slowKey.Store(primary.Key(must(primary.Last(s.t.Context())).Cursor.Number + 2))
		time.Sleep(time.Second)
		s.save(rows)
		time.Sleep(arrives)
		if has, want := s.mirrored(), s.State.Position().Index; has != want {
			s.t.Errorf("the standby has index %d, and not yet %d", has, want)
		}
	})
}

func TestAStandbyThatWasRemovedAndAddedAgainIsKept(t *testing.T) {
	atSite(t, func(s *site) {
		cfg := between(slowly(s.from, always(100*time.Millisecond)), s.to)
		s.addStandby(cfg.Standby.Place)
		kill := s.run(cfg)
		time.Sleep(5 * time.Second)
		kill()
		saveMany := func() {
			for range 50 {
				s.save(rows)
			}
		}
		saveMany()
		s.order(&logpb.Order{Action: &logpb.Order_RemoveStandby{RemoveStandby: "north"}})
		saveMany()
		saveMany()
		s.addStandby(cfg.Standby.Place)
		defer s.run(cfg)()
		time.Sleep(5 * time.Second)
		if has, want := s.mirrored(), s.State.Position().Index; has != want {
			s.t.Errorf("the standby has index %d, and not %d", has, want)
		}
	})
}
