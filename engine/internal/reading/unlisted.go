package reading

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/tidewell-grid/keelson/model"
)

// Unlisted is a brief look at an object that no catalog vouches for. Anyone may have written it, so a long range is read
// within the room for long footers, and one that is longer than any footer of the engine's is refused.
type Unlisted struct {
	objects model.Objects
	footers model.Memory
	key     string

	mu   sync.Mutex
	held model.Reservation
	// unread is set once the bucket has failed.
	unread error
}

// NewUnlisted begins a look, which Close ends.
func NewUnlisted(objects model.Objects, footers model.Memory, key string) *Unlisted {
	return &Unlisted{objects: objects, footers: footers, key: key, held: footers.Empty()}
}

// Fetch is a parquetfile.Fetch that reads one range at a time. A long range takes over the room of the one before.
func (u *Unlisted) Fetch(ctx context.Context, offset, length int64) (data []byte, _ error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.unread != nil || length > longestFooterBytes {
		return nil, cmp.Or(u.unread, errors.New("its footer is too long"))
	}
	if length > shortFooterBytes {
		u.Close()
		taken, err := u.footers.Reserve(ctx, "", length*memoryPerFooterByte)
		if err != nil {
			return nil, err
		}
		u.held = taken
	}
	data, u.unread = u.objects.GetRange(ctx, u.key, offset, length)
	return data, u.unread
}

// FetchRows is a parquetfile.Fetch for a caller that has its own memory for the range.
func (u *Unlisted) FetchRows(ctx context.Context, offset, length int64) ([]byte, error) {
	data, err := u.objects.GetRange(ctx, u.key, offset, length)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.unread = cmp.Or(u.unread, err)
	return data, err
}

// Blame makes a refusal of an error that is the object's fault, as it can be only if that was read.
func (u *Unlisted) Blame(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	return cmp.Or(u.unread, ctx.Err(), model.Refuse(model.Invalid, "%v", err))
}

// Close gives the room back.
func (u *Unlisted) Close() {
	u.held.Release()
	u.held = u.footers.Empty()
}
