package api_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// variedFiles differ in each field by itself, so a template that is shared too widely shows.
func variedFiles(count int) []model.File {
	r := rand.New(rand.NewPCG(1, 2))
	deletes := []model.Delete{{ID: model.NewID(), Index: 3}, {ID: model.NewID(), Index: 4, Tags: map[string]string{"turbine": "7"}}}
	files := make([]model.File, count)
	for i := range files {
		f := &files[i]
		f.ID, f.Table, f.Shard = model.NewID(), "wind", []string{"", "s1"}[r.IntN(2)]
		f.Key = fmt.Sprint([]string{"", "wind/", "å/b/"}[r.IntN(3)], f.ID, []string{"", ".parquet"}[r.IntN(2)])
		f.Span = model.Span{Min: -r.Int64(), Max: r.Int64()}
		f.Rows, f.Bytes, f.Index, f.AsOf = r.Uint64(), r.Uint64(), r.Uint64(), r.Uint64()
		f.Meta = [][]byte{nil, {0}, fmt.Append(nil, i)}[r.IntN(3)]
		f.Striping = []model.Striping{{}, {Tag: "turbine", Stripes: 5}, {Tag: "turbine", Stripes: 6}}[r.IntN(3)]
		f.PendingDeletes = [][]model.Delete{nil, deletes, deletes[:1], deletes[1:]}[r.IntN(4)]
		f.Expired = [][]model.Span{nil, nil, {{Min: 1, Max: int64(i) + 1}}}[r.IntN(3)]
	}
	return files
}

func pack(t testing.TB, files []model.File) []byte {
	var p api.Packer
	for i := range files {
		p.Add(&files[i])
	}
	wire, err := proto.Marshal(p.Message())
	if err != nil {
		t.Fatal(err)
	}
	return wire
}

func TestPackedFilesComeBackAsTheyWereWithinTheirStatedSize(t *testing.T) {
	files := variedFiles(3000)
	var packed api.PackedFiles
	if err := proto.Unmarshal(pack(t, files), &packed); err != nil {
		t.Fatal(err)
	}
	if got, err := packed.AppendTo(nil); err != nil || !reflect.DeepEqual(got, files) {
		t.Fatalf("the files differ: %v", err)
	}
	for i := range files {
		if size := len(pack(t, files[i:i+1])); size > api.SizeOf(&files[i]) {
			t.Fatalf("%+v takes %d bytes", files[i], size)
		}
	}
}

func FuzzPackedFilesAreWholeOrRefused(f *testing.F) {
	wire := pack(f, variedFiles(3))
	for end := range wire {
		f.Add(wire[:end+1])
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		var packed api.PackedFiles
		if proto.Unmarshal(wire, &packed) != nil {
			return
		}
		if files, err := packed.AppendTo(nil); err == nil && len(files) != len(packed.Template) {
			t.Errorf("%d of %d files", len(files), len(packed.Template))
		}
	})
}
