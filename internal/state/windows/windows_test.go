package windows

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

const size = 10

// nth returns the windows from one number to another.
func nth(first, last int64) model.Span {
	return model.Span{Min: first * size, Max: last*size + size - 1}
}

func apart(model.Span) Joining { return Apart }

func expect(t *testing.T, name string, got Set, want ...model.Span) {
	t.Helper()
	if held := slices.Collect(got.Spans(model.AllTime())); !slices.Equal(held, want) {
		t.Errorf("%s holds %v, want %v", name, held, want)
	}
}

func TestAFrozenWindowIsNotDirtyUntilItIsReopened(t *testing.T) {
	r := New(size)
	r.Written(spans.Stretch{Span: nth(0, 2), Index: 2, Owed: 2}, apart)
	if owed := r.Freeze(nth(1, 1)); !owed {
		t.Error("the window that froze was owed")
	}
	r.Widened(nth(0, 2))
	r.Written(spans.Stretch{Span: nth(0, 2), Index: 3}, apart)
	expect(t, "dirty", r.Dirty(), nth(0, 0), nth(2, 2))
	expect(t, "redacted", r.Redacted(), nth(1, 1))

	r.Reopened(nth(1, 1))
	r.Written(spans.Stretch{Span: nth(1, 1), Index: 4}, apart)
	r.Made(Landing{Span: nth(0, 2), Read: 3})
	expect(t, "dirty", r.Dirty(), nth(1, 1))
	expect(t, "redacted", r.Redacted())
}

func TestAnEventOnASharedCopyLeavesTheOriginal(t *testing.T) {
	original := New(size)
	original.Freeze(nth(0, 0))
	original.Kept(nth(0, 0), nil)
	copied := original
	copied.Share()
	copied.Reopened(nth(0, 0))
	copied.Vouched(nth(0, 0), nil)
	expect(t, "frozen", original.Frozen(), nth(0, 0))
	expect(t, "surplus", original.Surplus(), nth(0, 0))
	expect(t, "the copy's surplus", copied.Surplus())
}

func TestTheCheckFindsEachBrokenInvariant(t *testing.T) {
	const start, index = 0, 5
	for want, plant := range map[string]func(*Record){
		"<nil>":             func(*Record) {},
		"dirty and frozen":  func(r *Record) { r.frozen.Add(nth(3, 3)) },
		"not whole windows": func(r *Record) { r.whole.Add(model.Span{Min: 1, Max: 2}) },
		"before the start":  func(r *Record) { r.dirty.Put(spans.Stretch{Span: nth(-1, -1), Index: 1}) },
		"wait for index 6":  func(r *Record) { r.dirty.Put(spans.Stretch{Span: nth(4, 4), Index: 6}) },
		"owe 3":             func(r *Record) { r.dirty.Put(spans.Stretch{Span: nth(4, 4), Index: 2, Owed: 3}) },
		"not all frozen":    func(r *Record) { r.redacted.Add(nth(0, 1)) },
		"left from level 3": func(r *Record) { r.lapsed.Add(nth(0, 0)) },
	} {
		r := New(size)
		r.Freeze(nth(0, 0))
		r.Written(spans.Stretch{Span: nth(3, 3), Index: 2}, apart)
		plant(&r)
		if err := r.Check(start, index); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
