package voter

import (
	"errors"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// ErrGap says that the log does not continue a learner's state.
var ErrGap = errors.New("the log does not continue this state")

// Following returns the next of the applied entries that follow a learner's position, or nil if
// there are none yet. Any goroutine may call it.
func (l *Log) Following(after model.Position, applied uint64) (*peerpb.Entries, error) {
	if after.Index >= applied {
		return nil, nil
	}
	term, err := l.Term(after.Index)
	if last := l.last().Index; err != nil || term != after.Term || applied > last {
		return nil, ErrGap
	}
	entries, err := l.Entries(after.Index+1, applied+1, l.feedBytes)
	if err != nil {
		return nil, ErrGap
	}
	first := StateEntry(entries[0])
	batch := &peerpb.Entries{First: first.Index, Term: first.Term, Reconfigures: first.Reconfigures, Data: make([][]byte, 0, len(entries))}
	for _, e := range entries {
		entry := StateEntry(e)
		if entry.Term != first.Term || entry.Reconfigures != first.Reconfigures {
			break
		}
		batch.Data = append(batch.Data, entry.Data)
	}
	if !l.replica.View().BlankVoids(batch.First, batch.Data) {
		return nil, ErrGap
	}
	return batch, nil
}

// News answers a learner. The label must have been read after its Ask arrived.
func News(ask *peerpb.Ask, label model.Read, status roster.Status) *peerpb.News {
	news := &peerpb.News{
		Seq: ask.GetSeq(), Index: label.Index, IndexTerm: label.Term, Staleness: int64(label.Staleness),
		Term: status.Term, Leader: status.Leader, Tolerance: int32(status.Tolerance),
	}
	for _, id := range slices.Sorted(maps.Keys(status.Near)) {
		news.Writers = append(news.Writers, peerpb.NewReport(id, status.Near[id]))
	}
	return news
}

// SubmitFor takes a learner's request. Its role bounds what it may ask: whatever a client may, and
// for a compactor its claims, but nothing that only a leader proposes.
func (c *Core) SubmitFor(role model.Role, op *peerpb.Op, done requests.Done) {
	if command := op.GetCommand(); len(command) > 0 && !state.MayPropose(role, command) {
		done(model.Position{}, model.Refuse(model.Denied, "a %s may not propose this command", role))
		return
	}
	c.Submit(op, done)
}
