package mirror_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Whatever the standby lacks when the writers meet the stopper must be copied while no write is saved.
func TestAPromotionCopiesWhileTheWritersRunToItsStopper(t *testing.T) {
	const saveEvery, lacksAtMost = 100 * time.Millisecond, 10
	atSite(t, func(s *site) {
		cfg := between(slowly(s.from, always(250*time.Millisecond)), s.to)
		s.addStandby(cfg.Standby.Place)
		kill := s.run(cfg)
		time.Sleep(20 * time.Second)
		kill()

		var promoting sync.WaitGroup
		defer promoting.Wait()
		promoting.Go(func() {
			outcome, err := must(mirror.Prepare(s.t.Context(), cfg)).Apply(s.t.Context(), false, restore.Options{})
			if err != nil || !outcome.Lossless {
				s.t.Errorf("the promotion ends with %+v: %v", outcome, err)
			}
		})
		saved := 0
		for ; ; saved++ {
			file := s.own(len(rows))
			must(s.from.Create(s.t.Context(), file.Key, rows))
			s.Commit([]model.File{file}, nil)
			if s.recorder.Flush(s.t.Context(), bucket.Methods{Client: unlisting{bucket.ClientOf(s.from)}}, s.State.View()) != nil {
				break
			}
			time.Sleep(saveEvery)
		}
		if copied := len(s.keys(s.to, "test/wind/")); saved-copied > lacksAtMost {
			s.t.Errorf("when writes stop, the standby has %d of %d objects", copied, saved)
		}
	})
}

// unlisting lists nothing. So a recorder finds the end of the chain key by key, and meets a stopper no sooner than a writer does.
type unlisting struct{ bucket.Client }

func (c unlisting) Do(ctx context.Context, r bucket.Request) (bucket.Reply, error) {
	if r.Op == bucket.List {
		return bucket.Reply{}, nil
	}
	return c.Client.Do(ctx, r)
}
