package parquetfile

import (
	"context"
	"fmt"
	"runtime"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// beginWideFile writes so many row groups of so many fields.
func beginWideFile(t *testing.T, fields, groups int) *Writer {
	schema := NewSchema()
	for field := range fields {
		schema.AddField(fmt.Sprint("f", field), points.Float)
	}
	w, err := NewWriter("m", schema)
	for i := 0; i < groups && err == nil; i++ {
		err = w.Write(&points.Vectors{Times: []int64{1}})
	}
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestAWideFileHoldsLittleForEachColumnUntilItEnds(t *testing.T) {
	const fields, groups, mostPerChunk = 1000, 100, 200
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&before)
	w := beginWideFile(t, fields, groups)
	runtime.GC()
	runtime.ReadMemStats(&after)
	held := int64(after.HeapAlloc) - int64(before.HeapAlloc)
	if held > fields*groups*mostPerChunk || held > 3*w.Len() {
		t.Errorf("it holds %d bytes, and has a length of %d", held, w.Len())
	}
}

func TestOpeningAWideFileTakesLittleMemoryForEachColumn(t *testing.T) {
	const fields, groups, mostPerChunk = 1000, 20, 400
	file, err := beginWideFile(t, fields, groups).Finish()
	if err != nil {
		t.Fatal(err)
	}
	fetch := func(_ context.Context, offset, length int64) ([]byte, error) {
		return file.Body[offset : offset+length], nil
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err = Open(t.Context(), fetch, int64(len(file.Body)))
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / (fields * groups); err != nil || each > mostPerChunk {
		t.Errorf("it took %d bytes for each column of each row group: %v", each, err)
	}
}
