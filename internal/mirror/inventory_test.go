package mirror_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

func TestAMoveCopiesAgainWhatTheStandbyHasLost(t *testing.T) {
	atSite(t, func(s *site) {
		file := s.save(rows)
		cfg := s.keep(s.south(), s.north())
		s.lose(s.to, file.Key)
		s.moves(cfg, s.north(), file)
	})
}

func TestAMoveStopsNothingIfNeitherBucketHasALiveObject(t *testing.T) {
	atSite(t, func(s *site) {
		file := s.save(rows)
		cfg := s.keep(s.south(), s.north())
		s.lose(s.to, file.Key)
		s.lose(s.from, file.Key)
		if s.refusesTheRest(cfg, file.Key); !s.confirms() {
			s.t.Error("the old cluster has been stopped")
		}
		cfg.Primary.Store = s.losingTheRace(1, nil, func() {})
		if outcome := must(s.promote(cfg, true)); outcome.Lossless || outcome.Files != 2 {
			s.t.Errorf("with consent it is lossless: %v, and lists %d of the 2 files from before its fence", outcome.Lossless, outcome.Files)
		}
	})
}

// adopt archives the adoption of an object.
func (s *site) adopt(key string) model.File {
	file := s.File("wind", "", model.Span{Min: 1, Max: 2})
	etag := strings.Trim(must(s.from.Create(s.t.Context(), key, rows)), `"`)
	file.Key, file.Bytes = model.Alias{Object: key, ID: file.ID, ETag: etag, Rank: s.State.Position().Index}.Key(), uint64(len(rows))
	s.check(s.Apply(s.Encode(model.Change{Add: []model.File{file}, AsOf: s.State.Position().Index})).Err())
	s.archive()
	return file
}

func TestTheStandbyWaitsForAnAdoptedOriginalThatIsAway(t *testing.T) {
	atSite(t, func(s *site) {
		file := s.adopt("old/wind.parquet")
		s.lose(s.from, "old/wind.parquet")
		s.refuses("lacks the object of a live file")
		must(s.from.Create(s.t.Context(), "old/wind.parquet", rows))
		if s.mustCopy(); !has(s.to, file) {
			s.t.Error("the standby lacks it")
		}
	})
}

func TestNoBuildThatCannotFindACarriedOriginalIsLetOntoAPromotedCopy(t *testing.T) {
	for want, save := range map[level.Level]func(*site){level.Six: func(s *site) { s.save(rows) }, level.Seven: func(s *site) { s.adopt("old/wind.parquet") }} {
		synctest.Test(t, func(t *testing.T) {
			s := newSiteAt(t, level.Six).begin()
			save(s)
			s.mustCopy()
			must(s.promote(s.south().to(s.north()), false))
			if claim := must(discovery.ReadClaim(t.Context(), s.to)); claim.Level != want {
				t.Errorf("the claim has level %d, and not %d", claim.Level, want)
			}
		})
	}
}

// owner is a database that owns every file.
type owner struct{ picky }

func (owner) Owns(model.File) bool { return true }

func TestAFileOfTheDatabaseIsNeverForgivenItsObject(t *testing.T) {
	atSite(t, func(s *site) {
		file, cfg := s.File("wind", "old", model.Span{Min: 1, Max: 2}), between(s.from, s.to)
		file.Bytes, cfg.Format = uint64(len(rows)), owner{}
		s.Commit([]model.File{file}, nil)
		s.archive()
		if _, err := mirror.Once(s.t.Context(), cfg); err == nil || !strings.Contains(err.Error(), file.Key) {
			s.t.Errorf("the copy ends with %v", err)
		}
	})
}

func TestAnotherProgramsObjectIsCopiedOnceItIsThereWhateverItsSize(t *testing.T) {
	atSite(t, func(s *site) {
		file := s.Traffic(1)[0]
		s.Commit([]model.File{file}, nil)
		s.archive()
		s.mustCopy()
		must(s.from.Create(s.t.Context(), file.Key, rows))
		if s.mustCopy(); !has(s.to, file) {
			s.t.Error("the second copy lacks it")
		}
	})
}

// hold places a backup's.
func (s *site) hold() {
	view := s.State.View()
	hold := view.Jobs().HoldOf(s.ID(), "nightly", 168*time.Hour, view.Position().Index, jobs.Clock(view.Clock()))
	s.archive()
	s.order(&logpb.Order{Action: &logpb.Order_Hold{Hold: hold}})
}

