package executor

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// Match counts stored rows, as a rewrite does: one that was written twice may count twice.
func (e *Executor) Match(ctx context.Context, objects model.Objects, files []model.File, d model.Delete) (model.Match, error) {
	tags, fields := map[string]bool{}, map[string]bool{}
	request := reading.Request{Selection: reading.Selection{Span: d.Span, Tags: d.Tags, Striping: d.Striping}}
	request.NoCells, request.Opened = true, func(file *parquetfile.Reader) {
		for name := range d.Tags {
			tag, field := file.Has(name)
			tags[name], fields[name] = tags[name] || tag, fields[name] || field
		}
	}
	for i := range files {
		request.Files = append(request.Files, &files[i])
	}
	var rows atomic.Uint64
	err := e.summingReader(objects, scanAheadBytes).Each(ctx, request, func(g *reading.Group) error {
		for _, run := range g.Runs {
			rows.Add(uint64(run.To - run.From))
		}
		return nil
	})
	onlyFields := slices.DeleteFunc(slices.Sorted(maps.Keys(fields)), func(name string) bool { return tags[name] || !fields[name] })
	return model.Match{Rows: rows.Load(), Fields: onlyFields}, err
}

// Describe goes by the footer, a packed file's first row group, and a merge's versions.
func (e *Executor) Describe(ctx context.Context, objects model.Objects, key string, size int64) (model.File, error) {
	file, reader, err := e.describeFooter(ctx, objects, key, size)
	if err != nil {
		return file, err
	}
	switch summarises, err := reader.Summarises(ctx); {
	case err != nil:
		return file, err
	case summarises:
		return file, notPoints(key, errors.New("it is a rollup's"))
	case reader.Table() == "":
		return file, notPoints(key, errors.New("it does not name its table"))
	case !e.IsMerge(file):
		return file, nil
	}
	last, err := reader.LastVersion(ctx)
	file.Index = max(file.Index, last)
	return file, err
}

// IsMerge goes by the versions: a flush has none, or says as of which index it was made.
func (*Executor) IsMerge(file model.File) bool { return file.Index != 0 && file.AsOf == 0 }

// CommitsPromptly tells take-back that a flush is committed within txn.Timeout, or never.
func (*Executor) CommitsPromptly() bool { return true }

func (e *Executor) describeFooter(ctx context.Context, objects model.Objects, key string, size int64) (model.File, *parquetfile.Reader, error) {
	id, err := model.KeyID(key)
	if err != nil {
		return model.File{}, nil, err
	}
	reader, flush, err := e.openUnlisted(ctx, objects, key, size)
	if err != nil {
		return model.File{}, nil, err
	}
	file := model.File{ID: id, Key: key, Table: reader.Table(), Rows: reader.Rows(), Bytes: uint64(size), Meta: []byte(parquetfile.Meta), AsOf: flush.Index}
	if reader.Versioned() {
		file.Index = 1
	}
	file.Span = reader.Spans()[0]
	for _, span := range reader.Spans() {
		file.Span = model.Span{Min: min(file.Span.Min, span.Min), Max: max(file.Span.Max, span.Max)}
	}
	return file, reader, nil
}

// DescribeObject goes by the footer alone.
func (e *Executor) DescribeObject(ctx context.Context, objects model.Objects, key string, size int64) (model.Description, error) {
	file, _, err := e.describeFooter(ctx, objects, key, size)
	return model.Description{Span: file.Span, Rows: file.Rows, Meta: file.Meta}, err
}

// DescribeOrigin finds one in a flush whose writes named it.
func (e *Executor) DescribeOrigin(ctx context.Context, objects model.Objects, file model.File) (string, error) {
	_, flush, err := e.openUnlisted(ctx, objects, file.Key, int64(file.Bytes))
	return flush.Origin, err
}

// openUnlisted returns a refusal if the fault is the object's.
func (e *Executor) openUnlisted(ctx context.Context, objects model.Objects, key string, size int64) (reader *parquetfile.Reader, flush parquetfile.Flush, err error) {
	var unread error
	reader, err = reading.OpenUnlisted(ctx, e.resources.Memory(model.FooterMemory), func(ctx context.Context, offset, length int64) (data []byte, err error) {
		data, unread = objects.GetRange(ctx, key, offset, length)
		return data, unread
	}, size)
	if err == nil {
		flush, err = reader.Flush()
	} else if unread == nil {
		unread = ctx.Err() // It may have waited for room.
	}
	if err != nil && unread == nil {
		return nil, flush, notPoints(key, err)
	}
	return reader, flush, unread
}

func notPoints(key string, why error) error {
	return model.Refuse(model.Invalid, "%s cannot be taken for a table's points: %v", key, why)
}
