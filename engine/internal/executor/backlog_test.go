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

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/internal/budget"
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
		n.Budget = budget.New(budget.Config{Heap: 1 << 30}) // Its rewrites have room for two or three.
		n.Executor = New(n)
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
		n.LeaveRoom(model.RewriteMemory, 2*rowCopies*leastPileBytes) // One has room at a time.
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
