package executor

import (
	"bytes"
	"errors"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/model"
)

func TestAFolderThatTwoReleasesReadDifferentlyWaitsForLevelSix(t *testing.T) {
	for _, c := range []struct {
		level                int
		version, folder, tag string
		refused              bool
	}{
		{5, "v1.1.3", "site=NULL", "site", true},
		{6, "v1.1.3", "site=NULL", "site", false},
		{5, "v1.5.1", "site=NULL", "site", false},
		{5, "v1.1.3", "site=north", "site", false},
		{5, "v1.1.3", "site=NULL", "turbine", false},
		{5, "v1.1.3", "turbine=NULL", "turbine", false},
	} {
		var body bytes.Buffer
		if err := parquet.Write(&body, []foreignRow{{KW: new(1.0)}}, parquet.CreatedBy("DuckDB", c.version, "0")); err != nil {
			t.Fatal(err)
		}
		n, key := newAdopter(), model.Alias{Object: c.folder + "/f", ETag: "e"}.Key()
		n.AtLevel, n.Objects[key] = c.level, body.Bytes()
		task := model.OriginalTask{Key: key, Size: int64(body.Len()), Mapping: model.Mapping{Time: "at", Tags: []string{c.tag}}}
		_, err := n.Executor.DescribeOriginal(t.Context(), n, task)
		_, refused := errors.AsType[*model.Refusal](err)
		if refused != c.refused || !refused && err != nil {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
