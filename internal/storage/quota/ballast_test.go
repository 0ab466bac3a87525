package quota

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// capped is a store with a quota, and the log's value.
type capped struct {
	*bucket.Memory
	t     *testing.T
	quota int64
	full  model.Value
	// denies makes it refuse every piece.
	denies bool
}

func (c *capped) held() (bytes int64) {
	for o, err := range bucket.Objects(c.t.Context(), c.Memory, "") {
		if err != nil {
			c.t.Fatal(err)
		}
		bytes += o.Size
	}
	return bytes
}

func (c *capped) Create(ctx context.Context, key string, body []byte) (string, error) {
	if c.denies {
		return "", bucket.ErrDenied
	} else if c.held()+int64(len(body)) > c.quota {
		return "", bucket.ErrFull
	}
	return c.Memory.Create(ctx, key, body)
}

func (c *capped) ballast() *Ballast {
	return &Ballast{Store: c, Runtime: machine.System(), Full: func() model.Value { return c.full }, SetFull: func(_ context.Context, _ uint64, value []byte) error {
		c.full = model.Value{Bytes: value, Version: uint64(len(value))}
		return nil
	}}
}

// tend has a new leader each time.
func (c *capped) tend(d time.Duration, refused bool) {
	c.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Second / 2) {
		if err := c.ballast().Tend(c.t.Context(), refused); err != nil {
			c.t.Fatal(err)
		}
	}
}

func (c *capped) want(held bool, mib int64) {
	c.t.Helper()
	if got := c.full.Version != 0; got != held || c.held() != mib<<20 {
		c.t.Fatalf("uploads are held: %v, and the bucket has %d MiB; want %v and %d", got, c.held()>>20, held, mib)
	}
}

// atItsQuota has 8 files of a MiB and 2 pieces, which is its quota.
func atItsQuota(t *testing.T) *capped {
	c := &capped{Memory: bucket.NewMemory(time.Now), t: t, quota: 10 << 20}
	for _, b := range []*Ballast{c.ballast(), c.ballast()} {
		for range 5 {
			if err := b.Lay(t.Context(), 2*bytesPerPiece); err != nil {
				t.Fatal(err)
			}
		}
	}
	c.want(false, 2)
	for i := 0; ; i++ {
		if _, err := c.Create(t.Context(), fmt.Sprint("data/", i), make([]byte, 1<<20)); errors.Is(err, bucket.ErrFull) {
			return c
		}
	}
}

func TestTheBallastMakesRoomAndUploadsWaitUntilThereIsMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := atItsQuota(t)
		c.tend(time.Minute, false)
		c.want(false, 10)
		c.tend(time.Second, true)
		c.want(true, 10) // The uploads stop first.
		c.tend(time.Second, true)
		c.want(true, 8)
		c.tend(10*time.Minute, false)
		if c.full.Version == 0 {
			t.Fatal("the uploads have resumed with no more room")
		}
		if err := c.Delete(t.Context(), []string{"data/0", "data/1"}); err != nil {
			t.Fatal(err)
		}
		c.tend(30*time.Second, false)
		c.want(false, 8)
	})
}

func TestUploadsAreNotHeldForABallastThatCannotHelp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		none := &capped{Memory: bucket.NewMemory(time.Now), t: t}
		none.tend(time.Minute, true)
		none.want(false, 0)

		c := atItsQuota(t)
		c.denies = true
		c.tend(time.Minute, true)
		c.want(false, 8)
	})
}
