package reading

import (
	"context"
	"iter"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
)

// A batch has up to batchGroups, and may fetch leastBatchBytes however little its reader may fetch ahead. That is about a field of a file.
const batchGroups, leastBatchBytes = groupsAhead / 4, 2 << 20

// batchesOf gathers the groups that are to be fetched together. Only those of a file that is laid out by field gain by that.
func (p *pipeline) batchesOf(file *parquetfile.Reader, groups iter.Seq[*Group]) iter.Seq[[]*Group] {
	return func(yield func([]*Group) bool) {
		var batch []*Group
		var bytes int64
		for g := range groups {
			missing := g.stored.Missing()
			full := !file.ByField() || len(batch) == batchGroups || bytes+missing > max(p.chunks.size, leastBatchBytes)
			if full && len(batch) > 0 {
				if !yield(batch) {
					return
				}
				batch, bytes = nil, 0
			}
			batch, bytes = append(batch, g), bytes+missing
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// start has a batch fetched, and hands its groups on. They share the bytes, so the last gives the room back.
func (p *pipeline) start(ctx context.Context, batch []*Group) (err error) {
	fetched, stored, missing := make(chan struct{}), make([]*parquetfile.Group, len(batch)), int64(0)
	for i, g := range batch {
		g.fetched, g.done = fetched, make(chan struct{})
		stored[i], missing = g.stored, missing+g.stored.Missing()
	}
	last := batch[len(batch)-1]
	if last.held, err = p.chunks.take(ctx, missing); err != nil {
		return err
	}
	fetch := func() error {
		if err := parquetfile.FetchTogether(ctx, stored); err != nil {
			return Blame(p.Files[last.File], err)
		}
		close(fetched)
		return nil
	}
	if missing > 0 {
		p.tasks.Go(fetch)
	} else if err := fetch(); err != nil {
		return err
	}
	for _, g := range batch {
		if err := send(ctx, p.groups, g); err != nil {
			return err
		}
	}
	return nil
}
