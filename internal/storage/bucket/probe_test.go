package bucket_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// quirky is a sound store but for the calls that a test replaces. A create is a put with no ETag.
type quirky struct {
	*bucket.Memory
	put    func(m *bucket.Memory, key string, body []byte, etag string) (string, error)
	get    func(m *bucket.Memory, key string) ([]byte, string, error)
	part   func(m *bucket.Memory, key string) ([]byte, error)
	list   func(m *bucket.Memory, prefix string) ([]bucket.Object, bool, error)
	delete func() error
}

var background = context.Background()

func (q quirky) Create(ctx context.Context, key string, body []byte) (string, error) {
	return q.Swap(ctx, key, body, "")
}

func (q quirky) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	if q.put != nil {
		return q.put(q.Memory, key, body, etag)
	}
	return bucket.Replace(ctx, q.Memory, key, body, etag)
}

func (q quirky) Get(ctx context.Context, key string) ([]byte, string, error) {
	if q.get != nil {
		return q.get(q.Memory, key)
	}
	return q.Memory.Get(ctx, key)
}

func (q quirky) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if q.part != nil {
		return q.part(q.Memory, key)
	}
	return q.Memory.GetRange(ctx, key, offset, length)
}

func (q quirky) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	if q.list != nil {
		return q.list(q.Memory, prefix)
	}
	return q.Memory.List(ctx, prefix, after)
}

func (q quirky) Delete(ctx context.Context, keys []string) error {
	if q.delete != nil {
		return q.delete()
	}
	return q.Memory.Delete(ctx, keys)
}

func (q quirky) probe() error {
	if q.Memory == nil {
		q.Memory = bucket.NewMemory(time.Now)
	}
	return bucket.Probe(background, machine.System(), q, "n")
}

func etagAt(m *bucket.Memory, key string) string {
	_, etag, _ := m.Get(background, key)
	return etag
}

func overwrite(m *bucket.Memory, key string, body []byte) (string, error) {
	for {
		if etag, err := bucket.Replace(background, m, key, body, etagAt(m, key)); err == nil {
			return etag, nil
		}
	}
}

// ignores returns a store that writes without a look at the condition whenever the test says so.
func ignores(when func(etag, current string) bool) quirky {
	return quirky{put: func(m *bucket.Memory, key string, body []byte, etag string) (string, error) {
		if when(etag, etagAt(m, key)) {
			return overwrite(m, key, body)
		}
		return bucket.Replace(background, m, key, body, etag)
	}}
}

// checksThenWrites is right for one request at a time.
func checksThenWrites(creates bool) quirky {
	return ignores(func(etag, current string) bool {
		time.Sleep(time.Millisecond)
		return etag == current && creates == (etag == "")
	})
}

func TestProbeNamesWhatAStoreGetsWrong(t *testing.T) {
	for reason, store := range map[string]quirky{
		"replaced an existing object": ignores(func(etag, current string) bool { return etag == "" && current != "" }),
		"outdated ETag replaced":      ignores(func(etag, current string) bool { return etag != "" && current != "" }),
		"an object that was absent":   ignores(func(_, current string) bool { return current == "" }),
		"overlapping PUTs with If-No": checksThenWrites(true),
		"overlapping PUTs with If-Ma": checksThenWrites(false),
		"If-None-Match: * was refused": {put: func(*bucket.Memory, string, []byte, string) (string, error) {
			return "", bucket.ErrPrecondition
		}},
		"current ETag was refused": {put: func(m *bucket.Memory, key string, body []byte, etag string) (string, error) {
			return bucket.Replace(background, m, key, body, strings.Trim(etag, `"`))
		}},
		"sends no Date":     {Memory: bucket.NewMemory(func() time.Time { return time.Time{} })},
		"sends no ETag":     {put: func(*bucket.Memory, string, []byte, string) (string, error) { return "", nil }},
		"the PUT before it": {get: func(*bucket.Memory, string) ([]byte, string, error) { return nil, "", bucket.ErrNotFound }},
		"other bytes":       {part: func(m *bucket.Memory, key string) ([]byte, error) { return m.GetRange(background, key, 0, 2) }},
		"left out objects":  {list: func(*bucket.Memory, string) ([]bucket.Object, bool, error) { return nil, false, nil }},
		"did not start": {list: func(m *bucket.Memory, prefix string) ([]bucket.Object, bool, error) {
			return m.List(background, prefix, "")
		}},
		"after it was delet": {delete: func() error { return nil }},
		"does not implement": {delete: func() error { return errors.ErrUnsupported }},
	} {
		synctest.Test(t, func(t *testing.T) {
			store.Memory = cmp.Or(store.Memory, bucket.NewMemory(time.Now))
			for range 2 { // a restart finds what the first probe left
				if err := store.probe(); !errors.Is(err, bucket.ErrUnfit) || !strings.Contains(err.Error(), reason) {
					t.Errorf("got %v, want ErrUnfit with %q", err, reason)
				}
			}
		})
	}
	lacksConditions, _ := scripted(t, refuse(http.StatusNotImplemented, "NotImplemented"))
	wantError(t, bucket.Probe(t.Context(), machine.System(), lacksConditions, "n"), bucket.ErrUnfit)
}

