package fence

import (
	"context"
	"fmt"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// lostHead stands for a head that has been deleted or damaged. It is of no epoch, and so shuts no job out: any may have passed it.
var lostHead = layout.Head{Node: "lost"}

// doWithoutHead lets the next swap create a head in place of one that has been deleted, or of a damaged one with an ETag.
//
// That may have named a later term, a restore, or entries that this log has lost. So this leader first saves a new
// entry, which it cannot after a later term. It then waits for the archive, which takes none after a restore's
// fence, and none from a log that was rolled back. An archive that waits for a checkpoint, which needs the head, shows
// both by its end. If a restore fences it after either proof, only one of the two can write the head.
func (g *Gate) doWithoutHead(ctx context.Context, etag string) error {
	view := g.View()
	id := ulid.MustNew(ulid.Timestamp(view.Clock().Present()), g.Runtime)
	at, err := g.Term.Propose(ctx, state.EncodeMark(id))
	switch {
	case err != nil:
	case g.Term.ArchiveNeedsCheckpoint():
		err = g.Term.CheckArchiveEnd(ctx)
	default:
		err = g.Term.AwaitArchived(ctx, at.Index)
	}
	if err != nil {
		return fmt.Errorf("%w, since the archive does not vouch for this log: %w", ErrHeadMissing, err)
	}
	g.Logger.Warn(layout.HeadKey + " is lost; writing it again")
	g.etag, g.found = etag, lostHead
	return nil
}
