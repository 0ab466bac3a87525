package executor

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/model"
)

func TestARollupCarriesOverRowsOfItsOwnTarget(t *testing.T) {
	const early, late = "m,t=a f=0.1,i=3i,s=\"x\",b=true 15\nm,t=a f=0.7,i=-9i,s=\"y\",b=false 16\nm,t=b f=5 17", "m,t=a f=2,i=1i 5\nm,t=c f=-1,s=\"z\" 25"
	task := model.RollupTask{Table: "m", Into: "sums", Window: 10, Span: model.Span{Max: 29}}
	whole, n := newFakeNode(), newFakeNode()
	whole.MustWrite(t, early+"\n"+late)
	whole.MustRollUp(t, task)

	n.MustWrite(t, early)
	n.MustRollUp(t, task)
	n.MustWrite(t, late)
	source, earlier := n.FilesOf("m", task.Span), n.FilesOf("sums", task.Span)
	for i := range source {
		source[i].Expired = []model.Span{{Min: 10, Max: 19}}
	}
	task.Inputs = slices.Concat(source, earlier)
	output, err := n.Executor.Rollup(t.Context(), n, task)
	if err != nil {
		t.Fatal(err)
	}
	n.Land("sums", output, earlier)
	for _, field := range []string{"f", "i", "s", "b"} {
		if got, want := n.Total(t, "sums", field), whole.Total(t, "sums", field); !proto.Equal(got, want) {
			t.Errorf("%s is %v, want %v", field, got, want)
		}
	}
}
