package mirror_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// refusesTheRest demands that a promotion asks for the consent to a loss.
func (s *site) refusesTheRest(cfg mirror.Config, words string) {
	s.t.Helper()
	_, err := s.promote(cfg, false)
	if _, asks := errors.AsType[*mirror.RestError](err); !asks || !strings.Contains(err.Error(), words) {
		s.t.Fatalf("the promotion ends with %v, which should ask for consent and say %q", err, words)
	}
}

func TestAStopperCountsOnlyForTheStandbyThatItNames(t *testing.T) {
	atSite(t, func(s *site) {
		east := newPlace("east")
		toNorth, toEast := s.keep(s.south(), s.north()), s.keep(s.south(), east)
		before := s.save(rows)
		north := s.moves(toNorth, s.north(), before)
		after := north.save(rows)
		s.refusesTheRest(toEast, "has moved to s3://north")
		s.check(s.mirrorFor(toEast, 10*time.Second))
		if note := s.report("east").Note; !strings.Contains(note, "has moved to s3://north") {
			s.t.Errorf("its mirror says %q", note)
		}

		given := place{east.Clone(), "east"}
		if outcome := must(s.promote(s.south().to(given), true)); outcome.Lossless || !s.startOn(given).serves(before) {
			s.t.Errorf("with consent it is lossless: %v, or lacks what the first bucket has", outcome.Lossless)
		}
		s.check(s.mirrorFor(s.north().to(east), 3*time.Second))
		north.moves(s.north().to(east), east, before, after)
	})
}

func TestAPromotionDoesNotTakeARestoresStopperForItsOwn(t *testing.T) {
	atSite(t, func(s *site) {
		cfg := s.keep(s.south(), s.north())
		chain := archive.Chain{Runtime: cfg.Runtime, Store: s.from, Cluster: "test", Epoch: 1}
		s.check(chain.Fence(s.t.Context(), must(chain.Last(s.t.Context())).Cursor))
		s.refusesTheRest(cfg, "a restore has begun")
	})
}

func TestADrillCannotTakeOverAStandbyOrACopy(t *testing.T) {
	atSite(t, func(s *site) {
		cfg, nightly, copied := s.keep(s.south(), s.north()), newPlace("nightly"), newPlace("drill")
		must(mirror.Once(s.t.Context(), s.south().to(nightly)))
		must(mirror.Once(s.t.Context(), s.north().to(copied)))
		must(s.promote(s.north().to(copied), false))
		drill := s.startOn(copied)
		if listed := drill.State.View().Jobs().Standbys(); len(listed) > 0 {
			s.t.Errorf("the drill lists %v", listed)
		} else {
			drill.list(s.north())
		}
		if err := s.mirrorFor(copied.to(s.north()), 3*time.Second); err == nil || !strings.Contains(err.Error(), "is a copy of s3://south") {
			s.t.Errorf("the drill's mirror ends with %v", err)
		}
		if _, err := mirror.Once(s.t.Context(), copied.to(nightly)); err == nil {
			s.t.Error("the drill has been copied over the nightly copy")
		}
		s.moves(cfg, s.north(), s.save(rows))
	})
}

func TestAListedPlaceIsNeverPromotedAsACopy(t *testing.T) {
	for name, prepare := range map[string]func(*site){
		"added again": func(s *site) {
			cfg := s.keep(s.south(), s.north())
			s.unlist(s.north())
			if err := s.mirrorFor(cfg, 3*time.Second); err == nil {
				s.t.Error("the mirror of a removed standby runs on")
			}
			s.list(s.north())
		},
		"copied before it was added": func(s *site) { s.mustCopy(); s.list(s.north()) },
		"copied after it was added":  func(s *site) { s.list(s.north()); s.mustCopy() },
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, func(s *site) {
				prepare(s)
				if s.moves(s.south().to(s.north()), s.north(), s.save(rows)); s.confirms() {
					s.t.Error("the old cluster runs on")
				}
			})
		})
	}
}

