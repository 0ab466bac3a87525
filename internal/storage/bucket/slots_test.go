package bucket_test

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/hedge"
)

const files = 128

// underLimit opens a store under a limit on open files. Its callers are not parallel, since the limit is the whole process's.
func underLimit(t *testing.T, limit uint64, reply http.HandlerFunc) bucket.Store {
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) }()
	store, _ := scripted(t, reply)
	return store
}

// withFewFiles opens a store whose server holds each request in the folder "held" until the release.
func withFewFiles(t *testing.T) (_ bucket.Store, arrived, release chan struct{}) {
	arrived, release = make(chan struct{}, files), make(chan struct{})
	store := underLimit(t, files, func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/held/") {
			arrived <- struct{}{}
			<-release
		}
		w.Header().Set("ETag", `"1"`)
	})
	return store, arrived, release
}

func TestUploadsHaveAnEighthOfTheOpenFilesAndHoldUpNoRecord(t *testing.T) {
	store, arrived, release := withFewFiles(t)
	var uploads sync.WaitGroup
	defer uploads.Wait()
	defer close(release)
	for i := range files / 4 {
		uploads.Go(func() {
			if _, err := store.Create(t.Context(), "held/"+strconv.Itoa(i), nil); err != nil {
				t.Error(err)
			}
		})
	}
	for range files / 8 {
		<-arrived
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := store.Create(ctx, "data/more", nil); !errors.Is(err, context.DeadlineExceeded) || len(arrived) > 0 {
		t.Errorf("%d uploads went past the share, and another got %v", len(arrived), err)
	}
	for _, key := range []string{"_keelson/head", "_keelson/ledger/1"} {
		if _, err := store.Create(t.Context(), key, nil); err != nil {
			t.Error(err)
		}
	}
}

func TestReadsHaveASixteenthOfTheOpenFilesAndNeitherKindHoldsUpTheOther(t *testing.T) {
	const all, ofOneKind = files / 16, files / 16 * 3 / 4
	query, job := bucket.ForDatabase(t.Context()), t.Context()
	for _, kinds := range [][2]context.Context{{query, job}, {job, query}} {
		store, arrived, release := withFewFiles(t)
		var reads sync.WaitGroup
		get := func(ctx context.Context, key string) {
			if _, _, err := store.Get(ctx, key); err != nil {
				t.Error(err)
			}
		}
		fill := func(ctx context.Context, room int) {
			for i := range files / 4 {
				reads.Go(func() { get(ctx, "held/"+strconv.Itoa(i)+"/file") })
			}
			for range room {
				<-arrived
			}
			brief, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
			defer cancel()
			if _, _, err := store.Get(brief, "data/more"); !errors.Is(err, context.DeadlineExceeded) || len(arrived) > 0 {
				t.Errorf("%d reads went past the share, and another got %v", len(arrived), err)
			}
		}
		fill(kinds[0], ofOneKind)
		get(kinds[1], "data/other")
		fill(kinds[1], all-ofOneKind)
		get(job, "_keelson/head")
		close(release)
		reads.Wait()
	}
}

// readBesideHung reads another folder once maintenance has sent so many reads in each folder that hangs.
func readBesideHung(ctx context.Context, t *testing.T, sent ...int) error {
	store, arrived, release := withFewFiles(t)
	var reads sync.WaitGroup
	defer reads.Wait()
	defer close(release)
	for folder, count := range sent {
		for range files / 4 {
			reads.Go(func() { _, _, _ = store.Get(t.Context(), "held/"+strconv.Itoa(folder)+"/file") })
		}
		for range count {
			<-arrived
		}
	}
	time.Sleep(100 * time.Millisecond) // for any that would go past the share
	_, _, err := store.Get(ctx, "data/other")
	return err
}

func TestAFolderWhoseReadsHangHoldsUpNoOther(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if err := readBesideHung(ctx, t, files/32); err != nil {
		t.Error(err)
	}
}

func TestATrialWaitsBehindNoMaintenance(t *testing.T) {
	ctx, cancel := context.WithTimeout(bucket.ForTrial(t.Context()), 15*time.Second)
	defer cancel()
	if err := readBesideHung(ctx, t, files/32, files/64); err != nil {
		t.Error(err)
	}
}

func TestTwoFoldersWhoseReadsHangHoldUpNoOther(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	known.Bug(t, readBesideHung(ctx, t, files/32, files/64))
}

// losing sends the first request of one read to the folder that is held.
type losing struct {
	bucket.Store
	lost atomic.Bool
}

func (l *losing) GetRange(ctx context.Context, key string, _, _ int64) ([]byte, error) {
	if !l.lost.Swap(true) {
		key = "held/" + key
	}
	body, _, err := l.Get(ctx, key)
	return body, err
}

func TestLostReadsThatHoldEverySlotAreSentAgain(t *testing.T) {
	store, _, release := withFewFiles(t)
	defer close(release)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second) // A lost read would end by itself after 20.
	defer cancel()
	hedged := hedge.NewFiles(machine.System())
	var reads sync.WaitGroup
	for i := range files / 8 {
		reads.Go(func() {
			if _, err := hedged.GetRange(ctx, &losing{Store: store}, strconv.Itoa(i), 0, 1); err != nil {
				t.Error(err)
			}
		})
	}
	reads.Wait()
}

