package archive

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// listsBackwards gives its one page from the highest key to the lowest.
type listsBackwards struct{ bucket.Store }

func (s listsBackwards) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	page, more, err := s.Store.List(ctx, prefix, after)
	slices.Reverse(page)
	return page, more, err
}

func TestTheEndIsFoundBehindAHoleInAnyOrderOfListing(t *testing.T) {
	r := newRig(t, orderedRun+10)
	r.replace(3, nil)
	for _, r.Store = range []bucket.Store{r.Store, listsBackwards{r.Store}} {
		if listed, err := r.Listed(t.Context()); err != nil || listed.Cursor != r.end() {
			t.Errorf("a writer on %T finds %+v, %v", r.Store, listed, err)
		}
		if end, err := r.End(t.Context()); err != nil || end != (End{Cursor: r.end(), Next: r.end()}) {
			t.Errorf("a restore on %T finds %+v, %v", r.Store, end, err)
		}
	}
}

// beforeEachGet runs a function before each read.
type beforeEachGet struct {
	bucket.Store
	do func()
}

func (s beforeEachGet) Get(ctx context.Context, key string) ([]byte, string, error) {
	s.do()
	return s.Store.Get(ctx, key)
}

func TestTheEndOfAChainThatOutgrowsItsReaderIsFound(t *testing.T) {
	r, reads := newRig(t, 3), 0
	far := r.Chain
	far.Store = beforeEachGet{r.Store, func() {
		reads++
		if reads > 50 {
			t.Fatal("it still follows the chain")
		}
		for range 6 {
			r.add(following(r.end(), 1))
		}
	}}
	end, err := far.End(t.Context())
	if err != nil || end.Number < 3 || end.Cursor != r.cursors[end.Number] {
		t.Fatalf("found %+v, %v", end, err)
	}
	if grown, err := far.HasGrown(t.Context(), end); !grown {
		t.Errorf("it is not seen to grow: %v", err)
	}
}

func TestAStopperBehindADamagedSegmentNeitherHidesItNorKeepsItFromBeingPutBack(t *testing.T) {
	r := newRig(t, 3)
	sound, _, _ := r.Store.Get(t.Context(), r.Key(3))
	r.replace(3, []byte("damaged"))
	for _, fenced := range []bool{false, true} {
		end, err := r.End(t.Context())
		if err != nil || end.Cursor != r.cursors[2] || !errors.Is(end.Unread, ErrHole) || end.Fenced != fenced {
			t.Fatalf("found %+v, %v", end, err)
		}
		if err := r.Fence(t.Context(), end.Next); err != nil {
			t.Fatal(err)
		}
	}
	if got := r.extend(following(r.end(), 1)); !got.Stopper {
		t.Errorf("a writer got %+v", got)
	}
	r.replace(3, sound)
	if end, err := r.End(t.Context()); err != nil || end.Cursor != r.end() || end.Unread != nil || !end.Fenced {
		t.Errorf("once it is put back, found %+v, %v", end, err)
	}
}

func TestASegmentBehindADamagedOneMendsTheChain(t *testing.T) {
	r := newRig(t, 3)
	r.replace(3, []byte("damaged"))
	end, err := r.End(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	r.add(following(end.Next, 15))
	if got, err := r.from(10); err != nil || !slices.Equal(got, []uint64{1, 2, 4}) {
		t.Errorf("read %v, %v", got, err)
	}
}
