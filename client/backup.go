package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
)

// staleHoldPatience bounds the attempt to hold a stale backup, whose cluster probably has no majority.
const staleHoldPatience = 3 * time.Second

// Backup is BackupWith for a backup that has no name, and is held for the default time.
func (c *Client) Backup(ctx context.Context, w io.Writer, stale bool) error {
	_, err := c.BackupWith(ctx, w, &api.BackupRequest{Stale: stale})
	return err
}

// BackupWith writes a backup of the replicated state to w, and returns what holds its objects. Unless
// it is stale, a majority must confirm that the state is current. It tries the next node only if one
// refuses to begin.
func (c *Client) BackupWith(ctx context.Context, w io.Writer, request *api.BackupRequest) (held *api.BackupHold, err error) {
	err = c.beginTurns(false).try(ctx, false, 0, func(routed context.Context) error {
		stream, err := c.Recovery.Backup(routed, connect.NewRequest(request))
		if err != nil {
			return err
		}
		defer stream.Close()
		for err == nil && stream.Receive() {
			if hold := stream.Msg().GetHoldWith(); hold != nil {
				held, err = c.holdBackup(ctx, hold, request.Stale)
			} else {
				held = cmp.Or(stream.Msg().GetHeld(), held)
				_, err = w.Write(stream.Msg().Piece)
			}
		}
		return cmp.Or(err, stream.Err())
	})
	return held, err
}

func (c *Client) holdBackup(ctx context.Context, hold *api.HoldBackupRequest, stale bool) (*api.BackupHold, error) {
	if stale {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, staleHoldPatience)
		defer cancel()
	}
	held, err := c.Recovery.HoldBackup(ctx, connect.NewRequest(hold))
	switch {
	case err == nil:
		return held.Msg, nil
	case stale && api.RefusalIn(err) != nil:
		return &api.BackupHold{Caveat: fmt.Sprintf("its objects could not be held: %v", err)}, nil
	case stale:
		return &api.BackupHold{Id: hold.Id, Caveat: fmt.Sprintf("its hold, %s, could not be confirmed: %v", hold.Id, err)}, nil
	case api.RefusalIn(err) == nil: // It may have been placed, and the caller must release it.
		return &api.BackupHold{Id: hold.Id}, err
	}
	return nil, err
}
