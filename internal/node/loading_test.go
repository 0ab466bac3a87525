package node_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// silentBucket answers no read or listing once it is silent.
type silentBucket struct {
	bucket.Store
	silent atomic.Bool
}

func (b *silentBucket) Get(ctx context.Context, key string) ([]byte, string, error) {
	if b.silent.Load() {
		<-ctx.Done()
	}
	return b.Store.Get(ctx, key)
}

func (b *silentBucket) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	if b.silent.Load() {
		<-ctx.Done()
	}
	return b.Store.List(ctx, prefix, after)
}

func TestAReaderThatRestartsBesideASilentBucketLoadsFromAWriter(t *testing.T) {
	need.Long(t)
	store := &silentBucket{Store: bucket.NewMemory(time.Now)}
	c := newClusterIn(t, store, 3)
	c.start("r1", model.Reader)
	c.save("r1")
	c.await("the reader remembers the writers", func() bool {
		identity, _ := os.ReadFile(filepath.Join(c.dir, "r1", "identity.json"))
		return strings.Contains(string(identity), `"w3"`)
	})
	c.stop("r1")
	store.silent.Store(true)
	c.start("r1", model.Reader)
	c.awaitReady()
	c.checkSaved()
}
