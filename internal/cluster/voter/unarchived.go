package voter

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/model"
)

// Unarchived returns the durable entries that the archive lacks, committed or not, and the position that they follow.
// It reports false unless this log is known to reach back to the archive's end.
func (c *Core) Unarchived() (start model.Position, entries []*raftpb.Entry, known bool) {
	end, last := max(c.archive.End().Last.Index, c.archive.shown.Index), c.log.last()
	switch {
	case end == 0, end+1 < c.log.First():
		return model.Position{}, nil, false
	case end >= last.Index:
		return last, nil, true
	}
	term, err := c.log.Term(end)
	must(err)
	entries, err = c.log.Entries(end+1, last.Index+1, math.MaxUint64)
	must(err)
	return model.Position{Index: end, Term: term}, entries, true
}
