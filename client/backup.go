package client

import (
	"context"
	"io"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
)

// Backup writes a backup of the replicated state to w. Unless stale is set, a majority must
// confirm that the state is current. It tries the next node only if one refuses to begin.
func (c *Client) Backup(ctx context.Context, w io.Writer, stale bool) error {
	return c.try(ctx, false, func(ctx context.Context) error { return c.backup(ctx, w, stale) })
}

func (c *Client) backup(ctx context.Context, w io.Writer, stale bool) error {
	stream, err := c.Recovery.Backup(ctx, connect.NewRequest(&api.BackupRequest{Stale: stale}))
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		if _, err := w.Write(stream.Msg().Piece); err != nil {
			return err
		}
	}
	return stream.Err()
}
