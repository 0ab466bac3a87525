package bucket_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
)

// conformance is everything that Keelson assumes of a store. Each check gets an empty one.
var conformance = map[string]func(*testing.T, bucket.Store){
	"CreateOnce":                 createOnce,
	"SwapNeedsCurrentETag":       swapNeedsCurrentETag,
	"SwapNeverCreates":           swapNeverCreates,
	"SealRefusesLateOutput":      sealRefusesLateOutput,
	"OneRacerWins":               oneRacerWins,
	"RacingSwapsLoseNoUpdate":    racingSwapsLoseNoUpdate,
	"Ranges":                     ranges,
	"LargeObject":                largeObject,
	"AwkwardKeys":                awkwardKeys,
	"DeleteTouchesOnlyItsKeys":   deleteTouchesOnlyItsKeys,
	"PagesCoverEveryKeyOnce":     pagesCoverEveryKeyOnce,
	"ListingResumesFromAnyKey":   listingResumesFromAnyKey,
	"BadArgumentsChangeNothing":  badArgumentsChangeNothing,
	"ProbePassesAndPassesAnew":   probePassesAndPassesAnew,
	"ProbePassesWithItsTimeouts": probePassesWithItsTimeouts,
	"ListingHasSizeAndWriteTime": listingHasSizeAndWriteTime,
}

func TestConformanceOfMemory(t *testing.T) {
	for name, check := range conformance {
		t.Run(name, func(t *testing.T) { check(t, bucket.NewMemory(time.Now)) })
	}
}

func TestConformanceOfLocalServer(t *testing.T) { checkServer(t, buckettest.Local(t)) }

func TestSeaweedFSTakesNoLateUpload(t *testing.T) {
	if buckettest.Open(t, buckettest.SeaweedFS(t)).TakesLateUploads(t.Context()) {
		t.Error("no delete would be called erased there")
	}
}

func TestConformanceOfSeaweedFS(t *testing.T) { checkServer(t, buckettest.SeaweedFS(t)) }

func checkServer(t *testing.T, cfg bucket.Config) {
	for name, check := range conformance {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			own := cfg
			own.URL += "/" + name
			check(t, buckettest.Open(t, own))
		})
	}
}

func create(t *testing.T, store bucket.Store, key, body string) (etag string) {
	t.Helper()
	etag, err := store.Create(t.Context(), key, []byte(body))
	wantError(t, err, nil)
	return etag
}

