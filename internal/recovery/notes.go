package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// The log of a cluster below level 3 cannot hold a backup's objects, yet a backup from just before the
// finish is the way back from an upgrade. Its hold therefore waits in the bucket, as a note.

// noteKey keeps the hold of a history that has ended from the third release, which would take it for one of its own.
func noteKey(epoch uint64, hold *logpb.Hold) string {
	key := layout.BackupPrefix(epoch) + model.ID(hold.Id).String()
	if hold.Lost {
		key += ".lost"
	}
	return key
}

// NoteHold leaves a valid hold for TakeNotedHolds. It is safe to repeat.
func NoteHold(ctx context.Context, store bucket.Store, view *state.View, hold *logpb.Hold) error {
	body, err := proto.Marshal(hold)
	if err == nil {
		_, err = store.Create(ctx, noteKey(view.Roster().Epoch, hold), body)
	}
	if errors.Is(err, bucket.ErrPrecondition) {
		return nil
	}
	return err
}

// TakeNotedHolds has each noted hold placed for what is left of its time, and deletes its note. Nothing bounded
// the notes, so those that are still whole go first, each kind from the newest, and those that find no room are given up.
// current returns the present state.
func TakeNotedHolds(ctx context.Context, store bucket.Store, current func() *state.View, place func(*logpb.Hold) error) error {
	epoch := current().Roster().Epoch
	keys, err := listNotes(ctx, store, epoch)
	if err != nil {
		return err
	}
	var whole, late []*logpb.Hold
	for _, key := range keys {
		switch hold, err := readNote(ctx, store, epoch, key); {
		case err != nil:
			return err
		case hold == nil:
		case isLate(hold, current()):
			late = append(late, hold)
		default:
			whole = append(whole, hold)
		}
	}
	for _, hold := range append(whole, late...) {
		if err := takeNote(ctx, store, current(), hold, place); err != nil {
			return err
		}
	}
	return nil
}

// isLate reports whether a noted hold may have lost objects.
func isLate(hold *logpb.Hold, view *state.View) bool {
	return (garbage.Tombstone{At: hold.Now}).Due(jobs.Clock(view.Clock()))
}

// listNotes returns the keys of an epoch's notes, newest first.
func listNotes(ctx context.Context, store bucket.Store, epoch uint64) (keys []string, err error) {
	for note, err := range bucket.Objects(ctx, store, layout.BackupPrefix(epoch)) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, note.Key)
	}
	slices.Sort(keys)
	slices.Reverse(keys)
	return keys, nil
}

// readNote returns nil for an object that is not Keelson's.
func readNote(ctx context.Context, store bucket.Store, epoch uint64, key string) (*logpb.Hold, error) {
	body, _, err := store.Get(ctx, key)
	hold := new(logpb.Hold)
	if err != nil || proto.Unmarshal(body, hold) != nil || len(hold.Id) != len(model.ID{}) || key != noteKey(epoch, hold) {
		return nil, err
	}
	return hold, nil
}

// readNotes returns the holds that wait in the notes of the epoch that ends, as if they had been placed. No later
// epoch reads those notes, so each restore must pass them on.
func (p *past) readNotes(ctx context.Context, store bucket.Store, epoch uint64) (holds []*logpb.Hold, err error) {
	keys, err := listNotes(ctx, store, epoch)
	if err != nil {
		return nil, err
	}
	newer, clock := p.newerHolds(), jobs.Clock(p.latest.Clock())
	for _, key := range keys {
		hold, err := readNote(ctx, store, epoch, key)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, fmt.Errorf("read %s: %w", key, err)
		}
		if hold == nil || p.latest.Jobs().Hold(hold.Id) != nil || slices.ContainsFunc(newer, func(h *logpb.Hold) bool { return bytes.Equal(h.Id, hold.Id) }) {
			continue
		}
		taken := model.ID(hold.Id).Timestamp().UnixNano()
		hold.At, hold.Until = cmp.Or(hold.At, taken), taken+min(hold.Keep, math.MaxInt64-taken)
		if hold.Late = isLate(hold, p.latest); garbage.Stands(hold, clock.Now+1) {
			holds = append(holds, hold)
		}
	}
	return holds, nil
}

func takeNote(ctx context.Context, store bucket.Store, view *state.View, hold *logpb.Hold, place func(*logpb.Hold) error) error {
	key := noteKey(view.Roster().Epoch, hold)
	hold.Keep -= max(0, view.Clock().Wall-model.ID(hold.Id).Timestamp().UnixNano())
	if hold.Keep > 0 && view.Jobs().Hold(hold.Id) == nil && hasRoom(view, hold) {
		if err := place(hold); err != nil {
			return err
		}
	}
	return store.Delete(ctx, []string{key})
}

// hasRoom leaves half of the places to new backups, unless the noted one is within the grace and so still whole.
func hasRoom(view *state.View, hold *logpb.Hold) bool {
	clock, room := jobs.Clock(view.Clock()), garbage.MaxHolds
	if isLate(hold, view) && !view.Jobs().HasStay(hold.Id) {
		room /= 2
	}
	for placed := range view.Jobs().Holds(clock) {
		if garbage.Stands(placed, clock.Now) {
			room--
		}
	}
	return room > 0
}
