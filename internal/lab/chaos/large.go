package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/model"
)

// LargeChange returns a change that adds many files to a table that is not checked.
func LargeChange(files, metaBytes int) *api.CommitRequest {
	const table = "large"
	request, now := &api.CommitRequest{Id: model.NewID().String()}, api.TimeOf(time.Now().UnixNano())
	for range files {
		id, meta := model.NewID().String(), make([]byte, metaBytes)
		_, _ = rand.Read(meta) // it never fails
		request.Add = append(request.Add, &api.File{Id: id, Key: table + "/" + id, Table: table, MinTime: now, MaxTime: now, Rows: 1, Bytes: 1, Meta: meta})
	}
	return request
}

// Commit sends a change once, and does not record it. It uses protobuf, since megabytes of the
// load's JSON would keep a small machine busy.
func (s *Stage) Commit(ctx context.Context, n *local.Node, request *api.CommitRequest) error {
	_, err := api.NewCatalogServiceClient(s.HTTP, n.URL()).Commit(ctx, connect.NewRequest(request))
	return err
}

// bloat writes more to the log than a writer keeps. Each change also removes a file that is not
// live, so it is refused and the catalog stays small.
func (s *Stage) bloat(n *local.Node) {
	const changes, files = 280, 1000 // a little over a megabyte each
	for range changes {
		request := LargeChange(files, model.MaxMetaBytes)
		request.Remove = LargeChange(1, 0).Add
		s.Await("a large change is refused by the state", func(ctx context.Context) error {
			err := s.Commit(ctx, n, request)
			if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.Conflict {
				return errors.Join(errors.New("it met no conflict"), err)
			}
			return nil
		})
	}
}