func wantError(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func wantBody(t *testing.T, store bucket.Store, key, want string) (etag string) {
	t.Helper()
	body, etag, err := store.Get(t.Context(), key)
	if err != nil || string(body) != want {
		t.Fatalf("Get(%q) = %.40q, %v; want %.40q", key, body, err, want)
	}
	return etag
}

func wantAbsent(t *testing.T, store bucket.Store, key string) {
	t.Helper()
	_, _, err := store.Get(t.Context(), key)
	wantError(t, err, bucket.ErrNotFound)
}

func wantKeys(t *testing.T, store bucket.Store, prefix, after string, want ...string) {
	t.Helper()
	var got []string
	for {
		page, more, err := store.List(t.Context(), prefix, after)
		if err != nil || len(page) > bucket.MaxBatch || (more && len(page) == 0) {
			t.Fatalf("List(%q, %q) = %d keys, more %v, %v", prefix, after, len(page), more, err)
		}
		for _, object := range page {
			got, after = append(got, object.Key), object.Key
		}
		if !more {
			break
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("listed %d keys, want %d:\n%.400s\n%.400s", len(got), len(want), fmt.Sprint(got), fmt.Sprint(want))
	}
}

func createOnce(t *testing.T, store bucket.Store) {
	wantAbsent(t, store, "k")
	etag := create(t, store, "k", "first")
	for _, body := range []string{"second", "first"} {
		_, err := store.Create(t.Context(), "k", []byte(body))
		wantError(t, err, bucket.ErrPrecondition)
	}
	if got := wantBody(t, store, "k", "first"); got != etag {
		t.Fatalf("Get has ETag %s, Create had %s", got, etag)
	}
	// A store has no memory of a deleted key, which is why the head and the seals are kept.
	wantError(t, store.Delete(t.Context(), []string{"k"}), nil)
	create(t, store, "k", "again")
}

func swapNeedsCurrentETag(t *testing.T, store bucket.Store) {
	first := create(t, store, "k", "A")
	second, err := store.Swap(t.Context(), "k", []byte("B"), first)
	wantError(t, err, nil)
	_, err = store.Swap(t.Context(), "k", []byte("stale"), first)
	wantError(t, err, bucket.ErrPrecondition)
	wantBody(t, store, "k", "B")
	// ABA is real, which is why the head holds a nonce.
	_, err = store.Swap(t.Context(), "k", []byte("A"), second)
	wantError(t, err, nil)
	_, err = store.Swap(t.Context(), "k", []byte("C"), first)
	wantError(t, err, nil)
}

func swapNeverCreates(t *testing.T, store bucket.Store) {
	etag := create(t, store, "k", "A")
	wantError(t, store.Delete(t.Context(), []string{"k"}), nil)
	if _, err := store.Swap(t.Context(), "k", []byte("B"), etag); !errors.Is(err, bucket.ErrPrecondition) {
		wantError(t, err, bucket.ErrNotFound)
	}
	wantAbsent(t, store, "k")
}

func sealRefusesLateOutput(t *testing.T, store bucket.Store) {
	create(t, store, "t/output", "")
	_, err := store.Create(t.Context(), "t/output", make([]byte, 3<<20))
	wantError(t, err, bucket.ErrPrecondition)
	wantBody(t, store, "t/output", "")
	_, err = store.GetRange(t.Context(), "t/output", 0, 1)
	wantError(t, err, bucket.ErrRange)
}

// racers is small because SeaweedFS puts each loser of a race to sleep for seconds.
const racers = 3

func lostRace(err error) bool {
	return errors.Is(err, bucket.ErrPrecondition) || errors.Is(err, bucket.ErrConflict)
}

func race(t *testing.T, racer func(id string) error) {
	t.Helper()
	var group errgroup.Group
	for i := range racers {
		group.Go(func() error { return racer(strconv.Itoa(i)) })
	}
	wantError(t, group.Wait(), nil)
}

func oneRacerWins(t *testing.T, store bucket.Store) {
	winners := make(chan string, racers)
	race(t, func(id string) error {
		_, err := store.Create(t.Context(), "k", []byte(id))
		if err == nil {
			winners <- id
		} else if lostRace(err) {
			return nil
		}
		return err
	})
	if len(winners) != 1 {
		t.Fatalf("%d creates won", len(winners))
	}
	wantBody(t, store, "k", <-winners)
}

func racingSwapsLoseNoUpdate(t *testing.T, store bucket.Store) {
	create(t, store, "k", "")
	var won atomic.Int64
	race(t, func(string) error {
		for won.Load() < 20 {
			body, etag, err := store.Get(t.Context(), "k")
			if err != nil {
				return err
			}
			if _, err := store.Swap(t.Context(), "k", append(body, 'x'), etag); err == nil {
				won.Add(1)
			} else if !lostRace(err) {
				return err
			}
		}
		return nil
	})
	wantBody(t, store, "k", strings.Repeat("x", int(won.Load())))
}

func ranges(t *testing.T, store bucket.Store) {
	create(t, store, "k", "0123456789")
	for _, c := range []struct {
		offset, length int64
		want           string
		err            error
	}{{0, 10, "0123456789", nil}, {0, 1, "0", nil}, {3, 4, "3456", nil}, {9, 1, "9", nil}, {8, 100, "89", nil}, {10, 1, "", bucket.ErrRange}, {11, 1, "", bucket.ErrRange}} {
		if got, err := store.GetRange(t.Context(), "k", c.offset, c.length); string(got) != c.want || !errors.Is(err, c.err) {
			t.Errorf("GetRange(%d, %d) = %q, %v; want %q, %v", c.offset, c.length, got, err, c.want, c.err)
		}
	}
	_, err := store.GetRange(t.Context(), "absent", 0, 1)
	wantError(t, err, bucket.ErrNotFound)
}

func largeObject(t *testing.T, store bucket.Store) {
	body := make([]byte, 20<<20+1)
	rand.Read(body)
	etag := create(t, store, "k", string(body))
	wantBody(t, store, "k", string(body))
	if got, err := store.GetRange(t.Context(), "k", 7<<20, 2<<20); err != nil || !bytes.Equal(got, body[7<<20:9<<20]) {
		t.Fatalf("the middle range is wrong (%v)", err)
	}
	_, err := store.Swap(t.Context(), "k", []byte("small"), etag)
	wantError(t, err, nil)
	wantBody(t, store, "k", "small")
}

func awkwardKeys(t *testing.T, store bucket.Store) {
	keys := []string{" lead", "a b", "a%20b", "a%2Fb", "a&b<c>\"'", "a+b", "a?b#c", "d/e=f,g", "trail ", "é", "風車"}
	for _, key := range keys {
		create(t, store, key, key)
	}
	for i, key := range keys {
		wantBody(t, store, key, key)
		wantKeys(t, store, key, "", key)
		wantKeys(t, store, "", key, keys[i+1:]...)
	}
	wantError(t, store.Delete(t.Context(), keys), nil)
	wantKeys(t, store, "", "")
}

func deleteTouchesOnlyItsKeys(t *testing.T, store bucket.Store) {
	for _, key := range []string{"a/1", "a/10", "a/2", "b/1"} {
		create(t, store, key, key)
	}
	for range 2 {
		wantError(t, store.Delete(t.Context(), []string{"a/1", "absent", "a/2", "a/1"}), nil)
		wantKeys(t, store, "", "", "a/10", "b/1")
	}
	wantError(t, store.Delete(t.Context(), nil), nil)
}

func pagesCoverEveryKeyOnce(t *testing.T, store bucket.Store) {
	var keys []string
	var group errgroup.Group
	group.SetLimit(32)
	for i := range bucket.MaxBatch + 250 {
		key := fmt.Sprintf("t/%d/%04d", i/300, i)
		keys = append(keys, key)
		group.Go(func() error {
			_, err := store.Create(t.Context(), key, []byte(key))
			return err
		})
	}
	wantError(t, group.Wait(), nil)
	create(t, store, "s", "")
	create(t, store, "u", "")
	wantKeys(t, store, "t/", "", keys...)
	wantKeys(t, store, "t/", keys[249], keys[250:]...) // exactly one full page
	wantKeys(t, store, "t/1/", "s", keys[300:600]...)
	wantKeys(t, store, "t/1/", "u")
	wantError(t, store.Delete(t.Context(), keys[:bucket.MaxBatch]), nil)
	wantKeys(t, store, "t/", keys[5], keys[bucket.MaxBatch:]...) // after a key that has gone
}

// Stores disagree on whether "t-1m/x" sorts before "t/x". A sweep needs only that each keeps to its order.
func listingResumesFromAnyKey(t *testing.T, store bucket.Store) {
	keys := []string{"t-1m/s/1", "t-1m/s/2", "t.x/1", "t/s-1/1", "t/s/1", "t/s/2", "t0/1", "t_1m/s/1"}
	for _, key := range keys {
		create(t, store, key, key)
	}
	page, _, err := store.List(t.Context(), "", "")
	wantError(t, err, nil)
	var listed []string
	for _, object := range page {
		listed = append(listed, object.Key)
	}
	if !slices.Equal(slices.Sorted(slices.Values(listed)), keys) {
		t.Fatalf("listed %q", listed)
	}
	for i, key := range listed {
		wantKeys(t, store, "", key, listed[i+1:]...)
	}
}

func listingHasSizeAndWriteTime(t *testing.T, store bucket.Store) {
	before := time.Now().Truncate(time.Second)
	create(t, store, "k", "12345")
	page, _, err := store.List(t.Context(), "", "")
	if err != nil || len(page) != 1 || page[0].Size != 5 || page[0].Modified.Before(before) || page[0].Modified.After(time.Now()) {
		t.Fatalf("List = %v, %v", page, err)
	}
}

func badArgumentsChangeNothing(t *testing.T, store bucket.Store) {
	create(t, store, "k\uFFFD", "kept")
	ctx := t.Context()
	second := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"empty ETag":      second(store.Swap(ctx, "k\uFFFD", nil, "")),
		"any ETag":        second(store.Swap(ctx, "k\uFFFD", nil, "*")),
		"empty key":       second(store.Create(ctx, "", nil)),
		"long key":        second(store.Create(ctx, strings.Repeat("k", bucket.MaxKeyBytes+1), nil)),
		"empty range":     second(store.GetRange(ctx, "k\uFFFD", 1, 0)),
		"negative range":  second(store.GetRange(ctx, "k\uFFFD", -1, 2)),
		"key not in XML":  store.Delete(ctx, []string{"k\x01"}),
		"key not UTF-8":   store.Delete(ctx, []string{"k\xff"}),
		"oversized batch": store.Delete(ctx, slices.Repeat([]string{"k\uFFFD"}, bucket.MaxBatch+1)),
	} {
		if err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	wantBody(t, store, "k\uFFFD", "kept")
}

// patient lets a probe finish its listing and its deletes, which it would give up on after a second of a busy store.
type patient struct{ machine.Runtime }

func (patient) WithTimeout(ctx context.Context, _ time.Duration) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

// probePassesWithItsTimeouts is the probe as a node runs it. Only its listings and deletes may be cut short.
func probePassesWithItsTimeouts(t *testing.T, store bucket.Store) {
	for range 3 {
		wantError(t, bucket.Probe(t.Context(), machine.System(), store, "writer-1"), nil)
	}
	for object, err := range bucket.Objects(t.Context(), store, "") {
		if wantError(t, err, nil); !strings.HasPrefix(object.Key, "_keelson/probe/writer-1.d/") {
			t.Errorf("it has left %s, where no later probe would delete it", object.Key)
		}
	}
}

func probePassesAndPassesAnew(t *testing.T, store bucket.Store) {
	for range 3 {
		wantError(t, bucket.Probe(t.Context(), patient{machine.System()}, store, "writer-1"), nil)
	}
	wantKeys(t, store, "", "")
}
