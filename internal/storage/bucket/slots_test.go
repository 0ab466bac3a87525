package bucket_test

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// It is not parallel, since the limit is the whole process's.
func TestUploadsHaveAnEighthOfTheOpenFilesAndHoldUpNoRecord(t *testing.T) {
	const files = 128
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	arrived, release := make(chan struct{}, files), make(chan struct{})
	store := func() bucket.Store {
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max}); err != nil {
			t.Fatal(err)
		}
		defer func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) }()
		store, _ := scripted(t, func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.URL.Path, "/held/") {
				arrived <- struct{}{}
				<-release
			}
			w.Header().Set("ETag", `"1"`)
		})
		return store
	}()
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
