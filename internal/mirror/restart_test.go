package mirror_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// slowly gives the way to a bucket on which a function says how long each request takes.
func slowly(store bucket.Store, takes func(bucket.Request) time.Duration) bucket.Store {
	return bucket.Methods{Client: slowClient{bucket.ClientOf(store), takes}}
}

type slowClient struct {
	bucket.Client
	takes func(bucket.Request) time.Duration
}

func (c slowClient) Do(ctx context.Context, r bucket.Request) (bucket.Reply, error) {
	half := c.takes(r) / 2
	if !machine.Sleep(ctx, half) {
		return bucket.Reply{}, ctx.Err()
	}
	reply, err := c.Client.Do(ctx, r)
	machine.Sleep(ctx, half)
	return reply, err
}

func always(d time.Duration) func(bucket.Request) time.Duration {
	return func(bucket.Request) time.Duration { return d }
}

// run starts a mirror, and returns what kills it.
func (s *site) run(cfg mirror.Config) (kill func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var mirroring sync.WaitGroup
	mirroring.Go(func() {
		if err := mirror.Run(ctx, cfg); ctx.Err() == nil {
			s.t.Errorf("the mirror has ended: %v", err)
		}
	})
	return func() {
		cancel()
		mirroring.Wait()
	}
}

// mirrored returns the last index of the standby.
func (s *site) mirrored() uint64 {
	standby := archive.Chain{Runtime: machine.System(), Store: s.to, Cluster: "test", Epoch: 1}
	return must(standby.Last(s.t.Context())).Cursor.Last.Index
}

// keepSaving archives a commit ten times a second under a short grace. It returns the index at the end of each second.
func (s *site) keepSaving(seconds int, files func() []model.File) (indexes []uint64) {
	for range seconds {
		for range 10 {
			s.Commit(files(), nil)
			s.Now = s.Now.Add(100 * time.Millisecond)
			tick := state.Tick{Wall: s.Now, Vouched: s.Now}
			tick.Settings.Grace = 2 * time.Second
			s.Apply(statetest.EncodeTick(level.Newest, tick))
			s.check(s.recorder.Flush(s.t.Context(), s.from, s.State.View()))
			time.Sleep(100 * time.Millisecond)
		}
		indexes = append(indexes, s.State.Position().Index)
	}
	return indexes
}

func TestAMirrorThatWasKilledIsSoonInStep(t *testing.T) {
	const down, catchesUp, watched, lag = 10, 6, 5, 2
	for name, file := range map[string]func(*site) model.File{
		"files with objects": func(s *site) model.File {
			file := s.own(len(rows))
			must(s.from.Create(s.t.Context(), file.Key, rows))
			return file
		},
		"another program's files with none": func(s *site) model.File {
			file := s.Traffic(1)[0]
			file.Bytes = 4 << 20
			return file
		},
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, func(s *site) {
				cfg := between(slowly(s.from, always(120*time.Millisecond)), slowly(s.to, always(40*time.Millisecond)))
				s.addStandby(cfg.Standby.Place)
				files := func() []model.File { return []model.File{file(s), file(s), file(s), file(s), file(s)} }
				kill := s.run(cfg)
				time.Sleep(10 * time.Second)
				s.keepSaving(1, files)
				kill()
				s.keepSaving(down, files)
				defer s.run(cfg)()
				indexes := s.keepSaving(catchesUp, files)
				for range watched {
					indexes = append(indexes, s.keepSaving(1, files)...)
					if has, want := s.mirrored(), indexes[len(indexes)-1-lag]; has < want {
						s.t.Errorf("%d s after the start the standby has index %d, and the cluster had %d %d s ago", len(indexes), has, want, lag)
					}
				}
			})
		})
	}
}
