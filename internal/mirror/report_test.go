package mirror_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

func TestNoIndexIsReportedThatAPromotionWouldNotReach(t *testing.T) {
	for name, prefix := range map[string]string{"everything": "", "the claim": layout.ClaimKey, "the checkpoint": jobs.CheckpointPrefix} {
		t.Run(name, func(t *testing.T) {
			atSite(t, func(s *site) {
				s.list(s.north())
				ended := make(chan error)
				go func() { ended <- s.mirrorFor(s.south().to(s.north()), 10*time.Second) }()
				some := func() []model.File {
					file := s.own(len(rows))
					must(s.from.Create(s.t.Context(), file.Key, rows))
					return []model.File{file}
				}
				s.keepSaving(3, some)
				if s.report("north").Index == 0 {
					s.t.Error("no index was reported")
				}
				s.lose(s.to, s.keys(s.to, prefix)...)
				s.keepSaving(3, some)
				if report := s.report("north"); report.Index != 0 || report.Note == "" {
					s.t.Errorf("the report is %+v", report)
				}
				if err := <-ended; (err == nil) != (prefix == jobs.CheckpointPrefix) { // It writes only that anew.
					s.t.Errorf("the mirror ends with %v", err)
				}
			})
		})
	}
}

func TestAStandbyThatWasEmptiedWhileItsMirrorWasDownHasNoIndexUntilItIsWhole(t *testing.T) {
	atSite(t, func(s *site) {
		file := s.save(rows)
		cfg := s.keep(s.south(), s.north())
		s.lose(s.to, s.keys(s.to, "")...)
		s.lose(s.from, file.Key)
		s.check(s.mirrorFor(cfg, 5*time.Second))
		if report := s.report("north"); report.Index != 0 || !strings.Contains(report.Note, file.Key) {
			s.t.Errorf("the report is %+v", report)
		}
	})
}

func TestASweepThatFailsReachesTheReport(t *testing.T) {
	atSite(t, func(s *site) {
		cfg := s.keep(s.south(), s.north())
		cfg.Standby.Store = watching(s.to, func(r bucket.Request) error {
			if r.Op == bucket.List && r.Key == "" {
				return bucket.ErrDenied
			}
			return nil
		})
		s.check(s.mirrorFor(cfg, 4*time.Second))
		if report := s.report("north"); report.Index == 0 || !strings.Contains(report.Note, "cannot sweep") {
			s.t.Errorf("the report is %+v", report)
		}
	})
}
