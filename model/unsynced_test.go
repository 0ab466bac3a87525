package model_test

import (
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

func TestAMarkedKeyNamesItsTableAndSpan(t *testing.T) {
	id := model.NewID()
	for _, table := range []string{"wind", "a.b/ü c", strings.Repeat("x", 100)} {
		for _, key := range []string{"data/" + id.String() + ".parquet", id.String()} {
			file := model.File{Table: table, Span: model.AllTime()}
			file.Key = model.Unsynced{Table: table, Span: file.Span}.Mark(key)
			found, err := model.KeyID(file.Key)
			if _, marked := model.ParseUnsynced(key); marked || !file.IsUnsynced() || found != id || err != nil || len(file.Key) > 255 {
				t.Errorf("%q became %q: %v", key, file.Key, err)
			}
		}
	}
}
