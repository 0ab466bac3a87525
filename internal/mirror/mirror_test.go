package mirror_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

var rows = []byte("rows")

// atSite runs a test on a clock that skips every wait.
func atSite(t *testing.T, test func(*site)) {
	synctest.Test(t, func(t *testing.T) { test(newSite(t).begin()) })
}

func (s *site) refuses(words string) {
	s.t.Helper()
	if _, err := s.copy(); err == nil || !strings.Contains(err.Error(), words) {
		s.t.Fatalf("the copy ends with %v, which should say %q", err, words)
	}
}

func (s *site) keys(store bucket.Store, prefix string) (keys []string) {
	for o, err := range bucket.Objects(s.t.Context(), store, prefix) {
		s.check(err)
		keys = append(keys, o.Key)
	}
	return keys
}

func TestAnObjectOfAnySizeArrivesWhole(t *testing.T) {
	atSite(t, func(s *site) {
		const piece = 4 << 20
		objects := map[string][]byte{}
		for _, size := range []int{1, piece - 1, piece, piece + 1, 3 * piece} {
			object := make([]byte, size)
			must(rand.NewChaCha8([32]byte{}).Read(object))
			objects[s.save(object).Key] = object
		}
		s.mustCopy()
		for key, object := range objects {
			if copied, _, err := s.to.Get(s.t.Context(), key); !bytes.Equal(copied, object) {
				s.t.Errorf("of %d bytes the standby has %d: %v", len(object), len(copied), err)
			}
		}
	})
}

func TestAnObjectThatIsLongerThanItsFileSaysArrivesWhole(t *testing.T) {
	atSite(t, func(s *site) {
		file := s.own(2)
		must(s.from.Create(s.t.Context(), file.Key, rows))
		s.Commit([]model.File{file}, nil)
		s.archive()
		s.mustCopy()
		if copied, _, _ := s.to.Get(s.t.Context(), file.Key); !bytes.Equal(copied, rows) {
			s.t.Errorf("the standby has %q", copied)
		}
	})
}

func TestALateMirrorDoesWithoutWhatHasBeenMergedAndDeleted(t *testing.T) {
	atSite(t, func(s *site) {
		s.mustCopy()
		input := s.save(rows)
		merged := s.save(rows, input)
		s.lose(s.from, input.Key)
		s.mustCopy()
		s.promotes(merged)
	})
}

func TestTheStandbyKeepsTheInputsOfAMergeWhoseOutputIsLost(t *testing.T) {
	atSite(t, func(s *site) {
		input := s.save(rows)
		s.mustCopy()
		merged := s.save(rows, input)
		s.lose(s.from, merged.Key)
		s.refuses("drop-file")
		s.promotes(input)

		must(s.from.Create(s.t.Context(), merged.Key, rows))
		s.mustCopy()
		s.promotes(merged)
	})
}

func TestAnotherProgramsFileNeedsNoObject(t *testing.T) {
	atSite(t, func(s *site) {
		s.Commit(s.Traffic(1), nil)
		s.archive()
		if held, err := s.copy(); err != nil || held.Files != 1 {
			s.t.Errorf("the standby has %d files: %v", held.Files, err)
		}
	})
}

type picky struct{}

func (picky) Companion(model.File) string { return "" }

func (picky) Owns(model.File) bool { return false }

func (picky) Check(_ model.File, content *io.SectionReader) error {
	object := must(io.ReadAll(content))
	if !bytes.Equal(object, rows) {
		return errors.New("those are no rows")
	}
	return nil
}

func TestADamagedObjectIsNotCopied(t *testing.T) {
	atSite(t, func(s *site) {
		damaged, cfg := s.save([]byte("rews")), between(s.from, s.to)
		cfg.Format = picky{}
		if _, err := mirror.Once(s.t.Context(), cfg); err == nil || !strings.Contains(err.Error(), "--damaged") {
			s.t.Errorf("the copy ends with %v", err)
		}
		if len(s.keys(s.to, damaged.Key)) > 0 {
			s.t.Error("the standby has the object")
		}
	})
}

func TestAMirrorWritesAgainWhatTheStandbyHasLost(t *testing.T) {
	for _, prefix := range []string{"test/", "_keelson/checkpoints/packs/", "_keelson/checkpoints/", layout.LogPrefix} {
		t.Run(prefix, func(t *testing.T) {
			atSite(t, func(s *site) {
				first := s.save(rows)
				s.mustCopy()
				s.lose(s.to, s.keys(s.to, prefix)...)
				second := s.save(rows)
				s.mustCopy()
				s.promotes(first, second)
			})
		})
	}
}

