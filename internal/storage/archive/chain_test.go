package archive

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// rig is a chain in a bucket whose clock the test sets.
type rig struct {
	*testing.T
	Chain
	now time.Time
	// cursors has that of each segment by its number.
	cursors []Cursor
}

// newRig has segments of ten entries each, after a checkpoint at index 10.
func newRig(t *testing.T, segments int) *rig {
	r := &rig{T: t, now: time.Unix(1e9, 0), cursors: []Cursor{{}}}
	r.Chain = Chain{Runtime: machine.System(), Store: bucket.NewMemory(func() time.Time { return r.now }), Cluster: "c", Epoch: 1}
	for range segments {
		r.add(following(r.end(), 10))
	}
	return r
}

func following(after Cursor, entries int) *Segment {
	s := &Segment{After: after}
	if after.Number == 0 {
		s.Resume = &Checkpoint{Key: "manifest", Position: model.Position{Index: 10, Term: 2}}
	}
	for i := range uint64(entries) {
		index := s.Start().Index + 1 + i
		s.Entries = append(s.Entries, Entry{Entry: state.Entry{Index: index, Term: 2, Data: fmt.Append(nil, index)}})
	}
	return s
}

func (r *rig) end() Cursor { return r.cursors[len(r.cursors)-1] }

func (r *rig) extend(s *Segment) *Segment {
	r.Helper()
	stands, err := r.Extend(r.Context(), s)
	if err != nil {
		r.Fatal(err)
	}
	return stands
}

func (r *rig) add(s *Segment) { r.cursors = append(r.cursors, r.extend(s).Cursor) }

// replace deletes a segment, and puts an object in its place unless that is nil.
func (r *rig) replace(number uint64, object []byte) {
	r.Helper()
	err := r.Store.Delete(r.Context(), []string{r.Key(number)})
	if err == nil && object != nil {
		_, err = r.Store.Create(r.Context(), r.Key(number), object)
	}
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) from(after uint64) (numbers []uint64, _ error) {
	for s, err := range r.From(r.Context(), after, r.end()) {
		if err != nil {
			return numbers, err
		}
		numbers = append(numbers, s.Cursor.Number)
	}
	return numbers, nil
}

func TestASegmentIsReadAsItWasWritten(t *testing.T) {
	r := newRig(t, 0)
	written := following(Cursor{}, 3)
	written.Resume.Unformed = true
	written.Hash, written.Orders = 7, []*logpb.Order{{Index: 12}}
	written.Entries[0].Reconfigures, written.Entries[1].Verdict = true, state.Verdict(model.Conflict)
	r.add(written)
	read, err := r.Last(t.Context())
	if err != nil || len(read.Orders) != 1 || read.Orders[0].Index != 12 {
		t.Fatalf("read %+v, %v", read, err)
	}
	if read.Orders = written.Orders; !reflect.DeepEqual(read, written) || read.Cursor.Last.Index != 13 {
		t.Errorf("read %+v, want %+v", read, written)
	}
}

func TestEveryFlippedBitAndEveryCutIsDamage(t *testing.T) {
	r := newRig(t, 2)
	object, _, _ := r.Store.Get(t.Context(), r.Key(2))
	for bit := range 8 * len(object) {
		flipped := slices.Clone(object)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, bad := range [][]byte{flipped, object[:bit/8]} {
			if _, err := decode(r.Key(2), bad); !errors.Is(err, ErrDamaged) {
				t.Fatalf("at bit %d: %v", bit, err)
			}
		}
	}
	if _, err := decode(r.Key(3), object); !errors.Is(err, ErrDamaged) {
		t.Errorf("under another key: %v", err)
	}
}

func TestASegmentWithAGapIsNotWritten(t *testing.T) {
	r := newRig(t, 1)
	s := following(r.end(), 3)
	s.Entries = s.Entries[1:]
	if _, err := r.Extend(t.Context(), s); err == nil {
		t.Error("it was written")
	}
}

