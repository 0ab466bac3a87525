package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// The log of a cluster below level 3 cannot hold a backup's objects, yet a backup from just before the
// finish is the way back from an upgrade. Its hold therefore waits in the bucket, as a note.

func notePrefix(view *state.View) string {
	return fmt.Sprintf("%sbackups/%d/", model.OwnPrefix, view.Roster().Epoch)
}

// noteKey keeps the hold of a history that has ended from the third release, which would take it for one of its own.
func noteKey(view *state.View, hold *logpb.Hold) string {
	key := notePrefix(view) + model.ID(hold.Id).String()
	if hold.Lost {
		key += ".lost"
	}
	return key
}

// NoteHold leaves a valid hold for TakeNotedHolds. It is safe to repeat.
func NoteHold(ctx context.Context, store bucket.Store, view *state.View, hold *logpb.Hold) error {
	body, err := proto.Marshal(hold)
	if err == nil {
		_, err = store.Create(ctx, noteKey(view, hold), body)
	}
	if errors.Is(err, bucket.ErrPrecondition) {
		return nil
	}
	return err
}

// TakeNotedHolds has each noted hold placed for what is left of its time, and deletes its note. Nothing bounded
// the notes, so the newest go first, and those that find no room are given up. current returns the present state.
func TakeNotedHolds(ctx context.Context, store bucket.Store, current func() *state.View, place func(*logpb.Hold) error) error {
	var keys []string
	for note, err := range bucket.Objects(ctx, store, notePrefix(current())) {
		if err != nil {
			return err
		}
		keys = append(keys, note.Key)
	}
	slices.Sort(keys)
	for _, key := range slices.Backward(keys) {
		if err := takeNote(ctx, store, current(), key, place); err != nil {
			return err
		}
	}
	return nil
}

func takeNote(ctx context.Context, store bucket.Store, view *state.View, key string, place func(*logpb.Hold) error) error {
	body, _, err := store.Get(ctx, key)
	if err != nil {
		return err
	}
	var hold logpb.Hold
	if proto.Unmarshal(body, &hold) != nil || len(hold.Id) != len(model.ID{}) || key != noteKey(view, &hold) {
		return nil //nolint:nilerr // it is not Keelson's
	}
	hold.Keep -= max(0, view.Clock().Wall-model.ID(hold.Id).Timestamp().UnixNano())
	if hold.Keep > 0 && view.Jobs().Hold(hold.Id) == nil && hasRoom(view, &hold) {
		if err := place(&hold); err != nil {
			return err
		}
	}
	return store.Delete(ctx, []string{key})
}

// hasRoom leaves half of the places to new backups, unless the noted one is within the grace and so still whole.
func hasRoom(view *state.View, hold *logpb.Hold) bool {
	clock, room := jobs.Clock(view.Clock()), jobs.MaxHolds
	if (jobs.Tombstone{At: hold.Now}).Due(clock) {
		room /= 2
	}
	for placed := range view.Jobs().Holds(clock) {
		if jobs.Stands(placed, clock.Now) {
			room--
		}
	}
	return room > 0
}
