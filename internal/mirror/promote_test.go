package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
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
			if err != nil || !outcome.Lossless || !outcome.EveryCommit {
				s.t.Errorf("the promotion ends with %+v: %v", outcome, err)
			}
		})
		saved := 0
		for ; ; saved++ {
			file := s.own(len(rows))
			must(s.from.Create(s.t.Context(), file.Key, rows))
			s.Commit([]model.File{file}, nil)
			s.heedAnnouncement()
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

// heedAnnouncement logs a tick as a leader does.
func (s *site) heedAnnouncement() {
	isAnnounced := must(discovery.IsMoveAnnounced(s.t.Context(), s.from, discovery.Cluster{ID: "test", Epoch: 1}))
	s.Apply(statetest.EncodeTick(s.State.Level(), state.Tick{Wall: s.Now, MoveAnnounced: isAnnounced}))
}

func TestAMoveFencesNoWritersThatRunAndHaveNotTakenUpItsAnnouncement(t *testing.T) {
	atSite(t, func(s *site) {
		cfg := s.keep(s.south(), s.north())
		var promoting sync.WaitGroup
		defer promoting.Wait()
		promoting.Go(func() {
			if outcome, err := s.promote(cfg, false); outcome.Fence != mirror.Unfenced || !strings.Contains(fmt.Sprint(err), "announcement") {
				s.t.Errorf("the promotion ends with the fence at %v: %v", outcome.Fence, err)
			}
		})
		for range 30 {
			time.Sleep(2 * time.Second)
			s.archive()
		}
	})
}

func TestAMoveFencesNoWritersThatSaveWithoutTheirBucket(t *testing.T) {
	atSite(t, func(s *site) {
		cfg := s.keep(s.south(), s.north())
		cfg.Ask = func(context.Context, string) (string, error) { return fmt.Sprint("test/", time.Now().UnixNano()), nil }
		if outcome, err := s.promote(cfg, false); outcome.Fence != mirror.Unfenced || !strings.Contains(fmt.Sprint(err), "announcement") {
			t.Errorf("the promotion ends with the fence at %v: %v", outcome.Fence, err)
		}
	})
}

func TestAMoveFromWritersThatHaveStoppedDoesNotClaimEveryCommit(t *testing.T) {
	atSite(t, func(s *site) {
		if outcome := must(s.promote(s.keep(s.south(), s.north()), false)); !outcome.Lossless || outcome.EveryCommit {
			s.t.Errorf("it is lossless: %v, and claims every commit: %v", outcome.Lossless, outcome.EveryCommit)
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

// losingTheRace is the way to an archive whose writer adds a segment before each of the first few stoppers at its next key.
func (s *site) losingTheRace(times int, answer error, putAhead func()) bucket.Store {
	chain := archive.Chain{Runtime: machine.System(), Store: s.from, Cluster: "test", Epoch: 1}
	next := must(chain.Last(s.t.Context())).Cursor.Number + 1
	return watching(s.from, func(r bucket.Request) error {
		switch {
		case r.Op != bucket.Create || r.Key == layout.MoveKey || times == 0:
		case r.Key == chain.Key(next):
			times, next = times-1, next+1
			s.save(rows)
			return answer
		default:
			putAhead()
		}
		return nil
	})
}

func TestAPromotionThatIsBrokenOffWithItsStopperAheadSaysSoAndRunsAgain(t *testing.T) {
	atSite(t, func(s *site) {
		cfg := s.keep(s.south(), s.north())
		ctx, interrupt := context.WithCancel(s.t.Context())
		defer interrupt()
		far, isAhead := cfg, new(atomic.Bool)
		far.Primary.Store = watching(s.losingTheRace(2, nil, func() { isAhead.Store(true) }), func(bucket.Request) error {
			if isAhead.Load() && len(s.keys(s.from, layout.SegmentPrefix("test", 1))) > 3 {
				interrupt()
			}
			return ctx.Err()
		})
		outcome, err := must(mirror.Prepare(ctx, far)).Apply(ctx, false, restore.Options{})
		if err == nil || outcome.Fence != mirror.Fencing {
			s.t.Fatalf("the promotion ends with the fence at %v: %v", outcome.Fence, err)
		}
		file := s.save(rows)
		time.Sleep(time.Minute)
		elsewhere := place{s.from.Clone(), "south"}
		if !s.restore(elsewhere, restore.Request{}).serves(file) {
			s.t.Error("a restore lacks what was saved before the stopper")
		}
		s.moves(cfg, s.north(), file)
	})
}

func TestAPromotionOutlastsOverlapsAndPassingFailuresAtItsStopper(t *testing.T) {
	for _, answer := range []error{bucket.ErrConflict, errors.New("connection reset")} {
		atSite(t, func(s *site) {
			cfg := s.keep(s.south(), s.north())
			cfg.Primary.Store = s.losingTheRace(3, answer, func() {})
			if moved := s.moves(cfg, s.north()); moved.State.View().Catalog().Len() != 3 {
				s.t.Errorf("after %v the promoted cluster has %d of 3 files", answer, moved.State.View().Catalog().Len())
			}
		})
	}
}

func TestTheLoserOfTwoPromotionsIsToldOnlyThat(t *testing.T) {
	atSite(t, func(s *site) {
		cfg := s.keep(s.south(), s.north())
		other, primary := cfg, &severable{Store: s.from}
		other.Primary.Store = primary
		loser := must(mirror.Prepare(s.t.Context(), other))
		s.moves(cfg, s.north(), s.save(rows))
		primary.isLost.Store(true)
		_, err := loser.Apply(s.t.Context(), false, restore.Options{})
		if _, asks := errors.AsType[*mirror.RestError](err); asks || !errors.Is(err, mirror.ErrPromoted) {
			s.t.Errorf("it ends with %v", err)
		}
	})
}

// Package voter tests what the writers make of it.
func TestAnOldClusterStopsOnceItCanBeReachedAfterAPromotionWithALoss(t *testing.T) {
	for _, mirrorRuns := range []bool{true, false} {
		atSite(t, func(s *site) {
			cfg, primary := s.keep(s.south(), s.north()), &severable{Store: s.from}
			standby := &severable{Store: cfg.Standby.Store}
			cfg.Primary.Store, cfg.Standby.Store = primary, standby
			ended := make(chan error)
			run := func() { ended <- s.mirrorFor(cfg, 2*time.Hour) }
			if mirrorRuns {
				go run()
				time.Sleep(time.Second)
			}
			primary.isLost.Store(true)
			outcome := must(s.promote(cfg, true))
			if !mirrorRuns {
				s.startOn(s.north()).restore(s.north(), restore.Request{})
				go run()
			}
			time.Sleep(time.Minute)
			standby.isLost.Store(true)
			time.Sleep(time.Hour)
			primary.isLost.Store(false)
			time.Sleep(time.Second)
			want := discovery.Successor{Cluster: "test", Location: cfg.Standby.Place.Location.String(), Index: outcome.Source.Index}
			if got := must(discovery.ReadSuccessor(s.t.Context(), s.from)); got != want {
				t.Errorf("the old cluster is told %+v, and not %+v", got, want)
			}
			if <-ended == nil {
				t.Error("the mirror runs on")
			}
		})
	}
}

func TestAStandbyFollowsARestoreThatHasOvertakenItsBrokenOffPromotion(t *testing.T) {
	for _, runsMirror := range []bool{true, false} {
		atSite(t, func(s *site) {
			cfg := s.keep(s.south(), s.north())
			failing, marks := cfg, 0
			failing.Standby.Store = watching(s.to, func(r bucket.Request) error {
				if r.Op.Writes() && r.Key == layout.ClaimKey {
					if marks++; marks > 1 {
						return bucket.ErrDenied
					}
				}
				return nil
			})
			if outcome, err := s.promote(failing, false); err == nil || outcome.Fence != mirror.Fenced {
				s.t.Fatalf("the promotion ends with %v", err)
			}
			restored := s.restore(s.south(), restore.Request{})
			file := restored.save(rows)
			if runsMirror {
				s.check(s.mirrorFor(cfg, 3*time.Second))
			}
			restored.moves(cfg, s.north(), file)
			if report := must(past.Bucket{Store: s.to}.ReadReport(s.t.Context(), 2)); report.Promoted {
				s.t.Error("the restored epoch has the report of the promotion")
			}
		})
	}
}
