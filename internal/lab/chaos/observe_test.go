package chaos

import (
	"net/http"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

func TestOnlyZerosUnderATrialsKeyAreNoOutput(t *testing.T) {
	for _, c := range []struct {
		suffix, body string
		output       bool
	}{{"", "rows", true}, {"", "\x00\x00", true}, {".trial", "\x00rows", true}, {".trial", "\x00\x00", false}} {
		key := "data/" + record.RollupOf(tables.Lasting) + "/id.parquet" + c.suffix
		if IsOutput(fault.Request{Node: "writer-1", Method: http.MethodPut, Key: key, Body: []byte(c.body)}) != c.output {
			t.Errorf("%q at %s: want %v", c.body, key, c.output)
		}
	}
}