func TestTheSecondWriterOfASegmentGetsTheFirst(t *testing.T) {
	r := newRig(t, 2)
	if got := r.extend(following(r.cursors[1], 25)); got.Cursor != r.cursors[2] {
		t.Errorf("got %+v, want %+v", got.Cursor, r.cursors[2])
	}
	other := r.cursors[1]
	other.Sum++
	if _, err := r.Extend(t.Context(), following(other, 1)); !errors.Is(err, ErrFork) {
		t.Errorf("after another segment of that number: %v", err)
	}
}

func TestEitherTheStopperOrAWriterTakesTheNextKey(t *testing.T) {
	for _, segments := range []int{0, 2} {
		r := newRig(t, segments)
		r.add(following(r.end(), 1))
		if err := r.Fence(t.Context(), r.cursors[segments]); !errors.Is(err, ErrGrown) {
			t.Errorf("a stopper behind the end: %v", err)
		}
		r = newRig(t, segments)
		if err := errors.Join(r.Fence(t.Context(), r.end()), r.Fence(t.Context(), r.end())); err != nil {
			t.Fatal(err)
		}
		if got := r.extend(following(r.end(), 1)); !got.Stopper {
			t.Errorf("a writer got %+v", got)
		}
	}
}

func TestACreateOnAFreedKeyDoesNotCount(t *testing.T) {
	r := newRig(t, 5)
	if err := r.Fence(t.Context(), r.end()); err != nil {
		t.Fatal(err)
	}
	r.now = r.now.Add(minAge)
	for number := range count(1, 4) {
		r.replace(number, nil)
	}
	// The first creates the key, and the second finds what the first has left there.
	for range 2 {
		if got := r.extend(following(r.cursors[1], 100)); !got.Stopper {
			t.Errorf("a writer that was paused got %+v", got.Cursor)
		}
	}
	if err := r.Fence(t.Context(), r.cursors[2]); !errors.Is(err, ErrGrown) {
		t.Errorf("a restore that was paused: %v", err)
	}
	if got, err := r.from(55); err != nil || !slices.Equal(got, []uint64{5}) {
		t.Errorf("read %v, %v", got, err)
	}
}

// pausedCreate holds a create up until a listing has been answered, and pause has returned.
type pausedCreate struct {
	bucket.Store
	listed chan struct{}
	pause  func()
}

func (s pausedCreate) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	defer func() { s.listed <- struct{}{} }()
	return s.Store.List(ctx, prefix, after)
}

func (s pausedCreate) Create(ctx context.Context, key string, body []byte) (string, error) {
	<-s.listed
	s.pause()
	return s.Store.Create(ctx, key, body)
}

func TestAListingVouchesForNoCreateOnAKeyThatIsFreedAfterIt(t *testing.T) {
	for name, segments := range map[string]int{"it shows the key unused": 1, "it shows an old segment there": 2} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, segments)
			r.now = r.now.Add(minAge)
			late := r.Chain
			late.Store = pausedCreate{r.Store, make(chan struct{}, 2), func() {
				r.add(following(r.end(), 10))
				r.add(following(r.end(), 10))
				if segments == 1 {
					r.now = r.now.Add(minAge)
				}
				r.replace(2, nil)
			}}
			got, err := late.Extend(t.Context(), following(r.cursors[1], 100))
			if err != nil || got.Cursor != r.end() {
				t.Errorf("got %+v, %v", got, err)
			}
		})
	}
}

func TestFromYieldsWhatFollowsAnIndex(t *testing.T) {
	r := newRig(t, 3*readAhead)
	for after, first := range map[uint64]uint64{0: 1, 19: 1, 20: 2, 1005: 100, r.end().Last.Index: r.end().Number + 1} {
		if got, err := r.from(after); err != nil || !slices.Equal(got, slices.Collect(count(first, r.end().Number))) {
			t.Errorf("after %d: %v, %v", after, got, err)
		}
	}
}