func TestAStandbyDoesNotFollowItsBucketBackOrIntoNothing(t *testing.T) {
	for name, isEmptied := range map[string]bool{"an older copy": false, "an emptied bucket": true} {
		t.Run(name, func(t *testing.T) {
			atSite(t, func(s *site) {
				first, older := s.save(rows), s.from.Clone()
				second := s.save(rows)
				s.mustCopy()
				s.from = older
				if isEmptied {
					s.lose(s.from, s.keys(s.from, "")...)
				}
				_, _ = s.copy() // It may fail, or find nothing to do.
				s.promotes(first, second)
			})
		})
	}
}

func TestAMirrorRefusesAPrefixWithOtherObjects(t *testing.T) {
	atSite(t, func(s *site) {
		must(s.to.Create(s.t.Context(), "notes.txt", rows))
		s.refuses("empty prefix")
		if keys := s.keys(s.to, ""); len(keys) != 1 {
			s.t.Errorf("it has left %q", keys)
		}
	})
}

func TestTwoMirrorsMakeOneCopy(t *testing.T) {
	atSite(t, func(s *site) {
		var files []model.File
		for range 10 {
			files = append(files, s.save(rows))
			var copies sync.WaitGroup
			for range 2 {
				copies.Go(func() {
					if _, err := s.copy(); err != nil {
						s.t.Error(err)
					}
				})
			}
			copies.Wait()
			s.promotes(files...)
		}
	})
}

// mortal ends its user just after some write.
type mortal struct {
	bucket.Store
	writesLeft atomic.Int64
	end        func()
}

func (m *mortal) wrote(etag string, err error) (string, error) {
	if m.writesLeft.Add(-1) == 0 {
		m.end()
	}
	return etag, err
}

func (m *mortal) Create(ctx context.Context, key string, body []byte) (string, error) {
	return m.wrote(m.Store.Create(ctx, key, body))
}

func (m *mortal) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	return m.wrote(m.Store.Swap(ctx, key, body, etag))
}

func TestAFirstCopyGoesOnFromAnyWrite(t *testing.T) {
	for writes, wasEnded := int64(1), true; wasEnded; writes++ {
		atSite(t, func(s *site) {
			files := []model.File{s.save(rows), s.save(rows), s.save(rows)}
			ctx, cancel := context.WithCancel(s.t.Context())
			defer cancel()
			standby := &mortal{Store: s.to, end: cancel}
			standby.writesLeft.Store(writes)
			_, _ = mirror.Once(ctx, between(s.from, standby)) // What it has left matters.
			wasEnded = ctx.Err() != nil
			s.mustCopy()
			s.promotes(files...)
		})
	}
}

// severable is a bucket that can be lost with its region.
type severable struct {
	bucket.Store
	isLost atomic.Bool
}

func (b *severable) Get(ctx context.Context, key string) ([]byte, string, error) {
	if b.isLost.Load() {
		return nil, "", errors.New("connection refused")
	}
	return b.Store.Get(ctx, key)
}

func TestAMirrorThatHasLostTheClustersBucketEndsAtThePromotion(t *testing.T) {
	atSite(t, func(s *site) {
		primary := &severable{Store: s.from}
		cfg := between(primary, s.to)
		s.addStandby(cfg.Standby.Place)
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
		defer cancel()
		ended := make(chan error, 1)
		go func() { ended <- mirror.Run(ctx, cfg) }()
		time.Sleep(time.Second)
		primary.isLost.Store(true)
		time.Sleep(10 * time.Second)

		must(must(mirror.Prepare(ctx, cfg)).Apply(ctx, true, restore.Options{}))
		if err := <-ended; !errors.Is(err, mirror.ErrPromoted) {
			s.t.Errorf("the mirror ends with %v", err)
		}
	})
}

func TestMendPutsBackWhatTheStandbyHas(t *testing.T) {
	atSite(t, func(s *site) {
		copied := s.save(rows)
		s.mustCopy()
		late := s.save(rows)
		s.lose(s.from, copied.Key, late.Key)
		mended, err := mirror.Mend(s.t.Context(), between(s.from, s.to), "test", []model.File{copied, late})
		if err != nil || len(mended) != 1 || len(s.keys(s.from, copied.Key)) != 1 {
			s.t.Errorf("it has mended %q: %v", mended, err)
		}
	})
}