func TestARemovedStandbyNeedsConsentAtEveryTryAndFencesNothing(t *testing.T) {
	atSite(t, func(s *site) {
		cfg := s.keep(s.south(), s.north())
		s.unlist(s.north())
		s.save(rows)
		for range 2 {
			s.refusesTheRest(cfg, "has been removed")
		}
		if restore.CheckNoStandby(s.t.Context(), s.to) == nil {
			s.t.Error("a restore would take it")
		}
		if outcome := must(s.promote(cfg, true)); outcome.Lossless || !s.confirms() {
			s.t.Errorf("with consent it is lossless: %v, or has stopped the cluster", outcome.Lossless)
		}
	})
}

func TestAPromotionWritesNothingToAnOldBucketThatIsNotTheClusters(t *testing.T) {
	for words, impostor := range map[string]func(s *site, older *bucket.Memory) *bucket.Memory{
		"leads to a standby": func(s *site, _ *bucket.Memory) *bucket.Memory { return s.to },
		"an older copy":      func(_ *site, older *bucket.Memory) *bucket.Memory { return older },
	} {
		t.Run(words, func(t *testing.T) {
			atSite(t, func(s *site) {
				s.list(s.north())
				older, cfg := s.from.Clone(), s.south().to(s.north())
				files := []model.File{s.save(rows)}
				s.check(s.mirrorFor(cfg, 3*time.Second))
				files = append(files, s.save(rows))
				wrong := cfg
				wrong.Primary.Store = watching(impostor(s, older), func(r bucket.Request) error {
					if r.Op.Writes() {
						s.t.Errorf("it writes %s", r.Key)
					}
					return nil
				})
				s.refusesTheRest(wrong, words)
				s.moves(cfg, s.north(), files...)
			})
		})
	}
}

func TestAPromotionFollowsARestoreWhoseEpochHasMergedTheOldFiles(t *testing.T) {
	atSite(t, func(s *site) {
		cfg := s.keep(s.south(), s.north())
		input := s.save(rows)
		restored := s.restore(s.south(), restore.Request{})
		merged := restored.save(rows, input)
		s.lose(s.from, input.Key)
		restored.moves(cfg, s.north(), merged)
	})
}

func TestARestoreDropsNoStandbyInSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteAt(t, level.Six).begin()
		request := restore.Request{To: s.State.Position().Index}
		s.Apply(state.EncodeRaise(level.Seven))
		s.list(s.north())
		cfg := restore.Config{Runtime: machine.System(), Store: s.from}
		if _, err := restore.Plan(t.Context(), cfg, request); err == nil || !strings.Contains(err.Error(), "standby north") {
			t.Errorf("the restore ends with %v", err)
		}
		request.RemoveStandbys = []string{"north"}
		if caveats := must(restore.Plan(t.Context(), cfg, request)).Caveats; !strings.Contains(strings.Join(caveats, " "), "standby north is removed") {
			t.Errorf("with consent it says %q", caveats)
		}
	})
}

func TestABucketThatHasLostItsWitnessesKeepsItsStandbyAndItsCopyGetsNone(t *testing.T) {
	atSite(t, func(s *site) {
		cfg, copied := s.keep(s.south(), s.north()), place{s.from.Clone(), "copy"}
		restored := map[string]*site{}
		for _, p := range []place{copied, s.south()} {
			in := restore.Config{Runtime: machine.System(), Store: p.Memory, Watch: restore.Watch{Place: p.side().Place}}
			s.check(must(restore.Plan(s.t.Context(), in, restore.Request{})).Apply(s.t.Context(), restore.Options{}))
			restored[p.name] = s.startOn(p)
		}
		if err := s.mirrorFor(copied.to(s.north()), 3*time.Second); err == nil {
			s.t.Error("a mirror follows the copy")
		}
		restored["south"].moves(cfg, s.north(), restored["south"].save(rows))
	})
}