func TestProbePassesStoresThatAreOnlyLimited(t *testing.T) {
	var mu sync.Mutex
	written := map[string]time.Time{}
	for name, store := range map[string]quirky{
		"no right to delete": {delete: func() error { return errors.New("denied") }},
		"no right to list":   {list: func(*bucket.Memory, string) ([]bucket.Object, bool, error) { return nil, false, errors.New("denied") }},
		"one write a second": {put: func(m *bucket.Memory, key string, body []byte, etag string) (string, error) {
			mu.Lock()
			defer mu.Unlock()
			if time.Since(written[key]) < time.Second {
				return "", bucket.ErrThrottled
			}
			etag, err := bucket.Replace(background, m, key, body, etag)
			if err == nil {
				written[key] = time.Now()
			}
			return etag, err
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			if err := store.probe(); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

// A verdict stops a node, so no mix of lost, late and doubled requests may get one from a sound store.
func TestProbeGivesNoVerdictWithoutEvidence(t *testing.T) {
	need.Long(t)
	synctest.Test(t, func(t *testing.T) {
		var late sync.WaitGroup
		defer late.Wait()
		unreliable := quirky{put: func(m *bucket.Memory, key string, body []byte, etag string) (string, error) {
			apply := func() (string, error) { return bucket.Replace(background, m, key, body, etag) }
			time.Sleep(rand.N(10 * time.Millisecond))
			switch rand.N(30) {
			case 0:
				return "", bucket.ErrConflict
			case 1:
				_, _ = apply()
				return apply()
			case 2, 3:
				late.Go(func() { time.Sleep(rand.N(2 * time.Second)); _, _ = apply() })
				return "", []error{bucket.ErrThrottled, errors.New("no reply")}[rand.N(2)]
			}
			return apply()
		}}
		for range 500 {
			if err := unreliable.probe(); errors.Is(err, bucket.ErrUnfit) {
				t.Fatal(err)
			}
		}
	})
	for name, store := range map[string]quirky{
		"always throttled": {put: func(*bucket.Memory, string, []byte, string) (string, error) { return "", bucket.ErrThrottled }},
		"each swap overtaken by a late copy": {put: func(m *bucket.Memory, key string, body []byte, etag string) (string, error) {
			if etag != "" {
				_, _ = bucket.Replace(background, m, key, body, etag)
			}
			return bucket.Replace(background, m, key, body, etag)
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			if err := store.probe(); err == nil || errors.Is(err, bucket.ErrUnfit) {
				t.Errorf("%s: got %v, want an error that is no verdict", name, err)
			}
		})
	}
	for _, reply := range []http.HandlerFunc{
		refuse(409, "ConditionalRequestConflict"), refuse(403, "AccessDenied"), refuse(404, "NoSuchBucket"),
		func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		store, requests := scripted(t, reply)
		if err := bucket.Probe(t.Context(), machine.System(), store, "n"); err == nil || errors.Is(err, bucket.ErrUnfit) || requests.Load() != 1 {
			t.Errorf("got %v after %d requests, want an error that is no verdict after one", err, requests.Load())
		}
	}
}

func TestProbePassesAStoreThatDeniesDeletesAndSaysSo(t *testing.T) {
	for _, answer := range []error{bucket.ErrDenied, &bucket.UndeletedError{Err: bucket.ErrDenied}, bucket.ErrThrottled} {
		var log strings.Builder
		store := quirky{Memory: bucket.NewMemory(time.Now), delete: func() error { return answer }}
		wantError(t, bucket.ProbeAndWarn(t.Context(), machine.System(), store, "n", slog.New(slog.NewTextHandler(&log, nil))), nil)
		if strings.Contains(log.String(), "denies deletes") != errors.Is(answer, bucket.ErrDenied) {
			t.Errorf("after %v the log has %q", answer, log.String())
		}
	}
}

type slowDeletes struct{ bucket.Store }

func (s slowDeletes) Delete(ctx context.Context, keys []string) error {
	if err := machine.System().Sleep(ctx, 900*time.Millisecond); err != nil {
		return err
	}
	return s.Store.Delete(ctx, keys)
}

func TestProbeLeavesNothingOnAStoreThatDeletesJustInItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := bucket.NewMemory(time.Now)
		wantError(t, bucket.Probe(background, machine.System(), slowDeletes{memory}, "n"), nil)
		wantKeys(t, memory, "", "")
	})
}

func TestProbeClearsAwayWhatOthersLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := bucket.NewMemory(time.Now)
		create(t, memory, "_keelson/probe/notes", "not a probe's")
		wantError(t, quirky{Memory: memory, delete: func() error { return errors.New("denied") }}.probe(), nil)
		keys := func() int {
			page, _, _ := memory.List(background, "", "")
			return len(page)
		}
		left := keys()
		wantError(t, quirky{Memory: memory}.probe(), nil)
		recent := keys()
		time.Sleep(2 * time.Hour)
		wantError(t, quirky{Memory: memory}.probe(), nil)
		if got := fmt.Sprint(left > 1, recent == left, keys()); got != "true true 1" {
			t.Errorf("some were left, a recent probe's stay, and in the end there are: %s", got)
		}
	})
}

func TestABatchDeleteCarriesContentMD5AndNoOtherSum(t *testing.T) {
	store, _ := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Content-Md5") == "" || r.Header.Get("X-Amz-Checksum-Crc32") != "" {
			refuse(400, "MissingContentMD5")(w, r)
		}
	})
	wantError(t, store.Delete(t.Context(), []string{"k"}), nil)
}

func TestAStoreThatOnlyRarelyLetsTwoWritesWinIsRefused(t *testing.T) {
	var refusals atomic.Int64
	err := quirky{put: func(m *bucket.Memory, key string, body []byte, etag string) (string, error) {
		stored, err := bucket.Replace(background, m, key, body, etag)
		if !errors.Is(err, bucket.ErrPrecondition) || refusals.Add(1)%10_000 != 0 {
			return stored, err
		}
		_, winner, _ := m.Get(background, key)
		return m.Swap(background, key, body, winner)
	}}.probe()
	var wrong error
	if err == nil {
		wrong = errors.New("it passes the check")
	}
	known.Needs(t, known.TheStoreKeepsItsWord, wrong)
}