func TestAStandbyHasAndKeepsTheBackupsOfAHistoryThatARestoreHasEnded(t *testing.T) {
	atSite(t, func(s *site) {
		s.save(rows)
		monday, later, adopted := s.State.Position().Index, s.save(rows), s.adopt("old/wind.parquet")
		s.hold()
		restored := s.restore(s.south(), restore.Request{To: monday})
		restored.order(&logpb.Order{Action: &logpb.Order_HoldSweep{HoldSweep: false}})
		restored.Pass(time.Hour)
		restored.keep(s.south(), s.north())
		if !has(s.to, later) || !has(s.to, adopted) {
			s.t.Fatalf("the standby has the backup's own object: %v, and its original: %v", has(s.to, later), has(s.to, adopted))
		}
		s.lose(s.from, later.Key)
		if s.check(s.mirrorFor(s.south().to(s.north()), 10*time.Second)); restored.report("north").Erased == 0 || !has(s.to, later) || !has(s.to, adopted) {
			s.t.Error("the mirror has not swept, or has swept the backup's object")
		}
	})
}

// An earlier release left no list of the originals that only such a backup needs.
func TestAStandbyHasTheOriginalsOfABackupThatAnEarlierReleaseWentBackPast(t *testing.T) {
	atSite(t, func(s *site) {
		s.save(rows)
		monday, adopted := s.State.Position().Index, s.adopt("old/wind.parquet")
		s.hold()
		restored := s.restore(s.south(), restore.Request{To: monday})
		s.lose(s.from, layout.HeldOriginalsKey(2))
		restored.keep(s.south(), s.north())
		var wrong error
		if !has(s.to, adopted) {
			wrong = errors.New("the standby lacks the original")
		}
		known.Bug(t, wrong, "lacks the original")
	})
}

// erase gives a delete that takes a table's rows.
func (s *site) erase(table string) uint64 {
	rows := &logpb.RowDelete{Id: s.ID().Bytes(), MaxTime: 10}
	s.order(s.AsProposed(&logpb.Order{Table: table, Revocable: true, Action: &logpb.Order_Delete{Delete: rows}}))
	for order := range s.State.View().Jobs().Orders() {
		return order.Index
	}
	return 0
}

func TestAnUndoNeedsNoListing(t *testing.T) {
	atSite(t, func(s *site) {
		var listings atomic.Int64
		cfg := between(s.from, watching(s.to, func(r bucket.Request) error {
			if r.Op == bucket.List && r.Key == "" {
				listings.Add(1)
			}
			return nil
		}))
		s.UndoWindow = time.Hour
		s.archive()
		s.save(rows)
		s.list(s.north())
		mistake := s.erase("wind")
		defer s.run(cfg)()
		time.Sleep(5 * time.Second)
		before := listings.Load()
		s.order(&logpb.Order{Action: &logpb.Order_Revoke{Revoke: &logpb.Undone{Indexes: []uint64{mistake}}}})
		time.Sleep(2 * time.Second)
		if s.State.View().Jobs().LastSwitch() == 0 || s.mirrored() != s.State.Position().Index || listings.Load() != before {
			s.t.Errorf("the standby has index %d of %d, after %d more listings", s.mirrored(), s.State.Position().Index, listings.Load()-before)
		}
	})
}

func TestAReceiptThatTheClusterHasRewrittenIsRewrittenInTheStandby(t *testing.T) {
	atSite(t, func(s *site) {
		key := layout.OrderKey("test", 1, 1)
		etag := must(s.from.Create(s.t.Context(), key, []byte("name")))
		cfg := s.keep(s.south(), s.north())
		must(s.from.Swap(s.t.Context(), key, []byte("hash"), etag))
		s.archive()
		s.check(s.mirrorFor(cfg, 3*time.Second))
		if receipt, _, err := s.to.Get(s.t.Context(), key); string(receipt) != "hash" {
			s.t.Errorf("the standby has %q: %v", receipt, err)
		}
	})
}

// A leap copies receipts before the standby has reached them, and in no order. A delete's may be there without that of its undo.
func TestAPromotionObeysNoReceiptFromBeyondItsState(t *testing.T) {
	atSite(t, func(s *site) {
		s.save(rows)
		s.mustCopy()
		s.erase("wind")
		later := archive.OrdersBetween(s.State.View(), 0, s.State.Position().Index)
		s.check(archive.SaveOrders(s.t.Context(), machine.System(), s.to, "test", later...))
		if deletes := must(s.promote(s.south().to(s.north()), false)).Deletes; len(later) == 0 || len(deletes) > 0 {
			s.t.Errorf("of %d later orders it repeats %+v", len(later), deletes)
		}
	})
}
