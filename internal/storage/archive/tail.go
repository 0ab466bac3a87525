package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// MaxTailBytes bounds the entries of a tail that goes into one object.
const MaxTailBytes = 64 << 20

// Tail is the end of one writer's log. Its entries need not be committed, so only a restore may add them to the chain.
type Tail struct {
	// Entries follow Start.
	Start   model.Position
	Entries []state.Entry
}

// Last returns where the log ends.
func (t Tail) Last() model.Position { return t.at(len(t.Entries)) }

// at returns the position after so many entries.
func (t Tail) at(count int) model.Position {
	if count == 0 {
		return t.Start
	}
	e := t.Entries[count-1]
	return model.Position{Index: e.Index, Term: e.Term}
}

// After returns the entries that follow a position. It reports false unless the log has that very position, and so all that led to it.
func (t Tail) After(from model.Position) ([]state.Entry, bool) {
	if from.Index < t.Start.Index || from.Index > t.Last().Index {
		return nil, false
	}
	count := int(from.Index - t.Start.Index)
	return t.Entries[count:], t.at(count) == from
}

// Fits reports whether some entries may go into one object.
func Fits(entries []state.Entry) bool {
	bytes := 0
	for _, e := range entries {
		bytes += len(e.Data)
	}
	return bytes <= MaxTailBytes
}

// LeaveTail puts a writer's tail into the bucket, in place of any earlier one.
func LeaveTail(ctx context.Context, store bucket.Store, writer uint64, tail Tail) error {
	key := layout.TailKey(writer)
	s := &Segment{After: Cursor{Last: tail.Start}, Entries: make([]Entry, len(tail.Entries))}
	for i, e := range tail.Entries {
		s.Entries[i].Entry = e
	}
	object, err := s.encode(key, 0)
	if err != nil {
		return err
	}
	_, etag, err := store.Get(ctx, key)
	if err == nil || errors.Is(err, bucket.ErrNotFound) {
		_, err = bucket.Replace(ctx, store, key, object, etag)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", key, err)
	}
	return nil
}

// ReadTail returns the tail that a writer has left, or bucket.ErrNotFound, or ErrDamaged.
func ReadTail(ctx context.Context, store bucket.Store, writer uint64) (Tail, error) {
	s, err := readSegment(ctx, store, layout.TailKey(writer))
	if err != nil {
		return Tail{}, err
	}
	tail := Tail{Start: s.Start(), Entries: make([]state.Entry, len(s.Entries))}
	for i, e := range s.Entries {
		tail.Entries[i] = e.Entry
	}
	return tail, nil
}

// ComposeStopper returns a stopper that holds the last entries of an epoch. The view must be that of the last of them.
//
// They go into the stopper, and not before it, since they may be uncommitted. One create then both chooses them and
// keeps the old writers from going on with others.
func ComposeStopper(view *state.View, after Cursor, entries []state.Entry) (*Segment, error) {
	s, err := Compose(view, after, nil, entries)
	if err != nil {
		return nil, err
	}
	s.Stopper, s.Hash = true, view.Hash()
	s.setCursor(0, 0)
	return s, nil
}
