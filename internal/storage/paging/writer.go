package paging

import (
	"errors"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/state/replica"
)

// A writer cannot send a checkpoint's blocks, since it has edited the very ones that are read most. It sends the files
// in them instead, as they were at the reader's index, which it finds by undoing its latest edits.

// MaxReplyBytes is about the most that a reply holds of files.
const MaxReplyBytes = 4 << 20

// Request asks for a part of the catalog at an index, where it has a hash.
type Request struct {
	Index, Hash uint64
	// Query asks for its first Files. Without one the request is for the tables.
	Query *catalog.Query
	Files int
}

// Reply answers a Request.
type Reply struct {
	// Files adds them to an empty catalog. If there are More, it holds at least one.
	Files  catalog.Edits
	More   bool
	Tables []string
}

// Answer returns the reply of a replica that holds its whole catalog, and has applied the request's index.
func Answer(from *replica.Replica, request Request) (reply Reply, _ error) {
	files, err := from.CatalogAt(request.Index, request.Hash, request.Query)
	if err != nil {
		return reply, err
	}
	if request.Query == nil {
		return Reply{Tables: slices.Collect(files.Tables())}, nil
	}
	reply.Files, reply.More = files.Extract(*request.Query, request.Files, MaxReplyBytes)
	return reply, nil
}

func (r Reply) batch(q catalog.Query) (batch, error) {
	files := catalog.New(&packed.Map{})
	files.Begin(q.AddedAfter + 1)
	if err := files.Apply(r.Files); err != nil {
		return batch{}, err
	}
	b := batch{files.Freeze(), q, int64(len(r.Files)), int64(len(r.Files))}
	if r.More {
		for file := range b.files.Files(q) {
			b.query.Through = new(catalog.CursorAt(file))
		}
		if b.query.Through == nil {
			return batch{}, errors.New("it sent none of the files")
		}
	}
	return b, nil
}