func TestFromSkipsNothing(t *testing.T) {
	forked := func(r *rig) []byte {
		object, _ := following(r.cursors[2], 9).encode(r.Key(3), 1)
		return object
	}
	for name, c := range map[string]struct {
		number uint64
		object func(*rig) []byte
		after  uint64
		want   []uint64
		err    error
	}{
		"missing":         {3, func(*rig) []byte { return nil }, 10, []uint64{1, 2}, ErrHole},
		"damaged":         {3, func(*rig) []byte { return []byte("x") }, 10, []uint64{1, 2}, ErrHole},
		"forked":          {3, forked, 10, []uint64{1, 2, 3}, ErrFork},
		"trimmed":         {1, func(*rig) []byte { return nil }, 10, nil, ErrTrimmed},
		"damaged earlier": {3, func(*rig) []byte { return []byte("x") }, 40, []uint64{4, 5}, nil},
	} {
		r := newRig(t, 5)
		r.replace(c.number, c.object(r))
		if got, err := r.from(c.after); !errors.Is(err, c.err) || !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, %v; want %v, %v", name, got, err, c.want, c.err)
		}
	}
}

func TestTrimKeepsWhatIsNeededYoungOrLast(t *testing.T) {
	for name, c := range map[string]struct {
		index uint64
		age   time.Duration
		lost  uint64
		want  []uint64
	}{
		"within a segment":      {index: 35, age: minAge, want: []uint64{3, 4, 5}},
		"at a segment's end":    {index: 40, age: minAge, want: []uint64{4, 5}},
		"past the end":          {index: 1000, age: minAge, want: []uint64{5}},
		"young":                 {index: 1000, age: minAge - time.Second, want: []uint64{1, 2, 3, 4, 5}},
		"damaged and spent":     {index: 40, age: minAge, lost: 2, want: []uint64{4, 5}},
		"damaged and not known": {index: 35, age: minAge, lost: 3, want: []uint64{3, 4, 5}},
	} {
		r := newRig(t, 5)
		if r.now = r.now.Add(c.age); c.lost != 0 {
			r.replace(c.lost, []byte("x"))
		}
		err := r.Trim(t.Context(), c.index, recallNone)
		if got, _ := r.Numbers(t.Context()); err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s: left %v, %v; want %v", name, got, err, c.want)
		}
	}
}

// deniesOrders is a bucket that takes no copy of an order.
type deniesOrders struct{ bucket.Store }

func (deniesOrders) Create(context.Context, string, []byte) (string, error) {
	return "", bucket.ErrDenied
}

func TestNoSegmentGoesBeforeItsOrdersAreCopied(t *testing.T) {
	r := newRig(t, 1)
	s := following(r.end(), 10)
	s.Orders = []*logpb.Order{{Index: 25, At: 7, Table: "wind"}}
	r.add(s)
	r.add(following(r.end(), 10))
	r.now = r.now.Add(minAge)

	denied := r.Chain
	denied.Store = deniesOrders{r.Store}
	err := denied.Trim(t.Context(), 1000, recallNone)
	if left, _ := r.Numbers(t.Context()); err == nil || !slices.Contains(left, 2) {
		t.Fatalf("with no copy made, it left %v, %v", left, err)
	}
	if err := r.Trim(t.Context(), 1000, recallNone); err != nil {
		t.Fatal(err)
	}
	r.expectCopy(s.Orders[0])
}

func (r *rig) expectCopy(order *logpb.Order) {
	r.Helper()
	copied, err := ReadOrder(r.Context(), r.Store, "c", layout.OrderKey("c", order.Index, order.At))
	if err != nil || !proto.Equal(copied, order) {
		r.Errorf("the copy is %v, %v", copied, err)
	}
}

// recallNone is the Recall of a state that has had no order.
func recallNone(_, _ uint64) ([]*logpb.Order, bool) { return nil, true }
