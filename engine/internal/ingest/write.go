package ingest

import (
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/txn"
)

// write is one request's points.
type write struct {
	*txn.Write
	tables map[string]*points.Pile
	options
	bytes  int
	weight weight
	// ticket is nil for a write that has passed no door.
	ticket *ticket
	// uploads is the flusher's until the write has its outcome.
	uploads *uploads
}

func newWrite(begun *txn.Write, bytes int) write {
	return write{Write: begun, bytes: bytes, uploads: new(uploads)}
}

// wait returns the write's outcome. It waits for that even after the client has left, because the points take
// memory until then.
func (w write) wait() error {
	err := w.Wait()
	*w.uploads = uploads{}
	if errors.Is(err, txn.ErrInDoubt) {
		return fmt.Errorf("%w; writing its points again is safe", err)
	}
	return err
}

// standing returns, by table, the rows of some writes that no delete has taken, and an upload that is yet to hold them.
func standing(draft txn.Draft, writes []write) (tables map[string][]*points.Pile, uploads map[string]*upload) {
	tables, uploads = map[string][]*points.Pile{}, map[string]*upload{}
	for _, w := range writes {
		for table, pile := range w.tables {
			if pile = withoutDeleted(draft, table, pile); len(pile.Times) == 0 {
				continue
			}
			u := uploads[table]
			if u == nil {
				u = &upload{content: uploadContent{version: draft.Version}}
			}
			u.writes, u.content.writes, u.content.rows = append(u.writes, w), u.content.writes+1, u.content.rows+len(pile.Times)
			tables[table], uploads[table] = append(tables[table], pile), u
		}
	}
	return tables, uploads
}

func withoutDeleted(draft txn.Draft, table string, pile *points.Pile) *points.Pile {
	if len(draft.Deletes[table]) == 0 {
		return pile
	}
	const shard = "" // A flush's files are in the shard with no name.
	var kept []points.Run
	for row := range uint32(len(pile.Times)) {
		if !draft.Hides(table, shard, pile.Times[row], func(name string) string { return pile.TagOf(row, name) }) {
			kept = points.AppendRun(kept, points.Run{From: row, To: row + 1})
		}
	}
	rest := new(points.Pile)
	rest.Add(&pile.Vectors, kept, 0)
	return rest
}