// eventually reports whether something comes true sooner than a lost request would end by itself.
func eventually(holds func() bool) bool {
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			return false
		}
	}
	return true
}

// whole reads a range as an object.
type whole struct{ bucket.Store }

func (w whole) GetRange(ctx context.Context, key string, _, _ int64) ([]byte, error) {
	body, _, err := w.Get(ctx, key)
	return body, err
}

func TestCopiesToASilentStoreStayWithinTheOpenFiles(t *testing.T) {
	const share = files/16 + files/64
	var lost, open atomic.Int64
	store := underLimit(t, files, func(_ http.ResponseWriter, r *http.Request) {
		open.Add(1)
		defer open.Add(-1)
		lost.Add(1)
		<-r.Context().Done()
	})
	hedged := hedge.NewFiles(machine.System())
	ctx, cancel := context.WithCancel(bucket.ForDatabase(t.Context()))
	var reads sync.WaitGroup
	defer reads.Wait()
	defer cancel()
	for i := range files / 8 {
		reads.Go(func() { _, _ = hedged.GetRange(ctx, whole{store}, strconv.Itoa(i), 0, 1) })
	}
	if !eventually(func() bool { return lost.Load() >= 2*share && open.Load() <= share }) {
		t.Errorf("%d requests were lost, and %d are still open", lost.Load(), open.Load())
	}
}

func TestAQueryDoesNotWaitBehindAllReadsOfAnotherFolder(t *testing.T) {
	const wide, atOnce = files / 2, files / 16 * 3 / 4
	store, arrived, release := withFewFiles(t)
	var queued atomic.Int64
	ctx := bucket.CountingQueued(bucket.ForDatabase(t.Context()), &queued)
	var reads sync.WaitGroup
	defer reads.Wait()
	defer close(release)
	for range wide {
		reads.Go(func() { _, _, _ = store.Get(ctx, "held/file") })
	}
	for range atOnce {
		<-arrived
	}
	eventually(func() bool { return queued.Load() == wide-atOnce })
	var answered atomic.Bool
	reads.Go(func() {
		_, _, err := store.Get(ctx, "data/other")
		answered.Store(err == nil)
	})
	eventually(func() bool { return queued.Load() > wide-atOnce })
	for range wide / 2 {
		time.Sleep(5 * time.Millisecond)
		release <- struct{}{}
	}
	if !eventually(answered.Load) {
		t.Error("half of the other folder's reads have ended, and it still waits")
	}
}

func TestLostUploadsThatHoldEverySlotAreSentAgain(t *testing.T) {
	store, arrived, release := withFewFiles(t)
	hedged := hedge.NewFiles(machine.System())
	var uploads sync.WaitGroup
	defer uploads.Wait()
	defer close(release)
	for i := range files / 8 {
		uploads.Go(func() { _ = hedged.Upload(t.Context(), store, "held/"+strconv.Itoa(i), nil) })
	}
	for range files / 8 {
		<-arrived
	}
	var wrong error
	select {
	case <-arrived:
	case <-time.After(3 * time.Second):
		wrong = errors.New("no copy was sent")
	}
	known.Bug(t, wrong)
}

func TestABacklogOfMaintenanceLeavesASmallStoreTimeForTheLedger(t *testing.T) {
	const limit, backlog, perRequest = 4096, 192, 50 * time.Millisecond
	var waiting atomic.Int64
	turn := make(chan struct{}) // The store serves one request at a time, in order.
	store := underLimit(t, limit, func(w http.ResponseWriter, r *http.Request) {
		waiting.Add(1)
		select {
		case turn <- struct{}{}:
			w.Header().Set("ETag", `"1"`)
		case <-r.Context().Done():
		}
	})
	ctx, cancel := context.WithCancel(t.Context())
	var work sync.WaitGroup
	defer work.Wait()
	defer cancel()
	for i := range backlog {
		work.Go(func() { _, _, _ = store.Get(ctx, "data/"+strconv.Itoa(i%8)+"/file") })
	}
	eventually(func() bool { return waiting.Load() == backlog })
	saving, giveUp := context.WithTimeout(ctx, timers.SilentBucket)
	defer giveUp()
	work.Go(func() {
		for machine.System().Sleep(ctx, perRequest) == nil {
			select {
			case <-turn:
			default:
			}
		}
	})
	_, err := store.Create(saving, "_keelson/ledger/1", nil)
	known.Bug(t, err)
}
