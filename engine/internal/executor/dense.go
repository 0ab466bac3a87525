package executor

import (
	"context"
	"sync"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// fileMaker starts an output of a rewrite.
type fileMaker func() (*parquetfile.Writer, error)

// chooseFormat makes raw points dense once the level allows. A rollup is small, and dashboards keep reading it, so it
// stays in the format that is quicker to decode.
func (e *Executor) chooseFormat(ctx context.Context, reader reading.Reader, inputs []model.File, schema parquetfile.Schema) (fileMaker, error) {
	level := e.catalog.Level() // A row group may go into any of the outputs, so all have one format.
	if e.laysOutByField() && schema.Summarises() {
		return func() (*parquetfile.Writer, error) { return parquetfile.NewWriterByField(inputs[0].Table, schema) }, nil
	}
	if level < parquetfile.DenseLevel || schema.Packed() || schema.Summarises() {
		return func() (*parquetfile.Writer, error) { return parquetfile.NewWriter(inputs[0].Table, schema) }, nil
	}
	digits, err := digitsOf(ctx, reader, inputs)
	return func() (*parquetfile.Writer, error) {
		file, err := parquetfile.NewDenseWriter(inputs[0].Table, schema, digits)
		if err == nil {
			file.KeepNanoseconds(level)
		}
		return file, err
	}, err
}

// laysOutByField reports whether a rollup's merged files are laid out so. They are then larger too.
func (e *Executor) laysOutByField() bool { return e.catalog.Level() >= parquetfile.ByFieldLevel }

// digitsOf returns the digits of each field's floats. A column has one type throughout its file, whose start is
// uploaded before its last rows are read, so doubles have to be read beforehand. Decimals have their digits in the footer.
func digitsOf(ctx context.Context, reader reading.Reader, files []model.File) (map[string]parquetfile.Digits, error) {
	var mu sync.Mutex
	digits, doubles := map[string]parquetfile.Digits{}, false
	request := everyRowOf(files)
	request.NoTexts, request.NoVersions = true, true
	request.Wants = func(int, int) bool { return doubles } // of the file that was last opened
	request.Opened = func(file *parquetfile.Reader) {
		mu.Lock()
		defer mu.Unlock()
		var stated map[string]parquetfile.Digits
		stated, doubles = file.Decimals()
		for field, d := range stated {
			digits[field] = digits[field].Union(d)
		}
	}
	return digits, reader.Each(ctx, request, func(g *reading.Group) error {
		mu.Lock()
		defer mu.Unlock()
		for _, c := range g.Columns {
			if c.Kind == points.Float {
				digits[c.Field] = digits[c.Field].With(c.Bits)
			}
		}
		return nil
	})
}
