package mirror_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

// narrow is a link whose uploads of data share so many bytes a second evenly. The store keeps nothing of one that is broken off.
type narrow struct {
	bucket.Client
	rate              int64
	underWay, carried atomic.Int64
}

func (n *narrow) Do(ctx context.Context, r bucket.Request) (bucket.Reply, error) {
	const step = 50 * time.Millisecond
	if !r.Op.Writes() || strings.HasPrefix(r.Key, model.OwnPrefix) {
		return n.Client.Do(ctx, r)
	}
	n.underWay.Add(1)
	defer n.underWay.Add(-1)
	for left := int64(len(r.Body)); left > 0; {
		if !machine.Sleep(ctx, step) {
			return bucket.Reply{}, ctx.Err()
		}
		sent := min(left, n.rate/int64(time.Second/step)/n.underWay.Load())
		left -= sent
		n.carried.Add(sent)
		r.Moved.Add(sent)
	}
	return n.Client.Do(ctx, r)
}

func TestANarrowLinkCarriesEachObjectAboutOnce(t *testing.T) {
	for name, c := range map[string]struct{ objects, bytes, rate int64 }{
		"a few that take longer than a request may": {3, 512 << 10, 32 << 10},
		"many small ones": {400, 16 << 10, 640 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, func(s *site) {
				for range c.objects {
					s.save(make([]byte, c.bytes))
				}
				link := &narrow{Client: bucket.ClientOf(s.to), rate: c.rate}
				standby := transfer.New(machine.System(), bucket.Methods{Client: link}, 4096).As(transfer.Archive).WhileMoving(20 * time.Second)
				_, err := mirror.Once(s.t.Context(), between(s.from, standby))
				if all := c.objects * c.bytes; err != nil || link.carried.Load() > all+all/4 {
					s.t.Errorf("the link has carried %d bytes for %d: %v", link.carried.Load(), all, err)
				}
			})
		})
	}
}

func TestACallWhoseBytesHaveStoppedEnds(t *testing.T) {
	atSite(t, func(s *site) {
		silent := bucket.Methods{Client: &narrow{Client: bucket.ClientOf(s.to)}}
		began := time.Now()
		_, err := transfer.New(machine.System(), silent, 16).As(transfer.Archive).WhileMoving(20*time.Second).Create(s.t.Context(), "key", rows)
		if took := time.Since(began); err == nil || took != 20*time.Second {
			s.t.Errorf("it ends after %v with %v", took, err)
		}
	})
}

func TestAStoreThatIsSlowWhateverItIsSentStillGetsManyCopiesAtOnce(t *testing.T) {
	atSite(t, func(s *site) {
		const objects, takes = 400, 6 * time.Second
		for range objects {
			s.save(rows)
		}
		standby := slowly(s.to, func(r bucket.Request) time.Duration {
			if strings.HasPrefix(r.Key, "test/") {
				return takes
			}
			return 0
		})
		began := time.Now()
		if _, err := mirror.Once(s.t.Context(), between(s.from, standby)); err != nil || time.Since(began) > 12*takes {
			s.t.Errorf("the copy ends after %v with %v", time.Since(began), err)
		}
	})
}

func TestAMirrorHoldsOnlyAPartOfALargeObjectAtOnce(t *testing.T) {
	need.Long(t)
	atSite(t, func(s *site) {
		object := bytes.Repeat([]byte("0123456789a"), 6<<20)
		file := s.save(object)
		small := func(r bucket.Request) error {
			if len(r.Body) > 4<<20 || r.Op == bucket.Get && r.Key == file.Key {
				s.t.Errorf("all of %s is in memory", r.Key)
			}
			return nil
		}
		damaged := slices.Concat(object[:len(object)-1], []byte("?"))
		for _, before := range [][]byte{nil, object, damaged, object[:5]} {
			s.to = bucket.NewMemory(time.Now)
			cfg := between(watching(s.from, small), watching(s.to, func(r bucket.Request) error {
				if r.Op == bucket.Create && r.Key == file.Key && before != nil {
					_, _ = s.to.Create(s.t.Context(), file.Key, before) // It is there if this is the second copy.
				}
				return small(r)
			}))
			cfg.NewSpool = func() (mirror.Spool, error) { return os.CreateTemp(t.TempDir(), "") }
			must(mirror.Once(s.t.Context(), cfg))
			if copied, _, err := s.to.Get(s.t.Context(), file.Key); !bytes.Equal(copied, object) {
				s.t.Errorf("over %d bytes, the copy has %d: %v", len(before), len(copied), err)
			}
		}
	})
}

func TestAMirrorThatWasHeldUpStoresNoObjectThatHasSinceBeenDeleted(t *testing.T) {
	atSite(t, func(s *site) {
		file := s.save(rows)
		cfg := between(s.from, watching(s.to, func(r bucket.Request) error {
			if r.Op == bucket.Create && r.Key == file.Key {
				t.Error("it stores the object")
			}
			return nil
		}))
		cfg.Format = pausing{pause: func() { time.Sleep(time.Hour); s.lose(s.from, file.Key) }}
		_, _ = mirror.Once(s.t.Context(), cfg) // It lacks that file.
	})
}

// pausing stands still between a read and its write.
type pausing struct {
	picky
	pause func()
}

func (p pausing) Check(model.File, *io.SectionReader) error {
	p.pause()
	return nil
}
