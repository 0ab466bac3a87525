package executor

import (
	"context"
	"io"
	"slices"
	"sync"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// survey is what a rewrite must know before it writes: the columns of its inputs, and which rows are hidden.
type survey struct {
	schema              parquetfile.Schema
	rows, cells, points uint64
	account             model.Rewritten
	extent              extent
	outlines            []outline
}

// surveyOf reads the footers, and the tags and times of the files in which something may be hidden.
func surveyOf(ctx context.Context, reader reading.Reader, files []model.File) (survey, error) {
	s := survey{schema: parquetfile.RewriteSchema(), account: model.Rewritten{Deleted: map[uint64]uint64{}}}
	request := reading.Request{Selection: reading.Selection{Span: model.AllTime(), Projection: parquetfile.Projection{NoCells: true}}}
	hiders := make([]*reading.Hider, len(files))
	for i, file := range files {
		hiders[i] = hiders[max(i-1, 0)].For(&files[i])
		file.PendingDeletes, file.Expired = nil, nil
		request.Files = append(request.Files, &file)
	}
	request.Wants = func(file, _ int) bool { return hiders[file] != nil }
	request.Opened = func(file *parquetfile.Reader) {
		s.schema.Grow(func() { s.schema.Include(file) })
		s.rows, s.cells, s.points = s.rows+file.Rows(), s.cells+file.Cells(), s.points+file.Points()
		s.extent.include(file)
		s.outlines = append(s.outlines, outlineOf(&files[len(s.outlines)], file))
	}
	err := reader.Each(ctx, request, func(g *reading.Group) error {
		s.countHidden(g, &files[g.File], hiders[g.File])
		return nil
	})
	return s, err
}

func (s *survey) countHidden(g *reading.Group, file *model.File, hider *reading.Hider) {
	var spelling []byte
	for _, run := range g.Runs {
		spelling = g.AppendSeries(spelling[:0], run.From)
		series, times := points.Series(spelling), g.Times[run.From:run.To]
		if !hider.Touches(series, model.Span{Min: times[0], Max: times[len(times)-1]}) {
			continue
		}
		deletes := hider.DeletesOf(series)
		for _, time := range times {
			if i := slices.IndexFunc(deletes, func(d *model.Delete) bool { return d.Span.Holds(time) }); i >= 0 {
				s.account.Deleted[deletes[i].Index]++
			} else if slices.ContainsFunc(file.Expired, func(span model.Span) bool { return span.Holds(time) }) {
				s.account.Expired++
			}
		}
	}
}

// mostTailBytes allows for a tail being widened to whole blocks of its checksum table.
const mostTailBytes = parquetfile.TailBytes + 32<<10

// tails keeps the end of each of some files, which is the whole of a small one, so that it is fetched once.
type tails struct {
	objects model.Objects
	// sizes has those of the files whose ends are kept, which take up to so many bytes.
	sizes map[string]int64
	bytes uint64
	kept  sync.Map
}

// newTails keeps the ends of as many files as fit in some memory.
func newTails(objects model.Objects, files []model.File, memory int64) *tails {
	t := &tails{objects: objects, sizes: make(map[string]int64, len(files))}
	for i := range files {
		if bytes := t.bytes + min(files[i].Bytes, mostTailBytes); bytes <= uint64(memory) {
			t.sizes[files[i].Key], t.bytes = int64(files[i].Bytes), bytes
		}
	}
	return t
}

func (t *tails) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if offset+length != t.sizes[key] || length > mostTailBytes {
		return t.objects.GetRange(ctx, key, offset, length)
	}
	if data, ok := t.kept.Load(key); ok && int64(len(data.([]byte))) == length {
		return data.([]byte), nil
	}
	data, err := t.objects.GetRange(ctx, key, offset, length)
	if err == nil {
		t.kept.Store(key, data)
	}
	return data, err
}

// fetchIfSmall reads a lone small file whole. It may decode to hundreds of times its size, and a rewrite that held
// that much while it waited for the bucket would make the others wait too.
func fetchIfSmall(ctx context.Context, objects model.Objects, files []model.File) (model.Objects, error) {
	const smallBytes = 8 << 20
	if len(files) != 1 || files[0].Bytes > smallBytes {
		return objects, nil
	}
	data, err := objects.GetRange(ctx, files[0].Key, 0, int64(files[0].Bytes))
	return fetched{objects, files[0].Key, data}, reading.Blame(&files[0], err)
}

// fetched holds the one file that a rewrite reads.
type fetched struct {
	others model.Objects
	key    string
	data   []byte
}

func (f fetched) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if key != f.key {
		return f.others.GetRange(ctx, key, offset, length)
	}
	if offset < 0 || length < 0 || offset+length > int64(len(f.data)) {
		return nil, io.ErrUnexpectedEOF
	}
	return f.data[offset : offset+length : offset+length], nil
}
