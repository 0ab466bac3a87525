package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/model"
)

// Nothing in its file tells such a sum from that of floats.
func TestARollupFromBelowLevel3DoesNotPassOffARoundedInteger(t *testing.T) {
	n := newFakeNode()
	n.level = 2
	n.mustWrite(t, "wind energy=9007199254740993i 7")
	n.mustRollUp(t, model.RollupTask{Table: "wind", Into: "hourly", Window: time.Hour, Span: model.AllTime(), Inputs: n.filesOf("wind", model.AllTime())})
	n.level = exactLevel
	var wrong error
	if rows, err := n.query(&api.QueryRequest{Table: "hourly", Field: "energy", Exact: true}); err == nil && rows[0].ExactSum != "9007199254740993" {
		wrong = fmt.Errorf("the sum is given as %.0f", rows[0].Sum)
	}
	known.Bug(t, wrong)
}

func TestARollupFromBelowLevel3DoesNotPassOffStringsAsZeros(t *testing.T) {
	n := newFakeNode()
	n.level = 2
	n.mustWrite(t, "wind state=\"on\",kw=0 7\nwind state=\"off\",kw=0 8")
	n.mustRollUp(t, model.RollupTask{Table: "wind", Into: "hourly", Window: time.Hour, Span: model.AllTime(), Inputs: n.filesOf("wind", model.AllTime())})
	n.level = exactLevel
	for field, strings := range map[string]uint64{"state": 2, "kw": 0} {
		if rows, err := n.query(&api.QueryRequest{Table: "hourly", Field: field}); err != nil || rows[0].Count != 2 || rows[0].Strings != strings {
			t.Errorf("%s: got %v and %v, want %d strings", field, rows, err, strings)
		}
	}
}
