package maintenance

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// A restored state may be about to delete objects whose rows are to be taken back. The restore lists those, a key
// to a line. While the sweep is held they are spared as orphans are, and once it is released it finds them.

// WriteWanted is for the restore that begins an epoch.
func WriteWanted(ctx context.Context, store bucket.Store, epoch uint64, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	_, etag, _ := store.Get(ctx, layout.WantedKey(epoch)) // A restore that was broken off may have left one.
	if _, err := bucket.Replace(ctx, store, layout.WantedKey(epoch), []byte(strings.Join(keys, "\n")), etag); err != nil {
		return fmt.Errorf("write %s: %w", layout.WantedKey(epoch), err)
	}
	return nil
}

// wantedKeys returns those that must stay in a state. It reads them once in a term.
func (l *leader) wantedKeys(ctx context.Context, view *state.View) (map[string]bool, error) {
	if view.Roster().Epoch <= 1 || !view.Jobs().Sweep().Held {
		l.wanted = nil
	} else if l.wanted == nil {
		ctx, cancel := l.Runtime.WithTimeout(ctx, maxPatience)
		defer cancel()
		key := layout.WantedKey(view.Roster().Epoch)
		body, _, err := l.Bucket.Get(ctx, key)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, fmt.Errorf("read %s: %w", key, err)
		}
		l.wanted = map[string]bool{}
		for wanted := range strings.SplitSeq(string(body), "\n") {
			l.wanted[wanted] = true
		}
	}
	return l.wanted, nil
}
