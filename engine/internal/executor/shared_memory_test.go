package executor

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/model"
)

// stuckSink keeps a rewrite from finishing, as a slow bucket does.
type stuckSink struct{ until <-chan struct{} }

func (s stuckSink) Create() (model.OutputWriter, error) {
	<-s.until
	return nil, errors.New("the bucket did not answer")
}

func TestABacklogOfWideRewritesHoldsUpNoOtherTable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const backlog = 8
		n := newFakeNode()
		n.Executor.cores, n.Executor.copying = make(cores.Pool, backlog+1), newSharedMemory(32<<20)
		n.WriteFlags(t, 1000)
		wide := model.RewriteTask{Inputs: n.FilesOf("flags", model.AllTime())}
		for range backlog {
			go func() { _, _ = n.Executor.StreamRewrite(t.Context(), n, wide, stuckSink{t.Context().Done()}) }() // ends with the test
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := n.Executor.Rewrite(ctx, n, n.FilesOf("few", model.AllTime())); err != nil {
			t.Errorf("the rewrite of one point: %v", err)
		}
	})
}

func TestNoBacklogTakesAllOfASharedMemory(t *testing.T) {
	t.Parallel()
	const size = 1024
	for name, backlog := range map[string]struct {
		tables []string
		bytes  int64
	}{
		"small ones of one table":   {[]string{"a"}, size / 16},
		"large ones of many tables": {[]string{"a", "b", "c"}, size / 3},
		"larger than all":           {[]string{"a", "b"}, 2 * size},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := newSharedMemory(size)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for i := range 32 {
				go func() {
					if release, err := m.reserve(ctx, []model.File{{Table: backlog.tables[i%len(backlog.tables)]}}, backlog.bytes); err == nil {
						<-ctx.Done()
						release()
					}
				}()
			}
			synctest.Wait()
			if m.TryAcquire(size) {
				t.Fatalf("%s: none of the backlog has begun", name)
			}
			release, err := m.reserve(ctx, []model.File{{Table: "other"}}, size/8)
			if err != nil || ctx.Err() != nil {
				t.Fatalf("%s: another table waited: %v", name, err)
			}
			release()
			cancel()
			synctest.Wait()
			if !m.TryAcquire(size) || !m.large.TryAcquire(m.most) || len(m.tables) > 0 {
				t.Errorf("%s: something is still held", name)
			}
		})
	}
}

// slowObjects answers each read after a second.
type slowObjects struct{ model.Objects }

func (s slowObjects) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	time.Sleep(time.Second)
	return s.Objects.GetRange(ctx, key, offset, length)
}

func TestRewritesOfSmallFilesHoldNoRoomWhileTheyWaitForTheBucket(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		n.Executor.cores, n.Executor.copying = make(cores.Pool, 2), newSharedMemory(1<<20) // One has room at a time.
		var lines strings.Builder
		for i := range parquetfile.TailBytes / 4 {
			fmt.Fprintf(&lines, "m f=%v %d\n", math.Sqrt(float64(i)), i)
		}
		n.MustWrite(t, lines.String())
		var rewrites errgroup.Group
		began := time.Now()
		for range 8 {
			rewrites.Go(func() error {
				_, err := n.Executor.Rewrite(t.Context(), slowObjects{n}, n.FilesOf("m", model.AllTime()))
				return err
			})
		}
		if err := rewrites.Wait(); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("two reads each took %v in all: %v", time.Since(began), err)
		}
	})
}
