package hedge_test

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/hedge"
)

func TestManyReadsWhoseCopiesAreLostTooAreSoonAnswered(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		store, files := new(hungFolder), hedge.NewFiles(machine.System())
		var reads errgroup.Group
		for i := range 40 {
			reads.Go(func() error {
				_, err := files.GetRange(ctx, store, "a/"+strconv.Itoa(i), 0, 1)
				return err
			})
		}
		err = reads.Wait()
	})
	known.Bug(t, err)
}
