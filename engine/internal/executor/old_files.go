package executor

import (
	"context"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// LacksChecksums reports whether a file is of the first two releases, in which nothing vouches for the footer. It reads only that.
func (e *Executor) LacksChecksums(ctx context.Context, objects model.Objects, file *model.File) (lacks bool, err error) {
	request := reading.Request{Selection: reading.Selection{Span: model.AllTime()}, Files: []*model.File{file}}
	request.Opened = func(opened *parquetfile.Reader) { lacks = !opened.HasChecksums() }
	request.Wants = func(int, int) bool { return false }
	err = e.summingReader(objects, scanAheadBytes).Each(ctx, request, func(*reading.Group) error { return nil })
	return lacks, err
}
