package maintenance

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// row is a point of the toy database, whose files are JSON. The latest version of a point wins.
type row struct {
	Time    int64
	Turbine string
	Value   int
	Version uint64
}

// toy is its executor. A rollup sums each window into one row.
type toy struct {
	// afterRead, if set, sees the inputs of each task once they have been read.
	afterRead func(ctx context.Context, inputs []model.File) error
}

func (toy) Owns(f model.File) bool { return string(f.Meta) == "toy" }

func (toy) Key(table, _ string, id model.ID) string {
	return "data/" + table + "/" + id.String() + ".json"
}

func (toy) Pick(_ time.Time, candidates []model.File) []model.File { return candidates }

func (x toy) Rewrite(ctx context.Context, objects model.Objects, inputs []model.File) (model.Output, error) {
	rows, err := x.read(ctx, objects, inputs)
	return encode(rows), err
}

func (x toy) Rollup(ctx context.Context, objects model.Objects, task model.RollupTask) (model.Output, error) {
	rows, err := x.read(ctx, objects, task.Inputs)
	rows = slices.DeleteFunc(rows, func(r row) bool { return !task.Span.Covers(instant(r.Time)) })
	return encode(sums(rows, task.Window)), err
}

func sums(rows []row, window time.Duration) (sums []row) {
	for _, r := range rows {
		if start := spans.Window(r.Time, int64(window)).Min; len(sums) == 0 || sums[len(sums)-1].Time != start {
			sums = append(sums, row{Time: start})
		}
		sums[len(sums)-1].Value += r.Value
	}
	return sums
}

// read returns the visible rows in the order of time.
func (x toy) read(ctx context.Context, objects model.Objects, files []model.File) ([]row, error) {
	latest := map[row]row{}
	for _, file := range files {
		var rows []row
		body, err := objects.GetRange(ctx, file.Key, 0, int64(file.Bytes))
		if err = cmp.Or(err, json.Unmarshal(body, &rows)); err != nil {
			return nil, err
		}
		for _, r := range rows {
			point := row{Time: r.Time, Turbine: r.Turbine}
			if r.Version = cmp.Or(r.Version, file.Index); !hidden(file, r) && r.Version > latest[point].Version {
				latest[point] = r
			}
		}
	}
	if x.afterRead != nil {
		if err := x.afterRead(ctx, files); err != nil {
			return nil, err
		}
	}
	return slices.SortedFunc(maps.Values(latest), byPoint), nil
}

func byPoint(a, b row) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Turbine, b.Turbine))
}

func hidden(file model.File, r row) bool {
	return file.Hides(r.Time, r.tag)
}

func (r row) tag(string) string { return r.Turbine }

func encode(rows []row) model.Output {
	if len(rows) == 0 {
		return model.Output{}
	}
	body, _ := json.Marshal(rows)
	span := model.Span{Min: slices.MinFunc(rows, byPoint).Time, Max: slices.MaxFunc(rows, byPoint).Time}
	return model.Output{Body: body, Span: span, Rows: uint64(len(rows)), Meta: []byte("toy")}
}

func instant(t int64) model.Span { return model.Span{Min: t, Max: t} }

// epoch is when fake time starts.
var epoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// at is the instant that long after the start of a test.
func at(d time.Duration) int64 { return epoch.Add(d).UnixNano() }

func point(d time.Duration, turbine string, value int) row {
	return row{Time: at(d), Turbine: turbine, Value: value}
}

// upload makes the object of a file that is not yet committed.
func (c *cluster) upload(table string, rows ...row) model.File {
	id, out := model.NewID(), encode(rows)
	file := model.File{ID: id, Key: toy{}.Key(table, "", id), Table: table, Span: out.Span, Rows: out.Rows, Bytes: uint64(len(out.Body)), Meta: out.Meta}
	_, err := c.store.Create(c.ctx, file.Key, out.Body)
	c.check(err)
	return file
}

func (c *cluster) write(table string, rows ...row) model.File {
	c.t.Helper()
	return c.add(c.upload(table, rows...))
}

func (c *cluster) add(file model.File) model.File {
	c.t.Helper()
	saved, err := c.commit([]model.File{file}, nil)
	c.check(err)
	file.Index = saved.Index
	return file
}

// foreign is a file that the toy cannot read, and that has no object.
func foreign(table string, from, to time.Duration) model.File {
	id := model.NewID()
	return model.File{ID: id, Key: "other/" + id.String(), Table: table, Span: model.Span{Min: at(from), Max: at(to)}, Bytes: 1}
}

func (c *cluster) rows(table string) []row {
	c.t.Helper()
	rows, err := toy{}.read(c.ctx, c.store, c.files(table))
	c.check(err)
	return rows
}

// values is what a query of a table returns, in the order of time.
func (c *cluster) values(table string) []int {
	c.t.Helper()
	return valuesOf(c.rows(table))
}

func valuesOf(rows []row) (values []int) {
	for _, r := range rows {
		values = append(values, r.Value)
	}
	return values
}

// await returns how long it took for a table to hold the values.
func (c *cluster) await(table string, want ...int) time.Duration {
	c.t.Helper()
	start := time.Now()
	for ; !slices.Equal(c.values(table), want); time.Sleep(time.Millisecond) {
		if time.Since(start) > 20*time.Second {
			c.t.Fatalf("table %s holds %v, want %v", table, c.values(table), want)
		}
	}
	return time.Since(start)
}
