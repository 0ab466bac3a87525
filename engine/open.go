package engine

import (
	"context"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// readAhead is how many files are opened ahead of need, to hide the bucket's latency.
const readAhead = 32

// opener reads a file's footer.
type opener func(context.Context, model.File) (*parquetfile.Reader, error)

func openerOf(objects model.Objects) opener {
	return func(ctx context.Context, file model.File) (*parquetfile.Reader, error) {
		return reading.Open(ctx, objects, &file)
	}
}

// openAhead returns a function that opens the files in turn.
func openAhead(ctx context.Context, open opener, files []model.File) (next func() (*parquetfile.Reader, error)) {
	type opened struct {
		reader *parquetfile.Reader
		err    error
	}
	var started []chan opened
	return func() (*parquetfile.Reader, error) {
		for ; len(files) > 0 && len(started) < readAhead; files = files[1:] {
			file, result := files[0], make(chan opened, 1)
			started = append(started, result)
			go func() {
				reader, err := open(ctx, file)
				result <- opened{reader, err}
			}()
		}
		result := <-started[0]
		started = started[1:]
		return result.reader, result.err
	}
}

// eachFile opens the files in turn.
func eachFile(ctx context.Context, open opener, files []model.File, visit func(*model.File, *parquetfile.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	next := openAhead(ctx, open, files)
	for i := range files {
		reader, err := next()
		if err != nil {
			return err
		}
		if err := visit(&files[i], reader); err != nil {
			return err
		}
	}
	return nil
}

// eachRow visits the stored rows that may lie within a span, hidden or not. It reads no field.
func eachRow(ctx context.Context, file *model.File, reader *parquetfile.Reader, within model.Span, visit func(points.Row)) error {
	var vectors points.Vectors
	for group, span := range reader.Spans() {
		if !span.Overlaps(within) {
			continue
		}
		if err := reader.Group(group, parquetfile.Projection{NoCells: true}).Read(ctx, &vectors); err != nil {
			return reading.Blame(file, err)
		}
		new(points.Frame).AddVectors(&vectors, 0, func(row points.Row) bool {
			visit(row)
			return false
		})
	}
	return nil
}
