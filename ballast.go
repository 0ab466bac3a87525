package keelson

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/quota"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

// keepBallast adds a writer's chores for the room that a full bucket needs.
func (n *Node) keepBallast() {
	const look = 500 * time.Millisecond
	ballast := &quota.Ballast{
		Store: n.transfers.As(transfer.Maintenance).For("ballast"), Runtime: machine.System(), Full: n.bucketFull,
		SetFull: func(ctx context.Context, version uint64, value []byte) error {
			ctx, cancel := context.WithTimeout(ctx, time.Second) // The answer may wait for the archive, which has no room.
			defer cancel()
			_, err := n.CompareAndSet(ctx, quota.FullKey, version, value)
			return err
		},
	}
	// A leader of an earlier release would never let the uploads resume, and to delete a version frees nothing.
	useful := func() bool { return n.replica.Roster().Level >= level.Eight && !n.store.KeepsVersions() }
	n.quota.Held = func() bool { return n.bucketFull().Version != 0 }
	n.WhileLeading(look, func(ctx context.Context) error {
		return ballast.Tend(ctx, useful() && errors.Is(n.store.Failure(), bucket.ErrFull))
	})
	n.chores = append(n.chores, func(ctx context.Context) {
		for pause := look; machine.System().Sleep(ctx, pause) == nil; {
			if pause = look; useful() && ballast.Lay(ctx, n.quota.Uploaded()) != nil {
				pause = time.Minute // The uploads themselves show what is wrong.
			}
		}
	})
}

func (n *Node) bucketFull() model.Value {
	if view := n.replica.View(); view != nil {
		return view.Value(quota.FullKey)
	}
	return model.Value{}
}
