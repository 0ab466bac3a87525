package reading

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

// oneObject is at every key.
type oneObject []byte

func (o oneObject) GetRange(_ context.Context, _ string, offset, length int64) ([]byte, error) {
	return o[offset : offset+length], nil
}

func TestLongFootersWaitForRoomAndGiveItBack(t *testing.T) {
	rows, schema := &points.Vectors{Times: []int64{1}}, parquetfile.NewSchema()
	for i := range 20 {
		rows.AddColumn(fmt.Sprint(i, strings.Repeat("f", 60_000)), points.Float).Add(0, 0)
	}
	schema.Add(rows)
	output, err := parquetfile.Encode("wind", schema, rows)
	if err != nil {
		t.Fatal(err)
	}
	file := output.File(model.NewID(), "key", "wind")
	request := Request{Selection: Selection{Span: model.AllTime()}, Files: []*model.File{&file, &file, &file}}
	for _, outcome := range []error{nil, errors.New("the visit failed")} {
		synctest.Test(t, func(t *testing.T) {
			resources := budget.New(budget.Config{})
			reader, footers := NewReader(resources, model.QueryWork, oneObject(output.Body), 32<<20), resources.Part(model.FooterMemory)
			_, limit := footers.Usage()
			all := footers.Empty()
			all.Grow(limit)
			visited, ended := make(chan int, len(request.Files)), make(chan error)
			go func() {
				ended <- reader.Each(t.Context(), request, func(g *Group) error {
					visited <- len(g.Columns)
					return outcome
				})
			}()
			synctest.Wait()
			early := len(visited)
			all.Release()
			if err := <-ended; early > 0 || !errors.Is(err, outcome) || <-visited != len(rows.Columns) {
				t.Errorf("%d files were read with no room: %v", early, err)
			}
			if held, _ := footers.Usage(); held > 0 {
				t.Errorf("%d bytes were kept after %v", held, outcome)
			}
		})
	}
}

// meteredObject counts the bytes of its long reads.
type meteredObject struct {
	oneObject
	long atomic.Int64
}

func (o *meteredObject) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if length > 256<<10 {
		o.long.Add(length)
	}
	return o.oneObject.GetRange(ctx, key, offset, length)
}

func TestAQueryOpensFewWideFilesAhead(t *testing.T) {
	const files, ahead = 100, 32 << 20
	rows, schema := &points.Vectors{Times: []int64{1}}, parquetfile.NewSchema()
	for i := range 400 {
		rows.AddColumn(fmt.Sprint(i, strings.Repeat("f", 1000)), points.Float).Add(0, 0)
	}
	schema.Add(rows)
	output, err := parquetfile.Encode("wind", schema, rows)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		resources, objects := budget.New(budget.Config{Role: model.Reader, Heap: 200 << 20}), &meteredObject{oneObject: output.Body}
		request := Request{Selection: Selection{Span: model.AllTime()}}
		for i := range files {
			request.Files = append(request.Files, new(output.File(model.NewID(), fmt.Sprint(i), "wind")))
		}
		var visited atomic.Int64
		err := NewReader(resources, model.QueryWork, NewCache(objects, resources).Access(), ahead).Each(t.Context(), request, func(g *Group) error {
			visited.Add(1)
			if g.File > 0 {
				return g.AwaitTurn()
			}
			time.Sleep(time.Second)
			if held := objects.long.Load(); held > ahead/2 {
				t.Errorf("%d MiB of footers were read ahead", held>>20)
			}
			return nil
		})
		if err != nil || visited.Load() != files {
			t.Errorf("%d files were read: %v", visited.Load(), err)
		}
	})
}

// The query is a small one, which has little room for reading ahead.
func TestALongFooterThatFitsTheCacheIsFetchedOnce(t *testing.T) {
	rows, schema := &points.Vectors{Times: []int64{1}}, parquetfile.NewSchema()
	for i := range 800 {
		rows.AddColumn(fmt.Sprint(i, strings.Repeat("f", 1000)), points.Float).Add(0, 0)
	}
	schema.Add(rows)
	output, err := parquetfile.Encode("wind", schema, rows)
	if err != nil {
		t.Fatal(err)
	}
	resources, objects := budget.New(budget.Config{Role: model.Reader, Heap: 4 << 30}), &meteredObject{oneObject: output.Body}
	cache := NewCache(objects, resources)
	request := Request{Selection: Selection{Span: model.AllTime()}, Files: []*model.File{new(output.File(model.NewID(), "key", "wind"))}}
	for range 3 {
		objects.long.Store(0)
		if err := NewReader(resources, model.QueryWork, cache.Access(), 512<<10).Each(t.Context(), request, func(*Group) error { return nil }); err != nil {
			t.Fatal(err)
		}
	}
	if again := objects.long.Load(); again > 0 {
		t.Errorf("the third query fetched %d bytes of footer again", again)
	}
}
