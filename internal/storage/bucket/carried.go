package bucket

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/model"
)

// CarriedPrefix holds the bytes of the adopted files that a mirror has carried into this bucket.
//
// An original's own key will not do for those. It may stand for several versions, and may be used again, so that a late
// DELETE would take a live file's object.
const CarriedPrefix = model.CarriedPrefix

// CarriedKey returns where a mirror stores the object of a file. It differs from the file's key only for an adopted one.
func CarriedKey(key string) string {
	if alias, adopted := model.ParseAlias(key); adopted {
		return CarriedPrefix + alias.ID.String()
	}
	return key
}

// readCarried says in the reply's Key where it has read the file.
func (c *Copies) readCarried(ctx context.Context, r Request, alias model.Alias) (Reply, error) {
	r.Key = CarriedKey(alias.Key())
	reply, err := c.Send(ctx, r)
	reply.Key = r.Key
	return reply, err
}

// readAnywhere is read for a bucket that may once have been a standby.
func (c *Copies) readAnywhere(ctx context.Context, r Request, alias model.Alias) (Reply, error) {
	if c.lastFound(alias) == carried {
		return c.readCarried(ctx, r, alias)
	}
	reply, err := c.read(ctx, r, alias)
	if !errors.Is(err, ErrNotFound) {
		return reply, err
	}
	reply, carriedErr := c.readCarried(ctx, r, alias)
	switch {
	case carriedErr == nil:
		c.remember(alias.ID, carried)
	case errors.Is(carriedErr, ErrNotFound):
		return Reply{}, err
	}
	return reply, carriedErr
}

// carried is remembered of a file that was found at its CarriedKey. Any other Copy has an ETag.
var carried = Copy{}
